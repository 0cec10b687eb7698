//! Chooses homes for new accounts, so that the workers stay about equally full. No answer depends on it.
//!
//! Shards tell the top's worker their sizes when those have changed much. It tells everyone which are *crowded*, when
//! that changes. A link lies with its key even there, so a shard that goes on to be *overfull* makes hubs of its busier
//! accounts. None of this is saved: after a restore every shard tells its size again.

use crate::change::mix;
use crate::ids::Home;
use crate::limits::Limits;
use crate::middles::Middles;

/// A shard tells its size again when it has changed by one part in so many.
const TOLD_TO_ONE_IN: u32 = 32;

/// A shard is overfull with half as much again as the mean, and so many times [`Limits::born`] vertices more.
const BORN_TO_OVERFILL: u64 = 16;

/// The shards that are crowded, in order, each with whether it is overfull.
pub type Crowded = Vec<(Home, bool)>;

pub struct Balance {
    me: Home,
    middles: Middles,
    /// How many pairs this owner sends to one shard, before it turns to the next.
    run: u32,
    /// The shards that are not crowded, in order, and whether each worker is one of them.
    roomy: Vec<Home>,
    has_room: Vec<bool>,
    pub is_overfull: bool,
    /// Counts the pairs of new accounts, from a start that all owners share.
    pairs: u64,
    told: u32,
    /// At the top: each worker's size, and the crowded ones that all have been told of.
    sizes: Vec<u32>,
    crowded: Crowded,
    born: u32,
}

impl Balance {
    pub fn new(me: Home, middles: Middles, limits: &Limits) -> Self {
        let (roomy, has_room, pairs, told, sizes, crowded) = Default::default();
        let (run, born, is_overfull) = (1, limits.born, false);
        let mut balance = Self {
            me,
            middles,
            run,
            roomy,
            has_room,
            is_overfull,
            pairs,
            told,
            sizes,
            crowded,
            born,
        };
        balance.hear_of_crowded(&[]);
        balance
    }

    /// For an owner with so many `accounts`. While those are few, its runs are short: the first accounts of a large load
    /// may be its busiest, and their neighbours find room beside them only if they are spread.
    pub fn begin_epoch(&mut self, epoch: u64, accounts: usize) {
        let longest = self.born.div_ceil(self.middles.workers);
        self.run = longest.min(1 + (accounts / self.born as usize) as u32);
        self.pairs = (mix(epoch) >> 40) * u64::from(self.run);
    }

    #[inline]
    pub fn has_room(&self, home: Home) -> bool {
        self.has_room[usize::from(home)]
    }

    /// The shards that are not crowded. There is always one.
    pub fn roomy(&self) -> &[Home] {
        &self.roomy
    }

    /// A home for a pair of new accounts. Owners meet such pairs at about the same rate, so those that come at about
    /// the same time go to one shard, and a knot of them is seldom scattered.
    pub fn for_a_pair(&mut self) -> Home {
        self.pairs += 1;
        self.roomy[(self.pairs / u64::from(self.run)) as usize % self.roomy.len()]
    }

    /// A home for an account that need not be near its neighbour. Its owner saves a hop.
    pub fn anywhere(&self, account: u64) -> Home {
        match self.has_room(self.me) {
            true => self.me,
            false => self.roomy[mix(account) as usize % self.roomy.len()],
        }
    }

    /// Returns this shard's size, if the top should be told of it.
    pub fn size_to_tell(&mut self, size: u32) -> Option<u32> {
        let is_news = size.abs_diff(self.told) > self.told / TOLD_TO_ONE_IN;
        is_news.then_some(size).inspect(|_| self.told = size)
    }

    pub fn hear_of_size(&mut self, shard: Home, size: u32) {
        self.sizes.resize(self.middles.workers as usize, 0);
        self.sizes[usize::from(shard)] = size;
    }

    /// At the top: the crowded shards, if they are not those that it last gave. A shard is crowded from a quarter over
    /// the mean, until it is an eighth over.
    pub fn crowded_to_tell(&mut self) -> Option<Crowded> {
        let total: u64 = self.sizes.iter().copied().map(u64::from).sum();
        let (mean, born) = (total / self.middles.shards().len() as u64, u64::from(self.born));
        let if_crowded = |shard: Home| {
            let over = if find(&self.crowded, shard).is_some() { mean / 8 } else { mean / 4 };
            let size = u64::from(*self.sizes.get(usize::from(shard))?);
            (size > mean + over + born)
                .then_some((shard, size > mean + mean / 2 + BORN_TO_OVERFILL * born))
        };
        let crowded = Vec::from_iter(self.middles.shards().filter_map(if_crowded));
        (crowded != self.crowded).then_some(crowded).inspect(|it| self.crowded = it.clone())
    }

    pub fn hear_of_crowded(&mut self, crowded: &[(Home, bool)]) {
        self.is_overfull = find(crowded, self.me) == Some(true);
        self.roomy = self.middles.shards().filter(|&it| find(crowded, it).is_none()).collect();
        self.has_room = vec![false; self.middles.workers as usize];
        self.roomy.iter().for_each(|&it| self.has_room[usize::from(it)] = true);
    }
}

/// Whether a shard is overfull, if it is crowded.
fn find(crowded: &[(Home, bool)], shard: Home) -> Option<bool> {
    crowded.binary_search_by_key(&shard, |it| it.0).ok().map(|at| crowded[at].1)
}
