//! Remembers the links that searches have found, so that later epochs probe them and need no search.
//!
//! A dense cluster's probes nearly all stay inside it, and its few links to the rest of its ring usually
//! last for many epochs. This is a cache: a link is checked against its block whenever it is used.

use crate::block::{Block, Reader};
use crate::ids::{Address, BlockId, SegmentId};
use crate::map::Map;

/// The most links that are remembered for one block.
const MOST: usize = 8;

/// By block, the near and the far account of each link, oldest first.
#[derive(Default)]
pub struct Bridges(Map<BlockId, Vec<(u64, u64)>>);

impl Bridges {
    pub fn remember(&mut self, block: BlockId, account: u64, far: u64) {
        let links = self.0.entry(block).or_default();
        links.push((account, far));
        links.drain(..links.len().saturating_sub(MOST));
    }

    /// The far ends of those that lead out of a segment. It forgets those that have left its block.
    pub fn of(&mut self, id: SegmentId, block: &Block) -> impl Iterator<Item = Address> {
        let segment = |&(account, far): &(_, _)| block.segment_at(Address::of_end(account, far));
        let links = self.0.get_mut(&id.block).into_iter().flat_map(move |links| {
            links.retain(|it| segment(it).is_some() && Reader(block).sum(it.0, it.1) > 0);
            // A merge may have put both ends in the segment.
            let has = move |end| segment(&end) == Some(id.label);
            links.iter().filter(move |&&(near, far)| has((near, far)) && !has((far, near)))
        });
        links.map(|&(account, far)| Address::of_end(far, account))
    }
}
