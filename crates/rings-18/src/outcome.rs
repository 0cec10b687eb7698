//! The rings that a block's accounts were in when the checkpoint's last epoch ended, and that epoch's feed.
//!
//! Most open segments were in one *default* ring, and were given it only when the epoch was first read. So a
//! checkpoint may have that step still to take.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{Block, Origin, mix};
use crate::values::Ring;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct DefaultRing {
    ring: Ring,
    /// The name of the ring that it continues.
    continues: Option<u64>,
    is_anchor: bool,
    /// How many more accounts the feed might have listed.
    listing: (u64, u32),
}

/// One block's share of the last epoch's output.
#[derive(Default)]
pub struct Outcome {
    /// Of the whole output, and not of its change.
    pub digest: u64,
    /// `(old, new)`, as in the feed.
    pub renames: Vec<(u64, u64)>,
    /// `(account, ring)`, as in the feed.
    pub moves: Vec<(u64, u64)>,
}

#[derive(Clone, Copy, Default)]
struct Segment {
    least: Option<u64>,
    is_open: bool,
    is_settled: bool,
    /// The ring that the feed moves its accounts to, unless it has listed them.
    moves_to: Option<u64>,
}

impl Outcome {
    pub(crate) fn of(block: &Block, default: Option<DefaultRing>) -> Self {
        let (journal, mut segments) =
            (&block.journal, vec![Segment::default(); block.origins.len()]);
        let mut outcome = Self { renames: journal.renames.clone(), ..Self::default() };
        journal.read_listed(&mut outcome.moves).expect("a journal is read as it was written");
        journal.rings.iter().for_each(|it| segments[it.0 as usize].is_settled = true);
        journal.unlisted.iter().for_each(|it| segments[it.0 as usize].moves_to = Some(it.1));
        for vertex in block.vertices() {
            let segment = &mut segments[vertex.label as usize];
            let member = vertex.is_member().then_some(vertex.account);
            segment.least = segment.least.into_iter().chain(member).min();
            segment.is_open |= vertex.links_out() > 0;
        }
        let mut rings = Vec::new();
        for (segment, origin) in segments.iter_mut().zip(&block.origins) {
            let last = match origin {
                Some(Origin::PartOf { ring, .. }) => Some(ring.id),
                Some(Origin::New) => None,
                _ => segment.least,
            };
            let is_whole = !segment.is_open && matches!(origin, None | Some(Origin::WholeRing));
            let default = default.filter(|_| !is_whole && !segment.is_settled);
            if let Some(DefaultRing { ring, continues, is_anchor, .. }) = default {
                let renamed = continues.filter(|&old| is_anchor && old != ring.id);
                outcome.renames.extend(renamed.map(|old| (old, ring.id)));
                segment.moves_to = Some(ring.id).filter(|_| last.is_none() || last != continues);
            }
            rings.push(default.map(|it| it.ring.id).or(last));
        }
        for vertex in block.vertices().filter(|it| it.is_member()) {
            let (account, label) = (vertex.account, vertex.label as usize);
            let ring = rings[label].expect("an epoch gives every account a ring");
            if account != ring {
                outcome.digest =
                    outcome.digest.wrapping_add(mix(account).wrapping_mul(mix(ring) | 1));
            }
            outcome.moves.extend(segments[label].moves_to.map(|ring| (account, ring)));
        }
        outcome
    }
}
