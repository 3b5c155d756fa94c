//! What a node tells a signer of the chain's slot and the time, in the headers of `/eth/v1/node/syncing`.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::header::HeaderMap;
use types::Slot;

use crate::{Backing, PeersClocks, PeersTime};

/// The header in which a node that is unsure of the chain's slot says one that has begun, and how many more may have: `41+1`.
pub const ROUGH_SLOT: &str = "sealcast-rough-slot";
/// The header in which it gives its feed's bounds on the time, in milliseconds since the Unix epoch: `9950-10120`, or `none`.
pub const TIME_BOUNDS: &str = "sealcast-time-bounds";
/// The header in which it gives the latest that it can be by its peers' clocks: `10040`, `none`, `silent` or `asking`.
pub const PEERS_TIME: &str = "sealcast-peers-time";
/// The header with the rest of their word: the earliest time, its backing, and its age if it has one, as in `10020 firm 950`.
pub const PEERS_LIMIT: &str = "sealcast-peers-limit";
const NONE: &str = "none";
const SILENT: &str = "silent";
const ASKING: &str = "asking";

/// The headers on the time. Every reply must have the first two.
pub fn time_headers(
    bounds: Option<Range<Duration>>,
    peers: PeersTime<PeersClocks>,
) -> [(&'static str, String); 3] {
    let rounded_up = |time: Duration| time.as_nanos().div_ceil(1_000_000);
    let bounds = bounds.map_or(NONE.into(), |it| format!("{}-{}", it.start.as_millis(), rounded_up(it.end)));
    let limit = peers.told().map_or(NONE.into(), |PeersClocks { earliest, backing, age, .. }| {
        let age = age.map(|age| format!(" {}", rounded_up(age))).unwrap_or_default();
        format!("{} {backing}{age}", earliest.as_millis())
    });
    let peers = match peers {
        PeersTime::Asking => ASKING.into(),
        PeersTime::Alone => NONE.into(),
        PeersTime::Silent => SILENT.into(),
        PeersTime::Told(clocks) => rounded_up(clocks.latest).to_string(),
    };
    [(TIME_BOUNDS, bounds), (PEERS_TIME, peers), (PEERS_LIMIT, limit)]
}

/// One reply.
#[derive(Debug, PartialEq)]
pub(super) struct Status {
    /// The latest that has begun by the node's feed, and how many more may have.
    pub slot: Slot,
    pub unsure_by: u64,
    /// None until the feed has spoken.
    pub bounds: Option<Range<Duration>>,
    pub peers: PeersTime<PeersClocks>,
}

impl Status {
    /// Fails without the headers on the time, since to go on would take a protection away in silence.
    pub(super) fn read(head_slot: Slot, headers: &HeaderMap) -> Result<Self> {
        let millis = |text: &str| text.parse().ok().map(Duration::from_millis);
        let rough = header(headers, ROUGH_SLOT, |text| {
            let (slot, unsure_by) = text.split_once('+')?;
            Some((Slot(slot.parse().ok()?), unsure_by.parse().ok()?))
        });
        let (slot, unsure_by) = if headers.contains_key(ROUGH_SLOT) { rough? } else { (head_slot, 0) };
        let bounds = header(headers, TIME_BOUNDS, |text| match text.split_once('-') {
            Some((earliest, latest)) => Some(Some(millis(earliest)?..millis(latest)?)),
            None => (text == NONE).then_some(None),
        })?;
        let peers = header(headers, PEERS_TIME, |text| match text {
            ASKING => Some(PeersTime::Asking),
            NONE => Some(PeersTime::Alone),
            SILENT => Some(PeersTime::Silent),
            time => millis(time).map(PeersTime::Told),
        })?;
        let limit = || {
            header(headers, PEERS_LIMIT, |text| {
                let mut words = text.split(' ');
                Some((millis(words.next()?)?, words.next()?.parse().ok()?, words.next().and_then(millis)))
            })
        };
        let limit = (peers.told().is_some() && headers.contains_key(PEERS_LIMIT)).then(limit).transpose()?;
        let peers = peers.map(|latest| {
            // The other time may be one slow peer's, so it is a limit only for want of any other.
            let (earliest, backing, age) = limit.unwrap_or((Duration::MAX, Backing::Weak, None));
            PeersClocks { earliest, latest, backing, age }
        });
        Ok(Status { slot, unsure_by, bounds, peers })
    }
}

fn header<T>(headers: &HeaderMap, name: &str, parse: impl FnOnce(&str) -> Option<T>) -> Result<T> {
    headers.get(name).and_then(|value| parse(value.to_str().ok()?)).with_context(|| {
        format!(
            "its reply has no valid {name} header; upgrade the node, or let its proxy pass that header on"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(headers: &[(&'static str, String)]) -> Result<Status> {
        let headers = headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        Status::read(Slot(3), &headers.collect())
    }

    #[test]
    fn what_a_node_writes_is_read_and_a_reply_that_lacks_a_header_is_refused() {
        let ms = Duration::from_millis;
        let told = |from, backing, age| {
            PeersTime::Told(PeersClocks { earliest: ms(from), latest: ms(7), backing, age })
        };
        let without_limit = read(&time_headers(None, told(6, Backing::Firm, None))[..2]);
        assert_eq!(
            without_limit.unwrap().peers.told().map(|it| (it.earliest, it.latest)),
            Some((Duration::MAX, ms(7)))
        );
        for (bounds, peers) in [
            (None, PeersTime::Asking),
            (None, PeersTime::Alone),
            (None, PeersTime::Silent),
            (Some(ms(5)..ms(9)), told(6, Backing::Few, None)),
            (None, told(6, Backing::Firm, Some(ms(2)))),
        ] {
            let headers = time_headers(bounds.clone(), peers);
            assert_eq!(read(&headers).unwrap(), Status { slot: Slot(3), unsure_by: 0, bounds, peers });
            assert!(read(&headers[1..]).unwrap_err().to_string().contains(TIME_BOUNDS));
            assert!(read(&headers[..1]).unwrap_err().to_string().contains(PEERS_TIME));
        }
    }
}
