//! A panic in one of the job's own routes, or in its feed, fails that request and nothing else.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, BoxStream, StreamExt};
use tidewater_dataflow::catch_job_panic;

use crate::Problem;

/// Middleware for the job's routes.
pub(super) async fn catch_in_route(request: Request, next: Next) -> Response {
    let mut reply = pin!(next.run(request));
    poll_fn(|context| {
        catch_job_panic(|| reply.as_mut().poll(context))
            .unwrap_or_else(|message| Poll::Ready(Problem::panic(message).into_response()))
    })
    .await
}

/// The job's feed, which ends with an error if it panics.
pub(super) fn catch_in_feed<T: Send + 'static>(
    begin: impl FnOnce() -> BoxStream<'static, Result<T, Problem>>,
) -> Result<BoxStream<'static, Result<T, Problem>>, Problem> {
    let mut pieces = catch_job_panic(begin).map_err(Problem::panic)?;
    let caught = stream::poll_fn(move |context| {
        catch_job_panic(|| pieces.poll_next_unpin(context)).unwrap_or_else(|message| {
            pieces = stream::empty().boxed();
            Poll::Ready(Some(Err(Problem::panic(message))))
        })
    });
    Ok(caught.boxed())
}
