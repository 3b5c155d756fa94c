//! QUIC datagrams (RFC 9221) over kept connections, with quinn and mutual TLS, set up for the least CPU: no
//! keep-alives, no idle timeout and no probing of the MTU. A restarted node resets its earlier life's connections.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use quinn::rustls::server::WebPkiClientVerifier;
use quinn::rustls::{self, RootCertStore};
use quinn::{
    ClientConfig, Connecting, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime,
    TransportConfig,
};
use quinn_proto::HashedConnectionIdGenerator;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{Setup, Transport, secret};

const NAME: &str = "benchmark";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

/// All nodes show one Ed25519 certificate, which costs what one each would, and know each other by address.
static CONFIGS: LazyLock<(ServerConfig, ClientConfig)> =
    LazyLock::new(|| configs().expect("the settings are fixed"));

fn configs() -> Result<(ServerConfig, ClientConfig)> {
    const PKCS8_ED25519: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    let key = PrivatePkcs8KeyDer::from([&PKCS8_ED25519[..], &secret(0)].concat());
    let certificate: CertificateDer =
        rcgen::CertificateParams::new([NAME.into()])?.self_signed(&rcgen::KeyPair::try_from(&key)?)?.into();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    #[expect(deprecated, reason = "the other candidates are not post-quantum either")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let server = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build()?,
        )
        .with_single_cert(vec![certificate.clone()], key.clone_key().into())?;
    let mut client = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key.into())?;
    // A ticket is kept by name, and these nodes share one.
    client.resumption = rustls::client::Resumption::disabled();

    let mut transport = TransportConfig::default();
    transport
        .max_idle_timeout(None)
        .initial_mtu(1280)
        .mtu_discovery_config(None)
        .initial_rtt(Duration::from_millis(100));
    transport.max_concurrent_bidi_streams(0u8.into()).max_concurrent_uni_streams(0u8.into());
    let transport = Arc::new(transport);
    let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server)?));
    let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(client)?));
    server.transport_config(transport.clone());
    client.transport_config(transport);
    Ok((server, client))
}

enum Event {
    Up(Connection),
    Frame(SocketAddr, Bytes),
    Failed(SocketAddr),
}

pub struct Quic {
    endpoint: Endpoint,
    addresses: HashMap<u32, SocketAddr>,
    nodes: HashMap<SocketAddr, u32>,
    /// The newest connection, or `None` while we dial.
    connections: HashMap<SocketAddr, Option<Connection>>,
    tell: UnboundedSender<Event>,
    events: UnboundedReceiver<Event>,
}

impl Transport for Quic {
    fn open(setup: &Setup) -> Result<Self> {
        let socket = std::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, setup.port))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
        socket2::SockRef::from(&socket).set_send_buffer_size(4 << 20)?;
        let own = setup.own;
        let mut config =
            EndpointConfig::new(Arc::new(ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &secret(own))));
        config.cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(own.into())));
        let mut endpoint = Endpoint::new(config, Some(CONFIGS.0.clone()), socket, Arc::new(TokioRuntime))?;
        endpoint.set_default_client_config(CONFIGS.1.clone());
        let (tell, events) = unbounded_channel();
        tokio::spawn(accept(endpoint.clone(), tell.clone()));
        let addresses = setup.roster.iter().copied().collect();
        let nodes = setup.roster.iter().map(|&(node, address)| (address, node)).collect();
        Ok(Self { endpoint, addresses, nodes, connections: HashMap::new(), tell, events })
    }

    fn connect(&mut self, node: u32) {
        let address = self.addresses[&node];
        if !self.connections.contains_key(&address)
            && let Ok(connecting) = self.endpoint.connect(address, NAME)
        {
            self.connections.insert(address, None);
            tokio::spawn(read(connecting, self.tell.clone()));
        }
    }

    fn send(&mut self, node: u32, frame: &[u8]) {
        let address = self.addresses[&node];
        if let Some(Some(connection)) = self.connections.get(&address) {
            if connection.send_datagram(Bytes::copy_from_slice(frame)).is_ok() {
                return;
            }
            self.connections.remove(&address);
        }
        self.connect(node);
    }

    async fn run_until(&mut self, until: Instant, mut on_frame: impl FnMut(u32, &[u8])) -> Result<()> {
        let mut timer = pin!(tokio::time::sleep_until(until.into()));
        loop {
            tokio::select! {
                biased;
                Some(event) = self.events.recv() => match event {
                    Event::Frame(from, frame) => on_frame(self.nodes[&from], &frame),
                    Event::Up(connection) => _ = self.connections.insert(connection.remote_address(), Some(connection)),
                    Event::Failed(address) => self.connections.retain(|to, open| *to != address || open.is_some()),
                },
                () = &mut timer => return Ok(()),
            }
        }
    }
}

async fn accept(endpoint: Endpoint, tell: UnboundedSender<Event>) {
    while let Some(incoming) = endpoint.accept().await {
        if let Ok(connecting) = incoming.accept() {
            tokio::spawn(read(connecting, tell.clone()));
        }
    }
}

async fn read(connecting: Connecting, tell: UnboundedSender<Event>) {
    let address = connecting.remote_address();
    let Ok(Ok(connection)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, connecting).await else {
        return drop(tell.send(Event::Failed(address)));
    };
    let _ = tell.send(Event::Up(connection.clone()));
    while let Ok(frame) = connection.read_datagram().await {
        let _ = tell.send(Event::Frame(address, frame));
    }
}
