//! No files of a crate import each other in a circle.
//!
//! A file imports another if it names an item that the other defines, directly or through re-exports. Declaring a
//! module and re-exporting its items are not imports, and test code does not count. A method call names no item, so
//! the files that add methods to one type can still call each other unseen.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use crate::modules::Crate;
use crate::repository;

/// For each file, the files that it imports, each with the names that it takes from there.
type Imports = BTreeMap<String, BTreeMap<String, String>>;

fn reachable<'a>(imports: &'a Imports, from: &'a str) -> BTreeSet<&'a str> {
    let (mut found, mut next) = (BTreeSet::new(), vec![from]);
    while let Some(file) = next.pop() {
        next.extend(imports[file].keys().map(String::as_str).filter(|other| found.insert(*other)));
    }
    found
}

/// Each import that lies on a circle.
fn circular_imports(root: &Path) -> Vec<String> {
    let imports: Imports = Crate::read(root).imports();
    let all = imports.iter().flat_map(|(file, others)| others.iter().map(move |other| (file, other)));
    all.filter(|(file, (other, _))| reachable(&imports, other).contains(file.as_str()))
        .map(|(file, (other, name))| format!("{file} takes {name} from {other}"))
        .collect()
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let crates = ["crates", "lab"].into_iter().flat_map(|group| repository().join(group).read_dir().unwrap());
    let roots = crates.flat_map(|folder| {
        ["src/lib.rs", "src/main.rs"].map(|root| folder.as_ref().unwrap().path().join(root))
    });
    let mut found = String::new();
    for root in roots.filter(|root| root.exists()) {
        let circles = circular_imports(&root);
        if !circles.is_empty() {
            found += &format!("\n{}\n  {}", root.display(), circles.join("\n  "));
        }
    }
    assert!(found.is_empty(), "these imports lie on circles:{found}");
}

#[test]
fn a_circle_is_found_however_its_imports_are_written() {
    let circle_with = |b: &str| {
        let folder = tempfile::tempdir().unwrap();
        let files = [
            ("lib.rs", "mod a; mod b; pub use a::A;"),
            ("a.rs", "pub struct A(crate::b::B);"),
            ("b.rs", &format!("{b}\npub struct B;")),
        ];
        files.iter().for_each(|(name, text)| std::fs::write(folder.path().join(name), text).unwrap());
        circular_imports(&folder.path().join("lib.rs"))
    };
    for b in [
        "use crate::A;",
        "use super::{a::{A as Other}};",
        "use super::*; fn f(_: A) {}",
        "use crate::a; fn f(_: a::A) {}",
        "fn f() { println!(\"{}\", size_of::<crate::A>()); }",
        "fn f() { use crate::a::{A}; }",
    ] {
        assert_eq!(circle_with(b), ["a.rs takes B from b.rs", "b.rs takes A from a.rs"], "{b}");
    }
    for b in ["/// See [`crate::A`].", "#[cfg(test)] mod tests { use crate::A; }"] {
        assert_eq!(circle_with(b), [""; 0], "{b}");
    }
}
