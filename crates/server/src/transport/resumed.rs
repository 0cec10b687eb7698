//! The transport's part in stopping a process that is resumed from a snapshot, over real sockets.
//! When a connection may open is the ledger's decision, and is tested there and in the simulator.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tempfile::TempDir;
use tidewater_cluster::Lane;
use tidewater_ledger::{Hello, LogKey, NodeId};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::connect::Connection;
use super::fuzz::{form, insist};
use super::handshake::swap_hellos;
use super::tests::{MOMENT, address, listen, plain, ready, run};
use super::{HeldConnections, Identity, Inbox, Transport};
use crate::disk::{Disk, Owner};
use crate::metrics::{Metrics, Traffic};
use crate::strangers::StrangersRoom;
use crate::timings::PEER_SILENCE;
use crate::{Config, Job, Options, Server};

/// Where a hello that has a stamp keeps the first byte of its hash.
const STAMP_HASH: usize = 17;

/// An inbox that leaves it to the test to open each connection.
struct Gate {
    heard: mpsc::UnboundedSender<Bytes>,
    held: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Inbox for Gate {
    fn receive(&self, _: NodeId, _: Lane, message: Bytes) -> io::Result<()> {
        self.heard.send(message).map_err(io::Error::other)
    }

    fn hello(&self, _: NodeId) -> oneshot::Receiver<Hello> {
        ready(Hello::default())
    }

    fn connected(&self, _: NodeId, _: Hello, _: bool) -> oneshot::Receiver<()> {
        let (open, opened) = oneshot::channel();
        self.held.send(open).ok();
        opened
    }
}

async fn until(is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            sleep(MOMENT / 10).await;
        }
    };
    timeout(300 * MOMENT, wait).await.unwrap();
}

#[tokio::test]
async fn a_held_connection_carries_nothing_and_what_a_leader_queued_for_it_is_never_heard() {
    let ((first, at_first), (second, at_second)) = (listen().await, listen().await);
    let addresses = vec![address(at_first), address(at_second)];
    let node = |id| Transport::new(plain(id), addresses.clone(), Traffic::default());
    let ((heard, at_leader), (held, mut waiting)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let (leader, (stale, mut at_stale)) = (Arc::new(node(0)), run(node(1), second));
    tokio::spawn(super::run(
        leader.clone(),
        first,
        Arc::new(Gate { heard, held }),
        StrangersRoom::within(u64::MAX),
    ));

    let mut open = waiting.recv().await.unwrap();
    for lane in Lane::ALL.into_iter().cycle().take(30) {
        leader.send(NodeId(1), lane, "false".into());
        stale.send(NodeId(0), lane, "a vote".into());
        sleep(MOMENT).await;
    }
    assert!(at_leader.is_empty() && at_stale.is_empty());
    leader.send(NodeId(1), Lane::Control, "false".into());
    leader.drop_queued();
    // If this machine has stalled, the other end has given the connection up, and made another.
    while at_stale.is_empty() {
        leader.send(NodeId(1), Lane::Control, "as a follower".into());
        open.send(()).ok();
        open = timeout(MOMENT, waiting.recv()).await.ok().flatten().unwrap_or(oneshot::channel().0);
    }
    assert!(std::iter::from_fn(|| at_stale.try_recv().ok()).all(|it| it.2 == "as a follower"));
}

#[tokio::test]
async fn a_connection_may_be_held_for_longer_than_its_other_end_allows_a_silence() {
    for (holder, other) in [(0, 1), (1, 0)] {
        let ((first, at_first), (second, at_second)) = (listen().await, listen().await);
        let mut addresses = vec![address(at_first), address(at_second)];
        addresses.rotate_left(holder as usize);
        let node = |id| Transport::new(plain(id), addresses.clone(), Traffic::default());
        let ((heard, mut at_holder), (held, mut waiting)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (other, _received) = run(node(other), second);
        tokio::spawn(super::run(
            node(holder).into(),
            first,
            Arc::new(Gate { heard, held }),
            StrangersRoom::within(u64::MAX),
        ));

        // A stall of this machine may cost a connection, but not every one.
        let is_kept = async {
            loop {
                let open = waiting.recv().await.unwrap();
                sleep(2 * PEER_SILENCE).await;
                other.send(NodeId(holder), Lane::Control, "a vote".into());
                open.send(()).ok();
                if timeout(10 * MOMENT, at_holder.recv()).await.is_ok() {
                    break;
                }
            }
        };
        timeout(300 * MOMENT, is_kept).await.expect("every connection was given up");
    }
}

#[test]
fn the_word_to_open_one_connection_does_not_open_the_next() {
    let (mut held, (open, mut opened)) = (HeldConnections::default(), oneshot::channel());
    let replaced = held.add(NodeId(1), true, oneshot::channel().0);
    let latest = held.add(NodeId(1), true, open);
    held.open(replaced);
    assert!(opened.try_recv().is_err());
    held.open(latest);
    assert!(opened.try_recv().is_ok());
}

/// A cluster of two that has closed an epoch.
struct Pair {
    dir: TempDir,
    config: Config,
    servers: [Option<Server>; 2],
}

impl Pair {
    fn new() -> Pair {
        let dir = TempDir::new().unwrap();
        let config = Config::for_tests(2, dir.path());
        let mut pair = Pair { dir, config, servers: [None, None] };
        (0..2).for_each(|id| pair.start(id));
        form(&pair.config);
        insist(&pair.config, "POST /v1/epochs/0/close", "");
        pair
    }

    fn start(&mut self, id: u32) {
        let data = self.dir.path().join(id.to_string());
        let options = Options { id, data, threads: Some(1), memory: None, upgrades: false };
        let server = Server::start(&Job::new("idle", |_| {}), &self.config, &options);
        self.servers[id as usize] = Some(server.unwrap());
    }

    /// Stops node `id`, and connects to the other in its name. Returns the other's hello.
    async fn impersonate(&mut self, id: u32, hello: Hello) -> (Hello, Connection) {
        self.servers[id as usize] = None;
        let identity = Identity { fingerprint: self.config.peer_fingerprint("idle"), ..plain(id) };
        let at = |id: u32| &self.config.nodes[id as usize].peer;
        let listener = TcpListener::bind(at(id).to_string()).await.unwrap();
        loop {
            let connection = match id {
                0 => identity.accept(listener.accept().await.unwrap().0).await.map(|it| it.1),
                _ => identity.dial(NodeId(0), at(0), MOMENT).await,
            };
            if let Ok(mut it) = connection
                && let Ok(theirs) = swap_hellos(&mut it.reader, &mut it.writer, &hello).await
            {
                return (theirs, it);
            }
        }
    }

    async fn why_it_stops(&mut self, id: u32) -> String {
        let server = self.servers[id as usize].take().unwrap();
        until(|| server.has_stopped()).await;
        server.wait().unwrap_err().to_string()
    }
}

fn altered(hello: Hello, alter: impl FnOnce(&mut Vec<u8>)) -> Hello {
    let mut bytes = borsh::to_vec(&hello).unwrap();
    alter(&mut bytes);
    borsh::from_slice(&bytes).unwrap()
}

#[tokio::test]
async fn an_exposed_node_stops_and_its_next_start_is_as_a_lost_disk() {
    let mut pair = Pair::new();
    // Node 1 stays up while its connection is taken over, to learn what node 0 last heard from it.
    let subject = pair.servers[1].take();
    let identity = Identity { fingerprint: pair.config.peer_fingerprint("idle"), ..plain(1) };
    let mut it = identity.dial(NodeId(0), &pair.config.nodes[0].peer, MOMENT).await.unwrap();
    let truthful = swap_hellos(&mut it.reader, &mut it.writer, &Hello::default()).await.unwrap();
    pair.servers[1] = subject;

    let (_, mut connection) = pair.impersonate(0, truthful).await;
    let opens = connection.reader.read_u8().await;
    assert!(opens.is_ok(), "a process that has forgotten nothing is not accused");
    drop(connection);
    let (_, mut connection) =
        pair.impersonate(0, altered(truthful, |it| it[STAMP_HASH] ^= 1)).await;
    assert!(pair.why_it_stops(1).await.contains("gone back in time"));
    let said = connection.reader.read_u8().await;
    assert!(said.is_err(), "it is exposed before it is heard");

    let Pair { dir, config, .. } = pair;
    let owner = Owner {
        fingerprint: config.fingerprint("idle"),
        cluster: config.name,
        node: NodeId(1),
        ids: config.ids,
    };
    let opened = Disk::open(&dir.path().join("1"), &owner, &Metrics::new().syncs, |_, _| {});
    assert!(!opened.unwrap().1.log.contains_key(&LogKey(0)), "its identity has gone");
}

#[tokio::test]
async fn a_node_that_has_restarted_summarises_its_log_from_its_disk_at_its_first_connection() {
    let mut pair = Pair::new();
    pair.servers = [None, None];
    pair.start(1);
    let hello = borsh::to_vec(&pair.impersonate(0, Hello::default()).await.0).unwrap();
    let (has_stamp, hash_of_log) = (hello[0] != 0, hello.last_chunk::<8>().unwrap());
    assert!(!has_stamp && *hash_of_log != [0; 8]);
}

#[tokio::test]
async fn a_leader_gives_up_its_disk_to_a_restarted_peer_that_has_an_entry_which_it_forgot() {
    let mut pair = Pair::new();
    let status = insist(&pair.config, "GET /v1/status", "");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let leader = status["leader"].as_u64().unwrap() as u32;
    // The leader's own words, from the other node, and with another hash of the log.
    let (own, _) = pair.impersonate(1 - leader, Hello::default()).await;
    let forged = altered(own, |bytes| *bytes.last_mut().unwrap() ^= 1);
    let _connection = pair.impersonate(1 - leader, forged).await;
    assert!(pair.why_it_stops(leader).await.contains("rejoin as a lost disk"));
}
