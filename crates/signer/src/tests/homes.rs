//! Stating a home, and homes that change under a signer.

use chain::stated::{Home, Unsigned, sift};
use chain::{KeyTable, Registry, Validators};

use super::*;

#[test]
fn all_that_are_validators_sign_one_statement_even_while_the_record_cannot_be_written() {
    let (rig, unsigned) = (Rig::new(), Unsigned { seq: 1, home: Some(Home::default()) });
    let mut signer = rig.open_with(&[1, 2, 5, 99].map(ValidatorIndex)).unwrap();
    assert!(signer.state_home(&unsigned).unwrap_err().contains("none of its keys"));
    identify(&mut signer);
    rig.disk_ops.store(0, Relaxed);
    let signed = signer.state_home(&unsigned).unwrap();
    let registry = Registry::new(Arc::new(KeyTable::interop(8).unwrap()), Validators::new([None; 8]));
    let lines = Vec::from_iter(signed.statements.iter().map(ToString::to_string));
    let (taken, _) = sift(&lines, &[], &registry, &rig.spec);
    assert_eq!((Vec::from_iter(taken[0].1.validators()), signed.left_out), (vec![1, 2, 5], 1));
}

/// As when a network file comes late, or two of its nodes have different ones.
#[test]
fn homes_that_change_at_any_step_of_a_slot_cost_no_vote_and_no_conflict() {
    let changes: [fn(u32) -> u32; 4] = [|_| 9, |it| it % 2, |it| it / 2, |it| it.min(1)];
    for (home_of, steps) in changes.into_iter().flat_map(|it| (0..3).map(move |steps| (it, steps))) {
        for restarts in [false, true].into_iter().filter(|restarts| !restarts || steps == 2) {
            let (rig, slot) = (Rig::new(), Slot(5));
            let mut signer = rig.sealed_for(slot);
            let duties = signer.plans[&slot].duties().into_iter();
            let duties = duties.map(|duty| Duty { home: home_of(duty.validator.0), ..duty }).collect();
            if steps > 0 {
                signer.announce(slot, &[], drop).unwrap();
            }
            if steps > 1 {
                rig.cast(&mut signer, slot, &[]);
            }
            if restarts {
                rig.kill(signer);
                signer = rig.start_in(slot, 100);
            }
            signer.reassign(slot, duties);
            signer.preseal(slot).unwrap();
            signer.announce(slot, &[], drop).unwrap();
            let ballots = shape(&rig.cast(&mut signer, slot, &[]));
            assert!(ballots.iter().all(|voters| voters.iter().all(|it| home_of(*it) == home_of(voters[0]))));
            assert_eq!(ballots.concat().len(), ALL.len(), "after {steps} steps: {ballots:?}");
        }
    }
}
