//! An operator who trusts `/readyz`, and one who did not wait for it.

use std::fs;

use tidewater::client::Client;
use tidewater::local::LocalCluster;

use crate::auditor::Auditor;
use crate::cluster::{self, block_on, csv};
use crate::disks::{metric, send, wait_for};

/// One attempt on one node. The status is 0 if nothing is listening.
pub fn get(cluster: &LocalCluster, node: usize, path: &str) -> (u16, String) {
    let reply = reqwest::blocking::get(format!("http://{}{path}", cluster.addresses()[node]));
    reply.map_or((0, String::new()), |it| (it.status().as_u16(), it.text().unwrap_or_default()))
}

fn wait_until_all_are_ready(cluster: &LocalCluster) {
    wait_for("readiness", || (0..3).all(|node| get(cluster, node, "/readyz").0 == 200));
}

#[test]
fn replacing_each_disk_as_soon_as_all_nodes_are_ready_loses_nothing() {
    let (mut cluster, client) = cluster::start(3);
    let changes = send(&client, 0..50);
    for node in 0..3 {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        cluster.start(node).unwrap();
        wait_until_all_are_ready(&cluster);
        assert_eq!(metric(&cluster, node.into(), "missing_fragments"), 0, "node {node} is ready");
    }
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

#[test]
fn a_cluster_that_cannot_read_its_data_says_so_and_refuses_input_until_it_can() {
    let (mut cluster, client) = cluster::start(3);
    let mut changes = send(&client, 0..5);
    let fragments =
        |cluster: &LocalCluster, node| cluster.data_dir(node).join("tidewater-fragments");
    let spare = |cluster: &LocalCluster, node| cluster.dir().join(format!("spare-{node}"));
    for node in 0..3 {
        cluster.kill(node);
        fs::rename(fragments(&cluster, node), spare(&cluster, node)).unwrap();
    }
    (0..3).for_each(|node| cluster.start(node).unwrap());

    for node in 0..3 {
        let says_so = |path| get(&cluster, node, path).1.contains("cannot read");
        wait_for("the loss to be reported", || says_so("/v1/status") && says_so("/readyz"));
        assert!(metric(&cluster, node, "unreadable_blobs") > 0);
        let log = || fs::read_to_string(cluster.dir().join(format!("node-{node}.log"))).unwrap();
        wait_for("the loss to be logged", || log().contains("cannot read"));
        let client = Client::new([&cluster.addresses()[node]]).unwrap();
        let client = client.with_stall_timeout(std::time::Duration::from_secs(1));
        assert!(block_on(client.producer("links", "late").send(0, None, &csv(&changes))).is_err());
    }

    // Every batch was on two disks, so it is on one of any two.
    for node in 0..2 {
        cluster.kill(node);
        fs::remove_dir_all(fragments(&cluster, node)).unwrap();
        fs::rename(spare(&cluster, node), fragments(&cluster, node)).unwrap();
        cluster.start(node).unwrap();
    }
    wait_until_all_are_ready(&cluster);
    changes.extend(send(&client, 5..6));
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

#[test]
fn the_only_node_replaces_a_log_that_has_rotted_and_so_outlives_a_kill() {
    use std::os::unix::fs::{FileExt, MetadataExt};
    let (mut cluster, client) = cluster::start(1);
    let path = cluster.data_dir(0).join("tidewater-log/log");
    let early = fs::metadata(&path).unwrap().len() - 4;
    let changes = send(&client, 0..20);
    let log = fs::File::options().write(true).open(&path).unwrap();
    let before = log.metadata().unwrap();
    log.write_all_at(b"rot!", early).unwrap();
    log.set_modified(before.modified().unwrap()).unwrap();

    // If this falls beside one of the node's own writes, it is seen, and mended as the node stops.
    wait_for("a new file", || {
        get(&cluster, 0, "/readyz");
        fs::metadata(&path).unwrap().ino() != before.ino()
    });
    cluster.kill(0);
    cluster.start(0).unwrap();
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}
