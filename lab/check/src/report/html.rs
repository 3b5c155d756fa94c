//! The report as one self-contained page.

use std::collections::BTreeMap;

use super::chart::{Chart, escape};
use super::figures::{Costs, MeanMax};
use super::plots::{BINS, Plots};
use super::promises::{BESIDE_THEM, Claim, THE_FOUR};
use super::settle::time;
use super::text::{mean, share};
use super::{Judged, Report};
use crate::clause::{Promise, Verdict};

pub(super) fn page(report: &Report) -> String {
    let (class, verdict) = match report.passed {
        true if report.caveats.is_empty() => ("good", "passed".to_owned()),
        true => ("", escape(&format!("passed{}", report.but()))),
        false => ("bad", "failed".to_owned()),
    };
    let (name, title, style) = (escape(&report.scenario), escape(&report.title()), include_str!("style.css"));
    let charts = [
        coverage(report),
        settle_times(report),
        timeline(report),
        by_node(report, "Bytes sent, by node", "kB a slot", 1e3, |costs| costs.bytes_sent.figure()),
        by_node(report, "CPU, by node", "ms a slot", 1.0, |costs| costs.cpu_ms.figure()),
    ];
    let notes: String = report.notes.iter().map(|note| format!("<li>{}</li>", escape(note))).collect();
    format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\">\
         <title>{name}: {verdict}</title><style>{style}</style>\
         <h1>{name} <span class=\"{class}\">{verdict}</span></h1><p>{title}</p>{}<div class=\"charts\">{}</div><ul>{notes}</ul>{}</html>\n",
        cards(report),
        charts.concat(),
        tables(report),
    )
}

fn cards(report: &Report) -> String {
    let card = |name: &str, figure: &str, small: &str| {
        format!("<div>{name}<b>{figure}</b><small>{small}</small></div>")
    };
    let [p50, p99, max, _] = report.bounds.show_settle(&report.settle_ms);
    let [mean_held, least_held] = [report.slot_end_coverage.mean, report.slot_end_coverage.min]
        .map(|held| report.bounds.show("slot_end_coverage", share(held)));
    let cost = |name: &str, key: &str, unit: f64, symbol: &str| {
        let figure = report.per_node_slot.get(key).copied().flatten();
        let most = figure
            .map_or(String::new(), |figure| format!("a node and slot; at most {:.0}", figure.max / unit));
        card(name, &format!("{} {symbol}", mean(figure, unit)), &most)
    };
    let [usual_wait, long_wait] = report.wait_ms.show(&report.bounds);
    let [mean_of_all, least_of_all] = [report.slot_end_turnout.mean, report.slot_end_turnout.min].map(share);
    let figures = [
        card("settle, p99", &p99, &format!("p50 {p50}, max {max}")),
        card("wait, p99", &long_wait, &format!("p50 {usual_wait}")),
        card("quorum, p99", &time(report.quorum_ms.p99), &format!("p50 {}", time(report.quorum_ms.p50))),
        card("at the end, of all validators", &mean_of_all, &format!("at worst {least_of_all}")),
        card("of the votes cast by 3/4 slot", &mean_held, &format!("at worst {least_held}")),
        cost("sent", "bytes_sent", 1e3, "kB"),
        cost("CPU", "cpu_ms", 1.0, "ms"),
    ];
    let checked = mean(report.per_node_slot.get("signatures_checked").copied().flatten(), 1.0);
    let by_gossip = report.checks_by_gossip().map(|votes| {
        card(
            "signatures checked",
            &checked,
            &format!("a node and slot; gossip of singles would need {votes:.0}"),
        )
    });
    format!(
        "<div class=\"cards promises\">{}</div><div class=\"cards\">{}</div><div class=\"cards\">{}{}</div>",
        THE_FOUR.map(|it| claim(report, it)).concat(),
        claim(report, BESIDE_THEM),
        figures.concat(),
        by_gossip.unwrap_or_default()
    )
}

fn claim(report: &Report, (sentence, promises): Claim) -> String {
    let verdict = |promise: &Promise| {
        let (verdict, word, checks) = report.verdict_on(*promise);
        let class = match verdict {
            Verdict::Held => "good",
            Verdict::Broken => "bad",
            Verdict::NotTried => "",
        };
        format!("<p>{promise} <b class=\"{class}\">{word}</b>{checks}</p>")
    };
    format!("<div>{}{}</div>", escape(sentence), promises.iter().map(verdict).collect::<String>())
}

fn coverage(report: &Report) -> String {
    let (slot_ms, lacking) = (report.slot_ms as f64, &report.plots.lacking);
    let mut chart = Chart::new(("ms into the slot", slot_ms), ("% of validators", 100.0));
    let curve = |pick: fn(&MeanMax) -> f64| {
        let at = move |point: usize| (point + 1) as f64 * slot_ms / lacking.len() as f64;
        [(0.0, 0.0)]
            .into_iter()
            .chain(lacking.iter().enumerate().map(move |(i, it)| (at(i), 100.0 * (1.0 - pick(it)))))
    };
    chart.mark(slot_ms / 3.0, "1/3: votes are in");
    chart.mark(slot_ms * 2.0 / 3.0, "2/3: owed to all");
    chart.line("worst", curve(|lacking| lacking.max));
    chart.line("main", curve(|lacking| lacking.mean));
    chart.finish(
        "Coverage through the slot",
        "Votes in a node's best aggregates. Blue: the mean. Red: the worst node in the worst slot.",
    )
}

fn settle_times(report: &Report) -> String {
    let Plots { settle_bin_ms: bin, settle_counts, .. } = &report.plots;
    let percent = |count: usize| 100.0 * count as f64 / report.settle_ms.samples.max(1) as f64;
    let tallest = percent(settle_counts.iter().copied().max().unwrap_or(0));
    let mut chart =
        Chart::new(("ms after the last signer was asked", bin * BINS as f64), ("% of samples", tallest));
    for (index, &count) in settle_counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        let from = index as f64 * bin;
        // The rarest times matter most, so no bar is too low to see.
        let height = percent(count).max(tallest / 150.0);
        chart.bar("main", (from, from + 0.9 * bin), height, &format!("{count} from {from} ms"));
    }
    report.settle_ms.p99.into_iter().for_each(|p99| chart.mark(p99, "p99"));
    let (samples, never) = (report.settle_ms.samples, report.settle_ms.never);
    chart.finish(
        "Settle times",
        &format!("One sample for each node, committee and slot: {samples}, of which {never} never settled."),
    )
}

fn timeline(report: &Report) -> String {
    let slots = report.by_slot.iter().filter_map(|slot| Some((slot.scored? as f64, slot)));
    let times =
        slots.clone().flat_map(|(_, slot)| [slot.settle_ms.p50, slot.settle_ms.p99, slot.settle_ms.max]);
    let mut chart =
        Chart::wide(("scored slot", report.slots as f64), ("ms", times.flatten().fold(0.0, f64::max)));
    for (at, slot) in slots {
        let (settle, tip) = (&slot.settle_ms, slot.to_string());
        for (class, ms, inset) in [("pale", settle.max, 0.1), ("main", settle.p99, 0.3)] {
            let class =
                if ms.is_none() || (class == "pale" && slot.misses.total > 0) { "never" } else { class };
            chart.bar(class, (at + inset, at + 1.0 - inset), ms.unwrap_or(f64::MAX), &tip);
        }
    }
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for episode in &report.timeline {
        let tip = format!("{} nodes, from {:.2} to {:.2}", episode.nodes, episode.from, episode.until);
        lanes.entry((episode.attack, &episode.kind)).or_default().push((episode.from, episode.until, tip));
    }
    let mut lanes: Vec<_> = lanes.into_iter().collect();
    lanes.sort_by(|(_, a), (_, b)| a[0].0.total_cmp(&b[0].0));
    for ((attack, kind), spans) in &lanes {
        chart.lane(if *attack { "attack" } else { "fault" }, kind, spans);
    }
    chart.finish(
        "Settle time by slot, with faults and attacks",
        "Dark: p99. Pale: the slowest. Red: a slot with a miss, or a node that never settled.",
    )
}

fn by_node(
    report: &Report,
    title: &str,
    name: &str,
    unit: f64,
    pick: fn(&Costs) -> Option<MeanMax>,
) -> String {
    let costs = report.plots.costs_by_node.iter().enumerate();
    let mut nodes: Vec<_> = costs.filter_map(|(node, costs)| Some((node, pick(costs)?))).collect();
    nodes.sort_by(|a, b| b.1.mean.total_cmp(&a.1.mean));
    let most = nodes.iter().map(|(_, cost)| cost.max / unit).fold(0.0, f64::max);
    let mut chart = Chart::new(("honest nodes, the busiest first", nodes.len() as f64), (name, most));
    // No more bars than the chart has room for: each stands for the busiest of its nodes.
    let each = nodes.len().div_ceil(250).max(1);
    for (place, some) in nodes.chunks(each).enumerate() {
        let ((node, cost), from) = (some[0], (place * each) as f64);
        let max = some.iter().map(|(_, cost)| cost.max).fold(0.0, f64::max);
        let (span, tip) =
            ((from, from + some.len() as f64), format!("node {node}: {:.0} {name}", cost.mean / unit));
        chart.bar("pale", span, max / unit, &tip);
        chart.bar("main", span, cost.mean / unit, &tip);
    }
    chart.finish(title, "Dark: the node's mean. Pale: its worst slot.")
}

fn tables(report: &Report) -> String {
    let findings =
        report.findings.iter().map(|finding| (false, vec![finding.clause.to_string(), finding.to_string()]));
    let misses = report.by_slot.iter().filter(|slot| slot.misses.total > 0);
    let expect = report.expect.iter().map(|it| {
        (
            !it.held,
            vec![
                it.figure.clone(),
                it.found.map_or("never".to_owned(), |found| report.bounds.show(&it.figure, found)),
                it.limit.to_string(),
            ],
        )
    });
    let clauses = report.clauses.iter().map(|(clause, Judged { count, verdict })| {
        let cells = [
            clause.promise().to_string(),
            clause.rule().to_owned(),
            verdict.to_string(),
            count.checked.to_string(),
            report.show_broken(clause.promise(), count.broken),
        ];
        (count.broken > 0, cells.to_vec())
    });
    let pair = |name: &str, count: String| (false, vec![name.replace('/', ": ").replace('_', " "), count]);
    [
        table("Expectations", &["figure", "found", "limit"], expect),
        table(
            "Misses",
            &["slot", "how they group"],
            misses.map(|slot| (false, vec![slot.name(), slot.misses.to_string()])),
        ),
        table("Broken promises: the first cases", &["clause", "case"], findings),
        table("Every clause", &["promise", "rule", "verdict", "checked", "broken"], clauses),
        table(
            "Votes not owed",
            &["reason", "votes"],
            report.not_owed.iter().map(|(reason, votes)| pair(reason, report.bounds.show("not_owed", votes))),
        ),
        table(
            "Attacks and refusals",
            &["what", "count"],
            report.counters.iter().map(|(name, count)| pair(name, count.to_string())),
        ),
    ]
    .concat()
}

/// A table with a heading, or nothing if it has no rows. Each row says whether it is bad news.
fn table(title: &str, heads: &[&str], rows: impl Iterator<Item = (bool, Vec<String>)>) -> String {
    let row = |(bad, cells): (bool, Vec<String>)| {
        let cells: String = cells.iter().map(|cell| format!("<td>{}</td>", escape(cell))).collect();
        format!("<tr{}>{cells}</tr>", if bad { " class=\"bad\"" } else { "" })
    };
    let (heads, rows) = (heads.join("</th><th>"), rows.map(row).collect::<String>());
    if rows.is_empty() {
        return rows;
    }
    format!("<h2>{title}</h2><div class=\"table\"><table><tr><th>{heads}</th></tr>{rows}</table></div>")
}
