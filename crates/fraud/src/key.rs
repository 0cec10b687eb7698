//! What is stored of keys and sources, and the updates that rows make to it.

use borsh::{BorshDeserialize, BorshSerialize};
use compact_str::CompactString;
use tidewater::{Router, Timestamp, WorkerId};

use crate::pair::Pair;

/// In place of a pair and of a time. Each is greater than any real one, and so wins a tie.
const NO_PAIR: Pair = (u64::MAX, u64::MAX);
const NEVER: Timestamp = Timestamp(i64::MAX);
/// In place of a pair that has lapsed. It is less than any real one, so the same row links again if it comes after
/// the time has been set back.
const LAPSED: Pair = (0, 0);
/// Earlier formats store a lapse as a deletion.
pub const LAPSES_MARKED_SINCE_FORMAT: u32 = 20;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Key {
    /// A hash of the source's name.
    pub source: u64,
    pub text: CompactString,
}

/// A key's greatest row. The order of the fields decides which that is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// In halves, since a `u128` would have every key padded.
    version: [u64; 2],
    until: Timestamp,
    pair: Pair,
}

/// The versions below which a source's rows do not count.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Bounds {
    pub floor: u128,
    pub horizon: u128,
}

/// How an epoch closed.
#[derive(Clone, Copy)]
pub struct Close {
    pub now: Timestamp,
    /// Whether that was in a format which [marks lapses](LAPSES_MARKED_SINCE_FORMAT).
    pub marks_lapses: bool,
}

/// What a row asks of one worker.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Update {
    /// The entry has no pair until its accounts have codes.
    Key(Key, Entry),
    Source(u64, CompactString),
    Bounds(WorkerId, u64, Bounds),
}

impl Key {
    /// What it takes beyond its place in a table.
    pub fn heap_bytes(&self) -> u64 {
        if self.text.len() > size_of::<CompactString>() { self.text.len() as u64 } else { 0 }
    }
}

impl Entry {
    /// One that holds no pair.
    pub fn new(version: u128, until: Option<Timestamp>) -> Self {
        let version = [(version >> 64) as u64, version as u64];
        Self { version, until: until.unwrap_or(NEVER), pair: NO_PAIR }
    }

    pub fn holding(self, a: u64, b: u64) -> Self {
        Self { pair: if a == b { NO_PAIR } else { (a.min(b), a.max(b)) }, ..self }
    }

    pub fn version(self) -> u128 {
        u128::from(self.version[0]) << 64 | u128::from(self.version[1])
    }

    pub fn pair(self) -> Option<Pair> {
        Some(self.pair).filter(|&it| it != NO_PAIR && it != LAPSED)
    }

    /// When it will let go of its pair.
    pub fn lapses_at(self) -> Option<Timestamp> {
        self.pair().and(self.until())
    }

    /// What is left of it after an epoch's `close`. A lapsed pair is not kept, since its codes may go to
    /// other ids.
    pub fn within(self, bounds: Bounds, close: Close) -> Option<Self> {
        let lapsed = if close.marks_lapses { LAPSED } else { NO_PAIR };
        let pair = self.pair().filter(|_| self.until <= close.now).map_or(self.pair, |_| lapsed);
        (self.version() >= bounds.floor).then_some(Self { pair, ..self })
    }

    /// Whether it holds nothing, and every row that it would beat is ignored anyway.
    pub fn is_needless(self, bounds: Bounds) -> bool {
        self.pair().is_none() && self.version() < bounds.horizon.max(bounds.floor)
    }

    pub fn until(self) -> Option<Timestamp> {
        Some(self.until).filter(|&it| it != NEVER)
    }
}

impl Update {
    pub fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::Key(key, _) => router.worker_for(key),
            Self::Source(source, _) => router.worker_for(source),
            Self::Bounds(worker, ..) => *worker,
        }
    }
}
