//! A cluster grows and shrinks while it runs.

use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::Value;

use crate::program::{Running, Site, status, wait_until};

const CREDENTIALS: &str = "--ca c/ca.pem --token-file c/admin.token";

/// The node may have led, and no status is given until another does. That can outlast the patience of
/// one `status` command, but not the 30 s in which a cluster promises to recover.
fn wait_until_death_is_noticed(site: &Site, to: &str, node: usize) {
    let deadline = Instant::now() + Duration::from_secs(30);
    wait_until("its death is noticed", || {
        let mut command = site.spawn(&format!("status --json {to}"));
        let (is_answered, output) = (command.wait().success(), command.output());
        assert!(is_answered || output.contains("no node answered within"), "{output}");
        assert!(Instant::now() < deadline, "no status showed the death within 30 s: {output}");
        is_answered
            && serde_json::from_str::<Value>(&output).unwrap()["nodes"][node]["state"] == "down"
    });
}

#[test]
fn every_node_is_replaced_under_load_and_every_answer_is_right() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    let hosts = |ids: std::ops::Range<u16>, gap| Vec::from_iter(ids.map(host)).join(gap);
    site.run(&format!("init c --hosts {} --workers 6 --epoch-every manual", hosts(0..3, ",")));
    let mut nodes = Vec::from_iter((0..3).map(|id| site.node(id)));
    site.wait_until_ready(0);
    let to = format!("--to {} {CREDENTIALS}", hosts(0..6, ","));
    let status =
        || serde_json::from_str::<Value>(&site.run(&format!("status --json {to}"))).unwrap();
    let mut bench =
        site.spawn(&format!("bench --scale 0.0001 --epochs 120 --epoch-every 250ms --json {to}"));
    wait_until("the load has begun", || status()["announced_epoch"].as_u64() > Some(2));

    let mut adding = site.spawn(&format!("add-node c {}", hosts(3..6, " ")));
    wait_until("the change has begun", || adding.output().contains("waiting for node 3 to start"));
    nodes.extend((3..6).map(|id| site.node(id)));
    assert!(
        adding.wait().success() && adding.output().contains("has 6 nodes"),
        "{}",
        adding.output()
    );

    nodes[2].signal("KILL");
    wait_until_death_is_noticed(&site, &to, 2);
    site.refuse("remove-node c 0 1 3 4", "only 1 of the 2 nodes that would remain are up");
    assert!(site.run("remove-node c 0 1 2").contains("has 3 nodes"));
    for node in &mut nodes[..2] {
        node.wait();
        assert!(node.output().contains("has been removed"), "{}", node.output());
    }
    nodes[3].signal("KILL");

    assert!(bench.wait().success(), "{}", bench.output());
    let summary: Value = serde_json::from_str(bench.output().lines().last().unwrap()).unwrap();
    assert_eq!((&summary["checked"], &summary["wrong"]), (&120.into(), &0.into()));
}

#[test]
fn a_pair_grows_and_its_first_nodes_alone_with_old_or_empty_disks_serve_nothing() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    let hosts = [0, 1].map(host).join(",");
    site.run(&format!("init c --hosts {hosts} --workers 2 --epoch-every manual --insecure"));
    std::fs::create_dir(site.path("image")).unwrap();
    std::fs::copy(site.path("c/cluster.toml"), site.path("image/cluster.toml")).unwrap();
    let start = |id: u16, dir: &str, data: &str| {
        site.spawn(&format!("node --config {dir}/cluster.toml --id {id} --data {data}-{id}"))
    };
    let start_pair = |dir, data| [0, 1].map(|id| start(id, dir, data));
    let first = start_pair("c", "data");
    site.wait_until_ready(0);
    site.load();
    drop(first);
    for id in 0..2 {
        let paths = ["data", "old"].map(|it| site.path(&format!("{it}-{id}")));
        assert!(std::process::Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    let first = start_pair("c", "data");

    let add = format!("add-node c {}", [2, 3, 4].map(host).join(" "));
    site.run(&format!("{add} --no-wait"));
    let start_added = || [2, 3, 4].map(|id| site.node(id));
    let added = start_added();
    assert!(site.run(&add).contains("has 5 nodes"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = tidewater::client::Client::new([host(0)]).unwrap();
    runtime.block_on(client.status()).unwrap();

    // Their disks go back to before the growth, when they were a majority by themselves.
    drop((first, added));
    let readiness = || status(site.request(0, Method::GET, "/servingz"));
    let serves_nothing = |witness: &Running| {
        wait_until("it is listening", || readiness() != 0);
        std::thread::sleep(Duration::from_secs(4));
        assert_eq!(readiness(), 503, "{}", witness.output());
    };
    let restored = start_pair("image", "old");
    wait_until("they say why", || restored.iter().all(|it| it.output().contains("is a copy")));
    serves_nothing(&restored[0]);

    // If they cannot tell that they are copies, the current configuration still holds them back.
    drop(restored);
    for folder in ["old-0", "old-1"] {
        tidewater::testing::pass_off_as_original(&site.path(folder)).unwrap();
    }
    serves_nothing(&start_pair("c", "old")[0]);

    // Without that too, they serve, but not a client that has heard of the growth.
    let restored = start_pair("image", "old");
    site.wait_until_ready(0);
    let impatient = client.with_stall_timeout(Duration::from_secs(2));
    let refusal = runtime.block_on(impatient.close(1)).unwrap_err().to_string();
    assert!(refusal.contains("change of nodes"), "{refusal}");

    // Their machines are rebuilt from their first image, so all is as on their first day.
    drop(restored);
    let rebuilt = start_pair("image", "empty");
    let form = site.spawn("form c");
    serves_nothing(&form);

    let added = start_added();
    let has_the_first_batch = || {
        site.wait_until_ready(0);
        let account = site.request(0, Method::GET, "/v1/accounts/3?epoch=0").send().unwrap();
        assert!(account.text().unwrap().contains(r#""ring":"1""#));
    };
    has_the_first_batch();

    // Once one has been removed, the current configuration tells it so, even if it is empty again.
    let stops = |mut node: Running| {
        node.wait();
        assert!(node.output().contains("has been removed"), "{}", node.output());
    };
    assert!(site.run("remove-node c 0 1").contains("has 3 nodes"));
    rebuilt.into_iter().for_each(stops);
    stops(start(0, "c", "empty-again"));

    // Its first configuration does not, but the running cluster does.
    stops(start(0, "image", "empty-and-told"));

    // If nobody can tell them, they wait, and serve nothing.
    drop(added);
    serves_nothing(&start_pair("image", "empty-once-more")[0]);

    // A machine comes back under an id that the first configuration does not have.
    let _added = start_added();
    (2..5).for_each(|id| site.wait_until_ready(2 * id));
    site.run(&format!("add-node c {} --no-wait", host(0)));
    let returned = site.node(5);
    assert!(site.run(&format!("add-node c {}", host(0))).contains("has 4 nodes"));
    has_the_first_batch();
    drop(returned);
    site.refuse("node --config image/cluster.toml --id 5 --data x", "--id must be from 0 to 1");
}

#[test]
fn a_command_changes_no_other_cluster_than_its_folders() {
    let site = Site::new();
    site.run("init c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    site.run("init other --nodes 2 --workers 2 --port PORT --epoch-every manual");
    let (_nodes, before) = ([site.node(0), site.node(1)], site.read("other/cluster.toml"));
    for id in 0..2 {
        wait_until("it answers", || status(site.request(id, Method::GET, "/v1/formation")) == 200);
    }
    site.refuse("form other", "another cluster.toml");
    site.wait_until_ready(0);
    let add = format!("add-node other 127.0.0.1:{} --no-wait", site.port + 4);
    for command in [
        "remove-node other 1",
        &add,
        "form other",
        "change-job other",
        "upgrade other",
        "resume other",
    ] {
        site.refuse(command, "another cluster.toml");
    }
    let status: Value =
        serde_json::from_str(&site.run("status --to 127.0.0.1:PORT --json")).unwrap();
    assert!(status["nodes"].as_array().unwrap().len() == 2 && status["resizing"].is_null());
    assert_eq!(site.read("other/cluster.toml"), before);
}

#[test]
fn a_command_that_waits_keeps_what_was_written_to_the_configuration_meanwhile() {
    let site = Site::new();
    site.run("init c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    let mut nodes = vec![site.node(0), site.node(1)];
    site.wait_until_ready(0);
    let add = |id: u16| format!("add-node c 127.0.0.1:{}", site.port + 2 * id);
    let mut first = site.spawn(&add(2));
    wait_until("the change has begun", || first.output().contains("waiting for node 2 to start"));
    site.run(&format!("{} --no-wait", add(3)));
    let edited = site.read("c/cluster.toml") + "[timing]\nlatency_target = '400ms'\n";
    std::fs::write(site.path("c/cluster.toml"), edited).unwrap();

    nodes.extend([site.node(2), site.node(3)]);
    assert!(first.wait().success(), "{}", first.output());
    let config = site.read("c/cluster.toml");
    assert!(config.matches("[[node]]").count() == 4 && config.contains("400ms"), "{config}");
}

#[test]
fn a_node_can_be_added_after_an_addition_that_the_file_never_recorded_was_called_off() {
    let site = Site::new();
    site.run("init c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    let _nodes = [site.node(0), site.node(1)];
    site.wait_until_ready(0);
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    // This is all that `add-node` has done if it is killed before it writes the file.
    let add = serde_json::json!({ "add": [{ "id": 2, "address": host(2) }] }).to_string();
    assert_eq!(status(site.request(0, Method::POST, "/v1/nodes").body(add)), 200);
    site.refuse(&format!("add-node c {}", host(3)), "another node's");
    site.run("remove-node c 2");

    let add = format!("add-node c {}", host(3));
    assert!(site.run(&format!("{add} --no-wait")).contains("--id 3"));
    let _added = site.node(3);
    assert!(site.run(&add).contains("has 3 nodes"));
    site.load();
}
