//! One way of running a script.

use super::input::Insertion;
use crate::{Dataflow, Epoch, TestCluster};

/// Something that a cluster will do to a job. Each is tried on top of those before it, so the
/// first to change the output says what kind of mistake to look for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strain {
    /// An epoch's records arrive in any order, and in any batches.
    Order,
    /// There are several workers, on several nodes.
    Workers,
    /// Epochs begin before earlier ones have finished.
    Overlap,
    /// Workers are thrown away, and restored from a checkpoint.
    Restart,
    /// The input so far is summed, and given to a fresh job as one epoch. This is tried by itself,
    /// once the others have passed.
    FromScratch,
}

#[derive(Clone, Copy)]
pub(super) struct Schedule {
    pub strain: Option<Strain>,
    pub seed: u64,
}

/// What one epoch gave.
#[derive(PartialEq)]
pub(super) struct Observed<R> {
    pub digest: u64,
    pub changes: Vec<(R, i64)>,
}

/// Feeds are read well before they are forgotten.
const MOST_IN_FLIGHT: usize = 8;

impl Schedule {
    /// One worker, one epoch at a time, and the records in the script's order.
    pub const PLAIN: Self = Self { strain: None, seed: 0 };

    pub fn mildest_first(seeds: u64) -> impl Iterator<Item = Self> {
        let strains = [Strain::Order, Strain::Workers, Strain::Overlap, Strain::Restart].map(Some);
        strains
            .into_iter()
            .flat_map(move |strain| (0..seeds).map(move |seed| Self { strain, seed }))
    }

    pub fn run<R>(
        self,
        dataflow: &Dataflow,
        epochs: &[Vec<Insertion>],
        max_steps: u64,
        changes: fn(&TestCluster, Epoch) -> Vec<(R, i64)>,
    ) -> Vec<Observed<R>> {
        let mut random = fastrand::Rng::with_seed(self.seed);
        let mut run = self.start(dataflow.clone(), &mut random);
        run.give_up_after(max_steps);
        let mut observed = Vec::new();
        for (number, records) in epochs.iter().enumerate() {
            let mut records: Vec<&Insertion> = records.iter().collect();
            if self.has(Strain::Order) {
                random.shuffle(&mut records);
            }
            records.into_iter().for_each(|record| record.feed(&mut run));

            let may_overlap = number + 1 < epochs.len().min(observed.len() + MOST_IN_FLIGHT);
            if self.has(Strain::Restart) && random.bool() {
                run.finish_epoch_and_restart();
            } else if self.has(Strain::Overlap) && may_overlap && random.u8(..4) > 0 {
                run.close();
                continue;
            } else {
                run.finish_epoch();
            }
            for epoch in (observed.len() as u64..=number as u64).map(Epoch) {
                observed
                    .push(Observed { digest: run.digest(epoch), changes: changes(&run, epoch) });
            }
        }
        observed
    }

    fn start(self, dataflow: Dataflow, random: &mut fastrand::Rng) -> TestCluster {
        let (nodes, workers) =
            if self.has(Strain::Workers) { (random.u32(1..=3), random.u32(2..=6)) } else { (1, 1) };
        TestCluster::new(move |scope| dataflow(scope), nodes, workers, self.seed)
            .unwrap_or_else(|error| panic!("{error}"))
    }

    fn has(self, strain: Strain) -> bool {
        self.strain >= Some(strain)
    }
}
