//! What a connection has made of a reply, and the kernel has yet to take.
//!
//! Nothing more is made for a connection until all that came before has left the process: neither the next
//! piece of a stream, nor the reply to the next request. So the buffers of HTTP and TLS hold one piece at
//! most, and the room that was taken for it is kept until they are empty.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::sleep;

use super::caller::Caller;
use crate::capacity::Lease;
use crate::security::Stream;
use crate::timings::KEEP_ALIVE;

#[derive(Clone, Default)]
pub(super) struct Outbox(Arc<Mutex<Option<Unsent>>>);

#[derive(Clone)]
struct Unsent {
    _room: Option<Counted>,
    /// Whose read it answers.
    reader: Option<Arc<Caller>>,
    waiting: Option<Waker>,
}

/// A response's room, which the connection keeps until the last byte has left.
#[derive(Clone)]
pub(super) struct Counted {
    _room: Arc<Lease>,
}

pub(super) fn counted(room: Lease, reply: impl IntoResponse) -> Response {
    (Extension(Counted { _room: Arc::new(room) }), reply).into_response()
}

/// A stream that empties an [`Outbox`] whenever it has been flushed.
pub(super) struct Emptying<S> {
    pub(super) stream: S,
    pub(super) outbox: Outbox,
}

impl Outbox {
    /// Makes a reply, and each piece of it, once the outbox is empty.
    pub(super) async fn send(self, reply: impl Future<Output = Response>) -> Response {
        poll_fn(|context| self.poll_empty(context)).await;
        let mut response = reply.await;
        let marks = response.extensions_mut();
        let unsent = Unsent { _room: marks.remove(), reader: marks.remove(), waiting: None };
        if response.size_hint().exact().is_some() {
            *self.0.lock() = Some(unsent);
            return response;
        }
        response.map(|body| {
            let mut pieces = body.into_data_stream();
            Body::from_stream(stream::poll_fn(move |context| {
                ready!(self.poll_empty(context));
                let piece = ready!(pieces.poll_next_unpin(context));
                *self.0.lock() = Some(unsent.clone());
                Poll::Ready(piece)
            }))
        })
    }

    /// Returns once a read waits here whose token is revoked. A passing doubt may be over before its client reads on.
    pub(super) async fn reader_refused(&self) {
        let reader = || self.0.lock().as_ref().and_then(|it| it.reader.clone());
        loop {
            sleep(KEEP_ALIVE).await;
            if let Some(caller) = reader()
                && Box::pin(caller.check()).await.is_err_and(|it| !it.may_pass())
                && reader().is_some_and(|it| Arc::ptr_eq(&it, &caller))
            {
                return;
            }
        }
    }

    fn poll_empty(&self, context: &Context<'_>) -> Poll<()> {
        let Some(unsent) = &mut *self.0.lock() else { return Poll::Ready(()) };
        unsent.waiting = Some(context.waker().clone());
        Poll::Pending
    }
}

impl<S: Stream> AsyncRead for Emptying<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: Stream> AsyncWrite for Emptying<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// HTTP flushes only once it has written all that it has.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        let sent = self.outbox.0.lock().take();
        if let Some(waker) = sent.and_then(|it| it.waiting) {
            waker.wake();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
