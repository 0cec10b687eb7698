//! Every node is killed at once, under load. Nothing acknowledged is lost, nor anything announced
//! contradicted.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;
use tidewater::client::{Announcement, Client};
use tidewater::local::LocalCluster;
use tidewater_workload::Change;

use crate::auditor::Auditor;
use crate::cluster::{self, block_on, csv, restart_all};

const PRODUCERS: u64 = 4;
const EPOCHS: u64 = 160;
/// Restarts after this epoch restore from a checkpoint. Those before it may replay from nothing.
const CHECKPOINTED_BY: u64 = 145;
const KILL_AFTER: [u64; 3] = [10, 60, 150];

/// A batch, and the epoch that its acknowledgement named.
type Acknowledged = (u64, Vec<Change>);

#[test]
fn killing_the_only_node_loses_nothing() {
    survive_kills(1);
}

#[test]
fn killing_both_of_two_nodes_loses_nothing() {
    survive_kills(2);
}

#[test]
fn killing_all_of_three_nodes_loses_nothing() {
    survive_kills(3);
}

#[test]
fn killing_all_of_five_nodes_loses_nothing() {
    survive_kills(5);
}

fn survive_kills(nodes: u16) {
    let (mut cluster, client) = cluster::start(nodes);
    let (heard, acknowledged) = run_under_load(&mut cluster, &client);
    block_on(client.close(EPOCHS)).unwrap();
    // The last acknowledgements face a crash too, and all that follows is told by new processes.
    restart_all(&mut cluster);

    let mut auditor = Auditor::new(&client);
    for epoch in 0..=EPOCHS {
        let batches = acknowledged.iter().filter(|batch| batch.0 == epoch);
        let changes: Vec<_> = batches.clone().flat_map(|batch| batch.1.clone()).collect();
        let again = auditor.check_epoch(&changes);
        assert_eq!(again.batches, batches.count() as u64);
        if let Some(first) = heard.get(epoch as usize) {
            assert_eq!((first.epoch, &first.digest), (epoch, &again.digest));
        }
        if let Some(change) = changes.last().filter(|_| epoch + 20 >= EPOCHS) {
            auditor.check_account(change.from);
        }
    }
    cluster.check_alive().unwrap();
}

fn run_under_load(
    cluster: &mut LocalCluster,
    client: &Client,
) -> (Vec<Announcement>, Vec<Acknowledged>) {
    let stop = &AtomicBool::new(false);
    std::thread::scope(|threads| {
        let start = |producer| threads.spawn(move || produce(client, producer, stop));
        let producers: Vec<_> = (0..PRODUCERS).map(start).collect();
        let heard = threads.spawn(|| close_and_kill(cluster, client)).join();
        stop.store(true, Ordering::Relaxed);
        let acknowledged = producers.into_iter().flat_map(|producer| producer.join().unwrap());
        (heard.unwrap(), acknowledged.collect())
    })
}

/// Closes run ahead of announcements, so that a kill finds epochs in every state.
fn close_and_kill(cluster: &mut LocalCluster, client: &Client) -> Vec<Announcement> {
    let mut announcements = block_on(async { client.announcements(Some(0)) });
    let mut heard = Vec::new();
    for epoch in 0..EPOCHS {
        std::thread::sleep(Duration::from_millis(15));
        block_on(client.close(epoch)).unwrap();
        if epoch == CHECKPOINTED_BY {
            wait_for_a_checkpoint(client);
        }
        if KILL_AFTER.contains(&epoch) {
            restart_all(cluster);
        }
        if epoch >= 2 {
            heard.push(block_on(announcements.next()).unwrap());
        }
    }
    heard
}

fn wait_for_a_checkpoint(client: &Client) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while block_on(client.get_json::<Value>("/v1/status")).unwrap()["checkpoint"].is_null() {
        assert!(Instant::now() < deadline, "there is no checkpoint by epoch {CHECKPOINTED_BY}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Each batch adds a link of its own and takes back that of the batch before, so one that was lost
/// or applied twice would show in the digest. The rest of it churns a graph that all producers share.
fn produce(client: &Client, number: u64, stop: &AtomicBool) -> Vec<Acknowledged> {
    let producer = client.shifted(number as usize).producer("links", &number.to_string());
    let mut random = fastrand::Rng::with_seed(number);
    let (mut acknowledged, mut added) = (Vec::new(), Vec::<Change>::new());
    for sequence in (0..).take_while(|_| !stop.load(Ordering::Relaxed)) {
        let mut changes: Vec<_> = added.drain(..).map(|it| Change { delta: -1, ..it }).collect();
        let own = (1 + number) << 32 | sequence << 1;
        added.push(Change { from: own, to: own + 1, delta: 1 });
        let shared = |_| Change { from: random.u64(..500), to: random.u64(..500), delta: 1 };
        added.extend((0..70).map(shared));
        changes.extend(&added);
        let epoch = block_on(producer.send(sequence, None, &csv(&changes))).unwrap();
        acknowledged.push((epoch, changes));
        std::thread::sleep(Duration::from_millis(2));
    }
    acknowledged
}
