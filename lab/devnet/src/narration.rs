//! Says when the plan's faults begin and end, so that a reader of the slots' lines knows why they change.

use std::sync::Arc;

use scenario::{FaultKind, FaultWindow};

use super::setup::Setup;

/// Ends with the last fault.
pub(super) async fn tell_faults(setup: Arc<Setup>) {
    let faults = setup.plan.faults.iter().filter(|fault| !fault.nodes.is_empty());
    let mut lines = Vec::from_iter(faults.flat_map(|fault| {
        let [begins, ends] = words(fault);
        [(fault.from, begins), (fault.to, ends)]
    }));
    lines.retain(|(at, line)| line.is_some() && Some(*at) >= setup.clock.elapsed());
    lines.sort_by_key(|(at, _)| *at);
    for (at, line) in lines {
        setup.clock.sleep_until(at).await;
        line.iter().for_each(|line| println!("fault: {line}"));
    }
}

fn words(FaultWindow { kind, nodes, .. }: &FaultWindow) -> [Option<String>; 2] {
    let whom = match nodes[..] {
        [node] => format!("node {node}"),
        _ => format!("{} nodes", nodes.len()),
    };
    let ends = if kind.kills() {
        format!(
            "restart of {whom}; a restarted signer is asked to contradict itself, and skips what it cannot be sure of"
        )
    } else {
        format!("{kind} of {whom} ends")
    };
    [Some(format!("{kind} of {whom}")), (*kind != FaultKind::NewAddress).then_some(ends)]
}
