//! A connection to one member of the store, which gives only replies of the very process that it first reached.
//!
//! A direct connection does that by itself. A proxy can hide that another member answers, which the ids in each reply show.
//! It can also hide a restart, and so a restore. That takes time or an election, and after either the process is asked when
//! it began.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use https::Line;
use serde::Deserialize;
use serde_utils::quoted_u64;

use super::super::etcd::{Answer, Declined, FULL, Header, Reply, Request};

/// Too short for another signer's write, a restore and a start of etcd.
const UNBROKEN_FOR: Duration = Duration::from_millis(300);
/// Before it, a follower's reads hang for over 5 s after its leader's death.
const OLDEST_ETCD: [u64; 3] = [3, 4, 20];

/// A fault of the settings or of the member's release, which no waiting mends.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Unfit(pub String);

/// What a member says of itself and its cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Report {
    pub cluster: u64,
    pub member: u64,
    /// The members that count towards a majority.
    pub voters: Vec<Listed>,
    /// Why the cluster takes no write, though it answers.
    pub alarm: Option<String>,
}

/// A member in etcd's own list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub(super) struct Listed {
    #[serde(rename = "ID", with = "quoted_u64")]
    pub id: u64,
    #[serde(rename = "peerURLs")]
    pub peer_urls: Vec<String>,
    #[serde(rename = "clientURLs")]
    pub client_urls: Vec<String>,
    #[serde(rename = "isLearner")]
    is_learner: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Status {
    header: Header,
    version: String,
    errors: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Members {
    header: Header,
    members: Vec<Listed>,
}

impl Answer for Status {
    fn header(&self) -> Header {
        self.header
    }
}

impl Answer for Members {
    fn header(&self) -> Header {
        self.header
    }
}

/// What a member's metrics say of its process, in seconds.
#[derive(Clone, Copy)]
struct Process {
    began: f64,
    cpu: f64,
}

impl Process {
    fn read(metrics: &str) -> Option<Self> {
        let value = |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        Some(Process {
            began: value("process_start_time_seconds ")?,
            cpu: value("process_cpu_seconds_total ")?,
        })
    }

    /// A step of its machine's clock moves its start by whole seconds.
    fn is_still(self, earlier: Process) -> bool {
        ((self.began - earlier.began) * 100.0).round() % 100.0 == 0.0 && self.cpu >= earlier.cpu
    }
}

/// See the [module](self). After an outer error it is of no use.
pub(super) struct Member {
    pub line: Line,
    process: Option<Process>,
    /// That of its last reply.
    header: Option<Header>,
    /// When the last request was sent that this process is known to have answered.
    known_at: Instant,
}

impl Member {
    pub(super) async fn over(line: Line) -> Result<Self> {
        let mut member = Member { line, process: None, header: None, known_at: Instant::now() };
        member.process = member.read_process().await?;
        Ok(member)
    }

    async fn read_process(&mut self) -> Result<Option<Process>> {
        self.known_at = Instant::now();
        let (_, metrics) = Request::metrics().exchange(&mut self.line).await?;
        Ok(Process::read(&String::from_utf8_lossy(&metrics)))
    }

    async fn check_process(&mut self) -> Result<()> {
        match self.process.zip(self.read_process().await?) {
            Some((earlier, now)) if now.is_still(earlier) => Ok(()),
            Some(_) => bail!("it has restarted behind a proxy; list the members themselves"),
            None => bail!("it may have restarted, and its /metrics do not say when its process began"),
        }
    }

    pub(super) async fn ask(&mut self, request: &Request) -> Result<Result<Reply, Declined>> {
        self.ask_for(request).await
    }

    async fn ask_for<T: Answer>(&mut self, request: &Request) -> Result<Result<T, Declined>> {
        // So that no write is sent to a restored store.
        if self.known_at.elapsed() > UNBROKEN_FOR {
            self.check_process().await?;
        }
        let sent_at = Instant::now();
        let answer = match request.send::<T>(&mut self.line).await? {
            Ok(answer) => answer,
            declined => return Ok(declined),
        };
        let (new, old) = (answer.header(), self.header.replace(answer.header()).unwrap_or(answer.header()));
        ensure!(
            (new.cluster_id, new.member_id) == (old.cluster_id, old.member_id),
            "members {:x} and {:x} have answered on one connection, as behind a load balancer; list the members themselves",
            old.member_id,
            new.member_id
        );
        if new.raft_term != old.raft_term || self.known_at.elapsed() > UNBROKEN_FOR {
            self.check_process().await?;
        } else {
            self.known_at = sent_at;
        }
        Ok(Ok(answer))
    }

    /// It needs no leader.
    pub(super) async fn report(&mut self) -> Result<Result<Report, Declined>> {
        let Status { header, version, errors } = match self.ask_for(&Request::status()).await? {
            Ok(status) => status,
            Err(declined) => return Ok(Err(declined)),
        };
        let mut voters = match self.ask_for::<Members>(&Request::members()).await? {
            Ok(list) => list.members,
            Err(declined) => return Ok(Err(declined)),
        };
        voters.retain(|it| !it.is_learner);
        ensure!(
            voters.len() <= 1 || !is_too_old(&version),
            Unfit(format!(
                "it runs etcd {version}, which stalls for seconds when its leader dies; upgrade it to 3.4.20 or later"
            ))
        );
        let alarm = errors.iter().find_map(|error| match error {
            _ if error.contains("alarm:NOSPACE") => Some(FULL.into()),
            _ if error.contains("alarm:") => Some(format!(
                "etcd takes no write while it has an alarm ({}); replace the member that it names, and run `etcdctl alarm disarm`",
                error.trim()
            )),
            _ => None,
        });
        Ok(Ok(Report { cluster: header.cluster_id, member: header.member_id, voters, alarm }))
    }
}

fn is_too_old(version: &str) -> bool {
    version.split(['.', '-']).map_while(|it| it.parse::<u64>().ok()).lt(OLDEST_ETCD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_are_compared_by_their_numbers() {
        let versions = ["3.3.27", "3.4.3", "3.4.19", "3.4.20", "3.4.100", "3.6.0-rc.1"];
        assert_eq!(versions.map(is_too_old), [true, true, true, false, false, false]);
    }

    #[test]
    fn a_step_of_the_clock_is_no_restart() {
        let process = |began, cpu| {
            Process::read(&format!("process_cpu_seconds_total {cpu}\nprocess_start_time_seconds {began}\n"))
                .unwrap()
        };
        let earlier = process("1.79961221493e+09", 5.0);
        assert!(process("1.79961221193e+09", 5.5).is_still(earlier));
        assert!(!process("1.79961229993e+09", 0.1).is_still(earlier));
        assert!(!process("1.79961229994e+09", 5.5).is_still(earlier));
    }
}
