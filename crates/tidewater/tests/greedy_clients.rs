//! A client that is slow, or that has gone, keeps nothing from the others.

mod watched;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures_util::stream;
use reqwest::blocking::Client;
use tidewater::local::Plan;
use tidewater::{Fields, Invalid, Job, Problem, Row, Snapshot};
use watched::Watched;

const MEBIBYTE: usize = 1 << 20;

fn start(job: &Job) -> (Watched, String) {
    let plan = Plan { workers: Some(1), ..Plan::nodes(1) };
    let cluster = Watched::in_process(job, &plan);
    let address = cluster.addresses().remove(0);
    (cluster, address)
}

fn http() -> Client {
    Client::builder().no_proxy().timeout(Duration::from_secs(60)).build().unwrap()
}

fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !done() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Sends a batch that claims `missing` more bytes than it has, and does not wait for the reply.
fn put(address: &str, body: &str, missing: usize) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    let head = "PUT /v1/inputs/n/batches/p/0 HTTP/1.1\r\ncontent-type: text/csv\r\ncontent-length";
    write!(socket, "{head}: {}\r\n\r\n{body}", body.len() + missing).unwrap();
    socket
}

/// A node whose feed for epoch `E` is `E` MiB long.
fn start_with_feed() -> (Watched, String) {
    start(
        &Job::new("feed", |_| {}).feed(|snapshot| {
            stream::iter((0..snapshot.epoch().0).map(|_| Ok(vec![b'x'; MEBIBYTE])))
        }),
    )
}

/// Asks for a feed, and reads no more than the status, which must be `200`.
fn slow_reader(address: &str, epoch: usize) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET /v1/epochs/{epoch}/changes HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 200"));
    socket
}

#[test]
fn slow_readers_of_the_feed_shut_no_one_out_and_the_first_of_them_still_finishes() {
    // Enough to take all that a node sets aside for feeds that it streams, or that it sends whole.
    for (readers, mebibytes) in [(8, 48), (17, 30)] {
        let (_cluster, address) = start_with_feed();
        let slow = Vec::from_iter((0..readers).map(|_| slow_reader(&address, mebibytes)));
        for epoch in [1, mebibytes] {
            let reply = http().get(format!("http://{address}/v1/epochs/{epoch}/changes")).send();
            let feed = reply.unwrap().error_for_status().unwrap().bytes().unwrap();
            assert_eq!(feed.len(), epoch * MEBIBYTE);
        }
        let is_whole = |mut socket: TcpStream| {
            let read = std::io::copy(&mut socket, &mut std::io::sink());
            read.is_ok_and(|bytes| bytes as usize > mebibytes * MEBIBYTE)
        };
        let whole = Vec::from_iter(slow.into_iter().map(is_whole));
        assert!(whole[0], "the first reader was cut off");
        assert!(whole.contains(&false), "the node held more than its bound");
    }
}

tidewater::row! { struct Number { n: u64 } }

#[test]
fn stalled_uploads_shut_no_batch_out() {
    let job = Job::new("numbers", |scope| drop(scope.input::<Number>("n"))).input::<Number>("n");
    let (_cluster, address) = start(&job);
    // All but a few bytes of the 256 MiB that a node sets aside for bodies.
    let body = "0".repeat(32 * MEBIBYTE - 1);
    let stalled = Vec::from_iter((0..8).map(|_| put(&address, &body, 1)));
    let send = || {
        let request = http().put(format!("http://{address}/v1/inputs/n/batches/honest/0"));
        let request = request.header("content-type", "text/csv").body("n\n1\n2\n3\n4\n5\n");
        request.send().unwrap().status()
    };
    let mut replies = Vec::new();
    wait_until("a batch is taken and a stalled upload is answered", || {
        let status = send();
        for mut socket in &stalled {
            socket.set_nonblocking(true).unwrap();
            socket.read_to_end(&mut replies).ok();
        }
        status == 200 && !replies.is_empty()
    });
    // Room was made by refusing one of them. Had the batch only outwaited them, they would say 408.
    assert!(replies.starts_with(b"HTTP/1.1 429"), "{}", String::from_utf8_lossy(&replies));
}

/// How many rows of each of the three tests below have been read.
static ROWS_READ: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
const ROWS: u64 = 20_000;

/// A row that takes a millisecond to read. Its value says which test it belongs to.
#[derive(Clone, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Slow(u64);

impl Row for Slow {
    const COLUMNS: &[&str] = &["n"];

    fn read(row: &mut impl Fields) -> Result<Slow, Invalid> {
        let test = row.u64()?;
        ROWS_READ[test as usize].fetch_add(1, SeqCst);
        std::thread::sleep(Duration::from_millis(1));
        Ok(Slow(test))
    }
}

/// A node that has begun to decode [`ROWS`] slow rows, and the connection that sent them.
fn start_decoding(test: usize) -> (Watched, TcpStream) {
    let job = Job::new("slow", |scope| drop(scope.input::<Slow>("n"))).input::<Slow>("n");
    let (cluster, address) = start(&job);
    let socket = put(&address, &format!("n\n{}", format!("{test}\n").repeat(ROWS as usize)), 0);
    wait_until("decoding begins", || ROWS_READ[test].load(SeqCst) > 0);
    (cluster, socket)
}

#[test]
fn decoding_stops_when_its_client_goes() {
    let (_cluster, socket) = start_decoding(0);
    drop(socket);
    wait_until("decoding stops", || {
        let before = ROWS_READ[0].load(SeqCst);
        std::thread::sleep(Duration::from_millis(500));
        ROWS_READ[0].load(SeqCst) == before
    });
    assert!(ROWS_READ[0].load(SeqCst) < ROWS);
}

#[test]
fn decoding_stops_when_the_node_does() {
    let (cluster, _socket) = start_decoding(1);
    cluster.stop();
    assert!(ROWS_READ[1].load(SeqCst) < ROWS);
}

#[test]
fn more_of_a_backfill_is_refused_unread_while_a_live_producer_gets_through() {
    let job = Job::new("slow", |scope| drop(scope.input::<Slow>("n"))).input::<Slow>("n");
    let (_cluster, address) = start(&job);
    // Each takes over a minute to decode. Two fill the node's window, and the third its queue.
    let body = format!("n\n{}", format!("{:0160}\n", 2).repeat(64_000));
    let _backfill = [(); 3].map(|()| put(&address, &body, 0));
    let offer = format!("http://{address}/v1/admission?producer=p&bytes={}", body.len());
    wait_until("the queue is full", || http().get(&offer).send().unwrap().status() == 429);

    let mut socket = TcpStream::connect(&address).unwrap();
    let head =
        "PUT /v1/inputs/n/batches/p/1 HTTP/1.1\r\ncontent-type: text/csv\r\nconnection: close";
    write!(socket, "{head}\r\nexpect: 100-continue\r\ncontent-length: 9999999\r\n\r\n").unwrap();
    let reply = std::io::read_to_string(socket).unwrap();
    assert!(reply.starts_with("HTTP/1.1 429"), "{reply}");
    for part in
        ["retry-after: 1", "tidewater-busy: true", "faster than it can be stored", "refused"]
    {
        assert!(reply.contains(part), "{reply}");
    }

    let live = http().put(format!("http://{address}/v1/inputs/n/batches/live/0"));
    assert_eq!(
        live.header("content-type", "text/csv").body("n\n2\n").send().unwrap().status(),
        200
    );
    assert!(ROWS_READ[2].load(SeqCst) < 64_000, "the live batch waited for the backfill");
}

/// Holds up all who pass it until it is opened, and counts them.
struct Gate {
    entered: AtomicU64,
    is_open: AtomicBool,
}

impl Gate {
    const fn shut() -> Gate {
        Gate { entered: AtomicU64::new(0), is_open: AtomicBool::new(false) }
    }

    fn pass(&self) {
        self.entered.fetch_add(1, SeqCst);
        let deadline = Instant::now() + Duration::from_secs(90);
        while !self.is_open.load(SeqCst) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

const QUITTERS: u64 = 100;

/// Readers ask for a feed whose `work` is held up at the gate, and hang up.
fn abandon_feeds<F>(gate: &'static Gate, work: fn(Snapshot) -> F)
where
    F: Future<Output = Result<Vec<u8>, Problem>> + Send + 'static,
{
    let job = Job::new("gated", move |scope| {
        drop(scope.input::<Number>("n"));
        scope.answer("gated", move |_, (): ()| gate.pass());
    });
    let (_cluster, address) =
        start(&job.input::<Number>("n").feed(move |it| stream::once(work(it))));
    let close = http().post(format!("http://{address}/v1/epochs/0/close"));
    assert_eq!(close.send().unwrap().status(), 200);
    let announcements = http().get(format!("http://{address}/v1/announcements?from=0")).send();
    let mut lines = BufReader::new(announcements.unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("digest")));

    for _ in 0..QUITTERS {
        let mut socket = TcpStream::connect(&address).unwrap();
        write!(socket, "GET /v1/epochs/0/changes HTTP/1.1\r\n\r\n").unwrap();
        wait_until("the work begins", || gate.entered.load(SeqCst) > 0);
        std::thread::sleep(Duration::from_millis(10));
    }
    // A batch that is large enough to be parsed and coded on other threads.
    for attempt in ["first", "resent"] {
        let batch = http().put(format!("http://{address}/v1/inputs/n/batches/honest/0"));
        let batch =
            batch.header("content-type", "text/csv").body(format!("n\n{}", "1\n".repeat(200_000)));
        assert_eq!(batch.send().unwrap().status(), 200, "{attempt}");
    }

    gate.is_open.store(true, SeqCst);
    let feed = http().get(format!("http://{address}/v1/epochs/0/changes")).send().unwrap();
    assert_eq!(feed.text().unwrap(), "whole");
    let done = gate.entered.load(SeqCst);
    assert!(done < QUITTERS / 2, "the work was done {done} times");
}

#[test]
fn questions_of_readers_who_have_gone_are_dropped_and_hold_no_batch_up() {
    static GATE: Gate = Gate::shut();
    abandon_feeds(&GATE, |snapshot| async move {
        snapshot.ask_all::<(), ()>("gated", &()).await.map(|_| "whole".into())
    });
}

#[test]
fn so_is_the_work_of_writing_their_replies() {
    static GATE: Gate = Gate::shut();
    abandon_feeds(&GATE, |_| {
        tidewater::compute(|| {
            GATE.pass();
            Ok("whole".into())
        })
    });
}
