//! A block's vertices and segments.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::journal::Journal;
use crate::values::Ring;

/// Vertices by slot, and segments by label. Either may stand unused.
#[derive(Clone)]
pub struct Block {
    /// The keys and thresholds that it was made with.
    pub(crate) settings: [u8; 29],
    pub(crate) journal: Journal,
    pub(crate) vertices: Vec<Option<Vertex>>,
    pub(crate) origins: Vec<Option<Origin>>,
    /// By account and the [`mix`] of the far account, the sums that an [`End`] cannot hold.
    pub(crate) large_sums: BTreeMap<(u64, u64), i64>,
}

/// An account, or one of its parts.
#[derive(Clone)]
pub struct Vertex {
    /// Its id.
    pub account: u64,
    pub(crate) label: u32,
    /// For a part: it has the ends for which the [`mix`] of the far account is between these two.
    pub(crate) range: Option<Box<[u64; 2]>>,
    pub(crate) ends: SmallVec<[End; 2]>,
}

/// An end that leads to its own account is of the chain that joins that account's parts.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, packed)]
pub(crate) struct End {
    /// A slot if the end is *inner*, which is within one segment. Otherwise an account.
    pub far: u64,
    pub is_inner: bool,
    /// At either extreme, this is only a sign.
    pub sum: i8,
}

/// The ring that a segment was last given.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origin {
    WholeRing,
    New,
    PartOf { ring: Ring, is_anchor: bool },
}

impl Block {
    /// Its vertices, in no order.
    pub fn vertices(&self) -> impl Iterator<Item = &Vertex> {
        self.vertices.iter().flatten()
    }

    /// The far account and the sum of each of a vertex's links, and that account's vertex if it is in the same segment.
    pub fn links<'a>(
        &'a self,
        vertex: &'a Vertex,
    ) -> impl Iterator<Item = (u64, i64, Option<&'a Vertex>)> {
        vertex.ends.iter().filter_map(|end| {
            let far = self.far_account(end);
            let twin = end.is_inner.then(|| self.vertices[end.far as usize].as_ref()).flatten();
            (far != vertex.account).then(|| (far, self.exact_sum(vertex, end), twin))
        })
    }

    pub(crate) fn far_account(&self, end: &End) -> u64 {
        let twin = || self.vertices[end.far as usize].as_ref().expect("an inner end has its twin");
        if end.is_inner { twin().account } else { end.far }
    }

    pub(crate) fn exact_sum(&self, vertex: &Vertex, end: &End) -> i64 {
        let large = || self.large_sums[&(vertex.account, mix(self.far_account(end)))];
        if end.is_large() { large() } else { end.sum.into() }
    }
}

impl Vertex {
    /// Whether its account has others, in this block or in any.
    pub fn is_part(&self) -> bool {
        self.range.is_some()
    }

    /// Whether it is the one that stands for its account.
    pub fn is_member(&self) -> bool {
        self.range.as_ref().is_none_or(|it| it[0] == 0)
    }

    pub(crate) fn links_out(&self) -> usize {
        self.ends.iter().filter(|it| !it.is_inner && it.sum > 0).count()
    }
}

impl End {
    pub fn is_large(&self) -> bool {
        matches!(self.sum, i8::MIN | i8::MAX)
    }
}

/// SplitMix64's step.
pub(crate) fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}
