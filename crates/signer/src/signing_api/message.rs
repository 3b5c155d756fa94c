//! Reads the parts of a request's JSON, and gives a consensus container its SSZ tree hash. Each error names its field.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_utils::{quoted_u64, quoted_u256};
use tree_hash::{BYTES_PER_CHUNK, TreeHash, merkle_root, mix_in_length};
use types::{Hash256, progressive};

/// A container's fields, in order.
pub(super) type Fields = &'static [(&'static str, Type)];

/// The SSZ types that signed messages are made of.
pub(super) enum Type {
    Boolean,
    Uint64,
    Uint256,
    /// Of exactly this length.
    ByteVector(usize),
    /// Of at most this length.
    ByteList(usize),
    /// As long as it is given, since its length is a preset that the network file lacks.
    Bitvector,
    Container(Fields),
    ProgressiveBytes,
    /// Its items must not be booleans or numbers, which would be packed.
    ProgressiveList(&'static Type),
    ProgressiveContainer(Fields),
}

#[derive(Deserialize)]
struct Number(#[serde(with = "quoted_u64")] u64);

#[derive(Deserialize)]
struct Bytes(#[serde(with = "serde_utils::hex_vec")] Vec<u8>);

/// A part of the body.
pub(super) struct Part<'a> {
    json: &'a Value,
    pub path: String,
}

impl<'a> Part<'a> {
    pub(super) fn whole(json: &'a Value) -> Self {
        Part { json, path: String::new() }
    }

    pub(super) fn at(&self, name: &str) -> Self {
        let path = if self.path.is_empty() { name.into() } else { format!("{}.{name}", self.path) };
        Part { json: &self.json[name], path }
    }

    pub(super) fn is_given(&self) -> bool {
        !self.json.is_null()
    }

    pub(super) fn read<T: DeserializeOwned>(&self) -> Result<T, String> {
        serde_path_to_error::deserialize(self.given()?).map_err(|error| self.wrong(error))
    }

    pub(super) fn number(&self, name: &str) -> Result<u64, String> {
        self.at(name).read().map(|Number(number)| number)
    }

    pub(super) fn root(&self, of: &Type) -> Result<Hash256, String> {
        let bytes = || self.read().map(|Bytes(bytes)| bytes);
        Ok(match *of {
            Type::Boolean => self.read::<bool>()?.tree_hash_root(),
            Type::Uint64 => self.read::<Number>()?.0.tree_hash_root(),
            Type::Uint256 => {
                quoted_u256::deserialize(self.given()?).map_err(|error| self.wrong(error))?.tree_hash_root()
            }
            Type::ByteVector(length) => match bytes()? {
                bytes if bytes.len() == length => merkle_root(&bytes, 0),
                _ => return Err(self.wrong(format_args!("expected 0x and {} hex digits", 2 * length))),
            },
            Type::ByteList(limit) => match bytes()? {
                bytes if bytes.len() <= limit => {
                    mix_in_length(&merkle_root(&bytes, limit.div_ceil(BYTES_PER_CHUNK)), bytes.len())
                }
                _ => return Err(self.wrong(format_args!("expected at most {limit} bytes"))),
            },
            Type::Bitvector => merkle_root(&bytes()?, 0),
            Type::Container(fields) => merkle_root(self.field_roots(fields)?.as_flattened(), 0),
            Type::ProgressiveBytes => {
                let bytes = bytes()?;
                mix_in_length(&progressive::root(&bytes), bytes.len())
            }
            Type::ProgressiveList(item) => {
                let roots = self.item_roots(item)?;
                mix_in_length(&progressive::root(roots.as_flattened()), roots.len())
            }
            Type::ProgressiveContainer(fields) => progressive::container_root(&self.field_roots(fields)?),
        })
    }

    fn field_roots(&self, fields: Fields) -> Result<Vec<[u8; BYTES_PER_CHUNK]>, String> {
        let object = self.given()?.as_object().ok_or_else(|| self.wrong("expected an object"))?;
        let root = |(name, of): &(&str, Type)| match object.contains_key(*name) {
            true => Ok(self.at(name).root(of)?.0),
            false => Err(self.at(name).missing()),
        };
        fields.iter().map(root).collect()
    }

    fn item_roots(&self, of: &Type) -> Result<Vec<[u8; BYTES_PER_CHUNK]>, String> {
        let root = |(at, json)| Ok(Part { json, path: format!("{}[{at}]", self.path) }.root(of)?.0);
        match self.json {
            Value::Array(items) => items.iter().enumerate().map(root).collect(),
            // Go writes an empty list so.
            Value::Null => Ok(Vec::new()),
            _ => Err(self.wrong("expected a list")),
        }
    }

    fn given(&self) -> Result<&'a Value, String> {
        self.is_given().then_some(self.json).ok_or_else(|| self.missing())
    }

    fn missing(&self) -> String {
        format!("`{}` is missing; send it as the Remote Signing API describes", self.path)
    }

    fn wrong(&self, why: impl std::fmt::Display) -> String {
        format!("`{}` is wrong: {why}", self.path)
    }
}
