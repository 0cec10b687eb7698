//! What an analyst reads, from real processes: times, lists, exports, snapshots and old epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use reqwest::Method;
use serde_json::Value;
use tidewater::client::rings::Id;
use tidewater::client::{Batch, Client, Error, Update};
use tidewater_workload::Change;
use tidewater_workload::oracle::Graph;
use tokio::runtime::Runtime;

use crate::program::{Running, Site, wait_until};

/// Three nodes with manual epochs.
pub struct Cluster {
    _nodes: [Running; 3],
    pub site: Site,
    pub client: Client,
    runtime: Runtime,
}

impl Cluster {
    pub fn start(flags: &str) -> Self {
        let site = Site::new();
        site.run(
            format!("init c --nodes 3 --workers 5 --port PORT --epoch-every manual {flags}").trim(),
        );
        let _nodes = [0, 1, 2].map(|id| site.node(id));
        (0..3).for_each(|id| site.wait_until_ready(id));
        let client = Client::new((0..3).map(|id| format!("127.0.0.1:{}", site.port + id))).unwrap();
        Self { _nodes, site, client, runtime: Runtime::new().unwrap() }
    }

    pub fn wait<T>(&self, request: impl Future<Output = Result<T, Error>>) -> T {
        self.runtime.block_on(request).unwrap()
    }

    /// Returns the epoch's digest.
    pub fn announce(&self, epoch: u64, changes: &[Change]) -> String {
        if !changes.is_empty() {
            let rows = changes.iter().map(|it| format!("{},{},{}\n", it.from, it.to, it.delta));
            let batch = Batch::csv(format!("from,to,delta\n{}", String::from_iter(rows)));
            let producer = self.client.producer("links", "test");
            self.runtime.block_on(producer.send(epoch, Some(epoch), &batch)).unwrap();
        }
        self.wait(async {
            self.client.close(epoch).await?;
            Ok(self.client.announcements(Some(epoch)).next().await?.digest)
        })
    }

    pub fn request(&self, method: Method, path: &str, body: &str) -> (u16, Value) {
        let reply = self.site.request(1, method, path).body(body.to_owned()).send().unwrap();
        (reply.status().as_u16(), serde_json::from_slice(&reply.bytes().unwrap()).unwrap())
    }

    pub fn get(&self, path: &str) -> (u16, Value) {
        self.request(Method::GET, path, "")
    }

    /// What a command prints, less its first line.
    pub fn rows(&self, command: &str) -> Vec<String> {
        let output = self.site.run(&format!("{command} --to 127.0.0.1:PORT"));
        output.lines().skip(1).map(str::to_owned).collect()
    }
}

fn random_changes(seed: u64, count: usize) -> Vec<Change> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut change = || {
        let [from, to] = [0; 2].map(|_| u64::MAX - random.u64(..3000));
        Change { from, to, delta: if random.u8(..4) == 0 { -1 } else { 1 } }
    };
    (0..count).map(|_| change()).collect()
}

pub fn chain(accounts: std::ops::Range<u64>) -> Vec<Change> {
    accounts.map(|from| Change { from, to: from + 1, delta: 1 }).collect()
}

#[test]
fn an_epoch_closes_at_the_time_that_it_is_given_or_else_by_the_clocks() {
    let cluster = Cluster::start("");
    let began = SystemTime::now();
    for (close, status) in [
        ("0/close?at=yesterday", 400),
        ("0/close?at=9999-01-01T00:00:00Z", 400),
        ("0/close?at=2020-01-01T02:00:00.5%2B02:00", 200),
        ("0/close?at=2020-01-01+00:00:00.500", 200),
        ("0/close?at=2020-01-02T00:00:00Z", 409),
        ("0/close", 200),
        ("1/close", 409),
        ("1/close?at=2019-01-01T00:00:00Z", 400),
        ("1/close?at=2021-01-01T00:00:00Z&part=0/2", 200),
        ("1/close?at=2022-01-01T00:00:00Z&part=1/2", 409),
        ("1/close?at=now&part=1/2", 409),
        ("1/close?at=2021-01-01T00:00:00Z&part=1/2", 200),
        ("2/close?at=now", 200),
        ("3/close", 200),
    ] {
        let reply = cluster.request(Method::POST, &format!("/v1/epochs/{close}"), "");
        assert_eq!(reply.0, status, "{close}: {}", reply.1);
    }
    let times = [0, 1, 2, 3].map(|epoch| {
        let heard = cluster.wait(async { cluster.client.announcements(Some(epoch)).next().await });
        assert_eq!(
            cluster.wait(cluster.client.rings(Some(epoch)).hubs()).closed_at,
            heard.closed_at
        );
        heard.closed_at.unwrap()
    });
    assert_eq!(times[..2], ["2020-01-01T00:00:00.500Z", "2021-01-01T00:00:00.000Z"]);
    let present = began - Duration::from_secs(30)..SystemTime::now();
    assert!(times.is_sorted() && present.contains(&humantime::parse_rfc3339(&times[2]).unwrap()));
}

#[test]
fn an_export_is_of_its_epoch_and_loads_into_another_cluster() {
    let (cluster, mut graph, changes) =
        (Cluster::start(""), Graph::default(), random_changes(0, 2000));
    let changes = [&changes[..], &changes[..100]].concat();
    graph.apply(changes.iter().copied());
    let digest = cluster.announce(0, &changes);
    (1..50).for_each(|epoch| _ = cluster.announce(epoch, &random_changes(epoch, 30)));

    let rings: BTreeMap<u64, u64> = graph.rings().iter().collect();
    cluster.rows("export rings --epoch 0 --out rings.csv");
    let rows = rings.iter().map(|(account, ring)| format!("{account},{ring}"));
    let right: BTreeSet<String> = rows.chain(["account,ring".to_owned()]).collect();
    assert_eq!(
        BTreeSet::from_iter(cluster.site.read("rings.csv").lines().map(str::to_owned)),
        right
    );

    let accounts = Vec::from_iter((0..25_000).map(|it| u64::MAX - it % 3100));
    let found = cluster.wait(cluster.client.rings(Some(0)).lookup(&accounts)).found;
    let right = accounts.iter().map(|it| (Id(*it), Id(*rings.get(it).unwrap_or(it))));
    assert!(found.iter().map(|it| (it.account, it.ring)).eq(right));

    cluster.rows("export links --epoch 0 --out links.parquet");
    cluster.rows("export links --epoch 0 --out links.csv");
    let copy = Cluster::start("");
    copy.rows(&format!("load {}", cluster.site.path("links.parquet").display()));
    assert_eq!(copy.wait(async { copy.client.announcements(None).next().await }).digest, digest);
    copy.rows("export links --out links.csv");
    let [first, second] = [&cluster, &copy].map(|it| it.site.read("links.csv"));
    assert!(first.contains(",-1\n") && first.contains(",2\n"));
    assert_eq!(BTreeSet::from_iter(first.lines()), BTreeSet::from_iter(second.lines()));
}

#[test]
fn the_commands_print_lists_and_a_bad_question_is_told_what_is_wrong() {
    let cluster = Cluster::start("");
    cluster.announce(0, &[chain(1..3), chain(7..8)].concat());
    assert_eq!(
        cluster.rows("lookup 8 5 3"),
        ["account,ring,size,flagged,muted", "8,7,2,0,", "5,5,1,0,", "3,1,3,0,"]
    );
    assert_eq!(
        cluster.rows("lookup --assuming 8 5 --assuming 0 5 7 3")[1..],
        ["7,0,4,0,", "3,1,3,0,"]
    );
    assert_eq!(cluster.rows("rings"), ["ring,size,flagged", "1,3,0", "7,2,0"]);
    assert_eq!(cluster.rows("rings --max-size 2"), ["ring,size,flagged", "7,2,0"]);
    assert_eq!(cluster.rows("hubs")[..3], ["account,degree,connects", "2,2,true", "1,1,true"]);
    assert_eq!(cluster.rows("links 3"), ["from,to,sum,until,keys", "3,2,1,,0"]);
    assert_eq!(cluster.rows("links 3 --ring"), ["from,to,sum,until,keys", "1,2,1,,0", "2,3,1,,0"]);
    assert_eq!(cluster.rows("path 3 1"), ["account", "3", "2", "1"]);
    assert_eq!(cluster.get("/v1/paths?from=3&to=7").1.get("path"), Some(&Value::Null));
    cluster.site.refuse("export ring --out a.csv --to 127.0.0.1:PORT", "`links`, `rings`");
    cluster.site.refuse("export rings --out a.txt --to 127.0.0.1:PORT", ".csv or .parquet");
    assert!(!cluster.site.path("a.csv").exists());

    let many = |count| format!(r#"{{"accounts":[{}"1"]}}"#, r#""1","#.repeat(count));
    for (path, body, status, words) in [
        ("/v1/lookup", r#"{"accounts":["1","x"]}"#, 400, "accounts[1]"),
        ("/v1/lookup", r#"{"accounts":[1,2,9007199254740993]}"#, 400, "rounded"),
        ("/v1/lookup", r#"{"accounts":[],"epoch":0}"#, 400, "epoch"),
        ("/v1/lookup", r#"{"accounts":[],"assuming":[[1,2],[1,"x"]]}"#, 400, "assuming[1][1]"),
        ("/v1/lookup", r#"{"accounts":[],"assuming":[[1,2,3]]}"#, 400, "two ids"),
        ("/v1/lookup", r#"{"accounts":[],"assuming":[1,2]}"#, 400, "assuming[0]"),
        ("/v1/lookup?epoch=1", r#"{"accounts":[],"assuming":[[1,1]]}"#, 404, "epoch 1"),
        ("/v1/links", r#"{"accounts":[],"assuming":[[1,2]]}"#, 400, "assuming"),
        ("/v1/lookup", &many(10_000), 400, "10001"),
        ("/v1/lookup", &many(300_000), 413, "1 MiB"),
        ("/v1/lookup?epoch=1", r#"{"accounts":[]}"#, 404, "epoch 1"),
        ("/v1/rings?min_size=1", "", 400, "min_size"),
        ("/v1/rings?min_size=4&max_size=3", "", 400, "max_size"),
        ("/v1/rings?epoch=0&after=7", "", 400, "after"),
        ("/v1/paths?from=1", "", 400, "`to`"),
        ("/v1/outputs/rings?epoch=1", "", 404, "epoch 1"),
    ] {
        let reply =
            cluster.request(if body.is_empty() { Method::GET } else { Method::POST }, path, body);
        assert!(reply.0 == status && reply.1["detail"].to_string().contains(words), "{reply:?}");
    }
}

#[test]
fn history_ends_where_its_bytes_do_unless_a_paged_read_holds_it() {
    let cluster = Cluster::start("--keep-bytes 150KB");
    let announce = |epoch| _ = cluster.announce(epoch, &random_changes(epoch % 2, 1000));
    cluster.announce(0, &chain(0..2));
    (1..60).for_each(announce);
    // Each worker has its own budget, and a quiet one keeps more. The list of hubs is read from them all.
    assert_eq!(cluster.get("/v1/hubs?epoch=0").0, 410);
    // The workers keep more than the 20 epochs that a status falls back on.
    wait_until("the status has the oldest epoch", || {
        let oldest = cluster.get("/v1/status").1["oldest_epoch"].as_u64().unwrap();
        let status = |epoch| cluster.get(&format!("/v1/hubs?epoch={epoch}")).0;
        status(oldest) == 200 && status(oldest - 1) == 410
    });

    let mut pages = cluster.client.rings(None).members(1);
    assert_eq!(cluster.wait(pages.next(1)).unwrap().found, [Id(0)]);
    (60..120).for_each(announce);
    assert_eq!(cluster.get("/v1/hubs?epoch=58").0, 410);
    assert_eq!(cluster.get("/v1/hubs?epoch=59").0, 200);
    let rest = cluster.wait(pages.next(5)).unwrap();
    assert_eq!((rest.epoch, rest.found), (59, vec![Id(1), Id(2)]));
}

#[test]
fn a_follower_that_falls_behind_goes_on_from_a_snapshot() {
    let cluster = Cluster::start("--keep 0s");
    cluster.announce(0, &chain(1..2));
    // A snapshot would hold the feeds that follow it, so this follower has a copy already.
    let first = cluster.wait(async { cluster.client.announcements(Some(0)).next().await });
    let mut follower = cluster.client.follow("rings", Some(first.position()));
    let mut next = || match cluster.wait(follower.next()) {
        Update::Snapshot(it) => (it.position.epoch, std::io::read_to_string(it.output).unwrap()),
        Update::Changes(heard, feed) => (heard.epoch, String::from_utf8(feed.to_vec()).unwrap()),
    };
    cluster.announce(1, &chain(7..8));
    assert_eq!(next(), (1, "kind,subject,ring\nmove,8,7\n".to_owned()));
    cluster.announce(2, &[Change { from: 1, to: 2, delta: -1 }]);
    (3..=310).for_each(|epoch| _ = cluster.announce(epoch, &[]));
    assert_eq!(next(), (310, "account,ring\n8,7\n".to_owned()));
    cluster.announce(311, &[]);
    assert_eq!(next(), (311, "kind,subject,ring\n".to_owned()));
}
