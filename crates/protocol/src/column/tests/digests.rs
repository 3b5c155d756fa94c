use super::*;
use crate::Refusal;
use crate::column::fetcher::{Digests, Likeness, Reply};
use crate::column::policy::DIGESTS_PER_SLOT;
use crate::column::tally::History;

/// A node with two committees. The first holds nothing.
struct Node {
    scene: Scene,
    io: Io<Sum>,
    digests: Digests,
    held: [History; 2],
}

impl Node {
    /// One that has held each of these in turn.
    fn new(holdings: impl IntoIterator<Item = Range<u16>>) -> Self {
        let ((scene, io), mut held) = (scene(23), <[History; 2]>::default());
        holdings.into_iter().for_each(|run| held[1].note(seats(run)));
        Node { scene, io, digests: Digests::default(), held }
    }

    /// The first digest that leaves, and whom it is for.
    fn outgoing(&mut self) -> Option<Reply> {
        let digest = |(to, item)| {
            if let Item::Digest(salt, marks) = item { Some((peer(to), salt, marks)) } else { None }
        };
        sent(&mut self.io).into_iter().find_map(digest)
    }

    fn send(&mut self) -> Reply {
        self.digests.send(self.held.iter(), (true, false), &self.scene, &mut self.io);
        self.outgoing().unwrap()
    }

    fn take(&mut self, digest: Reply) -> Result<Likeness, Refusal> {
        self.digests.take(digest, self.held.iter(), || true, &self.scene, &mut self.io)
    }

    /// For each committee, whether a peer that holds these seats gives cause for doubt.
    fn doubts(&mut self, theirs: Range<u16>) -> Vec<bool> {
        let mut other = Node::new([theirs]);
        assert_eq!(other.take(self.send()), Ok(Likeness::Unknown));
        assert_eq!(self.take(other.outgoing().unwrap()), Ok(Likeness::Unknown));
        let (_, salt, marks) = self.digests.take_replies().0.remove(0);
        self.held.iter().zip(marks).map(|(held, mark)| held.find(mark, salt).is_none()).collect()
    }
}

#[test]
fn a_peer_that_holds_the_same_says_so_with_no_marks() {
    let (mut node, mut other) = (Node::new([0..2, 0..9]), Node::new([0..5, 0..9]));
    assert_eq!(other.take(node.send()), Ok(Likeness::Same));
    let reply = other.outgoing().unwrap();
    assert_eq!((reply.2.len(), node.take(reply)), (0, Ok(Likeness::Agreed)));
    assert_eq!(node.digests.take_replies(), (Vec::new(), 1));
}

#[test]
fn a_peers_agreement_does_not_cover_what_was_gained_since_it_was_asked() {
    let (mut node, mut other) = (Node::new([0..2, 0..9]), Node::new([0..5, 0..9]));
    other.take(node.send()).unwrap();
    node.held[1].note(seats(0..12));
    assert_eq!(node.take(other.outgoing().unwrap()), Ok(Likeness::Unknown));
}

#[test]
fn a_reply_shows_which_committee_differs_even_with_as_many_votes() {
    assert_eq!(Node::new([0..5, 0..9]).doubts(1..10), [false, true]);
}

#[test]
fn a_peer_that_holds_what_we_once_did_is_only_behind() {
    assert_eq!(Node::new([0..5, 0..9]).doubts(0..5), [false, false]);
}

#[test]
fn a_reply_is_heeded_only_from_who_was_asked_and_only_once() {
    let (mut node, mut other) = (Node::new([0..5, 0..9]), Node::new([]));
    other.take(node.send()).unwrap();
    let reply = other.outgoing().unwrap();
    assert_eq!(node.take((Peer::Guest(1), reply.1, reply.2.clone())), Err(Refusal::OutOfTurn));
    assert!(!node.digests.has_replies());
    assert_eq!(
        [node.take(reply.clone()), node.take(reply)],
        [Ok(Likeness::Unknown), Err(Refusal::OutOfTurn)]
    );
}

#[test]
fn a_flood_of_digests_gets_few_replies_and_causes_no_doubt() {
    let (mut node, digest) = (Node::new([0..5, 0..9]), Node::new([]).send());
    assert_eq!((0..1000).filter(|_| node.take(digest.clone()).is_ok()).count(), DIGESTS_PER_SLOT);
    assert!(!node.digests.has_replies());
}
