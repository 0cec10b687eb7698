//! The phase that puts every unsolved segment in its ring, once the epoch's changes are all applied.
//!
//! It starts from nothing in each epoch, and moves no vertex. Rounds come in pairs:
//!
//! 1. **Unite.** Open segments probe a few of their links out, and the [`forest`] unites what they find.
//! 2. **Judge.** A set with no link out is a ring, and its segments are [settled](crate::settle). Any other
//!    sums its segments' sketches, and probes the links that this [`search`] finds in the next pair of rounds.
//!
//! Each segment takes its old term out of the digest as it starts, and each ring's root adds the new one.
//!
//! Probes are only guesses at what is connected. It is the boundary that proves a set to be whole.

mod coordinator;
mod forest;
mod message;
mod probes;
mod reporter;
mod search;
mod totals;

use self::coordinator::Coordinator;
use self::forest::Forest;
pub use self::message::Message;
use self::message::{Name, Verdict};
use self::probes::{Probes, Route};
use self::reporter::Reporter;
use self::search::{Salts, Search};
use self::totals::Totals;
use crate::block::probes_for;
use crate::ids::{Address, BlockId, SegmentId};
use crate::phase::{Context, Phase, handle_by_block};
use crate::settle::Listing;

#[derive(Default)]
pub struct Solve {
    round: u32,
    /// The blocks whose segments have yet to probe.
    blocks: Vec<BlockId>,
    /// The roots that have yet to be judged, until the report that follows that has been sent.
    roots: Option<Vec<Name>>,
    reporter: Reporter,
    probes: Probes,
    forest: Forest,
    search: Search,
    salts: Salts,
    coordinator: Coordinator,
    listing: Listing,
    goes_on: bool,
}

impl Solve {
    fn is_uniting(&self) -> bool {
        self.round.is_multiple_of(2)
    }

    /// Settles a block's segments that are whole rings, and has the others probe.
    fn start_block(&mut self, id: BlockId, cx: &mut Context, out: &mut Vec<Message>) -> usize {
        cx.blocks[id].verify();
        let labels = cx.blocks[id].unsolved();
        for &label in &labels {
            let (block, id) = (&mut cx.blocks[id], SegmentId { block: id, label });
            let (summary, segment) = (block.summary(label), *block.segment(label));
            let old = block.old_membership(label, summary.members);
            let old_term = old.map_or(0, |old| summary.members.digest_term(old.ring.id));
            cx.digest = cx.digest.wrapping_sub(old_term);
            let anchored = old.filter(|old| old.is_anchor).map(|old| old.ring);
            let totals = Totals::of(summary, segment.weight, anchored);
            if let Some(answer) = totals.answer() {
                cx.digest = cx.digest.wrapping_add(totals.digest_term());
                self.listing.settle(id, summary.members, answer, &mut cx.blocks);
                continue;
            }
            let name = self.forest.add(id, summary.members, totals);
            let count = probes_for(&segment, cx.limits.probes);
            block.far_ends(label, count, cx.random, |far| {
                match self.probes.route(name, far.account) {
                    Route::AsItIs => out.push(Message::Find(name, far)),
                    Route::StandIn => out.push(Message::Find(name, Address { key: 0, ..far })),
                    Route::CombinedWith(other) => self.forest.probed(name, other.id, out),
                }
            });
        }
        1 + 4 * labels.len()
    }

    fn judge(&mut self, root: Name, cx: &mut Context, out: &mut Vec<Message>) {
        let totals = &mut self.forest.node(root.id).expect("it is local").totals;
        if root.is_heavy() {
            let provenance = cx.blocks[root.id.block].provenance(root.id.label);
            return self.reporter.add(root.id, std::mem::replace(totals, Totals::NONE), provenance);
        }
        let verdict = if let Some(answer) = totals.answer() {
            cx.digest = cx.digest.wrapping_add(totals.digest_term());
            Verdict::Ring(answer)
        } else {
            self.reporter.is_searching = true;
            let salt = self.salts.choose(totals.boundary, self.round);
            Verdict::Search { collector: root.id, salt }
        };
        self.pass_down(root.id, verdict, cx, out);
    }

    /// Acts on a verdict at a local segment, and hands it to that segment's children.
    fn pass_down(
        &mut self,
        id: SegmentId,
        verdict: Verdict,
        cx: &mut Context,
        out: &mut Vec<Message>,
    ) {
        let (children, verdict) = match verdict {
            Verdict::Ring(answer) => {
                let node = self.forest.remove(id);
                self.listing.settle(id, node.members, answer, &mut cx.blocks);
                (node.children, Verdict::Ring(answer.for_the_rest()))
            }
            Verdict::Search { collector, salt } => {
                self.search.include(id, collector, salt);
                (self.forest.node(id).expect("it is local").children.clone(), verdict)
            }
        };
        for child in children {
            if cx.blocks.is_local(child.block) {
                self.pass_down(child, verdict, cx, out);
            } else {
                out.push(Message::Verdict(child, verdict));
            }
        }
    }

    fn handle_one(&mut self, message: Message, cx: &mut Context, out: &mut Vec<Message>) {
        match message {
            Message::Find(source, address) => {
                let block = cx.directory.block_of(address).expect("a link has two ends");
                out.push(Message::Probe(source, address, block));
            }
            Message::Probe(source, address, block) => {
                let label = cx.blocks[block].segment_at(address).expect("the directory is right");
                self.forest.probed(source, SegmentId { block, label }, out);
            }
            Message::Climb(source, target) => self.forest.probed(source, target, out),
            Message::Unite(a, b) => self.forest.unite(a, b, out),
            Message::Adjacent(own, other) => self.forest.note_adjacent(own, other),
            Message::Join { into, child, totals } => self.forest.join(into, child, &totals, out),
            Message::Sets(report) => {
                let judgement = self.coordinator.receive(*report, self.round, cx.router.workers());
                cx.digest = cx.digest.wrapping_add(judgement.digest);
                out.extend(judgement.messages);
            }
            Message::Itemise(_) => out.push(self.reporter.itemised(cx.id)),
            Message::Verdicts { verdicts, default, again, .. } => {
                self.goes_on = again;
                if let Some(answer) = default {
                    cx.default_ring.set(cx.epoch, answer, self.listing);
                }
                verdicts.into_iter().for_each(|(id, it)| self.pass_down(id, it, cx, out));
            }
            Message::Verdict(id, verdict) => self.pass_down(id, verdict, cx, out),
            Message::Cells(collector, salt, cells) => self.search.collect(collector, salt, cells),
        }
    }
}

impl Phase for Solve {
    type Message = Message;

    fn begin(&mut self, round: u32, cx: &mut Context, out: &mut Vec<Message>) {
        (self.round, self.goes_on) = (round, false);
        if round == 0 {
            self.blocks = cx.blocks.ids().collect();
            let salt = cx.keys.tables ^ cx.epoch.0 << 32;
            self.forest.begin_epoch(cx.limits.heavy, salt);
            self.probes = Probes::new(salt);
            (self.salts, self.coordinator) = Default::default();
            self.listing = Listing::new(cx.epoch, &cx.blocks, cx.limits);
        } else if self.is_uniting() {
            // A sketch does not say which end of a link is outside the set, so both are probed.
            self.search.decode(&cx.keys, |collector, link| {
                out.extend(link.ends().map(|end| Message::Find(self.forest.name(collector), end)));
            });
        } else {
            (self.roots, self.reporter) = (Some(self.forest.roots()), Reporter::default());
        }
    }

    fn work(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> Option<usize> {
        if let Some(block) = self.blocks.pop() {
            return Some(self.start_block(block, cx, out));
        }
        if let Some(root) = self.roots.as_mut()?.pop() {
            self.judge(root, cx, out);
            return Some(1);
        }
        self.roots = None;
        out.push(self.reporter.report(cx.id, self.forest.take_edges()));
        self.search.send_sketches(cx, out);
        Some(1)
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, out: &mut Vec<Message>) {
        handle_by_block(messages, cx, Message::needs, |it, cx| self.handle_one(it, cx, out));
        self.search.send_sketches(cx, out);
    }

    fn needs_next_round(&self) -> bool {
        self.is_uniting() || self.goes_on
    }
}
