//! Reads a Remote Signing API request, and works out from its content what is to be signed.
//!
//! The root is always made here, under the network file's chain and forks. A client's `signingRoot` and `fork_info`
//! are only compared with it, so no request can pass off a vote or a block as something that needs no record. Only the version of a
//! [fork that has just begun](for_proposer) is taken from a proposer.

use std::sync::Arc;

use tree_hash::TreeHash;
use types::{
    AggregateAndProof, Attestation, AttestationData, Domain, Epoch, FeedKind, Fork, ForkVersion, Hash256,
    KNOWN_FORKS, Slot, Spec,
};

use super::containers::{
    BLOCK_HEADER, BUILDER_REQUEST_AUTH, CONTRIBUTION_AND_PROOF, ENVELOPE, EXIT, PAYLOAD_ATTESTATION,
    PROPOSER_PREFERENCES, REGISTRATION, SYNC_SELECTION,
};
use super::message::Part;

/// The longest request without a payload is an aggregate, with two hex digits for eight members of a committee.
pub(super) const BODY_LIMIT: usize = 64 << 10;
/// The chain's gossip takes a payload of 10 MiB, which is twice that in hex.
pub(super) const ENVELOPE_LIMIT: usize = 24 << 20;

/// Holds a payload of half a million transactions, which is more than fit that.
const MOST_DECODED: usize = 64 << 20;

/// What the parts of some JSON take in memory at most, beside its text. That can be a hundred times its length.
fn decoded_size(json: &[u8]) -> usize {
    let size = |byte: &u8| match byte {
        b',' => 96,
        b'[' => 192,
        b'{' => 768,
        _ => 0,
    };
    json.iter().map(size).sum()
}

/// The `type`s that are signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "SCREAMING_SNAKE_CASE")]
pub(crate) enum Kind {
    /// Lighthouse sends the older name under every fork.
    #[strum(to_string = "AGGREGATE_AND_PROOF_V2", serialize = "AGGREGATE_AND_PROOF")]
    AggregateAndProofV2,
    AggregationSlot,
    Attestation,
    BlockV2,
    BuilderRequestAuth,
    ExecutionPayloadEnvelope,
    PayloadAttestationMessage,
    ProposerPreferences,
    RandaoReveal,
    SyncCommitteeContributionAndProof,
    SyncCommitteeMessage,
    SyncCommitteeSelectionProof,
    ValidatorRegistration,
    VoluntaryExit,
}

/// What the signer must know of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    Block(Slot),
    Vote(AttestationData),
    /// These two cannot be slashed either, but beacon nodes call a key live for them.
    Aggregate(Arc<Attestation>),
    PayloadVote(Slot),
    Unslashable,
}

/// A request that is well formed, and for this chain.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub kind: Kind,
    pub subject: Subject,
    pub signing_root: Hash256,
}

impl Request {
    /// An error names the field that is wrong.
    pub(crate) fn read(spec: &Spec, body: &[u8]) -> Result<Self, String> {
        let length = body.len();
        if decoded_size(body) > MOST_DECODED {
            return Err("the body has more lists, objects and items than any payload can".into());
        }
        let body = serde_json::from_slice(body).map_err(|error| format!("the body must be JSON: {error}"))?;
        let body = Part::whole(&body);
        let name: String = body.at("type").read()?;
        let kind = name.parse().map_err(|_| {
            let known = <Kind as strum::VariantNames>::VARIANTS.join(", ");
            format!("`type` {name:?} is not signed here; these are: {known}")
        })?;
        if length > BODY_LIMIT && kind != Kind::ExecutionPayloadEnvelope {
            return Err(format!(
                "the body is over {BODY_LIMIT} bytes, which only a payload's envelope may be"
            ));
        }
        let request = Self::of(kind, spec, &body)?;
        for theirs in clients_roots(&body) {
            if theirs.read::<Hash256>()? != request.signing_root {
                return Err(format!(
                    "`{}` is not the message's, which is {}; check that client and network file are of one chain",
                    theirs.path, request.signing_root
                ));
            }
        }
        Ok(request)
    }

    fn of(kind: Kind, spec: &Spec, body: &Part<'_>) -> Result<Self, String> {
        let in_epoch = |root, domain, epoch| {
            clients_spec(spec, body, epoch, false).map(|spec| spec.signing_root(root, domain, epoch))
        };
        let in_slot_of =
            |part: &Part<'_>, root, domain| in_epoch(root, domain, spec.epoch_of(Slot(part.number("slot")?)));
        let as_proposer = |root, domain, epoch| {
            clients_spec(spec, body, epoch, true).map(|spec| spec.signing_root(root, domain, epoch))
        };
        let mut subject = Subject::Unslashable;
        let signing_root = match kind {
            Kind::Attestation => {
                let data: AttestationData = body.at("attestation").read()?;
                // The root below is in Ethereum's domain, where all such votes would have one target.
                if data.is_own() {
                    return Err("`attestation` is a chain's own value, which this API does not sign".into());
                }
                subject = Subject::Vote(data.clone());
                in_epoch(data.tree_hash_root(), Domain::BeaconAttester, data.target.epoch)?
            }
            Kind::BlockV2 => {
                let header = body.at("beacon_block").at("block_header");
                let slot = Slot(header.number("slot")?);
                subject = Subject::Block(slot);
                as_proposer(header.root(&BLOCK_HEADER)?, Domain::BeaconProposer, spec.epoch_of(slot))?
            }
            Kind::RandaoReveal => {
                let epoch = body.at("randao_reveal").number("epoch")?;
                as_proposer(epoch.tree_hash_root(), Domain::Randao, epoch)?
            }
            Kind::AggregationSlot => {
                let part = body.at("aggregation_slot");
                in_slot_of(&part, part.number("slot")?.tree_hash_root(), Domain::SelectionProof)?
            }
            Kind::AggregateAndProofV2 => {
                // Vero 1.3 leaves out the wrapper of `version` and `data`.
                let outer = body.at("aggregate_and_proof");
                let part = if outer.at("aggregate").is_given() { outer } else { outer.at("data") };
                let message: AggregateAndProof = part.read()?;
                let epoch = spec.epoch_of(message.aggregate.data.slot);
                let root = message.signing_root(&clients_spec(spec, body, epoch, false)?);
                subject = Subject::Aggregate(Arc::new(message.aggregate));
                root
            }
            Kind::SyncCommitteeMessage => {
                let part = body.at("sync_committee_message");
                in_slot_of(&part, part.at("beacon_block_root").read()?, Domain::SyncCommittee)?
            }
            Kind::SyncCommitteeSelectionProof => {
                let part = body.at("sync_aggregator_selection_data");
                in_slot_of(&part, part.root(&SYNC_SELECTION)?, Domain::SyncCommitteeSelectionProof)?
            }
            Kind::SyncCommitteeContributionAndProof => {
                let part = body.at("contribution_and_proof");
                let root = part.root(&CONTRIBUTION_AND_PROOF)?;
                in_slot_of(&part.at("contribution"), root, Domain::ContributionAndProof)?
            }
            Kind::ValidatorRegistration => {
                let root = body.at("validator_registration").root(&REGISTRATION)?;
                spec.builder_api_root(root, Domain::ApplicationBuilder)
            }
            Kind::VoluntaryExit => {
                check_chain(spec, body)?;
                spec.exit_root(body.at("voluntary_exit").root(&EXIT)?)
            }
            Kind::ExecutionPayloadEnvelope => {
                let part = body.at("execution_payload_envelope").at("data");
                let slot = Slot(part.at("payload").number("slot_number")?);
                check_payload_is_known(spec, body, slot)?;
                as_proposer(part.root(&ENVELOPE)?, Domain::BEACON_BUILDER, spec.epoch_of(slot))?
            }
            Kind::PayloadAttestationMessage => {
                let part = body.at("payload_attestation_message").at("data");
                subject = Subject::PayloadVote(Slot(part.number("slot")?));
                in_slot_of(&part, part.root(&PAYLOAD_ATTESTATION)?, Domain::PtcAttester)?
            }
            Kind::ProposerPreferences => {
                // By the proposal's fork, so those for Gloas's first epoch are signed before it begins.
                let part = body.at("proposer_preferences").at("data");
                let epoch = spec.epoch_of(Slot(part.number("proposal_slot")?));
                in_epoch(part.root(&PROPOSER_PREFERENCES)?, Domain::ProposerPreferences, epoch)?
            }
            Kind::BuilderRequestAuth => {
                let root = body.at("builder_request_auth").at("data").root(&BUILDER_REQUEST_AUTH)?;
                spec.builder_api_root(root, Domain::BuilderRequestAuth)
            }
        };
        Ok(Request { kind, subject, signing_root })
    }
}

/// Web3Signer has the first spelling, and the standard the second.
fn clients_roots<'a>(body: &Part<'a>) -> impl Iterator<Item = Part<'a>> {
    ["signingRoot", "signing_root"].map(|name| body.at(name)).into_iter().filter(Part::is_given)
}

/// Nearly every fork adds to the payload. Under an unknown one, only the client's root shows that no field was left out.
fn check_payload_is_known(spec: &Spec, body: &Part<'_>, slot: Slot) -> Result<(), String> {
    let fork = spec.fork_name(slot);
    if KNOWN_FORKS.contains(&&*fork) || clients_roots(body).next().is_some() {
        return Ok(());
    }
    Err(format!(
        "this version knows the payload of Gloas, and not of `{fork}`; upgrade it, or send `signingRoot`"
    ))
}

fn check_chain(spec: &Spec, body: &Part<'_>) -> Result<(), String> {
    let (theirs, ours) = (body.at("fork_info").at("genesis_validators_root"), spec.genesis_validators_root);
    if theirs.read::<Hash256>()? == ours {
        return Ok(());
    }
    Err(format!("`{}` is not {ours}; give client and signer the settings of one chain", theirs.path))
}

/// The constants under which a client's message of `epoch` is signed. Under another fork than the client's it would be of no use.
///
/// The client may have one fork more than we do, since our beacon nodes may have missed the upgrade. That is one which we have
/// had before, or for a proposer any that begins in this very epoch: only a block on it can show that the chain has it.
/// The record allows one block in a slot and one vote in an epoch, under whichever fork.
fn clients_spec(spec: &Spec, body: &Part<'_>, epoch: Epoch, is_proposer: bool) -> Result<Spec, String> {
    check_chain(spec, body)?;
    let fork = body.at("fork_info").at("fork");
    let begins = fork.number("epoch")?;
    let name = if epoch < begins { "previous_version" } else { "current_version" };
    let (theirs, ours) = (fork.at(name).read::<ForkVersion>()?, spec.version_at(epoch));
    if theirs == ours {
        return Ok(spec.clone());
    }
    let mut forks = spec.forks.to_vec();
    let new = |last: &Fork| Fork { epoch, version: theirs, ..last.clone() };
    if spec.feed == FeedKind::Beacon
        && let Some(last) = forks.last().filter(|last| last.epoch < begins)
        && fork.at("previous_version").read::<ForkVersion>()? == last.version
        && forks.iter().all(|it| it.version != theirs)
        && let Some(next) =
            spec.forks.earlier(begins, theirs).or((is_proposer && begins == epoch).then(|| new(last)))
    {
        forks.push(next);
        return Ok(Spec { forks: forks.into(), ..spec.clone() });
    }
    Err(format!(
        "`fork_info` has version {theirs} in epoch {epoch}, and the signer has {ours}; \
         upgrade the client or the beacon node, whichever lacks the fork"
    ))
}
