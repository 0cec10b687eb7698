//! Workers come back from a chain of increments, whether one node dies, all do, or only a salvage is
//! left. They then go on with that chain, and every answer about the past is still the oracle's.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use tidewater::client::Client;
use tidewater::local::LocalCluster;
use tidewater_workload::{Change, Part, Recipe, Shape, Workload};

use crate::auditor::Auditor;
use crate::cluster::{self, PROGRAM, block_on, csv, restart_all};

/// A chain begins with a full save, and so small a job gets its first only after so many epochs.
const EMPTY_EPOCHS: u64 = 120;
/// Fewer than a rotation takes, so that the faults come at different points of it.
const SAVES_BETWEEN_FAULTS: usize = 7;
/// Links from an account to itself change no state, but make an epoch's input worth an increment.
const PADDING: usize = 12_000;

struct Run {
    client: Client,
    workload: Workload,
    open: u64,
}

impl Run {
    fn changes(&self, epoch: u64) -> Vec<Change> {
        if (1..=EMPTY_EPOCHS).contains(&epoch) {
            return Vec::new();
        }
        let mut changes = self.workload.changes(epoch.saturating_sub(EMPTY_EPOCHS), Part::WHOLE);
        changes.extend([Change { from: 1, to: 1, delta: 1 }; PADDING]);
        changes
    }

    fn send_epoch(&mut self) {
        let (epoch, producer) = (self.open, self.client.producer("links", "test"));
        block_on(producer.send(epoch, Some(epoch), &csv(&self.changes(epoch)))).unwrap();
        block_on(self.client.close(epoch)).unwrap();
        self.open += 1;
    }

    fn status(&self) -> Value {
        block_on(self.client.get_json("/v1/status")).unwrap()
    }

    /// On a busy machine the first save comes early, while the load is still being compacted. The next
    /// increment is then so large that full saves rightly follow, each of which halves that estimate.
    fn load(&mut self) {
        let mut is_saved_early = false;
        for _ in 0..=EMPTY_EPOCHS {
            self.send_epoch();
            let status = self.status();
            let cut = status["checkpoint"]["epoch"].as_u64().or(status["checkpointing"].as_u64());
            is_saved_early |= cut.is_some_and(|epoch| epoch + 1 < EMPTY_EPOCHS);
        }
        if is_saved_early {
            self.save_several_within(3 * EMPTY_EPOCHS);
        }
    }

    /// Runs epochs until several have been saved, and returns the last of those. Full saves alone
    /// would take far more epochs than it allows.
    fn save_increments(&mut self) -> u64 {
        self.save_several_within(70)
    }

    fn save_several_within(&mut self, epochs: u64) -> u64 {
        let (first, mut saved) = (self.open, BTreeSet::new());
        let mut announcements = block_on(async { self.client.announcements(Some(first)) });
        while saved.len() < SAVES_BETWEEN_FAULTS {
            assert!(
                self.open < first + epochs,
                "by epoch {}, only {saved:?} were saved",
                self.open
            );
            self.send_epoch();
            block_on(announcements.next()).unwrap();
            saved.extend(self.sealed_once_saving_ends().filter(|sealed| *sealed >= first));
        }
        saved.pop_last().unwrap()
    }

    fn sealed_once_saving_ends(&self) -> Option<u64> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            std::thread::sleep(Duration::from_millis(20));
            let status = self.status();
            if status["checkpointing"].as_u64().is_none_or(|epoch| epoch >= self.open) {
                return status["checkpoint"]["epoch"].as_u64();
            }
            assert!(Instant::now() < deadline, "a save does not end: {status}");
        }
    }

    /// Goes on, and checks that the workers began after `sealed` rather than replay it.
    fn recover_from(&mut self, sealed: u64) -> u64 {
        let next = self.save_increments();
        let status = self.status();
        assert!(status["generations"][0]["first_epoch"].as_u64() > Some(sealed), "{status}");
        next
    }
}

#[test]
fn payments_survive_every_way_of_restoring_a_chain() {
    survive(Shape::Payments);
}

#[test]
fn identities_survive_every_way_of_restoring_a_chain() {
    survive(Shape::Identity);
}

fn survive(shape: Shape) {
    let (mut cluster, client) = cluster::start(3);
    let workload = Workload::new(Recipe::new(shape, 0.0001, 5)).unwrap();
    let mut run = Run { client, workload, open: 0 };
    run.load();
    let sealed = run.save_increments();

    cluster.kill(run.status()["leader"].as_u64().unwrap() as u16);
    let sealed = run.recover_from(sealed);

    restart_all(&mut cluster);
    let sealed = run.recover_from(sealed);

    salvage(&mut cluster);
    run.client = Client::new(cluster.addresses()).unwrap();
    run.recover_from(sealed);

    let mut auditor = Auditor::new(&run.client);
    for epoch in 0..run.open {
        let changes = run.changes(epoch);
        auditor.check_epoch(&changes);
        if epoch + 20 >= run.open {
            auditor.check_account(changes[0].from);
        }
    }
    cluster.check_alive().unwrap();
}

/// Makes a new cluster of two of the three disks, in the old one's folder and at its addresses.
fn salvage(cluster: &mut LocalCluster) {
    (0..3).for_each(|node| cluster.kill(node));
    let scratch = tempfile::tempdir().unwrap();
    std::fs::rename(cluster.dir(), scratch.path().join("old")).unwrap();
    let run = |command: &str, rest: &str| {
        let mut program = Command::new(PROGRAM);
        program.current_dir(&scratch).arg(command).arg(cluster.dir()).args(rest.split(' '));
        let ended = program.output().unwrap();
        assert!(ended.status.success(), "{ended:?}");
    };
    let address = &cluster.addresses()[0];
    let port = address.rsplit(':').next().unwrap();
    run("init", &format!("--nodes 3 --workers 7 --replicas 1 --epoch-every manual --port {port}"));
    run("salvage", "old/node-0 old/node-2");
    (0..3).for_each(|node| cluster.start(node).unwrap());
    cluster.wait_until_ready().unwrap();
}
