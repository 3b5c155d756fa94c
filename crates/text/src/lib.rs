//! The one place where the bytes of a user's file become text.
//!
//! A file is UTF-8, unless it begins with the byte order mark of UTF-16, as Windows saves it. No mark is part of the text.

use std::borrow::Cow;
use std::io;
use std::path::Path;

/// The text in a file.
pub fn read(path: &Path) -> io::Result<String> {
    decode(&std::fs::read(path)?).map(Cow::into_owned)
}

/// The text in a file's bytes. The error quotes none of them.
pub fn decode(bytes: &[u8]) -> io::Result<Cow<'_, str>> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text),
        (_, encoding, true) => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("it is not text in {}; save it as UTF-8", encoding.name()),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_marked_encoding_gives_the_same_text_and_an_unknown_one_is_refused() {
        let marked = "\u{feff}señor\r\n";
        let utf16 = |bytes: fn(u16) -> [u8; 2]| Vec::from_iter(marked.encode_utf16().flat_map(bytes));
        for bytes in ["señor\r\n".into(), marked.into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)] {
            assert_eq!(decode(&bytes).unwrap(), "señor\r\n");
        }
        assert!(decode(b"se\xf1or").unwrap_err().to_string().contains("save it as UTF-8"));
    }
}
