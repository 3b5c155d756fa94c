//! Reads a crate's files, and finds the file that defines each name that one of them uses.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::visit::Visit;
use syn::{Item, ItemUse, UseTree, Visibility};

type Name = Vec<String>;

/// One file.
#[derive(Default)]
struct Module {
    file: String,
    defined: BTreeSet<String>,
    /// What each `use` brings in, by its name here.
    aliases: BTreeMap<String, Name>,
    globs: Vec<Name>,
    /// Every path that it names, but for those that it only re-exports.
    named: BTreeSet<Name>,
}

/// Modules by their path from the crate's root.
pub(crate) struct Crate(BTreeMap<Name, Module>);

impl Crate {
    pub(crate) fn read(root: &Path) -> Self {
        let mut read = Crate(BTreeMap::new());
        read.add(root.parent().unwrap(), Vec::new(), root.file_name().unwrap().display().to_string());
        read
    }

    /// For each file, the other files that it names items of, and those items.
    pub(crate) fn imports(&self) -> BTreeMap<String, BTreeMap<String, String>> {
        let of = |(at, module): (&Name, &Module)| {
            let mut imports: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
            for (home, item) in
                module.named.iter().filter_map(|path| self.resolve(at, path, &mut BTreeSet::new()))
            {
                if home != *at {
                    imports.entry(self.0[&home].file.clone()).or_default().insert(item);
                }
            }
            let listed = imports.into_iter().map(|(file, items)| (file, Vec::from_iter(items).join(", ")));
            (module.file.clone(), listed.collect())
        };
        self.0.iter().map(of).collect()
    }

    fn add(&mut self, folder: &Path, at: Name, file: String) {
        let syntax = syn::parse_file(&std::fs::read_to_string(folder.join(&file)).unwrap()).unwrap();
        let mut module = Module { file, ..Module::default() };
        for item in syntax.items.iter().filter(|item| !is_for_tests(item)) {
            if let Item::Mod(child) = item
                && child.content.is_none()
            {
                let child = [&at[..], &[child.ident.to_string()]].concat();
                let files = [".rs", "/mod.rs"].map(|end| child.join("/") + end);
                let file = files.into_iter().find(|file| folder.join(file).exists());
                self.add(folder, child, file.expect("a module's file is in its usual place"));
                continue;
            }
            module.defined.extend(defined_by(item));
            module.visit_item(item);
            if !matches!(item, Item::Use(_)) {
                module.note_paths(item.to_token_stream());
            }
        }
        self.0.insert(at, module);
    }

    /// The module that defines the item which this path names or begins with, and the item's name there.
    /// `tried` ends the search where globs lead back to each other.
    fn resolve(&self, at: &[String], path: &[String], tried: &mut BTreeSet<Name>) -> Option<(Name, String)> {
        let ((first, rest), module) = (path.split_first()?, self.0.get(at)?);
        let child = [at, std::slice::from_ref(first)].concat();
        match first.as_str() {
            "crate" => self.resolve(&[], rest, tried),
            "super" => self.resolve(at.split_last()?.1, rest, tried),
            "self" => self.resolve(at, rest, tried),
            _ if !rest.is_empty() && self.0.contains_key(&child) => self.resolve(&child, rest, tried),
            _ if module.defined.contains(first) => Some((at.to_vec(), first.clone())),
            _ if !tried.insert(child) => None,
            _ => match module.aliases.get(first) {
                Some(alias) => self.resolve(at, &[alias, rest].concat(), tried),
                None => module.globs.iter().find_map(|glob| self.resolve(at, &[glob, path].concat(), tried)),
            },
        }
    }
}

impl Module {
    fn note_use(&mut self, mut path: Name, tree: &UseTree, is_import: bool) {
        let (name, alias) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.note_use(path, &step.tree, is_import);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.note_use(path.clone(), tree, is_import));
            }
            UseTree::Glob(_) => return self.globs.push(path),
            UseTree::Name(name) => (&name.ident, None),
            UseTree::Rename(name) => (&name.ident, Some(name.rename.to_string())),
        };
        path.extend((name != "self").then(|| name.to_string()));
        self.aliases.insert(alias.unwrap_or_else(|| path[path.len() - 1].clone()), path.clone());
        self.named.extend(is_import.then_some(path));
    }

    /// Works on tokens, so that it sees into macros too.
    fn note_paths(&mut self, tokens: TokenStream) {
        let (mut path, mut marks, mut is_member) = (Name::new(), String::new(), false);
        for token in tokens {
            match token {
                TokenTree::Punct(mark) => marks.push(mark.as_char()),
                TokenTree::Ident(word) => {
                    let marks = std::mem::take(&mut marks);
                    if marks != "::" {
                        (path, is_member) = (Name::new(), marks.ends_with('.') && !marks.ends_with(".."));
                    }
                    path.push(word.to_string());
                    self.named.extend((!is_member).then(|| path.clone()));
                }
                other => {
                    (path, marks) = Default::default();
                    if let TokenTree::Group(group) = other {
                        self.note_paths(group.stream());
                    }
                }
            }
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.note_use(Name::new(), &item.tree, matches!(item.vis, Visibility::Inherited));
    }
}

fn is_for_tests(item: &Item) -> bool {
    let text = item.to_token_stream().to_string();
    text.split(['{', ';']).next().is_some_and(|head| head.contains("# [cfg (test)]"))
}

fn defined_by(item: &Item) -> Option<String> {
    let name = match item {
        Item::Const(it) => &it.ident,
        Item::Enum(it) => &it.ident,
        Item::Fn(it) => &it.sig.ident,
        Item::Mod(it) => &it.ident,
        Item::Static(it) => &it.ident,
        Item::Struct(it) => &it.ident,
        Item::Trait(it) => &it.ident,
        Item::Type(it) => &it.ident,
        // Our macros that define a type take its name first.
        Item::Macro(it) => {
            let word = |token| if let TokenTree::Ident(word) = token { Some(word.to_string()) } else { None };
            return it.mac.tokens.clone().into_iter().find_map(word).filter(|_| it.ident.is_none());
        }
        _ => return None,
    };
    Some(name.to_string())
}
