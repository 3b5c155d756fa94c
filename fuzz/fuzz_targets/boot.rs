//! A newcomer fetches from a boot node. The parts are a network file, a key table, a log of changes, a boot address, and
//! then whole replies, each in place of a true one unless it is empty. The boot hash is that of the first three parts,
//! and a newcomer keeps no other network or changes.
#![no_main]
#![allow(dead_code)]

// The node keeps these to itself.
#[path = "../../crates/node/src/boot/address.rs"]
mod address;
#[path = "../../crates/node/src/boot/download.rs"]
mod download;
#[path = "../../crates/node/src/boot/files.rs"]
mod files;

use std::path::PathBuf;
use std::sync::LazyLock;

use chain::external::ExternalFeed;
use chain::{LogPrefix, Manifest, Network};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use types::Hash256;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static CLIENT: LazyLock<reqwest::Client> = LazyLock::new(|| {
    https::plain_client()
        .redirect(reqwest::redirect::Policy::none())
        .pool_max_idle_per_host(0)
        .build()
        .unwrap()
});

/// As much of a node's settings as `files` reads.
struct Config {
    network: PathBuf,
    api: node::ApiConfig,
    boot_hash: Option<Hash256>,
}

impl Config {
    fn chain_dir(&self) -> PathBuf {
        self.network.with_file_name("chain")
    }
}

async fn serve(listener: TcpListener, files: [(&str, &[u8]); 4], lies: &[&[u8]]) {
    for nth in 0.. {
        let (mut socket, mut request) = (listener.accept().await.unwrap().0, Vec::with_capacity(1024));
        socket.read_buf(&mut request).await.unwrap();
        let (_, file) =
            files.iter().find(|(name, _)| String::from_utf8_lossy(&request).contains(name)).unwrap();
        let truth =
            [format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", file.len()).as_bytes(), file].concat();
        let _ = socket.write_all(lies.get(nth).copied().filter(|it| !it.is_empty()).unwrap_or(&truth)).await;
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let [network, keys, changes, written, ref lies @ ..] = sealcast_fuzz::parts(bytes)[..] else { return };
    if let Ok(address) = String::from_utf8_lossy(written).parse::<address::BootAddress>() {
        address.url(Hash256::ZERO, address::BootFile::Keys, 0);
    }
    let hash = |bytes| Hash256::new(Sha256::digest(bytes).into());
    let prefix = LogPrefix { bytes: changes.len() as u64, sha256: hash(changes) };
    let manifest = Manifest { network: hash(network), changes: Some(prefix).filter(|it| it.bytes > 0) };
    let json = serde_json::to_vec(&manifest).unwrap();
    let served =
        [("/manifest?", &json[..]), ("/network?", network), ("/keys?", keys), ("/changes?", changes)];

    let folder = tempfile::tempdir().unwrap();
    let api = node::ApiConfig { chain_token_file: Some("token".into()), ..Default::default() };
    let config = Config { network: folder.path().join("network.toml"), api, boot_hash: None };
    let fetched = RUNTIME.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer_id = node::identity::peer_id(&node::identity::from_secret([1; 32]));
        let address = format!("/ip4/127.0.0.1/udp/{}/p2p/{peer_id}", listener.local_addr().unwrap().port());
        let source = download::Source {
            client: &CLIENT,
            address: &address.parse().unwrap(),
            boot_hash: manifest.hash(),
            least_bytes_per_second: 0,
            progress: &Default::default(),
        };
        tokio::select! {
            fetched = files::fetch(&source, &config, None) => fetched,
            () = serve(listener, served, lies) => unreachable!(),
        }
    });
    assert_eq!(fetched.is_ok(), config.network.exists());
    if fetched.is_ok() {
        let kept = Network::load(&config.network).unwrap();
        assert_eq!(kept.digest(), Network::parse(str::from_utf8(network).unwrap()).unwrap().digest());
        let log = std::fs::read(ExternalFeed::log_path(&kept, &config.chain_dir()));
        assert!(log.ok().is_none_or(|log| log == changes));
        kept.open_registry().unwrap();
        let _ = ExternalFeed::open(&kept, &config.chain_dir(), Default::default());
    }
});
