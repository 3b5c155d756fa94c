//! Joins a server's address, as its user gave it, with the path of a request.

use reqwest::Url;

/// `path` may have a query. So may `server`, as hosted ones do for a key, and it may have a path of its own.
pub fn endpoint(server: &Url, path: &str) -> Url {
    let (path, query) = path.split_once('?').unwrap_or((path, ""));
    let queries = Vec::from_iter(server.query().into_iter().chain([query]).filter(|it| !it.is_empty()));
    let mut url = server.clone();
    url.set_path(&format!("{}{path}", server.path().trim_end_matches('/')));
    url.set_query((!queries.is_empty()).then(|| queries.join("&")).as_deref());
    url.set_fragment(None);
    url
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_address_keeps_its_password_its_path_and_its_query() {
        for (server, path, joined) in [
            ("http://host:5052", "/a", "http://host:5052/a"),
            ("https://me:p%40ss@host/v2/k%2Fey/", "/a?b=1,2", "https://me:p%40ss@host/v2/k%2Fey/a?b=1,2"),
            ("https://host/?key=x%2B/", "/a", "https://host/a?key=x%2B/"),
            ("https://host/v2?key=x#note", "/a?b=1&b=2", "https://host/v2/a?key=x&b=1&b=2"),
            ("http://[::1]/?", "/a?", "http://[::1]/a"),
        ] {
            assert_eq!(super::endpoint(&server.parse().unwrap(), path).as_str(), joined);
        }
    }
}
