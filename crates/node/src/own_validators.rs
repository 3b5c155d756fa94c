//! The validators whose votes this node waits for, so that a duty with no vote does not pass unnoticed.
//!
//! They are those that the roster gives it, those in its signer, and those that API clients have voted with here.

use std::sync::{Arc, Weak};

use chain::Committees;
use protocol::{Homes, SlotView};
use types::{NodeId, ValidatorIndex};

use crate::Handle;

/// The roster's, and what they were looked up in.
#[derive(Default)]
pub(crate) struct OwnValidators {
    homes: Weak<Homes>,
    node: Option<NodeId>,
    listed: Vec<ValidatorIndex>,
}

impl OwnValidators {
    /// Enters their duties in the ledger.
    pub(crate) fn expect(&mut self, handle: &Handle, view: &SlotView, committees: &Committees) {
        let node = handle.node_id();
        if self.homes.as_ptr() != Arc::as_ptr(&view.homes) || self.node != node {
            let is_ours =
                |validator: &ValidatorIndex| node.is_some() && view.homes.operator(*validator) == node;
            let listed = (0..)
                .map(ValidatorIndex)
                .take_while(|it| view.homes.home(*it).is_some())
                .filter(is_ours)
                .collect();
            *self = Self { homes: Arc::downgrade(&view.homes), node, listed };
        }
        let ledger = &handle.0.ledger;
        let duty = |validator| {
            let duty = committees.assignment(validator).filter(|duty| duty.slot == view.slot)?;
            Some((validator, duty.into()))
        };
        let duties: Vec<_> = self.listed.iter().copied().chain(ledger.clients()).filter_map(duty).collect();
        ledger.expect(view.slot, duties);
        ledger.expect_signers(view.slot, duty);
    }
}
