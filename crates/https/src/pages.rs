//! Tells a web page from a program, for ports that trust whatever reaches the loopback address.

use std::net::IpAddr;

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT_LANGUAGE, CONTENT_LENGTH, HOST, ORIGIN, REFERER, USER_AGENT};

/// Whether a page that the operator has open may have sent this, other than by reading from this very server.
///
/// A browser names the origin of all but plain reads, and tells a loopback address when a read is another site's. That
/// leaves a page whose own name has been made to lead here. Its `Host` gives it away, but only together with a
/// browser's headers: programs come by other names too, through containers, tunnels and proxies.
pub fn is_from_a_page(headers: &HeaderMap) -> bool {
    let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let is_browser = headers.contains_key(REFERER)
        || text(USER_AGENT.as_str()).is_some_and(|agent| agent.starts_with("Mozilla/"))
        // A page can change its language but not leave it out. Node.js sends both of these, which such a page cannot.
        || (headers.contains_key(ACCEPT_LANGUAGE) && text("sec-fetch-mode").is_none());
    headers.contains_key(ORIGIN)
        || text("sec-fetch-site").is_some_and(|site| !matches!(site, "none" | "same-origin"))
        || (is_browser
            && !headers.contains_key(CONTENT_LENGTH)
            && !text(HOST.as_str()).is_some_and(is_loopback))
}

fn is_loopback(host: &str) -> bool {
    let name = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => host.split(':').next(),
    };
    name.is_some_and(|name| {
        name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const BROWSER: &str = "user-agent: Mozilla/5.0 (X11)|accept-language: en";

    fn is_page(lines: &str) -> bool {
        let pairs = lines.split('|').map(|line| line.split_once(": ").unwrap());
        is_from_a_page(&pairs.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect())
    }

    #[test]
    fn other_sites_are_known_however_they_come() {
        for lines in [
            "host: 127.0.0.1:5052|origin: https://example.org",
            "host: 127.0.0.1:5052|sec-fetch-site: cross-site",
            "host: localhost:5052|sec-fetch-site: same-site",
            &format!("host: 0.0.0.0:5052|{BROWSER}"),
            &format!("host: localhost.evil.example:5052|{BROWSER}"),
            "host: evil.example:5052|referer: http://evil.example:5052/",
            "host: evil.example:5052|user-agent: curl/8|accept-language: *",
        ] {
            assert!(is_page(lines), "{lines}");
        }
    }

    #[test]
    fn programs_under_any_name_and_the_live_page_are_not() {
        for lines in [
            "host: sealcast:5052|user-agent: Lighthouse/v7",
            "host: sealcast:5052|user-agent: Mozilla/5.0 PowerShell/7|content-length: 2",
            "host: node7.corp.example|user-agent: Go-http-client/1.1",
            "host: host.docker.internal:5052|user-agent: node|accept-language: *|sec-fetch-mode: cors",
            &format!("host: localhost:5052|{BROWSER}|sec-fetch-site: none"),
            &format!("host: [::1]:5052|{BROWSER}|sec-fetch-site: same-origin|referer: http://[::1]:5052/"),
        ] {
            assert!(!is_page(lines), "{lines}");
        }
    }
}
