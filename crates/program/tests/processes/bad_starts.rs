//! A node that is started wrongly stops with one clear line, and harms nothing.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use tidewater_workload::Change;

use crate::auditor::Auditor;
use crate::cluster::{self, PROGRAM, block_on, csv};

#[track_caller]
fn assert_stops(config: &Path, id: u16, data: &Path, saying: &str) {
    let mut node = Command::new(PROGRAM);
    node.arg("node").arg("--config").arg(config).args(["--id", &id.to_string(), "--data"]);
    // Should it start after all, it stops at the end of its input and the test fails, not hangs.
    let output = node.arg(data).arg("--supervised").stdin(Stdio::null()).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), said.lines().count()), (Some(1), 1), "{said}");
    assert!(said.starts_with("error: ") && said.contains(saying), "`{said}` lacks `{saying}`");
}

#[test]
fn a_bad_configuration_stops_the_node() {
    let (mut cluster, _) = cluster::start(1);
    cluster.kill(0);
    let (config, data) = (cluster.dir().join("cluster.toml"), cluster.data_dir(0));
    assert_stops(&cluster.dir().join("absent.toml"), 0, &data, "absent.toml");
    assert_stops(&config, 1, &data, "--id");
    let good = fs::read_to_string(&config).unwrap();
    for (from, to, saying) in [
        ("workers = 7", "workers = ", "cluster.toml"),
        ("workers = 7", "workers = 0", "workers"),
        ("workers = 7", "wokers = 7", "wokers"),
        ("workers = 7", "workers = 8", "fixed for a cluster's life"),
        ("\"manual\"", "\"often\"", "often"),
    ] {
        fs::write(&config, good.replace(from, to)).unwrap();
        assert_stops(&config, 0, &data, saying);
    }
}

#[test]
fn a_taken_port_stops_the_node() {
    let (mut cluster, _) = cluster::start(1);
    cluster.kill(0);
    let address = &cluster.addresses()[0];
    let _taken = TcpListener::bind(address).unwrap();
    let port = address.rsplit(':').next().unwrap();
    assert_stops(&cluster.dir().join("cluster.toml"), 0, &cluster.data_dir(0), port);
}

#[test]
fn a_folder_of_another_node_or_cluster_stops_the_node_and_is_left_as_it_was() {
    let ((mut ours, client), (mut theirs, _)) = (cluster::start(2), cluster::start(2));
    let changes = [Change { from: 1, to: 2, delta: 1 }];
    block_on(client.producer("links", "p").send(0, None, &csv(&changes))).unwrap();
    for node in 0..2 {
        ours.kill(node);
        theirs.kill(node);
    }
    assert_stops(&ours.dir().join("cluster.toml"), 1, &ours.data_dir(0), "belongs to node 0");
    assert_stops(&theirs.dir().join("cluster.toml"), 1, &ours.data_dir(1), "belongs to cluster");

    (0..2).for_each(|node| ours.start(node).unwrap());
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

#[test]
fn a_lone_node_whose_log_is_damaged_stops_rather_than_start_a_new_cluster() {
    let (mut cluster, client) = cluster::start(1);
    let changes = [Change { from: 1, to: 2, delta: 1 }];
    block_on(client.producer("links", "p").send(0, None, &csv(&changes))).unwrap();
    cluster.kill(0);
    let (config, data) = (cluster.dir().join("cluster.toml"), cluster.data_dir(0));
    fs::remove_dir_all(data.join("tidewater-log")).unwrap();
    assert_stops(&config, 0, &data, "the only copy");
}

#[test]
fn a_cluster_takes_no_write_that_was_meant_for_the_one_that_it_replaced() {
    let (cluster, client) = cluster::start(1);
    block_on(client.status()).unwrap();
    let (_cluster, newcomer) = cluster::replace(cluster);
    block_on(newcomer.status()).unwrap();

    let batch = csv(&[Change { from: 1, to: 2, delta: 1 }]);
    block_on(client.producer("links", "p").send(0, None, &batch)).unwrap_err();
    block_on(client.close(0)).unwrap_err();
    assert_eq!(block_on(newcomer.status()).unwrap().open_epoch, 0);
    block_on(newcomer.close(0)).unwrap();
    Auditor::new(&newcomer).check_epoch(&[]);
}
