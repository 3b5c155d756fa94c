//! Random days of an operator with three signers, against a model that knows where each key is meant to sign.
//!
//! What the guides describe must succeed. A slip may be refused, and its message must then lead to the same end.
//! Whatever is done, no start may find a key in two places.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use signer::manager::KeyManager;

use super::Desk;
use crate::support::unix_time;

const SITES: usize = 3;
const MOST_KEYS: usize = 4;

#[derive(Default)]
struct Site {
    keystores: String,
    data: String,
    /// A copy of `data`, from after the last keys came.
    snapshot: Option<String>,
    /// To its signer, as under the shipped unit.
    is_read_only: bool,
    /// The path to which its data folder was last moved, until an import of history is made there.
    moved_to: String,
}

struct World {
    desk: Desk,
    rng: ChaCha8Rng,
    sites: [Site; SITES],
    homes: BTreeMap<String, usize>,
    /// The files of history that were imported, each with its site.
    imports: Vec<(usize, String)>,
    /// In the order in which they were made, which the seed fixes.
    keys: Vec<String>,
    names: u32,
}

impl World {
    fn new(seed: u64) -> Self {
        let (desk, rng) = (Desk::new().0, ChaCha8Rng::seed_from_u64(seed));
        let mut world = World {
            desk,
            rng,
            sites: <_>::default(),
            homes: BTreeMap::new(),
            imports: Vec::new(),
            keys: Vec::new(),
            names: 0,
        };
        for at in 0..SITES {
            let (keystores, data) = (world.name("keys"), world.name("data"));
            fs::create_dir(world.path(&keystores)).unwrap();
            let root = world.spec().genesis_validators_root;
            drop(signer::Record::open(&signer::record_dir(&world.path(&data)), root).unwrap());
            world.sites[at] = Site { keystores, data, is_read_only: world.rng.random(), ..Site::default() };
        }
        world
    }

    fn name(&mut self, kind: &str) -> String {
        self.names += 1;
        format!("{kind}-{}", self.names)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.desk.dir.path().join(name)
    }

    fn spec(&self) -> types::Spec {
        chain::Network::load(&self.path("network.toml")).unwrap().spec
    }

    fn at_home(&self, at: usize) -> Vec<String> {
        self.keys.iter().filter(|key| self.homes[*key] == at).cloned().collect()
    }

    fn keystore(&self, at: usize, key: &str) -> String {
        format!("{}/{key}.json", self.sites[at].keystores)
    }

    /// The keys that a start signs with.
    fn start(&self, at: usize) -> BTreeSet<String> {
        let Site { keystores, data, is_read_only, .. } = &self.sites[at];
        let (folder, data, spec) = (self.path(keystores), self.path(data), self.spec());
        let mut record =
            signer::Record::open(&signer::record_dir(&data), spec.genesis_validators_root).unwrap();
        if signer::keys::keystores_in(&folder).unwrap().is_empty() {
            return BTreeSet::new();
        }
        let settings = signer::Settings {
            keystores: Some(folder),
            password_file: Some(self.path("password")),
            ..<_>::default()
        };
        let open =
            || KeyManager::open(&settings, &data, &spec, Arc::new(unix_time), None).unwrap().0.take_ready();
        let ready = if *is_read_only { self.desk.while_read_only(keystores, open) } else { open() };
        let ready = Vec::from_iter(ready.iter().map(|key| key.public().into()));
        // A signer puts its keys in its record.
        record.begin(&ready).unwrap();
        ready.iter().map(ToString::to_string).collect()
    }

    /// Runs a command once or twice, and says whether it succeeded.
    fn tries(&mut self, line: &str) -> bool {
        (0..self.rng.random_range(1..=2)).all(|_| {
            let output = self.desk.command(line).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            println!("{line}\n{said}");
            let names_a_key = self.keys.iter().any(|key| said.contains(key));
            assert!(output.status.success() || names_a_key && said.contains("alone"));
            output.status.success()
        })
    }

    fn import(&mut self, from: &str, to: usize) -> bool {
        self.tries(&format!(
            "keys import {from} --keystores {} --password-file password",
            self.sites[to].keystores
        ))
    }

    fn import_history(&mut self, file: &str, to: usize) -> bool {
        self.sites[to].moved_to.clear();
        self.imports.push((to, file.into()));
        let Site { keystores, data, .. } = &self.sites[to];
        self.tries(&format!("keys import-history {file} --keystores {keystores} --data-dir {data}"))
    }

    /// For each key that does not sign at its home, the last that named it there.
    fn import_histories_again(&self, at: usize) {
        let Site { keystores, data, .. } = &self.sites[at];
        for key in self.at_home(at).iter().filter(|key| !self.start(at).contains(*key)) {
            let names_it = |file: &str| fs::read_to_string(self.path(file)).unwrap().contains(key);
            let (_, file) = self.imports.iter().rfind(|(to, file)| *to == at && names_it(file)).unwrap();
            println!("importing {file} again");
            self.desk.run(&format!("keys import-history {file} --keystores {keystores} --data-dir {data}"));
        }
    }

    fn export_with(&mut self, at: usize, keystores: &str) -> String {
        let file = self.name("history") + ".json";
        let line = format!(
            "keys export-history {file} --new-keystores --keystores {keystores} --data-dir {}",
            self.sites[at].data
        );
        println!("{line}");
        self.desk.run(&line);
        if self.rng.random() {
            self.desk.age();
        }
        file
    }

    fn export(&mut self, at: usize) -> String {
        self.export_with(at, &self.sites[at].keystores.clone())
    }

    /// The first try may have been given the wrong keystores, or its file may be lost.
    fn export_at_last(&mut self, at: usize) -> String {
        match self.rng.random_range(0..4) {
            0 => drop(self.export_with(at, "keystores")),
            1 => drop(self.export(at)),
            _ => {}
        }
        let file = self.export(at);
        assert_eq!(self.start(at), BTreeSet::new(), "exported keys sign");
        file
    }

    fn move_all(&mut self, from: usize, to: usize) {
        let moving = self.at_home(from);
        let has_all = moving.iter().all(|key| self.path(&self.keystore(to, key)).exists());
        let is_done = match self.rng.random_range(0..4) {
            0 | 1 if has_all => {
                let file = self.export(from);
                assert!(self.import_history(&file, to), "a return is refused");
                true
            }
            0..=2 => {
                let (file, folder) = (self.export_at_last(from), self.sites[from].keystores.clone());
                assert!(self.import(&folder, to) && self.import_history(&file, to), "a move is refused");
                true
            }
            _ => {
                // With the shell's `*.json`, and without the seals.
                let (file, alone) = (self.export_at_last(from), self.name("alone") + ".json");
                self.desk.rename(&file, &alone);
                let all =
                    self.keys.iter().map(|key| self.keystore(from, key)).filter(|it| self.path(it).exists());
                self.import(&Vec::from_iter(all).join(" "), to) & self.import_history(&alone, to)
            }
        };
        self.homes.extend(moving.iter().map(|key| (key.clone(), to)));
        if !is_done {
            assert!(self.start(to).iter().all(|key| self.homes[key] == to), "a key signs in two places");
            moving.iter().for_each(|key| assert!(self.import(&self.keystore(from, key), to)));
        }
    }

    /// As the Keymanager API deletes a key, and gives its history.
    fn move_one(&mut self, key: &str, from: usize, to: usize) {
        let (keystore, file) = (self.keystore(from, key), self.name("deleted") + ".json");
        self.desk.rename(&keystore, &format!("{keystore}.deleted"));
        self.desk.write_last_votes(&file, &[(key, 0)]);
        assert!(self.import(&format!("{keystore}.deleted"), to) && self.import_history(&file, to));
        // As the guide says, once the key is safe elsewhere.
        fs::remove_file(self.path(&format!("{keystore}.deleted"))).unwrap();
        self.homes.insert(key.into(), to);
    }

    fn copy(&self, from: &str, to: &str) {
        assert!(
            Command::new("cp").arg("-R").args([from, to].map(|it| self.path(it))).status().unwrap().success()
        );
    }

    fn step(&mut self) {
        self.desk.age();
        let (at, kind) = (self.rng.random_range(0..SITES), self.rng.random_range(0..12));
        let other = (at + self.rng.random_range(1..SITES)) % SITES;
        let (data, fresh) = (self.sites[at].data.clone(), self.name("data"));
        println!("-- step {kind} at {}", self.sites[at].keystores);
        match (kind, self.at_home(at).into_iter().choose(&mut self.rng)) {
            (0, _) | (1..=2, None) if self.keys.len() < MOST_KEYS => {
                let key = self.desk.new_key(&self.sites[at].keystores);
                self.homes.insert(key.clone(), at);
                self.keys.push(key);
            }
            (0..=5, Some(key)) => {
                if kind == 5 {
                    self.move_one(&key, at, other)
                } else {
                    self.move_all(at, other)
                }
                self.sites[other].snapshot = None;
            }
            (6, Some(_)) => {
                let file = self.export_at_last(at);
                (self.sites[at].data, self.sites[at].snapshot) = (fresh, None);
                assert!(self.import_history(&file, at), "a new data folder is refused");
            }
            (7, _) => {
                self.desk.rename(&data, &fresh);
                self.sites[at].moved_to.clone_from(&fresh);
                self.sites[at].data = fresh;
            }
            (8, _) => {
                self.copy(&data, &fresh);
                self.sites[at].snapshot = Some(fresh);
            }
            (9, _) => {
                fs::remove_dir_all(self.path(&data)).unwrap();
                self.sites[at].snapshot.take().inspect(|snapshot| self.copy(snapshot, &data));
                // Such keystores have never learnt that path, so it could be any signer's.
                if self.sites[at].is_read_only && self.sites[at].moved_to == data {
                    self.import_histories_again(at);
                }
            }
            (_, key) if self.keys.iter().any(|key| self.path(&self.keystore(at, key)).exists()) => {
                let file = self.export(at);
                assert!(self.import_history(&file, at) || key.is_none(), "a backup is refused");
            }
            _ => return,
        }
        for at in [at, other] {
            assert_eq!(self.start(at), BTreeSet::from_iter(self.at_home(at)), "{}", self.sites[at].keystores);
        }
    }
}

fn play(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        println!("== seed {seed}");
        let mut world = World::new(seed);
        (0..40).for_each(|_| world.step());
    }
}

#[test]
fn each_key_signs_where_it_was_last_moved_to_and_nowhere_else() {
    play(0..2);
}

#[test]
#[ignore = "long"]
fn each_key_signs_in_one_place_on_many_more_days() {
    play(2..6);
}
