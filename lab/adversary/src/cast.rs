//! Who plays which variant of an attack, and the code that plays it.
//!
//! A scenario that names no variant gets them all. Those that need only one duty a slot run beside the plain one.

use std::time::Duration;

use protocol::Point;
use scenario::{AttackKind, AttackWindow, Variant};
use types::NodeId;

use super::censor::Censor;
use super::forge::Forge;
use super::smuggle::{Hoard, PATIENCE, Smuggle};
use super::sybil::Sybil;
use super::trickle::Trickle;
use super::{column, echo, equivocate, harvest, junk, overlap, replay, withhold};
use crate::attack::Attack;

/// A window for each variant that this node plays under its own identity.
pub(super) fn of_node(window: &AttackWindow, node: NodeId) -> Vec<AttackWindow> {
    let rank = window.nodes.partition_point(|other| NodeId(*other) < node);
    let variants = match (window.kind, window.variant) {
        // It keeps back the votes that its smuggler needs.
        (AttackKind::Sybil, _) if variant_of_sybil(window, 0) == Variant::Smuggle => vec![Variant::Smuggle],
        (AttackKind::Sybil, _) => Vec::new(),
        (_, Some(named)) => vec![named],
        // It has every forgery of the plain one, which would use up the links.
        (AttackKind::Forge, None) => vec![Variant::Aimed],
        (AttackKind::Censor, None) => vec![if rank % 2 == 0 { Variant::Plain } else { Variant::Subtle }],
        (
            AttackKind::Split
            | AttackKind::Turns
            | AttackKind::Mislead
            | AttackKind::Dribble
            | AttackKind::Relabel
            | AttackKind::Call
            | AttackKind::Count
            | AttackKind::Stand,
            None,
        ) => {
            vec![Variant::Plain]
        }
        (kind, None) => kind.variants().to_vec(),
    };
    variants.into_iter().map(|variant| AttackWindow { variant: Some(variant), ..window.clone() }).collect()
}

/// The part of a `sybil` window that falls to one of a node's made-up identities.
pub(super) fn of_sybil(window: &AttackWindow, number: u32) -> AttackWindow {
    let (variant, per_second) = (variant_of_sybil(window, number), window.per_second / f64::from(window.k));
    AttackWindow { variant: Some(variant), per_second, ..window.clone() }
}

fn variant_of_sybil(window: &AttackWindow, number: u32) -> Variant {
    window.variant.unwrap_or(if number == 0 && window.k > 1 { Variant::Smuggle } else { Variant::Aimed })
}

/// How long before its window an identity links up.
pub(super) fn head_start(window: &AttackWindow, is_sybil: bool) -> Duration {
    if is_sybil && window.variant == Some(Variant::Smuggle) { PATIENCE } else { Duration::ZERO }
}

/// A fresh attack for one slot of a window that [`of_node`] or [`of_sybil`] gave.
pub(super) fn attack<P: Point>(window: &AttackWindow, is_sybil: bool, gossips: bool) -> Box<dyn Attack<P>> {
    let is = |variant| window.variant == Some(variant);
    match window.kind {
        AttackKind::Harvest => Box::new(harvest::Harvest::new()),
        AttackKind::Overlap if is(Variant::Plain) => Box::new(overlap::Overlap::new()),
        AttackKind::Overlap => Box::new(Trickle::new(is(Variant::Reconnect))),
        AttackKind::Forge => Box::new(Forge::new(is(Variant::Aimed))),
        AttackKind::Junk => Box::new(junk::Junk),
        AttackKind::Equivocate => Box::new(equivocate::Equivocate),
        AttackKind::Replay if is(Variant::Echo) => Box::new(echo::Echo::default()),
        AttackKind::Replay => Box::new(replay::Replay),
        AttackKind::Withhold => Box::new(withhold::Withhold),
        AttackKind::Censor if gossips => Box::new(Censor::new(is(Variant::Subtle))),
        AttackKind::Censor => Box::new(column::censor::Censor::new(is(Variant::Subtle))),
        AttackKind::Sybil if !is_sybil => Box::new(Hoard),
        AttackKind::Sybil if is(Variant::Smuggle) => Box::new(Smuggle::default()),
        AttackKind::Sybil => Box::new(Sybil::new(Forge::new(is(Variant::Aimed)))),
        // The rest aim at rules that gossipsub does not have.
        _ if gossips => Box::new(Censor::new(true)),
        AttackKind::Outbid => Box::new(column::outbid::Outbid::new()),
        AttackKind::Split => Box::new(column::split::Split::new(is(Variant::Subtle))),
        AttackKind::Wave => Box::new(column::wave::Wave::new()),
        AttackKind::Turns => Box::new(column::turns::Turns::new(is(Variant::Subtle))),
        AttackKind::Frame => Box::new(column::frame::Framer::default()),
        AttackKind::Alarm => Box::new(column::alarm::Alarm::default()),
        AttackKind::Dribble => Box::new(column::dribble::Dribble::new(is(Variant::Subtle))),
        AttackKind::Bridge => Box::new(column::bridge::Bridge::default()),
        AttackKind::Relabel => Box::new(column::relabel::Relabel),
        AttackKind::Call => Box::new(column::call::Call::new(is(Variant::Subtle))),
        AttackKind::Count => Box::new(column::count::Count::new(is(Variant::Subtle))),
        AttackKind::Stand => Box::new(column::stand::Stand::new(is(Variant::Subtle))),
        AttackKind::Volunteer => Box::new(column::notice::Notice::Volunteer),
        AttackKind::Takeover => Box::new(column::notice::Notice::Takeover),
        AttackKind::Patron => Box::new(column::notice::Notice::Patron),
        AttackKind::Mislead => Box::new(column::mislead::Mislead::new(is(Variant::Subtle))),
    }
}
