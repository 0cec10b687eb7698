//! The sizes at which the job changes its approach. No answer depends on them, only its cost, so
//! the tests shrink them until graphs of a dozen accounts take every path.

/// Thresholds for the job. The defaults suit any number of workers.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most members of a small ring: at least 2, and at most 256.
    pub small_ring: usize,
    /// The most accounts, links and offers that are gathered in one place before a piece spills.
    pub piece: usize,
    /// How wide a ring of the initial graph may fan out and still be gathered.
    pub spread: u32,
    /// The rank beyond which a ring is taken to be mostly chains.
    pub deep: u32,
    /// How many hops deep a loss may go before it is hurried, once its epoch has closed.
    pub patience: u8,
    /// How many accounts must be attached together to be told in lists, and remembered as a branch.
    pub branch: usize,
    /// The most ids under one key of the state: at least 2.
    pub page: usize,
    /// How many links an anchor must have to be spread over all workers.
    pub hub: usize,
    /// How many messages all workers together may broadcast before waiting for them to arrive.
    pub in_flight: usize,
    /// How many accounts of the initial graph all workers together wake in one pass.
    pub woken: usize,
    /// Roughly how many messages a worker handles before it gives its thread back.
    pub step: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            small_ring: 256,
            piece: 1 << 19,
            spread: 1 << 14,
            deep: 2048,
            patience: 6,
            branch: 512,
            page: 64,
            hub: 1 << 17,
            in_flight: 1 << 25,
            woken: 1 << 20,
            step: 1 << 13,
        }
    }
}

impl Limits {
    /// Random limits, so low that a graph of a few dozen accounts takes every path. For tests.
    pub fn tiny(random: &mut fastrand::Rng) -> Self {
        let mut one_of = |choices: &[usize]| choices[random.usize(..choices.len())];
        Self {
            small_ring: one_of(&[2, 2, 3, 6, 20]),
            piece: one_of(&[1, 8, 30, 100, 10_000]),
            spread: one_of(&[0, 6, 600, 10_000]) as u32,
            deep: one_of(&[0, 6, 10_000]) as u32,
            patience: one_of(&[0, 2, 255]) as u8,
            branch: one_of(&[1, 2, 5, 10_000]),
            page: one_of(&[2, 5, 96]),
            hub: one_of(&[2, 5, 20, 10_000]),
            in_flight: one_of(&[1, 50, 10_000, 10_000]),
            woken: one_of(&[1, 1000]),
            step: one_of(&[1, 7, 1000]),
        }
    }
}
