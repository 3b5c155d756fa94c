//! One statement: what it says, its text, and whose signatures it needs.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bls::{KeySum, Message, SecretKey, Verdict, check_jointly};
use libp2p_identity::{PublicKey, ed25519};
use rayon::prelude::*;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use ssz::{Decode, Encode};
use ssz_derive::{Decode, Encode};
use types::{Hash256, MAX_VALIDATORS, SignatureBytes, Spec, ValidatorIndex};

use crate::{PeerId, Registry};

/// Comes before all that a node's identity signs here, so that its consent is nothing else's signature.
const CONSENT: &[u8] = b"sealcast stated home";
const LONGEST_REGION: usize = 256;
/// So many share a joint check, and a core.
const CHECKED_AT_ONCE: usize = 64;

/// Where validators vote from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Home {
    /// Their node's Ed25519 public key. While that node is on the roster, its row is their home.
    pub node: Option<Hash256>,
    /// Otherwise it is a row of this region.
    pub region: Option<String>,
}

impl Home {
    fn key(&self) -> Option<ed25519::PublicKey> {
        ed25519::PublicKey::try_from_bytes(self.node?.as_slice()).ok()
    }

    /// What the roster calls its node.
    pub fn peer_id(&self) -> Option<PeerId> {
        Some(PublicKey::from(self.key()?).to_peer_id())
    }
}

/// What validators are asked to say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unsigned {
    /// It replaces their statements that have a lower one.
    pub seq: u64,
    /// None withdraws those, so that they go by index again.
    pub home: Option<Home>,
}

/// What the validators sign. Empty lists stand for no node and no region.
#[derive(Clone, Debug, Encode, Decode)]
struct Content {
    seq: u64,
    is_withdrawal: bool,
    node: Vec<u8>,
    region: Vec<u8>,
    /// The first index of each run, and how many it has.
    runs: Vec<(u32, u32)>,
}

#[derive(Clone, Debug, Encode, Decode)]
struct Encoded {
    content: Content,
    signature: SignatureBytes,
    /// The node's signature. Without it, anybody could have peers ask that node for votes which it never had.
    consent: Vec<u8>,
}

impl Content {
    fn digest(&self) -> Hash256 {
        Hash256::new(Sha256::digest(self.as_ssz_bytes()).into())
    }

    fn message(&self, spec: &Spec) -> Message {
        Message::hash(spec.home_root(&self.digest()))
    }
}

impl Encoded {
    fn for_consent(&self) -> Vec<u8> {
        [CONSENT, self.content.digest().as_slice(), &self.signature.0].concat()
    }
}

impl Unsigned {
    /// One signature for all these validators, made with the sum of their secrets. There may be
    /// [`Statement::MOST_VALIDATORS`], in ascending order.
    pub fn sign(&self, spec: &Spec, keys: &[(ValidatorIndex, &SecretKey)]) -> Result<Statement, String> {
        let (home, runs) = (self.home.clone().unwrap_or_default(), keys.chunk_by(|a, b| a.0.next() == b.0));
        let content = Content {
            seq: self.seq,
            is_withdrawal: self.home.is_none(),
            node: home.node.map(|it| it.to_vec()).unwrap_or_default(),
            region: home.region.unwrap_or_default().into(),
            runs: runs.map(|run| (run[0].0.0, run.len() as u32)).collect(),
        };
        let secret = SecretKey::sum(keys.iter().map(|it| it.1)).ok_or("these keys sum to zero")?;
        let signature = secret.sign(&content.message(spec)).into();
        Statement::new(Encoded { content, signature, consent: Vec::new() })
    }
}

/// A well-formed statement, which may yet be falsely signed. Its text is one line that begins `home:`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Statement(Arc<Parsed>);

struct Parsed {
    encoded: Encoded,
    digest: Hash256,
    home: Option<Home>,
    validators: RoaringBitmap,
}

impl Statement {
    /// How its text begins.
    pub const PREFIX: &str = "home:";
    /// Bounds its length, and what a false one costs to check.
    pub const MOST_VALIDATORS: usize = 1 << 15;

    fn new(encoded: Encoded) -> Result<Self, String> {
        let Content { is_withdrawal, node, region, runs, .. } = &encoded.content;
        let count: u64 = runs.iter().map(|run| u64::from(run.1)).sum();
        if !(1..=Self::MOST_VALIDATORS as u64).contains(&count) {
            return Err(format!("it names {count} validators, and must name 1 to {}", Self::MOST_VALIDATORS));
        }
        let (mut validators, mut free) = (RoaringBitmap::new(), 0);
        for &(first, count) in runs {
            if first < free || count == 0 || first > MAX_VALIDATORS - count {
                return Err("its validators are out of order, or past those of any chain".into());
            }
            free = first + count;
            validators.insert_range(first..free);
        }
        let is_plain = |it: &&str| it.len() <= LONGEST_REGION && !it.contains(char::is_control);
        let region = str::from_utf8(region).ok().filter(is_plain);
        let region =
            region.ok_or(format!("its region must be plain text of {LONGEST_REGION} bytes at most"))?;
        let home = Home {
            node: Hash256::try_from(&node[..]).ok(),
            region: Some(region.to_owned()).filter(|it| !it.is_empty()),
        };
        if home.key().is_none() != node.is_empty() || encoded.consent.len() > 2 * node.len() {
            return Err("its node is malformed".into());
        }
        let digest = Hash256::new(Sha256::digest(encoded.as_ssz_bytes()).into());
        let home = (!is_withdrawal).then_some(home);
        Ok(Self(Arc::new(Parsed { encoded, digest, home, validators })))
    }

    /// The same with the signature of the node that it names.
    pub fn with_consent(&self, identity: &ed25519::Keypair) -> Result<Self, String> {
        let encoded = &self.0.encoded;
        Self::new(Encoded { consent: identity.sign(&encoded.for_consent()), ..encoded.clone() })
    }

    /// Its sequence number.
    pub fn seq(&self) -> u64 {
        self.0.encoded.content.seq
    }

    /// None if it withdraws its validators' earlier statements.
    pub fn home(&self) -> Option<&Home> {
        self.0.home.as_ref()
    }

    /// Their indices.
    pub fn validators(&self) -> &RoaringBitmap {
        &self.0.validators
    }

    /// A hash of all of it, signatures too.
    pub fn digest(&self) -> Hash256 {
        self.0.digest
    }

    /// Whether the registry has all its validators.
    pub fn is_within(&self, registry: &Registry) -> bool {
        self.validators().max() < Some(registry.count())
    }

    /// Checks every signature, on all cores.
    pub(super) fn check_all(all: &[&Self], registry: &Registry, spec: &Spec) -> Vec<Result<(), String>> {
        all.par_chunks(CHECKED_AT_ONCE)
            .flat_map_iter(|some| Self::check_jointly(some, registry, spec))
            .collect()
    }

    fn check_jointly(all: &[&Self], registry: &Registry, spec: &Spec) -> Vec<Result<(), String>> {
        let claims = Vec::from_iter(all.iter().map(|it| it.claim(registry, spec)));
        let joint = claims.iter().flatten().zip(0..).map(|((key, message, signature), sender)| {
            bls::Statement { key: *key, message, signature: *signature, sender }
        });
        let mut verdicts = check_jointly(&Vec::from_iter(joint)).into_iter();
        let judge = |claim: Result<_, String>| {
            claim?;
            let is_valid = verdicts.next() == Some(Verdict::Valid);
            is_valid.then_some(()).ok_or("its validators have not signed it for this network".into())
        };
        claims.into_iter().map(judge).collect()
    }

    fn claim(&self, registry: &Registry, spec: &Spec) -> Result<(KeySum, Message, bls::Signature), String> {
        let encoded = &self.0.encoded;
        if !self.is_within(registry) {
            let last = self.validators().max().unwrap_or_default();
            return Err(format!("it names validator {last}, and the registry has only {}", registry.count()));
        }
        if self
            .home()
            .and_then(Home::key)
            .is_some_and(|key| !key.verify(&encoded.for_consent(), &encoded.consent))
        {
            return Err("the node that it names has not signed it".into());
        }
        let signature = encoded.signature.decode().map_err(|error| format!("its signature: {error}"))?;
        let keys = self.validators().iter().map(ValidatorIndex).filter_map(registry.keys());
        Ok((KeySum::of(keys), encoded.content.message(spec), signature))
    }
}

impl PartialEq for Statement {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Statement {}

impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", Self::PREFIX, URL_SAFE_NO_PAD.encode(self.0.encoded.as_ssz_bytes()))
    }
}

impl fmt::Debug for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Statement {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = text.strip_prefix(Self::PREFIX).and_then(|it| URL_SAFE_NO_PAD.decode(it).ok());
        let encoded = bytes.and_then(|it| Encoded::from_ssz_bytes(&it).ok());
        Self::new(
            encoded
                .ok_or("it is no stated home; give a whole line that `sealcast keys state-home` printed")?,
        )
    }
}

impl TryFrom<String> for Statement {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Statement> for String {
    fn from(statement: Statement) -> Self {
        statement.to_string()
    }
}
