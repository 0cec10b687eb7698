//! A cluster grows and shrinks while it runs.

use reqwest::Method;
use serde_json::Value;

use crate::program::{Site, status, wait_until};

const CREDENTIALS: &str = "--ca c/ca.pem --token-file c/admin.token";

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
    wait_until("its death is noticed", || status()["nodes"][2]["state"] == "down");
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
fn a_cluster_of_one_grows_only_by_retiring_the_node_that_could_form_it_again() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    site.run(&format!("init c --hosts {} --workers 2 --epoch-every manual --insecure", host(0)));
    let (mut founder, first_config) = (site.node(0), site.read("c/cluster.toml"));
    site.wait_until_ready(0);
    site.load();

    let add = format!("add-node c {} {}", host(1), host(2));
    site.refuse(&add, "would form a second cluster; retire one of them in the same change");
    assert_eq!(site.read("c/cluster.toml"), first_config);
    site.run(&format!("{add} --replacing 0 --no-wait"));
    let _added = [site.node(1), site.node(2)];
    assert!(site.run(&format!("{add} --replacing 0")).contains("has 2 nodes"));
    founder.wait();

    // Its machine comes back under an id that the first configuration does not have.
    site.run(&format!("add-node c {} --no-wait", host(0)));
    let returned = site.node(3);
    assert!(site.run(&format!("add-node c {}", host(0))).contains("has 3 nodes"));
    site.wait_until_ready(0);
    let account = site.request(0, Method::GET, "/v1/accounts/3?epoch=0").send().unwrap();
    assert!(account.text().unwrap().contains(r#""ring":"1""#));
    drop(returned);
    std::fs::write(site.path("c/cluster.toml"), first_config).unwrap();
    site.refuse("node --config c/cluster.toml --id 3 --data empty", "--id must be from 0 to 0");
}

#[test]
fn a_removed_founder_that_is_started_empty_forms_no_second_cluster() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    site.run(&format!("init c --hosts {} --workers 2 --epoch-every manual --insecure", host(0)));
    for copy in ["own", "image"] {
        std::fs::create_dir(site.path(copy)).unwrap();
        std::fs::copy(site.path("c/cluster.toml"), site.path(copy).join("cluster.toml")).unwrap();
    }
    let start =
        |dir, data| site.spawn(&format!("node --config {dir}/cluster.toml --id 0 --data {data}"));
    let mut founder = start("own", "first");
    site.wait_until_ready(0);
    site.run(&format!("add-node c {} --replacing 0 --no-wait", host(1)));
    let successor = site.node(1);
    founder.wait();

    // Its machine is rebuilt from its first image, so only the running cluster can tell it.
    let mut revived = start("image", "second");
    revived.wait();
    assert!(revived.output().contains("has been removed"), "{}", revived.output());

    // Nobody can tell it, so only its own note can.
    drop(successor);
    let _revived = start("own", "third");
    let readiness = || status(site.request(0, Method::GET, "/readyz"));
    wait_until("it is listening", || readiness() != 0);
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(readiness(), 503);
}
