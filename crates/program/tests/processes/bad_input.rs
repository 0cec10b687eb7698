//! What a node cannot take it refuses whole, saying what is wrong and where.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use reqwest::blocking::{Client, Response};
use serde_json::Value;
use tidewater::local::{LocalCluster, Plan};
use tidewater_workload::Change;

use crate::auditor::Auditor;
use crate::cluster::{self, block_on, csv};

const GOOD: Change = Change { from: 1, to: 2, delta: 1 };
/// A header and a good row, which must not be applied if what follows is bad.
const START: &str = "from,to,delta\n5,6,1\n";

fn http() -> Client {
    Client::builder().no_proxy().timeout(Duration::from_secs(120)).build().unwrap()
}

fn put(cluster: &LocalCluster, id: &str, body: impl Into<Vec<u8>>) -> Response {
    let url = format!("http://{}/v1/inputs/links/batches/{id}", cluster.addresses()[0]);
    http().put(url).header("content-type", "text/csv").body(body.into()).send().unwrap()
}

#[track_caller]
fn assert_problem(response: Response, status: u16, saying: &[&str]) -> Value {
    assert_eq!(response.headers()["content-type"], "application/problem+json");
    let found = response.status();
    let problem: Value = serde_json::from_slice(&response.bytes().unwrap()).unwrap();
    assert_eq!(found, status, "{problem}");
    let detail = problem["detail"].as_str().unwrap();
    assert!(saying.iter().all(|words| detail.contains(words)), "`{detail}` lacks {saying:?}");
    problem
}

#[test]
fn a_bad_batch_is_refused_whole_and_told_where_it_is_wrong() {
    let (cluster, client) = cluster::start(3);
    block_on(client.producer("links", "p").send(0, Some(0), &csv(&[GOOD]))).unwrap();
    block_on(client.close(0)).unwrap();
    let refused = |id, body: String, status, saying: &[&str]| {
        assert_eq!(assert_problem(put(&cluster, id, body), status, saying)["outcome"], "refused");
    };
    for (row, column) in [
        ("7,x,1", "`to`"),
        ("-7,8,1", "`from`"),
        ("18446744073709551616,8,1", "`from`"),
        ("7,,1", "`to`"),
        ("7,8,0", "`delta`"),
        ("7,8,2", "`delta`"),
        ("7,8,257", "`delta`"),
        ("7,8,1.0", "`delta`"),
        ("7,8", ""),
        ("7,8,1,1", ""),
    ] {
        refused("p/1", format!("{START}{row}\n"), 400, &["row 2", column]);
    }
    refused("p/1", "from,to\n5,6\n".into(), 400, &["delta"]);
    refused("p/1", format!("{START}{}", "7,8,1\n".repeat(6 << 20)), 413, &["MiB"]);
    refused("p/1?epoch=0", START.into(), 409, &["closed"]);
    refused("p/1?epoch=22", START.into(), 409, &["ahead"]);
    refused("p/0", START.into(), 409, &["id"]);

    // The id of a refused batch is still free.
    block_on(client.producer("links", "p").send(1, Some(1), &csv(&[GOOD]))).unwrap();
    block_on(client.close(1)).unwrap();
    let mut auditor = Auditor::new(&client);
    assert_eq!([(); 2].map(|()| auditor.check_epoch(&[GOOD]).batches), [1, 1]);
}

#[test]
fn a_look_up_that_cannot_be_answered_says_why() {
    let plan = Plan { workers: Some(7), keep: Some(Duration::ZERO), ..Plan::nodes(1) };
    let cluster = crate::cluster::Watched::start(cluster::PROGRAM.as_ref(), &plan);
    let client = tidewater::client::Client::new(cluster.addresses()).unwrap();
    let get = |path| http().get(format!("http://{}{path}", cluster.addresses()[0])).send().unwrap();
    assert_problem(get("/v1/accounts/1"), 404, &["announced"]);
    let mut auditor = Auditor::new(&client);
    for epoch in 0..100 {
        block_on(client.close(epoch)).unwrap();
        auditor.check_epoch(&[]);
    }
    block_on(client.producer("links", "p").send(0, None, &csv(&[GOOD]))).unwrap();
    auditor.check_account(GOOD.to);
    assert_eq!(get("/v1/accounts/2?epoch=79").status(), 200);
    assert_problem(get("/v1/accounts/2?epoch=100"), 404, &[]);
    assert_problem(get("/v1/accounts/2?epoch=0"), 410, &[]);
    assert_problem(get("/v1/rings/2/members?epoch=0"), 410, &[]);
    assert_problem(get("/v1/accounts/x"), 400, &[]);
    assert_problem(get("/v1/accounts/2?epoch=-1"), 400, &[]);
    assert_problem(get("/v1/rings/2/members?limit=0"), 400, &["limit"]);
}

#[test]
fn sessions_use_up_no_names() {
    let (cluster, client) = cluster::start(1);
    block_on(client.producer("links", "p").send(0, None, &csv(&[GOOD]))).unwrap();
    block_on(client.close(0)).unwrap();
    for _ in 0..3 {
        let session = block_on(client.session("links")).unwrap();
        assert_eq!(block_on(session.send(0, None, &csv(&[GOOD]))).unwrap(), 1);
    }
    assert_problem(put(&cluster, "session~2~x/0", START), 409, &["open epoch, 1"]);
    block_on(client.close(1)).unwrap();
    assert_eq!(block_on(async { client.announcements(Some(1)).next().await }).unwrap().batches, 3);
    let metrics = block_on(client.get("/metrics")).unwrap();
    assert!(str::from_utf8(&metrics).unwrap().contains("\ntidewater_producer_names 1\n"));
}

#[test]
fn a_node_without_a_majority_says_when_to_try_again() {
    let (mut cluster, _) = cluster::start(3);
    (1..3).for_each(|node| cluster.kill(node));
    let response = put(&cluster, "p/0", START);
    assert!(response.headers().contains_key("retry-after"));
    assert_problem(response, 503, &[]);
}

#[test]
fn a_flood_of_uploads_is_turned_away_in_bounded_memory() {
    let (cluster, client) = cluster::start(1);
    // Forty bodies of 30 MiB, none of which ever ends.
    let rows = "7,8,1\n".repeat(5 << 20);
    let uploads = Vec::from_iter((0..40).map(|sequence| {
        let mut socket = TcpStream::connect(&cluster.addresses()[0]).unwrap();
        let head = format!(
            "PUT /v1/inputs/links/batches/flood/{sequence} HTTP/1.1\r\n\
             content-type: text/csv\r\ncontent-length: {}\r\n\r\n{START}",
            START.len() + rows.len() + 1
        );
        // The node may hang up on a body that it has refused.
        _ = socket.write_all(head.as_bytes()).and_then(|()| socket.write_all(rows.as_bytes()));
        socket
    }));
    // Eight fit. Which eight depends on who had stalled for long enough to be evicted.
    let is_refused = |socket: &&TcpStream| {
        let mut reply = [0; 1024];
        socket.set_nonblocking(true).unwrap();
        let length = socket.peek(&mut reply).unwrap_or(0);
        let reply = String::from_utf8_lossy(&reply[..length]).to_lowercase();
        reply.starts_with("http/1.1 429") && reply.contains("retry-after:")
    };
    let deadline = Instant::now() + Duration::from_secs(30);
    while uploads.iter().filter(is_refused).count() < 32 {
        assert!(Instant::now() < deadline, "too few were told to try again");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(resident_mebibytes(cluster.pid(0).unwrap()) < 700, "1,200 MiB were sent");

    drop(uploads);
    block_on(client.producer("links", "p").send(0, None, &csv(&[GOOD]))).unwrap();
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&[GOOD]);
}

fn resident_mebibytes(pid: u32) -> u64 {
    let ps = std::process::Command::new("ps").args(["-o", "rss=", "-p", &pid.to_string()]).output();
    str::from_utf8(&ps.unwrap().stdout).unwrap().trim().parse::<u64>().unwrap() >> 10
}
