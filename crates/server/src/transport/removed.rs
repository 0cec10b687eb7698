//! What a real node takes from a peer that it knows to have been removed.

use tempfile::TempDir;
use tidewater_cluster::Lane;
use tidewater_ledger::{Hello, NodeId};
use tokio::io::AsyncWriteExt;

use super::Identity;
use super::frame::Framer;
use super::handshake::swap_hellos;
use super::tests::{MOMENT, plain};
use crate::{Config, Job, Options, Server};

#[tokio::test]
async fn a_removed_node_cannot_fill_the_memory_with_a_message_that_never_ends() {
    let dir = TempDir::new().unwrap();
    let mut config = Config::for_tests(3, dir.path());
    config.nodes[2].removed = true;
    let options = Options {
        id: 0,
        data: dir.path().join("0"),
        threads: Some(1),
        memory: None,
        upgrades: false,
    };
    let _server = Server::start(&Job::new("idle", |_| {}), &config, &options).unwrap();

    // Far more than the sockets hold.
    let (mut framer, mut wire, long) = (Framer::default(), Vec::new(), vec![0; 128 << 20]);
    framer.push(Lane::Control, [long.into(), Default::default()], &Default::default());
    framer.fill(&mut wire, 64 << 20);
    let is_taken_from = async |id| {
        let identity = Identity { fingerprint: config.peer_fingerprint("idle"), ..plain(id) };
        // A stall of this machine may cost a connection, but not every one.
        for _ in 0..5 {
            if let Ok(mut it) = identity.dial(NodeId(0), &config.nodes[0].peer, MOMENT).await
                && swap_hellos(&mut it.reader, &mut it.writer, &Hello::default()).await.is_ok()
                && it.writer.write_all(&wire).await.is_ok()
            {
                return true;
            }
        }
        false
    };
    assert_eq!([is_taken_from(1).await, is_taken_from(2).await], [true, false]);
}
