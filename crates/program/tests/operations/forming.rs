//! A cluster forms when `form` is run, and at no other time.

use std::fs;
use std::process::Command;
use std::time::Duration;

use reqwest::Method;
use serde_json::Value;

use crate::program::{BATCH, DIGEST, LINKS, Site, status, wait_until};

/// Several times as long as empty nodes once took to form a cluster by themselves.
const TEMPTED_FOR: Duration = Duration::from_secs(4);

/// Runs `form`, and returns the cluster's id.
fn form(site: &Site) -> String {
    id_in(&site.run("form c --json"))
}

fn refusal(site: &Site, command: &str) -> String {
    let mut refused = site.spawn(command);
    assert!(!refused.wait().success(), "{}", refused.output());
    refused.output()
}

fn id_in(output: &str) -> String {
    let last: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    last["cluster"].as_str().unwrap().to_owned()
}

#[test]
fn nodes_that_have_all_lost_their_disks_form_no_second_cluster_until_they_are_told_to() {
    let site = Site::new();
    let mut up = site.spawn("up c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    wait_until("up is ready", || up.output().contains("2 nodes are ready"));
    site.load();
    let first = id_in(&site.run("status --to 127.0.0.1:PORT --json"));
    up.signal("INT");
    up.wait();
    (0..2).for_each(|id| fs::remove_dir_all(site.path(&format!("c/node-{id}"))).unwrap());

    let up = site.spawn("up c");
    let is_listening = |offset| status(site.request(offset, Method::GET, "/healthz")) == 200;
    wait_until("both are listening", || is_listening(0) && is_listening(1));
    std::thread::sleep(TEMPTED_FOR);
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);
    wait_until("up says why it waits", || up.output().contains("form c"));

    assert!(refusal(&site, "form c").contains("formed on these nodes before"));
    assert_ne!(id_in(&site.run("form c --force --json")), first);
    wait_until("up is ready", || up.output().contains("2 nodes are ready"));
}

#[test]
fn form_waits_for_every_node_and_may_be_killed_repeated_and_run_twice_at_once() {
    let site = Site::new();
    site.run("init c --nodes 3 --workers 3 --port PORT --epoch-every manual");
    let mut nodes = vec![site.node(0), site.node(1)];
    let killed = site.spawn("form c");
    wait_until("it says whom it waits for", || killed.output().contains("node 2"));
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);

    let mut rivals = [site.spawn("form c --json"), site.spawn("form c --json")];
    nodes.push(site.node(2));
    drop(killed);
    let ids = rivals.each_mut().map(|rival| {
        assert!(rival.wait().success(), "{}", rival.output());
        id_in(&rival.output())
    });
    assert_eq!(ids[0], ids[1]);
    site.load();

    // Node 0 is the one that forms clusters. First it is down, and then it is empty.
    drop(nodes.remove(0));
    assert_eq!(form(&site), ids[0]);
    fs::remove_dir_all(site.path("data-0")).unwrap();
    nodes.push(site.node(0));
    assert_eq!(form(&site), ids[0]);
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1").contains(DIGEST));
}

#[test]
fn form_refuses_nodes_that_disagree_or_that_hold_what_is_left_of_another_cluster() {
    let site = Site::new();
    site.run("init c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    let other = site.read("c/cluster.toml").replace("workers = 2", "workers = 3");
    fs::write(site.path("other.toml"), other).unwrap();
    let (first, misfit) = (site.node(0), site.spawn("node --config other.toml --id 1 --data x"));
    let mut refused = site.spawn("form c");
    assert!(!refused.wait().success() && refused.output().contains("another cluster.toml"));

    drop(misfit);
    let nodes = [first, site.node(1)];
    form(&site);
    site.load();
    drop(nodes);
    (0..2).for_each(|id| {
        fs::remove_dir_all(site.path(&format!("data-{id}/tidewater-log"))).unwrap();
    });
    let _nodes = [site.node(0), site.node(1)];
    let mut refused = site.spawn("form c");
    assert!(!refused.wait().success() && refused.output().contains("data of an earlier cluster"));
}

#[test]
fn a_node_with_another_epoch_timer_is_kept_out_until_a_majority_has_that_timer() {
    let site = Site::new();
    site.run("init c --nodes 3 --workers 3 --port PORT --epoch-every manual");
    let mut nodes = Vec::from_iter((0..3).map(|id| site.node(id)));
    (0..3).for_each(|node| site.wait_until_ready(node));
    let timed = site.read("c/cluster.toml").replace("manual", "100ms");
    fs::write(site.path("timed.toml"), timed).unwrap();
    let on_a_timer =
        |id| site.spawn(&format!("node --config timed.toml --id {id} --data data-{id}"));

    nodes.pop();
    let misfit = on_a_timer(2);
    let is_let_in = || status(site.request(2, Method::GET, "/servingz")) == 200;
    wait_until("it is let in or not", || {
        is_let_in() || misfit.output().contains("another cluster.toml")
    });
    assert!(!is_let_in(), "it would close epochs as soon as it led");
    let batch = || site.request(0, Method::PUT, &format!("{BATCH}?epoch=0")).body(LINKS);
    wait_until("the others take input for epoch 0", || status(batch()) == 200);

    // No folder is tied to the setting.
    nodes.pop();
    let _second = on_a_timer(1);
    wait_until("it is let in", is_let_in);
    let announced = site.run(&format!("watch --to 127.0.0.1:{} --from 0 --count 1", site.port + 2));
    assert!(announced.contains(DIGEST), "{announced}");
}

#[test]
fn a_file_from_before_a_growth_forms_no_second_cluster_that_outlasts_meeting_the_first() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    site.run(&format!("init c --hosts {} --workers 2 --epoch-every manual --insecure", host(0)));
    let (first, stale) = (site.node(0), site.read("c/cluster.toml"));
    site.wait_until_ready(0);
    site.load();
    let add = format!("add-node c {} {}", host(1), host(2));
    site.run(&format!("{add} --no-wait"));
    let added = [site.node(1), site.node(2)];
    site.run(&add);
    let current = site.read("c/cluster.toml");

    // Node 0 is rebuilt while the others are down, and the operator's own file is put back too.
    drop((first, added));
    fs::remove_dir_all(site.path("data-0")).unwrap();
    fs::write(site.path("c/cluster.toml"), &stale).unwrap();
    let mut rebuilt = site.node(0);
    let mut refused = site.spawn("form c");
    assert!(!refused.wait().success() && refused.output().contains("nodes have been added"));

    // In another folder it takes a false word from the operator.
    fs::create_dir(site.path("image")).unwrap();
    fs::write(site.path("image/cluster.toml"), stale).unwrap();
    site.run("form image --force");
    let other_rows = "from,to,delta\n3,4,1\n";
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(other_rows)), 200);

    fs::write(site.path("c/cluster.toml"), current).unwrap();
    let _added = [site.node(1), site.node(2)];
    rebuilt.wait();
    assert!(rebuilt.output().contains("a second cluster"), "{}", rebuilt.output());
    let _rebuilt = site.node(0);
    site.wait_until_ready(0);
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1").contains(DIGEST));
    assert!(site.path("data-0/quarantine/1").exists());
}

/// Wherever nodes were added from, the folder that is used for `form` need not know of it.
#[test]
fn neither_the_folder_that_formed_a_cluster_nor_an_earlier_copy_of_it_forms_another() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    let copy = |from: &str, to: &str| {
        let status = Command::new("cp").arg("-a").args([site.path(from), site.path(to)]).status();
        assert!(status.unwrap().success());
    };
    copy("c", "backup");
    fs::create_dir(site.path("bare")).unwrap();
    copy("c/cluster.toml", "bare");
    let first = site.node(0);
    let is_empty = |it: reqwest::blocking::Response| it.status() == 200;
    wait_until("it is up", || {
        site.request(0, Method::GET, "/v1/formation").send().is_ok_and(is_empty)
    });
    drop(first);
    copy("data-0", "first-image");
    let first = site.node(0);
    form(&site);

    drop(first);
    fs::remove_dir_all(site.path("data-0")).unwrap();
    copy("first-image", "data-0");
    let rebuilt = site.node(0);
    for folder in ["bare", "backup", "c"] {
        assert!(refusal(&site, &format!("form {folder}")).contains("--force"), "{folder}");
    }
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);

    drop(rebuilt);
    let up = site.spawn("up backup");
    wait_until("up says why it waits", || up.output().contains("form backup --force"));
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);
    site.run("form backup --force");
    wait_until("up is ready", || up.output().contains("1 nodes are ready"));
}

#[test]
fn any_one_node_that_knows_of_a_growth_prevents_a_second_cluster() {
    let site = Site::new();
    site.run("init c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    let (http, peer) = (site.port + 10, site.port + 11);
    let added = format!("[[node]]\nhttp = \"127.0.0.1:{http}\"\npeer = \"127.0.0.1:{peer}\"");
    let grown = format!("initial_nodes = 2\n{}\n{added}\n", site.read("c/cluster.toml"));
    fs::write(site.path("grown.toml"), grown).unwrap();
    let _nodes = [site.node(0), site.spawn("node --config grown.toml --id 1 --data x")];
    let mut refused = site.spawn("form c");
    assert!(!refused.wait().success() && refused.output().contains("nodes have been added"));
}
