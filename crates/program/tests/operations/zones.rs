//! Zones and replicas, from the command line.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::program::{Site, wait_until};

fn status_of(site: &Site) -> Value {
    serde_json::from_str(&site.run("status --json --to 127.0.0.1:PORT")).unwrap()
}

/// Waits until the replicas have these nodes.
fn wait_for_replicas(site: &Site, expected: &[&[u64]]) {
    let expected = BTreeSet::from_iter(expected.iter().map(|it| BTreeSet::from_iter(it.to_vec())));
    wait_until(&format!("the replicas are {expected:?}"), || {
        let nodes = |it: &Value| serde_json::from_value(it["nodes"].clone()).unwrap();
        expected == status_of(site)["generations"].as_array().unwrap().iter().map(nodes).collect()
    });
}

#[test]
fn init_makes_a_replica_in_each_zone_and_warns_of_one_that_the_cluster_cannot_lose() {
    let site = Site::new();
    let said = site.run("init a --hosts a@east,b:9000@west,[::1]@north,a@north,c@west --insecure");
    assert!(!said.contains("warning"), "{said}");
    let written = site.read("a/cluster.toml");
    assert!(written.contains("replicas = 3") && written.contains("a:7402"), "{written}");
    assert_eq!(written.matches(r#"zone = "north""#).count(), 2);
    assert!(site.run("init b --nodes 4 --zones 3").contains("zone z1 holds 2 of the 4 nodes"));
    site.refuse("up b --zones 2", "--zones differs");

    site.refuse("init c --hosts a@east,b,c@west", "node 1, at b:7400, has no zone");
    site.refuse("init c --hosts a@east,b@west --zones 2", "either --zones or HOST@ZONE");
    site.refuse("init c --hosts a@,b@west", "is no zone's name");
    site.refuse("init c --hosts @east", "neither HOST nor HOST:PORT");
    for count in [0, 4] {
        site.refuse(&format!("init c --nodes 3 --zones {count}"), "--zones must be 1 to 3");
    }
    assert!(!site.path("c").exists());
}

#[test]
fn a_running_cluster_takes_zones_and_replicas_and_keeps_them_through_a_replacement() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    let hosts = [0, 1, 2].map(host).join(",");
    site.run(&format!("init c --hosts {hosts} --workers 4 --epoch-every manual --insecure"));
    let mut nodes = Vec::from_iter((0..3).map(|id| site.node(id)));
    site.wait_until_ready(0);
    let to = format!("--to {hosts}");
    let mut bench =
        site.spawn(&format!("bench --scale 0.0001 --epochs 80 --epoch-every 250ms --json {to}"));

    let before = site.read("c/cluster.toml");
    site.refuse(&format!("add-node c {}@east", host(3)), "the cluster has no zones yet");
    site.refuse("set-zones c 0@east 1@west", "node 2, at");
    site.refuse("set-zones c 0@east 1@west 2@north 0@west", "node 0 is given two zones");
    site.refuse("set-zones c 7@east", "lists no node `7`");
    site.refuse("set-replicas c 4", "must be 1 to 3");
    assert_eq!(site.read("c/cluster.toml"), before);

    let said = site.run(&format!("set-zones c 0@east {}@west 2@north", host(1)));
    assert!(said.contains("set-replicas c 3"), "{said}");
    site.run("set-replicas c 3");
    wait_for_replicas(&site, &[&[0], &[1], &[2]]);
    assert!(
        site.run(&format!("status {to}")).contains("Without zone west the cluster would survive")
    );

    site.refuse(&format!("add-node c {}", host(3)), "has zones (east, north, west)");
    let add = format!("add-node c {}@west", host(3));
    site.run(&format!("{add} --no-wait"));
    nodes.push(site.node(3));
    site.run(&add);
    site.run("remove-node c 1");
    wait_for_replicas(&site, &[&[0], &[2], &[3]]);
    let west = json!({ "name": "west", "nodes": [3], "if_lost": "carries_on" });
    wait_until("the new node's zone can be lost", || status_of(&site)["zones"][2] == west);

    // Its folder is from before both changes, and the file that it is now given from after.
    drop(nodes.remove(2));
    nodes.push(site.node(2));
    site.wait_until_ready(4);
    assert!(bench.wait().success(), "{}", bench.output());
    let summary: Value = serde_json::from_str(bench.output().lines().last().unwrap()).unwrap();
    assert_eq!((&summary["checked"], &summary["wrong"]), (&80.into(), &0.into()));
}
