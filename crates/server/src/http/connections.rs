//! Clients' connections: bounded in number and in idleness, and drained when the node stops.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Api;
use crate::limits::{IDLE, MAX_CONNECTIONS};
use crate::listen;
use crate::security::{Stream, Tls};

const HANDSHAKE: Duration = Duration::from_secs(5);
/// How long the requests in hand may take once the node has been told to stop.
const DRAIN: Duration = Duration::from_secs(3);
/// Bounds a request's head, and what is buffered for each connection.
const BUFFER_BYTES: usize = 128 << 10;

/// Serves clients until the node is told to stop, and its requests have finished.
pub(crate) async fn serve(listener: TcpListener, tls: Option<Tls>, api: Arc<Api>) {
    let (router, places) = (api.router(), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    let accept = async {
        while let Ok(place) = places.clone().acquire_owned().await {
            let (socket, _) = listen::accept(&listener).await;
            let (tls, router, api) = (tls.clone(), router.clone(), api.clone());
            tokio::spawn(async move {
                if let Err(error) = serve_socket(socket, tls, router, &api).await {
                    tracing::debug!(%error, "a client's connection failed");
                }
                drop(place);
            });
        }
    };
    tokio::select! {
        () = accept => {}
        () = stopping(&api) => tracing::info!("stopping"),
    }
    drop(listener);
    timeout(DRAIN, places.acquire_many(MAX_CONNECTIONS as u32)).await.ok();
}

async fn serve_socket(
    socket: TcpStream,
    tls: Option<Tls>,
    router: Router,
    api: &Api,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    // Ends a connection whose client has vanished, or has stopped reading.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(IDLE))?;
    match tls {
        Some(tls) => {
            speak(timeout(HANDSHAKE, tls.accept_client(socket)).await??, router, api).await
        }
        None => speak(socket, router, api).await,
    }
}

async fn speak(stream: impl Stream, router: Router, api: &Api) -> anyhow::Result<()> {
    let mut connection = std::pin::pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
    );
    tokio::select! {
        result = connection.as_mut() => return Ok(result?),
        () = stopping(api) => connection.as_mut().graceful_shutdown(),
    }
    Ok(connection.await?)
}

async fn stopping(api: &Api) {
    api.stopping.clone().wait_for(|&stopping| stopping).await.ok();
}
