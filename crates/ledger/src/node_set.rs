//! A set of nodes at one bit each, because descriptors and heartbeats carry one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeSet(Vec<u8>);

impl NodeSet {
    pub fn insert(&mut self, node: NodeId) {
        let byte = node.index() / 8;
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (node.0 % 8);
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.get(node.index() / 8).is_some_and(|byte| byte & (1 << (node.0 % 8)) != 0)
    }

    pub fn len(&self) -> u32 {
        self.words().map(u64::count_ones).sum()
    }

    pub fn count_in(&self, other: &Self) -> u32 {
        self.words().zip(other.words()).map(|(ours, theirs)| (ours & theirs).count_ones()).sum()
    }

    /// Those that are also in `other`.
    pub fn among(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours & theirs).collect())
    }

    /// Sets are counted at every poll, and a byte at a time that shows in a large cluster.
    fn words(&self) -> impl Iterator<Item = u64> {
        let (whole, rest) = self.0.as_chunks();
        let last = rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        whole.iter().map(|&bytes| u64::from_le_bytes(bytes)).chain([last])
    }

    pub fn is_majority_of(&self, other: &Self) -> bool {
        2 * self.count_in(other) > other.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        (0..self.0.len() as u32 * 8).map(NodeId).filter(|&node| self.contains(node))
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut set = Self::default();
        nodes.into_iter().for_each(|node| set.insert(node));
        set
    }
}
