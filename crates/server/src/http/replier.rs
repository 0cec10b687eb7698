//! Long replies and streams of events, for a job's own routes.
//!
//! Whatever they hold while a client reads counts against the node's room, as a feed does.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tidewater_progress::Epoch;
use tokio::time::{Instant, sleep, timeout};

use super::announcements::{Announcement, Start, Subscriber, UNBUFFERED};
use super::api::Api;
use super::framing::streamed;
use crate::capacity::{Holder, Lease};
use crate::problem::Problem;
use crate::timings::{CLIENT_IDLE, KEEP_ALIVE};

const JSON: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/json")];
/// A shorter reply is sent whole, with its length.
const WHOLE_BYTES: usize = 1 << 18;
/// About so much of an event is written at a time, and waits for its client. Other requests then get their turn.
const PIECE_BYTES: usize = 1 << 15;

/// What a route replies through, if its reply may be long. Take it as an `Extension`.
#[derive(Clone)]
pub struct Replier {
    api: Arc<Api>,
    holder: Holder,
    /// What has been [taken](Replier::make_room) for the event that is being gathered.
    room: Arc<Mutex<Option<Lease>>>,
}

/// JSON with no line break, whose facts have been gathered. It is written only as fast as it is read.
pub struct Gathered {
    /// About how much memory the facts take, with the longest piece.
    pub bytes: usize,
    /// Each must be quick to write.
    pub pieces: Box<dyn Iterator<Item = Vec<u8>> + Send>,
}

impl Replier {
    pub(super) fn new(api: Arc<Api>, holder: Holder) -> Self {
        Self { api, holder, room: Arc::default() }
    }

    /// Waits until the node has room for the event that is being gathered to take so many `bytes`. Call it before
    /// gathering more than a few MiB. The event keeps what it needs of that room.
    pub async fn make_room(&self, bytes: usize) -> Result<(), Problem> {
        self.room.lock().take();
        let lease = self.api.gateway.limits.download(&self.holder, bytes).await?;
        lease.set_waiting(false);
        *self.room.lock() = Some(lease);
        Ok(())
    }

    /// JSON that is read from the workers as it is sent. An error after the first 256 KiB breaks it off.
    pub async fn long(
        self,
        pieces: impl Stream<Item = Result<Vec<u8>, Problem>> + Send + 'static,
    ) -> Result<Response, Problem> {
        let (mut pieces, mut start) = (pieces.boxed(), Vec::new());
        while start.len() < WHOLE_BYTES {
            let Some(piece) = pieces.try_next().await? else {
                return Ok((JSON, start).into_response());
            };
            start.extend(piece);
        }
        let lease = self.api.gateway.limits.stream(&self.holder).await?;
        Ok((JSON, streamed(stream::iter([Ok(start)]).chain(pieces).boxed(), lease)).into_response())
    }

    /// The data of one event, as a reply of its own.
    pub async fn event(
        self,
        gather: impl Future<Output = Result<Gathered, Problem>>,
    ) -> Result<Response, Problem> {
        let gather = gather.map_ok(|it| Gathered { bytes: it.bytes + WHOLE_BYTES, ..it });
        let (mut pieces, mut start) = (self.pieces(gather, [""; 2]).await?, Vec::new());
        while start.len() < WHOLE_BYTES {
            let Some(piece) = pieces.next().await else { return Ok((JSON, start).into_response()) };
            start.extend(piece);
        }
        start.shrink_to_fit();
        Ok((JSON, body(stream::iter([start]).chain(pieces))).into_response())
    }

    /// Server-sent events, one for each announced epoch. They begin, resume and end as announcements do.
    pub async fn events<F: Future<Output = Result<Gathered, Problem>> + Send + 'static>(
        self,
        start: &Start,
        headers: &HeaderMap,
        gather: impl Fn(Epoch) -> F + Clone + Send + Sync + 'static,
    ) -> Result<Response, Problem> {
        let mut subscriber = Subscriber::open(self.api.clone(), start, headers).await?;
        let begin = move |it| Box::pin(self.clone().persist(it, gather.clone()));
        let (mut first, mut pending) = (None, None);
        // If the first event is no longer kept, a status should say so.
        if subscriber.has_news() {
            let Some(Some(announcement)) = subscriber.next().await else {
                return Ok(event_stream(stream::empty()));
            };
            if let Ok(event) = timeout(KEEP_ALIVE, pending.insert(begin(announcement))).await {
                (first, pending) = (Some(event?), None);
            }
        }
        let rest = stream::unfold(
            (subscriber, pending, begin),
            async |(mut subscriber, mut pending, begin)| {
                if pending.is_none() {
                    pending = subscriber.next().await?.map(&begin);
                }
                let mut pieces = stream::iter([b":\n\n".to_vec()]).boxed();
                if let Some(event) = &mut pending
                    && let Ok(event) = timeout(KEEP_ALIVE, event).await
                {
                    (pieces, pending) = (event.ok()?, None);
                }
                Some((pieces, (subscriber, pending, begin)))
            },
        );
        Ok(event_stream(stream::iter(first).chain(rest).flatten()))
    }

    /// One event. While the workers recover it tries again, unless another node would do better.
    async fn persist<F: Future<Output = Result<Gathered, Problem>>>(
        self,
        announcement: Announcement,
        gather: impl Fn(Epoch) -> F,
    ) -> Result<BoxStream<'static, Vec<u8>>, Problem> {
        let start = format!("id: {}\ndata: ", announcement.id());
        let Api { gateway, stopping, .. } = &*self.api;
        let is_sound = || gateway.view.borrow().health.doubt.is_none() && !*stopping.borrow();
        let deadline = Instant::now() + CLIENT_IDLE;
        let may_pass =
            |it: &Problem| it.may_pass() && !it.is_misdirected && Instant::now() < deadline;
        loop {
            match self.pieces(gather(Epoch(announcement.epoch)), [&start, "\n\n"]).await {
                Err(problem) if may_pass(&problem) && is_sound() => sleep(KEEP_ALIVE / 20).await,
                outcome => return outcome,
            }
        }
    }

    async fn pieces(
        &self,
        gather: impl Future<Output = Result<Gathered, Problem>>,
        around: [&str; 2],
    ) -> Result<BoxStream<'static, Vec<u8>>, Problem> {
        let limits = &self.api.gateway.limits;
        let _turn = limits.event().await?;
        let gathered = gather.await;
        let room = self.room.lock().take();
        let Gathered { bytes, pieces } = gathered?;
        let [start, end] = around.map(|text| [text.as_bytes().to_vec()]);
        let mut pieces = joined(start.into_iter().chain(pieces).chain(end)).peekable();
        // TLS makes a copy of the piece that is being sent.
        let sending = 2 * pieces.peek().map_or(0, Vec::len).min(PIECE_BYTES);
        let lease = match room.filter(|it| limits.refit_download(it, bytes + sending)) {
            Some(lease) => lease,
            None => limits.download(&self.holder, bytes + sending).await?,
        };
        lease.set_waiting(true);
        let pieces = stream::unfold((pieces, lease), async |(mut pieces, lease)| {
            let piece = pieces.next()?;
            if piece.len() >= PIECE_BYTES {
                lease.set_waiting(false);
                tokio::task::yield_now().await;
                lease.set_waiting(true);
            }
            Some((piece, (pieces, lease)))
        });
        Ok(pieces.boxed())
    }
}

/// The same bytes, in pieces of which only the last has under [`PIECE_BYTES`].
fn joined(mut pieces: impl Iterator<Item = Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let mut joined = pieces.next()?;
        while joined.len() < PIECE_BYTES
            && let Some(piece) = pieces.next()
        {
            joined.extend(piece);
        }
        joined.shrink_to_fit();
        Some(joined)
    })
}

fn event_stream(pieces: impl Stream<Item = Vec<u8>> + Send + 'static) -> Response {
    (UNBUFFERED, [(header::CONTENT_TYPE, "text/event-stream")], body(pieces)).into_response()
}

fn body(pieces: impl Stream<Item = Vec<u8>> + Send + 'static) -> Body {
    Body::from_stream(pieces.map(Ok::<_, Infallible>))
}
