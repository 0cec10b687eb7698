//! What a real node says of a peer whose messages arrive whole, and make no sense to it.

use std::io::Write;
use std::net::TcpStream;

use tempfile::TempDir;
use tidewater_cluster::Lane;
use tidewater_ledger::{Hello, NodeId};
use tokio::io::AsyncWriteExt;

use super::Identity;
use super::frame::Framer;
use super::fuzz::{form, insist};
use super::handshake::swap_hellos;
use super::tests::{MOMENT, plain};
use crate::{Config, Job, Options, Server};

#[tokio::test]
async fn the_status_names_a_peer_whose_messages_cannot_be_decoded_with_or_without_a_majority() {
    let dir = TempDir::new().unwrap();
    let config = Config::for_tests(2, dir.path());
    let start = |id: u32| {
        let data = dir.path().join(id.to_string());
        let options = Options { id, data, threads: Some(1), memory: None, upgrades: false };
        Server::start(&Job::new("idle", |_| {}), &config, &options).unwrap()
    };
    let is_warned = || {
        let mut socket = TcpStream::connect(config.nodes[0].http.to_string()).unwrap();
        socket.write_all(b"GET /v1/status HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(socket).unwrap().contains("cannot decode what node 1 sends")
    };
    let _first = start(0);
    assert!(!is_warned());

    let (mut framer, mut wire) = (Framer::default(), Vec::new());
    framer.push(Lane::Control, [vec![255; 9].into(), Default::default()], &Default::default());
    framer.fill(&mut wire, 1 << 10);
    let identity = Identity { fingerprint: config.peer_fingerprint("idle"), ..plain(1) };
    for _ in (0..600).take_while(|_| !is_warned()) {
        if let Ok(mut it) = identity.dial(NodeId(0), &config.nodes[0].peer, MOMENT).await
            && swap_hellos(&mut it.reader, &mut it.writer, &Hello::default()).await.is_ok()
            && it.writer.write_all(&wire).await.is_ok()
        {
            tokio::time::sleep(MOMENT).await;
        }
    }
    assert!(is_warned());

    let _second = start(1);
    form(&config);
    assert!(insist(&config, "GET /v1/status", "").contains(r#""warning":"node 0 cannot decode"#));
}
