//! When one node's process was alive.

use crate::record::{Micros, Process};
use crate::timeline::Span;

/// The changes of one process's state, in order of time.
#[derive(Debug, Default)]
pub(super) struct Lives {
    changes: Vec<(Micros, Process)>,
}

impl Lives {
    pub(super) fn note(&mut self, at: Micros, change: Process) {
        let place = self.changes.partition_point(|(earlier, _)| *earlier <= at);
        self.changes.insert(place, (at, change));
    }

    /// How often it had been started by then.
    pub(super) fn life_at(&self, at: Micros) -> usize {
        self.starts().take_while(|&start| start <= at).count()
    }

    /// How many of its lives had a part in this span.
    pub(super) fn count_in(&self, span: Span) -> usize {
        self.starts().filter(|&born| born < span.until && !self.ended_by(born, span.from)).count()
    }

    pub(super) fn starts(&self) -> impl Iterator<Item = Micros> + '_ {
        self.changes.iter().filter(|(_, change)| *change == Process::Started).map(|(at, _)| *at)
    }

    /// When the life began that it lived then.
    pub(super) fn started(&self, at: Micros) -> Option<Micros> {
        self.starts().take_while(|&start| start <= at).last()
    }

    /// When the life before that one ended. If nobody saw it end, it may have lasted until the next began.
    pub(super) fn earlier_life_ended(&self, at: Micros) -> Option<Micros> {
        let mut starts = self.starts().take_while(|&start| start <= at).collect::<Vec<_>>().into_iter().rev();
        let (this, earlier) = (starts.next()?, starts.next()?);
        Some(self.ends().find(|end| (earlier..=this).contains(end)).unwrap_or(this))
    }

    /// Whether the life that it lived `at` some time had ended by a later `moment`.
    pub(super) fn ended_by(&self, at: Micros, moment: Micros) -> bool {
        let Some(born) = self.started(at) else { return false };
        self.starts().chain(self.ends()).any(|change| born < change && change <= moment)
    }

    /// Whether a fault killed it in this span.
    pub(super) fn killed_in(&self, span: Span) -> bool {
        self.changes.iter().any(|&(at, change)| change == Process::Killed && span.contains(at))
    }

    /// When it was not running, from the beginning of time to its end. Once the run is over, a node counts as
    /// up, so that stopping it early excuses nothing.
    pub(super) fn down(&self) -> Vec<Span> {
        let (mut spans, mut since) = (Vec::new(), Some(0));
        let mut alive = false;
        for &(at, change) in &self.changes {
            match change {
                Process::Started => alive = true,
                Process::Killed | Process::Died => alive = false,
                Process::Paused | Process::Resumed | Process::Stopped => {}
            }
            if matches!(change, Process::Paused) || !alive {
                since.get_or_insert(at);
            } else if let Some(from) = since.take() {
                spans.push(Span::new(from, at));
            }
        }
        spans.extend(since.map(|from| Span::new(from, Micros::MAX)));
        spans
    }

    fn ends(&self) -> impl Iterator<Item = Micros> + '_ {
        let ends = |change: &Process| matches!(change, Process::Killed | Process::Died | Process::Stopped);
        self.changes.iter().filter(move |(_, change)| ends(change)).map(|(at, _)| *at)
    }
}
