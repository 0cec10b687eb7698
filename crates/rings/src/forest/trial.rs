//! What the tests of the forest and of the top share: random links, a union-find, and an engine that fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fastrand::Rng;
use tidewater_dataflow::{Scope, TestCluster, Watch};

use super::tree::{Bounds, Totals};
use crate::change::mix;

pub const EPOCHS: usize = 30;

pub fn tiny_bounds(random: &mut Rng) -> Bounds {
    let small = [0, 1, 3, 32, u32::MAX][random.usize(..5)];
    Bounds { small, full: 1 << random.u32(..12), giant: 2 << random.u32(..7) }
}

pub fn any_budget(random: &mut Rng) -> usize {
    [1, 3, 50, usize::MAX][random.usize(..4)]
}

/// The sums that are not zero, between vertices that are numbered from 0.
#[derive(Clone, Default)]
pub struct Links(pub BTreeMap<(usize, usize), i64>);

impl Links {
    /// Makes some changes, many of them at one vertex or along a path, and returns each with the sum before it.
    pub fn change(&mut self, vertices: usize, random: &mut Rng) -> Vec<(usize, usize, i64, i64)> {
        let (busy, style, removed) = (random.usize(..vertices), random.u8(..4), random.u8(..5));
        let (mut old, mut changes) = (Vec::from_iter(self.0.clone()), Vec::new());
        for _ in 0..random.usize(..=vertices) >> random.u8(..4) {
            let a = random.usize(..vertices);
            let ((a, b), delta) = if random.u8(..4) < removed && !old.is_empty() {
                let (link, sum) = old.swap_remove(random.usize(..old.len()));
                (link, -sum)
            } else {
                let near = (a + 1) % vertices;
                let b = [busy, near, near, random.usize(..vertices)][usize::from(style)];
                ((a.min(b), a.max(b)), [-2, -1, 2, 1, 1, 1, 1, 1][random.usize(..8)])
            };
            if a != b {
                let sum = self.0.remove(&(a, b)).unwrap_or(0);
                self.0.extend((sum + delta != 0).then_some(((a, b), sum + delta)));
                changes.push((a, b, delta, sum));
            }
        }
        changes
    }

    /// The vertices of each connected group, also those that are alone.
    pub fn groups(&self, vertices: usize) -> Vec<Vec<usize>> {
        fn root(parents: &[usize], at: usize) -> usize {
            if parents[at] == at { at } else { root(parents, parents[at]) }
        }
        let mut parents = Vec::from_iter(0..vertices);
        for (&(a, b), _) in self.0.iter().filter(|it| *it.1 > 0) {
            let (a, b) = (root(&parents, a), root(&parents, b));
            parents[a.max(b)] = a.min(b);
        }
        let mut groups = vec![Vec::new(); vertices];
        (0..vertices).for_each(|it| groups[root(&parents, it)].push(it));
        groups.retain(|it| !it.is_empty());
        groups
    }
}

pub fn total(parts: impl IntoIterator<Item = Totals>) -> Totals {
    parts.into_iter().fold(Totals::NONE, |a, b| Totals {
        sum: a.sum.wrapping_add(b.sum),
        least: a.least.min(b.least),
        accounts: a.accounts + b.accounts,
    })
}

pub fn term(ring: Totals) -> u64 {
    ring.sum.wrapping_sub(mix(ring.least)).wrapping_mul(mix(ring.least) | 1)
}

/// Runs epochs on one worker, with saves, restores and rollbacks between them.
///
/// `build` gives the step that takes the state, and a model of it, through an epoch. Its randomness is the same each
/// time that epoch runs. If it is told to break off, it leaves its work half done, and the worker then fails.
pub fn run<Model: Clone + Send + Sync + 'static, Step>(
    seed: u64,
    model: Model,
    build: impl Fn(&Scope) -> Step + Send + Sync + 'static,
) where
    Step: FnMut(&mut Model, u64, &mut Rng, bool) + Send + 'static,
{
    let (models, breaks_off) =
        (Arc::new(parking_lot::Mutex::new(vec![model])), Arc::new(AtomicBool::new(false)));
    let flag = breaks_off.clone();
    let dataflow = move |scope: &Scope| {
        let (mut step, models, flag) = (build(scope), models.clone(), flag.clone());
        let mut waiting = BTreeMap::new();
        scope.run_epochs_singly();
        scope.epochs().unary::<()>("trial", Watch::Nothing, move |input, _, _| {
            input.for_each(|(capability, _)| {
                _ = waiting.insert(capability.time().epoch(), capability)
            });
            while let Some((epoch, _capability)) = waiting.pop_first() {
                let mut models = models.lock();
                models.truncate(epoch.index() + 1);
                let mut model = models[epoch.index()].clone();
                let random = &mut Rng::with_seed(mix(seed) ^ epoch.0);
                step(&mut model, epoch.0, random, flag.load(Ordering::Relaxed));
                models.push(model);
            }
        });
    };
    let mut cluster = TestCluster::new(dataflow, 1, 1, seed).unwrap();
    let random = &mut Rng::with_seed(seed);
    for _ in 0..EPOCHS {
        match random.u8(..10) {
            0 => _ = cluster.finish_epoch_and_restart(),
            1 => {
                breaks_off.store(true, Ordering::Relaxed);
                let epoch = cluster.close();
                cluster.wait_for(epoch);
                breaks_off.store(false, Ordering::Relaxed);
                cluster.fail();
            }
            _ => _ = cluster.finish_epoch(),
        }
    }
}
