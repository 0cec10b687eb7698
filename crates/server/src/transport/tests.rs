//! The transport over real sockets, with and without TLS.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tidewater_ledger::Hello;
use tidewater_ledger::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::frame::MAX_LANE_BYTES;
use super::handshake::is_refusal;
use super::peers::Upkeep;
use super::{Identity, Inbox, Transport};
use crate::Address;
use crate::Config;
use crate::metrics::Traffic;
use crate::security::Tls;
use crate::strangers::StrangersRoom;
use tidewater_cluster::Lane;

pub(super) const MOMENT: Duration = Duration::from_millis(100);

pub(super) type Received = mpsc::UnboundedReceiver<(NodeId, Lane, Bytes)>;

impl Inbox for mpsc::UnboundedSender<(NodeId, Lane, Bytes)> {
    fn receive(&self, from: NodeId, lane: Lane, message: Bytes) -> io::Result<()> {
        self.send((from, lane, message)).map_err(io::Error::other)
    }

    fn hello(&self, _: NodeId) -> oneshot::Receiver<Hello> {
        ready(Hello::default())
    }

    fn connected(&self, _: NodeId, _: Hello, _: bool) -> oneshot::Receiver<()> {
        ready(())
    }
}

pub(super) fn ready<T>(value: T) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    sender.send(value).ok();
    receiver
}

pub(super) fn address(socket: SocketAddr) -> Address {
    socket.to_string().parse().unwrap()
}

fn nowhere() -> SocketAddr {
    "127.0.0.1:1".parse().unwrap()
}

pub(super) async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = listener.local_addr().unwrap();
    (listener, socket)
}

pub(super) fn plain(node: u32) -> Identity {
    Identity { node: NodeId(node), fingerprint: 7, tls: None, format: 0.into() }
}

/// Claims to be `node`, with the key of `holder`.
fn certified(dir: &Path, node: u32, holder: u32) -> Identity {
    Identity { tls: Some(Tls::load(dir, NodeId(holder)).unwrap()), ..plain(node) }
}

fn authority() -> TempDir {
    let dir = TempDir::new().unwrap();
    crate::secure(&mut Config::for_tests(3, dir.path())).unwrap();
    dir
}

/// Starts a node of a pair, which looks for the other at `other`.
fn start(
    identity: Identity,
    listener: TcpListener,
    other: SocketAddr,
) -> (Arc<Transport>, Received) {
    run(Transport::new(identity, vec![address(other); 2], Traffic::default()), listener)
}

pub(super) fn run(transport: Transport, listener: TcpListener) -> (Arc<Transport>, Received) {
    let transport = Arc::new(transport);
    let (inbox, received) = mpsc::unbounded_channel();
    tokio::spawn(super::run(
        transport.clone(),
        listener,
        Arc::new(inbox),
        StrangersRoom::within(u64::MAX),
    ));
    (transport, received)
}

/// Sends until something arrives, as the layers above do.
pub(super) async fn get_through(
    from: &Transport,
    to: u32,
    received: &mut Received,
    text: &'static str,
) {
    for _ in 0..600 {
        from.send(NodeId(to), Lane::Control, text.into());
        while let Ok(Some((.., message))) =
            timeout(Duration::from_millis(50), received.recv()).await
        {
            if message == text {
                return;
            }
        }
    }
    panic!("`{text}` never arrived");
}

/// Whether each end accepts the other.
async fn shake_hands(dialler: Identity, acceptor: Identity) -> (io::Result<()>, io::Result<()>) {
    let (listener, socket) = listen().await;
    let (accept, address) =
        (async { acceptor.accept(listener.accept().await?.0).await }, address(socket));
    let (dialled, accepted) = tokio::join!(dialler.dial(NodeId(1), &address, MOMENT), accept);
    (dialled.map(drop), accepted.map(drop))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_arrives_whole_and_an_urgent_message_overtakes_it() {
    let dir = authority();
    let secured = [certified(dir.path(), 0, 0), certified(dir.path(), 1, 1)];
    for [first, second] in [[plain(0), plain(1)], secured] {
        let (listener, socket) = listen().await;
        let (sender, _replies) = start(first, listener, nowhere());
        let (_receiver, mut received) = start(second, listen().await.0, socket);
        get_through(&sender, 1, &mut received, "hello").await;

        let block: Bytes = (0..16_000_001u32).map(|at| (at % 251) as u8).collect();
        (0..4).for_each(|_| sender.queue(NodeId(1), Lane::Bulk, block.clone()));
        sender.send(NodeId(1), Lane::Dataflow, "urgent".into());
        let mut order = Vec::new();
        while order.len() < 5 {
            let (from, lane, message) = received.recv().await.unwrap();
            assert!(from == NodeId(0) && (lane != Lane::Bulk || message == block));
            order.extend((lane != Lane::Control).then_some(lane));
        }
        assert_ne!(order.last(), Some(&Lane::Dataflow));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_that_is_longer_than_a_lane_arrives_whole() {
    let (listener, socket) = listen().await;
    let (sender, _replies) = start(plain(0), listener, nowhere());
    let (_receiver, mut received) = start(plain(1), listen().await.0, socket);
    let long = Bytes::from(vec![0; MAX_LANE_BYTES + 1]);
    // A stall of this machine may cost a connection, but not every one.
    for _ in 0..5 {
        get_through(&sender, 1, &mut received, "hello").await;
        sender.send(NodeId(1), Lane::Dataflow, long.clone());
        let mut has_come = false;
        loop {
            sender.send(NodeId(1), Lane::Dataflow, "a probe".into());
            match timeout(MOMENT, received.recv()).await {
                Ok(Some((.., message))) if message == "a probe" => break,
                Ok(Some((.., message))) => has_come |= message == long,
                _ => {}
            }
        }
        if has_come {
            return;
        }
    }
    panic!("it never arrived");
}

/// An inbox that gets the first bytes of unfinished messages too, as if they were a lane's.
struct Impatient(mpsc::UnboundedSender<(NodeId, Lane, Bytes)>);

impl Inbox for Impatient {
    fn receive(&self, from: NodeId, lane: Lane, message: Bytes) -> io::Result<()> {
        self.0.receive(from, lane, message)
    }

    fn arriving(&self, from: NodeId, start: &[u8]) {
        self.0.receive(from, Lane::Bulk, Bytes::copy_from_slice(&start[..5])).ok();
    }

    fn hello(&self, peer: NodeId) -> oneshot::Receiver<Hello> {
        self.0.hello(peer)
    }

    fn connected(&self, _: NodeId, _: Hello, _: bool) -> oneshot::Receiver<()> {
        ready(())
    }
}

#[tokio::test]
async fn a_long_bulk_message_is_seen_coming() {
    let ((listener, socket), (inbox, mut received)) = (listen().await, mpsc::unbounded_channel());
    let (sender, _replies) = start(plain(0), listener, nowhere());
    let receiver = Transport::new(plain(1), vec![address(socket); 2], Traffic::default());
    tokio::spawn(super::run(
        receiver.into(),
        listen().await.0,
        Arc::new(Impatient(inbox)),
        StrangersRoom::within(u64::MAX),
    ));
    let long = Bytes::from([&b"start"[..], &[0; 1 << 20]].concat());
    let is_seen = async {
        while !std::iter::from_fn(|| received.try_recv().ok()).any(|it| it.2 == "start") {
            sender.send(NodeId(1), Lane::Bulk, long.clone());
            sleep(MOMENT).await;
        }
    };
    timeout(600 * MOMENT, is_seen).await.expect("only whole messages were seen");
}

/// An inbox that gets word of a link that is backed up, and no messages.
struct Watchful(mpsc::UnboundedSender<NodeId>);

impl Inbox for Watchful {
    fn receive(&self, _: NodeId, _: Lane, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    fn backed_up(&self, peer: NodeId) {
        self.0.send(peer).ok();
    }

    fn hello(&self, _: NodeId) -> oneshot::Receiver<Hello> {
        ready(Hello::default())
    }

    fn connected(&self, _: NodeId, _: Hello, _: bool) -> oneshot::Receiver<()> {
        ready(())
    }
}

#[tokio::test]
async fn both_ends_of_a_link_that_is_backed_up_are_told_so() {
    let ((listener, socket), (proxy, proxied)) = (listen().await, listen().await);
    tokio::spawn(async move {
        loop {
            let (mut near_in, mut near_out) = proxy.accept().await.unwrap().0.into_split();
            let (far_in, mut far_out) = TcpStream::connect(socket).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut near_in, &mut far_out).await });
            tokio::spawn(async move {
                let mut trickle = far_in.take(1 << 10);
                while tokio::io::copy(&mut trickle, &mut near_out).await.is_ok_and(|it| it > 0) {
                    sleep(MOMENT).await;
                    trickle.set_limit(1 << 10);
                }
            });
        }
    });
    let (inbox, mut told) = mpsc::unbounded_channel();
    let start = |node, listener, other| {
        let transport = Transport::new(plain(node), vec![address(other); 2], Traffic::default());
        let (transport, inbox) = (Arc::new(transport), Arc::new(Watchful(inbox.clone())));
        let room = StrangersRoom::within(u64::MAX);
        tokio::spawn(super::run(transport.clone(), listener, inbox, room));
        transport
    };
    let (sender, _receiver) = (start(0, listener, nowhere()), start(1, listen().await.0, proxied));
    let are_told = async {
        let mut peers = BTreeSet::new();
        while peers.len() < 2 {
            sender.send(NodeId(1), Lane::Payload, vec![0; 16 << 10].into());
            sleep(MOMENT).await;
            peers.extend(std::iter::from_fn(|| told.try_recv().ok()));
        }
    };
    timeout(600 * MOMENT, are_told).await.expect("one end saw no queue");
}

#[tokio::test]
async fn a_connection_that_goes_silent_is_replaced() {
    let ((listener, socket), (proxy, proxied)) = (listen().await, listen().await);
    let swallow = Arc::new(AtomicBool::new(false));
    let swallowing = swallow.clone();
    tokio::spawn(async move {
        loop {
            let (mut near, _) = proxy.accept().await.unwrap();
            let (mut far, swallow) =
                (TcpStream::connect(socket).await.unwrap(), swallowing.clone());
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                    () = async { while !swallow.swap(false, SeqCst) { sleep(MOMENT).await } } => {}
                }
                // Both sockets stay open, so neither node is told.
                std::future::pending::<()>().await;
            });
        }
    });
    let (first, mut at_first) = start(plain(0), listener, nowhere());
    let (second, mut at_second) = start(plain(1), listen().await.0, proxied);
    get_through(&second, 0, &mut at_first, "before").await;

    swallow.store(true, SeqCst);
    while swallow.load(SeqCst) {
        sleep(MOMENT).await;
    }
    get_through(&first, 1, &mut at_second, "after").await;
}

#[tokio::test]
async fn nodes_of_different_clusters_tell_each_other_so() {
    let (dialled, accepted) = shake_hands(Identity { fingerprint: 8, ..plain(0) }, plain(1)).await;
    for error in [dialled.unwrap_err(), accepted.unwrap_err()] {
        assert!(
            is_refusal(&error) && error.to_string().contains("another cluster.toml"),
            "{error}"
        );
    }
    let (dialled, _) = shake_hands(plain(0), plain(2)).await;
    assert!(dialled.unwrap_err().to_string().contains("it is node 2"));
}

#[tokio::test]
async fn a_node_without_its_own_certificate_is_turned_away() {
    let (ours, theirs) = (authority(), authority());
    let (ours, theirs) = (ours.path(), theirs.path());
    let (dialled, accepted) = shake_hands(certified(ours, 0, 0), certified(ours, 1, 1)).await;
    assert!(dialled.is_ok() && accepted.is_ok());

    // The foreign node trusts our authority, so it is we who must refuse.
    std::fs::copy(ours.join("ca.pem"), theirs.join("ca.pem")).unwrap();
    for impostor in [plain(0), certified(theirs, 0, 0), certified(ours, 0, 2)] {
        assert!(shake_hands(impostor, certified(ours, 1, 1)).await.1.is_err());
    }
    for impostor in [plain(1), certified(theirs, 1, 1), certified(ours, 1, 2)] {
        assert!(shake_hands(certified(ours, 0, 0), impostor).await.0.is_err());
    }
}

#[tokio::test]
async fn a_foreign_node_does_not_disturb_a_connection() {
    let (listener, socket) = listen().await;
    let (first, _replies) = start(plain(0), listener, nowhere());
    let (_second, mut received) = start(plain(1), listen().await.0, socket);
    get_through(&first, 1, &mut received, "before").await;
    TcpStream::connect(socket).await.unwrap().write_all(&[0xAB; 99]).await.unwrap();
    plain(9999).dial(NodeId(0), &address(socket), MOMENT).await.ok();
    get_through(&first, 1, &mut received, "after").await;
}

#[tokio::test]
async fn a_node_that_is_not_listed_can_call_and_be_answered() {
    for nodes in [3, 2 * tidewater_ledger::Topology::MESH_UP_TO as usize] {
        let (listener, socket) = listen().await;
        let (old, _replies) = start(plain(0), listener, nowhere());
        let mut addresses = vec![address(nowhere()); nodes];
        addresses[0] = address(socket);
        let new = Transport::new(plain(2), addresses, Traffic::default()).with_initial_nodes(2);
        let (_new, mut received) = run(new, listen().await.0);
        get_through(&old, 2, &mut received, "welcome").await;
    }
}

/// It may never call, as when its addition has been called off.
#[test]
fn but_until_it_calls_no_message_waits_for_it() {
    let transport = Transport::new(plain(0), vec![address(nowhere()); 2], Traffic::default());
    let waits = |peer: usize| {
        let message = ["ping".into(), Bytes::new()];
        transport.peers[peer].queue(Lane::Control, message, &Default::default())
    };
    assert_eq!([1, 2].map(waits), [Some(1), None]);
}

#[tokio::test]
async fn in_a_large_cluster_either_end_connects_on_demand_and_keeps_its_first_message() {
    for (from, to) in [(0, 1), (1, 0)] {
        let ((first, at_first), (second, at_second)) = (listen().await, listen().await);
        let mut nodes = [(0, first), (1, second)].map(|(id, listener)| {
            let addresses = vec![address(at_first), address(at_second)];
            let upkeep = Upkeep { close_idle_after: Some(10 * MOMENT), ..Upkeep::for_nodes(1000) };
            let transport = Transport::new(plain(id), addresses, Traffic::default());
            run(Transport { upkeep, ..transport }, listener)
        });
        sleep(MOMENT).await;
        for text in ["first", "after closing"] {
            assert!(nodes.iter().all(|(transport, _)| transport.connected_peers() == 0));
            nodes[from].0.send(NodeId(to as u32), Lane::Control, text.into());
            assert_eq!(timeout(300 * MOMENT, nodes[to].1.recv()).await.unwrap().unwrap().2, text);
            while nodes.iter().any(|(transport, _)| transport.connected_peers() > 0) {
                sleep(MOMENT).await;
            }
        }
        let lost = nodes.map(|(transport, _)| transport.traffic.disconnections.get());
        assert_eq!(lost, [0, 0], "an idle connection is closed, not lost");
    }
}
