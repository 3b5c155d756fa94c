//! Reading a scenario file, with changes from the command line, and saying where it is wrong.

use std::path::Path;

use toml::de::{DeTable, DeValue};

use super::Scenario;
use super::validate::{Flaw, validate};

/// Bad input. The message names it and the fix; commands exit with code 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(String);

/// Changes to a scenario, given on the command line.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// Score this many slots.
    #[arg(long, value_name = "N")]
    pub slots: Option<u64>,
    /// Draw everything from this seed.
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Change a key of the file, such as `operators.nodes=500`, `protocol.mergers=3` or `fault.0.at=1.4`.
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
}

impl Scenario {
    /// Reads and validates a file.
    pub fn load(path: &Path, overrides: &Overrides) -> Result<Self, ScenarioError> {
        let in_file = |error: &dyn std::fmt::Display| ScenarioError(format!("{}: {error}", path.display()));
        let text = text::read(path).map_err(|error| in_file(&error))?;
        Self::parse(&text).map_err(|error| in_file(&error))?.with(overrides)
    }

    /// Reads and validates the text of a file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario = toml::from_str(text).map_err(|error| ScenarioError(error.to_string()))?;
        validate(&scenario).map_err(|Flaw { key, problem }| {
            ScenarioError(format!("line {}: `{key}` {problem}", line_of(text, &key)))
        })?;
        Ok(scenario)
    }

    /// This scenario with the changes made, validated again.
    pub fn with(mut self, overrides: &Overrides) -> Result<Self, ScenarioError> {
        for change in &overrides.set {
            self = self.set(change).map_err(|problem| ScenarioError(format!("--set {change}: {problem}")))?;
        }
        self.slots = overrides.slots.unwrap_or(self.slots);
        self.seed = overrides.seed.unwrap_or(self.seed);
        validate(&self).map_err(|Flaw { key, problem }| {
            ScenarioError(format!("with the command line's changes, `{key}` {problem}"))
        })?;
        Ok(self)
    }

    /// The text of a file that reads back as this scenario.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a valid scenario holds nothing that TOML cannot")
    }

    fn set(&self, change: &str) -> Result<Self, String> {
        let (path, text) = change.split_once('=').ok_or("write KEY=VALUE, such as operators.nodes=500")?;
        let mut root = toml::Value::try_from(self).map_err(|error| error.to_string())?;
        let steps: Vec<&str> = match path.trim().strip_prefix("expect.") {
            Some(figure) => vec!["expect", figure],
            None => path.trim().split('.').collect(),
        };
        let mut place = &mut root;
        for step in steps {
            place = match place {
                toml::Value::Table(table) => table.entry(step).or_insert(toml::Table::new().into()),
                toml::Value::Array(list) => {
                    let length = list.len();
                    let entry = step.parse().ok().and_then(|index: usize| list.get_mut(index));
                    entry.ok_or(format!("`{step}` must be a position below {length}"))?
                }
                _ => return Err(format!("there is no table that could hold `{step}`")),
            };
        }
        // Shells eat quotes, so a bare word is taken for a string.
        *place = text.trim().parse().unwrap_or_else(|_| text.trim().into());
        root.try_into().map_err(|error| error.message().to_owned())
    }
}

/// The line of the dotted `key`, or of the nearest table around it that the file spells out.
fn line_of(text: &str, key: &str) -> usize {
    let Ok(root) = DeTable::parse(text) else { return 1 };
    let root = DeValue::Table(root.into_inner());
    let (mut place, mut rest, mut offset) = (&root, key, 0);
    while !rest.is_empty() {
        let (step, after) = rest.split_once('.').unwrap_or((rest, ""));
        let inner = place.get(step).or_else(|| place.get(step.parse::<usize>().ok()?));
        // Keys under `[expect]` have dots of their own.
        let Some((found, after)) =
            place.get(rest).map(|found| (found, "")).or(inner.map(|found| (found, after)))
        else {
            break;
        };
        (place, rest, offset) = (found.get_ref(), after, found.span().start);
    }
    text[..offset].matches('\n').count() + 1
}
