//! The body of a request to one of a job's read routes, such as a list of keys to look up.

use std::sync::Arc;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;

use super::api::Api;
use super::connections::Connection;
use super::replier::Replier;
use super::upload::Upload;
use crate::problem::{Code, Problem};

const MAX_QUESTION_BYTES: usize = 1 << 20;

/// Middleware that reads the body as a batch's is read, so that it counts against the node's room.
/// It also gives the route its [`Replier`].
pub(super) async fn read_body(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (mut head, mut body) = request.into_parts();
    head.extensions.insert(Replier::new(api.clone(), connection.holder.clone()));
    if api.job.read_paths.contains(path.as_str()) && !body.is_end_stream() {
        let upload = Upload::read_within(&api, &connection, body, check_size).await?;
        body = Bytes::from_owner(upload).into();
    }
    Ok(next.run(Request::from_parts(head, body)).await)
}

fn check_size(bytes: usize) -> Result<(), Problem> {
    let why =
        || format!("this body may have at most {} MiB; ask for less", MAX_QUESTION_BYTES >> 20);
    if bytes <= MAX_QUESTION_BYTES { Ok(()) } else { Err(Problem::new(Code::TooLarge, why())) }
}
