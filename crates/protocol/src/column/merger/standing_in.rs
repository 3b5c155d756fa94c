//! Rule 9: a merger's part in the plan: the rows that it stands in for, and when it checks other rows' originals.

use types::NodeId;

use crate::column::policy::{SLACK, Scene};
use crate::column::tally::Duty;
use crate::column::watch::Peers;
use crate::{CommitteeIndex, Point, Row, Time};

/// The rows of our region whose cells have not come, and for which we are next. Lost rows that follow each other get a
/// merger each, while there are enough.
pub(crate) fn rows_to_stand_in_for<P: Point>(duty: &Duty<P>, scene: &Scene) -> Vec<Row> {
    let (place, committee) = (&scene.place, duty.committee);
    let is_near = |row: Row| place.region(row) == place.region(place.row);
    let is_there = |node: &NodeId| place.is_me(*node) || duty.has_pushed(*node);
    let is_ours = |row: &Row| {
        let is_of_region = |it: &NodeId| is_near(place.region_of(*it)) && place.merges(*it, committee);
        let near = Vec::from_iter(place.gatherers(*row, committee).take_while(is_of_region));
        let lost = near.iter().take_while(|it| !is_there(it)).count() / place.topology.mergers_per_row();
        let there = Vec::from_iter(near.iter().copied().filter(is_there));
        lost > 0
            && !there.is_empty()
            && place.is_me(there[(lost - 1) % there.len()])
            && duty.expects_cell_of(near[0], scene)
    };
    place.rows().filter(|row| place.i_merge_first(committee) && is_near(*row)).filter(is_ours).collect()
}

/// When an original of another `home` is checked, which a node of this `row` has brought during a split. Another stand-in
/// may bring it too, and each push costs the column a frame. A late one has the time of its `wave`.
pub(super) fn turn_of_orphan(
    (committee, home): (CommitteeIndex, Row),
    row: Row,
    wave: Option<Time>,
    scene: &Scene,
    peers: &Peers,
) -> Time {
    let (place, times) = (&scene.place, &scene.times);
    let first = place.gatherers(row, committee).find(|it| place.is_me(*it) || scene.hears(*it, peers));
    let is_our_row = scene.stands_in(row, committee) || first.is_some_and(|it| place.is_me(it));
    let way = times.trips.far / 2 + SLACK;
    match wave {
        _ if scene.stands_in(home, committee) || (is_our_row && row == home) => Time(0),
        None if is_our_row => times.mended_cells - SLACK,
        None => {
            times.mended_cells + first.map_or(way, |it| peers.distance(place.region_of(it)) / 2) + 2 * SLACK
        }
        Some(at) if is_our_row => (at + way + SLACK).min(scene.view.end() - 12 * SLACK),
        Some(at) => (at + 2 * way + SLACK).min(scene.view.end() - 10 * SLACK),
    }
}
