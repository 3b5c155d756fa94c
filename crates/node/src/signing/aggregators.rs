//! What `subnets` needs of the embedded signer: selection proofs, and aggregators' signatures.

use protocol::gossip::{GossipInput, GossipOutput};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::oneshot;
use types::{Slot, ValidatorIndex};

use super::SignerHandle;
use crate::Handle;

/// Serves the core until the node stops. What cannot be signed now only costs the network one aggregator.
pub(super) async fn serve(node: Handle, signer: SignerHandle, mut asks: broadcast::Receiver<GossipOutput>) {
    loop {
        match asks.recv().await {
            Ok(GossipOutput::ProveSelection(slot)) => {
                tokio::spawn(prove_selection(node.clone(), signer.clone(), slot));
            }
            Ok(GossipOutput::SignAggregate(slot, aggregator, root)) => {
                let node = node.clone();
                let _ = signer.0.run(move |signer| {
                    if let Ok(signature) = signer.sign_aggregate(aggregator, root) {
                        let _ = node.tell_gossip(GossipInput::Signed(slot, root, signature.to_bytes()));
                    }
                });
            }
            Ok(_) | Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

async fn prove_selection(node: Handle, signer: SignerHandle, slot: Slot) -> Option<()> {
    let (reply, validators) = oneshot::channel();
    signer.0.run(move |signer| drop(reply.send(signer.validators()))).ok()?;
    let mut validators: Vec<ValidatorIndex> = validators.await.ok()?;
    let committees = node.chain().committees(node.chain().spec().epoch_of(slot))?;
    validators.retain(|validator| committees.assignment(*validator).is_some_and(|duty| duty.slot == slot));

    let proofs =
        signer.ask(&validators, move |signer, some| signer.prove_selection(some, slot)).await.ok()?;
    let proofs =
        validators.into_iter().zip(proofs).filter_map(|(by, proof)| Some((by, proof.ok()?.to_bytes())));
    node.tell_gossip(GossipInput::Selection(slot, proofs.collect())).ok()
}
