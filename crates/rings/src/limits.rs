//! The sizes at which the job changes its approach. No answer depends on them, only its cost, so
//! the tests shrink them until graphs of a dozen accounts take every path.
//!
//! A *weight* counts vertices and link ends, and so stands for both memory and work.

/// A worker has about so many vertices if 512 share 400 million.
const USUAL_VERTICES: u64 = 3 << 18;

/// Thresholds for the job. The defaults suit any number of workers. Those on what one worker does in solving, which
/// are `ahead`, `doubted` and `reported`, count once for each 786,000 of its vertices.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most link ends of one vertex, from 3 to 250. An account with more has several vertices.
    pub degree: u8,
    /// The weight from which a segment's summary is cached, and not computed when needed.
    pub cached: u32,
    /// The weight from which a segment, or a set of them, is *heavy*: the coordinator hears of it in
    /// every epoch, and it never moves to a neighbour. All others are *light*.
    pub heavy: u32,
    /// The weight above which a block is repacked into smaller ones.
    pub block: u32,
    /// How many of an account's changes one block takes in a phase, before the account is spread.
    pub hot: u32,
    /// The weight that is moved in an epoch for each light segment that has links out, on average.
    pub effort: u32,
    /// How many of its links out a segment probes, if it has too many to probe them all.
    pub probes: usize,
    /// The most edges that all workers send to be labelled. Any more are left to the forest.
    pub labelled: usize,
    /// The most segments that all workers hook.
    pub hooked: usize,
    /// A worker hooks none unless it had so many that it could have hooked in the last epoch. A probe that
    /// reaches a hooked segment costs two hops among all workers, which is not worth a few edges.
    pub hookable: usize,
    /// The parts of giant rings with few links out are hooked if the others have so many times more.
    pub dense: u64,
    /// The most probes that a worker sends, and plans that it keeps, while an epoch's changes are still being applied.
    pub ahead: usize,
    /// The most links that a worker probes because the labels show that its samples have missed some.
    pub doubted: usize,
    /// How often a worker tells the coordinator of a set's growth before it waits for the end of the round.
    pub reported: usize,
    /// The most weight that a worker moves before it waits for that to arrive.
    pub in_flight: u64,
    /// How many segments a worker must have moved for another round of compaction to be worthwhile.
    pub bulk: usize,
    /// The feed of an epoch lists at most one in this many of a worker's accounts. Any others that
    /// change ring are found when it is read.
    pub listed_one_in: u64,
    /// Roughly how many messages a worker handles before it gives its thread back.
    pub step: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            degree: 160,
            cached: 128,
            heavy: 1 << 14,
            block: 1 << 18,
            hot: 1 << 17,
            effort: 64,
            probes: 3,
            labelled: 1 << 22,
            hooked: 1 << 21,
            hookable: 160,
            dense: 64,
            ahead: 1 << 14,
            doubted: 1 << 13,
            reported: 1 << 9,
            in_flight: 1 << 19,
            bulk: 1 << 15,
            listed_one_in: 64,
            step: 1 << 13,
        }
    }
}

impl Limits {
    /// Random limits, so low that a graph of a few dozen accounts takes every path. For tests.
    pub fn tiny(random: &mut fastrand::Rng) -> Self {
        let mut one_of = |choices: &[u32]| choices[random.usize(..choices.len())];
        Self {
            degree: one_of(&[3, 4, 7, 250]) as u8,
            cached: one_of(&[0, 6, 10_000]),
            heavy: one_of(&[1, 8, 30, 10_000]),
            block: one_of(&[16, 40, 200, 10_000]),
            effort: one_of(&[0, 3, 10_000]),
            probes: one_of(&[0, 1, 3]) as usize,
            in_flight: one_of(&[10, 100, 10_000]).into(),
            bulk: one_of(&[1, 4, 10_000]) as usize,
            listed_one_in: one_of(&[1, 8, 10_000]).into(),
            step: one_of(&[1, 7, 1000]) as usize,
            hot: one_of(&[2, 12, 10_000]),
            labelled: one_of(&[0, 24, 10_000]) as usize,
            reported: one_of(&[0, 3, 10_000]) as usize,
            dense: one_of(&[0, 1]).into(),
            ahead: one_of(&[5, 10_000, 10_000]) as usize,
            hooked: one_of(&[0, 24, 10_000]) as usize,
            hookable: 0,
            doubted: one_of(&[0, 6, 10_000]) as usize,
        }
    }

    /// How many times a worker with so many vertices may take a limit that is for one worker.
    pub(crate) fn shares(vertices: u64) -> usize {
        (vertices / USUAL_VERTICES).max(1) as usize
    }

    /// The weight from which a segment is never merged into another.
    pub(crate) fn merged(&self) -> u32 {
        self.block / 4
    }

    /// How many new accounts an owner must meet in an epoch to stage them.
    pub(crate) fn staged(&self) -> usize {
        2 * self.bulk
    }

    /// The weight up to which blocks are filled, which leaves them room to grow.
    pub(crate) fn fill(&self) -> u32 {
        self.block / 8 * 5
    }
}
