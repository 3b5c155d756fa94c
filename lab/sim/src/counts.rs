//! How often each test's runs break a clause, held against the counts that `lab/sim/counts.toml` has saved.
//!
//! Open bugs make tests allow some clauses to break. This bounds by how much: a count may not rise clearly, and a
//! scenario with no saved count may break nothing. A test's seeds and prices are added up for each scenario, and all
//! random networks count as one, since any change to the core moves misses from one seed to another.
//!
//! With `SEALCAST_RENEW_COUNTS` set, the tests that run save their counts and are not held to them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek, Write};

use check::{Clause, Report};
use serde::{Deserialize, Serialize};

use super::suites::Trial;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/counts.toml");
const RENEW: &str = "SEALCAST_RENEW_COUNTS";
const HEADING: &str = "\
# How often the simulator's tests break each clause, by test and scenario. See `src/counts.rs`.
# To renew: SEALCAST_RENEW_COUNTS=1 cargo test -p sealcast-sim --lib -- --include-ignored [TEST]
";

/// One test's counts, by scenario and clause.
type Counts = BTreeMap<String, BTreeMap<Clause, u64>>;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Saved {
    Counts(Counts),
    /// Why the test has not been counted. Nothing bounds it until it is.
    Uncounted(String),
}

thread_local! {
    /// Each test has a thread of its own, which bears its name.
    static SO_FAR: RefCell<Counts> = RefCell::default();
}

/// Adds a run to the counts of the test whose thread this is, and fails if one has risen clearly.
pub(crate) fn note(trial: &Trial) {
    match &trial.result {
        Ok(report) => note_report(&trial.scenario.name, report),
        Err(_) => panic!("{trial}"),
    }
}

/// The same for a run of the scenario with this name.
pub(crate) fn note_report(scenario: &str, report: &Report) {
    let thread = std::thread::current();
    let test = thread.name().expect("counts are noted on the test's own thread");
    SO_FAR.with_borrow_mut(|counts| {
        add(counts, scenario, report);
        if std::env::var_os(RENEW).is_some() {
            edit(FILE, |saved| renew(saved, test, counts));
        } else if let Some(rise) = rise(read(&mut open(FILE, false)).get(test), counts) {
            panic!(
                "{rise}. If a change must cost that, run `{test}` with {RENEW}=1, and say why in the journal"
            );
        }
    });
}

fn add(counts: &mut Counts, scenario: &str, report: &Report) {
    let scenario = if scenario.starts_with("random-") { "random" } else { scenario };
    for clause in report.broken().into_iter().filter(|it| *it != Clause::SomethingOwed) {
        let broken = report.to_json()["clauses"][clause.to_string()]["broken"].as_u64().unwrap();
        *counts.entry(scenario.into()).or_default().entry(clause).or_default() += broken;
    }
}

/// Chance alone can double a count, and can do more to a small one.
fn most(saved: u64) -> u64 {
    if saved == 0 { 0 } else { 2 * saved + 10 }
}

/// The first count that has risen clearly, in words that no expected failure expects.
fn rise(saved: Option<&Saved>, counts: &Counts) -> Option<String> {
    let saved = match saved {
        Some(Saved::Uncounted(_)) => return None,
        Some(Saved::Counts(saved)) => saved,
        None => &Counts::new(),
    };
    counts.iter().find_map(|(scenario, counts)| {
        counts.iter().find_map(|(clause, count)| {
            let saved = saved.get(scenario).and_then(|it| it.get(clause)).copied().unwrap_or(0);
            (*count > most(saved))
                .then(|| format!("{clause} in `{scenario}` rose from {saved} to {count} or more"))
        })
    })
}

fn renew(saved: &mut BTreeMap<String, Saved>, test: &str, counts: &Counts) {
    saved.remove(test);
    saved.extend((!counts.is_empty()).then(|| (test.to_owned(), Saved::Counts(counts.clone()))));
}

/// Locked, since tests run side by side.
fn open(path: &str, to_write: bool) -> File {
    let file = File::options().read(true).write(to_write).open(path).unwrap();
    file.lock().unwrap();
    file
}

fn read(file: &mut File) -> BTreeMap<String, Saved> {
    let mut text = String::new();
    file.read_to_string(&mut text).unwrap();
    toml::from_str(&text).unwrap()
}

fn edit(path: &str, change: impl FnOnce(&mut BTreeMap<String, Saved>)) {
    let mut file = open(path, true);
    let mut saved = read(&mut file);
    change(&mut saved);
    let text = format!("{HEADING}\n{}", toml::to_string(&saved).unwrap());
    file.rewind().unwrap();
    file.write_all(text.as_bytes()).unwrap();
    file.set_len(text.len() as u64).unwrap();
}

mod tests {
    use check::Clause::{Complete, LateAccepted, LateDelivered, LateSpread, VotesWhenAsked};
    use check::Promise;
    use check::record::Strategy;

    use super::*;
    use crate::Options;
    use crate::tests::ordinary;

    fn lost(scenario: &str, clause: Clause, count: u64) -> Counts {
        [(scenario.into(), [(clause, count)].into())].into()
    }

    fn lossy() -> Trial {
        Trial::run(ordinary(&["slots=1"]), &Options { strategy: Strategy::Naive, ..Options::default() })
    }

    #[test]
    fn a_count_may_fall_or_waver_but_not_rise_clearly() {
        let saved = Saved::Counts(lost("day", LateDelivered, 100));
        let has_risen = |count| rise(Some(&saved), &lost("day", LateDelivered, count)).is_some();
        assert_eq!([1, 210, 211].map(has_risen), [false, false, true]);
    }

    #[test]
    fn a_count_excuses_no_other_scenario_or_clause() {
        let saved = Saved::Counts(lost("day", LateDelivered, 100));
        assert!(rise(Some(&saved), &lost("night", LateDelivered, 1)).is_some());
        assert!(rise(Some(&saved), &lost("day", Clause::Delivered, 1)).is_some());
    }

    #[test]
    fn only_lost_votes_have_saved_counts() {
        for (test, saved) in read(&mut open(FILE, false)) {
            let Saved::Counts(counts) = saved else { continue };
            for clause in counts.values().flat_map(BTreeMap::keys) {
                // A starved node also fails to give its readings.
                let is_loss = clause.promise() == Promise::Delivery
                    || matches!(
                        clause,
                        LateAccepted | LateSpread | LateDelivered | VotesWhenAsked | Complete
                    );
                assert!(is_loss, "no count excuses {clause} in {test}");
            }
        }
    }

    #[test]
    fn random_networks_are_added_up() {
        let (trial, mut counts) = (lossy(), Counts::new());
        ["random-1", "random-2"].iter().for_each(|it| add(&mut counts, it, trial.result.as_ref().unwrap()));
        let missed = trial.figure("clauses.delivered.broken").unwrap() as u64;
        assert_eq!((counts.len(), counts["random"][&Clause::Delivered]), (1, 2 * missed));
    }

    #[test]
    fn a_test_with_no_saved_count_may_lose_nothing() {
        let mut counts = Counts::new();
        assert_eq!(rise(None, &counts), None);
        add(&mut counts, "ordinary", lossy().result.as_ref().unwrap());
        assert!(rise(None, &counts).unwrap().contains(" in `ordinary` rose from 0 to "));
    }

    #[test]
    fn a_renewal_replaces_only_the_counts_of_the_tests_that_ran() {
        let path = std::env::temp_dir().join(format!("sealcast-counts-{}.toml", std::process::id()));
        let path = path.to_str().unwrap();
        std::fs::write(path, "new = 'too long'\nother = 'too long'\nmended.day.delivered = 900").unwrap();
        let counts = lost("day", LateDelivered, 3);
        edit(path, |saved| renew(saved, "new", &counts));
        edit(path, |saved| renew(saved, "mended", &Counts::new()));
        let saved = read(&mut open(path, false));
        std::fs::remove_file(path).unwrap();
        let left =
            [("new".into(), Saved::Counts(counts)), ("other".into(), Saved::Uncounted("too long".into()))];
        assert_eq!(saved, left.into());
    }
}
