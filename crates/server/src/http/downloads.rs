//! A whole reply counts against the node's room for replies, until its client has read it.

use std::sync::Arc;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;

use super::api::Api;
use super::connections::Connection;
use super::outbox::{Counted, counted};
use crate::capacity::Lease;
use crate::problem::Problem;

/// A socket takes a reply of this size at once.
const SMALL_REPLY_BYTES: usize = 32 << 10;
/// A connection's place covers a reply of this size.
const TINY_REPLY_BYTES: usize = 4 << 10;

/// A reply, and its share of the room.
struct Download {
    body: Bytes,
    _room: Lease,
}

impl AsRef<[u8]> for Download {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

/// `body`, once the node has room to hold it. The caller's turn bounds how many wait here.
pub(super) async fn held(
    api: &Api,
    connection: &Connection,
    mut body: Vec<u8>,
) -> Result<Bytes, Problem> {
    body.shrink_to_fit();
    let room = api.gateway.limits.download(&connection.holder, body.len()).await?;
    Ok(Bytes::from_owner(Download { body: body.into(), _room: room }))
}

/// The same, as a response.
pub(super) async fn download(
    api: &Api,
    connection: &Connection,
    mut body: Vec<u8>,
) -> Result<Response, Problem> {
    body.shrink_to_fit();
    Ok(counted(api.gateway.limits.download(&connection.holder, body.len()).await?, body))
}

/// Middleware that counts every other whole reply, of our routes or of a job's. The metrics and the status
/// count as short, since they are needed most when the room for long ones is full.
pub(super) async fn count(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let is_diagnostic = matches!(request.uri().path(), "/metrics" | "/v1/status");
    let response = next.run(request).await;
    let bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
    if bytes <= TINY_REPLY_BYTES || response.extensions().get::<Counted>().is_some() {
        return Ok(response);
    }
    let room = match is_diagnostic || bytes <= SMALL_REPLY_BYTES {
        true => api.gateway.limits.short_reply(&connection.holder, bytes)?,
        false => api.gateway.limits.finished(&connection.holder, bytes).await?,
    };
    Ok(counted(room, response))
}
