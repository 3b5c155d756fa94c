//! The cause of each failure of a member, and its cure. No I/O.

use reqwest::StatusCode;
use serde::Deserialize;

pub(crate) const FULL: &str = "the store is full (etcd's alarm NOSPACE), and takes no write; run `etcdctl compact` with its \
     revision, `etcdctl defrag` and `etcdctl alarm disarm`, and raise --quota-backend-bytes if that frees too little";
const NO_USERS: &str = "etcd has users turned on, which are not supported; run `etcdctl auth disable`, and rely on client certificates";

/// Why a member that is still connected did not do it.
pub(crate) struct Declined {
    pub why: String,
    /// Whether it would say the same again, as of a full store. Otherwise a write may yet take effect.
    pub is_final: bool,
}

/// Reads a reply that is no success. After the outer error, the connection is of no use.
pub(super) fn declined(status: StatusCode, body: &[u8], has_tls: bool) -> anyhow::Result<Declined> {
    #[derive(Deserialize)]
    struct Failure {
        message: String,
    }
    let Ok(Failure { message }) = serde_json::from_slice(body) else { anyhow::bail!(not_etcd(status, body)) };
    let is_late = [StatusCode::REQUEST_TIMEOUT, StatusCode::GATEWAY_TIMEOUT].contains(&status);
    let says = |words| message.contains(words);
    let why = if is_late {
        "it has no leader, or is too slow".into()
    } else if says("database space exceeded") {
        FULL.into()
    } else if says("user name is empty") || says("permission denied") {
        NO_USERS.into()
    } else if says("request is too large") {
        format!("{message}; leave etcd's --max-request-bytes at its default or higher")
    } else if says("too many operations") {
        format!("{message}; leave etcd's --max-txn-ops at its default or higher")
    } else if says("learner") {
        "it is only a learner; run `etcdctl member promote`".into()
    } else if has_tls && status == StatusCode::SERVICE_UNAVAILABLE && !message.starts_with("etcdserver") {
        format!(
            "its HTTP gateway cannot reach the member itself ({message}); unless it is stopping, its certificate has \
             expired or is only for servers, and needs the extendedKeyUsage clientAuth too"
        )
    } else {
        message
    };
    Ok(Declined { why, is_final: status.is_client_error() && !is_late })
}

/// For a reply that is not the gateway's.
pub(super) fn not_etcd(status: StatusCode, body: &[u8]) -> String {
    let body = String::from_utf8_lossy(body);
    match status {
        StatusCode::NOT_FOUND => {
            "it has no HTTP gateway at this port (404); give the client port of etcd 3.4 or later, \
             and if that has a --config-file, add `enable-grpc-gateway: true` to it"
                .into()
        }
        _ if body.contains("HTTP request to an HTTPS server") => "it wants TLS; use https://".into(),
        _ if body.contains("CommonName of client") => NO_USERS.into(),
        _ => format!(
            "it answers {status}, which is no reply of etcd's; give a member's own client port, and no proxy"
        ),
    }
}
