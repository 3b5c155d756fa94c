//! Keeps the secrets in a beacon node's address out of what is shown of its replies. Many errors repeat the request.

use std::cmp::Reverse;
use std::sync::Arc;

use reqwest::Url;

/// A shorter word is no secret, and would be found all over a text.
const SHORTEST: usize = 4;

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

    pub(crate) fn are_in(&self, text: &str) -> bool {
        self.0.iter().any(|secret| text.contains(secret))
    }

    pub(crate) fn blank(&self, text: &str) -> String {
        self.0.iter().fold(text.to_owned(), |text, secret| text.replace(secret, "***"))
    }

    /// An error that holds none keeps its type.
    pub(crate) fn blank_error(&self, error: anyhow::Error) -> anyhow::Error {
        let text = format!("{error:#}");
        if self.are_in(&text) { anyhow::anyhow!(self.blank(&text)) } else { error }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
