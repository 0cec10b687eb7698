//! The one mechanism behind all traffic: a window that slides over an endless row of items.
//!
//! ```text
//!            removed in epoch e            added in epoch e
//!   ... ────┼───────┼──────────────────────┼───────┼──── ...  items, numbered
//!           └─────────── live(e - 1) ──────┘
//!                   └─────────── live(e) ──────────┘
//! ```
//!
//! An item's links are a pure function of its number. So a remove always matches an earlier add
//! without anything being remembered, and a window that keeps moving removes every link in the
//! end, whatever its place in the graph.

use std::ops::Range;

use crate::clock::Clock;

/// Takes a link, as the numbers of its two accounts.
pub(crate) type Emit<'a> = &'a mut dyn FnMut(u64, u64);
type Live = Box<dyn Fn(u64) -> Range<i64> + Send + Sync>;
type Links = Box<dyn Fn(i64, Emit) + Send + Sync>;

/// All the windows of a workload.
pub(crate) struct Traffic {
    pub windows: Vec<Window>,
    /// A bound on the number of newcomers that have appeared by the end of an epoch.
    pub newcomers: Box<dyn Fn(u64) -> u64 + Send + Sync>,
}

/// Items that all last equally long on one clock.
#[derive(Clone, Copy)]
pub(crate) struct Cohort {
    /// Items for each unit of the clock.
    pub rate: f64,
    /// Units of the clock for which an item lasts.
    pub life: f64,
}

pub(crate) struct Window {
    live: Live,
    links: Links,
    sign: i8,
    /// Whether the items that an epoch adds are its last rows, and not shuffled among the others.
    pub adds_last: bool,
}

impl Window {
    /// A window that moves with `clock`.
    pub fn new(
        clock: Clock,
        cohort: Cohort,
        links: impl Fn(i64, Emit) + Send + Sync + 'static,
    ) -> Self {
        let edge = move |time: f64| (time * cohort.rate).floor() as i64;
        let live = move |epoch| {
            let now = clock.at(epoch);
            edge(now - cohort.life)..edge(now)
        };
        Self::over(live, links)
    }

    /// A window that holds the items `live(epoch)`.
    pub fn over(
        live: impl Fn(u64) -> Range<i64> + Send + Sync + 'static,
        links: impl Fn(i64, Emit) + Send + Sync + 'static,
    ) -> Self {
        Self { live: Box::new(live), links: Box::new(links), sign: 1, adds_last: false }
    }

    /// Makes each live item take 1 from its links' sums, instead of adding 1. No other window may
    /// hold the same link at the same time, since the fast oracle takes such links to be absent.
    pub fn negate(&mut self) {
        self.sign = -1;
    }

    /// What a live item adds to the sum of each of its links: 1 or -1.
    pub fn sign(&self) -> i8 {
        self.sign
    }

    /// The items whose links exist at the end of `epoch`. Neither end ever moves back.
    pub fn live(&self, epoch: u64) -> Range<i64> {
        (self.live)(epoch)
    }

    /// The items that `epoch` adds, and those that it removes.
    pub fn changed(&self, epoch: u64) -> (Range<i64>, Range<i64>) {
        let now = self.live(epoch);
        match epoch.checked_sub(1).map(|previous| self.live(previous)) {
            Some(before) => (before.end..now.end, before.start..now.start),
            None => (now, 0..0),
        }
    }

    pub fn links(&self, item: i64, emit: Emit) {
        (self.links)(item, emit);
    }
}

/// Shares `rate` among cohorts that last from 5 seconds to `longest`, and `mean` on average.
pub(crate) fn cohorts(rate: f64, mean: f64, longest: f64) -> Vec<Cohort> {
    const COUNT: u32 = 24;
    const SHORTEST: f64 = 5.0;
    let life =
        |step| SHORTEST * libm::pow(longest / SHORTEST, f64::from(step) / f64::from(COUNT - 1));
    let lives: Vec<f64> = (0..COUNT).map(life).collect();
    let tilted = |power: f64| -> Vec<Cohort> {
        let total: f64 = lives.iter().map(|&life| libm::pow(life, power)).sum();
        let cohort = |&life| Cohort { rate: rate * libm::pow(life, power) / total, life };
        lives.iter().map(cohort).collect()
    };
    // Rates follow a power of the lifetime. The mean rises with the power, so bisect for it.
    let (mut low, mut high) = (-4.0, 4.0);
    for _ in 0..40 {
        let middle = (low + high) / 2.0;
        let live: f64 = tilted(middle).iter().map(|cohort| cohort.rate * cohort.life).sum();
        if live < rate * mean { low = middle } else { high = middle }
    }
    tilted(low)
}
