//! Sockets that listen, and those that call peers.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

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
        avoid_bbr(&socket);
        socket.bind(&local.into())?;
        socket.listen(4096)?;
        Ok(socket)
    };
    let advice = "stop whatever uses that port, or change it in cluster.toml";
    Ok(listen().with_context(|| format!("cannot listen on {local} ({advice})"))?.into())
}

/// Connects to the first of `addresses` that answers.
pub(crate) async fn connect(addresses: &[SocketAddr]) -> std::io::Result<TcpStream> {
    let call = async |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        avoid_bbr(&SockRef::from(&socket));
        socket.connect(address).await
    };
    let mut outcome = Err(std::io::Error::other("its name has no address"));
    for &address in addresses {
        outcome = call(address).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// BBR spaces packets out by the rate that it has measured, and a connection that carries a short burst
/// each second shows it a low one. This is only a hint, and a process without privileges may get Reno.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
fn avoid_bbr(socket: &Socket) {
    #[cfg(target_os = "linux")]
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno")).ok();
    }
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
