//! The live pages' files, compiled into the binary so that they need nothing from the internet.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::{MethodRouter, get};

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// One node's page, at `/`.
pub(super) fn node<S: Clone + Send + Sync + 'static>() -> Router<S> {
    shared()
        .route("/", file(HTML, include_str!("page/node.html")))
        .route("/page/node.js", file(SCRIPT, include_str!("page/node.js")))
        .route("/page/votes.js", file(SCRIPT, include_str!("page/votes.js")))
}

/// The whole network's page, at `/`.
pub(super) fn network<S: Clone + Send + Sync + 'static>() -> Router<S> {
    shared()
        .route("/", file(HTML, include_str!("page/network.html")))
        .route("/page/network.js", file(SCRIPT, include_str!("page/network.js")))
}

fn shared<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Router::new()
        .route("/page/style.css", file("text/css; charset=utf-8", include_str!("page/style.css")))
        .route("/page/draw.js", file(SCRIPT, include_str!("page/draw.js")))
}

fn file<S: Clone + Send + Sync + 'static>(kind: &'static str, text: &'static str) -> MethodRouter<S> {
    let headers = [
        (CONTENT_TYPE, kind),
        (CACHE_CONTROL, "no-cache"),
        (CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:"),
    ];
    get(move || async move { (headers, text) })
}
