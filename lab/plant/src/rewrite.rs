//! Puts every bug into the source at once, each behind a switch that is read when the program runs.
//!
//! An expression `right` becomes `(if SWITCHED_ON { faulty } else { right })`, so one build serves all bugs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::catalogue::Bug;

/// The environment variable that names the one bug which is on.
pub(crate) const SWITCH: &str = "SEALCAST_PLANTED_BUG";

struct Site<'a> {
    bug: &'a str,
    span: Range<usize>,
    faulty: &'a str,
}

/// The new text of each file that a bug touches, by its path from `root`. An error lists every edit that fits nowhere.
pub(crate) fn plant(root: &Path, bugs: &[Bug]) -> Result<BTreeMap<PathBuf, String>> {
    let (mut files, mut problems) = (BTreeMap::<_, (String, Vec<Site>)>::new(), Vec::new());
    for (bug, edit) in bugs.iter().flat_map(|bug| bug.edits.iter().map(move |edit| (&bug.name, edit))) {
        let read = || (fs::read_to_string(root.join(&edit.file)).unwrap_or_default(), Vec::new());
        let (text, sites) = files.entry(PathBuf::from(&edit.file)).or_insert_with(read);
        match locate(text, &edit.find) {
            Ok(span) => sites.push(Site { bug, span, faulty: &edit.with }),
            Err(error) => problems.push(format!("{bug}: {} {error}: {}", edit.file, edit.find)),
        }
    }
    ensure!(
        problems.is_empty(),
        "the code has changed; bring lab/plant/bugs into line:\n{}",
        problems.join("\n")
    );
    let rewrite = |(path, (text, sites)): (PathBuf, (String, _))| {
        let text = wrap(&text, sites).with_context(|| path.display().to_string())?;
        Ok((path, text))
    };
    files.into_iter().map(rewrite).collect()
}

/// Where the expression that `anchor` marks lies in `text`. White space is ignored, so formatting moves no anchor.
fn locate(text: &str, anchor: &str) -> Result<Range<usize>> {
    let squeeze = |text: &str| -> String { text.split_whitespace().collect() };
    let (before, rest) = anchor.split_once('«').unwrap_or(("", anchor));
    let (expression, after) = rest.split_once('»').unwrap_or((rest, ""));
    let [before, expression, after] = [before, expression, after].map(squeeze);
    ensure!(!expression.is_empty(), "is given no expression");

    let squeezed = squeeze(text);
    let found: Vec<_> =
        squeezed.match_indices(&format!("{before}{expression}{after}")).map(|it| it.0).collect();
    let [start] = found[..] else { bail!("has this {} times", found.len()) };
    let kept = text.char_indices().filter(|(_, it)| !it.is_whitespace());
    let offsets: Vec<_> = kept.flat_map(|(at, it)| at..at + it.len_utf8()).collect();
    let start = start + before.len();
    Ok(offsets[start]..offsets[start + expression.len() - 1] + 1)
}

/// Sites may be the same or lie inside each other.
fn wrap(text: &str, mut sites: Vec<Site<'_>>) -> Result<String> {
    sites.sort_by_key(|site| (site.span.start, Reverse(site.span.end)));
    let mut insertions = Vec::new();
    for (nth, Site { bug, span, faulty }) in sites.iter().enumerate() {
        let crosses = |later: &&Site<'_>| later.span.start < span.end && span.end < later.span.end;
        if let Some(other) = sites[nth..].iter().find(crosses) {
            bail!("the expressions of {bug} and {} partly overlap", other.bug);
        }
        let is_on = format!(
            "{{ static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| \
             std::env::var({SWITCH:?}).is_ok_and(|bug| bug == {bug:?})); *ON }}"
        );
        let faulty = faulty.replace("«»", &format!("({})", &text[span.clone()]));
        insertions.push((span.start, format!("(if {is_on} {{ {faulty} }} else {{ ")));
        insertions.push((span.end, " })".to_owned()));
    }
    insertions.sort_by_key(|(at, _)| *at);
    let mut text = text.to_owned();
    insertions.iter().rev().for_each(|(at, inserted)| text.insert_str(*at, inserted));
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_must_match_exactly_once_whatever_the_white_space() {
        let text = "if a\n    < b { é(a < c) }";
        assert_eq!(&text[locate(text, "a < b").unwrap()], "a\n    < b");
        assert_eq!(&text[locate(text, "é(«a» <").unwrap()], "a");
        assert!(locate(text, "a <").is_err() && locate(text, "a > b").is_err());
    }

    #[test]
    fn sites_nest_but_do_not_cross() {
        let site = |bug, span| Site { bug, span, faulty: "!«»" };
        let nested = wrap("a && b", vec![site("inner", 0..1), site("outer", 0..6)]).unwrap();
        assert!(nested.find("outer") < nested.find("inner") && nested.contains("{ !(a && b) }"));
        assert!(nested.ends_with("{ !(a) } else { a }) && b })"), "{nested}");
        assert!(wrap("a && b && c", vec![site("left", 0..6), site("right", 5..11)]).is_err());
    }
}
