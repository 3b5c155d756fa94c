//! The token that a signer shows one node.
//!
//! A node takes up a new one when it restarts. So the file is read again only once that node refuses the old one.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;

/// See the [module](self). Clones are for the same node.
#[derive(Clone)]
pub(super) struct Token {
    file: Option<PathBuf>,
    current: Arc<Mutex<Option<String>>>,
}

fn read(file: &Path) -> Result<String> {
    Ok(text::read(file).with_context(|| format!("token file {}", file.display()))?.trim().into())
}

impl From<Option<String>> for Token {
    fn from(fixed: Option<String>) -> Self {
        Token { file: None, current: Arc::new(fixed.into()) }
    }
}

impl Token {
    pub(super) fn in_file(file: Option<&Path>) -> Result<Self> {
        Ok(Token { file: file.map(Into::into), ..file.map(read).transpose()?.into() })
    }

    pub(super) fn current(&self) -> Option<String> {
        self.current.lock().clone()
    }

    /// Call it when the node has refused it. A file that cannot be read changes nothing.
    pub(super) fn renew(&self) {
        if let Some(Ok(token)) = self.file.as_deref().map(read) {
            *self.current.lock() = Some(token);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::http::{HeaderMap, StatusCode};

    use super::super::client::Client;
    use super::*;

    #[tokio::test]
    async fn a_remote_signer_takes_up_its_nodes_new_token() {
        let (file, wanted) = (tempfile::NamedTempFile::new().unwrap(), Arc::new(Mutex::new("Bearer old")));
        let own = wanted.clone();
        let node = axum::Router::new().fallback(async move |headers: HeaderMap| {
            if headers["authorization"] == *own.lock() { StatusCode::OK } else { StatusCode::UNAUTHORIZED }
        });
        let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", port.local_addr().unwrap());
        tokio::spawn(axum::serve(port, node).into_future());

        std::fs::write(&file, "old\n").unwrap();
        let client =
            Client::new(&url, Token::in_file(Some(file.path())).unwrap(), None, Duration::from_secs(60))
                .unwrap();
        std::fs::write(&file, "new\n").unwrap();
        assert!(client.has_chain().await.unwrap(), "the node still has the old one");
        *wanted.lock() = "Bearer new";
        assert_eq!([client.has_chain().await.unwrap(), client.has_chain().await.unwrap()], [false, true]);
    }
}
