//! Dialling and accepting one connection.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_ledger::{NodeId, latest_format};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{interval, timeout};

use super::handshake::{Greeting, refusal};
use super::names::look_up;
use crate::Address;
use crate::os::PacketCounter;
use crate::security::{Stream, Tls};
use crate::timings::CONNECT_TIMEOUT;

/// The two directions of a connection that has passed its handshake.
pub(super) struct Connection {
    pub(super) reader: Box<dyn AsyncRead + Send + Unpin>,
    pub(super) writer: Box<dyn AsyncWrite + Send + Unpin>,
    pub(super) packets: PacketCounter,
}

/// What a node proves about itself to its peers, and demands of them.
pub(crate) struct Identity {
    pub(crate) node: NodeId,
    pub(crate) fingerprint: u64,
    pub(crate) tls: Option<Tls>,
    /// The cluster's format, as far as this node has applied the log.
    pub(crate) format: AtomicU32,
}

impl Identity {
    pub(super) async fn dial(
        &self,
        peer: NodeId,
        address: &Address,
        again: Duration,
    ) -> io::Result<Connection> {
        let found = look_up(address.clone()).await?;
        let socket = timeout(CONNECT_TIMEOUT, reach(&found, again)).await??;
        tune(&socket)?;
        let handshake = async {
            let packets = PacketCounter::of(&socket);
            match &self.tls {
                Some(tls) => {
                    Ok(secure(self.greet(peer, tls.connect(peer, socket).await?).await?, packets))
                }
                None => Ok(plain(self.greet(peer, socket).await?)),
            }
        };
        timeout(CONNECT_TIMEOUT, handshake).await?
    }

    pub(super) async fn accept(&self, mut socket: TcpStream) -> io::Result<(NodeId, Connection)> {
        tune(&socket)?;
        let handshake = async {
            let Some(tls) = &self.tls else {
                return Ok((self.answer(&mut socket).await?, plain(socket)));
            };
            let packets = PacketCounter::of(&socket);
            let mut stream = tls.accept_peer(socket).await?;
            let peer = self.answer(&mut stream).await?;
            if !Tls::is_from(&stream, peer) {
                return Err(refusal("its certificate is another node's"));
            }
            Ok((peer, secure(stream, packets)))
        };
        timeout(CONNECT_TIMEOUT, handshake).await?
    }

    fn greeting(&self, peer: NodeId) -> Greeting {
        let formats = self.format.load(Ordering::Relaxed)..=latest_format();
        Greeting::new(formats, self.fingerprint, self.node, peer)
    }

    async fn greet<S: Stream>(&self, peer: NodeId, mut stream: S) -> io::Result<S> {
        let ours = self.greeting(peer);
        ours.write(&mut stream).await?;
        ours.check(&Greeting::read(&mut stream).await?)?;
        Ok(stream)
    }

    /// Replies even to a greeting that it refuses, so that both ends can log why.
    async fn answer(&self, stream: &mut impl Stream) -> io::Result<NodeId> {
        let theirs = Greeting::read(stream).await?;
        let ours = self.greeting(theirs.from);
        ours.write(stream).await?;
        ours.check(&theirs)?;
        Ok(theirs.from)
    }
}

/// While nothing answers, a fresh attempt joins the earlier ones each `again`. Left to itself, TCP
/// would repeat a lost SYN only after one second, then after longer.
async fn reach(found: &[SocketAddr], again: Duration) -> io::Result<TcpStream> {
    let (mut attempts, mut tick) = (FuturesUnordered::new(), interval(again));
    loop {
        tokio::select! {
            _ = tick.tick() => attempts.push(TcpStream::connect(found)),
            Some(outcome) = attempts.next() => return outcome,
        }
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    // Bytes queued in the kernel cannot be overtaken, so keep few there that are not yet on the wire.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(128 << 10)?;
    socket.set_nodelay(true)
}

/// Unlike those of a TLS stream, a socket's two directions need no lock between them.
fn plain(socket: TcpStream) -> Connection {
    let packets = PacketCounter::of(&socket);
    let (reader, writer) = socket.into_split();
    Connection { reader: Box::new(reader), writer: Box::new(writer), packets }
}

fn secure(stream: impl Stream, packets: PacketCounter) -> Connection {
    let (reader, writer) = tokio::io::split(stream);
    Connection { reader: Box::new(reader), writer: Box::new(writer), packets }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::threads::runtime_without_threads;

    #[test]
    fn a_call_by_name_merely_fails_while_no_thread_can_be_started() {
        let address = Address { host: "localhost".into(), port: 1 };
        let call = look_up(address);
        let error = runtime_without_threads().block_on(call).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::Other);
    }
}
