//! What is saved of a tree, and the bounds on its size. Tree 0 is no tree.

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use tidewater_dataflow::varint;

use crate::change::mix;
use crate::look_up::Ring;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// A new link merges a tree of up to this size into its neighbour at once.
    pub small: u32,
    /// A tree takes in other trees' lost vertices only while its size and their links add up to less than this.
    pub full: u32,
    /// A ring of at least so many accounts is a *giant*.
    pub giant: u64,
}

impl Bounds {
    /// Two trees of this size are never merged.
    pub(super) fn heavy(self) -> u32 {
        self.full / 16
    }
}

/// What some vertices add to their ring. An account counts at its home, and its ghosts count for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// The wrapping sum of the accounts' hashes, and the smallest account.
    pub sum: u64,
    pub least: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub accounts: u64,
}

impl Totals {
    pub const NONE: Self = Self { sum: 0, least: u64::MAX, accounts: 0 };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Tree {
    /// Its [`Totals`].
    pub sum: u64,
    pub least: u64,
    pub accounts: u64,
    /// How many vertices it has, which is 0 if it is free, and how many of them are shared.
    pub size: u32,
    pub shared: u32,
    /// The [tag](crate::numbering::Tags) of its label, while it is open.
    pub label: u32,
    /// Its vertex in the upper forest, while it has seams. Its totals then count there.
    pub upper: u32,
    /// Its root, or if it has been merged, the tree that took it in.
    pub root: u32,
    /// Its flags, and above them what it has [promised](Self::promised).
    pub(super) flags: u32,
}

impl Tree {
    pub(super) const MERGED: u32 = 1;
    /// It is listed for the next repair, and does not count in the digest until then.
    pub(super) const TOUCHED: u32 = 2;
    /// This repair may merge it though it is not small, since it is new or a sweep has chosen it.
    pub(super) const MAY_MERGE: u32 = 4;
    /// `least` has left, and so is only a lower bound.
    pub(super) const STALE: u32 = 8;
    /// Its smallest ids are kept.
    pub(super) const HAS_SMALLEST: u32 = 16;
    /// Its ranks have grown so high that this repair gives it new ones.
    pub(super) const DEEP: u32 = 32;
    /// It was large when it lost a vertex in this repair.
    pub(super) const WAS_LARGE: u32 = 64;
    const FLAG_BITS: u32 = 7;

    #[inline]
    pub(super) fn is(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    /// The links of the vertices that this repair has placed in it, which may bring in as many more.
    #[inline]
    pub(super) fn promised(&self) -> u32 {
        self.flags >> Self::FLAG_BITS
    }

    #[inline]
    pub(super) fn promise(&mut self, links: u32) {
        self.flags += links.min(!self.flags >> Self::FLAG_BITS) << Self::FLAG_BITS;
    }

    #[inline]
    pub fn totals(&self) -> Totals {
        Totals { sum: self.sum, least: self.least, accounts: self.accounts }
    }

    /// What counts under its own label.
    #[inline]
    pub fn own_totals(&self) -> Totals {
        if self.upper == 0 && self.size > 0 { self.totals() } else { Totals::NONE }
    }

    /// Its ring, if it has no seams and shares no account.
    #[inline]
    pub fn ring(&self) -> Ring {
        Ring { id: self.least, size: self.accounts }
    }

    /// Whether the top must know of it.
    #[inline]
    pub fn is_open(&self, giant: u64) -> bool {
        self.shared > 0 || self.own_totals().accounts >= giant
    }

    /// Its term of the digest, if it is a whole ring that the top does not know.
    #[inline]
    pub(super) fn digest(&self, giant: u64) -> u64 {
        let term = || self.sum.wrapping_sub(mix(self.least)).wrapping_mul(mix(self.least) | 1);
        if self.size > 0 && self.upper == 0 && !self.is_open(giant) { term() } else { 0 }
    }

    /// Adds to its totals. A `least` that `is_stale` is only a lower bound.
    #[inline]
    pub(super) fn add(&mut self, totals: Totals, is_stale: bool) {
        self.sum = self.sum.wrapping_add(totals.sum);
        self.accounts += totals.accounts;
        let (least, is_stale) = (self.least, self.is(Self::STALE)).min((totals.least, is_stale));
        self.least = least;
        self.flags = self.flags & !Self::STALE | (Self::STALE * u32::from(is_stale));
    }

    #[inline]
    pub(super) fn subtract(&mut self, totals: Totals) {
        self.sum = self.sum.wrapping_sub(totals.sum);
        self.accounts -= totals.accounts;
        self.flags |= Self::STALE * u32::from(self.least == totals.least && totals.accounts > 0);
    }
}
