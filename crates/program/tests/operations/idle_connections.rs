//! Connections that do nothing, however many, shut out neither clients nor peers.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::program::{BATCH, DIGEST, LINKS, Running, Site, status};

const SECURED: &str = "--hosts 127.0.0.1,127.0.0.1 --port PORT --workers 2 --epoch-every manual";
/// The first bytes of a TLS record that claims to hold a greeting of 512.
const HALF_A_HANDSHAKE: &[u8] = b"\x16\x03\x01\x02\x00\x01\x00";
/// Less than the 30 s after which a node drops an idle connection in any case.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Opens `count` connections, each of which sends `opening` and then neither writes nor reads.
fn crowd(port: u16, count: usize, opening: &[u8]) -> Vec<TcpStream> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let open = |_| {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        // The node may have hung up already.
        socket.write_all(opening).ok();
        socket
    };
    (0..count).map(open).collect()
}

/// Node 0, with so few file descriptors that a crowd could take those that its disk needs.
fn small_node(site: &Site) -> Running {
    site.spawn_with_descriptors(512, "node --config c/cluster.toml --id 0 --data data-0")
}

/// Asserts that node 0 answers a probe and takes a batch, each at the first attempt.
fn assert_served(site: &Site, token: &str) {
    assert_eq!(status(site.request(0, Method::GET, "/healthz").timeout(TIMEOUT)), 200);
    let put = site.request(0, Method::PUT, BATCH).bearer_auth(token.trim()).body(LINKS);
    assert_eq!(status(put.timeout(TIMEOUT)), 200);
}

#[test]
fn more_silent_connections_than_a_node_holds_shut_no_client_out() {
    let (site, _node) = Site::with_one_node(2);
    let _crowd = crowd(site.port, 4100, b"");
    assert_served(&site, "none");
}

#[test]
fn connections_that_stall_at_any_step_shut_no_client_out() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    let _node = small_node(&site);
    site.wait_until_ready(0);
    for opening in [
        "GET /healthz HT".to_owned(),
        "GET /healthz HTTP/1.1\r\n\r\n".to_owned(),
        "GET /v1/status HTTP/1.1\r\n\r\n".to_owned(),
        "GET /v1/announcements HTTP/1.1\r\n\r\n".to_owned(),
        format!("PUT {BATCH} HTTP/1.1\r\ncontent-type: text/csv\r\ncontent-length: 9\r\n\r\nfrom"),
    ] {
        let _crowd = crowd(site.port, 600, opening.as_bytes());
        assert_served(&site, "none");
    }
}

#[test]
fn strangers_in_mid_handshake_shut_no_client_out_and_cut_no_subscriber_off() {
    let site = Site::new();
    site.run(&format!("init c {SECURED}"));
    let _nodes = [small_node(&site), site.node(1)];
    [0, 2].into_iter().for_each(|offset| site.wait_until_ready(offset));
    let token = site.read("c/write.token");
    let follow = site.request(0, Method::GET, "/v1/announcements").bearer_auth(token.trim());
    let subscription = follow.send().unwrap();

    let _crowd = crowd(site.port, 4000, HALF_A_HANDSHAKE);
    assert_served(&site, &token);
    let close = site.request(0, Method::POST, "/v1/epochs/0/close").bearer_auth(token.trim());
    assert_eq!(status(close), 200);
    // The stream never ends, but has two lines a second.
    let mut lines = BufReader::new(subscription).lines().take(200);
    assert!(lines.any(|line| line.unwrap().contains(DIGEST)));
}

#[test]
fn strangers_on_the_peer_port_do_not_keep_a_restarted_node_out() {
    let site = Site::new();
    site.run(&format!("init c {SECURED}"));
    let (_first, second) = (site.node(0), site.node(1));
    [0, 2].into_iter().for_each(|offset| site.wait_until_ready(offset));
    drop(second);

    let _crowd = crowd(site.port + 1, 4000, HALF_A_HANDSHAKE);
    let _second = site.node(1);
    // The majority is reachable again, so the fifth promise allows 30 s.
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    while status(site.request(2, Method::GET, "/readyz")) != 200 {
        assert!(std::time::Instant::now() < deadline, "the node is still shut out");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads the node's peak from /proc")]
fn strangers_who_never_finish_what_they_say_take_little_of_a_nodes_memory() {
    let head = format!("GET / HTTP/1.1\r\npadding: {}", "a".repeat(120_000)).into_bytes();
    // Three full TLS records, of a greeting that claims to need four.
    let record = [b"\x16\x03\x01\x40\x00\x01\x00\xff\x00".as_slice(), &[0; 16_380]].concat();
    let greeting = record.repeat(3);
    let plain = "--nodes 1 --workers 2 --port PORT --epoch-every manual";
    let secured = "--hosts 127.0.0.1 --workers 2 --port PORT --epoch-every manual";
    for (flags, port, opening) in
        [(plain, 0, &head), (secured, 0, &greeting), (secured, 1, &greeting)]
    {
        let site = Site::new();
        site.run(&format!("init c {flags}"));
        let node = site.spawn("node --config c/cluster.toml --id 0 --data data-0 --memory 512MiB");
        site.wait_until_ready(0);
        let before = node.peak_memory_kib();
        let _crowd = crowd(site.port + port, 2040, opening);
        let token = std::fs::read_to_string(site.path("c/write.token"));
        assert_served(&site, token.as_deref().unwrap_or("none"));
        let grown_mib = (node.peak_memory_kib() - before) >> 10;
        assert!(grown_mib < 48, "{flags}: port {port}: the node grew by {grown_mib} MiB");
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads the node's peak from /proc")]
fn subscribers_with_long_heads_take_only_a_share_of_a_nodes_memory() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    let node = site.spawn("node --config c/cluster.toml --id 0 --data data-0 --memory 384MiB");
    site.wait_until_ready(0);
    let before = node.peak_memory_kib();
    let head = format!("GET /v1/announcements HTTP/1.1\r\ncookie: {}\r\n\r\n", "a".repeat(100_000));
    let subscribe = |_| {
        let socket = crowd(site.port, 1, head.as_bytes()).remove(0);
        socket.peek(&mut [0]).unwrap();
        socket
    };
    let _crowd = Vec::from_iter((0..3000).map(subscribe));
    let grown_mib = (node.peak_memory_kib() - before) >> 10;
    assert!(grown_mib < 192, "the node grew by {grown_mib} MiB");
}
