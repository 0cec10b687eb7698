//! The bodies that are no batches: a list of keys to look up, or an administrator's request.
//!
//! Each is read as a batch's is, so that it counts against the node's room, and cannot pause for ever.

use std::sync::Arc;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;

use super::api::Api;
use super::connections::Connection;
use super::replier::Replier;
use super::upload::Upload;
use crate::gateway::Limits;
use crate::problem::{Code, Problem};

const MAX_QUESTION_BYTES: usize = 1 << 20;

/// A read is begun so many times at most. Each attempt but the last has met another recovery.
const MOST_ATTEMPTS: usize = 3;

/// Middleware for a job's routes. It also gives the route its [`Replier`], and begins a read again if the workers
/// move in the middle of it.
pub(super) async fn read_body(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (head, body) = request.into_parts();
    let run = |mut head: Parts, body| {
        head.extensions.insert(Replier::new(api.clone(), connection.holder.clone()));
        api.gateway.once_held(next.clone().run(Request::from_parts(head, body)))
    };
    let is_read_path = api.job.read_paths.contains(path.as_str());
    let question = match body.is_end_stream() {
        true if is_read_path || head.method.is_safe() => Bytes::new(),
        false if is_read_path => Bytes::from_owner(
            Upload::read_within(&api, &connection, body, check_size, Limits::question).await?,
        ),
        _ => return Ok(run(head, body).await),
    };
    for _ in 1..MOST_ATTEMPTS {
        let response = run(head.clone(), question.clone().into()).await;
        if !response.extensions().get().is_some_and(|it: &Problem| it.is_superseded) {
            return Ok(response);
        }
    }
    Ok(run(head, question.into()).await)
}

/// Middleware for the server's own routes.
pub(super) async fn read_posted_body(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (head, mut body) = request.into_parts();
    if head.method == Method::POST && !body.is_end_stream() {
        let upload =
            Upload::read_within(&api, &connection, body, check_size, Limits::upload).await?;
        body = Bytes::from_owner(upload).into();
    }
    Ok(next.run(Request::from_parts(head, body)).await)
}

fn check_size(bytes: usize) -> Result<(), Problem> {
    let why =
        || format!("this body may have at most {} MiB; ask for less", MAX_QUESTION_BYTES >> 20);
    if bytes <= MAX_QUESTION_BYTES { Ok(()) } else { Err(Problem::new(Code::TooLarge, why())) }
}
