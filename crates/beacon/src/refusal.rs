//! A beacon node's reply that is no success, and what that says of the request.

use std::collections::BTreeMap;

use reqwest::StatusCode;

use crate::secrets::Secrets;

/// Of a refusal, which goes into the log.
const MAX_MESSAGE_CHARS: usize = 300;

#[derive(Debug, thiserror::Error)]
#[error("it answered {status}: {message}")]
pub(crate) struct Refused {
    pub status: StatusCode,
    message: String,
    /// The items of a posted list that it names, each with its reason. If there are any, it has taken the others.
    pub items: BTreeMap<usize, String>,
    /// Whether it is a Sealcast node that has handed over all that it names, though it could not count them.
    pub are_all_handed_over: bool,
}

impl Refused {
    pub(crate) fn read(status: StatusCode, body: &[u8], secrets: &Secrets) -> Self {
        let shown = |text: &str| {
            String::from_iter(secrets.blank(text).chars().take(MAX_MESSAGE_CHARS))
                .replace(char::is_control, " ")
        };
        let item = |it: &serde_json::Value| {
            let index = it["index"].as_u64().or_else(|| it["index"].as_str()?.parse().ok())?;
            Some((index as usize, shown(it["message"].as_str().unwrap_or_default())))
        };
        let listed = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
        // The standard says only of a 400 that the rest was taken.
        let listed = listed["failures"].as_array().filter(|_| status == StatusCode::BAD_REQUEST);
        let lost = || listed.into_iter().flatten().filter(|it| it["handed_over"] != true);
        let are_all_handed_over = listed.is_some_and(|it| !it.is_empty()) && lost().next().is_none();
        let items = lost().map(item).collect::<Option<_>>().unwrap_or_default();
        Self { status, message: shown(&String::from_utf8_lossy(body)), items, are_all_handed_over }
    }

    /// Those of a list of `count` that it has not taken, each with its reason.
    pub(crate) fn take_items(&mut self, count: usize) -> BTreeMap<usize, String> {
        let named = std::mem::take(&mut self.items);
        let are_listed = named.last_key_value().is_some_and(|(last, _)| *last < count);
        if are_listed { named } else { (0..count).map(|at| (at, self.message.clone())).collect() }
    }
}

pub(crate) fn is_not_found(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Refused>().is_some_and(|it| it.status == StatusCode::NOT_FOUND)
}

/// Such a refusal finds no fault with the request.
pub(crate) fn is_busy(status: StatusCode) -> bool {
    [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(&status)
}

/// Whether it is a refusal that asking again will not change. Some give a 400 unless they were started with a flag.
pub(crate) fn is_unserved(error: &anyhow::Error) -> bool {
    let is_final = |status: StatusCode| {
        status == StatusCode::NOT_IMPLEMENTED || status.is_client_error() && !is_busy(status)
    };
    error.downcast_ref::<Refused>().is_some_and(|it| is_final(it.status))
}
