//! Taking a batch: read it, check every row, and only then hand it to the ledger.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::{Extension, Json};
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tidewater_cluster::{Failure, NewBatch, Reply};
use tidewater_dataflow::catch_job_panic;
use tidewater_progress::Epoch;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::api::Api;
use super::connections::Connection;
use super::extract::{Path, Query};
use crate::capacity::{Holder, Lease};
use crate::gateway::{MAX_BODY_BYTES, overloaded};
use crate::job::{Parse, compute};
use crate::problem::{Code, Outcome, Problem};
use crate::rows::{Format, Records};
use crate::timings::{CLIENT_IDLE, UPLOAD};

const MAX_PRODUCER_BYTES: usize = 128;
/// Parsing this much takes about as long as handing it to another thread would.
const PARSE_IN_PLACE_BYTES: usize = 16 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct BatchId {
    /// One of the job's inputs.
    input: String,
    /// Any name, of at most 128 bytes, that only this sender uses. Names are kept for good, so a
    /// sender that has no lasting one should use `session~E~UNIQUE`, where `E` is the open epoch.
    producer: String,
    /// Numbers the producer's batches. It may skip, and batches may arrive in any order.
    sequence: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Destination {
    /// The batch joins this epoch or none. By default it joins the open epoch.
    epoch: Option<u64>,
}

/// The batch is saved, and is part of `epoch`.
#[derive(Serialize, ToSchema)]
pub(super) struct Acknowledgement {
    epoch: u64,
}

/// Send a batch
///
/// Sending the same id again gives the same reply, and applies nothing twice.
#[utoipa::path(
    put, path = "/v1/inputs/{input}/batches/{producer}/{sequence}", operation_id = "put_batch",
    params(BatchId, Destination),
    request_body(content((String = "text/csv"), ("application/vnd.apache.arrow.stream"))),
    responses(
        (status = 200, body = Acknowledgement),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn put(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    Path(BatchId { input, producer, sequence }): Path<BatchId>,
    Query(Destination { epoch }): Query<Destination>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Acknowledgement>, Problem> {
    let (parser, format) = (parser(&api, &input)?, format(&headers)?);
    if producer.len() > MAX_PRODUCER_BYTES {
        return Err(Problem::bad_request("a producer's name may have at most 128 bytes"));
    }
    let declared =
        headers.get(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    check_size(declared.unwrap_or(0))?;
    if let Some(why) = api.gateway.view.borrow().health.backpressure {
        return Err(Failure::Backpressure(why).into());
    }
    let upload = Upload::read(&api, &connection, body).await?;
    let Records { rows, bytes } = upload.parse(&api, parser, format).await?;
    let (epoch, payload) = (epoch.map(Epoch), bytes.into());
    let epoch = submit(&api, NewBatch { input, producer, sequence, epoch, rows, payload }).await?;
    Ok(Json(Acknowledgement { epoch: epoch.0 }))
}

fn parser(api: &Api, input: &str) -> Result<Parse, Problem> {
    api.job.inputs.get(input).map(|input| input.parse).ok_or_else(|| {
        let known = Vec::from_iter(api.job.inputs.keys().map(String::as_str)).join("`, `");
        Problem::not_found(format!("this job has no input `{input}`, only `{known}`"))
    })
}

fn format(headers: &HeaderMap) -> Result<Format, Problem> {
    let value = headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or("");
    match value.split(';').next().unwrap_or("").trim().to_ascii_lowercase().as_str() {
        "text/csv" => Ok(Format::Csv),
        "application/vnd.apache.arrow.stream" | "application/octet-stream" => Ok(Format::Arrow),
        _ => Err(Problem::new(
            Code::UnsupportedType,
            "set Content-Type to text/csv or application/vnd.apache.arrow.stream",
        )),
    }
}

fn check_size(bytes: usize) -> Result<(), Problem> {
    if bytes <= MAX_BODY_BYTES {
        return Ok(());
    }
    let detail = format!("a batch may have at most {} MiB; split it", MAX_BODY_BYTES >> 20);
    Err(Problem::new(Code::TooLarge, detail))
}

fn too_slow() -> Problem {
    Problem::new(Code::TooSlow, "the body took too long to arrive; send it again")
}

/// A body in memory, and its share of the node's room for them.
struct Upload {
    bytes: Vec<u8>,
    room: Lease,
}

impl Upload {
    async fn read(api: &Api, connection: &Connection, body: Body) -> Result<Upload, Problem> {
        // A holder of its own, so that an eviction gets a reply and does not close the connection.
        let sender = Holder::at(connection.holder.address);
        let mut upload = Upload { bytes: Vec::new(), room: api.gateway.limits.upload(&sender) };
        let read = sender.unless_evicted(timeout(UPLOAD, upload.fill(body))).await;
        read.ok_or_else(|| overloaded("batches"))?.map_err(|_| too_slow())??;
        upload.room.set_waiting(false);
        Ok(upload)
    }

    async fn fill(&mut self, body: Body) -> Result<(), Problem> {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = timeout(CLIENT_IDLE, chunks.next()).await.map_err(|_| too_slow())? {
            let chunk =
                chunk.map_err(|it| Problem::bad_request(format!("the body broke off: {it}")))?;
            check_size(self.bytes.len() + chunk.len())?;
            if !self.room.grow(chunk.len()) {
                return Err(overloaded("batches"));
            }
            self.bytes.extend_from_slice(&chunk);
        }
        Ok(())
    }

    async fn parse(self, api: &Api, parser: Parse, format: Format) -> Result<Records, Problem> {
        let (small, timer) = (self.bytes.len() <= PARSE_IN_PLACE_BYTES, api.metrics.parse.clone());
        let cancel_on_drop = CancelOnDrop::default();
        let cancelled = cancel_on_drop.0.clone();
        let parse = move || {
            let (Upload { bytes, room: _room }, start) = (self, Instant::now());
            let records =
                catch_job_panic(|| parser(format, &bytes, &cancelled)).map_err(|message| {
                    Problem::bad_request(format!("the job panicked on reading a row: {message}"))
                })?;
            timer.observe(start.elapsed().as_secs_f64());
            Ok(records?)
        };
        if small {
            return parse();
        }
        // The turn goes with the work, which outlives this request by up to a row.
        let turn = api.gateway.limits.parser().await?;
        compute(move || {
            let _turn = turn;
            parse()
        })
        .await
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

/// From here on the batch may be applied, so only the ledger's word makes a failure a refusal.
async fn submit(api: &Api, batch: NewBatch) -> Result<Epoch, Problem> {
    let (rows, start) = (batch.rows, Instant::now());
    match api.gateway.events.request(move |node, now| node.submit(batch, now)).await {
        Some(Ok(Reply::Acknowledged(epoch))) => {
            api.metrics.acknowledge.observe(start.elapsed().as_secs_f64());
            api.metrics.rows.inc_by(rows);
            Ok(epoch)
        }
        Some(Ok(other)) => unreachable!("a batch was answered with {other:?}"),
        Some(Err(failure)) => {
            let outcome = if failure.is_refusal() { Outcome::Refused } else { Outcome::Unknown };
            Err(Problem::from(failure).with_outcome(outcome))
        }
        None => Err(Problem::stopping().with_outcome(Outcome::Unknown)),
    }
}
