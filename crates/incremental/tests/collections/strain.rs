//! Runs a dataflow under a shuffled schedule, with overlapping epochs, restores and rollbacks.

use tidewater_dataflow::{Epoch, Record, Scope, TestCluster, ZSet};
use tidewater_incremental::{Collection, Data};

/// Each epoch's changes to the inputs `0` and `1`.
pub type Epochs<D> = Vec<[Vec<(D, i64)>; 2]>;

pub fn inputs<D: Data>(scope: &Scope) -> [Collection<D>; 2] {
    ["0", "1"].map(|name| Collection::new(&scope.input(name)))
}

/// Each epoch removes about a quarter of the rows, and adds so many `new` ones. Some of those come
/// twice, and some are removals of rows that were never added.
pub fn churn<D: Data>(
    random: &mut fastrand::Rng,
    epochs: usize,
    new: [usize; 2],
    row: impl Fn(&mut fastrand::Rng) -> D,
) -> Epochs<D> {
    let mut sums = [ZSet::<D>::default(), ZSet::default()];
    let mut change = |input: usize| {
        let removed = sums[input].iter().filter(|_| random.u8(..4) == 0);
        let mut changes = Vec::from_iter(removed.map(|(row, count)| (row.clone(), -count)));
        let add = |_| (row(random), [1, 1, 1, 1, 2, -1][random.usize(..6)]);
        changes.extend((0..new[input]).map(add));
        sums[input].extend(changes.iter().cloned());
        changes
    };
    (0..epochs).map(|_| [0, 1].map(&mut change)).collect()
}

/// What the inputs hold after each epoch.
pub fn sums<D: Data>(epochs: &Epochs<D>) -> impl Iterator<Item = [ZSet<D>; 2]> {
    epochs.iter().scan([ZSet::default(), ZSet::default()], |sums, changes| {
        sums.iter_mut().zip(changes).for_each(|(sum, changes)| sum.extend(changes.iter().cloned()));
        Some(sums.clone())
    })
}

/// The sum of the feeds up to each epoch.
pub fn run<D: Data, R: Record + Ord>(
    dataflow: impl Fn(&Scope) + Send + Sync + 'static,
    epochs: &Epochs<D>,
    seed: u64,
) -> Vec<ZSet<R>> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut run = TestCluster::new(dataflow, random.u32(1..=3), random.u32(1..=4), seed).unwrap();
    run.give_up_after(10_000_000);
    for [first, second] in epochs {
        run.feed("0", first);
        run.feed("1", second);
        match random.u8(..6) {
            0 => _ = run.close(),
            1 => _ = run.finish_epoch_and_restart(),
            2 => _ = (run.close(), run.fail()),
            _ => _ = run.finish_epoch(),
        }
    }
    run.finish_epoch();
    let mut sum = ZSet::default();
    let fold = |epoch| {
        sum.extend(run.changes(Epoch(epoch)));
        sum.clone()
    };
    (0..epochs.len() as u64).map(fold).collect()
}
