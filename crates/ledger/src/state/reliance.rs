//! Which chunks each node may do without, so that one which was away need not rebuild them.
//!
//! The catalog does not keep each blob's holders, which would make it several times larger. But a blob's id has the
//! tick at which it expires, and that grows with time. So each node has a *mark*, and is excused from the chunks that
//! expire later. Marks only rise. There are two invariants:
//!
//! - **No node is excused from a chunk that names it as a holder.** So every majority can read it.
//! - **So few are excused from a chunk that a salvage needs no more disks for it** than for one that was stored with
//!   every node up. A chunk that was coded for fewer nodes has larger fragments, and so has some to spare.

use borsh::{BorshDeserialize, BorshSerialize};

use super::catalog::Catalog;
use super::command::Descriptor;
use crate::membership::{Membership, Stage};
use crate::placement::fragments_needed;
use crate::{BlobId, NodeId, Urgency};

pub(super) const RELIANCE_SINCE_FORMAT: u32 = 20;

/// Up to so many nodes, none is excused. A rebuild is cheap there, and each disk matters much.
const FEW_NODES: u32 = 5;

/// By node. One that has no entry yet is excused from nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reliance(Vec<Entry>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Entry {
    mark: u64,
    /// The expiry of the last chunk that has named it as a holder. That tells the absent from the merely late.
    named: u64,
}

impl Reliance {
    /// Takes in a `chunk`, before the `catalog` does.
    pub(super) fn add(&mut self, chunk: &Descriptor, membership: &Membership, catalog: &Catalog) {
        if self.0.len() < membership.ids() as usize {
            let latest = catalog.copies().map(|(blob, _)| blob.expires).max().unwrap_or(0);
            self.0.resize(membership.ids() as usize, Entry { mark: latest, named: latest });
        }
        let nodes = membership.voter_count();
        let for_a_salvage = fragments_needed(nodes, nodes, Urgency::Bulk)
            .filter(|_| membership.stage() == Stage::Stable && nodes > FEW_NODES);
        let to_spare = for_a_salvage.unwrap_or(0).saturating_sub(chunk.coding.needed) as usize;
        // A holder may have left since it confirmed.
        let holders = Vec::from_iter(chunk.holders.iter().filter(|it| it.0 < membership.ids()));
        let mut others =
            Vec::from_iter(membership.nodes().filter(|&it| !chunk.holders.contains(it)));
        // Those that have been away the longest are excused first.
        others.sort_by_key(|node| self.0[node.index()].named);
        holders.iter().for_each(|node| self.0[node.index()].named = chunk.blob.expires);
        for node in others.into_iter().skip(to_spare).chain(holders) {
            let mark = &mut self.0[node.index()].mark;
            *mark = chunk.blob.expires.max(*mark);
        }
    }

    pub fn excuses(&self, node: NodeId, chunk: BlobId) -> bool {
        self.0.get(node.index()).is_some_and(|it| chunk.expires > it.mark)
    }
}
