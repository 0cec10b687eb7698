//! One connection to one broker, with one request at a time. Nothing here waits for ever.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiVersionsRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;

/// From the next version on, requests name a topic by its id, and not by its name.
const NEWEST_VERSION: i16 = 12;

/// After an error it must be dropped, since a reply may still be on its way.
pub struct Connection {
    stream: TcpStream,
    versions: Vec<ApiVersion>,
    requests: i32,
}

/// A connection that is never opened again, so whatever answers on it has not restarted.
#[derive(Clone)]
pub struct Line(Rc<Mutex<Option<Connection>>>);

impl Line {
    /// If the broker cannot be reached, the line is broken from the start.
    pub async fn open(address: &str, silence: Duration) -> Self {
        Self(Rc::new(Mutex::new(Connection::open(address, silence).await.ok())))
    }

    pub fn is_broken(&self) -> bool {
        self.0.try_lock().is_ok_and(|it| it.is_none())
    }

    /// A call that fails, or is dropped, breaks the line for good.
    pub async fn call<R: Request>(&self, request: &R, silence: Duration) -> Option<R::Response> {
        let mut kept = self.0.lock().await;
        let mut connection = kept.take()?;
        let reply = connection.call(request, silence).await.ok()?;
        *kept = Some(connection);
        Some(reply)
    }
}

impl Connection {
    /// Here and below, `silence` limits each wait for the broker, and not their sum.
    pub async fn open(address: &str, silence: Duration) -> Result<Self> {
        let stream = within(silence, TcpStream::connect(address)).await?;
        stream.set_nodelay(true)?;
        let mut connection = Self { stream, versions: Vec::new(), requests: 0 };
        let reply = connection.exchange(&ApiVersionsRequest::default(), 0, silence).await?;
        connection.versions = reply.api_keys;
        Ok(connection)
    }

    pub async fn call<R: Request>(
        &mut self,
        request: &R,
        silence: Duration,
    ) -> Result<R::Response> {
        let theirs = self.versions.iter().find(|it| it.api_key == R::KEY);
        let newest = theirs.context("it does not take a request that we need")?.max_version;
        self.exchange(request, newest.min(R::VERSIONS.max).min(NEWEST_VERSION), silence).await
    }

    async fn exchange<R: Request>(
        &mut self,
        request: &R,
        version: i16,
        silence: Duration,
    ) -> Result<R::Response> {
        self.requests = self.requests.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.requests)
            .with_client_id(Some("tidewater".into()));
        let mut frame = BytesMut::zeroed(4);
        header.encode(&mut frame, R::header_version(version))?;
        request.encode(&mut frame, version)?;
        let length = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        while !frame.is_empty() {
            within(silence, self.stream.write_buf(&mut frame)).await?;
        }

        let mut reply = self.read_frame(silence).await?;
        let header = ResponseHeader::decode(&mut reply, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.requests, "it replied to another request");
        R::Response::decode(&mut reply, version)
    }

    async fn read_frame(&mut self, silence: Duration) -> Result<Bytes> {
        let length = within(silence, self.stream.read_u32()).await? as usize;
        // It grows with what arrives, since the length may come from something that is no broker.
        let mut frame = BytesMut::new().limit(length);
        while frame.has_remaining_mut() {
            let read = within(silence, self.stream.read_buf(&mut frame)).await?;
            ensure!(read > 0, "it closed the connection");
        }
        Ok(frame.into_inner().freeze())
    }
}

async fn within<T>(silence: Duration, step: impl Future<Output = io::Result<T>>) -> Result<T> {
    let done = timeout(silence, step).await.ok();
    Ok(done.with_context(|| format!("it was silent for {silence:?}"))??)
}
