//! The sizes at which the job changes its approach. No answer depends on them, only its cost, so
//! the tests shrink them until graphs of a dozen accounts take every path.

use crate::change::mix;

/// Thresholds for the job. The defaults suit any number of workers.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// An account becomes a hub once its home has about so many of its links, if they lead to other workers.
    pub hub: u32,
    /// A new link merges a tree of up to so many vertices into its neighbour at once.
    pub small: u32,
    /// The same, above the shards.
    pub top_small: u32,
    /// A shard's tree takes in no other's vertices once it has so many vertices and links.
    pub full: u32,
    /// The same, at the top.
    pub top_full: u32,
    /// The most middles of the first level, up to 32. A checkpoint needs as many as saved it.
    pub middles: u32,
    /// There is one for so many workers, unless that makes only two or three.
    pub workers_a_middle: u32,
    /// The most middles of the second level, up to 32.
    pub second_middles: u32,
    /// There is one for so many workers, or none if that makes under five.
    pub workers_a_second_middle: u32,
    /// A tree that shares so many accounts has its edges kept by its neighbours' middles.
    pub heavy: u32,
    /// A worker with so many ports, most of them free, gives a tree one of another class before it makes more.
    pub sparse_ports: u32,
    /// The labels of no more ports than this are stored as narrow ones. A checkpoint needs as many as saved it.
    pub narrow_ports: u32,
    /// A ring of so many accounts is a *giant*: its trees are not told when its name or size changes.
    pub giant: u32,
    /// Each tree is offered a move, or a merge with a neighbour, once in so many epochs.
    pub sweep: usize,
    /// The most vertices of a tree that moves.
    pub moved: u32,
    /// About how many pairs of new accounts go to one worker, before the next has its turn.
    pub born: u32,
    /// The most that a load keeps together. A link end weighs one, and an account four.
    pub piece: u32,
    /// An owner that meets so many new accounts in an epoch may stage the rest for a load.
    pub staged: usize,
    /// About how many rows of a load a worker sends on, before it waits for all to be stored.
    pub in_flight: usize,
    /// The feed of an epoch lists at most one in this many of a worker's accounts. Any others that
    /// change ring are found when it is read.
    pub listed_one_in: u64,
    /// How many slots a read of them all takes at a time.
    pub page: u32,
    /// About how many link ends a read takes at a time.
    pub ends: usize,
    /// A shard that has shrunk gives back the memory of each run of so many unused slots or trees.
    pub blanked: u32,
    /// Roughly how many messages a worker handles before it gives its thread back.
    pub step: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            hub: 512,
            small: 32,
            top_small: 512,
            full: 1 << 22,
            top_full: 1 << 19,
            middles: 18,
            workers_a_middle: 6,
            second_middles: 6,
            workers_a_second_middle: 15,
            heavy: 16,
            sparse_ports: 1 << 21,
            narrow_ports: u32::MAX,
            giant: 256,
            sweep: 7,
            moved: 256,
            born: 1 << 11,
            piece: 1 << 16,
            staged: 1 << 16,
            in_flight: 1 << 18,
            listed_one_in: 64,
            page: 1 << 16,
            ends: 1 << 17,
            blanked: 1 << 15,
            step: 1 << 13,
        }
    }
}

impl Limits {
    /// After the close, only a repair that has moved so many shared vertices asks for its new labels' classes.
    pub(crate) fn asks_from(&self, is_early: bool) -> usize {
        if is_early { 0 } else { self.step / 4 }
    }

    /// Random limits, so low that a graph of a few dozen accounts takes every path. For tests.
    pub fn tiny(random: &mut fastrand::Rng) -> Self {
        let mut one_of = |choices: &[u32]| choices[random.usize(..choices.len())];
        let (hub, small) = (one_of(&[1, 2, 4, 8, 512]), one_of(&[0, 1, 3, 32]));
        Self {
            hub,
            small,
            top_small: small,
            full: one_of(&[4, 40, 200, 1 << 22]),
            top_full: one_of(&[4, 40, 200, 1 << 19]),
            giant: one_of(&[2, 5, 16, 256]),
            sweep: one_of(&[1, 1, 3, 20]) as usize,
            moved: one_of(&[0, 4, 256, 256]),
            born: one_of(&[1, 30, 10_000]),
            piece: one_of(&[2, 16, 40, 200]),
            staged: one_of(&[0, 4, 1 << 16, 1 << 16]) as usize,
            in_flight: one_of(&[3, 100, 10_000]) as usize,
            listed_one_in: one_of(&[1, 8, 10_000]).into(),
            step: one_of(&[1, 7, 1000]) as usize,
            middles: one_of(&[1, 2, 3, 4]),
            workers_a_middle: 1,
            heavy: one_of(&[1, 2, 4, 16]),
            page: one_of(&[7, 50, 10_000]),
            second_middles: [0, 2, 2, 3][mix(random.get_seed()) as usize % 4],
            workers_a_second_middle: 1,
            sparse_ports: [0, 8, 1 << 21][(mix(random.get_seed()) >> 8) as usize % 3],
            ends: [3, 40, 1 << 17][(mix(random.get_seed()) >> 24) as usize % 3],
            blanked: [2, 2, 6, 1 << 15][(mix(random.get_seed()) >> 32) as usize % 4],
            narrow_ports: [2, 5, 50, u32::MAX][(mix(random.get_seed()) >> 16) as usize % 4],
        }
    }
}
