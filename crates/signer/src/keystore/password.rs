//! A keystore's password, and what tools that stray from EIP-2335 make of it.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Deserializer};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::canonical_combining_class;
use zeroize::Zeroizing;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// A password as EIP-2335 normalises it. Line ends are control codes, so a file's last newline does not count.
#[derive(Clone, Eq)]
pub struct Password {
    text: Zeroizing<String>,
    /// How many byte order marks a tool may have taken for part of it.
    marks: usize,
}

impl PartialEq for Password {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl Password {
    fn exactly(text: String) -> Self {
        Password { text: Zeroizing::new(text), marks: 1 }
    }

    /// Normalises `text`. A tool that copies a password file into a request keeps its byte order mark, which is dropped.
    pub fn new(text: &str) -> Self {
        let marks = 1 + usize::from(text.starts_with(BYTE_ORDER_MARK));
        let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
        Password { marks, ..Self::exactly(text.nfkd().filter(|c| !c.is_control()).collect()) }
    }

    /// The password in a file.
    pub fn read(path: &Path) -> std::io::Result<Self> {
        let bytes = Zeroizing::new(std::fs::read(path)?);
        Ok(Self::new(&Zeroizing::new(text::decode(&bytes)?.into_owned())))
    }

    /// Itself, and then each other text that a keystore may be locked with though its owner gave this one.
    pub(super) fn spellings(&self) -> Vec<Self> {
        let letters = || self.text.chars();
        let others = [
            // Older Go tools drop accents.
            letters().filter(|letter| canonical_combining_class(*letter) == 0).collect(),
            // Tools that do not normalise keep them as a keyboard types them.
            letters().nfc().collect(),
            // Many take a file's byte order mark for text.
            std::iter::repeat_n(BYTE_ORDER_MARK, self.marks).chain(letters()).collect(),
        ];
        let others = others.into_iter().map(Self::exactly);
        [self.clone()].into_iter().chain(others.filter(|other| other != self)).collect()
    }

    /// Whether nothing is left after normalising.
    pub fn is_empty(&self) -> bool {
        self.text.is_empty()
    }

    /// Whether it begins or ends with a space, which is part of it and cannot be seen in its file.
    pub fn has_outer_spaces(&self) -> bool {
        self.text.trim() != self.as_str()
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.text
    }

    /// One password made of several. None of them has a line end, so no other list gives the same.
    pub(crate) fn join(parts: &[Password]) -> Self {
        Self::exactly(Vec::from_iter(parts.iter().map(Password::as_str)).join("\n"))
    }
}

impl<'de> Deserialize<'de> for Password {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::new(&Zeroizing::new(String::deserialize(deserializer)?)))
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(hidden)")
    }
}
