//! Which records the roster takes. Operators write them, so a bad one must cost nobody else.
//!
//! The outcome depends only on the roster and the records, and so is the same at every node.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64::MaybeQuoted;
use types::Spec;

use crate::roster::endpoint;
use crate::{PeerId, Roster, RosterNode};

/// Of a record as JSON. Every node keeps it for good.
const LONGEST: usize = 1 << 10;
/// Why the last node may not leave.
pub(crate) const NO_NODE_LEFT: &str = "no node would be left";

/// One item of an epoch's `nodes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum NodeRecord {
    /// It has the form of a roster's entry.
    Entry(RosterNode),
    /// Its node has signed it.
    Signed(Signed),
    /// It has neither form, and is refused.
    Malformed(serde_json::Value),
}

/// A node's own record, and what its admitter says of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    /// As [`RosterNode::to_record`] writes it.
    pub enr: String,
    /// Its [stake](RosterNode::stake), which otherwise stays as it was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stake: Option<MaybeQuoted<u64>>,
}

impl NodeRecord {
    /// Gives the entries that make a valid roster of `roster`, in order, and why each other record is refused, by its place.
    pub fn sift(
        records: &[Self],
        roster: &Roster,
        spec: &Spec,
    ) -> (Vec<RosterNode>, BTreeMap<usize, String>) {
        let (mut entries, mut refused, mut latest) = (Vec::new(), BTreeMap::new(), Cow::Borrowed(roster));
        for (at, record) in records.iter().enumerate() {
            match record.checked(&latest, spec) {
                Ok(node) => {
                    latest.to_mut().upsert(node.clone());
                    entries.push((at, node));
                }
                Err(problem) => _ = refused.insert(at, problem),
            }
        }
        let refused = refuse_clashes(roster, &entries, refused);
        (entries.into_iter().filter(|(at, _)| !refused.contains_key(at)).map(|it| it.1).collect(), refused)
    }

    /// The entry that it asks for, unless every roster would refuse it.
    pub(crate) fn entry(&self, spec: &Spec) -> Option<RosterNode> {
        self.checked(&Roster::default(), spec).ok()
    }

    fn checked(&self, roster: &Roster, spec: &Spec) -> Result<RosterNode, String> {
        let held = |node: &RosterNode| roster.get(roster.id_of(&node.peer_id)?);
        let node = match self {
            // Else the records that it has outdated would count again.
            Self::Entry(node) => {
                RosterNode { seq: held(node).map_or(0, |it| it.seq).max(node.seq), ..node.clone() }
            }
            // A network file holds no larger number.
            Self::Signed(Signed { stake: Some(stake), .. }) if i64::try_from(stake.value).is_err() => {
                return Err(format!("its stake is over {}; use a larger unit", i64::MAX));
            }
            Self::Signed(Signed { enr, stake }) => {
                let mut node = RosterNode::from_record(enr, spec)?;
                node.stake = held(&node).map_or(0, |it| it.stake);
                if let Some(held) = held(&node).filter(|held| node.seq <= held.seq && node != **held) {
                    return Err(format!(
                        "it is no newer than the roster's entry of {}; to replace that, sign it with `--after {}`",
                        node.peer_id, held.seq
                    ));
                }
                RosterNode { stake: stake.map_or(node.stake, |it| it.value), ..node }
            }
            Self::Malformed(json) if json.get("enr").is_some() => {
                return Err("it must be {enr, stake?}: a record's text, and a whole number".into());
            }
            Self::Malformed(json) => {
                let cause = RosterNode::deserialize(json).err().map(|it| it.to_string()).unwrap_or_default();
                return Err(format!("it must be {{peer_id, address, region?, active?}}: {cause}"));
            }
        };
        if !can_be_saved(&node) {
            return Err(format!("it is over {LONGEST} bytes, or its address has no plain spelling"));
        }
        node.check().map(|()| node)
    }
}

/// One that did not read back as it was written would end the log there.
fn can_be_saved(node: &RosterNode) -> bool {
    let json = serde_json::to_vec(node).unwrap_or_default();
    json.len() <= LONGEST && serde_json::from_slice::<RosterNode>(&json).is_ok_and(|read| read == *node)
}

/// Adds to those `refused` the entries that would take another's address, or leave no node.
fn refuse_clashes(
    roster: &Roster,
    entries: &[(usize, RosterNode)],
    refused: BTreeMap<usize, String>,
) -> BTreeMap<usize, String> {
    let mut sieve = Sieve { roster, standing: HashMap::new(), refused };
    for (at, node) in entries {
        sieve.standing.entry(node.peer_id).or_default().push((*at, node));
    }
    let peers = || roster.nodes().iter().chain(entries.iter().map(|it| &it.1)).map(|node| node.peer_id);
    if !entries.is_empty() {
        sieve.settle_addresses(peers().rev().collect());
    }
    for (at, node) in entries.iter().rev() {
        if roster.active().next().is_none() || peers().any(|peer| sieve.claim_of(&peer).is_some()) {
            break;
        }
        if !sieve.refused.contains_key(at) {
            sieve.refuse_latest(&node.peer_id, NO_NODE_LEFT.into());
        }
    }
    sieve.refused
}

struct Sieve<'a> {
    roster: &'a Roster,
    /// Each node's records that are not refused, with their places. The last one counts.
    standing: HashMap<PeerId, Vec<(usize, &'a RosterNode)>>,
    refused: BTreeMap<usize, String>,
}

impl Sieve<'_> {
    /// Of two nodes at one address, the one that had it keeps it, or else the one with the earlier record. The other
    /// falls back to its former address, and so may turn out a third. Nodes can still swap addresses.
    fn settle_addresses(&mut self, mut unsettled: Vec<PeerId>) {
        let mut holders = HashMap::new();
        while let Some(peer) = unsettled.pop() {
            let Some((address, rank)) = self.claim_of(&peer) else { continue };
            let holder = holders.entry(address).or_insert((rank, peer));
            if holder.1 != peer {
                let (_, loser) = (*holder).max((rank, peer));
                *holder = (*holder).min((rank, peer));
                let problem = format!("{} has that address; give each a host or a port of its own", holder.1);
                self.refuse_latest(&loser, problem).then(|| unsettled.push(loser));
            }
        }
    }

    /// The address at which a node would be active, and the place of its record if that address is new to it.
    fn claim_of(&self, peer: &PeerId) -> Option<(Vec<String>, Option<usize>)> {
        let address_of = |node: &RosterNode| node.active.then(|| endpoint(&node.address));
        let former = self.roster.id_of(peer).and_then(|id| address_of(self.roster.get(id)?));
        let Some((at, node)) = self.standing.get(peer).and_then(|records| records.last()) else {
            return Some((former?, None));
        };
        let address = address_of(node);
        let rank = (address != former).then_some(*at);
        Some((address?, rank))
    }

    /// False if it has no record left.
    fn refuse_latest(&mut self, peer: &PeerId, problem: String) -> bool {
        let latest = self.standing.get_mut(peer).and_then(Vec::pop);
        latest.map(|(at, _)| self.refused.insert(at, problem)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sift(roster: &Roster, records: &[NodeRecord]) -> (Vec<RosterNode>, BTreeMap<usize, String>) {
        NodeRecord::sift(records, roster, &Spec::larchmont())
    }

    /// Port 0 leaves.
    fn node((identity, port): (u8, u16)) -> RosterNode {
        let address = format!("/ip4/192.0.2.1/udp/{}", port.max(1)).parse().unwrap();
        RosterNode {
            active: port > 0,
            ..RosterNode::new(PeerId::from_bytes(&[0, 1, identity]).unwrap(), address)
        }
    }

    /// The places of the refused records, where nodes 1 and 2 are at ports 1 and 2.
    fn refused(records: &[(u8, u16)]) -> Vec<usize> {
        let mut roster = Roster::try_from(vec![node((1, 1)), node((2, 2))]).unwrap();
        let (taken, refused) =
            sift(&roster, &Vec::from_iter(records.iter().map(|it| NodeRecord::Entry(node(*it)))));
        assert_eq!(taken.len() + refused.len(), records.len());
        taken.into_iter().for_each(|node| _ = roster.upsert(node));
        assert!(roster.check().is_ok() && roster.active().next().is_some(), "{records:?}");
        refused.into_keys().collect()
    }

    #[test]
    fn an_address_stays_with_its_holder_or_goes_to_the_first_who_asks() {
        assert_eq!(refused(&[(3, 1), (1, 1), (5, 7), (4, 7)]), [0, 3]);
    }

    #[test]
    fn a_bad_record_spoils_neither_a_swap_nor_an_earlier_record_of_its_node() {
        assert_eq!(refused(&[(1, 2), (3, 3), (2, 1), (3, 1)]), [3]);
    }

    #[test]
    fn a_node_whose_move_is_refused_keeps_its_address() {
        assert_eq!(refused(&[(3, 1), (1, 2)]), [0, 1]);
    }

    #[test]
    fn a_record_that_the_log_could_not_hold_is_refused() {
        let long = RosterNode { region: Some("e".repeat(LONGEST)), ..node((1, 1)) };
        let parts = [multiaddr::Protocol::Dns("a/b".into()), multiaddr::Protocol::Udp(2)];
        let odd = RosterNode { address: parts.into_iter().collect(), ..node((2, 2)) };
        assert_eq!(
            sift(&Roster::default(), &[long, odd, node((3, 3))].map(NodeRecord::Entry)).0,
            [node((3, 3))]
        );
    }

    #[test]
    fn an_old_signed_record_undoes_neither_a_move_nor_a_removal_and_stake_stays_until_it_is_given() {
        let identity = libp2p_identity::ed25519::Keypair::generate();
        let signed = |seq: u16, stake: Option<u64>| {
            let enr =
                RosterNode { seq: seq.into(), ..node((0, seq)) }.to_record(&identity, &Spec::larchmont());
            NodeRecord::Signed(Signed { enr: enr.unwrap(), stake: stake.map(|value| MaybeQuoted { value }) })
        };
        let peer_id = libp2p_identity::PublicKey::from(identity.public()).to_peer_id();
        let removal = NodeRecord::Entry(RosterNode { peer_id, ..node((0, 0)) });
        let records = [
            signed(2, Some(7)),
            signed(3, None),
            signed(2, None),
            signed(3, Some(8)),
            removal,
            signed(3, None),
        ];
        let (taken, refused) = sift(&Roster::try_from(vec![node((1, 1))]).unwrap(), &records);
        assert_eq!(Vec::from_iter(taken.iter().map(|it| it.stake)), [7, 7, 8, 0]);
        assert_eq!(Vec::from_iter(refused.into_keys()), [2, 5]);
    }

    #[test]
    fn a_stake_that_no_network_file_can_hold_refuses_only_its_record() {
        let records = [(2, 1 << 63), (3, (1 << 63) - 1)].map(|(port, value)| {
            let identity = libp2p_identity::ed25519::Keypair::generate();
            let enr = node((0, port)).to_record(&identity, &Spec::larchmont()).unwrap();
            NodeRecord::Signed(Signed { enr, stake: Some(MaybeQuoted { value }) })
        });
        let (taken, refused) = sift(&Roster::try_from(vec![node((1, 1))]).unwrap(), &records);
        assert_eq!((taken.len(), Vec::from_iter(refused.into_keys())), (1, vec![0]));
    }

    #[test]
    fn the_last_node_cannot_leave() {
        assert_eq!(refused(&[(1, 0), (2, 0)]), [1]);
        assert!(refused(&[(1, 0), (2, 0), (3, 1)]).is_empty());
    }

    #[test]
    fn any_four_records_leave_a_valid_roster() {
        for case in 0..12_u16.pow(4) {
            refused(&[1, 12, 144, 1728].map(|unit| case / unit % 12).map(|it| (1 + it as u8 % 3, it / 3)));
        }
    }
}
