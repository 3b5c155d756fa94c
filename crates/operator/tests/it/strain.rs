//! What a core says of its lag and its shunned peers reaches the operator.

use std::time::Duration;

use bls::Signature;
use node::{Core, Hooks};
use protocol::{Aggregate, Claim, CommitteeIndex, Input, Output, Strain, Strategy, Time};
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{NodeId, Slot};

use crate::answers::with_hooks;
use crate::own_votes::{assert_says, doctor};
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

/// A real core that says it is slow, and shuns node 1.
struct Strained(Core);

impl Strategy<Signature> for Strained {
    fn handle(&mut self, now: Time, input: Input<Signature>) {
        self.0.handle(now, input);
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<Signature>>> {
        self.0.next_check(now)
    }

    fn poll(&mut self, now: Time) -> Option<Output<Signature>> {
        self.0.poll(now)
    }

    fn next_wakeup(&self) -> Option<Time> {
        self.0.next_wakeup()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        self.0.best(slot, committee)
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn strain(&self) -> Strain {
        let [own_lag, network_lag] = [90, 30].map(Duration::from_millis);
        Strain { own_lag, network_lag, shunned: vec![NodeId(1)] }
    }
}

fn read(net: &Testnet, path: &str) -> Value {
    serde_json::from_str::<Value>(&net.get(0, path).unwrap().1).unwrap()["data"].take()
}

#[test]
fn lag_and_shunned_peers_are_shown_and_are_warned_of_once_votes_are_lost() {
    let mut net = Testnet::new(Shape { nodes: 2, ..Shape::default() });
    net.begin_in(0);
    net.start(1);
    let hooks =
        Hooks { wrap_strategy: Some(Box::new(|core, _| Box::new(Strained(core)))), ..Hooks::default() };
    with_hooks(&net.configs[0].clone(), hooks, || {
        wait_for("a slot's end", || net.metric(0, "sealcast_shunned_peers").filter(|it| *it == 1.0));
        let lags = ["own", "network"].map(|whose| net.metric(0, &format!("sealcast_{whose}_lag_seconds")));
        assert_eq!(lags, [Some(0.09), Some(0.03)]);
        let about = read(&net, "/sealcast/v1/node");
        assert_eq!(
            json!([about["own_lag_ms"], about["network_lag_ms"], about["shunned"]]),
            json!([90, 30, [1]])
        );
        assert!(wait_for("the peer", || read(&net, "/sealcast/v1/peers")[0]["shunned"].as_bool()));

        net.stop(1, Signal::KILL);
        net.wait_for_slot(net.slot() + 2);
        let has_lost_votes = || read(&net, "/sealcast/v1/slots")[0]["own_votes_failed"].as_u64() > Some(0);
        wait_for("lost votes", || has_lost_votes().then_some(()));
        let lines = [
            "WARN strain slow signature checks add 90 ms to a hop here, and 30 ms at most of its peers fix: give this",
            "WARN strain it shuns 1 of its peers for keeping votes from it: node 1 fix:",
        ];
        assert_says(&doctor(&net, 0, None).1, &lines);
    });
}
