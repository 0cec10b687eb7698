//! A cluster loses most of its disks, says so, and a new one is made from what is left.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};

use crate::program::{Site, status, wait_until};

const LATE_BATCH: &str = "/v1/inputs/links/batches/test/1";
const LATE_LINKS: &str = "from,to,delta\n3,7,1\n";

fn get(site: &Site, node: u16, path: &str) -> Value {
    let reply = site.request(node, Method::GET, path).send().and_then(|reply| reply.text());
    serde_json::from_str(&reply.unwrap_or_default()).unwrap_or_default()
}

fn close(site: &Site, epoch: u64) {
    assert_eq!(status(site.request(0, Method::POST, &format!("/v1/epochs/{epoch}/close"))), 200);
}

fn files_in(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

#[test]
fn two_disks_of_three_are_lost_and_the_third_becomes_a_new_cluster() {
    let site = Site::new();
    site.run("init c --nodes 3 --workers 3 --port PORT --epoch-every manual");
    let mut nodes = Vec::from_iter((0..3).map(|id| site.node(id)));
    (0..3).for_each(|node| site.wait_until_ready(node));
    site.load();
    let mut open = 1;
    wait_until("there is a checkpoint", || {
        close(&site, open);
        open += 1;
        !get(&site, 0, "/v1/status")["checkpoint"].is_null()
    });
    let old = get(&site, 0, "/v1/status");
    // With one node down, the other two must both have whatever is acknowledged.
    nodes.pop();
    let put = || site.request(0, Method::PUT, LATE_BATCH).body(LATE_LINKS);
    wait_until("the last batch is acknowledged", || status(put()) == 200);

    nodes.pop();
    (1..3).for_each(|id| fs::remove_dir_all(site.path(&format!("data-{id}"))).unwrap());
    nodes.extend([site.node(1), site.node(2)]);
    for (id, node) in (0..).zip(&nodes) {
        let says_so = |text: &str| text.contains("2 of the 3 nodes") && text.contains("`salvage`");
        wait_until("status says why", || says_so(&get(&site, id, "/v1/status").to_string()));
        wait_until("the log says why", || says_so(&node.output()));
    }

    site.run("init new --nodes 4 --workers 3 --port PORT --epoch-every manual");
    site.refuse("salvage new data-0", "stop every node first");
    drop(nodes);
    let before = files_in(&site.path("data-0"));
    site.run("init other --nodes 3 --workers 5");
    site.refuse("salvage other data-0", "--workers 3");
    site.refuse("salvage c data-0", "run `init` in a new folder");
    site.refuse("salvage new data-1 data-2", "none of these folders has a usable log");
    let said = site.run("salvage new data-1 data-0");
    assert!(
        said.contains("MAY BE MISSING") && said.contains(&format!("epoch {open} open")),
        "{said}"
    );
    assert!(files_in(&site.path("data-0")) == before, "the survivor's folder was changed");
    let report: Value = serde_json::from_str(&site.read("new/salvage.json")).unwrap();
    assert_eq!((&report["old_cluster"], &report["missing_batches"]), (&old["cluster"], &json!([])));
    assert!(report["checkpoint_epoch"].is_u64());

    // Any majority of the new nodes will do.
    let start =
        |id| site.spawn(&format!("node --config new/cluster.toml --id {id} --data new/node-{id}"));
    let _nodes = [0, 2, 3].map(start);
    wait_until("it serves", || status(site.request(0, Method::GET, "/servingz")) == 200);
    let new = get(&site, 0, "/v1/status");
    assert!(new["cluster"] == report["cluster"] && new["cluster"] != old["cluster"]);
    close(&site, open);
    assert_eq!(
        put().send().unwrap().text().unwrap(),
        json!({ "epoch": open }).to_string(),
        "its id is known"
    );
    for (account, epoch, size) in [(3, open - 1, 3), (9, open, 5)] {
        let found = get(&site, 0, &format!("/v1/accounts/{account}?epoch={epoch}"));
        let closed_at = found["closed_at"].as_str().unwrap();
        assert_eq!(
            found,
            json!({ "epoch": epoch, "closed_at": closed_at, "ring": "1", "size": size, "flagged": 0 })
        );
    }
}

#[test]
fn no_empty_cluster_is_formed_where_a_salvage_was_killed() {
    let site = Site::new();
    site.run("init new --nodes 1 --workers 1 --port PORT");
    fs::create_dir(site.path("new/salvage.partial")).unwrap();
    for command in ["up new", "form new"] {
        site.refuse(command, "did not finish; run it again");
    }
    assert!(!site.path("new/node-0").exists(), "that would keep the salvage from being run again");
}

#[test]
fn nor_if_it_was_still_reading_the_old_folders() {
    let site = Site::new();
    site.run("init new --nodes 1 --workers 1 --port PORT");
    // To open a pipe that nobody writes to takes for ever.
    assert!(Command::new("mkfifo").arg(site.path("old")).status().unwrap().success());
    let salvage = site.spawn("salvage new old");
    wait_until("the salvage has left its mark", || site.path("new/salvage.partial").exists());
    drop(salvage);
    site.refuse("up new", "did not finish; run it again");
}

#[test]
fn a_salvaged_folder_that_was_made_for_another_host_has_no_vote_where_it_was_left() {
    let (site, old) = Site::with_one_node(1);
    drop(old);
    site.run("init new --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let (file, local) = (site.path("new/cluster.toml"), site.read("new/cluster.toml"));
    fs::write(&file, local.replace("127.0.0.1", "192.0.2.1")).unwrap();
    site.run("salvage new data-0");
    fs::write(&file, local).unwrap();

    // For all that this folder can tell, its node has long been running on a copy of it.
    let start = || site.spawn("node --config new/cluster.toml --id 0 --data new/node-0");
    let serves = || status(site.request(0, Method::GET, "/servingz")) == 200;
    let mut node = start();
    assert!(!node.wait().success() && node.output().contains("vouch"), "{}", node.output());
    site.run("vouch new/node-0");
    let _node = start();
    wait_until("it serves", serves);
}
