//! One duty's repair: what it remembers, and what it is lent in order to act. `walking`, `cutting` and `scheduler` act.

use types::Seats;

use super::allowance::Allowance;
use super::cuts::Cuts;
use super::doubt::Doubt;
use super::referrals::Referred;
use super::requests::Requests;
use super::takeover::Takeover;
use super::walk::Walk;
use crate::Time;
use crate::column::handover::Standing;
use crate::column::policy::NEVER;
use crate::column::spread::Following;
use crate::column::tally::Duty;

/// What one duty's repair remembers.
#[derive(Debug)]
pub(crate) struct Lacking {
    pub(crate) requests: Requests,
    pub(crate) doubt: Doubt,
    pub(crate) walk: Walk,
    pub(crate) cuts: Cuts,
    pub(super) referred: Referred,
    pub(super) takeover: Takeover,
    /// The seats of our own originals that an answer has cut across.
    tangled: Seats,
    /// When cuts are next sought.
    pub(super) due: Time,
}

impl Default for Lacking {
    fn default() -> Self {
        let (requests, doubt, walk, cuts, referred, takeover, tangled) = Default::default();
        Lacking { requests, doubt, walk, cuts, referred, takeover, tangled, due: NEVER }
    }
}

/// The same, beside what is known of the duty.
pub(crate) struct Repair<'a, P> {
    pub(super) duty: &'a Duty<P>,
    pub(super) following: &'a mut Following,
    pub(super) links: Standing,
    pub(super) allowance: &'a mut Allowance,
    pub(super) requests: &'a mut Requests,
    pub(super) doubt: &'a mut Doubt,
    pub(super) walk: &'a mut Walk,
    pub(super) cuts: &'a mut Cuts,
    pub(super) referred: &'a mut Referred,
    pub(super) takeover: &'a mut Takeover,
    pub(super) tangled: &'a mut Seats,
    pub(super) due: &'a mut Time,
}

impl Lacking {
    pub(crate) fn repair<'a, P>(
        &'a mut self,
        allowance: &'a mut Allowance,
        duty: &'a Duty<P>,
        following: &'a mut Following,
        links: Standing,
    ) -> Repair<'a, P> {
        let Lacking { requests, doubt, walk, cuts, referred, takeover, tangled, due } = self;
        Repair {
            duty,
            following,
            links,
            allowance,
            requests,
            doubt,
            walk,
            cuts,
            referred,
            takeover,
            tangled,
            due,
        }
    }

    pub(super) fn is_in_doubt(&self, following: &Following) -> bool {
        self.doubt.is_raised || following.is_out_of_step()
    }

    /// Peers refused all that we sent.
    pub(super) fn begin_again(&mut self) {
        (self.walk, self.doubt, self.requests) = Default::default();
    }
}

impl<P> Repair<'_, P> {
    pub(super) fn wake(&mut self, at: Time) {
        *self.due = at.min(*self.due);
    }
}
