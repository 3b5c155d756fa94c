//! Keeps the secrets in a beacon node's address out of what is shown of its replies. Many errors repeat the request.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use futures::stream::{BoxStream, try_unfold};
use futures::{StreamExt, TryStreamExt};
use reqwest::Url;
use serde_json::value::RawValue;

/// A shorter word is no secret, and would be found all over a text.
const SHORTEST: usize = 4;
/// A random word of this length is no name, and no number that a chain will have.
const UNLIKE_DATA: usize = 16;
/// Of a line or string that has not ended yet. A blob's takes 256 kB.
const MAX_HELD_BYTES: usize = 4 << 20;

type Body = BoxStream<'static, Result<Bytes>>;

/// All of an address but its origin and the names in its query, the longest first.
#[derive(Clone, Default)]
pub(crate) struct Secrets(Arc<[String]>);

impl Secrets {
    /// `credentials` are the user and password as a request's header has them.
    pub(crate) fn of(url: &Url, credentials: &str) -> Self {
        let query = url.query().unwrap_or_default().split('&');
        let values = query
            .map(|it| it.trim_end_matches('='))
            .map(|it| it.split_once('=').map_or(it, |(_, value)| value));
        let parts = [url.username(), url.password().unwrap_or_default(), credentials];
        let mut all = Vec::new();
        for part in parts.into_iter().chain(url.path().split('/')).chain(values) {
            all.push(part.to_owned());
            // Whatever a server escapes or unescapes, these stay as they are.
            let between_escapes =
                part.split('%').enumerate().filter_map(|(at, piece)| piece.get(2 * at.min(1)..));
            let words = between_escapes.flat_map(|it| it.split(|it: char| !it.is_ascii_alphanumeric()));
            all.extend(words.map(String::from));
        }
        all.retain(|it| it.len() >= SHORTEST);
        all.sort_by_key(|it| Reverse(it.len()));
        Self(all.into())
    }

    /// Whether a password or a value in the query could be a name or a number in a reply's `data`, which is never blanked.
    pub(crate) fn has_short_one(url: &Url) -> bool {
        let values = url.query_pairs().map(|(_, value)| value.len());
        values.chain(url.password().map(str::len)).any(|length| (1..UNLIKE_DATA).contains(&length))
    }

    pub(crate) fn are_in(&self, text: &str) -> bool {
        self.0.iter().any(|secret| text.contains(secret))
    }

    pub(crate) fn blank(&self, text: &str) -> String {
        self.0.iter().fold(text.to_owned(), |text, secret| text.replace(secret, "***"))
    }

    /// The same for a whole success. In a member that the Beacon API does not have, even a name or a number is no data.
    pub(crate) fn blank_success(&self, text: &str) -> String {
        let Ok(members) = serde_json::from_str::<BTreeMap<String, &RawValue>>(text) else {
            return if text.trim_start().starts_with('[') {
                self.blank_beside_data(text)
            } else {
                self.blank(text)
            };
        };
        let member = |(name, value): (String, &RawValue)| {
            let secrets = self.0.iter().filter(|_| !is_standard(&name));
            let blank = |text: String, secret| text.replace(&format!("\"{secret}\""), "\"***\"");
            format!("{}:{}", serde_json::json!(name), secrets.fold(value.get().to_owned(), blank))
        };
        self.blank_beside_data(&format!("{{{}}}", Vec::from_iter(members.into_iter().map(member)).join(",")))
    }

    /// The same for a reply that is too long to be held.
    pub(crate) fn blank_long(&self, body: Body, is_success: bool) -> Body {
        self.blank_pieces(body, b'"', if is_success { Self::blank_beside_data } else { Self::blank })
    }

    /// The same for a stream of events, whose comments are free text.
    pub(crate) fn blank_events(&self, body: Body) -> Body {
        self.blank_pieces(body, b'\n', |secrets, lines| {
            let blank = |line: &str| match line.split_once(':') {
                Some(("data", data)) => format!("data:{}", secrets.blank_beside_data(data)),
                Some(("event" | "retry", _)) => line.to_owned(),
                _ => secrets.blank(line),
            };
            lines.split_inclusive('\n').map(blank).collect()
        })
    }

    /// Cuts `body` only after an `end`, so that `blank` sees each secret whole.
    fn blank_pieces(&self, body: Body, end: u8, blank: fn(&Self, &str) -> String) -> Body {
        if self.0.is_empty() {
            return body;
        }
        let pieces = try_unfold((body.fuse(), BytesMut::new()), move |(mut body, mut held)| async move {
            while let Some(chunk) = body.try_next().await? {
                held.extend_from_slice(&chunk);
                let unended = chunk.iter().rev().position(|it| *it == end);
                if let Some(unended) = unended.or((held.len() > MAX_HELD_BYTES).then_some(0)) {
                    return Ok(Some((held.split_to(held.len() - unended).freeze(), (body, held))));
                }
            }
            anyhow::Ok((!held.is_empty()).then(|| (held.split().freeze(), (body, held))))
        });
        let secrets = self.clone();
        let blanked = move |piece: Bytes| match str::from_utf8(&piece) {
            Ok(text) if secrets.are_in(text) => blank(&secrets, text).into(),
            _ => piece,
        };
        pieces.map_ok(blanked).boxed()
    }

    /// The same for JSON whose names and values must reach the client whole, though the address may have `mainnet` in
    /// its path or `1234` as its password. Only what no chain's data could be is blanked.
    fn blank_beside_data(&self, text: &str) -> String {
        let blank = |piece: &str| match piece {
            _ if piece.starts_with("0x") && is_word(piece) || is_between_strings(piece) => piece.to_owned(),
            _ if is_word(piece) && self.0.iter().all(|it| is_name(it) || !piece.contains(it)) => {
                piece.to_owned()
            }
            _ => self.blank(piece),
        };
        Vec::from_iter(text.split('"').map(blank)).join("\"")
    }

    /// An error that holds none keeps its type.
    pub(crate) fn blank_error(&self, error: anyhow::Error) -> anyhow::Error {
        let text = format!("{error:#}");
        if self.are_in(&text) { anyhow::anyhow!(self.blank(&text)) } else { error }
    }
}

/// Whether a reply of the Beacon API may have a member of this name.
fn is_standard(name: &str) -> bool {
    ["data", "version", "finalized", "dependent_root"].contains(&name)
        || name.starts_with("execution_")
        || name.starts_with("consensus_")
}

/// Every string in the Beacon API's data is one.
fn is_word(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-.".contains(&it))
}

/// Whether it could be a number in that data, or a name such as `eth1_data` or `PRESET_BASE`.
fn is_name(word: &str) -> bool {
    let count = |kind: fn(&u8) -> bool| word.bytes().filter(kind).count();
    let is_in_one_case = count(u8::is_ascii_lowercase) == 0 || count(u8::is_ascii_uppercase) == 0;
    count(u8::is_ascii_digit) == word.len() || count(u8::is_ascii_digit) <= 1 && is_in_one_case
}

/// Whether JSON could have it between two strings.
fn is_between_strings(text: &str) -> bool {
    let mut words = text.split(|it: char| !it.is_alphabetic());
    words.all(|word| ["", "true", "false", "null"].contains(&word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_success_loses_the_secrets_and_none_of_its_data() {
        let url = "https://validator:1234@host/mainnet/phase0/ab12?key=s3cr3t&fast=true".parse().unwrap();
        let blank = |text| Secrets::of(&url, "").blank_beside_data(text);
        let data = r#"{"validator": "1234", "root": "0xab12", "on": [true, 1234], "mainnet": "phase0"}"#;
        assert_eq!(blank(data), data);
        assert_eq!(
            blank(r#"{"key": "s3cr3t", "at": "/mainnet/ab12"}"#),
            r#"{"key": "***", "at": "/***/***"}"#
        );
        assert_eq!(blank("<p>validator:1234</p>"), "<p>***:***</p>");
    }

    #[test]
    fn a_short_password_or_key_is_noticed() {
        for (url, is_short) in [
            ("http://alice:1234@host", true),
            ("http://host?apikey=mainnet", true),
            ("http://alice:0123456789abcdef@host/v2?apikey=0123456789abcdef", false),
            ("http://host", false),
        ] {
            assert_eq!(Secrets::has_short_one(&url.parse().unwrap()), is_short, "{url}");
        }
    }

    #[test]
    fn a_secret_is_blanked_however_it_is_escaped() {
        let url = "https://alice:hunter%402222@host/v2/path%2Fsecret?apikey=query+secret&bare-token=="
            .parse()
            .unwrap();
        let secrets = Secrets::of(&url, "YWxpY2U=");
        for (text, shown) in [
            (
                "no /v2/path%2Fsecret/eth/v1?apikey=query+secret&bare-token==",
                "no /v2/***/eth/v1?apikey=***&***==",
            ),
            (r"no \/v2\/path\/secret?apikey=query secret", r"no \/v2\/***\/***?apikey=*** ***"),
            ("alice:hunter@2222 is Basic YWxpY2U=", "***:***@*** is Basic ***"),
        ] {
            assert_eq!(secrets.blank(text), shown);
        }
    }
}
