//! Every reply shows where it ends, so that one which is broken off cannot pass for whole.
//!
//! In HTTP/1.1 a streamed reply ends with an empty chunk. HTTP/1.0, which is what some proxies speak
//! by default, has no chunks: a reply with no length just ends with its connection, as it also does
//! when the node dies. So over HTTP/1.0 a reply states its length, or is not sent.

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::{Version, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};

use crate::capacity::Lease;
use crate::problem::{Outcome, Problem};

type Pieces = BoxStream<'static, Result<Vec<u8>, Problem>>;

pub(super) fn has_chunks(version: Version) -> bool {
    version >= Version::HTTP_11
}

/// Middleware for every route. Events are let through: each marks its own end, and none is the last.
pub(super) async fn refuse_unframed(request: Request, next: Next) -> Response {
    let version = request.version();
    let response = next.run(request).await;
    let headers = response.headers();
    let is_framed = has_chunks(version)
        || response.body().size_hint().exact().is_some()
        || headers.contains_key(header::CONTENT_LENGTH)
        || headers.get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
    if is_framed {
        return response;
    }
    let why = "this reply is streamed, and HTTP/1.0 cannot show whether it is whole; use HTTP/1.1 \
               (in nginx, `proxy_http_version 1.1`)";
    // The route has run.
    Problem::bad_request(why).with_outcome(Outcome::Unknown).into_response()
}

/// A body of any length. It is too late for a status, so a failure breaks the reply off.
pub(super) fn streamed<P: Into<Bytes> + 'static>(
    mut pieces: BoxStream<'static, Result<P, Problem>>,
    lease: Lease,
) -> Body {
    Body::from_stream(stream::poll_fn(move |context| {
        let piece = pieces.poll_next_unpin(context);
        // The next piece is asked for once the client has taken this one.
        lease.set_waiting(piece.is_ready());
        piece
    }))
}

/// How many bytes there are in `pieces`, none of which is kept.
pub(super) async fn measure(pieces: Pieces) -> Result<u64, Problem> {
    pieces.try_fold(0, async |bytes, piece| Ok(bytes + piece.len() as u64)).await
}

/// The same pieces, if they have so many `bytes`. Otherwise it fails before it has given that many.
pub(super) fn exactly(bytes: u64, pieces: Pieces) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    let changed = || Problem::internal("the feed's length changed between two readings");
    stream::try_unfold(Some((pieces, bytes)), move |rest| async move {
        let Some((mut pieces, left)) = rest else { return Ok(None) };
        let piece = pieces.try_next().await?.ok_or_else(changed)?;
        match left.checked_sub(piece.len() as u64).ok_or_else(changed)? {
            0 => (measure(pieces).await? == 0).then_some(Some((piece, None))).ok_or_else(changed),
            left => Ok(Some((piece, Some((pieces, left))))),
        }
    })
}
