//! The core's parts own their state, and only its shell calls more than one.
//!
//! A part cannot get at another's state without naming one of its types, since nothing that all may use holds one.

use std::collections::BTreeSet;
use std::path::PathBuf;

use quote::ToTokens;
use syn::{Item, Type};

use crate::modules::Crate;
use crate::repository;

/// What every part may use.
const SHARED: &[&str] = &["egress", "handover", "policy", "tally", "watch"];
/// Repair's walk changes suppliers and gives turns.
const LENT: (&str, &str, &str) = ("fetcher", "spread", "Following");
const NONE: [&str; 0] = [];

fn source() -> PathBuf {
    repository().join("crates/protocol/src")
}

/// The part that a file is in, if it is in the core.
fn part_of(file: &str) -> Option<&str> {
    file.strip_prefix("column/")?.split(['/', '.']).next()
}

/// Each file of the core, with its part and its items.
fn files() -> Vec<(String, String, Vec<Item>)> {
    let read = |file: String| {
        let part = part_of(&file)?.to_owned();
        let items = syn::parse_file(&std::fs::read_to_string(source().join(&file)).unwrap()).unwrap().items;
        Some((file, part, items))
    };
    Crate::read(&source().join("lib.rs")).imports().into_keys().filter_map(read).collect()
}

#[test]
fn only_the_shell_names_another_part() {
    let (mut found, mut called) = (Vec::new(), BTreeSet::new());
    for (file, others) in &Crate::read(&source().join("lib.rs")).imports() {
        for (other, names) in others {
            let (Some(part), Some(its)) = (part_of(file), part_of(other)) else { continue };
            if part == "shell" {
                called.insert(its.to_owned());
            } else if part != its && !SHARED.contains(&its) && (part, its, names.as_str()) != LENT {
                found.push(format!("{file} takes {names} from {other}"));
            }
        }
    }
    assert_eq!(found, NONE, "return a value, and have the shell hand it on");
    assert!(["source", "merger", "spread"].iter().all(|hop| called.contains(*hop)), "{called:?}");
}

#[test]
fn no_part_adds_methods_to_anothers_type() {
    let (files, mut found) = (files(), Vec::new());
    let defines = |part: &str, name: &syn::Ident| {
        files.iter().filter(|it| it.1 == part).flat_map(|it| &it.2).any(|item| match item {
            Item::Struct(it) => it.ident == *name,
            Item::Enum(it) => it.ident == *name,
            _ => false,
        })
    };
    for (file, part, items) in &files {
        for item in items {
            if let Item::Impl(block) = item
                && let Type::Path(of) = &*block.self_ty
                && let name = &of.path.segments.last().unwrap().ident
                && !defines(part, name)
            {
                found.push(format!("{file} implements {name}"));
            }
        }
    }
    assert_eq!(found, NONE);
}

#[test]
fn parts_only_read_the_tally_and_the_policy() {
    let changed =
        ["Duty", "[Duty", "Pool", "Holding", "Shelf", "Scene", "Times"].map(|it| format!("mut {it} "));
    let lends = |(_, _, items): &(String, String, Vec<Item>)| {
        let text = String::from_iter(items.iter().map(|it| it.to_token_stream().to_string()))
            .replace([',', ')'], " ");
        changed.iter().any(|it| text.contains(it))
    };
    let found = BTreeSet::from_iter(files().into_iter().filter(lends).map(|it| it.1));
    assert_eq!(Vec::from_iter(found), ["shell"]);
}
