//! Clients' connections: bounded in number and in idleness, and drained when the node stops.
//!
//! A new connection is always accepted, and evicts another if there are too many. It counts as
//! *anonymous* until it makes a request that its token allows, and as *authorized* from then on.
//! Each kind evicts only its own, so no number of callers without a token can close a connection
//! that has shown one.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::api::Api;
use crate::capacity::{Capacity, Holder, Lease};
use crate::os::{self, ConnectionLimits};
use crate::security::{Stream, Tls};
use crate::timings::{CLIENT_IDLE, DRAIN};

/// Bounds a request's head, and what is buffered for each connection.
const BUFFER_BYTES: usize = 128 << 10;

/// The connection that a request came by. Every request has it among its extensions.
pub(super) struct Connection {
    /// Evicting any lease that is taken for this holder closes the connection.
    pub(super) holder: Holder,
    place: Mutex<Place>,
}

enum Place {
    Anonymous { _lease: Lease, authorized: Arc<Capacity> },
    Authorized(Lease),
}

impl Connection {
    fn admit(from: IpAddr, anonymous: &Capacity, authorized: Arc<Capacity>) -> Option<Connection> {
        let holder = Holder::at(from);
        let place = Place::Anonymous { _lease: anonymous.take(&holder, 1)?, authorized };
        Some(Connection { holder, place: Mutex::new(place) })
    }

    /// Notes a request that needed a role, and had it.
    pub(super) fn note_authorized_request(&self) {
        let mut place = self.place.lock();
        match &*place {
            Place::Authorized(lease) => lease.renew(),
            Place::Anonymous { authorized, .. } => {
                if let Some(lease) = authorized.take(&self.holder, 1) {
                    *place = Place::Authorized(lease);
                }
            }
        }
    }
}

/// Serves clients until the node is told to stop, and its requests have finished.
pub(super) async fn serve(listener: TcpListener, tls: Option<Tls>, router: Router, api: Arc<Api>) {
    let limits = ConnectionLimits::of_this_process();
    let anonymous = Capacity::new(limits.anonymous, Duration::ZERO);
    let authorized = Arc::new(Capacity::new(limits.authorized, Duration::ZERO));
    let most_sockets = limits.anonymous + limits.authorized + ConnectionLimits::CLOSING;
    let sockets = Arc::new(Semaphore::new(most_sockets));
    let accept = async {
        while let Ok(permit) = sockets.clone().acquire_owned().await {
            let (socket, from) = os::accept(&listener).await;
            let Some(connection) = Connection::admit(from.ip(), &anonymous, authorized.clone())
            else {
                continue;
            };
            let (tls, router, api) = (tls.clone(), router.clone(), api.clone());
            tokio::spawn(async move {
                let holder = connection.holder.clone();
                let serving = serve_socket(socket, Arc::new(connection), tls, router, &api);
                match holder.unless_evicted(serving).await {
                    Some(Ok(())) => {}
                    Some(Err(error)) => tracing::debug!(%error, "a client's connection failed"),
                    None => tracing::debug!(%from, "closed a client's connection to make room"),
                }
                drop(permit);
            });
        }
    };
    tokio::select! {
        () = accept => {}
        () = stopping(&api) => tracing::info!("stopping"),
    }
    drop(listener);
    timeout(DRAIN, sockets.acquire_many(most_sockets as u32)).await.ok();
}

async fn serve_socket(
    socket: TcpStream,
    connection: Arc<Connection>,
    tls: Option<Tls>,
    router: Router,
    api: &Api,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    // Ends a connection whose client has vanished, or has stopped reading.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(CLIENT_IDLE))?;
    match tls {
        Some(tls) => {
            let stream = timeout(CLIENT_IDLE, tls.accept_client(socket)).await??;
            speak(stream, connection, router, api).await
        }
        None => speak(socket, connection, router, api).await,
    }
}

async fn speak(
    stream: impl Stream,
    connection: Arc<Connection>,
    router: Router,
    api: &Api,
) -> anyhow::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(connection.clone());
        router.call(request)
    });
    let mut exchange = std::pin::pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_IDLE)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        result = exchange.as_mut() => return Ok(result?),
        () = stopping(api) => exchange.as_mut().graceful_shutdown(),
    }
    Ok(exchange.await?)
}

async fn stopping(api: &Api) {
    api.stopping.clone().wait_for(|&stopping| stopping).await.ok();
}
