//! Every disk is copied while the cluster is stopped, and later put back without a trace. No node
//! can tell that from a restart, so it is the clients that must notice.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use tidewater::client::{Announcement, Client, Error};
use tidewater::local::LocalCluster;
use tidewater_workload::Change;

use crate::cluster::{self, PROGRAM, block_on, csv};

const NODES: u16 = 3;

/// Stops every node, does something to each one's folder, and starts them all again.
fn while_stopped(cluster: &mut LocalCluster, handle: impl Fn(&Path)) {
    (0..NODES).for_each(|node| cluster.kill(node));
    (0..NODES).for_each(|node| handle(&cluster.data_dir(node)));
    (0..NODES).for_each(|node| cluster.start(node).unwrap());
}

fn copy_every_disk(cluster: &mut LocalCluster) {
    while_stopped(cluster, |folder| {
        let copy = folder.with_extension("copy");
        assert!(Command::new("cp").arg("-a").args([folder, &copy]).status().unwrap().success());
    });
}

fn restore_every_disk(cluster: &mut LocalCluster) {
    while_stopped(cluster, |folder| {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("copy"), folder).unwrap();
        tidewater::testing::pass_off_as_original(folder).unwrap();
    });
}

/// Fills `epoch` with one link from account 0, and closes it.
fn link(client: &Client, epoch: u64, to: u64) {
    let batch = csv(&[Change { from: 0, to, delta: 1 }]);
    block_on(client.producer("links", "test").send(epoch, Some(epoch), &batch)).unwrap();
    block_on(client.close(epoch)).unwrap();
}

#[test]
fn watch_stops_rather_than_cross_into_the_history_of_a_restored_copy() {
    let (mut cluster, client) = cluster::start(NODES);
    link(&client, 0, 1);
    copy_every_disk(&mut cluster);
    let mut watch = Command::new(PROGRAM)
        .args(["watch", "--from", "0", "--count", "3", "--to", &cluster.addresses().join(",")])
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    link(&client, 1, 2);
    assert!(lines.nth(1).unwrap().starts_with("epoch 1 is final"));

    restore_every_disk(&mut cluster);
    link(&client, 1, 3);
    link(&client, 2, 4);
    assert_eq!(lines.next(), None);
    let ended = watch.wait_with_output().unwrap();
    assert!(!ended.status.success());
    assert!(String::from_utf8_lossy(&ended.stderr).contains("restored from a copy"), "{ended:?}");
}

fn hear(client: &Client, epoch: u64) -> Result<Announcement, Error> {
    block_on(async { client.announcements(Some(epoch)).next().await })
}

#[test]
fn a_client_notices_a_restored_copy_in_any_later_subscription_even_if_the_digests_agree() {
    let (mut cluster, client) = cluster::start(NODES);
    link(&client, 0, 1);
    copy_every_disk(&mut cluster);
    link(&client, 1, 1);
    block_on(client.close(2)).unwrap();
    let [shared, _, lost] = [0, 1, 2].map(|epoch| hear(&client, epoch).unwrap());

    restore_every_disk(&mut cluster);
    let newcomer = Client::new(cluster.addresses()).unwrap();
    assert_eq!(hear(&newcomer, 0).unwrap().chain, shared.chain);
    block_on(newcomer.status()).unwrap();
    let impatient = client.clone().with_stall_timeout(Duration::from_secs(1));
    assert!(matches!(hear(&impatient, 3), Err(Error::HistoryChanged { epoch: 2 })));

    (1..5).for_each(|epoch| block_on(newcomer.close(epoch)).unwrap());
    let again = hear(&newcomer, 2).unwrap();
    assert_eq!((again.digest, again.batches), (lost.digest, lost.batches));
    for epoch in 0..5 {
        assert!(matches!(hear(&client, epoch), Err(Error::HistoryChanged { epoch: 2 })));
    }
}

#[test]
fn a_subscriber_is_told_of_a_new_cluster_that_has_yet_to_reach_its_epoch() {
    let (cluster, client) = cluster::start(NODES);
    link(&client, 0, 1);
    hear(&client, 0).unwrap();

    let (_cluster, newcomer) = cluster::replace(cluster);
    block_on(newcomer.status()).unwrap();
    let heard = hear(&client.with_stall_timeout(Duration::from_secs(1)), 1);
    assert!(matches!(heard, Err(Error::ClusterChanged { .. })), "{heard:?}");
}
