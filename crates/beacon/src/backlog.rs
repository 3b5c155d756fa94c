//! The posts for all beacon nodes that one of them has missed, or may yet miss.
//!
//! A node must end up with a validator's latest [settings](SETTINGS). So when such a post has been sent, all later ones to
//! its path that may have got there before it count as missed again.
//!
//! Fee recipients and [preferences](PREFERENCES) are kept even once they have arrived, for a node that loses them in a
//! restart, which their client does not see. Preferences are sent up to two epochs ahead and never again, so they are kept
//! twice as long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::post::{FEE_RECIPIENTS, PREFERENCES, Post, SETTINGS};

/// An epoch's aggregates for all of Ethereum's committees take 2.5 MB. Beyond either bound, the oldest are dropped. Each
/// path has the bounds to itself, and its newest post always stays.
const MAX_BYTES: usize = 8 << 20;
const MAX_POSTS: usize = 2048;
const KEPT_FOR_A_RESTART: [&str; 2] = [FEE_RECIPIENTS, PREFERENCES];

#[derive(Clone, Copy, PartialEq)]
enum State {
    Offered,
    Missed,
    Replayed,
    /// A setting is kept so for as long as an earlier one may still undo it.
    Arrived,
}

struct Entry {
    at: Instant,
    post: Post,
    state: State,
    /// An earlier setting was under way beside it, and may have been applied last.
    may_be_undone: bool,
    /// When a replay of it last failed, and for how long it rests after that.
    rest: Option<(Instant, Duration)>,
}

pub(crate) struct Backlog {
    keep_for: Duration,
    /// By their numbers, which count up.
    entries: BTreeMap<u64, Entry>,
    pushed: u64,
}

impl Backlog {
    pub(crate) fn new(keep_for: Duration) -> Self {
        Self { keep_for, entries: BTreeMap::new(), pushed: 0 }
    }

    /// Returns the post's number. One that is being offered must be [settled](Self::settle).
    pub(crate) fn push(&mut self, post: Post, is_offered: bool) -> u64 {
        let state = if is_offered { State::Offered } else { State::Missed };
        self.drop_old();
        self.pushed += 1;
        let path = post.path;
        let entry = Entry { at: Instant::now(), post, state, may_be_undone: false, rest: None };
        self.entries.insert(self.pushed, entry);
        let of_path = self.entries.values().filter(|entry| entry.post.path == path);
        let (mut posts, mut bytes) =
            of_path.fold((0, 0), |(posts, bytes), entry| (posts + 1, bytes + entry.post.body.len()));
        self.entries.retain(|_, Entry { post, .. }| {
            let is_dropped = post.path == path && posts > 1 && (bytes > MAX_BYTES || posts > MAX_POSTS);
            if is_dropped {
                (posts, bytes) = (posts - 1, bytes - post.body.len());
            }
            !is_dropped
        });
        self.pushed
    }

    /// Until then a vote counts as on offer, and nobody hands it over again.
    pub(crate) fn drop_old(&mut self) {
        let keep_for =
            |path| if path == PREFERENCES { self.keep_for.saturating_mul(2) } else { self.keep_for };
        self.entries.retain(|_, entry| entry.at.elapsed() < keep_for(entry.post.path));
    }

    #[cfg(test)]
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// A replay of this post has failed. It rests for `first`, and twice as long each time, so that one that will never
    /// be taken costs few tries. But none rests beyond `longest`, since it may be taken at any time, and is of use only so long.
    pub(crate) fn put_off(&mut self, number: u64, first: Duration, longest: Duration) {
        if let Some(Entry { rest, .. }) = self.entries.get_mut(&number) {
            *rest = Some((Instant::now(), rest.map_or(first, |(_, last)| longest.min(2 * last))));
        }
    }

    /// Nothing is sending this post any more.
    pub(crate) fn settle(&mut self, number: u64, is_missed: bool) {
        let Some(entry) = self.entries.get_mut(&number) else { return };
        let may_be_undone = std::mem::take(&mut entry.may_be_undone);
        entry.state = if is_missed || may_be_undone { State::Missed } else { State::Arrived };
        let path = entry.post.path;
        let later = self.entries.range_mut(number + 1..).map(|(_, later)| later);
        for later in later.filter(|it| it.post.path == path && SETTINGS.contains(&path)) {
            match later.state {
                State::Offered | State::Replayed => later.may_be_undone = true,
                State::Arrived | State::Missed => later.state = State::Missed,
            }
        }
        let mut open = Vec::new();
        self.entries.retain(|_, Entry { post, state, .. }| {
            if *state != State::Arrived && SETTINGS.contains(&post.path) && !open.contains(&post.path) {
                open.push(post.path);
            }
            *state != State::Arrived || open.contains(&post.path) || KEPT_FOR_A_RESTART.contains(&post.path)
        });
    }

    /// The votes and aggregates that are left to it, and that no node has taken, the newest first.
    pub(crate) fn untaken_votes(&self) -> Vec<Post> {
        let left = self.entries.values().rev().filter(|entry| entry.state != State::Offered);
        left.map(|entry| &entry.post).filter(|it| it.has_votes() && !*it.is_taken.borrow()).cloned().collect()
    }

    /// The node is out of use, and may come back without what it was told.
    pub(crate) fn note_outage(&mut self) {
        let is_lost =
            |it: &&mut Entry| it.state == State::Arrived && KEPT_FOR_A_RESTART.contains(&it.post.path);
        self.entries.values_mut().filter(is_lost).for_each(|entry| entry.state = State::Missed);
    }

    /// A missed post that is recent enough, unless the last to its path is not [settled](Self::settle) yet. Settings come first and in
    /// order. Then comes the newest, since blocks are least likely to hold that yet.
    pub(crate) fn replay_next(&mut self) -> Option<(u64, Post)> {
        self.replay_next_but(&[])
    }

    /// The same, passing over those that have just `failed`.
    pub(crate) fn replay_next_but(&mut self, failed: &[u64]) -> Option<(u64, Post)> {
        self.drop_old();
        let replayed = self.entries.values().filter(|entry| entry.state == State::Replayed);
        let busy = Vec::from_iter(replayed.map(|entry| entry.post.path));
        let missed = self
            .entries
            .iter_mut()
            .filter(|(number, entry)| entry.state == State::Missed && !failed.contains(number))
            .filter(|(_, entry)| !busy.contains(&entry.post.path))
            .filter(|(_, entry)| entry.rest.is_none_or(|(since, length)| since.elapsed() >= length));
        let (number, entry) = missed.min_by_key(|(number, entry)| {
            if SETTINGS.contains(&entry.post.path) { **number } else { u64::MAX - **number }
        })?;
        entry.state = State::Replayed;
        Some((*number, entry.post.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn post(path: &'static str, size: usize) -> Post {
        Post::new(path, Default::default(), vec![0; size].into())
    }

    fn replayed(backlog: &mut Backlog) -> Vec<usize> {
        let next = || {
            let (number, post) = backlog.replay_next()?;
            backlog.settle(number, false);
            Some(post.body.len())
        };
        std::iter::from_fn(next).collect()
    }

    fn kept(keep_for: Duration, sizes: &[usize]) -> Vec<usize> {
        let mut backlog = Backlog::new(keep_for);
        sizes.iter().for_each(|size| _ = backlog.push(post("", *size), false));
        replayed(&mut backlog)
    }

    #[test]
    fn it_is_bounded_in_age_bytes_and_number() {
        assert_eq!(kept(Duration::ZERO, &[1]), [0; 0]);
        assert_eq!(kept(Duration::MAX, &[2, MAX_BYTES - 2, 1]), [1, MAX_BYTES - 2]);
        assert_eq!(kept(Duration::MAX, &[0; MAX_POSTS + 1]).len(), MAX_POSTS);
    }

    #[test]
    fn a_post_that_rests_holds_up_no_other() {
        let mut backlog = Backlog::new(Duration::MAX);
        let [_, newest] = [1, 2].map(|size| backlog.push(post("", size), false));
        let hour = Duration::from_secs(3600);
        for hours in [1, 2, 3, 3] {
            backlog.put_off(newest, hour, 3 * hour);
            assert_eq!(backlog.entries[&newest].rest.unwrap().1, hours * hour);
        }
        assert_eq!(replayed(&mut backlog), [1]);
    }

    #[test]
    fn fee_recipients_are_sent_again_after_an_outage_and_preferences_for_twice_as_long() {
        let mut backlog = Backlog::new(Duration::from_secs(20));
        for (path, size) in [(SETTINGS[1], 0), (FEE_RECIPIENTS, 1), (PREFERENCES, 2), (PREFERENCES, 3)] {
            let number = backlog.push(post(path, size), true);
            backlog.settle(number, false);
        }
        for (seconds_later, again) in [(0, vec![1, 2, 3]), (20, vec![2, 3]), (20, vec![])] {
            assert_eq!(replayed(&mut backlog), [0; 0]);
            backlog.entries.values_mut().for_each(|entry| entry.at -= Duration::from_secs(seconds_later));
            backlog.note_outage();
            assert_eq!(replayed(&mut backlog), again);
        }
    }

    #[test]
    fn posts_of_one_kind_push_out_none_of_another() {
        let mut backlog = Backlog::new(Duration::MAX);
        backlog.push(post(SETTINGS[0], 7), false);
        backlog.push(post(SETTINGS[1], MAX_BYTES + 1), false);
        (0..=MAX_POSTS).for_each(|_| _ = backlog.push(post("", 1), false));
        let sizes = replayed(&mut backlog);
        assert_eq!((&sizes[..2], sizes.len()), (&[7, MAX_BYTES + 1][..], MAX_POSTS + 2));
    }

    #[test]
    fn a_setting_that_was_under_way_beside_an_earlier_one_is_sent_again() {
        for (path, again) in [(SETTINGS[1], vec![2]), ("", vec![])] {
            let mut backlog = Backlog::new(Duration::MAX);
            let numbers = [1, 2].map(|size| backlog.push(post(path, size), true));
            numbers.into_iter().for_each(|number| backlog.settle(number, false));
            assert_eq!(replayed(&mut backlog), again);
            assert!(backlog.entries.is_empty());
        }
    }

    /// Each of three posts is not sent, fails or arrives, in every order, with or without a replay after each.
    #[test]
    fn a_node_ends_up_with_the_latest_setting() {
        let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        for (order, story) in orders.into_iter().flat_map(|order| (0..27 * 8).map(move |it| (order, it))) {
            let (mut backlog, mut told) = (Backlog::new(Duration::MAX), Vec::new());
            let fate = |nth: usize| story / 8 / 3_usize.pow(nth as u32) % 3;
            let numbers = [0, 1, 2].map(|nth| backlog.push(post(SETTINGS[1], nth), fate(nth) > 0));
            for nth in order {
                if fate(nth) > 0 {
                    told.extend((fate(nth) == 2).then_some(nth));
                    backlog.settle(numbers[nth], fate(nth) == 1);
                }
                if story >> nth & 1 == 1 {
                    told.extend(replayed(&mut backlog));
                }
            }
            told.extend(replayed(&mut backlog));
            let last_told = |nth| told.iter().rposition(|it| *it == nth).unwrap();
            assert!([0, 1, 2].map(last_told).is_sorted(), "{told:?}");
            assert!(backlog.entries.is_empty());
        }
    }
}
