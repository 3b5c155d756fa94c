//! The Sealcast nodes that a request has come through. It is passed on to none of them, so it cannot go round in a circle.

use reqwest::header::{HeaderMap, HeaderValue};

/// A header with ids, and commas between them. A Sealcast node's request has its own and then its [`Via`], and its reply has
/// its [upstream](crate::Pool::upstream).
pub const FROM_NODE: &str = "sealcast-node";
/// In a circle of replies, the ids of earlier lives would add up.
const MAX_IDS: usize = 32;

tokio::task_local! {
    static VIA: Via;
}

/// Their ids, the last first. A client's request and the node's own have none.
#[derive(Clone, Default)]
pub struct Via(pub Vec<u64>);

impl Via {
    /// Those in [`FROM_NODE`].
    pub fn read(headers: &HeaderMap) -> Self {
        let (listed, mut ids) = (headers.get(FROM_NODE).and_then(|it| it.to_str().ok()), Vec::new());
        for id in listed.unwrap_or_default().split(',').filter_map(|it| it.parse().ok()) {
            if ids.len() < MAX_IDS && !ids.contains(&id) {
                ids.push(id);
            }
        }
        Self(ids)
    }

    /// Whether the request is a Sealcast node's.
    pub fn is_from_node(&self) -> bool {
        !self.0.is_empty()
    }

    /// For [`FROM_NODE`].
    pub fn header(&self) -> HeaderValue {
        let ids = Vec::from_iter(self.0.iter().map(u64::to_string));
        ids.join(",").try_into().expect("digits and commas")
    }

    /// That of the request which this task serves.
    pub fn current() -> Self {
        VIA.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes it the current one for all that `work` asks of beacon nodes.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> T {
        VIA.scope(self, work).await
    }

    /// The same on a blocking thread.
    pub fn during_call<T>(self, work: impl FnOnce() -> T) -> T {
        VIA.sync_scope(self, work)
    }

    pub(crate) fn through(mut self, id: u64) -> Self {
        self.0.insert(0, id);
        self
    }
}
