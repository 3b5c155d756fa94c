//! Changes a TOML file's text only where its meaning changes, so that its owner's comments and layout stay.
//!
//! The meaning before and after is given as the program would write it. What is the same in both is not touched. Lists of
//! tables may only grow, and their entries are matched by `id` if they have one.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use serde::Serialize;
use toml_edit::visit_mut::{VisitMut, visit_table_mut};
use toml_edit::{Array, Decor, DocumentMut, Item, RawString, Table, TableLike, Value};

/// New tables have positions from here on, so they follow all that the file had.
const FIRST_NEW: isize = 1 << 30;

/// `text`, which means `old`, changed to mean `new`.
pub(super) fn edited<T: Serialize>(text: &str, old: &T, new: &T) -> Result<String> {
    let mut file: DocumentMut = text.parse()?;
    let (old, mut new): (DocumentMut, DocumentMut) =
        (toml::to_string(old)?.parse()?, toml::to_string(new)?.parse()?);
    each_table(&mut new, |table| table.set_position(table.position().map(|at| FIRST_NEW + at)));
    let orphans = change_table(file.as_table_mut(), old.as_table(), new.as_table())?;
    // The file's last comments belong to what came before them.
    let mut last = Some(format!("{}{orphans}", text_of(Some(file.trailing())))).filter(|it| it.contains('#'));
    each_table(&mut file, |table| {
        if let Some(last) = last.take_if(|_| table.position() >= Some(FIRST_NEW)) {
            table.decor_mut().set_prefix(format!("{}\n\n", last.trim_end()));
        }
    });
    file.set_trailing(last.unwrap_or_default());
    let changed = file.to_string();
    Ok(if text.contains("\r\n") { changed.replace("\r\n", "\n").replace('\n', "\r\n") } else { changed })
}

fn each_table(file: &mut DocumentMut, change: impl FnMut(&mut Table)) {
    struct Visitor<F>(F);
    impl<F: FnMut(&mut Table)> VisitMut for Visitor<F> {
        fn visit_table_mut(&mut self, table: &mut Table) {
            self.0(table);
            visit_table_mut(self, table);
        }
    }
    visit_table_mut(&mut Visitor(change), file.as_table_mut());
}

/// Returns the comments of the keys that it has removed.
fn change_table(table: &mut dyn TableLike, old: &dyn TableLike, new: &dyn TableLike) -> Result<String> {
    let (mut orphans, written) =
        (String::new(), |item: &Item| item.clone().into_value().ok().map(|it| it.to_string()));
    for (key, item) in new.iter().filter(|(key, item)| old.get(key).and_then(written) != written(item)) {
        match table.get_mut(key) {
            Some(ours) => orphans += &change_item(ours, old.get(key), item)?,
            None => drop(table.insert(key, item.clone())),
        }
    }
    for (key, _) in old.iter().filter(|(key, _)| !new.contains_key(key)) {
        orphans.extend(table.key(key).map(|key| comments(key.leaf_decor())));
        orphans.extend(table.remove(key).as_ref().and_then(Item::as_value).map(|it| comments(it.decor())));
    }
    Ok(orphans)
}

fn change_item(ours: &mut Item, old: Option<&Item>, new: &Item) -> Result<String> {
    match (ours, new) {
        (ours, Item::Table(new)) => {
            let (ours, empty) = (ours.as_table_like_mut().context("a table is missing")?, Table::new());
            return change_table(ours, old.and_then(Item::as_table).unwrap_or(&empty), new);
        }
        (ours, Item::ArrayOfTables(new)) => {
            let inline = |entry: &Table| entry.clone().into_inline_table().to_string();
            let old = Vec::from_iter(old.and_then(Item::as_array_of_tables).into_iter().flatten());
            for (at, entry) in new.iter().enumerate() {
                match (old.get(at), &mut *ours) {
                    (Some(old), _) if inline(old) == inline(entry) => {}
                    (Some(old), _) => change_entry(ours, at, old, entry)?,
                    (None, Item::ArrayOfTables(list)) => list.push(entry.clone()),
                    (None, _) => ours
                        .as_array_mut()
                        .context("a list is missing")?
                        .push(entry.clone().into_inline_table()),
                }
            }
        }
        (Item::Value(Value::Array(ours)), Item::Value(Value::Array(new))) => change_array(ours, new),
        (Item::Value(ours), Item::Value(new)) => *ours = dressed(new, ours.decor().clone()),
        (ours, new) => *ours = new.clone(),
    }
    Ok(String::new())
}

/// Changes one entry of a list of tables. The comments of removed keys go above it.
fn change_entry(list: &mut Item, at: usize, old: &Table, new: &Table) -> Result<()> {
    let id = |entry: Option<&Item>| entry.and_then(Item::as_integer);
    let by_id = (0..).map_while(|at| list.get(at)).position(|entry| id(entry.get("id")) == id(new.get("id")));
    let entry = list
        .get_mut(by_id.filter(|_| new.contains_key("id")).unwrap_or(at))
        .context("an entry is missing")?;
    let orphans = change_table(entry.as_table_like_mut().context("an entry is no table")?, old, new)?;
    if let Some(decor) = entry.as_table_mut().map(Table::decor_mut) {
        decor.set_prefix(format!("{}{orphans}", text_of(decor.prefix())));
    }
    Ok(())
}

/// Elements that stay keep their lines. Between those, a new one takes the place and the comments of one that goes.
fn change_array(array: &mut Array, new: &Array) {
    let bare = |value: &Value| value.to_string().parse::<toml::Value>().ok().map(|it| it.to_string());
    let bare = |value: &Value| bare(&dressed(value, Decor::new("", "")));
    let old = Vec::from_iter(array.iter().cloned());
    let places: HashMap<_, _> = old.iter().map(bare).zip(0..).collect();
    let places = Vec::from_iter(new.iter().map(|value| places.get(&bare(value)).copied()));
    let stays: HashSet<usize> = places.iter().flatten().copied().collect();
    // The comment at the end of an element's line comes after its comma, and so is kept with what follows.
    let mut gaps = Vec::from_iter(old.iter().map(|it| text_of(it.decor().prefix()).to_owned()));
    gaps.push(text_of(Some(array.trailing())).into());
    let indent = gaps[0].rfind('\n').map_or(" ", |at| &gaps[0][at..]).to_owned();
    let (mut next, mut orphans) = (0, String::new());
    let mut pass_to = |next: &mut usize, to: usize, gaps: &mut [String]| {
        for at in *next..to {
            orphans += &lines_of(&gaps[at]);
            orphans += &lines_of(text_of(old[at].decor().suffix()));
        }
        if !orphans.is_empty() {
            gaps[to] = format!(" {}{}", std::mem::take(&mut orphans).trim_end(), on_a_new_line(&gaps[to]));
        }
        *next = to + 1;
    };
    array.clear();
    for (value, place) in new.iter().zip(places) {
        let free = Some(next).filter(|at| *at < old.len() && !stays.contains(at));
        array.push_formatted(match place.filter(|at| *at >= next).or(free) {
            Some(at) => {
                pass_to(&mut next, at, &mut gaps);
                dressed(value, Decor::new(gaps[at].as_str(), text_of(old[at].decor().suffix())))
            }
            None => {
                let line_end = gaps[next].find('\n').unwrap_or(0);
                let comment: String = gaps[next].drain(..line_end).collect();
                let indent = if comment.is_empty() { indent.clone() } else { on_a_new_line(&indent) };
                dressed(
                    value,
                    Decor::new(
                        if array.is_empty() && indent == " " { comment } else { comment + &indent },
                        "",
                    ),
                )
            }
        });
    }
    pass_to(&mut next, old.len(), &mut gaps);
    array.set_trailing(gaps[old.len()].as_str());
}

fn on_a_new_line(gap: &str) -> String {
    if gap.starts_with(['\r', '\n']) { gap.into() } else { format!("\n{gap}") }
}

fn dressed(value: &Value, decor: Decor) -> Value {
    let mut value = value.clone();
    *value.decor_mut() = decor;
    value
}

fn text_of(raw: Option<&RawString>) -> &str {
    raw.and_then(RawString::as_str).unwrap_or_default()
}

fn comments(decor: &Decor) -> String {
    lines_of(text_of(decor.prefix())) + &lines_of(text_of(decor.suffix()))
}

/// The comments among white space, a line each.
fn lines_of(gap: &str) -> String {
    gap.lines().map(str::trim).filter(|line| !line.is_empty()).flat_map(|line| [line, "\n"]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn edit(text: &str, new: &str) -> String {
        let [old, new] = [text, new].map(|it| it.parse::<toml::Table>().unwrap());
        let changed = edited(text, &old, &new).unwrap();
        assert_eq!(changed.parse::<toml::Table>().as_ref(), Ok(&new), "{changed}");
        changed
    }

    #[test]
    fn only_what_changes_is_written_anew() {
        let text = "# ours\nsize = 1_000\n\n[[node]] # first\nid = 0\nat = 'a' # old\n# why\nregion = 'eu'\n# rack 7\n";
        let changed = edit(text, "size = 1000\nnode = [{id = 0, at = 'b'}, {id = 1}]");
        let wanted = "# ours\nsize = 1_000\n\n# why\n[[node]] # first\nid = 0\nat = \"b\" # old\n# rack 7\n\n[[node]]\nid = 1\n";
        assert_eq!(changed, wanted);
        let on_windows =
            edit(&text.replace('\n', "\r\n"), "size = 1000\nnode = [{id = 0, at = 'b'}, {id = 1}]");
        assert_eq!(on_windows, wanted.replace('\n', "\r\n"));
        let inline = edit("node = [{id = 0}] # all\n", "node = [{id = 0, at = 1}, {id = 1}]");
        assert!(inline.ends_with("] # all\n"), "{inline}");
    }

    #[test]
    fn a_comment_in_a_list_stays_with_its_element_and_outlives_it() {
        let text = "runs = [\n  [0, 4], # Ann\n  [8, 4], # Bo\n]\n";
        let inserted = edit(text, "runs = [[0, 4], [4, 4], [8, 5], [20, 1]]");
        assert!(inserted.contains("[0, 4], # Ann\n"), "{inserted}");
        let added = edit(text, "runs = [[0, 4], [4, 4], [8, 4], [20, 1]]");
        assert_eq!(added, "runs = [\n  [0, 4], # Ann\n  [4, 4],\n  [8, 4], # Bo\n  [20, 1],\n]\n");
        for text in [text, "runs = [ # Ann\n[0, 4], [8, 4] # Bo\n]\n"] {
            for new in [
                "[]",
                "[[0, 4]]",
                "[[8, 4]]",
                "[[1, 1]]",
                "[[8, 4], [0, 4]]",
                "[[9, 9], [0, 4], [8, 4], [1, 1]]",
            ] {
                let changed = edit(text, &format!("runs = {new}"));
                assert!(changed.contains("# Ann") && changed.contains("# Bo"), "{changed}");
            }
        }
        assert_eq!(edit("runs = []\n", "runs = [[0, 4], [4, 4]]"), "runs = [[0, 4], [4, 4]]\n");
    }
}
