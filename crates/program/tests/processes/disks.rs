//! Data folders that go back in time, or are damaged under a running node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tidewater::client::Client;
use tidewater::local::LocalCluster;
use tidewater_workload::Change;

use crate::auditor::Auditor;
use crate::cluster::{self, block_on, csv};

/// Sends one link to a batch, and returns the links.
pub fn send(client: &Client, sequences: std::ops::Range<u64>) -> Vec<Change> {
    let producer = client.producer("links", "test");
    let send = |sequence| {
        let change = Change { from: sequence, to: sequence + 1, delta: 1 };
        block_on(producer.send(sequence, None, &csv(&[change]))).unwrap();
        change
    };
    sequences.map(send).collect()
}

pub fn metric(cluster: &LocalCluster, node: usize, name: &str) -> u64 {
    let client = Client::new([&cluster.addresses()[node]]).unwrap();
    let page = block_on(client.get("/metrics")).unwrap();
    let prefix = format!("tidewater_{name} ");
    let value = str::from_utf8(&page).unwrap().lines().find_map(|it| it.strip_prefix(&prefix));
    value.unwrap().parse().unwrap()
}

pub fn wait_for(what: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "waited a minute for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Copies a running node's folder as it is at one instant.
pub fn snapshot(cluster: &LocalCluster, node: u16) -> PathBuf {
    let (pid, copy) = (cluster.pid(node).unwrap(), cluster.dir().join("snapshot"));
    // Threads go on for a moment after the signal, and may rename a file that `cp` has listed.
    let wait = format!("while grep -qs '^State:.[RSD]' /proc/{pid}/task/*/status; do :; done");
    let script = format!(r#"kill -STOP {pid} && {wait} && cp -a "$0" "$1" && kill -CONT {pid}"#);
    let status =
        Command::new("sh").args(["-c", &script]).arg(cluster.data_dir(node)).arg(&copy).status();
    assert!(status.unwrap().success());
    copy
}

pub fn restore(cluster: &LocalCluster, node: u16, copy: &Path) {
    fs::rename(cluster.data_dir(node), cluster.dir().join("replaced")).unwrap();
    fs::rename(copy, cluster.data_dir(node)).unwrap();
}

/// Overwrites the folder so that the node cannot tell, as when a whole disk is put back.
pub fn restore_in_place(cluster: &LocalCluster, node: u16, copy: &Path) {
    let folder = cluster.data_dir(node);
    fs::remove_dir_all(folder.join("tidewater-fragments")).unwrap();
    assert!(Command::new("cp").arg("-aT").arg(copy).arg(&folder).status().unwrap().success());
    tidewater::testing::pass_off_as_original(&folder).unwrap();
}

#[test]
fn a_copied_folder_does_not_help_a_stale_node_to_lose_a_batch_though_nothing_else_gives_it_away() {
    let (mut cluster, client) = cluster::start(3);
    cluster.kill(2);
    let mut changes = send(&client, 0..1);
    let copy = snapshot(&cluster, 1);
    changes.extend(send(&client, 1..2));
    (0..2).for_each(|node| cluster.kill(node));
    restore(&cluster, 1, &copy);

    (1..3).for_each(|node| cluster.start(node).unwrap());
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(metric(&cluster, 2, "nodes_up"), 0, "a leader was elected without the last batch");
    cluster.start(0).unwrap();
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

#[test]
fn a_folder_restored_from_a_live_snapshot_does_not_help_a_stale_node_to_lose_a_batch() {
    let (mut cluster, client) = cluster::start(3);
    let copy = snapshot(&cluster, 1);
    let mut changes = send(&client, 0..20);
    let ticks_later = metric(&cluster, 0, "ledger_applied_index") + 4;
    wait_for("ticks", || {
        (1..3).all(|it| metric(&cluster, it, "ledger_applied_index") > ticks_later)
    });
    cluster.kill(2);
    changes.extend(send(&client, 20..21));
    cluster.kill(0);
    cluster.kill(1);
    restore_in_place(&cluster, 1, &copy);

    (1..3).for_each(|node| cluster.start(node).unwrap());
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(metric(&cluster, 2, "nodes_up"), 0, "a leader was elected without the last batch");
    cluster.start(0).unwrap();
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

#[test]
fn a_node_whose_folder_is_replaced_under_it_stops() {
    let (mut cluster, client) = cluster::start(3);
    let copy = snapshot(&cluster, 1);
    let changes = send(&client, 0..5);
    restore(&cluster, 1, &copy);
    wait_for("the node to stop", || cluster.check_alive().is_err());
    cluster.kill(1);
    cluster.start(1).unwrap();
    cluster.wait_until_ready().unwrap();
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

/// With node 2 down, only the victim and node 0 hold the batches. Node 0 is destroyed as soon as
/// the victim says that it is whole.
fn survive_damage_to_a_running_node(damage: impl Fn(&Path)) {
    let (mut cluster, client) = cluster::start(3);
    cluster.kill(2);
    let changes = send(&client, 0..100);
    let is_whole = |cluster: &LocalCluster| {
        metric(cluster, 1, "ready") == 1 && metric(cluster, 1, "missing_fragments") == 0
    };
    wait_for("the victim to have it all", || is_whole(&cluster));
    let segments = fs::read_dir(cluster.data_dir(1).join("tidewater-fragments")).unwrap();
    segments.for_each(|segment| damage(&segment.unwrap().path()));
    wait_for("the victim to be whole", || is_whole(&cluster));
    assert!(metric(&cluster, 1, "repaired_fragments_total") > 0, "it has not noticed");

    (0..2).for_each(|node| cluster.kill(node));
    (1..3).for_each(|node| cluster.start(node).unwrap());
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

fn for_writing(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

#[test]
fn deleted_fragments_count_as_missing_at_once() {
    survive_damage_to_a_running_node(|path| fs::remove_file(path).unwrap());
}

#[test]
fn truncated_fragments_count_as_missing_at_once() {
    survive_damage_to_a_running_node(|path| for_writing(path).set_len(3000).unwrap());
}

#[test]
fn overwritten_fragments_count_as_missing_at_once() {
    survive_damage_to_a_running_node(|path| {
        for_writing(path).write_all_at(&[7; 200], 3000).unwrap()
    });
}
