use protocol::{Homes, Shape, Topology};
use types::{NodeId, ValidatorIndex};

use super::*;

const LENGTH: Duration = Duration::from_secs(4);
const SLOT: Slot = Slot(1000);
const START: Time = Time(4_000_000_000);
const STEP_MS: i64 = 50;
const FINAL: Attended = Attended { is_whole: true, is_final: true, is_witnessed: false };
const WITNESSED: Attended = Attended { is_witnessed: true, ..FINAL };
const MISSED: Attended = Attended { is_final: false, ..FINAL };

/// A node in one slot. Times are milliseconds from that slot's start.
struct Story {
    attendance: Attendance,
    now: Moment,
    has_peers: bool,
    core_is_ready: bool,
}

fn at(ms: i64) -> Time {
    Time(START.0.saturating_add_signed(ms * 1000))
}

impl Story {
    fn born(ms: i64) -> Self {
        let now = Moment { time: at(ms), steady: Instant::now() };
        Self {
            attendance: Attendance::new(LENGTH, now.steady, now),
            now,
            has_peers: true,
            core_is_ready: true,
        }
    }

    fn begun(ms: i64) -> Self {
        let mut story = Self::born(ms);
        story.prepare();
        story.attendance.learnt_value(SLOT);
        story
    }

    fn prepare(&mut self) {
        let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
        let homes = Arc::new(Homes::new(topology.into(), vec![None]));
        let view = Arc::new(SlotView::new(SLOT, START, LENGTH, homes, [[ValidatorIndex(0)]]));
        self.attendance.prepared(&view, std::slice::from_ref(&view));
    }

    fn wake(&mut self, time: Time, after: Duration) -> &mut Self {
        let alarm = self.now.steady + Duration::from_millis(STEP_MS as u64);
        self.now = Moment { time, steady: self.now.steady + after };
        self.attendance.tick(self.now, alarm);
        self.attendance.caught_up(self.core_is_ready);
        self
    }

    fn runs_until(&mut self, ms: i64) -> &mut Self {
        let step = Duration::from_millis(STEP_MS as u64);
        while self.now.time < at(ms) {
            self.wake(self.now.time + step, step);
            self.has_peers.then(|| self.attendance.heard());
        }
        self
    }

    fn stands_still_until(&mut self, ms: i64) -> &mut Self {
        self.wake(at(ms), at(ms).since(self.now.time))
    }

    fn serves(&self) -> bool {
        self.attendance.serves(SLOT).unwrap()
    }

    fn end(&mut self) -> Attended {
        self.runs_until(4000).attendance.ended(SLOT, false)
    }
}

#[test]
fn a_stall_counts_by_where_it_lies() {
    for (from, to, verdict) in [
        (0, 0, WITNESSED),
        (-500, 1300, WITNESSED),
        (2000, 2400, WITNESSED),
        (1000, 2000, FINAL),
        (3000, 9000, FINAL),
        (2000, 3000, FINAL),
        (100, 3900, MISSED),
        (-500, 4400, MISSED),
    ] {
        assert_eq!(
            Story::begun(-1000).runs_until(from).stands_still_until(to).end(),
            verdict,
            "{from} to {to}"
        );
    }
}

#[test]
fn a_short_stall_counts_if_it_begins_before_the_last_tenth_and_leaves_no_time_to_catch_up() {
    for (from, to, verdict) in
        [(3500, 4001, FINAL), (3400, 3900, FINAL), (3200, 3700, WITNESSED), (3700, 4200, WITNESSED)]
    {
        let mut story = Story::begun(-1000);
        assert_eq!(story.runs_until(from).stands_still_until(to).end(), verdict, "{from} to {to}");
    }
}

#[test]
fn after_a_stall_past_one_third_the_running_slot_waits_for_the_core_or_for_two_thirds() {
    let mut story = Story::begun(-1000);
    story.core_is_ready = false;
    assert!(story.stands_still_until(1300).serves());
    assert!(!story.stands_still_until(2000).runs_until(2650).serves());
    assert!(story.runs_until(2700).serves());
    assert_eq!(story.stands_still_until(4100).end(), MISSED, "it never caught up");

    let mut story = Story::begun(-1000);
    assert!(!story.stands_still_until(2700).serves() && !story.attendance.caught_up(true));
    assert!(story.runs_until(3300).serves() && story.attendance.caught_up(true));
}

#[test]
fn a_slot_with_a_start_in_it_is_final_only_if_it_was_owed() {
    for (born, is_owed) in [(50, true), (660, true), (1000, false), (3800, false)] {
        let mut story = Story::begun(born);
        (story.has_peers, story.core_is_ready) = (false, false);
        assert!(!story.runs_until(2600).serves());
        assert_eq!(story.runs_until(2700).serves(), is_owed);
        story.core_is_ready = true;
        assert!(story.runs_until(3900).serves());
        assert_eq!(story.end(), Attended { is_whole: false, is_final: is_owed, is_witnessed: false });
    }
}

#[test]
fn a_slot_that_is_resumed_after_a_late_start_is_final_only_if_the_node_has_caught_up() {
    for (born, is_ready, is_final) in
        [(1200, true, true), (3000, true, true), (1200, false, false), (3800, true, false)]
    {
        let mut story = Story::begun(born);
        story.core_is_ready = is_ready;
        story.attendance.resumed(SLOT);
        assert_eq!(story.end(), Attended { is_whole: false, is_final, is_witnessed: false }, "{born}");
    }
}

#[test]
fn a_resumed_slot_with_which_no_peer_agrees_is_final_only_if_peers_had_its_last_third_to_show_their_votes() {
    for (is_resumed, peers_from, is_final) in [(true, 2000, true), (true, 3000, false), (false, 2000, false)]
    {
        let mut story = Story::begun(1600);
        (story.core_is_ready, story.has_peers) = (false, false);
        if is_resumed {
            story.attendance.resumed(SLOT);
        }
        story.runs_until(peers_from).has_peers = true;
        story.runs_until(4000).attendance.holds_all_shown(SLOT);
        assert_eq!(story.end().is_final, is_final, "{peers_from}");
    }
}

#[test]
fn a_slot_is_witnessed_only_with_peers_from_one_third_to_its_end() {
    for (from, to, verdict) in
        [(-1000, 1300, WITNESSED), (-1000, 4000, FINAL), (1400, 4000, FINAL), (1400, 3900, FINAL)]
    {
        let mut story = Story::begun(-1000);
        story.runs_until(from).has_peers = false;
        story.runs_until(to).has_peers = true;
        assert_eq!(story.end(), verdict, "{from} to {to}");
    }
    let mut story = Story::begun(-1000);
    story.has_peers = false;
    assert_eq!(story.runs_until(4000).attendance.ended(SLOT, true), WITNESSED);
}

#[test]
fn a_long_cut_that_heals_after_two_thirds_leaves_the_slot_unwitnessed() {
    for (to, verdict) in [(2500, WITNESSED), (2800, FINAL)] {
        let mut story = Story::begun(-1000);
        story.runs_until(-500).has_peers = false;
        story.runs_until(to).has_peers = true;
        assert_eq!(story.end(), verdict, "until {to}");
    }
}

#[test]
fn the_running_slot_is_witnessed_only_while_peers_are_heard() {
    for (last_heard, now, verdict) in
        [(-300, 1500, true), (1500, 2900, true), (1500, 3200, false), (-4000, 500, false)]
    {
        let mut story = Story::begun(-5000);
        story.runs_until(last_heard).has_peers = false;
        let attendance = &story.runs_until(now).attendance;
        assert!(attendance.has_peers() && attendance.is_witnessing(true));
        assert_eq!(attendance.is_witnessing(false), verdict, "{last_heard} to {now}");
    }
}

#[test]
fn committees_or_a_value_that_come_late_leave_a_slot_unwitnessed() {
    for (prepared, value, verdict) in
        [(1000, 2000, WITNESSED), (0, 3000, FINAL), (0, 3900, MISSED), (3900, 3900, MISSED)]
    {
        let mut story = Story::born(-1000);
        story.runs_until(prepared).prepare();
        story.runs_until(value).attendance.learnt_value(SLOT);
        assert_eq!(story.end(), verdict);
    }
}

#[test]
fn a_leap_ahead_is_an_absence_and_a_wrong_clock_at_the_start_leaves_no_trace() {
    assert_eq!(Story::begun(-1000).runs_until(500).wake(at(9000), Duration::ZERO).end(), MISSED);
    let mut story = Story::born(3_600_000);
    story.wake(at(-1000), Duration::from_millis(10)).prepare();
    story.attendance.learnt_value(SLOT);
    assert_eq!(story.end(), WITNESSED);
}

#[test]
fn a_node_that_hears_nobody_while_votes_spread_is_cut_off_until_it_has_caught_up() {
    let mut story = Story::begun(-1000);
    story.runs_until(1300).has_peers = false;
    for (ms, has_peers, is_cut_off) in [
        (2600, false, false),
        (2700, false, true),
        (4500, false, true),
        (4900, true, true),
        (5200, true, false),
    ] {
        story.has_peers = has_peers;
        assert_eq!(story.runs_until(ms).attendance.is_cut_off(), is_cut_off, "at {ms} ms");
    }
    assert!(!Story::begun(-1000).runs_until(3000).attendance.is_cut_off());
}

#[test]
fn a_slot_in_which_a_node_heard_nobody_is_served_but_not_as_witnessed() {
    let mut story = Story::begun(-1000);
    story.runs_until(-500).has_peers = false;
    assert_eq!(story.end(), FINAL);
}

#[test]
fn peers_count_for_three_slots() {
    let mut story = Story::begun(-1000);
    assert!(!story.attendance.has_peers());
    story.runs_until(0).has_peers = false;
    assert!(story.runs_until(11_900).attendance.has_peers());
    assert!(!story.runs_until(12_100).attendance.has_peers());
}

#[test]
fn a_stall_is_seen_though_the_alarm_was_set_after_it() {
    let mut story = Story::begun(-1000);
    let Moment { time, steady } = story.runs_until(0).now;
    story.now = Moment { time: time + 2 * LENGTH, steady: steady + 2 * LENGTH };
    story.attendance.tick(story.now, story.now.steady + LONGEST_SLEEP);
    assert_eq!(story.end(), MISSED);
}

#[test]
fn a_slot_that_was_begun_under_a_clock_that_was_ahead_counts_in_full_when_it_truly_comes() {
    for shown in [1500, 3500] {
        assert_eq!(Story::begun(shown).wake(at(-2000), Duration::from_millis(50)).end(), WITNESSED);
        let mut story = Story::begun(-2000);
        story.wake(at(shown), Duration::ZERO).wake(at(-1900), Duration::from_millis(100));
        assert_eq!(story.end(), WITNESSED);
    }
}

#[test]
fn a_lone_node_does_not_witness_the_running_slot_if_it_began_in_it() {
    assert_eq!(
        [-5000, 200].map(|ms| Story::begun(ms).runs_until(1500).attendance.is_witnessing(true)),
        [true, false]
    );
}

#[test]
fn short_stalls_add_up_in_a_running_slot() {
    let mut story = Story::begun(-1000);
    story.runs_until(1500);
    let marks = [1940, 2430]
        .map(|ms| story.stands_still_until(ms).runs_until(ms + 1).attendance.is_witnessing(false));
    assert_eq!(marks, [true, false]);
}
