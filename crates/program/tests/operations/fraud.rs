//! A fraud team's work on real processes: every input through `load` and `export`, alerts, and evidence.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};

use reqwest::Method;
use serde_json::{Value, json};
use tidewater::client::rings::Id;
use tidewater_workload::Change;

use crate::program::{Site, wait_until};
use crate::reads::{Cluster, chain};

/// Loads some CSV, which closes an epoch.
fn load(cluster: &Cluster, input: &str, csv: &str, flags: &str) {
    std::fs::write(cluster.site.path("rows.csv"), csv).unwrap();
    cluster.rows(format!("load rows.csv --input {input} {flags}").trim());
}

/// The first events of a stream, each with its id.
fn events(cluster: &Cluster, path: &str, last_id: &str, count: usize) -> Vec<(String, Value)> {
    let request = cluster.site.request(2, Method::GET, path).header("last-event-id", last_id);
    let lines = BufReader::new(request.send().unwrap()).lines().map(Result::unwrap);
    let mut fields = lines.filter_map(|line| Some(line.split_once(": ")?.1.to_owned()));
    let mut event = |_| (fields.next().unwrap(), fields.next().unwrap().parse().unwrap());
    (0..count).map(&mut event).collect()
}

#[test]
fn every_input_is_loaded_and_exported_and_loads_into_another_cluster() {
    let kinds = "--ids text --kinds customer,card";
    let cluster = Cluster::start(kinds);
    let files = [
        (
            "links",
            "from,to\ncustomer:a,card:1\ncustomer:x,card:0\ncustomer:a,card:0\ncustomer:y,card:0\n",
        ),
        (
            "sightings",
            "from,to,until\ncustomer:b,card:1,2999-01-01 01:00:00+01\ncustomer:z,customer:b,9999-12-31T23:59:59.9999\n",
        ),
        ("ignored", "account,value\ncustomer:z,TRUE\n"),
        ("hub_limits", "kind,max_degree\ncard,2\n"),
        ("flags", "account\ncustomer:a\n"),
    ];
    files.iter().for_each(|(input, csv)| load(&cluster, input, csv, ""));
    let copy = Cluster::start(kinds);
    for ((input, _), format) in files.iter().zip(["csv", "parquet", "parquet"].iter().cycle()) {
        cluster.rows(&format!("export {input} --out {input}.{format}"));
        let path = cluster.site.path(&format!("{input}.{format}"));
        copy.rows(&format!("load {} --input {input}", path.display()));
    }
    for cluster in [&cluster, &copy] {
        let rings = cluster.rows("rings --flagged");
        assert_eq!((rings.len(), &*rings[0]), (2, "ring,size,flagged,customer,card"));
        assert!(rings[1].starts_with("customer:") && rings[1].ends_with(",3,1,2,1"), "{rings:?}");
        assert_eq!(
            cluster.rows("path customer:b --to-flagged")[1..],
            ["customer:b", "card:1", "customer:a"]
        );
        assert_eq!(cluster.rows("hubs")[1], "card:0,3,false");
        assert_eq!(
            cluster.rows("links customer:z")[1],
            "customer:z,customer:b,0,9999-12-31T23:59:59.999Z,0"
        );
        assert_eq!(
            cluster.rows("lookup card:9 card:0 customer:z")[1..],
            [
                "card:9,card:9,1,0,0,1,",
                "card:0,card:0,1,0,0,1,over_limit",
                "customer:z,customer:z,1,0,1,0,ignored"
            ]
        );
        assert_eq!(
            cluster.get("/v1/rings/customer%3Ab/members?kind=card").1["members"],
            json!(["card:1"])
        );
        cluster.rows("evidence card:1 --out case.json");
        let evidence: Value = cluster.site.read("case.json").parse().unwrap();
        let sighted = json!({"from": "customer:b", "to": "card:1", "sum": 0, "until": "2999-01-01T00:00:00.000Z"});
        assert!(evidence["links"].as_array().unwrap().contains(&sighted), "{evidence}");
        assert_eq!(evidence["flagged_members"], json!(["customer:a"]));
        assert_eq!(cluster.rows("alerts --count 1")[0], "  flagged: customer:a");
    }
    for (input, csv, words) in [
        ("flags", "account\nphone:1\n", "customer,card"),
        ("flags", "account,value\ncard:1,maybe\n", "`true` or `false`"),
        ("sightings", "from,to,until\ncard:1,card:2,2030-01-01\n", "must be a time"),
        ("hub_limits", "kind,max_degree\ncards,2\n", "customer,card"),
    ] {
        std::fs::write(cluster.site.path("bad.csv"), csv).unwrap();
        cluster.site.refuse(&format!("load bad.csv --input {input} --to 127.0.0.1:PORT"), words);
    }
    for path in [
        "accounts/7",
        "rings/card:1/members?kind=phone",
        "paths?from=card:1&to=card:2&to_flagged=true",
    ] {
        assert_eq!(cluster.get(&format!("/v1/{path}")).0, 400, "{path}");
    }
    cluster.site.refuse("up c --ids text --kinds card,customer", "differs");
    cluster.site.refuse("init d --nodes 1 --kinds card", "--ids text");
}

#[test]
fn a_link_lapses_in_an_epoch_with_no_input_and_the_stream_of_alerts_resumes() {
    let cluster = Cluster::start("");
    load(&cluster, "flags", "account\n1\n", "--at 2020-01-01T00:00:00Z");
    load(
        &cluster,
        "sightings",
        "from,to,until\n1,2,2020-01-02T00:00:00Z\n",
        "--at 2020-01-01T00:00:00Z",
    );
    for close in ["2/close?at=2020-01-01T23:59:59.999Z", "3/close?at=2020-01-02T00:00:00Z"] {
        assert_eq!(cluster.request(Method::POST, &format!("/v1/epochs/{close}"), "").0, 200);
    }
    let all = events(&cluster, "/v1/alerts?from=0", "", 4);
    let counts = all.iter().map(|(_, data)| data["rings"].as_array().unwrap().len());
    assert_eq!(Vec::from_iter(counts), [1, 1, 0, 2]);
    let escape = json!({
        "ring": "2", "size": 1, "flagged": 0, "flagged_members": [], "was": ["1"], "joined": [],
        "left": ["1"], "truncated": false,
    });
    assert_eq!(all[3].1["rings"][1], escape);
    let announced = events(&cluster, "/v1/announcements?from=0", "", 4);
    assert!(
        all.iter().zip(&announced).all(|(a, b)| a.0 == b.0 && a.1["closed_at"] == b.1["closed_at"])
    );
    assert_eq!(events(&cluster, "/v1/alerts?from=0", &all[1].0, 2), all[2..]);
    assert_eq!(
        cluster.get("/v1/alerts?from=2&after=0123456789abcdef").1["code"],
        "history-changed"
    );
    assert_eq!(cluster.get("/v1/alerts/4").0, 404);
}

#[test]
fn alerts_outlast_the_look_ups_of_their_epoch_but_not_their_time() {
    for (flags, status) in [("--keep-bytes 1", 200), ("--keep 0s", 410)] {
        let cluster = Cluster::start(flags);
        load(&cluster, "flags", "account\n1\n", "");
        cluster.announce(1, &chain(0..100));
        (2..330).for_each(|epoch| _ = cluster.announce(epoch, &[]));
        assert_eq!(cluster.get("/v1/accounts/1?epoch=0").0, 410);
        let stream = cluster.site.request(0, Method::GET, "/v1/alerts?from=0").send().unwrap();
        let page = cluster.get("/v1/alerts/0");
        assert_eq!([stream.status().as_u16(), page.0], [status; 2]);
        assert_eq!(page.1["rings"][0]["joined"] == json!(["1"]), status == 200);
    }
}

#[test]
fn many_alerts_are_paged_and_evidence_is_given_up_to_its_limit() {
    let cluster = Cluster::start("");
    let flags = String::from_iter((0..12_000).map(|account| format!("{account}\n")));
    load(&cluster, "flags", &format!("account\n{flags}"), "");
    let (_, event) = events(&cluster, "/v1/alerts?from=0", "", 1).remove(0);
    assert_eq!(
        (event["rings"].as_array().unwrap().len(), &event["next"]),
        (10_000, &json!("9999"))
    );
    let mut alerts = cluster.wait(async { Ok(cluster.client.alerts(Some(0), None)) });
    let mut rings = Vec::new();
    loop {
        let page = cluster.wait(alerts.next());
        rings.extend(page.rings.iter().map(|alert| alert.ring.ring));
        if page.position().is_some() {
            break;
        }
    }
    assert!(rings.into_iter().eq((0..12_000).map(Id)));

    let star = (2..40_000).map(|to| Change { from: 0, to, delta: 1 });
    let links = Vec::from_iter(chain(0..99_999).into_iter().chain(star));
    cluster.announce(1, &links);
    let evidence = cluster.wait(cluster.client.rings(None).evidence(5));
    assert_eq!((evidence.members.len(), evidence.flagged_members.len()), (100_000, 12_000));
    let right = BTreeSet::from_iter(links.iter().map(|it| (it.from, it.to)));
    assert!(evidence.links.iter().map(|it| (it.from.0, it.to.0)).eq(right));
    cluster.announce(2, &chain(99_999..100_000));
    let (status, problem) = cluster.get("/v1/rings/5/evidence");
    assert_eq!((status, &problem["code"]), (422, &json!("ring-too-large")));
}

#[test]
fn text_ids_move_to_a_new_cluster_only_as_they_are() {
    let site = Site::new();
    site.run(
        "init c --nodes 1 --workers 3 --port PORT --epoch-every manual --ids text --kinds a,b",
    );
    let node = site.node(0);
    site.wait_until_ready(0);
    std::fs::write(site.path("rows.csv"), "from,to,until\nb:1,a:2,2020-01-02T00:00:00Z\n").unwrap();
    site.run("load rows.csv --input sightings --at 2020-01-01T00:00:00Z --to 127.0.0.1:PORT");
    drop(node);

    site.run("init other --nodes 1 --workers 3 --port PORT --ids text --kinds b,a");
    site.refuse("salvage other data-0", "with --ids text --kinds a,b");
    site.refuse("grow c data-0 new --nodes 3 --ids numbers", "for good");
    site.run("grow c data-0 new --nodes 3 --port PORT");
    let _nodes = site.spawn("up new");
    assert!(site.run("ring b:1 --to 127.0.0.1:PORT").contains("is in ring a:2, of 2 accounts"));
}

#[test]
fn a_look_up_tells_apart_two_ids_that_want_one_code() {
    let (first, second) = (":c990f7f79cb4c22", ":c2b96592581a7c0");
    let cluster = Cluster::start("--ids text");
    let sizes = |ids: String| {
        let rows = cluster.rows(&format!("lookup {ids}"));
        Vec::from_iter(rows[1..].iter().map(|it| it.split(',').nth(2).unwrap().to_owned()))
    };
    load(&cluster, "links", &format!("from,to\n{first},a\n"), "");
    assert_eq!(sizes(format!("{first} {second}")), ["2", "1"]);
    load(&cluster, "links", &format!("from,to\n{second},b\nb,c\n"), "");
    assert_eq!(sizes(format!("{second} a {first}")), ["3", "2", "2"]);
    let (status, alone) = cluster.get(&format!("/v1/accounts/-?id={second}"));
    assert_eq!((status, &alone["size"]), (200, &json!(3)));
}

#[test]
fn a_pipe_with_one_column_of_text_is_given_advice_that_works() {
    let cluster = Cluster::start("--ids text");
    let load = |csv: &str, flags: &str| {
        let words = format!("load - --input ignored --to 127.0.0.1:PORT{flags}");
        let mut running = cluster.site.spawn_with_pipe(csv, &words);
        (running.wait().success(), running.output())
    };
    let (is_loaded, advice) = load("account\nunknown\nend\n", "");
    assert!(!is_loaded && advice.contains("add `--complete`, and no line `end`"), "{advice}");
    let (is_loaded, output) = load("account\nunknown\n", " --complete");
    assert!(is_loaded, "{output}");
}

#[test]
fn up_can_be_corrected_after_its_restore_is_refused_and_deletes_no_folder_but_its_own() {
    let cluster = Cluster::start("--ids text");
    load(&cluster, "links", "from,to\na,b\n", "");
    let url = format!("file://{}", cluster.site.path("store").display());
    cluster.site.run(&format!("backup {url} --to 127.0.0.1:PORT"));

    let site = Site::new();
    let up = |dir| format!("up {dir} --nodes 1 --workers 5 --port PORT --from {url}");
    std::fs::create_dir(site.path("existing")).unwrap();
    for dir in ["existing", "audit"] {
        site.refuse(&up(dir), "--ids text");
    }
    assert!(site.path("existing").exists());
    let mut corrected = site.spawn(&format!("{} --ids text", up("audit")));
    wait_until("it has restored the backup", || {
        assert!(corrected.is_alive(), "{}", corrected.output());
        corrected.output().contains("ready")
    });
    assert!(site.run("ring b --to 127.0.0.1:PORT").contains("of 2 accounts"));
}

#[test]
fn the_parts_that_a_large_ring_sheds_share_one_list_for_a_reader_that_accepts_that() {
    let cluster = Cluster::start("");
    load(&cluster, "flags", "account\n0\n", "");
    let spokes = |to: std::ops::Range<u64>, delta| {
        Vec::from_iter(to.map(|to| Change { from: 0, to, delta }))
    };
    cluster.announce(1, &spokes(1..2000, 1));
    cluster.announce(2, &[spokes(5..7, -1), spokes(1900..2000, -1)].concat());
    let read = |accept| {
        let request = cluster.site.request(0, Method::GET, "/v1/alerts/2").header("accept", accept);
        request.send().unwrap().text().unwrap()
    };
    let [plain, short] = ["*/*", "application/json; left=once"].map(read);
    assert!(!plain.contains("left_as") && short.len() < plain.len() / 10);
    let mut alerts = cluster.wait(async { Ok(cluster.client.alerts(Some(2), None)) });
    let (page, plain) = (cluster.wait(alerts.next()), plain.parse::<Value>().unwrap());
    assert_eq!(page.rings.len(), 103);
    for (alert, right) in page.rings.iter().zip(plain["rings"].as_array().unwrap()) {
        assert_eq!(json!(alert.left), right["left"]);
    }
}
