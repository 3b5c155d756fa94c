//! What each crate is built from, as Cargo resolves it.

use std::collections::BTreeSet;
use std::process::Command;

use crate::repository;

/// The package and all beneath it, each as `name version (folder) features`. Cargo's options may follow its name.
fn beneath(package: &str, edges: &str) -> BTreeSet<String> {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--frozen", "--prefix=none", "--format={p} {f}", "--edges", edges, "-p"])
        .args(package.split(' '))
        .current_dir(repository())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
}

/// Those of the packages that live in this folder of the repository.
fn within(folder: &str, packages: &BTreeSet<String>) -> Vec<String> {
    let folder = format!("({}/", repository().join(folder).display());
    packages.iter().filter(|package| package.contains(&folder)).cloned().collect()
}

/// Those of the packages whose name starts with one of these.
fn named(starts: &[&str], packages: &BTreeSet<String>) -> Vec<String> {
    packages.iter().filter(|package| starts.iter().any(|start| package.starts_with(start))).cloned().collect()
}

const LABORATORY_ONLY: &[&str] =
    &["ark-bls12-381", "libp2p ", "libp2p-core", "libp2p-gossipsub", "snap ", "yamux "];
const OPERATORS: &str = "sealcast --no-default-features";
const NONE: [&str; 0] = [];

#[test]
fn no_crate_of_the_product_needs_the_laboratory_even_for_its_tests() {
    for folder in repository().join("crates").read_dir().unwrap() {
        let package = format!("sealcast-{}", folder.unwrap().file_name().display());
        assert_eq!(within("lab", &beneath(&package, "normal,build,dev")), NONE, "beneath {package}");
    }
    assert_ne!(within("lab", &beneath("sealcast", "normal")), NONE);
}

#[test]
fn the_operators_binary_has_none_of_the_laboratorys_libraries() {
    let (operator, whole) = (beneath(OPERATORS, "normal"), beneath("sealcast", "normal"));
    assert_eq!(within("lab", &operator), NONE);
    for library in LABORATORY_ONLY {
        assert_eq!(named(&[library], &operator), NONE);
        assert_ne!(named(&[library], &whole), NONE, "{library} is gone; take it off this list");
    }
}

#[test]
fn the_operators_binary_has_no_faulty_disk() {
    let has_it = |package| beneath(package, "normal").iter().any(|line| line.contains("faulty-disk"));
    assert!(!has_it(OPERATORS) && has_it("sealcast"));
}

#[test]
fn nothing_beneath_the_protocol_has_threads_files_or_sockets() {
    let libraries = ["rayon", "tempfile", "memmap2", "tokio", "libp2p"];
    assert_eq!(named(&libraries, &beneath("sealcast-protocol", "normal")), NONE);
    assert_ne!(named(&libraries, &beneath("sealcast-node", "normal")), NONE);
}

#[test]
fn the_checker_shares_no_code_with_the_product() {
    assert_eq!(within("crates", &beneath("sealcast-check", "normal")), NONE);
}
