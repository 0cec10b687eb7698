//! The start of solving on one worker: each open segment takes its place in the forest, and probes.
//!
//! The forest needs a number of hops that grows with a ring's segments, so two kinds go round it:
//!
//! - A *leaf* is a light segment with one link out. Its totals travel with its probe.
//! - Any other light segment is *promoted* if its worker has few of them. The coordinator then unites
//!   it as it does a heavy one, in the same few hops however long a chain it is part of.
//!
//! Segments with no link out are settled last, while the probes are on their way.

use smallvec::SmallVec;

use super::forest::{Forest, Open};
use super::message::{Message, Name, Probe};
use super::probes::{Probes, Route};
use super::totals::Totals;
use crate::block::{Block, Members, probes_for};
use crate::ids::{Address, BlockId, Label, SegmentId};
use crate::phase::Context;
use crate::settle::Listing;

/// A heavy segment has at most so many times [`Limits::probes`](crate::Limits) direct probes.
const DIRECT_FOR_EACH_SAMPLED: usize = 2;

/// Parts of giant rings may use one in this many of the promotions that the others leave. They are seldom
/// far from a heavy set, so to promote them saves few hops, which many bytes at the coordinator outweigh.
const FOR_GIANTS_ONE_IN: usize = 4;

/// To start a segment takes about as long as to handle so many messages.
pub const MESSAGES_FOR_A_SEGMENT: usize = 4;

#[derive(Default)]
pub struct Start {
    /// The blocks whose segments have yet to be listed, until all have been.
    blocks: Option<Vec<BlockId>>,
    open: Vec<SegmentId>,
    closed: Vec<SegmentId>,
    /// The probes of the segments that could be promoted: parts of giant rings, and the others.
    of_giants: usize,
    of_others: usize,
    /// How many more probes promoted segments may have.
    promotions: usize,
    promotes_giants: bool,
    probes: Probes,
}

impl Start {
    pub fn new(cx: &Context) -> Self {
        Self { blocks: Some(cx.blocks.ids().collect()), ..Self::default() }
    }

    /// Does a little of all that comes before the first messages, and returns how many messages' worth.
    pub fn probe(
        &mut self,
        (forest, listing): (&mut Forest, &mut Listing),
        cx: &mut Context,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        if let Some(blocks) = &mut self.blocks {
            match blocks.pop() {
                Some(block) => self.list(block, cx),
                None => self.plan(forest, cx),
            }
            return Some(1);
        }
        let id = self.open.pop()?;
        if let Some(totals) = totals_if_open(id, listing, cx) {
            self.send_probes(id, totals, forest, cx, out);
        }
        Some(MESSAGES_FOR_A_SEGMENT)
    }

    /// Settles a segment that has no link out, if any is left.
    pub fn settle(&mut self, listing: &mut Listing, cx: &mut Context) -> bool {
        let Some(id) = self.closed.pop() else { return false };
        assert!(totals_if_open(id, listing, cx).is_none(), "its boundary has no link");
        true
    }

    fn list(&mut self, id: BlockId, cx: &mut Context) {
        let block = &mut cx.blocks[id];
        block.verify();
        for label in block.unsolved() {
            let segment = block.segment(label);
            if segment.links_out > 1 && segment.weight < cx.limits.heavy {
                let is_giant = was_in_a_giant(block, label, cx.limits.block);
                *(if is_giant { &mut self.of_giants } else { &mut self.of_others }) +=
                    probes_for(segment, cx.limits.probes);
            }
            let list = if segment.links_out > 0 { &mut self.open } else { &mut self.closed };
            list.push(SegmentId { block: id, label });
        }
    }

    /// To promote some of a kind of segments would load the coordinator, and leave the forest as deep.
    /// So it is all or none.
    fn plan(&mut self, forest: &mut Forest, cx: &Context) {
        let most = share_of(cx.limits.promoted, cx);
        self.promotions = if self.of_others <= most { most } else { 0 };
        self.promotes_giants =
            self.of_giants <= most.saturating_sub(self.of_others) / FOR_GIANTS_ONE_IN;
        let salt = cx.keys.tables ^ cx.epoch.0 << 32;
        (self.blocks, self.probes) = (None, Probes::new(salt));
        forest.begin_epoch(self.open.len(), cx.limits.heavy, self.promotions / 2, salt);
    }

    fn send_probes(
        &mut self,
        id: SegmentId,
        totals: Totals,
        forest: &mut Forest,
        cx: &mut Context,
        out: &mut Vec<Message>,
    ) {
        let block = &mut cx.blocks[id.block];
        let (segment, mut routes) = (*block.segment(id.label), SmallVec::<[_; 8]>::new());
        block.far_ends(id.label, probes_for(&segment, cx.limits.probes), cx.random, |far| {
            routes.push((far, self.probes.route(id, far.account)));
        });
        let as_they_are = routes.iter().filter(|it| it.1 == Route::AsItIs).count();
        let is_exact = as_they_are == segment.links_out as usize;
        let is_heavy = segment.weight >= cx.limits.heavy;
        let is_leaf = is_exact && as_they_are == 1 && !is_heavy;
        let is_giant = !is_leaf && was_in_a_giant(block, id.label, cx.limits.block);
        let class = if is_heavy {
            Name::HEAVY
        } else if !is_leaf && self.promotes(&routes, is_giant) {
            Name::PROMOTED
        } else {
            segment.weight.ilog2() as u8
        };
        let name = Name { id, class };
        let mut direct =
            if is_heavy { DIRECT_FOR_EACH_SAMPLED * cx.limits.probes } else { routes.len() };
        let probes_all = is_exact && as_they_are <= direct;
        // A giant is likely to be the default ring, whose segments need no verdict.
        let passes_on = name.is_coordinated() && !is_giant;
        forest.add(Open { name, members: totals.members, probes_all, passes_on }, totals, is_leaf);

        // Many depend on a stand-in, so those are the first to be direct.
        routes.sort_by_key(|it| it.1 != Route::StandIn);
        for (far, route) in routes {
            let probe = match route {
                _ if is_leaf => Probe::Leaf(id, totals),
                Route::CombinedWith(_) if is_heavy => Probe::Returning(id),
                _ if direct == 0 => Probe::Returning(id),
                _ => Probe::Direct(name),
            };
            if let Route::CombinedWith(other) = route {
                forest.probed(probe, other, out);
            } else {
                direct = direct.saturating_sub(1);
                out.push(Message::Find(probe, route.address(far)));
            }
        }
    }

    fn promotes(&mut self, routes: &[(Address, Route)], is_giant: bool) -> bool {
        let sends_any = routes.iter().any(|it| !matches!(it.1, Route::CombinedWith(_)));
        let left = self.promotions.checked_sub(routes.len());
        let left = left.filter(|_| sends_any && (self.promotes_giants || !is_giant));
        left.map(|left| self.promotions = left).is_some()
    }
}

/// A worker's part of a limit on what it sends the coordinator.
pub fn share_of(limit: usize, cx: &Context) -> usize {
    /// Beyond so many workers, the coordinator's input grows no more.
    const WORKERS: usize = 256;
    limit * WORKERS / (cx.router.workers() as usize).max(WORKERS)
}

/// Whether a segment was part of a ring with at least so many accounts.
fn was_in_a_giant(block: &Block, label: Label, accounts: u32) -> bool {
    block.old_membership(label, Members::NONE).is_some_and(|it| it.ring.size >= accounts.into())
}

/// Takes a segment's old term out of the digest. Settles it if it is a whole ring, and otherwise
/// returns its totals.
fn totals_if_open(id: SegmentId, listing: &mut Listing, cx: &mut Context) -> Option<Totals> {
    let block = &mut cx.blocks[id.block];
    let summary = block.summary(id.label);
    let old = block.old_membership(id.label, summary.members);
    let old_term = old.map_or(0, |old| summary.members.digest_term(old.ring.id));
    cx.digest = cx.digest.wrapping_sub(old_term);
    let anchored = old.filter(|old| old.is_anchor).map(|old| old.ring);
    let totals = Totals::of(summary, block.segment(id.label).weight, anchored);
    let Some(answer) = totals.answer() else { return Some(totals) };
    cx.digest = cx.digest.wrapping_add(totals.digest_term());
    listing.settle(id, summary.members, answer, &mut cx.blocks);
    None
}
