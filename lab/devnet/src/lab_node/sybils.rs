//! Drives a hostile node's made-up identities. Each has a transport of its own, over the node's one uplink.

use std::sync::Arc;
use std::time::Duration;

use adversary::{Conspiracy, InteropKeys, Log};
use node::{Core, Handle, Transport};
use protocol::{Input, Output, Value};
use types::{NodeId, Slot};

use crate::listener::contact;
use crate::setup::Setup;
use crate::transports::{self, Shaping};

const LONGEST_REST: Duration = Duration::from_millis(100);

struct Sybil {
    node: Handle,
    core: Core,
    links: Box<dyn Transport>,
    /// The first slot that the core has not been given.
    next_slot: Slot,
}

/// Starts the identities of node `me`, on a thread that ends with the process.
pub(super) fn start(
    setup: Arc<Setup>,
    me: u32,
    node: Handle,
    shaping: &Shaping,
    conspiracy: Arc<Conspiracy>,
    log: Log,
) -> anyhow::Result<()> {
    if conspiracy.sybils(NodeId(me)) == 0 {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for number in 0..conspiracy.sybils(NodeId(me)) {
        let _inside = runtime.enter();
        let identity = setup.identity((number + 1) * setup.plan.nodes.len() as u32 + me);
        let mut links = transports::for_guest(&setup, node.network(), identity, Some(shaping))?;
        links.set_roster((0..).map_while(|id| contact(node.network(), id)).collect());
        let core = conspiracy.sybil(NodeId(me), number, InteropKeys::new(setup.spec.clone()), &log);
        runtime.spawn(Sybil { node: node.clone(), core, links, next_slot: Slot(0) }.run());
    }
    let forever = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("sybils".into()).spawn(forever)?;
    Ok(())
}

impl Sybil {
    async fn run(mut self) {
        loop {
            self.learn_slots();
            self.act();
            let due = self.core.next_wakeup().map(|at| at.since(self.node.now()));
            let rest = due.unwrap_or(LONGEST_REST).min(LONGEST_REST);
            if let Ok(input) = tokio::time::timeout(rest, self.links.next_input()).await {
                self.core.handle(self.node.now(), input);
            }
        }
    }

    /// It borrows the committees that its node has drawn.
    fn learn_slots(&mut self) {
        let views = self.node.views().borrow().clone();
        for view in views {
            if view.slot >= self.next_slot {
                let (now, values) = (self.node.now(), self.node.chain().feed().values(view.slot));
                self.next_slot = view.slot + 1;
                self.core.handle(now, Input::Slot(view));
                values.into_iter().for_each(|data| self.core.handle(now, Input::Value(Value::new(data))));
            }
        }
    }

    fn act(&mut self) {
        let now = self.node.now();
        while let Some(output) = self.core.poll(now) {
            match output {
                Output::Send(peer, frame) => match adversary::raw_frame(&frame) {
                    Some(raw) => self.links.send_raw(peer, &raw),
                    None => self.links.send(peer, &frame),
                },
                Output::Dial(node) => self.links.dial(node),
                Output::Close(peer, until) => self.links.close(peer, until.since(now)),
                _ => {}
            }
        }
    }
}
