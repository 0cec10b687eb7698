//! A copy of an account on a shard, a tree in an upper forest, or a label at the top. Slot 0 is no vertex.

use bytemuck::{Pod, Zeroable};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Vertex {
    /// The smallest account that it stands for.
    pub id: u64,
    /// Its tree in the forest, or 0, and its place there. Ranks rise from parent to child. While it is in no tree,
    /// `rank` is the tree that it left.
    pub tree: u32,
    pub parent: u32,
    pub rank: u32,
    /// A ghost's home, or else how many ghosts the account has in trees.
    peers: u16,
    flags: u8,
    /// If `class` is 0, `ends` are its neighbours, and then zeros. Otherwise they are the start of a list with room for `1 << class`,
    /// and the degree. The two high bits belong to the graph's sums.
    shape: u8,
    pub(super) ends: [u32; 2],
}

impl Vertex {
    /// Another shard has a copy of the account.
    pub const SHARED: u8 = 1;
    pub const HUB: u8 = 2;
    /// Its slot is not in use. Nor is a [blank](super::Graph::is_blank) one.
    pub const FREE: u8 = 4;
    /// The forest and the graph never read this one.
    pub const SPARE: u8 = 8;
    /// It is in a tree even with no link.
    pub const PINNED: u8 = 16;
    /// A repair has placed it, and has yet to count its seams.
    pub const QUEUED: u8 = 32;
    const GHOST: u8 = 64;

    const CLASS: u8 = 63;
    /// It may have a link whose sum is above one.
    const REPEATS: u8 = 64;
    /// It has a link whose sum is below zero.
    const OWES: u8 = 128;

    pub fn at_home(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn ghost(id: u64, home: u16) -> Self {
        Self { id, peers: home, flags: Self::GHOST | Self::SHARED, ..Self::default() }
    }

    /// Whether it differs in more than its links and its place. To compare all its bytes at once would wait for the
    /// writes to its fields, and so for every write before those.
    #[inline(always)]
    pub fn differs_from(&self, other: &Self) -> bool {
        (self.id != other.id) | (self.peers != other.peers) | (self.flags != other.flags)
    }

    #[inline]
    pub fn is(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    #[inline]
    pub fn set(&mut self, flag: u8, is_on: bool) {
        self.flags = self.flags & !flag | (flag * u8::from(is_on));
    }

    /// The account's home, unless that is this shard.
    #[inline]
    pub fn home(&self) -> Option<u16> {
        self.is(Self::GHOST).then_some(self.peers)
    }

    /// The smallest account that counts here. A ghost has none.
    #[inline]
    pub fn least(&self) -> u64 {
        if self.is(Self::GHOST) { u64::MAX } else { self.id }
    }

    /// It has no ghosts afterwards.
    pub fn set_home(&mut self, home: Option<u16>) {
        self.peers = home.unwrap_or(0);
        self.set(Self::GHOST | Self::SHARED, home.is_some());
    }

    #[inline]
    pub fn ghosts(&self) -> u16 {
        if self.is(Self::GHOST) { 0 } else { self.peers }
    }

    pub fn set_ghosts(&mut self, ghosts: u16) {
        assert!(!self.is(Self::GHOST), "only a home has ghosts");
        self.peers = ghosts;
        self.set(Self::SHARED, ghosts > 0);
    }

    #[inline]
    pub fn is_shared(&self) -> bool {
        self.is(Self::SHARED)
    }

    /// How many live links it has.
    #[inline]
    pub fn degree(&self) -> u32 {
        let inline = u32::from(self.ends[0] != 0) + u32::from(self.ends[1] != 0);
        std::hint::select_unpredictable(self.class() == 0, inline, self.ends[1])
    }

    /// Whether it belongs in a tree.
    #[inline]
    pub fn is_linked(&self) -> bool {
        (self.degree() > 0) | (self.ghosts() > 0) | self.is(Self::PINNED)
    }

    /// Whether it has a link whose sum is not zero.
    #[inline]
    pub fn has_ends(&self) -> bool {
        self.degree() > 0 || self.owes()
    }

    /// Whether it has a link whose sum is below zero.
    #[inline]
    pub fn owes(&self) -> bool {
        self.shape & Self::OWES != 0
    }

    #[inline]
    pub(super) fn may_repeat(&self) -> bool {
        self.shape & Self::REPEATS != 0
    }

    /// Whether the sum of a link between the two may be other than 0 and 1.
    #[inline]
    pub(super) fn may_share_row(&self, other: &Self) -> bool {
        self.shape & other.shape & (Self::REPEATS | Self::OWES) != 0
    }

    pub(super) fn set_owes(&mut self, owes: bool) {
        self.shape = self.shape & !Self::OWES | (Self::OWES * u8::from(owes));
    }

    pub(super) fn set_may_repeat(&mut self) {
        self.shape |= Self::REPEATS;
    }

    #[inline]
    pub(super) fn class(&self) -> u8 {
        self.shape & Self::CLASS
    }

    pub(super) fn set_list(&mut self, class: u8, ends: [u32; 2]) {
        (self.shape, self.ends) = (self.shape & !Self::CLASS | class, ends);
    }
}
