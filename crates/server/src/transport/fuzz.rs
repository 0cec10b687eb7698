//! Two real nodes talk through a relay that records their messages and damages their bytes.
//!
//! Damage on the wire must cost only a connection. Damage that somehow passed the checksums must
//! not make the decoder panic. Set `FUZZ_ROUNDS` to try more than the usual million messages, and
//! `FUZZ_SEED` to do the same damage to them again.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_cluster::Message;

use super::frame::Deframer;
use super::handshake::{GREETING_BYTES, HELLO_BYTES};
use crate::{Config, Fields, Invalid, Job, Options, Row, Server};
use tidewater_cluster::Lane;

const ROWS: &str = "n\n1\n2\n3\n4\n5\n6\n7\n8\n";

#[derive(Default)]
struct Relay {
    corpus: Mutex<Vec<Bytes>>,
    /// How many more reads to damage.
    damage: AtomicUsize,
}

impl Row for u64 {
    const COLUMNS: &[&str] = &["n"];

    fn read(row: &mut impl Fields) -> Result<u64, Invalid> {
        row.u64()
    }
}

impl Relay {
    fn spawn(to: SocketAddr) -> (Arc<Relay>, SocketAddr) {
        let (relay, listener) =
            (Arc::new(Relay::default()), TcpListener::bind("127.0.0.1:0").unwrap());
        let result = (relay.clone(), listener.local_addr().unwrap());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(to) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (relay, from, to) = (relay.clone(), from.try_clone(), to.try_clone());
                    thread::spawn(move || relay.copy(from.unwrap(), to.unwrap()));
                }
            }
        });
        result
    }

    fn copy(&self, mut from: TcpStream, mut to: TcpStream) {
        let (mut deframer, mut seen, mut used) =
            (Deframer::default(), Vec::new(), GREETING_BYTES + HELLO_BYTES);
        let (mut buffer, mut random) = ([0; 4096], fastrand::Rng::new());
        to.set_nodelay(true).ok();
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            seen.extend_from_slice(&buffer[..len]);
            let record = |lane, message| {
                self.corpus.lock().extend((lane != Lane::Dataflow).then_some(message));
                Ok(())
            };
            used += deframer.read(seen.get(used..).unwrap_or(&[]), record).unwrap();
            let take_one = |left: usize| left.checked_sub(1);
            if random.u8(..8) == 0 && self.damage.fetch_update(Relaxed, Relaxed, take_one).is_ok() {
                buffer[random.usize(..len)] ^= 1 << random.u8(..8);
            }
            if to.write_all(&buffer[..len]).is_err() {
                break;
            }
        }
        to.shutdown(Shutdown::Both).ok();
    }
}

/// Forms a cluster of nodes that have just been started.
pub(super) fn form(config: &Config) {
    let folder = |node: &crate::NodeAddresses| {
        let only = Config { nodes: vec![node.clone()], ..config.clone() };
        let reply = insist(&only, "GET /v1/formation", "");
        serde_json::from_str::<serde_json::Value>(&reply).unwrap()["empty_folder"].take()
    };
    let folders = Vec::from_iter(config.nodes.iter().map(folder));
    let ticket = crate::security::forming_ticket(config, folders[0].as_str().unwrap());
    let request = serde_json::json!({ "folders": folders, "ticket": ticket });
    insist(config, "POST /v1/formation", &request.to_string());
}

/// Repeats a request until it gets `200`, and returns the body.
pub(super) fn insist(config: &Config, request: &str, body: &str) -> String {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let mut socket = TcpStream::connect(config.nodes[0].http.to_string()).unwrap();
        let headers = format!("content-type: text/csv\r\ncontent-length: {}", body.len());
        write!(socket, "{request} HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
        let reply = std::io::read_to_string(socket).unwrap();
        if reply.starts_with("HTTP/1.0 200") {
            return reply.split_once("\r\n\r\n").unwrap().1.to_owned();
        }
        assert!(Instant::now() < deadline, "{request}: {reply}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn bad_bytes_between_nodes_cause_no_crash_and_no_wrong_answer() {
    let dir = TempDir::new().unwrap();
    let mut config = Config::for_tests(2, dir.path());
    let job = Job::new("fuzz", |scope| scope.input::<u64>("n").map(|n| (n, 1)).output());
    let job = job.input::<u64>("n").output::<u64>(&["n"]);
    let start = |config: &Config, id: u32| {
        let options = Options {
            id,
            data: dir.path().join(id.to_string()),
            threads: Some(1),
            memory: None,
            upgrades: false,
        };
        Server::start(&job, config, &options).unwrap()
    };
    let first = start(&config, 0);
    let (relay, address) = Relay::spawn(config.nodes[0].peer.to_string().parse().unwrap());
    config.nodes[0].peer.port = address.port();
    let second = start(&config, 1);
    form(&config);

    for epoch in 0..12 {
        insist(&config, &format!("PUT /v1/inputs/n/batches/a/{epoch}?epoch={epoch}"), ROWS);
        relay.damage.store(usize::from(epoch % 2 == 0), Relaxed);
        insist(&config, &format!("POST /v1/epochs/{epoch}/close"), "");
        let feed = insist(&config, &format!("GET /v1/epochs/{epoch}/changes"), "");
        let mut rows: Vec<&str> = feed.lines().skip(1).collect();
        rows.sort();
        assert_eq!(rows, Vec::from_iter((1..=8).map(|n| format!("{n},1"))));
    }
    relay.damage.store(3, Relaxed);
    while relay.damage.load(Relaxed) > 0 {
        insist(&config, "GET /v1/epochs/11/changes", "");
    }
    insist(&config, "PUT /v1/inputs/n/batches/b/0", ROWS);
    assert!(!first.has_stopped() && !second.has_stopped());
    drop((first, second));
    fuzz_decoder(&relay.corpus.lock());
}

fn fuzz_decoder(corpus: &[Bytes]) {
    assert!(corpus.iter().all(|message| borsh::from_slice::<Message>(message).is_ok()));
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(1_000_000, |it| it.parse().unwrap());
    let seed = std::env::var("FUZZ_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
    let (mut random, mut refused) = (fastrand::Rng::with_seed(seed), 0u64);
    println!("{} messages in the corpus, seed {seed}", corpus.len());
    for _ in 0..rounds {
        let mut bytes = random.choice(corpus).unwrap().to_vec();
        for _ in 0..random.u8(1..4) {
            let (at, other) = (random.usize(..bytes.len()), random.choice(corpus).unwrap());
            match random.u8(..5) {
                0 => bytes.truncate(at + 1),
                1 => drop(bytes.splice(at.., other[random.usize(..other.len())..].to_vec())),
                2 => bytes.iter_mut().skip(at).take(4).for_each(|byte| *byte = 0xFF),
                3 => bytes[at] = random.u8(..16),
                _ => bytes[at] = random.u8(..),
            }
        }
        refused += u64::from(borsh::from_slice::<Message>(&bytes).is_err());
    }
    assert!(0 < refused && refused < rounds, "the damage was too light or too heavy to test much");
}
