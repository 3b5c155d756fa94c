//! Posts a list in lots, if it is too long for a beacon node or its proxy. The outcome is told as that of one post.
//!
//! The first lot is halved until it gets no 413, and no other is longer. A list in SSZ is posted as it is.

use anyhow::Result;
use bytes::Bytes;
use futures::StreamExt;
use reqwest::StatusCode;
use serde_json::value::RawValue;

use crate::BeaconNode;
use crate::post::Post;
use crate::refusal::Refused;

/// Many take no more than twice that, and may hang up on more before their 413 is read.
const LONGEST: usize = 512 << 10;
const AT_ONCE: usize = 8;

/// One try at one node.
pub(crate) async fn publish(node: &BeaconNode, post: &Post) -> Result<()> {
    let whole = || node.publish(post, post.body.clone());
    let mut outcome = None;
    if post.body.len() <= LONGEST {
        match whole().await {
            refusal if is_too_long(&refusal) => outcome = Some(refusal),
            other => return other,
        }
    }
    let items = serde_json::from_slice::<Vec<&RawValue>>(&post.body).unwrap_or_default();
    if items.len() < 2 {
        return if let Some(refusal) = outcome { refusal } else { whole().await };
    }
    let mut limit = LONGEST.min(post.body.len() / 2);
    loop {
        let (count, body) = first_lot(&items, limit);
        let first = node.publish(post, body).await;
        if is_too_long(&first) && count > 1 {
            limit /= 2;
        } else if is_too_long(&first) {
            return first;
        } else {
            let others = futures::stream::iter(cut(&items[count..], limit));
            let others = others.map(|(count, body)| async move { (count, node.publish(post, body).await) });
            let others: Vec<_> = others.buffered(AT_ONCE).collect().await;
            return as_one([(count, first)].into_iter().chain(others));
        }
    }
}

fn is_too_long(outcome: &Result<()>) -> bool {
    let refused = outcome.as_ref().err().and_then(|it| it.downcast_ref::<Refused>());
    refused.is_some_and(|it| it.status == StatusCode::PAYLOAD_TOO_LARGE)
}

/// How many items fit in `limit` bytes, one at least, and their list.
fn first_lot(items: &[&RawValue], limit: usize) -> (usize, Bytes) {
    let ends = items.iter().scan(1, |end, item| {
        *end += item.get().len() + 1;
        Some(*end)
    });
    let count = ends.take_while(|end| *end <= limit).count().max(1);
    (count, format!("[{}]", Vec::from_iter(items[..count].iter().map(|it| it.get())).join(",")).into())
}

fn cut(mut items: &[&RawValue], limit: usize) -> Vec<(usize, Bytes)> {
    let mut lots = Vec::new();
    while !items.is_empty() {
        let (count, body) = first_lot(items, limit);
        lots.push((count, body));
        items = &items[count..];
    }
    lots
}

/// From each lot's length and outcome. If only 400s are among them, it names the items that were not taken.
fn as_one(lots: impl Iterator<Item = (usize, Result<()>)>) -> Result<()> {
    let (mut first, mut refusal) = (0, None::<Refused>);
    for (count, outcome) in lots {
        if let Err(error) = outcome {
            let mut refused = error.downcast::<Refused>()?;
            anyhow::ensure!(refused.status == StatusCode::BAD_REQUEST, refused);
            let items = refused.take_items(count).into_iter().map(|(at, why)| (first + at, why));
            refusal.get_or_insert(refused).items.extend(items);
        }
        first += count;
    }
    refusal.map_or(Ok(()), |it| Err(it.into()))
}
