//! The HTTP API of a small job, on clusters with real sockets and disks.

mod watched;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::{Value, json};
use tidewater::local::Plan;
use tidewater::{Fields, Invalid, Job, Problem, Row};
use watched::Watched;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Vote(u64, i64);

impl Row for Vote {
    const COLUMNS: &[&str] = &["for", "weight"];

    fn read(row: &mut impl Fields) -> Result<Vote, Invalid> {
        Ok(Vote(row.u64()?, row.i64()?))
    }
}

struct Cluster {
    nodes: Watched,
    http: Client,
}

impl Cluster {
    fn of(nodes: u16) -> Cluster {
        let job = Job::new("votes", |scope| {
            scope
                .input::<Vote>("votes")
                .map(|Vote(candidate, weight)| (candidate, weight))
                .output();
        });
        Cluster::running(&job.input::<Vote>("votes").output::<u64>(&["for"]), nodes)
    }

    fn running(job: &Job, nodes: u16) -> Cluster {
        let plan = Plan { workers: Some(4), keep: Some(Duration::ZERO), ..Plan::nodes(nodes) };
        let http = Client::builder().no_proxy().timeout(Duration::from_secs(60)).build().unwrap();
        Cluster { nodes: Watched::in_process(job, &plan), http }
    }

    fn request(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("http://{}{path}", self.nodes.addresses()[node]))
    }

    fn put(&self, node: usize, id: &str, body: impl Into<Vec<u8>>) -> (u16, Value) {
        let request = self.request(node, Method::PUT, &format!("/v1/inputs/votes/batches/{id}"));
        reply(request.header("content-type", "text/csv; charset=utf-8").body(body.into()))
    }

    fn post(&self, node: usize, path: &str) -> (u16, Value) {
        reply(self.request(node, Method::POST, path))
    }

    fn get(&self, node: usize, path: &str) -> (u16, Value) {
        reply(self.request(node, Method::GET, path))
    }

    /// The sorted rows of an epoch's feed.
    fn changes(&self, node: usize, epoch: u64) -> Vec<String> {
        let (_, csv) = eventually(200, || self.get(node, &format!("/v1/epochs/{epoch}/changes")));
        let rows = csv.as_str().unwrap().strip_prefix("for,delta\n").unwrap();
        let mut rows: Vec<String> = rows.lines().map(str::to_owned).collect();
        rows.sort();
        rows
    }
}

/// The status, and the body as JSON if it is that. Every error must be a problem.
fn reply(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers());
    assert_eq!(headers["content-type"] == "application/problem+json", status >= 400);
    assert_eq!(headers.contains_key("retry-after"), matches!(status, 429 | 503));
    let text = response.text().unwrap();
    (status, serde_json::from_str(&text).unwrap_or(text.into()))
}

fn eventually(status: u16, ask: impl Fn() -> (u16, Value)) -> (u16, Value) {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let reply = ask();
        if reply.0 == status {
            return reply;
        }
        assert!(Instant::now() < deadline, "still {reply:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn announcements(request: RequestBuilder) -> impl Iterator<Item = Value> {
    let lines = BufReader::new(request.send().unwrap().error_for_status().unwrap()).lines();
    lines.filter_map(|line| serde_json::from_str(line.unwrap().strip_prefix("data: ")?).ok())
}

#[test]
fn a_batch_sent_to_one_node_is_announced_by_all_and_applied_once() {
    for size in [1, 2, 3] {
        let (cluster, last) = (Cluster::of(size), usize::from(size) - 1);
        let acknowledged = (200, json!({"epoch": 0}));
        assert_eq!(cluster.get(0, "/v1/status").1["announced_epoch"], Value::Null);
        assert_eq!(cluster.put(0, "a/0", "for,weight\n7,1\n8,2\n7,4\n"), acknowledged);
        assert_eq!(cluster.put(last, "a/0", "for,weight\n7,1\n8,2\n7,4\n"), acknowledged);
        assert_eq!(cluster.put(last, "a/9?epoch=1", "for,weight\n9,1\n").1["epoch"], 1);
        assert_eq!(cluster.get(last, "/v1/epochs/0/changes").0, 404);

        assert_eq!(cluster.post(0, "/v1/epochs/0/close?part=1/2").1["closed"], false);
        assert_eq!(cluster.post(last, "/v1/epochs/0/close?part=0/2").1["closed"], true);
        assert_eq!(cluster.post(0, "/v1/epochs/1/close").0, 200);
        for node in 0..=last {
            let follow = || cluster.request(node, Method::GET, "/v1/announcements?from=0");
            let first = announcements(follow()).next().unwrap();
            assert_eq!([&first["epoch"], &first["batches"], &first["changes"]], [0, 1, 3]);
            assert_eq!(
                announcements(follow().header("last-event-id", "0")).next().unwrap()["epoch"],
                1
            );
            assert_eq!(cluster.changes(node, 0), ["7,5", "8,2"]);
        }
        assert_eq!(cluster.put(0, "a/0", "for,weight\n7,1\n8,2\n7,4\n"), acknowledged);
    }
}

#[test]
fn a_subscriber_resumes_only_on_the_chain_that_it_followed() {
    let cluster = Cluster::of(3);
    let follow = |node, query: &str| {
        cluster.request(node, Method::GET, &format!("/v1/announcements?{query}"))
    };
    let wrong = "0123456789abcdef";
    cluster.put(0, "a/0", "for,weight\n7,1\n");
    (0..2).for_each(|epoch| _ = cluster.post(0, &format!("/v1/epochs/{epoch}/close")));
    let mut lines = BufReader::new(follow(0, "from=0").send().unwrap()).lines();
    let id = lines.find_map(|line| Some(line.unwrap().strip_prefix("id: ")?.to_owned())).unwrap();
    let chain = id.strip_prefix("0:").unwrap();

    for node in 0..3 {
        assert_eq!(announcements(follow(node, "from=0")).next().unwrap()["chain"], chain);
        let resumed = follow(node, &format!("from=1&after={chain}"));
        let overridden =
            follow(node, &format!("from=7&after={wrong}")).header("last-event-id", &id);
        for request in [resumed, overridden] {
            assert_eq!(announcements(request).next().unwrap()["epoch"], 1);
        }
        let resumed = follow(node, &format!("from=1&after={wrong}"));
        let overridden = follow(node, &format!("from=1&after={chain}"));
        for request in [resumed, overridden.header("last-event-id", format!("0:{wrong}"))] {
            let (status, problem) = reply(request);
            assert_eq!((status, &problem["code"]), (409, &json!("history-changed")));
        }
    }
    for query in [&format!("after={chain}"), &format!("from=0&after={chain}"), "from=1&after=7"] {
        assert_eq!(reply(follow(0, query)).0, 400);
    }

    let early = || follow(1, &format!("from=3&after={wrong}"));
    assert!(early().timeout(Duration::from_millis(300)).send().unwrap_err().is_timeout());
    std::thread::scope(|threads| {
        let request = early();
        let waiting = threads.spawn(|| reply(request).0);
        cluster.post(0, "/v1/epochs/2/close");
        assert_eq!(waiting.join().unwrap(), 409);
    });
}

#[test]
fn a_chain_that_was_forgotten_is_gone_and_later_ones_outlive_a_restart() {
    let mut cluster = Cluster::of(1);
    let follow = |cluster: &Cluster, query: &str| {
        cluster.request(0, Method::GET, &format!("/v1/announcements?{query}"))
    };
    let (mut heard, mut chains) = (announcements(follow(&cluster, "from=0")), Vec::new());
    while cluster.get(0, "/v1/status").1["checkpoint"]["epoch"].as_u64() < Some(310) {
        cluster.post(0, &format!("/v1/epochs/{}/close", chains.len()));
        chains.push(heard.next().unwrap()["chain"].as_str().unwrap().to_owned());
    }
    cluster.nodes.kill(0);
    cluster.nodes.start(0).unwrap();
    eventually(200, || cluster.get(0, "/v1/status"));

    let after =
        |epoch: usize| follow(&cluster, &format!("from={}&after={}", epoch + 1, chains[epoch]));
    assert_eq!(reply(after(0)).0, 410);
    let oldest = chains.len() - 301;
    let again = announcements(after(oldest - 1)).take(301).map(|it| it["chain"].clone());
    assert_eq!(again.collect::<Vec<_>>(), chains[oldest..]);
}

#[test]
fn bad_input_is_refused_whole_and_told_why() {
    let cluster = Cluster::of(1);
    cluster.post(0, "/v1/epochs/0/close");
    cluster.put(0, "a/0", "for,weight\n1,1\n");
    let (good, oversized) =
        ("for,weight\n2,1\n", format!("for,weight\n{}", "2,1\n".repeat(9 << 20)));
    for (id, body, status, code) in [
        ("a/1", "for,weight\n2,1\n3,x\n", 400, "bad-request"),
        ("a/-1", good, 400, "bad-request"),
        ("a/1?epoc=5", good, 400, "bad-request"),
        (&format!("{}/1", "a".repeat(129)), good, 400, "bad-request"),
        ("a", good, 404, "not-found"),
        ("a/0", good, 409, "batch-conflict"),
        ("a/1?epoch=0", good, 409, "epoch-closed"),
        ("a/1?epoch=22", good, 409, "epoch-ahead"),
        ("a/1?epoch=18446744073709551615", good, 409, "epoch-ahead"),
        ("a/1", &oversized, 413, "too-large"),
    ] {
        let (found, problem) = cluster.put(0, id, body);
        assert_eq!((found, &problem["code"]), (status, &json!(code)), "{id}: {problem}");
        assert_eq!(problem["outcome"], "refused");
    }
    let problem = cluster.put(0, "a/1", "for,weight\n2,1\n3,x\n").1;
    assert_eq!([&problem["row"], &problem["line"]], [2, 3]);
    assert_eq!(
        reply(cluster.request(0, Method::PUT, "/v1/inputs/votes/batches/a/1").body(good)).0,
        415
    );
    assert_eq!(cluster.post(0, "/v1/epochs/2/close").0, 409);
    assert_eq!(cluster.post(0, "/v1/epochs/1/close?part=2/2").0, 400);
    assert_eq!(cluster.get(0, "/v1/epochs/1/close").0, 405);

    // A body that breaks off after some good rows.
    let mut socket = TcpStream::connect(&cluster.nodes.addresses()[0]).unwrap();
    let head =
        "PUT /v1/inputs/votes/batches/a/2 HTTP/1.1\r\ncontent-type: text/csv\r\ncontent-length: 99";
    write!(socket, "{head}\r\n\r\n{good}").unwrap();
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    socket.read_to_end(&mut Vec::new()).ok();

    cluster.post(0, "/v1/epochs/1/close");
    assert_eq!(cluster.changes(0, 1), ["1,1"]);
}

#[test]
fn an_unknown_query_parameter_is_refused_on_every_route() {
    #[utoipa::path(get, path = "/described", params(("epoch" = Option<u64>, Query)))]
    async fn described() -> &'static str {
        "answered"
    }
    let routes = utoipa_axum::router::OpenApiRouter::new()
        .routes(utoipa_axum::routes!(described))
        .route("/undescribed", axum::routing::get(async || "answered"));
    let cluster = Cluster::running(&Job::new("routes", |_| {}).routes(routes), 1);

    let description = cluster.get(0, "/openapi.json").1;
    let mut routes = Vec::from(["/", "/openapi.json", "/undescribed"].map(|path| ("get", path)));
    for (path, methods) in description["paths"].as_object().unwrap() {
        routes.extend(methods.as_object().unwrap().keys().map(|method| (&**method, &**path)));
    }
    for (method, path) in routes {
        let steps = path.split('/').map(|step| if step.starts_with('{') { "0" } else { step });
        let path = format!("{}?epcoh=0", Vec::from_iter(steps).join("/"));
        let method = method.to_uppercase().parse().unwrap();
        let (status, problem) = reply(cluster.request(0, method, &path));
        assert_eq!(status, 400, "{path}: {problem}");
        assert!(problem["detail"].as_str().unwrap().contains("`epcoh`"), "{path}: {problem}");
    }
    for (path, status) in [
        ("/described?epoch=0", 200),
        ("/described?%65poch=0&", 200),
        ("/described?", 200),
        ("/described?epoch=0&epcoh", 400),
        ("/described?Epoch=0", 400),
        // Names that the route takes elsewhere than in its query, or that only another route takes.
        ("/v1/announcements?Last-Event-ID=0", 400),
        ("/undescribed?epoch=0", 400),
        ("/nowhere?epoch=0", 404),
        ("/v1/epochs/0/close?part=0/1", 405),
    ] {
        for method in [Method::GET, Method::HEAD] {
            assert_eq!(reply(cluster.request(0, method, path)).0, status, "{path}");
        }
    }
}

#[test]
fn a_batch_of_sixteen_mebibytes_is_taken() {
    let cluster = Cluster::of(3);
    let body = format!("for,weight\n{}", "10000000000000000000,0000000001\n".repeat(1 << 19));
    assert_eq!(eventually(200, || cluster.put(1, "a/0", body.clone())).1["epoch"], 0);
    eventually(200, || cluster.post(2, "/v1/epochs/0/close"));
    assert_eq!(cluster.changes(0, 0), ["10000000000000000000,524288"]);
}

#[test]
fn old_epochs_are_gone_and_never_wrong() {
    let cluster = Cluster::of(1);
    for epoch in 0..=301 {
        cluster.post(0, &format!("/v1/epochs/{epoch}/close"));
        // An epoch ages only from its announcement, so each is announced before the next closes.
        let follow = cluster.request(0, Method::GET, &format!("/v1/announcements?from={epoch}"));
        announcements(follow).next();
    }
    cluster.changes(0, 301);
    assert!(cluster.changes(0, 1).is_empty());
    assert_eq!(cluster.get(0, "/v1/epochs/0/changes").0, 410);
    assert_eq!(cluster.get(0, "/v1/announcements?from=0").0, 410);
    let retained = announcements(cluster.request(0, Method::GET, "/v1/announcements?from=1"));
    assert!(retained.take(301).map(|it| it["epoch"].as_u64().unwrap()).eq(1..=301));
}

#[test]
fn a_long_backlog_can_be_read_once_it_is_announced_and_for_as_long_as_promised() {
    static IS_STALLED: AtomicBool = AtomicBool::new(true);
    let job = Job::new("votes", |scope| {
        let stall = |Vote(candidate, weight)| {
            while IS_STALLED.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(5));
            }
            (candidate, weight)
        };
        scope.input::<Vote>("votes").map(stall).output();
    });
    let cluster = Cluster::running(&job.input::<Vote>("votes").output::<u64>(&["for"]), 1);
    let close =
        |epoch: u64| assert_eq!(cluster.post(0, &format!("/v1/epochs/{epoch}/close")).0, 200);
    let follow = |from: u64| {
        announcements(cluster.request(0, Method::GET, &format!("/v1/announcements?from={from}")))
    };
    cluster.put(0, "a/0", "for,weight\n7,1\n");
    (0..400).for_each(close);
    // Input is being refused, but a batch that was saved can still be settled.
    let sent = [("a/1", 8), ("a/0", 7), ("a/0", 8)]
        .map(|(id, candidate)| cluster.put(0, id, format!("for,weight\n{candidate},1\n")).0);
    let offered = ["a/1", "a/0"].map(|id| {
        let offer = format!("/v1/admission?producer=a&bytes=9&path=/v1/inputs/votes/batches/{id}");
        cluster.request(0, Method::GET, &offer).send().unwrap().status().as_u16()
    });
    IS_STALLED.store(false, Ordering::Relaxed);
    assert_eq!((sent, offered), ([429, 200, 409], [429, 204]));
    follow(399).next();
    assert_eq!(cluster.get(0, "/v1/epochs/0/changes"), (200, json!("for,delta\n7,1\n")));

    // The backlog was announced while epoch 400 was open, so it ages from there.
    close(400);
    follow(400).next();
    (401..700).for_each(close);
    follow(699).next();
    assert_eq!(cluster.changes(0, 0), ["7,1"]);
    assert_eq!(follow(0).next().unwrap()["epoch"], 0);
    close(700);
    follow(700).next();
    assert_eq!(cluster.get(0, "/v1/epochs/399/changes").0, 410);
    assert!(cluster.changes(0, 400).is_empty());
}

#[test]
fn a_minority_refuses_input_sends_subscribers_away_and_recovers() {
    let mut cluster = Cluster::of(3);
    assert_eq!(cluster.put(0, "a/0", "for,weight\n1,1\n").0, 200);
    let subscription = announcements(cluster.request(0, Method::GET, "/v1/announcements"));
    cluster.nodes.kill(1);
    cluster.nodes.kill(2);
    eventually(503, || cluster.get(0, "/v1/status"));
    assert_eq!((cluster.get(0, "/servingz").0, cluster.get(0, "/healthz").0), (503, 200));
    let (status, problem) = cluster.put(0, "a/1", "for,weight\n2,1\n");
    assert_eq!((status, &problem["outcome"]), (503, &json!("refused")));
    assert_eq!(subscription.count(), 0);
    eventually(503, || cluster.get(0, "/readyz"));

    cluster.nodes.start(2).unwrap();
    eventually(200, || cluster.post(2, "/v1/epochs/0/close"));
    assert_eq!(cluster.changes(2, 0), ["1,1"]);
}

#[test]
fn a_long_feed_is_streamed_and_a_broken_one_cannot_pass_for_whole() {
    let job = Job::new("long", |_| {}).feed(|snapshot| {
        let fault = (snapshot.epoch().0 == 1).then(|| Err(Problem::unavailable("a fault")));
        futures_util::stream::iter((0..40).map(|_| Ok(vec![b'x'; 1 << 20])).chain(fault))
    });
    let cluster = Cluster::running(&job, 1);
    let read = |path| cluster.request(0, Method::GET, path).send().and_then(|it| it.bytes());
    assert_eq!(read("/v1/epochs/0/changes").unwrap().len(), 40 << 20);
    assert!(read("/v1/epochs/1/changes").is_err());
}

#[test]
fn the_description_names_every_route() {
    let (_, description) = Cluster::of(1).get(0, "/openapi.json");
    let paths = Vec::from_iter(description["paths"].as_object().unwrap().keys());
    assert_eq!(paths.len(), 30, "{paths:?}");
    assert!(description["components"]["schemas"]["Problem"]["properties"]["outcome"].is_object());
}
