//! A node that holds the last copy of something keeps it, and says so.

use std::fs;
use std::path::Path;

use crate::cluster;
use crate::disks::{metric, restore_in_place, send, snapshot, wait_for};
use crate::readiness::get;

fn segments(folder: &Path) -> Vec<Vec<u8>> {
    let files = fs::read_dir(folder.join("tidewater-fragments")).unwrap();
    let mut contents: Vec<_> = files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect();
    contents.sort();
    contents
}

/// One disk is old, one node lags and one is down. That is a majority failed, so the batch is lost.
#[test]
fn the_only_node_that_holds_a_lost_batch_keeps_it_and_raises_an_alarm() {
    let (mut cluster, client) = cluster::start(3);
    cluster.kill(2);
    // The copy must know of any election that follows, or node 0 may not be the one to give way.
    send(&client, 0..1);
    let copy = snapshot(&cluster, 1);
    // Each later write records on node 0's disk that the batch before has committed.
    send(&client, 1..4);
    (0..2).for_each(|node| cluster.kill(node));
    let last_copy = segments(&cluster.data_dir(0));
    restore_in_place(&cluster, 1, &copy);
    (1..3).for_each(|node| cluster.start(node).unwrap());
    cluster.wait_until_ready().unwrap();

    cluster.start(0).unwrap();
    let mut last_words = None;
    wait_for("node 0 to stop", || {
        last_words = cluster.check_alive().err();
        last_words.is_some()
    });
    let last_words = format!("{:#}", last_words.unwrap());
    assert!(
        last_words.contains("another history") && !last_words.contains("empty"),
        "{last_words}"
    );

    cluster.start(0).unwrap();
    cluster.wait_until_ready().unwrap();
    let kept = cluster.data_dir(0).join("quarantine/1");
    assert!(segments(&kept) == last_copy && kept.join("tidewater-log").exists());
    assert!(fs::read_to_string(kept.join("reason")).unwrap().contains("another history"));
    assert_eq!(metric(&cluster, 0, "quarantined_copies"), 1);
    let is_alarmed = |node| get(&cluster, node, "/v1/status").1.contains("quarantine/");
    wait_for("every node to raise the alarm", || (0..3).all(is_alarmed));

    fs::rename(kept, cluster.dir().join("archived")).unwrap();
    wait_for("the alarm to end", || !(0..3).any(is_alarmed));
}
