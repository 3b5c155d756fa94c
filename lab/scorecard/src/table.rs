//! The table as it is printed. Columns have fixed widths, so that rows can be printed as they finish.

use crate::card::{Figures, Outcome, Row};

/// A heading, the width of one figure, and how to show it.
type Column = (&'static str, usize, fn(&Figures) -> String);

const COLUMNS: [Column; 8] = [
    ("misses", 6, |it| it.misses.to_string()),
    ("of", 6, |it| it.owed.to_string()),
    ("late", 6, |it| it.late_lost.to_string()),
    ("p99 ms", 6, |it| time(it.settle_p99_ms)),
    ("wait", 6, |it| time(it.wait_p99_ms)),
    ("frames", 6, |it| rounded(it.frames)),
    ("kB", 4, |it| rounded(it.bytes.map(|bytes| bytes / 1e3))),
    ("CPU ms", 6, |it| rounded(it.cpu_ms)),
];
const NAME_WIDTH: usize = 22;
const ARROW: &str = " > ";

fn time(ms: Option<f64>) -> String {
    ms.map_or("never".into(), |ms| format!("{ms:.0}"))
}

fn rounded(figure: Option<f64>) -> String {
    figure.map_or("-".into(), |it| format!("{it:.0}"))
}

/// With or without a saved figure before each new one.
#[derive(Clone, Copy)]
pub(crate) struct Table {
    pub(crate) compares: bool,
}

impl Table {
    pub(crate) fn heading(self) -> String {
        self.line("row", COLUMNS.map(|(heading, ..)| heading.to_owned()), "also broken")
    }

    pub(crate) fn row(self, name: &str, saved: Option<&Row>, row: &Row) -> String {
        match (saved.map(|it| &it.outcome), &row.outcome) {
            (Some(Outcome::Figures(old)), Outcome::Figures(new)) => {
                let cells =
                    COLUMNS.map(|(_, width, show)| format!("{}{ARROW}{:>width$}", show(old), show(new)));
                let (old, new) = (also_broken(old), also_broken(new));
                self.line(name, cells, &if old == new { new } else { format!("{old}{ARROW}{new}") })
            }
            (_, Outcome::Figures(new)) => {
                self.line(name, COLUMNS.map(|(.., show)| show(new)), &also_broken(new))
            }
            (Some(Outcome::Headroom(old)), Outcome::Headroom(new)) => {
                format!("{name:<NAME_WIDTH$}  {old}{ARROW}{new}")
            }
            (_, Outcome::Headroom(new)) => format!("{name:<NAME_WIDTH$}  {new}"),
        }
    }

    fn line(self, name: &str, cells: [String; COLUMNS.len()], rest: &str) -> String {
        let padded = cells.iter().zip(COLUMNS).map(|(cell, (_, width, _))| {
            let width = if self.compares { 2 * width + ARROW.len() } else { width };
            format!("  {cell:>width$}")
        });
        format!("{name:<NAME_WIDTH$}{}  {rest}", String::from_iter(padded))
    }
}

fn also_broken(figures: &Figures) -> String {
    let all: Vec<_> = figures.also_broken.iter().map(|(clause, count)| format!("{clause} {count}")).collect();
    if all.is_empty() { "-".into() } else { all.join(", ") }
}
