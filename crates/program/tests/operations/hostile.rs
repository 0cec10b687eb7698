//! Clients that send rubbish, or too much.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use reqwest::Method;

use crate::program::{BATCH, LINKS, Site, status, wait_until};

/// Set `FUZZ_ROUNDS` to try more requests, and `FUZZ_SEED` to repeat a run.
#[test]
fn no_request_crashes_a_node_or_gets_a_server_error() {
    let (site, mut node) = Site::with_one_node(2);
    site.load();
    let put = format!("PUT {BATCH}1?epoch=1 HTTP/1.1\r\ncontent-type: text/csv\r\n");
    let get = |path: &str| format!("GET {path} HTTP/1.1\r\n\r\n");
    let corpus = [
        format!("{put}content-length: {}\r\n\r\n{LINKS}", LINKS.len()),
        format!("{put}transfer-encoding: chunked\r\n\r\n{:x}\r\n{LINKS}\r\n0\r\n\r\n", LINKS.len()),
        "POST /v1/epochs/1/close?part=0/2 HTTP/1.1\r\n\r\n".to_owned(),
        "HEAD /v1/announcements?from=0 HTTP/1.1\r\nlast-event-id: 0\r\n\r\n".to_owned(),
        get("/v1/epochs/0/changes"),
        get("/v1/accounts/3?epoch=0"),
        get("/v1/rings/1/members?epoch=0&limit=2&after=1"),
    ];
    let words =
        ["18446744073709551615", "4294967296", "-1", "%00", "%ff", "\"", ",", "\n", "/", "é"];
    let seed = std::env::var("FUZZ_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
    let mut random = fastrand::Rng::with_seed(seed);
    println!("seed {seed}");
    for _ in 0..std::env::var("FUZZ_ROUNDS").map_or(3000, |it| it.parse().unwrap()) {
        let sound = random.choice(&corpus).unwrap();
        let mut request = sound.replacen("\r\n", "\r\nconnection: close\r\n", 1).into_bytes();
        for _ in 0..random.u8(1..3) {
            // Numbers are where a request most easily goes wrong while staying well-formed.
            let digits = (0..request.len()).filter(|&at| request[at].is_ascii_digit());
            let (digit, any) =
                (random.choice(Vec::from_iter(digits)).unwrap(), random.usize(..request.len()));
            match random.u8(..4) {
                0 => request[any] = random.u8(..),
                1 => drop(request.remove(any)),
                _ => drop(request.splice(digit..=digit, random.choice(words).unwrap().bytes())),
            }
        }
        // With its length, the end of its head and its body intact, it cannot seem unfinished.
        let end = ["content-length", "transfer-encoding", "\r\n\r\n"].map(|it| sound.find(it));
        let is_finished =
            request.ends_with(&sound.as_bytes()[*end.iter().flatten().next().unwrap()..]);
        let patience = Duration::from_millis(if is_finished { 90_000 } else { 20 });
        let reply = exchange(site.port, &request, patience);
        assert!(!is_finished || reply.starts_with("HTTP/1."), "{}", request.escape_ascii());
        assert!(reply.get(8..10) != Some(" 5"), "{}\n{reply}", request.escape_ascii());
        assert!(node.is_alive(), "{}\n{}", request.escape_ascii(), node.output());
    }
    assert_eq!(status(site.request(0, Method::GET, "/v1/accounts/3")), 200);
}

/// The start of the reply, which is empty if none came in time.
fn exchange(port: u16, request: &[u8], patience: Duration) -> String {
    let (mut socket, mut reply) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), [0; 999]);
    socket.set_read_timeout(Some(patience)).unwrap();
    let len = socket.write_all(request).and_then(|()| socket.read(&mut reply)).unwrap_or(0);
    socket.shutdown(Shutdown::Both).ok();
    String::from_utf8_lossy(&reply[..len]).into_owned()
}

/// An upload of the largest size, of which the last byte never comes. Eight fill a node's room.
fn stall(site: &Site) -> TcpStream {
    let size = 32 << 20;
    let mut socket = TcpStream::connect(("127.0.0.1", site.port)).unwrap();
    let head = format!("PUT {BATCH} HTTP/1.1\r\ncontent-type: text/csv\r\ncontent-length: {size}");
    // The node may hang up on a body that it has refused.
    _ = write!(socket, "{head}\r\n\r\n").and_then(|()| socket.write_all(&vec![b'\n'; size - 1]));
    socket.set_nonblocking(true).unwrap();
    socket
}

fn is_refused(upload: &TcpStream) -> bool {
    let mut reply = [0; 12];
    upload.peek(&mut reply).is_ok() && &reply == b"HTTP/1.1 429"
}

fn is_held(upload: &TcpStream) -> bool {
    upload.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn unfinished_uploads_are_bounded_and_their_room_is_given_back() {
    // A ninth is refused while the eight are young, and evicts one that has stalled for a second.
    for age in [Duration::ZERO, Duration::from_millis(1500)] {
        let (site, _node) = Site::with_one_node(2);
        let put = |body| status(site.request(0, Method::PUT, BATCH).body(body));
        let stalled = [(); 8].map(|()| stall(&site));
        std::thread::sleep(age);
        wait_until("one upload of nine is refused", || {
            put("not,the,header") == 429 || stalled.iter().any(is_refused)
        });
        assert_eq!(status(site.request(0, Method::GET, "/v1/status")), 200);
        drop(stalled);
        // Eviction alone would let a small batch in, so this asks for nearly all the room.
        wait_until("uploads are taken again", || {
            let stalled = [(); 7].map(|()| stall(&site));
            put(LINKS) == 200 && stalled.iter().all(is_held)
        });
    }
}
