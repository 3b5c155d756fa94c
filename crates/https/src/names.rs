//! Looks up a client's names on threads of their own, one at a time for each name.
//!
//! A lookup cannot be called off, and takes 10 s or more if a name server is silent. `reqwest` would make one for each
//! new connection, on the runtime's blocking threads, which votes need too. While a lookup is slow, or name servers
//! fail, a name that has been found before keeps its last addresses.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a lookup may take before the last addresses are used in its place.
const PATIENCE: Duration = Duration::from_millis(100);
/// A client has few servers, but their redirects may name any number.
const MAX_NAMES: usize = 64;

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;
type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Clone)]
pub(crate) struct Names {
    look_up: Arc<LookUp>,
    entries: Arc<Mutex<HashMap<String, Entry>>>,
}

/// A name's latest lookup.
#[derive(Clone)]
struct Entry {
    began: Instant,
    outcome: watch::Receiver<Option<Found>>,
    /// What the last lookup that worked before this one found.
    earlier: Option<Vec<SocketAddr>>,
}

impl Entry {
    fn is_running(&self) -> bool {
        self.outcome.borrow().is_none()
    }

    fn last_found(&self) -> Option<Vec<SocketAddr>> {
        self.outcome.borrow().clone().and_then(Result::ok).or_else(|| self.earlier.clone())
    }
}

impl Names {
    pub(crate) fn of_the_system() -> Self {
        Self::with(|name| (name, 0).to_socket_addrs().map(Vec::from_iter))
    }

    fn with(look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), entries: Arc::default() }
    }

    async fn find(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let Entry { began, mut outcome, earlier } = self.start_or_join(name)?;
        let ended = outcome.wait_for(Option::is_some);
        let ended = match earlier {
            Some(earlier) => match timeout_at(began + PATIENCE, ended).await {
                Ok(Ok(found)) if found.as_ref().is_some_and(is_outage) => return Ok(earlier),
                Ok(ended) => ended,
                Err(_) => return Ok(earlier),
            },
            None => ended.await,
        };
        let found = ended.map_err(io::Error::other)?.clone().expect("it was waited for");
        found.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn start_or_join(&self, name: &str) -> io::Result<Entry> {
        let mut entries = self.entries.lock();
        let earlier = match entries.get(name) {
            Some(entry) if entry.is_running() => return Ok(entry.clone()),
            Some(entry) => entry.last_found(),
            None if entries.len() < MAX_NAMES => None,
            None => {
                entries.retain(|_, entry| entry.is_running());
                if entries.len() == MAX_NAMES {
                    return Err(io::Error::other("too many names are being looked up"));
                }
                None
            }
        };
        let ((tell, outcome), look_up, asked) = (watch::channel(None), self.look_up.clone(), name.to_owned());
        let work = move || drop(tell.send(Some(look_up(&asked).map_err(Arc::new))));
        thread::Builder::new().name("resolver".into()).spawn(work)?;
        let entry = Entry { began: Instant::now(), outcome, earlier };
        entries.insert(name.into(), entry.clone());
        Ok(entry)
    }
}

/// Whether no name server would answer, which is not the answer that there is no such name. The standard library gives
/// `EAI_AGAIN` only as its text, which is glibc's or musl's here.
fn is_outage(found: &Found) -> bool {
    let text = found.as_ref().err().map(ToString::to_string).unwrap_or_default();
    ["Temporary failure in name resolution", "Try again"].iter().any(|it| text.ends_with(it))
}

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        let names = self.clone();
        Box::pin(async move { Ok(Box::new(names.find(name.as_str()).await?.into_iter()) as Addrs) })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    #[test]
    fn a_lookup_needs_none_of_the_runtimes_blocking_threads() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let (_until_the_end, taken) = mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || taken.recv());
            let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://localhost:{}", server.local_addr().unwrap().port());
            tokio::spawn(crate::plain_client().build().unwrap().get(url).send());
            timeout(Duration::from_secs(20), server.accept()).await.expect("it never connected").unwrap();
        });
    }

    #[tokio::test]
    async fn a_silent_name_server_holds_one_thread_and_the_last_address_stays() {
        let at = |host: u8| vec![SocketAddr::from(([192, 0, 2, host], 0))];
        let (answer, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let names = Names::with(move |_| answers.lock().recv().map_err(io::Error::other)?);
        answer.send(Ok(at(1))).unwrap();
        assert_eq!(names.find("spare").await.unwrap(), at(1));

        for outcome in [Err(io::ErrorKind::TimedOut.into()), Ok(at(2))] {
            for _ in 0..50 {
                assert_eq!(names.find("spare").await.unwrap(), at(1));
            }
            // If those had each begun a lookup, one answer would not end the latest.
            let mut latest = names.start_or_join("spare").unwrap().outcome;
            answer.send(outcome).unwrap();
            latest.wait_for(Option::is_some).await.unwrap();
        }
        assert_eq!(names.find("spare").await.unwrap(), at(2));
    }

    #[tokio::test]
    async fn a_name_server_that_fails_at_once_leaves_the_last_address_but_no_such_name_does_not() {
        let found = vec![SocketAddr::from(([192, 0, 2, 1], 0))];
        let failed = |why| Err(io::Error::other(format!("failed to lookup address information: {why}")));
        let again = || failed("Temporary failure in name resolution");
        let answers = Mutex::new(vec![again(), again(), Ok(found.clone())]);
        let names = Names::with(move |_| answers.lock().pop().unwrap_or(failed("Name or service not known")));
        for _ in 0..3 {
            assert_eq!(names.find("node").await.unwrap(), found);
        }
        // On a busy machine a lookup may be slow, and so not be waited for.
        let gone = async { while names.find("node").await.is_ok() {} };
        timeout(Duration::from_secs(20), gone).await.unwrap();
    }
}
