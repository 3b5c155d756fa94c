//! The one way in which a node or a signer serves HTTP: with bounded connections, and strangers kept apart.
//!
//! Each request is judged by its own headers, since a proxy sends everybody's over one connection.
//! Strangers' handshakes come out of one [share](crate::share), and their headers, bodies, handlers and replies of another.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, future};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::yield_now;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::connections::{Connection, Connections, Place};
use crate::door::Door;
use crate::idle::IdleTimer;
use crate::lobby::Lobby;
use crate::share::{Account, Order, Share};
use crate::steps::step_by_step;

/// A connection that sends no whole request for this long is closed. Longer than most clients keep idle ones, and no
/// whole number of slots, so that it does not end just as a client with a rhythm asks again.
const IDLE_TIMEOUT: Duration = Duration::from_millis(126_700);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// What a connection buffers each way. It holds the longest URL that there can be, and some headers.
pub(crate) const CONNECTION_BUFFER: usize = 72 << 10;
/// A request with a longer address and headers has made its connection's buffer grow, and so ends the connection.
const LONG_HEAD: usize = 16 << 10;
/// How many such are worked on at once, among strangers' and among the others.
const LONG_HEADS: usize = 64;
/// A listener's strangers get no more than this part of the files that the process may open.
const FILES_DIVISOR: u64 = 8;
/// Connections that may wait in the [`Lobby`], if the limit on files allows.
const LOBBY: u64 = 4096;
/// Nobody can tell whose a connection is before its first request, so reading that is free. It takes two or three steps.
const STEPS_TO_A_REQUEST: u64 = 6;

/// Who a request comes from. Each has this among its extensions.
#[derive(Clone)]
pub struct Trust {
    is_granted: bool,
    connection: Connection,
}

impl Trust {
    /// Whether this very request is trusted.
    pub fn is_granted(&self) -> bool {
        self.is_granted
    }

    /// What it came over.
    pub fn connection(&self) -> &Connection {
        &self.connection
    }
}

/// A port that is yet to be served.
pub struct Server {
    /// Its socket.
    pub listener: TcpListener,
    /// With this it speaks only HTTPS.
    pub tls: Option<TlsAcceptor>,
    /// How many connections strangers may hold, and how many trusted ones stay open, if the limit on files allows.
    pub places: usize,
}

impl Server {
    /// Serves all with the same routes.
    pub async fn serve(
        self,
        is_trusted: impl Fn(&HeaderMap) -> bool + Send + Sync + 'static,
        routes: Router,
    ) {
        self.serve_apart(is_trusted, routes.clone(), routes, &[]).await;
    }

    /// Serves until the future is dropped, which closes its connections too.
    ///
    /// A trusted request for one of the paths `to_finish` is worked on to its end, even if its client has gone.
    pub async fn serve_apart(
        self,
        is_trusted: impl Fn(&HeaderMap) -> bool + Send + Sync + 'static,
        for_trusted: Router,
        for_strangers: Router,
        to_finish: &'static [&'static str],
    ) {
        let mut http = http1::Builder::new();
        http.timer(IdleTimer).header_read_timeout(IDLE_TIMEOUT).max_buf_size(CONNECTION_BUFFER);
        let [for_trusted, for_strangers] = [for_trusted, for_strangers].map(TowerToHyperService::new);
        let site = Arc::new(Site {
            http,
            tls: self.tls,
            handshakes: Mutex::new(()),
            strangers_handshakes: Share::new(Order::Newest),
            long_heads: [LONG_HEADS; 2].map(|places| Semaphore::new(places).into()),
            is_trusted,
            for_trusted,
            for_strangers,
            to_finish,
        });
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let mut connections = Connections::new((files / FILES_DIVISOR).clamp(1, self.places as u64) as usize);
        let (mut door, share) = (Door::new(self.listener), Share::new(Order::Oldest));
        let mut lobby = Lobby::new((files / FILES_DIVISOR).clamp(1, LOBBY) as usize, IDLE_TIMEOUT);
        loop {
            // Else newcomers could turn out a connection while it waits in that line.
            drop(site.handshakes.lock().await);
            let (socket, from) = tokio::select! {
                biased;
                caller = lobby.next() => caller,
                (socket, from) = door.accept(|| connections.known()) => {
                    if site.tls.is_some() || !connections.may_be_a_writers(from) {
                        (socket, from)
                    } else {
                        lobby.seat(socket, from);
                        // Lets its predecessor close before the next of a flood is taken.
                        yield_now().await;
                        continue;
                    }
                }
            };
            connections.room().await;
            let serve = |place: Place| {
                let account = share.of(place.connection.address());
                place.connection.set_used(account.used());
                site.clone().serve(socket, place, account)
            };
            connections.admit(from, serve).await;
        }
    }
}

/// What all connections of a listener are served with.
struct Site<T> {
    http: http1::Builder,
    tls: Option<TlsAcceptor>,
    /// Those of addresses that trusted requests have come from. They wait for no stranger's.
    handshakes: Mutex<()>,
    strangers_handshakes: Arc<Share>,
    long_heads: [Arc<Semaphore>; 2],
    is_trusted: T,
    for_trusted: TowerToHyperService<Router>,
    for_strangers: TowerToHyperService<Router>,
    to_finish: &'static [&'static str],
}

impl<T: Fn(&HeaderMap) -> bool> Site<T> {
    async fn serve(self: Arc<Self>, socket: TcpStream, place: Place, account: Account) {
        let Some(tls) = &self.tls else { return self.answer(socket, &place, &account).await };
        let payer = self.strangers_handshakes.of(place.connection.address());
        // Any step of it may sign, which takes milliseconds with an RSA key.
        let handshake = match place.is_known() {
            true => step_by_step(&self.handshakes, tls.accept(socket)).left_future(),
            false => payer.meter(tls.accept(socket), || true).right_future(),
        };
        if let Ok(Ok(secured)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
            self.answer(secured, &place, &account).await;
        }
    }

    async fn answer(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
        place: &Place,
        account: &Account,
    ) {
        // Each of a stranger's requests holds a copy until its reply has left.
        let of_strangers = Arc::new(());
        let (steps, free_steps) = (&AtomicU64::new(0), AtomicU64::new(STEPS_TO_A_REQUEST));
        let service = service_fn(|mut request: Request<Incoming>| {
            let is_granted = (self.is_trusted)(request.headers());
            let long_heads = &self.long_heads[usize::from(is_granted)];
            let as_long = (head_length(&request) > LONG_HEAD).then(|| long_heads.clone().try_acquire_owned());
            let is_last = is_granted && !place.trust() || as_long.is_some();
            if is_granted {
                free_steps.store(u64::MAX, Relaxed);
            }
            request.extensions_mut().insert(Trust { is_granted, connection: place.connection.clone() });
            let must_finish = is_granted && self.to_finish.contains(&request.uri().path());
            let reply = match as_long {
                Some(Err(_)) => future::ok(unavailable(
                    "too many requests with long addresses are open; ask again, or post the list",
                ))
                .left_future(),
                _ => if is_granted { &self.for_trusted } else { &self.for_strangers }
                    .call(request)
                    .right_future(),
            };
            // Here, since a request that comes together with its connection's end is never polled.
            let reply = match must_finish {
                true => tokio::spawn(reply)
                    .map(|done| {
                        done.unwrap_or_else(|_| Ok(StatusCode::INTERNAL_SERVER_ERROR.into_response()))
                    })
                    .left_future(),
                false => reply.right_future(),
            };
            let unanswered = (!is_granted).then(|| of_strangers.clone());
            async move {
                // A step is all a stranger's or not at all, and answers one such request at most.
                let read_in = steps.load(Relaxed);
                while (!is_granted || Account::current().is_some()) && steps.load(Relaxed) == read_in {
                    yield_now().await;
                }
                reply.await.map(|mut reply| {
                    if is_last {
                        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    reply.map(|body| Body::new(body.map_err(move |error| (error, &unanswered, &as_long).0)))
                })
            }
        });
        let is_a_strangers = || {
            steps.fetch_add(1, Relaxed) >= free_steps.load(Relaxed) || Arc::strong_count(&of_strangers) > 1
        };
        _ = account.meter(self.http.serve_connection(TokioIo::new(socket), service), is_a_strangers).await;
    }
}

fn head_length<B>(request: &Request<B>) -> usize {
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    headers.sum::<usize>() + request.uri().path_and_query().map_or(0, |it| it.as_str().len())
}

/// In the form that all our APIs give their errors. The message must need no escaping.
pub(crate) fn unavailable(message: &str) -> Response {
    let body = format!(r#"{{"code":503,"message":"{message}"}}"#);
    (StatusCode::SERVICE_UNAVAILABLE, [(CONTENT_TYPE, "application/json")], body).into_response()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;
    use std::task::Poll;

    use rustls::server::{ClientHello, ResolvesServerCert};
    use rustls::sign::CertifiedKey;
    use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn work_that_waits_takes_no_step_however_often_its_task_is_polled() {
        let (line, steps) = (Mutex::new(()), AtomicUsize::new(0));
        let idle = std::future::poll_fn(|_| {
            steps.fetch_add(1, Relaxed);
            Poll::<()>::Pending
        });
        let mut stepping = pin!(step_by_step(&line, idle));
        for _ in 0..20 {
            assert!(futures::poll!(&mut stepping).is_pending());
        }
        assert_eq!(steps.load(Relaxed), 1);
    }

    #[tokio::test]
    async fn a_trusted_request_waits_for_few_of_those_that_strangers_have_sent_before_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, answered) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
        let (counter, seen) = (answered.clone(), answered.clone());
        let for_trusted = Router::new().fallback(async move || seen.load(Relaxed).to_string());
        let for_strangers = Router::new().fallback(async move || _ = counter.fetch_add(1, Relaxed));
        let server = Server { listener, tls: None, places: 128 };
        tokio::spawn(server.serve_apart(
            |headers| headers.contains_key("token"),
            for_trusted,
            for_strangers,
            &[],
        ));

        let mut sockets = Vec::new();
        for _ in 0..=100 {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
            sockets.push(socket);
        }
        let (mut signer, mut reply) = (sockets.pop().unwrap(), String::new());
        answered.store(0, Relaxed);
        sockets.iter().for_each(|it| _ = it.try_write(&b"GET / HTTP/1.1\r\n\r\n".repeat(50)).unwrap());
        signer.write_all(b"GET / HTTP/1.0\r\ntoken: yes\r\n\r\n").await.unwrap();
        signer.read_to_string(&mut reply).await.unwrap();
        let before_it: usize = reply.lines().last().unwrap().parse().unwrap();
        assert!(before_it < 50, "{before_it} of strangers' requests were answered first");
    }

    /// Counts the certificates that it is asked for, which is once in each handshake, and has none.
    #[derive(Debug, Default)]
    struct Hellos(AtomicUsize);

    impl ResolvesServerCert for Hellos {
        fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
            self.0.fetch_add(1, Relaxed);
            None
        }
    }

    #[tokio::test]
    async fn other_work_waits_for_few_of_the_handshakes_that_strangers_begin_at_once() {
        let (listener, hellos) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Hellos::default()));
        let (address, mut hello) = (listener.local_addr().unwrap(), Vec::new());
        let server =
            ServerConfig::builder_with_provider(crate::provider()).with_safe_default_protocol_versions();
        let server = server.unwrap().with_no_client_auth().with_cert_resolver(hellos.clone());
        let client =
            ClientConfig::builder_with_provider(crate::provider()).with_safe_default_protocol_versions();
        let client = client.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        ClientConnection::new(client.into(), "node".try_into().unwrap())
            .unwrap()
            .write_tls(&mut hello)
            .unwrap();
        tokio::spawn(
            Server { listener, tls: Some(Arc::new(server).into()), places: 128 }
                .serve(|_| false, Router::new()),
        );

        let mut sockets = Vec::new();
        for _ in 0..=100 {
            sockets.push(TcpStream::connect(address).await.unwrap());
        }
        // Once the last is answered, all have been accepted.
        sockets[100].write_all(&hello).await.unwrap();
        _ = sockets[100].read(&mut [0]).await;
        sockets[..100].iter().for_each(|it| _ = it.try_write(&hello).unwrap());
        let (mut seen, mut longest_wait, began) = (1, 0, std::time::Instant::now());
        while seen <= 100 && began.elapsed() < HANDSHAKE_TIMEOUT {
            yield_now().await;
            let now = hellos.0.load(Relaxed);
            (seen, longest_wait) = (now, longest_wait.max(now - seen));
        }
        assert!(longest_wait < 10, "{longest_wait} handshakes ran in a row");
    }
}
