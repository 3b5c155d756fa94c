//! Reads the text of a settings or network file, without showing a secret that is in it, or was named in its place.

use serde::de::DeserializeOwned;

/// As `toml::from_str`, whose errors quote the line. An identity, a password or a token is one line, and lies beside these files.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        if text.trim().lines().count() == 1 && !text.contains(" = ") {
            "it has one line, which is not shown in case it is a secret; name a .toml file".into()
        } else if may_hold_address(&error.to_string()) {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = before.filter(|byte| *byte == b'\n').count() + 1;
            let problem = match error.message().rsplit_once(", expected ") {
                _ if !may_hold_address(error.message()) => error.message().into(),
                Some((_, wanted)) if !may_hold_address(wanted) => format!("expected {wanted}"),
                _ => "it is not valid".into(),
            };
            format!("line {line}, which is not shown in case it holds a password: {problem}")
        } else {
            error.to_string()
        }
    })
}

/// A beacon node's address may have a secret as its password, or in its path.
fn may_hold_address(text: &str) -> bool {
    text.contains('@') || text.contains("://")
}
