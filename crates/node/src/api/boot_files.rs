//! What a boot node hands out on its TCP port: only files that are the same at every node, and nothing that it has heard.

use std::io::{self, SeekFrom};
use std::path::Path;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{self, Extension, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use chain::{KeyTable, Manifest, Network, PeerId};
use futures::stream;
use https::Trust;
use net::Rate;
use parking_lot::Mutex;
use tokio::fs::File;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeek, AsyncSeekExt};
use types::Hash256;

use super::error::{ApiError, ApiResult};
use super::format::Query;
use super::strangers::{self, PIECE};
use crate::Handle;
use crate::boot::{BootFile, ROUTE};

/// All newcomers together get this part of the uplink.
const UPLINK_DIVISOR: f64 = 4.0;
/// What they may save up, as a part of a second. Votes queue behind it in the modem.
const BURST_DIVISOR: u64 = 25;

struct Files {
    node: Handle,
    /// Made once for each version of the network file.
    network: Mutex<Option<(Arc<Network>, Manifest, Bytes)>>,
}

pub(crate) fn routes(node: Handle, uplink_mbit_s: f64) -> Router {
    let per_second = (uplink_mbit_s * 1e6 / 8.0 / UPLINK_DIVISOR) as u64;
    let routes =
        Router::new().route(ROUTE, get(file)).with_state(Arc::new(Files { node, network: Mutex::default() }));
    strangers::limit_to(routes, Rate { per_second, burst: per_second / BURST_DIVISOR }, 0)
}

async fn file(
    State(files): State<Arc<Files>>,
    Extension(trust): Extension<Trust>,
    extract::Path((peer_id, boot_hash, file)): extract::Path<(PeerId, Hash256, BootFile)>,
    query: Query,
) -> ApiResult {
    if peer_id != files.node.peer_id() {
        return Err(ApiError::new(StatusCode::MISDIRECTED_REQUEST, "this node has another peer id"));
    }
    let ((network, of_network, text), feed) = (files.network(), files.node.external_feed());
    let manifest = match feed {
        Some(feed) => super::feed::manifest(feed.clone(), boot_hash).await?,
        None => Some(of_network).filter(|it| it.hash() == boot_hash),
    };
    let manifest = manifest.ok_or_else(|| ApiError::not_found("this node does not know that boot hash"))?;
    // When places run out, idle connections leave first.
    trust.connection().set_streaming(true);
    let from = query.optional("from")?.unwrap_or(0);
    let from_disk = async |path: &Path, length| rest_of(File::open(path).await?, from, length).await;
    let reply = match (file, feed.zip(manifest.changes)) {
        (BootFile::Manifest, _) => Ok(Json(manifest).into_response()),
        (BootFile::Network, _) => rest_of(io::Cursor::new(text.clone()), from, text.len() as u64).await,
        (BootFile::Keys, _) => {
            from_disk(&network.registry.keys, KeyTable::file_length(network.registry.validators)).await
        }
        (BootFile::Changes, Some((feed, changes))) => from_disk(feed.log_file(), changes.bytes).await,
        (BootFile::Changes, None) => return Err(ApiError::not_found("that boot hash has no changes")),
    };
    reply.map_err(|error| {
        ApiError::unavailable(format!("this node cannot read its `{file}`: {}", error.kind()))
    })
}

impl Files {
    fn network(&self) -> (Arc<Network>, Manifest, Bytes) {
        let (network, mut made) = (self.node.schedule().network(), self.network.lock());
        made.take_if(|made| !Arc::ptr_eq(&made.0, &network));
        made.get_or_insert_with(|| (network.clone(), Manifest::of(&network), network.canonical_text().into()))
            .clone()
    }
}

/// The bytes `from..length`, which are read only as fast as they are sent.
async fn rest_of(
    mut file: impl AsyncRead + AsyncSeek + Unpin + Send + 'static,
    from: u64,
    length: u64,
) -> io::Result<Response> {
    let rest = length - file.seek(SeekFrom::Start(from.min(length))).await?;
    let pieces = stream::try_unfold(file.take(rest), async |mut file| {
        let mut piece = Vec::with_capacity(PIECE);
        io::Result::Ok((file.read_buf(&mut piece).await? > 0).then_some((piece, file)))
    });
    Ok(([(CONTENT_LENGTH, rest)], Body::from_stream(pieces)).into_response())
}
