//! The body of a batch: reading it for as long as it keeps arriving, and turning it into records.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use axum::body::Body;
use futures_util::StreamExt;
use tidewater_dataflow::catch_job_panic;
use tokio::time::timeout;

use super::api::Api;
use super::connections::Connection;
use super::meaning::Meaning;
use crate::capacity::{Holder, Lease};
use crate::events::{Event, Events};
use crate::gateway::{Limits, MAX_BODY_BYTES, overloaded};
use crate::job::compute_in_turn;
use crate::problem::{Code, Problem};
use crate::rows::{BodyFormat, Input, Records};
use crate::timings::{CLIENT_IDLE, LATE_UPLOAD};

/// A client that sends a byte at a time does not wake the control thread for each.
const LATE_BYTES_PER_EVENT: usize = 1 << 10;
/// Parsing this much takes about as long as handing it to another thread would.
const PARSE_IN_PLACE_BYTES: usize = 16 << 10;

pub(super) fn check_size(bytes: usize) -> Result<(), Problem> {
    if bytes <= MAX_BODY_BYTES {
        return Ok(());
    }
    let detail = format!("a batch may have at most {} MiB; split it", MAX_BODY_BYTES >> 20);
    Err(Problem::new(Code::TooLarge, detail))
}

fn too_slow() -> Problem {
    Problem::new(Code::TooSlow, "the body stopped arriving; send it again")
}

type Check = fn(usize) -> Result<(), Problem>;

/// A body in memory, and its share of the node's room for them.
pub(super) struct Upload {
    bytes: Vec<u8>,
    room: Lease,
    rows_before: u64,
}

impl AsRef<[u8]> for Upload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Upload {
    pub(super) async fn read(
        api: &Api,
        connection: &Connection,
        body: Body,
    ) -> Result<Upload, Problem> {
        Upload::read_within(api, connection, body, check_size, Limits::upload).await
    }

    /// Reads a body for as long as its size passes `check`, and it fits in its `room`.
    pub(super) async fn read_within(
        api: &Api,
        connection: &Connection,
        body: Body,
        check: Check,
        room: fn(&Limits, &Holder) -> Lease,
    ) -> Result<Upload, Problem> {
        // A holder of its own, so that an eviction gets a reply and does not close the connection.
        let sender = Holder::at(connection.holder.address);
        let mut upload =
            Upload { bytes: Vec::new(), room: room(&api.gateway.limits, &sender), rows_before: 0 };
        let read = sender.unless_evicted(upload.fill(body, check, &api.gateway.events)).await;
        read.ok_or_else(|| overloaded("uploads"))??;
        upload.room.set_waiting(false);
        Ok(upload)
    }

    /// Has an error count so many rows before this body's first.
    pub(super) fn after_rows(self, rows_before: u64) -> Upload {
        Upload { rows_before, ..self }
    }

    pub(super) fn len(&self) -> usize {
        self.bytes.len()
    }

    async fn fill(&mut self, body: Body, check: Check, events: &Events) -> Result<(), Problem> {
        let (mut chunks, began, mut late_bytes) = (body.into_data_stream(), Instant::now(), 0);
        while let Some(chunk) = timeout(CLIENT_IDLE, chunks.next()).await.map_err(|_| too_slow())? {
            let chunk =
                chunk.map_err(|it| Problem::bad_request(format!("the body broke off: {it}")))?;
            check(self.bytes.len() + chunk.len())?;
            if !self.room.grow(chunk.len()) {
                return Err(overloaded("uploads"));
            }
            self.bytes.extend_from_slice(&chunk);
            late_bytes += if began.elapsed() > LATE_UPLOAD { chunk.len() } else { 0 };
            if late_bytes >= LATE_BYTES_PER_EVENT {
                events.send(Event::LateUpload(std::mem::take(&mut late_bytes)));
            }
        }
        Ok(())
    }

    pub(super) async fn parse(
        self,
        api: &Api,
        parser: Input,
        format: BodyFormat,
        meaning: Meaning,
    ) -> Result<Records, Problem> {
        let (small, timer) = (
            self.bytes.len() <= PARSE_IN_PLACE_BYTES && meaning.mapping.is_none(),
            api.metrics.parse.clone(),
        );
        let cancel_on_drop = CancelOnDrop::default();
        let cancelled = cancel_on_drop.0.clone();
        let parse = move || {
            let (Upload { bytes, room: _room, rows_before }, start) = (self, Instant::now());
            let records = catch_job_panic(|| {
                parser.parse(format, &bytes, &meaning.vouched, meaning.mapping.as_ref(), &cancelled)
            })
            .map_err(|message| {
                Problem::bad_request(format!("the job panicked on reading a row: {message}"))
            })?;
            timer.observe(start.elapsed().as_secs_f64());
            records.map(|it| (it, meaning)).map_err(|mut malformed| {
                malformed.row = malformed.row.map(|row| row.saturating_add(rows_before));
                malformed.into()
            })
        };
        let ((records, remarks), meaning) = match small {
            true => parse()?,
            false => compute_in_turn(api.gateway.limits.parser().await, parse).await?,
        };
        meaning.conclude(api, &records, &remarks).await.map(|()| records)
    }
}

/// Tells a parser on another thread that its request has been dropped, which happens when the
/// client goes and when the node stops.
#[derive(Default)]
struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
