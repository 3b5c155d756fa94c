use std::ops::Range;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bls::SecretKey;
use libp2p_identity::ed25519::Keypair;
use types::Hash256;

use super::*;
use crate::{KeyTable, Network, RegistrySection};

fn network() -> (Network, Registry) {
    let table = KeyTable::interop(16).unwrap();
    let network = Network {
        name: "test".into(),
        spec: Spec::larchmont(),
        development: Default::default(),
        protocol: Default::default(),
        registry: RegistrySection::new("keys", &table, Vec::new()),
        roster: Default::default(),
        changes: Vec::new(),
        upgrades: Vec::new(),
    };
    let registry = Registry::new(Arc::new(table), network.validators());
    (network, registry)
}

fn signed_by(unsigned: &Unsigned, spec: &Spec, validators: Range<u32>, key: fn(u32) -> u32) -> Statement {
    let secrets = Vec::from_iter(validators.map(|it| (ValidatorIndex(it), SecretKey::interop(key(it)))));
    unsigned.sign(spec, &Vec::from_iter(secrets.iter().map(|(at, secret)| (*at, secret)))).unwrap()
}

fn unsigned(seq: u64, region: Option<&str>) -> Unsigned {
    Unsigned { seq, home: region.map(|it| Home { node: None, region: Some(it.into()) }) }
}

/// With no region it is a withdrawal.
pub(crate) fn statement(seq: u64, region: Option<&str>, validators: Range<u32>) -> Statement {
    signed_by(&unsigned(seq, region), &Spec::larchmont(), validators, |it| it)
}

/// The first validator's key has signed for them all.
pub(crate) fn forgery(seq: u64, validators: Range<u32>) -> Statement {
    signed_by(&unsigned(seq, Some("forged")), &Spec::larchmont(), validators, |_| 0)
}

fn regions(statements: &[Statement]) -> Vec<(String, Vec<u32>)> {
    let (network, registry) = network();
    let homes = in_force(&Checked::new(&network).true_among(statements, &registry)).into_iter();
    homes.map(|(home, all)| (home.region.clone().unwrap(), all.iter().map(|it| it.0).collect())).collect()
}

fn refusals(lines: &[String], held: &[&Statement]) -> BTreeMap<usize, String> {
    let (network, registry) = network();
    let (taken, refused) = sift(lines, held, &registry, &network.spec);
    assert_eq!(taken.len() + refused.len(), lines.len());
    refused
}

#[test]
fn a_validator_goes_by_its_latest_true_statement_in_whatever_order_they_are_published() {
    let [first, moved, withdrawn] =
        [statement(1, Some("eu"), 0..6), statement(2, Some("asia"), 4..8), statement(3, None, 0..2)];
    let expected = [("eu".into(), vec![2, 3]), ("asia".into(), vec![4, 5, 6, 7])];
    let replayed = [&first, &moved, &withdrawn, &first, &forgery(9, 0..8), &moved].map(Clone::clone);
    assert_eq!(regions(&replayed), expected);
    assert_eq!(regions(&[withdrawn, first, moved, statement(9, Some("unborn"), 7..17)]), expected);
}

#[test]
fn a_bad_line_is_refused_with_its_cause_and_costs_no_other() {
    let (spec, [node, other]) = (Spec::larchmont(), [(); 2].map(|()| Keypair::generate()));
    let home = Some(Home { node: Some(node.public().to_bytes().into()), region: None });
    let at_node = signed_by(&Unsigned { seq: 1, home }, &spec, 8..10, |it| it);
    let elsewhere = Spec { genesis_validators_root: Hash256::repeat_byte(1), ..spec };
    let (held, good) = (statement(5, Some("eu"), 0..4), statement(1, Some("eu"), 3..5).to_string());
    let cases = [
        (forgery(6, 0..4).to_string(), Some("have not signed")),
        (signed_by(&unsigned(6, None), &elsewhere, 0..4, |it| it).to_string(), Some("have not signed")),
        (at_node.to_string(), Some("the node that it names")),
        (at_node.with_consent(&other).unwrap().to_string(), Some("the node that it names")),
        (at_node.with_consent(&node).unwrap().to_string(), None),
        (statement(4, None, 0..4).to_string(), Some("`--after 5`")),
        (held.to_string(), Some("`--after 5`")),
        (statement(6, None, 15..17).to_string(), Some("validator 16")),
        (good[..good.len() - 4].into(), Some("no stated home")),
        (good.clone(), None),
        (good, Some("no newer")),
    ];
    let refused = refusals(&cases.clone().map(|it| it.0), &[&held]);
    for (at, (_, cause)) in cases.iter().enumerate() {
        let problem = refused.get(&at);
        assert!(cause.map_or(problem.is_none(), |it| problem.unwrap().contains(it)), "{at}: {problem:?}");
    }
}

#[test]
fn no_byte_of_a_statement_can_be_changed() {
    let node = Keypair::generate();
    let home = Some(Home { node: Some(node.public().to_bytes().into()), region: Some("eu".into()) });
    let good = signed_by(&Unsigned { seq: 1, home }, &Spec::larchmont(), 2..6, |it| it);
    let good = good.with_consent(&node).unwrap().to_string();
    let bytes = URL_SAFE_NO_PAD.decode(&good[Statement::PREFIX.len()..]).unwrap();
    assert!(refusals(&[good], &[]).is_empty());
    for (at, bit) in (0..bytes.len()).flat_map(|at| [(at, 1), (at, 128)]) {
        let mut changed = bytes.clone();
        changed[at] ^= bit;
        let line = format!("{}{}", Statement::PREFIX, URL_SAFE_NO_PAD.encode(changed));
        assert_eq!(refusals(&[line], &[]).len(), 1, "byte {at}");
    }
}

/// Chains publish hashes of logs that hold such lines.
#[test]
fn a_statement_keeps_its_text() {
    let text = "home:aAAAAK1Uqlnizp6p7OnNhVCJf_7-DN2quCqyOEfmL6pcWpPUQetQjLhElimXfsSdIrtKlALzdhXofh0Eefd8h3vc460zTfb4a1_CHO2HB_6RhKnFa-uG_UcP7GQkdYD77wWh44cAAAAHAAAAAAAAAAAVAAAAFQAAABcAAABldQIAAAADAAAA";
    assert_eq!(statement(7, Some("eu"), 2..5).to_string(), text);
    assert_eq!(regions(&[text.parse().unwrap()]), [("eu".into(), vec![2, 3, 4])]);
}

#[test]
fn a_restart_keeps_the_verdicts_of_its_own_network_and_no_false_one_becomes_true() {
    let ((mut network, registry), dir) = (network(), tempfile::tempdir().unwrap());
    let (file, both) = (dir.path().join("checked"), [statement(1, Some("eu"), 0..4), forgery(2, 0..4)]);
    let checked = Checked::new(&network);
    checked.true_among(&both, &registry);
    checked.save(&file).unwrap();
    // Under other keys, only a verdict that was kept can hold.
    let mut others = crate::KeyTableBuilder::new().unwrap();
    bls::interop_keys(16..32).iter().for_each(|key| others.push(key).unwrap());
    let others = Registry::new(Arc::new(others.finish().unwrap()), network.validators());
    let after_restart = |network: &Network| {
        let checked = Checked::new(network);
        checked.load(&file);
        checked.true_among(&both, &others)
    };
    assert_eq!(after_restart(&network), [&both[0]]);
    network.registry.keys_digest.0[0] ^= 1;
    assert!(after_restart(&network).is_empty());
}

#[test]
fn no_statement_can_take_a_number_that_leaves_none_for_the_next() {
    let mut held = Vec::new();
    for seq in [HIGHEST_FREE_SEQ, HIGHEST_FREE_SEQ + LONGEST_STEP, HIGHEST_FREE_SEQ + LONGEST_STEP + 1] {
        let so_far = Vec::from_iter(&held);
        let check = |seq, validators| check_step(&statement(seq, Some("eu"), validators), &so_far);
        assert!(check(u64::MAX, 0..4).unwrap_err().contains("far above"));
        assert!(check(HIGHEST_FREE_SEQ + 1, 4..8).unwrap_err().contains("far above"));
        assert_eq!(check(seq, 0..4), Ok(()));
        assert!(refusals(&[statement(seq, Some("eu"), 0..4).to_string()], &so_far).is_empty());
        held.push(statement(seq, Some("eu"), 0..4));
    }
}
