//! Reads the text of a settings or network file, without showing a secret that was named in its place.

use serde::de::DeserializeOwned;

/// As `toml::from_str`, whose errors quote the line. An identity, a password or a token is one line, and lies beside these files.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        if text.trim().lines().count() == 1 && !text.contains(" = ") {
            "it has one line, which is not shown in case it is a secret; name a .toml file".into()
        } else {
            error.to_string()
        }
    })
}
