//! A node's identity: an Ed25519 key, kept as 64 hex digits in a file that only its owner can read.

use std::path::Path;

use anyhow::{Context, anyhow};
use chain::disk::{Draft, folder_of, make_folder};
use libp2p_identity::ed25519::{self, Keypair, SecretKey};
use libp2p_identity::{PeerId, PublicKey};

/// A node's key.
pub type Identity = Keypair;

/// The identity with this secret.
pub fn from_secret(secret: [u8; 32]) -> Identity {
    SecretKey::try_from_bytes(secret).expect("any 32 bytes are an Ed25519 secret").into()
}

/// What the roster calls this identity.
pub fn peer_id(identity: &Identity) -> PeerId {
    PublicKey::from(identity.public()).to_peer_id()
}

/// The Ed25519 public key in a peer id, if it holds one.
pub fn public_key(peer_id: &PeerId) -> Option<[u8; 32]> {
    let key = PublicKey::try_decode_protobuf(peer_id.as_ref().digest()).ok()?;
    Some(key.try_into_ed25519().ok()?.to_bytes())
}

/// The peer id that holds this Ed25519 public key.
pub fn peer_id_of(public_key: &[u8; 32]) -> Option<PeerId> {
    Some(PublicKey::from(ed25519::PublicKey::try_from_bytes(public_key).ok()?).to_peer_id())
}

/// Writes an identity to a new file. An existing file is never replaced.
pub fn save(identity: &Identity, path: &Path) -> anyhow::Result<()> {
    let write = || {
        make_folder(folder_of(path))?;
        Draft::new(path, 0o600)?.with(format!("{}\n", hex::encode(identity.secret())).as_bytes())?.create()
    };
    write()
        .with_context(|| format!("cannot make identity file {}; name a new, writable file", path.display()))
}

/// Reads an identity file. No error quotes its content.
pub fn load(path: &Path) -> anyhow::Result<Identity> {
    let fix = format!("`sealcast identity new {}` makes one", path.display());
    let text =
        text::read(path).map_err(|error| anyhow!("identity file {}: {error}; {fix}", path.display()))?;
    let mut secret = [0; 32];
    hex::decode_to_slice(text.trim_ascii(), &mut secret).map_err(|_| {
        anyhow!(
            "identity file {} must hold 64 hex digits; restore it, or remove it and {fix}",
            path.display()
        )
    })?;
    Ok(from_secret(secret))
}
