//! Reads a Remote Signing API request, and works out from its content what is to be signed.
//!
//! The root is always made here, under the network file's chain and forks. A client's `signingRoot` and `fork_info`
//! are only compared with it, so no request can pass off a vote or a block as something that needs no record.

use std::sync::Arc;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_utils::quoted_u64;
use tree_hash::{TreeHash, merkle_root};
use types::{
    AggregateAndProof, Attestation, AttestationData, Domain, Epoch, ForkVersion, Hash256, PublicKeyBytes,
    SignatureBytes, Slot, Spec,
};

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
    /// It cannot be slashed either.
    Aggregate(Arc<Attestation>),
    Unslashable,
}

/// A request that is well formed, and for this chain.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub kind: Kind,
    pub subject: Subject,
    pub signing_root: Hash256,
}

#[derive(Clone, Copy, Deserialize)]
struct Number(#[serde(with = "quoted_u64")] u64);

#[derive(Deserialize)]
struct Bytes(#[serde(with = "serde_utils::hex_vec")] Vec<u8>);

/// A part of the body, with its path for messages.
struct Part<'a>(&'a Value, String);

impl<'a> Part<'a> {
    fn at(&self, name: &str) -> Part<'a> {
        Part(&self.0[name], if self.1.is_empty() { name.into() } else { format!("{}.{name}", self.1) })
    }

    fn read<T: DeserializeOwned>(&self) -> Result<T, String> {
        if self.0.is_null() {
            return Err(format!("`{}` is missing; send it as the Remote Signing API describes", self.1));
        }
        serde_path_to_error::deserialize(self.0).map_err(|error| format!("`{}` is wrong: {error}", self.1))
    }

    fn number(&self, name: &str) -> Result<u64, String> {
        self.at(name).read().map(|Number(number)| number)
    }

    /// The tree hash of the container that has these fields, in this order.
    fn root(&self, fields: &[(&str, Field)]) -> Result<Hash256, String> {
        let mut roots = Vec::new();
        for (name, field) in fields {
            let part = self.at(name);
            let root = match field {
                Field::Number => self.number(name)?.tree_hash_root(),
                Field::Root => part.read()?,
                Field::Address => match part.read()? {
                    Bytes(address) if address.len() == 20 => merkle_root(&address, 0),
                    _ => return Err(format!("`{}` is wrong: expected 0x and 40 hex digits", part.1)),
                },
                Field::Bitvector => merkle_root(&part.read::<Bytes>()?.0, 0),
                Field::Key => merkle_root(&part.read::<PublicKeyBytes>()?.0, 0),
                Field::Signature => merkle_root(&part.read::<SignatureBytes>()?.0, 0),
                Field::Container(fields) => part.root(fields)?,
            };
            roots.extend(root.0);
        }
        Ok(merkle_root(&roots, 0))
    }
}

enum Field {
    Number,
    Root,
    Address,
    /// As long as it is given, since its length is a preset that the network file lacks.
    Bitvector,
    Key,
    Signature,
    Container(Container),
}

type Container = &'static [(&'static str, Field)];

const BLOCK_HEADER: Container = &[
    ("slot", Field::Number),
    ("proposer_index", Field::Number),
    ("parent_root", Field::Root),
    ("state_root", Field::Root),
    ("body_root", Field::Root),
];
const SYNC_SELECTION: Container = &[("slot", Field::Number), ("subcommittee_index", Field::Number)];
const CONTRIBUTION: Container = &[
    ("slot", Field::Number),
    ("beacon_block_root", Field::Root),
    ("subcommittee_index", Field::Number),
    ("aggregation_bits", Field::Bitvector),
    ("signature", Field::Signature),
];
const CONTRIBUTION_AND_PROOF: Container = &[
    ("aggregator_index", Field::Number),
    ("contribution", Field::Container(CONTRIBUTION)),
    ("selection_proof", Field::Signature),
];
const REGISTRATION: Container = &[
    ("fee_recipient", Field::Address),
    ("gas_limit", Field::Number),
    ("timestamp", Field::Number),
    ("pubkey", Field::Key),
];
const EXIT: Container = &[("epoch", Field::Number), ("validator_index", Field::Number)];

impl Request {
    /// An error names the field that is wrong.
    pub(crate) fn read(spec: &Spec, body: &[u8]) -> Result<Self, String> {
        let body = serde_json::from_slice(body).map_err(|error| format!("the body must be JSON: {error}"))?;
        let body = Part(&body, String::new());
        let name: String = body.at("type").read()?;
        let kind = name.parse().map_err(|_| {
            let known = <Kind as strum::VariantNames>::VARIANTS.join(", ");
            format!("`type` {name:?} is not signed here; these are: {known}")
        })?;
        let request = Self::of(kind, spec, &body)?;
        // Web3Signer has the first spelling, and the standard the second.
        for theirs in ["signingRoot", "signing_root"].map(|name| body.at(name)) {
            if !theirs.0.is_null() && theirs.read::<Hash256>()? != request.signing_root {
                return Err(format!(
                    "`{}` is not the message's, which is {}; check that client and network file are of one chain",
                    theirs.1, request.signing_root
                ));
            }
        }
        Ok(request)
    }

    fn of(kind: Kind, spec: &Spec, body: &Part<'_>) -> Result<Self, String> {
        let in_epoch = |root, domain, epoch| {
            check_fork(spec, body, epoch).map(|()| spec.signing_root(root, domain, epoch))
        };
        let in_slot_of =
            |part: &Part<'_>, root, domain| in_epoch(root, domain, spec.epoch_of(Slot(part.number("slot")?)));
        let mut subject = Subject::Unslashable;
        let signing_root = match kind {
            Kind::Attestation => {
                let data: AttestationData = body.at("attestation").read()?;
                subject = Subject::Vote(data.clone());
                in_epoch(data.tree_hash_root(), Domain::BeaconAttester, data.target.epoch)?
            }
            Kind::BlockV2 => {
                let header = body.at("beacon_block").at("block_header");
                subject = Subject::Block(Slot(header.number("slot")?));
                in_slot_of(&header, header.root(BLOCK_HEADER)?, Domain::BeaconProposer)?
            }
            Kind::RandaoReveal => {
                let epoch = body.at("randao_reveal").number("epoch")?;
                in_epoch(epoch.tree_hash_root(), Domain::Randao, epoch)?
            }
            Kind::AggregationSlot => {
                let part = body.at("aggregation_slot");
                in_slot_of(&part, part.number("slot")?.tree_hash_root(), Domain::SelectionProof)?
            }
            Kind::AggregateAndProofV2 => {
                // Vero 1.3 leaves out the wrapper of `version` and `data`.
                let outer = body.at("aggregate_and_proof");
                let part = if outer.0["aggregate"].is_null() { outer.at("data") } else { outer };
                let message: AggregateAndProof = part.read()?;
                check_fork(spec, body, spec.epoch_of(message.aggregate.data.slot))?;
                let root = message.signing_root(spec);
                subject = Subject::Aggregate(Arc::new(message.aggregate));
                root
            }
            Kind::SyncCommitteeMessage => {
                let part = body.at("sync_committee_message");
                in_slot_of(&part, part.at("beacon_block_root").read()?, Domain::SyncCommittee)?
            }
            Kind::SyncCommitteeSelectionProof => {
                let part = body.at("sync_aggregator_selection_data");
                in_slot_of(&part, part.root(SYNC_SELECTION)?, Domain::SyncCommitteeSelectionProof)?
            }
            Kind::SyncCommitteeContributionAndProof => {
                let part = body.at("contribution_and_proof");
                let root = part.root(CONTRIBUTION_AND_PROOF)?;
                in_slot_of(&part.at("contribution"), root, Domain::ContributionAndProof)?
            }
            Kind::ValidatorRegistration => {
                spec.registration_root(body.at("validator_registration").root(REGISTRATION)?)
            }
            Kind::VoluntaryExit => {
                check_chain(spec, body)?;
                spec.exit_root(body.at("voluntary_exit").root(EXIT)?)
            }
        };
        Ok(Request { kind, subject, signing_root })
    }
}

fn check_chain(spec: &Spec, body: &Part<'_>) -> Result<(), String> {
    let (theirs, ours) = (body.at("fork_info").at("genesis_validators_root"), spec.genesis_validators_root);
    if theirs.read::<Hash256>()? == ours {
        return Ok(());
    }
    Err(format!("`{}` is not {ours}; give client and signer the settings of one chain", theirs.1))
}

/// A signature under another fork than the client's would be of no use to it.
fn check_fork(spec: &Spec, body: &Part<'_>, epoch: Epoch) -> Result<(), String> {
    check_chain(spec, body)?;
    let fork = body.at("fork_info").at("fork");
    let name = if epoch < fork.number("epoch")? { "previous_version" } else { "current_version" };
    let (theirs, ours) = (fork.at(name).read::<ForkVersion>()?, spec.version_at(epoch));
    if theirs == ours {
        return Ok(());
    }
    Err(format!(
        "`fork_info` has version {theirs} in epoch {epoch}, and the signer has {ours}; \
         upgrade the client or the beacon node, whichever lacks the fork"
    ))
}
