//! Clients' connections: bounded in number and in idleness, and drained when the node stops.
//!
//! A new connection is always accepted, and evicts another if there are too many. It counts as
//! *anonymous* until it makes a request that its token allows, and as *authorized* from then on.
//! Each kind evicts only its own, so no number of callers without a token can close a connection
//! that has shown one. Each kind also shares a part of the node's memory, in which a connection counts
//! for more as it carries more. That of the anonymous is [small](StrangersRoom).
//!
//! A connection's buffers grow with its longest request, and never shrink. The authorized share a room
//! for that growth. One that does not fit is closed as soon as no request of its is being handled.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::api::Api;
use super::metered::{Metered, Traffic};
use super::outbox::{Emptying, Outbox};
use crate::capacity::{Capacity, Holder, Lease};
use crate::gateway::Limits;
use crate::os::{self, ConnectionLimits};
use crate::security::{Stream, Tls};
use crate::strangers::StrangersRoom;
use crate::timings::{CLIENT_IDLE, DRAIN};

/// Bounds a request's head, and what is buffered for each connection.
const BUFFER_BYTES: usize = 128 << 10;
/// A request of this size, or one record of TLS, fits in the buffers that any connection may have.
const USUAL_REQUEST_BYTES: usize = 20 << 10;
/// What a connection takes with a short request in hand, such as a subscription.
const OPEN_BYTES: usize = 38 << 10;

/// The connection that a request came by. Every request has it among its extensions.
pub(super) struct Connection {
    /// Evicting any lease that is taken for this holder closes the connection.
    pub(super) holder: Holder,
    place: Mutex<Place>,
    buffers: Mutex<Buffers>,
}

struct Buffers {
    lease: Lease,
    /// The longest request for which they have room.
    covered: usize,
    /// What has been read since the last reply was made.
    read: usize,
    /// A handler counts what it reads against a room of its own.
    is_handling: bool,
}

impl Buffers {
    /// Takes room for what has been read, and says whether there was any. Buffers grow by doubling.
    fn cover(&mut self) -> bool {
        let more = self.read.min(BUFFER_BYTES).saturating_sub(self.covered);
        let fits = more == 0 || self.lease.grow(2 * more);
        self.covered += if fits { more } else { 0 };
        fits
    }
}

enum Place {
    Anonymous { lease: Lease, carried: usize, places: Arc<Places> },
    Authorized { lease: Lease, charged: usize },
}

/// Both capacities are in bytes.
struct Places {
    anonymous: Capacity,
    authorized: Capacity,
    room: StrangersRoom,
    most_anonymous: usize,
    /// The least that an authorized connection counts for, which bounds their number.
    least_charge: usize,
}

impl Places {
    fn charge(&self, carried: usize) -> usize {
        self.room.charge(carried, self.most_anonymous)
    }
}

impl Place {
    /// Has an authorized connection count for a request of so many `bytes`, if that is its longest.
    fn widen(&mut self, bytes: usize) {
        if let Place::Authorized { lease, charged } = self {
            let more = (OPEN_BYTES + 2 * bytes).saturating_sub(*charged);
            *charged += if more > 0 && lease.grow(more) { more } else { 0 };
        }
    }
}

impl Connection {
    fn admit(from: IpAddr, places: Arc<Places>, limits: &Limits) -> Option<Connection> {
        let holder = Holder::at(from);
        let lease = places.anonymous.take(&holder, places.charge(0))?;
        let buffers = Buffers {
            lease: limits.buffers(&holder),
            covered: USUAL_REQUEST_BYTES,
            read: 0,
            is_handling: false,
        };
        Some(Connection {
            holder,
            buffers: Mutex::new(buffers),
            place: Mutex::new(Place::Anonymous { lease, carried: 0, places }),
        })
    }

    /// Fails if there is no room for this traffic.
    fn note_traffic(&self, traffic: Traffic) -> io::Result<()> {
        let (mut place, mut buffers) = (self.place.lock(), self.buffers.lock());
        if let Traffic::Read(bytes) = traffic {
            buffers.read = buffers.read.saturating_add(bytes);
        }
        let fits = match (&mut *place, traffic) {
            (
                Place::Anonymous { lease, carried, places },
                Traffic::Read(bytes) | Traffic::Written(bytes),
            ) => {
                let before = places.charge(*carried);
                *carried = carried.saturating_add(bytes);
                lease.grow(places.charge(*carried) - before)
            }
            (Place::Authorized { .. }, Traffic::Read(_)) => buffers.is_handling || buffers.cover(),
            (Place::Authorized { .. }, Traffic::Written(_)) => true,
        };
        fits.then_some(()).ok_or_else(|| io::Error::other("connections have no more room"))
    }

    /// Notes that a reply has been made, and says whether the connection may stay open after it. One whose
    /// token is no longer valid gives up its place among the authorized.
    pub(super) fn note_reply(&self, status: StatusCode) -> bool {
        let (mut place, mut buffers) = (self.place.lock(), self.buffers.lock());
        place.widen(buffers.read.min(USUAL_REQUEST_BYTES));
        let may_stay = matches!(*place, Place::Anonymous { .. })
            || (status != StatusCode::UNAUTHORIZED && buffers.cover());
        (buffers.read, buffers.is_handling) = (0, false);
        may_stay
    }

    /// Notes a request that needed a role, and had it.
    pub(super) fn note_authorized_request(&self) {
        let (mut place, mut buffers) = (self.place.lock(), self.buffers.lock());
        buffers.is_handling = true;
        match &*place {
            Place::Authorized { lease, .. } => lease.renew(),
            Place::Anonymous { places, .. } => {
                let charged = places.least_charge;
                if let Some(lease) = places.authorized.take(&self.holder, charged) {
                    *place = Place::Authorized { lease, charged };
                }
            }
        }
        // The head is held for as long as the request waits.
        place.widen(buffers.read.min(BUFFER_BYTES));
    }
}

/// Serves clients until the node is told to stop, and its requests have finished.
pub(super) async fn serve(listener: TcpListener, tls: Option<Tls>, router: Router, api: Arc<Api>) {
    let limits = ConnectionLimits::of_this_process();
    let authorized_bytes = api.gateway.limits.connection_bytes;
    let places = Arc::new(Places {
        anonymous: Capacity::new(api.strangers_room.bytes(), Duration::ZERO),
        authorized: Capacity::new(authorized_bytes, Duration::ZERO),
        room: api.strangers_room,
        most_anonymous: limits.anonymous,
        least_charge: authorized_bytes / limits.authorized,
    });
    let most_sockets = limits.anonymous + limits.authorized + ConnectionLimits::CLOSING;
    let sockets = Arc::new(Semaphore::new(most_sockets));
    let accept = async {
        while let Ok(permit) = sockets.clone().acquire_owned().await {
            let (socket, from) = os::accept(&listener).await;
            let Some(connection) =
                Connection::admit(from.ip(), places.clone(), &api.gateway.limits)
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
    let metered = connection.clone();
    let socket = Metered { socket, meter: move |traffic| metered.note_traffic(traffic) };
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
    let outbox = Outbox::default();
    let stream = Emptying { stream, outbox: outbox.clone() };
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(connection.clone());
        let reply = router.call(request).map(|Ok(reply)| reply);
        outbox.clone().send(reply).map(Ok::<_, Infallible>)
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
        () = outbox.reader_refused() => anyhow::bail!("its token is no longer in force"),
        () = stopping(api) => exchange.as_mut().graceful_shutdown(),
    }
    Ok(exchange.await?)
}

async fn stopping(api: &Api) {
    api.stopping.clone().wait_for(|&stopping| stopping).await.ok();
}
