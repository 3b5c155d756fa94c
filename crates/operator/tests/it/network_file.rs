//! `sealcast network`, as a chain team would use it.

use std::path::Path;

use bls::SecretKey;
use chain::{Deposit, Network, PeerId};
use types::{NodeId, ValidatorIndex};

use crate::support::sealcast;

/// The exit code, and all that was printed.
fn network(folder: &Path, line: &str) -> (i32, String) {
    let output = sealcast().current_dir(folder).arg("network").args(line.split(' ')).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn write_deposits(path: &Path, deposits: &[Deposit]) {
    std::fs::write(path, serde_json::to_vec(deposits).unwrap()).unwrap();
}

fn peer(number: u8) -> PeerId {
    PeerId::from_bytes(&[0, 1, number]).unwrap()
}

#[test]
fn deposits_and_nodes_make_a_network_that_loads() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, secrets) = (folder.path(), [(); 5].map(|()| SecretKey::random()));
    let deposits = secrets.each_ref().map(Deposit::new);
    write_deposits(&folder.join("a.json"), &deposits[..2]);
    write_deposits(&folder.join("b.json"), &deposits[2..]);
    let add = |number, more| {
        let address = "/ip4/127.0.0.1/tcp/9000";
        network(folder, &format!("add-node net/n.toml --peer-id {} --address {address} {more}", peer(number)))
    };

    assert_eq!(network(folder, "new net/n.toml --committees 2 --deposits a.json b.json").0, 0);
    assert_eq!(add(1, "--deposits b.json --region eu").0, 0);
    let (code, said) = add(2, "--validators 0-2");
    assert!(code == 2 && said.contains("validator 2 is run by node 0"), "{said}");
    assert_eq!(add(2, "--validators 0-1").0, 0);
    let (code, said) = network(folder, "new net/n.toml --interop 8");
    assert!(code == 2 && said.contains("exists already"), "{said}");
    assert!(network(folder, "show net/n.toml").1.contains("region eu, 3 validators"));

    let registry = Network::load(&folder.join("net/n.toml")).unwrap().open_registry().unwrap();
    assert_eq!(registry.index_of(&secrets[3].public_key()), Some(ValidatorIndex(3)));
    assert_eq!(
        [1, 3].map(|validator| registry.validators().operator(ValidatorIndex(validator))),
        [Some(NodeId(1)), Some(NodeId(0))]
    );
}

#[test]
fn a_key_without_its_own_proof_of_possession_is_refused_and_nothing_is_written() {
    let folder = tempfile::tempdir().unwrap();
    let mut deposits = [1, 2].map(|index| Deposit::new(&SecretKey::interop(index)));
    deposits[1].proof_of_possession = deposits[0].proof_of_possession;
    write_deposits(&folder.path().join("d.json"), &deposits);

    let (code, said) = network(folder.path(), "new n.toml --deposits d.json");
    assert!(code == 2 && said.contains("d.json: deposit 1: the proof of possession"), "{said}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}
