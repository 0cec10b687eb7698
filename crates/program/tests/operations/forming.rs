//! A cluster forms when `form` is run, and at no other time.

use std::fs;
use std::process::Command;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::program::{BATCH, DIGEST, LINKS, Site, status, wait_until};

/// Several times as long as empty nodes once took to form a cluster by themselves.
const TEMPTED_FOR: Duration = Duration::from_secs(4);

const SPENT: &str = "each `init` makes only one";

/// Runs `form`, and returns the cluster's id.
fn form(site: &Site) -> String {
    id_in(&site.run("form c --json"))
}

fn refusal(site: &Site, command: &str) -> String {
    let mut refused = site.spawn(command);
    assert!(!refused.wait().success(), "{}", refused.output());
    refused.output()
}

fn copy(site: &Site, from: &str, to: &str) {
    let status = Command::new("cp").arg("-a").args([site.path(from), site.path(to)]).status();
    assert!(status.unwrap().success());
}

/// Waits for node 0, and returns the id of its empty folder.
fn empty_folder(site: &Site) -> String {
    let ask = || site.request(0, Method::GET, "/v1/formation");
    wait_until("node 0 is up", || status(ask()) == 200);
    let holdings: Value = serde_json::from_str(&ask().send().unwrap().text().unwrap()).unwrap();
    holdings["empty_folder"].as_str().unwrap().to_owned()
}

fn id_in(output: &str) -> String {
    let last: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    last["cluster"].as_str().unwrap().to_owned()
}

#[test]
fn nodes_that_have_all_lost_their_disks_form_no_second_cluster_whatever_their_addresses() {
    let site = Site::new();
    let mut up = site.spawn("up c --nodes 2 --workers 2 --port PORT --epoch-every manual");
    wait_until("up is ready", || up.output().contains("2 nodes are ready"));
    site.load();
    up.signal("INT");
    up.wait();
    (0..2).for_each(|id| fs::remove_dir_all(site.path(&format!("c/node-{id}"))).unwrap());

    let mut up = site.spawn("up c");
    let is_listening = |offset| status(site.request(offset, Method::GET, "/healthz")) == 200;
    wait_until("both are listening", || is_listening(0) && is_listening(1));
    std::thread::sleep(TEMPTED_FOR);
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);
    wait_until("up says why it waits", || up.output().contains("with a new folder"));
    assert!(refusal(&site, "form c").contains(SPENT));

    up.signal("INT");
    up.wait();
    let edited = site.read("c/cluster.toml").replace("peer = \"127.0.0.1", "peer = \"localhost");
    assert!(edited.contains("localhost"));
    fs::write(site.path("c/cluster.toml"), edited).unwrap();
    fs::remove_file(site.path("c/formed")).unwrap();
    let _nodes = [site.node(0), site.node(1)];
    assert!(refusal(&site, "form c").contains(SPENT));
    assert!(refusal(&site, "form c --force").contains("unexpected argument"));
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);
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
    let flags = "--workers 2 --epoch-every manual --insecure --name same";
    let init = |dir| site.run(&format!("init {dir} --hosts {},{} {flags}", host(0), host(1)));
    init("c");
    let (first, stale) = ([0, 1].map(|id| site.node(id)), site.read("c/cluster.toml"));
    site.wait_until_ready(0);
    site.load();
    let add = format!("add-node c {}", [2, 3, 4].map(host).join(" "));
    site.run(&format!("{add} --no-wait"));
    let added = [2, 3, 4].map(|id| site.node(id));
    site.run(&add);
    let current = site.read("c/cluster.toml");

    // The first nodes are rebuilt while the others are down, and the operator's file is put back too.
    drop((first, added));
    (0..2).for_each(|id| fs::remove_dir_all(site.path(&format!("data-{id}"))).unwrap());
    fs::write(site.path("c/cluster.toml"), &stale).unwrap();
    let rebuilt = [0, 1].map(|id| site.node(id));
    assert!(refusal(&site, "form c").contains(SPENT));

    // Without credentials, another `init` can make a cluster of the same name.
    init("namesake");
    site.run("form namesake");
    let other_rows = "from,to,delta\n3,4,1\n";
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(other_rows)), 200);

    fs::write(site.path("c/cluster.toml"), current).unwrap();
    let _added = [2, 3, 4].map(|id| site.node(id));
    for mut node in rebuilt {
        node.wait();
        assert!(node.output().contains("a second cluster"), "{}", node.output());
    }
    let _rebuilt = [0, 1].map(|id| site.node(id));
    site.wait_until_ready(0);
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1").contains(DIGEST));
    assert!(site.path("data-0/quarantine/1").exists());
}

/// Wherever nodes were added from, the folder that is used for `form` need not know of it.
#[test]
fn neither_the_folder_that_formed_a_cluster_nor_an_earlier_copy_of_it_forms_another() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    copy(&site, "c", "backup");
    fs::create_dir(site.path("bare")).unwrap();
    copy(&site, "c/cluster.toml", "bare");
    let first = site.node(0);
    empty_folder(&site);
    drop(first);
    copy(&site, "data-0", "first-image");
    let first = site.node(0);
    form(&site);

    drop(first);
    site.refuse("salvage backup data-0", "is a copy");
    fs::remove_dir_all(site.path("data-0")).unwrap();
    copy(&site, "first-image", "data-0");
    let rebuilt = site.node(0);
    let id = empty_folder(&site);
    for (folder, why) in [("bare", "is a copy"), ("backup", "is a copy"), ("c", SPENT)] {
        assert!(refusal(&site, &format!("form {folder}")).contains(why), "{folder}");
        site.refuse(&format!("ticket {folder} {id}"), why);
    }
    for request in [json!({ "folders": [id] }), json!({ "folders": [id], "ticket": id })] {
        let by_hand = site.request(0, Method::POST, "/v1/formation").body(request.to_string());
        assert_eq!(status(by_hand), 400);
    }
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);

    drop(rebuilt);
    let up = site.spawn("up backup");
    wait_until("up says why it waits", || up.output().contains("is a copy"));
    assert_eq!(status(site.request(0, Method::PUT, BATCH).body(LINKS)), 503);
}

/// The steps are those for Kubernetes, in `deploy/README.md`.
#[test]
fn a_ticket_lets_a_copy_form_the_cluster_once_even_if_node_0_is_rebuilt_from_its_first_image() {
    let site = Site::new();
    site.run("init c --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --workers 3 --port PORT");
    fs::create_dir(site.path("secret")).unwrap();
    for file in ["c/cluster.toml", "c/ca.pem", "c/admin.token"] {
        copy(&site, file, "secret");
    }
    let start = || [0, 1, 2].map(|id| site.node(id));
    let wanted_id = || {
        let advice = refusal(&site, "form secret");
        advice.split_once("ticket ORIGINAL ").expect(&advice).1[..16].to_owned()
    };
    let nodes = start();
    let id = wanted_id();
    site.refuse(&format!("ticket c {}", &id[1..]), "16 hexadecimal digits");
    let ticket = site.run(&format!("ticket c {id}"));
    assert_eq!(site.run(&format!("ticket c {id}")), ticket);
    let form = format!("form secret --json --ticket {}", ticket.trim());

    drop(nodes);
    copy(&site, "data-0", "first-image");
    let nodes = start();
    assert_eq!(id_in(&site.run(&form)), id_in(&site.run(&form)));

    drop(nodes);
    (0..3).for_each(|id| fs::remove_dir_all(site.path(&format!("data-{id}"))).unwrap());
    copy(&site, "first-image", "data-0");
    let _rebuilt = start();
    assert!(refusal(&site, &form).contains("this ticket is not for"));
    site.refuse(&format!("ticket c {}", wanted_id()), SPENT);
    assert!(refusal(&site, "form c").contains(SPENT));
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
