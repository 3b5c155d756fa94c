//! Rule 2: originals that came in an answer or a wave. As a rule everyone is sent those, so they are not carried.
//!
//! But their sender may have given them to us alone. Digests show that, and they then go to their gatherers.

use std::sync::Arc;

use types::Seats;

use crate::column::tally::{History, is_mark_of};
use crate::wire::Mark;
use crate::{Message, Time};

/// So many more replies must lack it than hold it. One is as a rule from a node that is behind.
const MAJORITY: i8 = 2;
/// Each try costs a hash.
const MOST_TRIED: usize = 16;

#[derive(Debug)]
struct Lone {
    original: Arc<Message>,
    /// From when on others should have it too.
    spread_at: Time,
    /// How many more replies have lacked it than held it, since then.
    lacking: i8,
}

/// One duty's such originals, until digests have shown whether others have them.
#[derive(Debug, Default)]
pub(crate) struct Lones(Vec<Lone>);

impl Lones {
    pub(crate) fn watch(&mut self, original: &Arc<Message>, spread_at: Time) {
        self.0.push(Lone { original: original.clone(), spread_at, lacking: 0 });
    }

    /// What a peer holds, if that is what we do, but for some of these originals.
    fn set_of(&self, mark: Option<&Mark>, salt: u16, history: &History) -> Option<Seats> {
        let (ours, Some(&mark)) = (history.now(), mark) else { return Some(history.now().clone()) };
        let each = self.0.iter().map(|it| &it.original.seats);
        let all = each.clone().fold(Seats::new(), |all, it| all.union(it));
        let mut without = [&all].into_iter().chain(each.take(MOST_TRIED)).map(|it| ours.difference(it));
        // One that lacks other votes too is only behind.
        let held = history.find(mark, salt).filter(|it| ours.difference(it).is_subset(&all));
        held.cloned().or_else(|| without.find(|it| is_mark_of(it, salt, mark)))
    }

    /// A peer has replied to our digest with this mark, or with none because it holds what we do. Returns the originals
    /// that others are now known to lack.
    pub(crate) fn compare(
        &mut self,
        mark: Option<&Mark>,
        salt: u16,
        history: &History,
        now: Time,
    ) -> Vec<Arc<Message>> {
        // A set that we cannot name says nothing of these, and raises a doubt.
        let Some(theirs) = self.0.first().and_then(|_| self.set_of(mark, salt, history)) else {
            return Vec::new();
        };
        let is_settled = |it: &mut Lone| {
            if it.spread_at <= now && it.original.seats.is_subset(history.now()) {
                it.lacking += if it.original.seats.is_subset(&theirs) { -1 } else { 1 };
            }
            it.lacking.abs() >= MAJORITY
        };
        self.0.extract_if(.., is_settled).filter(|it| it.lacking > 0).map(|it| it.original).collect()
    }
}
