//! Keys and signatures as they travel: compressed, and not yet known to be points.

macro_rules! compressed_point {
    ($(#[$doc:meta])* $name:ident, $len:literal, $point:ty) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ssz_derive::Encode, ssz_derive::Decode)]
        #[ssz(struct_behaviour = "transparent")]
        pub struct $name(pub [u8; $len]);

        impl $name {
            /// The point that these bytes encode.
            pub fn decode(&self) -> Result<$point, bls::Error> {
                <$point>::from_bytes(&self.0)
            }
        }

        impl From<&$point> for $name {
            fn from(point: &$point) -> Self {
                Self(point.to_bytes())
            }
        }

        impl From<$point> for $name {
            fn from(point: $point) -> Self {
                Self(point.to_bytes())
            }
        }

        impl From<[u8; $len]> for $name {
            fn from(bytes: [u8; $len]) -> Self {
                Self(bytes)
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let mut bytes = [0; $len];
                match text.strip_prefix("0x").map(|digits| hex::decode_to_slice(digits, &mut bytes)) {
                    Some(Ok(())) => Ok(Self(bytes)),
                    _ => Err(format!("expected 0x and {} hex digits", 2 * $len)),
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&alloy_primitives::hex::encode_prefixed(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

compressed_point!(
    /// A compressed signature; `0x` hex in JSON.
    SignatureBytes, 96, bls::Signature
);
compressed_point!(
    /// A compressed public key; `0x` hex in JSON.
    PublicKeyBytes, 48, bls::PublicKey
);
