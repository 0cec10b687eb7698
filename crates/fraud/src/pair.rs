//! A pair of accounts, and the truth about its link where the rings' own sum does not tell it.
//!
//! The rings connect a pair while the sum that they *hold* for it is above zero. That is the sum of its
//! deltas, except for a pair that has been sighted, that a key holds, or whose link exists but may not connect. Only those
//! pairs have a record here.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, Timestamp, WorkerId};

use crate::packing::{Packed, put_signed, take_signed};

/// What the rings hold for a link that exists and does not connect. It is not zero, so that they keep the
/// link among its accounts' ends.
pub const HELD_WHILE_CUT: i64 = -1;

/// The smaller account, and the larger.
pub type Pair = (u64, u64);

/// The worker that keeps a pair's record. A hub is usually the older account, so the larger id decides.
pub fn keeper(router: &Router, pair: &Pair) -> WorkerId {
    router.worker_for(&pair.1)
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub sum: i64,
    /// Twice `until`, plus one if the link is cut, and with [`KEYED`] flipped if a key holds it. There may be a record for every link, so it is small.
    packed: i64,
}

/// In place of `until`. No time that can be read is so early.
const NEVER_SIGHTED: i64 = i64::MIN / 2;

/// Without that flip, this bit equals the one below it for every time.
const KEYED: i64 = 1 << 62;

impl Record {
    /// A pair that has nothing.
    pub const NONE: Self = Self { sum: 0, packed: 2 * NEVER_SIGHTED };

    pub fn new(sum: i64, until: Option<Timestamp>, is_cut: bool) -> Self {
        Self { sum, packed: 2 * until.map_or(NEVER_SIGHTED, |it| it.0) + i64::from(is_cut) }
    }

    pub fn sighted(self, until: Timestamp) -> Self {
        Self::new(self.sum, Some(until), self.is_cut()).keyed(self.is_keyed())
    }

    pub fn cut(self, is_cut: bool) -> Self {
        Self { packed: self.packed & !1 | i64::from(is_cut), ..self }
    }

    /// The same, with `more` added to its sum.
    pub fn plus(self, more: i64) -> Self {
        Self { sum: self.sum + more, ..self }
    }

    pub fn keyed(self, is_keyed: bool) -> Self {
        let flip = if is_keyed == self.is_keyed() { 0 } else { KEYED };
        Self { packed: self.packed ^ flip, ..self }
    }

    /// Whether any key holds the pair.
    pub fn is_keyed(self) -> bool {
        (self.packed ^ self.packed << 1) & KEYED != 0
    }

    /// Whether it has a sighting or a key. Either links the pair whatever its sum, and can go with no row that
    /// names the pair.
    pub fn is_upheld(self) -> bool {
        self.is_keyed() || self.until().is_some()
    }

    /// Whether the link would outlast its sighting.
    pub fn lasts(self) -> bool {
        self.sum > 0 || self.is_keyed()
    }

    pub fn until(self) -> Option<Timestamp> {
        Some(self.keyed(false).packed >> 1).filter(|&it| it != NEVER_SIGHTED).map(Timestamp)
    }

    /// Whether the link exists, but one of its accounts connects nothing.
    pub fn is_cut(self) -> bool {
        self.packed & 1 == 1
    }

    /// Whether it has a sighting that does not last beyond `now`.
    pub fn is_lapsed(self, now: Timestamp) -> bool {
        self.until().is_some_and(|until| until <= now)
    }

    pub fn exists(self) -> bool {
        self.sum > 0 || self.is_upheld()
    }

    /// The sum that the rings are to hold.
    pub fn held(self) -> i64 {
        match self.is_upheld() {
            _ if self.is_cut() => HELD_WHILE_CUT,
            true => self.sum.max(1),
            false => self.sum,
        }
    }

    /// Itself, unless the held sum says it all.
    pub fn if_needed(self) -> Option<Self> {
        (self.is_cut() || self.is_upheld()).then_some(self)
    }
}

/// No pair is `(0, 0)`.
impl Packed for Record {
    fn pack(&self, before: Option<&Self>, bytes: &mut Vec<u8>) {
        put_signed(self.sum, bytes);
        put_signed(self.packed.wrapping_sub(before.map_or(0, |it| it.packed)), bytes);
    }

    fn unpack(before: Option<&Self>, bytes: &mut &[u8]) -> io::Result<Self> {
        let (sum, step) = (take_signed(bytes)?, take_signed(bytes)?);
        Ok(Self { sum, packed: step.wrapping_add(before.map_or(0, |it| it.packed)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_read_back_from_packed_runs_and_from_plain_ones() {
        let sighted = |it: i64| {
            Record::new(0, Some(Timestamp(1_700_000_000_000 + it * 7919 % 60_000)), false)
        };
        let mut records = Vec::from_iter((0..200).map(sighted));
        records[3] = Record::new(i64::MIN, None, true);
        records[4] = Record::new(i64::MAX, Some(Timestamp(-1)), true).keyed(true);
        let entries = Vec::from_iter((1..).map(|to: u64| (0u64, to)).zip(records));
        assert!(crate::packing::check(&entries) < 21 * entries.len());
    }
}
