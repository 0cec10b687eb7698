//! How far the ledger relies on each node's disk, so that one which was away can tell what it may do without.
//!
//! The catalog does not keep each blob's holders, which would make it several times larger. But a blob's id has the
//! tick at which it expires, and that grows with time. The invariant: **no live blob that names a node as a holder
//! expires later than that node's mark here.**

use borsh::{BorshDeserialize, BorshSerialize};

use super::catalog::Catalog;
use crate::node_set::NodeSet;
use crate::{BlobId, NodeId};

pub(super) const RELIANCE_SINCE_FORMAT: u32 = 20;

/// The marks, by node. Nothing is known of a node that has none yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reliance(Vec<u64>);

impl Reliance {
    /// Takes in the blobs that have just been `claimed`, in a cluster that has given out so many `ids`.
    pub(super) fn follow(&mut self, claimed: &[(BlobId, NodeSet)], ids: u32, catalog: &Catalog) {
        if !claimed.is_empty() && self.0.len() < ids as usize {
            let latest = catalog.copies().map(|(blob, _)| blob.expires).max();
            self.0.resize(ids as usize, latest.unwrap_or(0));
        }
        for (blob, holders) in claimed {
            let marks = (0..).map(NodeId).zip(&mut self.0).filter(|it| holders.contains(it.0));
            marks.for_each(|(_, mark)| *mark = blob.expires.max(*mark));
        }
    }

    /// Unless this is so, every majority can read the live `blob` without `node`.
    pub fn may_count_on(&self, node: NodeId, blob: BlobId) -> bool {
        self.0.get(node.index()).is_none_or(|&mark| blob.expires <= mark)
    }
}
