//! Runs the job beside the oracle, under a shuffled schedule, and compares all that users can see.

use std::collections::{BTreeMap, BTreeSet};

use pollster::block_on;
use tidewater_dataflow::{Epoch, Record, Rehearsal, Router, WorkerId};
use tidewater_fast::Change;
use tidewater_fast::job::questions::{self, Ask, Summary};
use tidewater_fast::job::{Limits, dataflow};
use tidewater_workload::oracle::{Graph, Rings};

pub struct Trial {
    pub random: fastrand::Rng,
    pub graph: Graph,
    run: Rehearsal,
    /// The oracle's output for each closed epoch.
    outputs: Vec<Rings>,
    accounts: BTreeSet<u64>,
    /// The feeds of the checked epochs, folded together.
    folded: BTreeMap<u64, u64>,
    checked: usize,
}

/// The workers as of one epoch.
pub struct AsOf<'a>(std::sync::Mutex<&'a mut Rehearsal>, Epoch);

impl Ask for AsOf<'_> {
    type Error = &'static str;

    fn router(&self) -> Router {
        self.0.lock().unwrap().router()
    }

    fn forgotten(&self) -> Self::Error {
        "forgotten"
    }

    async fn ask<Q: Record, A: Record>(
        &self,
        to: WorkerId,
        name: &str,
        asked: Q,
    ) -> Result<A, Self::Error> {
        Ok(self.0.lock().unwrap().ask(to, name, self.1, &asked))
    }

    async fn ask_all<Q: Record, A: Record>(
        &self,
        name: &str,
        asked: Q,
    ) -> Result<Vec<A>, Self::Error> {
        let run = self.0.lock().unwrap();
        Ok(run.workers().map(|worker| run.ask(worker, name, self.1, &asked)).collect())
    }
}

/// Limits so low that a graph of a few dozen accounts has large rings, spills, pages and rounds.
pub fn tiny_limits(random: &mut fastrand::Rng) -> Limits {
    let mut one_of = |choices: &[usize]| *random.choice(choices).unwrap();
    Limits {
        small_ring: one_of(&[2, 2, 3, 6, 20]),
        piece: one_of(&[1, 8, 30, 10_000, 10_000]),
        spread: one_of(&[1, 6, 10_000, 10_000]) as u32,
        page: one_of(&[2, 5, 96]),
        first_asked: one_of(&[1, 2, 32]),
        in_flight: one_of(&[1, 20, 10_000]),
        woken: one_of(&[1, 1000]),
        step: one_of(&[1, 7, 1000]),
    }
}

impl Trial {
    pub fn new(seed: u64, limits: impl FnOnce(&mut fastrand::Rng) -> Limits) -> Self {
        println!("seed {seed}");
        let mut random = fastrand::Rng::with_seed(seed);
        let (limits, seats, workers) = (limits(&mut random), random.u32(1..=4), random.u32(1..=9));
        let run =
            Rehearsal::new(move |scope| dataflow(scope, limits), seats, workers, seed).unwrap();
        let (graph, outputs, accounts, folded) = Default::default();
        Self { random, graph, run, outputs, accounts, folded, checked: 0 }
    }

    /// One epoch of these changes, shuffled. It may be left running, or end in a restart.
    pub fn epoch(&mut self, changes: impl IntoIterator<Item = (u64, u64, i8)>) {
        let mut changes: Vec<_> =
            changes.into_iter().map(|(from, to, delta)| Change { from, to, delta }).collect();
        self.random.shuffle(&mut changes);
        self.accounts.extend(changes.iter().flat_map(|change| [change.from, change.to]));
        let plain = |&Change { from, to, delta }| tidewater_workload::Change { from, to, delta };
        self.graph.apply(changes.iter().map(plain));
        self.outputs.push(self.graph.rings());

        self.run.feed("links", &changes);
        // Work on this epoch has begun, and must not show in any earlier one.
        self.check_an_old_epoch();
        match self.random.u8(..8) {
            0 => drop(self.run.finish_epoch_and_restart()),
            1..=3 => drop(self.run.close()),
            _ => drop(self.run.finish_epoch()),
        }
        let unchecked = self.outputs.len() - self.checked;
        if unchecked > 1 {
            let epochs = self.random.usize(1..=unchecked);
            self.check_next(epochs);
        }
        self.check_an_old_epoch();
    }

    /// Checks every epoch that is left.
    pub fn finish(&mut self) {
        self.check_next(self.outputs.len() - self.checked);
    }

    pub fn as_of(&mut self, epoch: usize) -> AsOf<'_> {
        AsOf((&mut self.run).into(), Epoch(epoch as u64))
    }

    fn check_next(&mut self, epochs: usize) {
        for epoch in self.checked..self.checked + epochs {
            self.run.wait_for(Epoch(epoch as u64));
            let digest = self.run.digest(Epoch(epoch as u64));
            assert_eq!(digest, self.outputs[epoch].digest(), "the digest of epoch {epoch}");
            self.check_feed(epoch);
            self.check_look_ups(epoch);
            self.checked += 1;
        }
    }

    fn check_an_old_epoch(&mut self) {
        if let Some(epoch) = self.random.choice(self.outputs.len().saturating_sub(21)..self.checked)
        {
            self.check_look_ups(epoch);
        }
    }

    fn check_feed(&mut self, epoch: usize) {
        let feed = block_on(questions::feed(&self.as_of(epoch))).unwrap();
        let renames: BTreeMap<u64, u64> = feed.renames.iter().copied().collect();
        let moves: BTreeMap<u64, u64> = feed.moves.iter().copied().collect();
        assert_eq!((renames.len(), moves.len()), (feed.renames.len(), feed.moves.len()));
        for &account in &self.accounts {
            let ring = self.folded.entry(account).or_insert(account);
            *ring = *moves.get(&account).or(renames.get(ring)).unwrap_or(ring);
            assert_eq!(*ring, self.outputs[epoch].ring(account), "{account} in feed {epoch}");
        }
    }

    fn check_look_ups(&mut self, epoch: usize) {
        for _ in 0..3 {
            let nth = self.random.usize(..=self.accounts.len());
            let account = self.accounts.iter().nth(nth).copied().unwrap_or(12345);
            let expected = self.outputs[epoch].members(account);
            let limit = self.random.usize(1..=expected.len() + 1).max(expected.len() / 4);
            let workers = self.as_of(epoch);
            let summary = Summary { name: expected[0], size: expected.len() as u64 };
            assert_eq!(block_on(questions::ring_of(&workers, account)), Ok(summary));
            let mut after = None;
            for expected in expected.chunks(limit).chain([&[][..]]) {
                let page = block_on(questions::members(&workers, account, after, limit)).unwrap();
                assert_eq!(page.members, expected, "the ring of {account} in epoch {epoch}");
                after = expected.last().copied();
            }
        }
    }
}
