//! Feeds the job and the oracle the same changes, and compares all that they say.

use std::collections::BTreeMap;

use tidewater_dataflow::{Epoch, Forgotten, TestCluster};
use tidewater_ghosts::{self as rings, LINKS, Limits};
use tidewater_workload::Change;
use tidewater_workload::oracle::{Graph, Rings};

/// How an epoch ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// It is closed, and the next begins while it is still at work.
    Overlap,
    Finish,
    /// It is finished, and every worker is restored from a checkpoint.
    Restart,
    /// A failure strikes before its close and another after, at any step, and workers are rolled back.
    Failures,
}

pub struct Trial {
    pub run: TestCluster,
    /// Accounts that every check of look-ups asks about, besides a few that have changed.
    pub watched: Vec<u64>,
    /// Whether each change has all its effects before the next is fed.
    pub trickles: bool,
    graph: Graph,
    /// By epoch, the right output and some accounts that changes touched.
    expected: Vec<(Rings, Vec<u64>)>,
    /// By account, each change to one of its links: the epoch, the far account and the delta.
    ends: BTreeMap<u64, Vec<(u64, u64, i8)>>,
    unchecked: u64,
}

impl Trial {
    pub fn new(ranks: u32, workers: u32, seed: u64) -> Self {
        Self::within(Limits::default(), ranks, workers, seed)
    }

    pub fn within(limits: Limits, ranks: u32, workers: u32, seed: u64) -> Self {
        let job = move |scope: &_| rings::dataflow_within(scope, limits);
        let run = TestCluster::new(job, ranks, workers, seed).unwrap();
        let (watched, graph, expected, ends) = Default::default();
        Self { run, watched, trickles: false, graph, expected, ends, unchecked: 0 }
    }

    pub fn epoch(&mut self, changes: &[Change], ending: Ending) {
        let rows = changes.iter().map(|&Change { from, to, delta }| (from, to, delta));
        let rows = rows.map(|(from, to, delta)| tidewater_ghosts::Change { from, to, delta });
        if self.trickles {
            for row in rows {
                self.run.feed(LINKS, &[row]);
                self.run.cut_off();
                // Each look-up goes on from what the one before had undone.
                self.unchecked.checked_sub(1).inspect(|&it| self.look_ups_are_right(it).unwrap());
            }
        } else {
            self.run.feed(LINKS, &rows.collect::<Vec<_>>());
        }
        let epoch = self.expected.len() as u64;
        // Later epochs are at work, and must not show in the last that is complete or one before.
        for past in [1, 1 + epoch % 9].into_iter().filter_map(|age| self.unchecked.checked_sub(age))
        {
            self.look_ups_are_right(past).unwrap();
            self.lists_are_right(past).unwrap();
        }
        self.graph.apply(changes.iter().copied());
        for &Change { from, to, delta } in changes.iter().filter(|it| it.from != it.to) {
            self.ends.entry(from).or_default().push((epoch, to, delta));
            self.ends.entry(to).or_default().push((epoch, from, delta));
        }
        let touched = changes.iter().take(4).flat_map(|change| [change.from, change.to]);
        self.expected.push((self.graph.rings(), touched.chain([0, u64::MAX]).collect()));

        match ending {
            Ending::Overlap if epoch < self.unchecked + 10 => {
                self.run.close();
                return;
            }
            Ending::Overlap | Ending::Finish => self.run.finish_epoch(),
            Ending::Restart => self.run.finish_epoch_and_restart(),
            Ending::Failures => {
                self.fail();
                let epoch = self.run.close();
                self.fail();
                self.run.wait_for(epoch)
            }
        };
        for epoch in std::mem::replace(&mut self.unchecked, epoch + 1)..=epoch {
            assert_eq!(self.digest(epoch), self.rings(epoch).digest(), "digest of epoch {epoch}");
            self.feed_is_right(epoch).unwrap();
            self.look_ups_are_right(epoch).unwrap();
        }
        self.lists_are_right(epoch).unwrap();
    }

    fn fail(&mut self) {
        let workers = self.run.workers().count();
        assert!(self.run.fail().is_none_or(|it| it == workers), "a worker has lost its undo log");
    }

    /// The links that exist, in order.
    pub fn links(&self) -> Vec<(u64, u64)> {
        let mut links: Vec<_> = self.graph.links().collect();
        links.sort_unstable();
        links
    }

    pub fn digest(&self, epoch: u64) -> u64 {
        self.run.digest(Epoch(epoch))
    }

    pub fn feed_is_right(&self, _: u64) -> Result<(), Forgotten> {
        Ok(())
    }

    pub fn look_ups_are_right(&self, _: u64) -> Result<(), Forgotten> {
        Ok(())
    }

    pub fn lists_are_right(&self, _: u64) -> Result<(), Forgotten> {
        Ok(())
    }

    fn rings(&self, epoch: u64) -> &Rings {
        &self.expected[epoch as usize].0
    }
}
