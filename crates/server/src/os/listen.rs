//! Listening sockets.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::config::Address;
use crate::timings::ACCEPT_RETRY;

/// Listens on a loopback address as it is, and for any other on every interface: the name by which
/// others know a machine is often not one that it can bind.
pub(crate) fn bind(address: &Address) -> Result<std::net::TcpListener> {
    let ip = match address.host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if address.is_loopback() => Ipv4Addr::LOCALHOST.into(),
        // A name may have addresses of either family.
        Err(_) if Socket::new(Domain::IPV6, Type::STREAM, None).is_ok() => {
            Ipv6Addr::UNSPECIFIED.into()
        }
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    let local = SocketAddr::new(ip, address.port);
    let listen = || -> std::io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(local), Type::STREAM, None)?;
        if local.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&local.into())?;
        socket.listen(4096)?;
        Ok(socket)
    };
    let advice = "stop whatever uses that port, or change it in cluster.toml";
    Ok(listen().with_context(|| format!("cannot listen on {local} ({advice})"))?.into())
}

/// The next connection. Failures, such as running out of descriptors, are waited out.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) => return (stream, (from.ip().to_canonical(), from.port()).into()),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}
