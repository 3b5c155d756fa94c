//! Which statements are truly signed. Each is checked once, and a restart need not check them again.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use sha2::{Digest, Sha256};
use tracing::warn;
use types::{Hash256, Spec};

use super::statement::{CHECKED_AT_ONCE, Statement};
use crate::disk::write_atomically;
use crate::{Network, Registry};

/// So many are checked in about 90 ms of one fast core.
const CHECKED_AT_A_START: usize = 512;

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
    /// Those that count as true until they are checked.
    presumed: HashMap<Hash256, Statement>,
    disproved: usize,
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

    /// Has the statements with no verdict count as true until [they are checked](Self::check_presumed), if they are too many to
    /// wait for. A false one among them only keeps the node apart from its peers, as waiting would.
    pub fn presume(&self, statements: &[Statement], registry: &Registry) {
        let (mut named, mut state) = (self.named(statements, registry), self.state());
        named.retain(|(name, _)| !state.is_true.contains_key(name));
        if named.len() > CHECKED_AT_A_START {
            state.presumed.extend(named.into_iter().map(|(name, it)| (name, it.clone())));
        }
    }

    /// Checks as many of those as the cores take in one turn. Returns whether there were any.
    pub fn check_presumed(&self, registry: &Registry) -> bool {
        let some = {
            let state = self.state();
            let known = state.presumed.iter().filter(|(_, it)| it.is_within(registry));
            let turn = known.take(CHECKED_AT_ONCE * rayon::current_num_threads());
            Vec::from_iter(turn.map(|(name, it)| (*name, it.clone())))
        };
        self.check(Vec::from_iter(some.iter().map(|(name, it)| (*name, it))), registry);
        !some.is_empty()
    }

    /// How many of those have turned out false.
    pub fn disproved(&self) -> usize {
        self.state().disproved
    }

    /// Those that are truly signed by validators of this registry, or presumed so. It checks the new ones, and holds up no
    /// other caller.
    pub fn true_among<'a>(
        &self,
        statements: impl IntoIterator<Item = &'a Statement>,
        registry: &Registry,
    ) -> Vec<&'a Statement> {
        let named = self.named(statements, registry);
        let new = {
            let state = self.state();
            let is_new = |name| !state.is_true.contains_key(&name) && !state.presumed.contains_key(&name);
            Vec::from_iter(named.iter().copied().filter(|(name, _)| is_new(*name)))
        };
        self.check(new, registry);
        let state = self.state();
        named.into_iter().filter(|(name, _)| state.is_true.get(name) != Some(&false)).map(|it| it.1).collect()
    }

    fn named<'a>(
        &self,
        statements: impl IntoIterator<Item = &'a Statement>,
        registry: &Registry,
    ) -> Vec<(Hash256, &'a Statement)> {
        let name =
            |it: &Statement| Hash256::new(self.salt.clone().chain_update(it.digest()).finalize().into());
        statements.into_iter().filter(|it| it.is_within(registry)).map(|it| (name(it), it)).collect()
    }

    fn check(&self, named: Vec<(Hash256, &Statement)>, registry: &Registry) {
        if named.is_empty() {
            return;
        }
        let (names, new): (Vec<_>, Vec<_>) = named.into_iter().unzip();
        let verdicts = Statement::check_all(&new, registry, &self.spec);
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
        for (name, verdict) in names.into_iter().zip(verdicts) {
            state.is_true.insert(name, verdict.is_ok());
            state.disproved += usize::from(state.presumed.remove(&name).is_some() && verdict.is_err());
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
