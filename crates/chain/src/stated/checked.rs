//! Which statements are truly signed. Each is checked once, and a restart need not check them again.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use sha2::{Digest, Sha256};
use tracing::warn;
use types::{Hash256, Spec};

use super::Statement;
use crate::disk::write_atomically;
use crate::{Network, Registry};

/// The verdicts so far, on one network.
pub struct Checked {
    spec: Spec,
    /// Of the network. A verdict is kept under the hash of this and its statement, so damage can only lose it.
    salt: Sha256,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_true: HashMap<Hash256, bool>,
    has_unsaved: bool,
}

impl Checked {
    /// It has no verdict yet.
    pub fn new(network: &Network) -> Self {
        let salt = Sha256::new()
            .chain_update(network.spec.home_root(&network.registry.keys_digest))
            .chain_update(network.spec.genesis_time.to_le_bytes());
        Self { spec: network.spec.clone(), salt, state: Mutex::default() }
    }

    /// Takes up what was [saved](Self::save) there, if anything.
    pub fn load(&self, path: &Path) {
        let saved = std::fs::read(path).unwrap_or_default();
        self.state().is_true.extend(saved.as_chunks().0.iter().map(|it| (Hash256::new(*it), true)));
    }

    /// Writes down which are true, if there are new ones.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state();
        if !std::mem::take(&mut state.has_unsaved) {
            return Ok(());
        }
        let bytes = Vec::from_iter(state.is_true.iter().filter(|it| *it.1).flat_map(|it| it.0.0));
        drop(state);
        write_atomically(path, &bytes).inspect_err(|_| self.state().has_unsaved = true)
    }

    /// Those that are truly signed by validators of this registry. It checks the new ones, and holds up no other caller.
    pub fn true_among<'a>(
        &self,
        statements: impl IntoIterator<Item = &'a Statement>,
        registry: &Registry,
    ) -> Vec<&'a Statement> {
        let name =
            |it: &Statement| Hash256::new(self.salt.clone().chain_update(it.digest()).finalize().into());
        let named = Vec::from_iter(
            statements.into_iter().filter(|it| it.is_within(registry)).map(|it| (name(it), it)),
        );
        let (names, new): (Vec<_>, Vec<_>) = {
            let state = self.state();
            named.iter().copied().filter(|(name, _)| !state.is_true.contains_key(name)).unzip()
        };
        let verdicts =
            if new.is_empty() { Vec::new() } else { Statement::check_all(&new, registry, &self.spec) };
        if let Some((statement, Err(problem))) = new.iter().zip(&verdicts).find(|(_, it)| it.is_err()) {
            warn!(
                count = verdicts.iter().filter(|it| it.is_err()).count(),
                first_validator = statement.validators().min(),
                problem,
                "stated homes are false, and are passed over; tell whoever published them"
            );
        }
        let mut state = self.state();
        state.has_unsaved |= verdicts.iter().any(Result::is_ok);
        state.is_true.extend(names.into_iter().zip(verdicts.iter().map(Result::is_ok)));
        named.into_iter().filter(|(name, _)| state.is_true[name]).map(|it| it.1).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
