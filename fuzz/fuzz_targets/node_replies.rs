//! A separate signer's client takes any replies from its node, and a real signer takes whatever they decode to.
//!
//! An input is the replies to one slot's requests, with `|` between them. Each is three bytes of status, and a body.
#![no_main]

// These are private to their crate, and need only the names that are imported below.
#[path = "../../crates/signer/src/remote/client.rs"]
#[allow(dead_code, reason = "the signer uses more of it")]
mod client;
#[path = "../../crates/signer/src/remote/status.rs"]
#[allow(dead_code, reason = "the signer uses more of it")]
mod status;
mod lookout {
    pub(crate) use signer::manager::{Blind, Seen, Sign};
}

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bls::SecretKey;
use futures::StreamExt;
use signer::{
    Backing, CommitteeAggregate, Duty, Key, Membership, Monotonic, Options, PeersClocks, PeersTime, Progress,
    Signer, credentials,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use types::{PublicKeyBytes, Slot, Spec, ValidatorIndex};

const SLOT: Slot = Slot(5);

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static KEYS: LazyLock<[Key; 3]> = LazyLock::new(|| [0, 1, 2].map(|index| SecretKey::interop(index).into()));

/// Answers each request with the next reply. Connections are reset, so that no ports are used up.
async fn play_node(listener: TcpListener, input: &[u8]) {
    for reply in input.split(|byte| *byte == b'|').chain(std::iter::repeat(&b"503"[..])) {
        let ((mut socket, _), (status, body)) =
            (listener.accept().await.unwrap(), reply.split_at(reply.len().min(3)));
        let _ = (socket.set_zero_linger(), socket.read(&mut [0; 4096]).await);
        let headers = format!(" X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        let _ = socket.write_all(&[b"HTTP/1.1 ", status, headers.as_bytes(), body].concat()).await;
        let _ = tokio::time::timeout(Duration::from_millis(5), socket.read_to_end(&mut Vec::new())).await;
    }
}

/// The calls that a signer makes in a slot, and what it does with the answers.
async fn play_signer(url: String) -> Option<()> {
    let spec = Spec { genesis_time: 0, genesis_validators_root: Default::default(), ..Spec::larchmont() };
    let node = client::Client::new(&url, None, None, Duration::from_millis(100)).unwrap();
    node.greet(&spec).await.ok()?;
    let (status, head) = (node.status().await.ok()?, node.head(SLOT).await.ok()??.value);
    let found = node.indices(&KEYS.each_ref().map(|key| key.public().into())).await.ok()??;
    let duties = node.duties(&spec, SLOT, &[0, 1, 2].map(ValidatorIndex), None).await.ok()??;
    let failures = node.submit::<()>(client::BATCHES, &[]).await.ok()??;
    let notices: Vec<_> =
        node.notices().await.ok()?.take_while(|it| std::future::ready(it.is_ok())).collect().await;

    // It starts early enough that nothing in the slot is barred.
    let (folder, now) = (tempfile::tempdir().unwrap(), Arc::new(std::sync::Mutex::new(Duration::ZERO)));
    let clock = now.clone();
    let clock: signer::Clock = Arc::new(move || *clock.lock().unwrap());
    let options =
        Options { clock: clock.clone(), monotonic: Monotonic::simulated(clock), ..Options::default() };
    let store = signer::FileStore::lock(folder.path()).unwrap();
    let mut signer = Signer::open(signer::Bls, spec.clone(), KEYS.to_vec(), store, options).unwrap();
    signer.follow(Progress::default());
    *now.lock().unwrap() = spec.slot_start(SLOT);
    let (slot, unsure_by) = status.map(|it| (it.slot, it.unsure_by)).unzip();
    signer.follow(Progress { slot, unsure_by: unsure_by.unwrap_or(0), source: Some(head.source.epoch) });
    signer
        .identify(|key| found.iter().find(|(listed, _)| *listed == PublicKeyBytes::from(key)).map(|it| it.1));
    signer.assign(SLOT, duties.into_iter().filter(|(slot, _)| *slot == SLOT).map(|(_, duty)| duty).collect());
    signer.preseal(SLOT).unwrap();
    signer.announce(SLOT, &[], drop).unwrap();
    signer.cast(&head, &[], |ballots| ballots.iter().for_each(|ballot| drop(ballot.to_wire(&head))));
    let resends = failures.into_iter().map(|failure| (SLOT, failure.resend.concat()));
    let splits = notices.into_iter().flatten().filter_map(|notice| match notice {
        client::Notice::Split(split) => Some((split.slot, split.validators)),
        client::Notice::SharedKeys(_) => None,
    });
    for (slot, wanted) in resends.chain(splits) {
        signer.split(slot, &wanted.iter().map(|it| it.value).collect::<Vec<_>>(), |_, _| {}).unwrap();
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| RUNTIME.block_on(async {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::select! {
        () = play_node(listener, input) => {}
        _ = play_signer(url) => {}
    }
}));
