//! A process that is resumed from a snapshot, among peers of which only one can tell.

use std::net::SocketAddr;
use std::sync::Arc;

use tempfile::TempDir;
use tidewater_ledger::{NodeId, Testimony};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::connect::Connection;
use super::frame::Deframer;
use super::recall::{self, Stamp};
use super::tests::{GONE_BACK, MOMENT, Received, address, get_through, listen, plain, run};
use super::{Identity, Transport};
use crate::metrics::Traffic;
use crate::{Config, Job, Options, Server};
use tidewater_cluster::Lane;

const LAGGARD: NodeId = NodeId(0);
const WITNESS: NodeId = NodeId(1);
const SUBJECT: NodeId = NodeId(2);

/// Plays a node that is called, and recalls `heard` of its caller.
async fn take_call(identity: &Identity, listener: &TcpListener, heard: Stamp) -> Connection {
    loop {
        let (socket, _) = listener.accept().await.unwrap();
        if let Ok((_, mut connection)) = identity.accept(socket).await
            && recall::exchange(&mut connection, (heard, Testimony::default())).await.is_ok()
        {
            return connection;
        }
    }
}

/// The subject has talked with the laggard, and then lost its connection. The witness is silent.
struct Scene {
    subject: Arc<Transport>,
    told: Received,
    /// What the laggard hears from then on.
    heard: Received,
    witness: TcpListener,
}

impl Scene {
    async fn new(leads: bool) -> Scene {
        let ((laggard, at_laggard), (witness, at_witness)) = (listen().await, listen().await);
        let node = |id: NodeId, sockets: [SocketAddr; 3]| {
            Transport::new(plain(id.0), sockets.map(address).into(), Traffic::default())
        };
        let (listener, at_subject) = listen().await;
        let sockets = [at_laggard, at_witness, at_subject];
        let (subject, told) = run(node(SUBJECT, sockets), listener);
        let connection = take_call(&plain(LAGGARD.0), &laggard, Stamp::default()).await;
        until(|| subject.connected_peers() == 1).await;
        subject.continuity.note_read();
        if leads {
            subject.take_office();
        }
        drop(connection);
        until(|| subject.connected_peers() == 0).await;
        let (_, heard) = run(node(LAGGARD, sockets), laggard);
        Scene { subject, told, heard, witness }
    }

    /// Whether the laggard hears anything that the subject keeps saying for so long.
    async fn is_heard_within(&mut self, moments: u32) -> bool {
        for _ in 0..moments {
            self.subject.send(LAGGARD, Lane::Control, "false".into());
            sleep(MOMENT).await;
        }
        !self.heard.is_empty()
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
async fn nothing_that_a_leader_says_after_losing_every_connection_is_ever_heard() {
    let mut scene = Scene::new(true).await;
    assert!(!scene.is_heard_within(30).await);
    scene.subject.send(LAGGARD, Lane::Control, "false".into());
    scene.subject.leave_office();
    until(|| scene.subject.connected_peers() == 1).await;
    scene.subject.send(LAGGARD, Lane::Control, "as a follower".into());
    assert_eq!(scene.heard.recv().await.unwrap().2, "as a follower");
}

#[tokio::test]
async fn a_leader_with_one_working_connection_makes_more() {
    let nodes = [listen().await, listen().await, listen().await];
    let addresses = Vec::from_iter(nodes.iter().map(|it| address(it.1)));
    let start = |id, listener| {
        run(Transport::new(plain(id), addresses.clone(), Traffic::default()), listener)
    };
    let [(first, _), (second, _), (third, _)] = nodes;
    let ((leader, _told), (_, mut at_second)) = (start(0, first), start(1, second));
    get_through(&leader, 1, &mut at_second, "before").await;
    leader.take_office();
    get_through(&leader, 2, &mut start(2, third).1, "welcome").await;
}

#[tokio::test]
async fn a_follower_is_exposed_by_a_slow_witness_before_a_quick_laggard_hears_it() {
    let mut scene = Scene::new(false).await;
    assert!(!scene.is_heard_within(3).await);
    let forgotten = scene.subject.peers[WITNESS.index()].memory.lock().clone().stamp();
    let _connection = take_call(&plain(WITNESS.0), &scene.witness, forgotten).await;
    assert_eq!(scene.told.recv().await.unwrap().2, GONE_BACK);
    assert!(!scene.is_heard_within(25).await);
}

#[tokio::test]
async fn a_follower_does_not_wait_for_ever_for_a_witness() {
    let mut scene = Scene::new(false).await;
    get_through(&scene.subject, LAGGARD.0, &mut scene.heard, "at last").await;
}

#[tokio::test]
async fn an_exposed_node_stops_and_its_next_start_is_as_a_lost_disk() {
    let dir = TempDir::new().unwrap();
    let (config, job) = (Config::for_tests(2, dir.path()), Job::new("idle", |_| {}));
    let witness = Identity { fingerprint: config.fingerprint("idle"), ..plain(0) };
    let of = |id: u32| Options {
        id,
        data: dir.path().join(id.to_string()),
        threads: Some(1),
        memory: None,
    };
    // A node that has joined no cluster would say nothing that a peer could recall.
    let pair = [0, 1].map(|id| Server::start(&job, &config, &of(id)).unwrap());
    super::fuzz::form(&config);
    super::fuzz::insist(&config, "POST /v1/epochs/0/close", "");
    drop(pair);
    let listener = TcpListener::bind(config.nodes[0].peer.to_string()).await.unwrap();
    let options = of(1);
    let server = Server::start(&job, &config, &options).unwrap();

    let mut connection = take_call(&witness, &listener, Stamp::default()).await;
    let (mut deframer, mut bytes) = (Deframer::default(), Vec::new());
    while deframer.stamp.is_none() {
        assert!(connection.reader.read_buf(&mut bytes).await.unwrap() > 0);
        bytes.drain(..deframer.read(&bytes, |_, _| Ok(())).unwrap());
    }
    drop(connection);
    let _connection =
        take_call(&witness, &listener, deframer.stamp.unwrap().a_moment_later()).await;
    until(|| server.has_stopped()).await;
    assert!(server.wait().unwrap_err().to_string().contains("gone back in time"));

    let fingerprint = witness.fingerprint;
    let owner = crate::disk::Owner { cluster: config.name, fingerprint, node: NodeId(1) };
    let syncs = crate::metrics::Metrics::new().syncs;
    let (_disk, stored) =
        crate::disk::Disk::open(&options.data, &owner, &syncs, |_, _| {}).unwrap();
    assert!(!stored.log.contains_key(&tidewater_ledger::LogKey(0)), "its identity has gone");
}

#[tokio::test]
async fn a_node_that_has_restarted_testifies_from_its_disk_at_its_first_connection() {
    let dir = TempDir::new().unwrap();
    let (config, job) = (Config::for_tests(2, dir.path()), Job::new("idle", |_| {}));
    let start = |id: u32| {
        let options =
            Options { id, data: dir.path().join(id.to_string()), threads: Some(1), memory: None };
        Server::start(&job, &config, &options).unwrap()
    };
    let servers = [start(0), start(1)];
    super::fuzz::form(&config);
    super::fuzz::insist(&config, "POST /v1/epochs/0/close", "");
    drop(servers);

    let listener = TcpListener::bind(config.nodes[0].peer.to_string()).await.unwrap();
    let _restarted = start(1);
    let peer = Identity { fingerprint: config.fingerprint("idle"), ..plain(0) };
    let (_, mut connection) = peer.accept(listener.accept().await.unwrap().0).await.unwrap();
    let (stamp, testimony) = recall::exchange(&mut connection, Default::default()).await.unwrap();
    assert!(stamp == Stamp::default() && testimony != Testimony::default());
}

#[tokio::test]
async fn a_leader_gives_up_its_disk_to_a_restarted_peer_that_has_an_entry_which_it_forgot() {
    let dir = TempDir::new().unwrap();
    let (config, job) = (Config::for_tests(2, dir.path()), Job::new("idle", |_| {}));
    let start = |id: u32| {
        let options =
            Options { id, data: dir.path().join(id.to_string()), threads: Some(1), memory: None };
        Server::start(&job, &config, &options).unwrap()
    };
    let mut servers = vec![start(0), start(1)];
    super::fuzz::form(&config);
    super::fuzz::insist(&config, "POST /v1/epochs/0/close", "");
    let status = super::fuzz::insist(&config, "GET /v1/status", "");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let id = status["leader"].as_u64().unwrap() as u32;
    let leader = servers.swap_remove(id as usize);
    drop(servers);

    let peer = Identity { fingerprint: config.fingerprint("idle"), ..plain(1 - id) };
    let listener =
        TcpListener::bind(config.nodes[peer.node.index()].peer.to_string()).await.unwrap();
    let testify = async |ours: Testimony| loop {
        let connection = match id {
            0 => peer.dial(NodeId(0), &config.nodes[0].peer, MOMENT).await,
            _ => peer.accept(listener.accept().await.unwrap().0).await.map(|it| it.1),
        };
        if let Ok(mut connection) = connection
            && let Ok((_, theirs)) =
                recall::exchange(&mut connection, (Stamp::default(), ours)).await
        {
            break (theirs, connection);
        }
    };
    // The leader's own words, from the other node, and with another hash of the log.
    let mut bytes = borsh::to_vec(&testify(Testimony::default()).await.0).unwrap();
    for place in [size_of::<u128>(), Testimony::BYTES - 1] {
        bytes[place] ^= 1;
    }
    let _connection = testify(borsh::from_slice(&bytes).unwrap()).await;
    until(|| leader.has_stopped()).await;
    assert!(leader.wait().unwrap_err().to_string().contains("rejoin as a lost disk"));
}
