//! Ethereum's JSON habits, for `#[serde(with = "..")]`.

/// A number in a string.
pub(crate) mod quoted {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(number: &impl ToString, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&number.to_string())
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: std::str::FromStr>(json: D) -> Result<T, D::Error> {
        let text = String::deserialize(json)?;
        text.parse().map_err(|_| D::Error::custom(format!("{text:?} is not a whole number in range")))
    }
}

/// Bytes as `0x` and hex digits.
pub(crate) mod prefixed_hex {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(bytes: &[u8], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&format!("0x{}", hex::encode(bytes)))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, const N: usize>(json: D) -> Result<[u8; N], D::Error> {
        let text = String::deserialize(json)?;
        let mut bytes = [0; N];
        hex::decode_to_slice(text.strip_prefix("0x").unwrap_or(&text), &mut bytes)
            .map_err(|_| D::Error::custom(format!("{text:?} is not {N} bytes of hex")))?;
        Ok(bytes)
    }
}
