//! The phase that puts every unsolved segment in its ring, once the epoch's changes are all applied.
//!
//! It starts from nothing in each epoch, and moves no vertex. Two kinds of round take turns:
//!
//! 1. **Unite.** Open segments probe a few of their links out, and the [`forest`] and the [`coordinator`]
//!    unite what they find. As soon as a set has no link out it is a ring, and its segments are
//!    [settled](crate::settle).
//! 2. **Search.** Any set that is left sums its segments' sketches, and probes the links that this
//!    [`search`] finds in the next round.
//!
//! A worker asks for another round only while it has totals that are not a whole ring's. So an ordinary
//! epoch has just one round, of four hops and a few more for the sets that are left to the forest:
//!
//! ```text
//!  segment ─ probe ─▶ owner ─ probe ─▶ home ─ report ─▶ coordinator ─ verdict ─▶ segment
//! ```
//!
//! Each segment takes its old term out of the digest as it [starts](start), and whoever finds a ring
//! adds the new one. Probes are only guesses at what is connected. It is the boundary that proves a set
//! to be whole.

mod coordinator;
mod forest;
mod message;
mod probes;
mod reporter;
mod search;
mod start;
mod totals;

use self::coordinator::Coordinator;
use self::forest::Forest;
pub use self::message::Message;
use self::message::{Probe, Verdict};
use self::reporter::Reporter;
use self::search::{Salts, Search};
use self::start::{MESSAGES_FOR_A_SEGMENT, Start, share_of};
use crate::block::Answer;
use crate::ids::{Address, BlockId, SegmentId};
use crate::phase::{Context, Phase, handle_by_block};
use crate::settle::Listing;

#[derive(Default)]
pub struct Solve {
    round: u32,
    start: Start,
    /// The local sets that have yet to begin this round's search, each with its boundary.
    searchers: Vec<(SegmentId, u128)>,
    /// Whether the messages that the round begins with have all been sent.
    has_begun: bool,
    forest: Forest,
    reporter: Reporter,
    coordinator: Coordinator,
    search: Search,
    salts: Salts,
    listing: Listing,
}

impl Solve {
    fn is_uniting(&self) -> bool {
        self.round.is_multiple_of(2)
    }

    /// A probe has reached the block that has its vertex.
    fn probed(
        &mut self,
        probe: Probe,
        (address, block): (Address, BlockId),
        cx: &mut Context,
        out: &mut Vec<Message>,
    ) {
        let label = cx.blocks[block].segment_at(address).expect("the directory is right");
        let target = SegmentId { block, label };
        let crossed_a_link = self.round == 0 && !probes::may_stand_in(address);
        match (probe, self.forest.leaf(target)) {
            // Two leaves are a whole ring, and each is sent the other's totals.
            (Probe::Leaf(source, mut totals), Some(own)) => {
                let is_anchor = (own.weight, target) > (totals.weight, source);
                totals.add(&own);
                let answer = totals.answer().expect("their one link cancels");
                if is_anchor {
                    cx.digest = cx.digest.wrapping_add(totals.digest_term());
                }
                self.pass_down(target, Verdict::Ring(Answer { is_anchor, ..answer }), cx, out);
            }
            // The leaf's own probe has crossed that link the other way.
            (_, Some(_)) if crossed_a_link => {}
            (_, Some(_)) => {
                let follow = |far| out.push(Message::Find(probe, far));
                cx.blocks[block].far_ends(label, 1, cx.random, follow);
            }
            (Probe::Direct(source), _)
                if crossed_a_link && self.forest.is_answered(source, target) => {}
            _ => self.forest.probed(probe, target, out),
        }
    }

    /// Acts on a verdict at a local segment, and hands it to that segment's children.
    fn pass_down(
        &mut self,
        id: SegmentId,
        verdict: Verdict,
        cx: &mut Context,
        out: &mut Vec<Message>,
    ) {
        let (children, mut next, rest) = match verdict {
            Verdict::Ring(answer) => {
                let ((members, children), rest) = (self.forest.settle(id), answer.for_the_rest());
                // The anchor goes with the weight, so that fewer accounts move if the ring splits.
                let weight = cx.blocks[id.block].segment(id.label).weight;
                let is_heaviest = children.most_weight <= weight.into();
                let (own, first) = if is_heaviest { (answer, rest) } else { (rest, answer) };
                self.listing.settle(id, members, own, &mut cx.blocks);
                (children, Verdict::Ring(first), Verdict::Ring(rest))
            }
            Verdict::Search { collector, salt } => {
                self.search.include(id, collector, salt);
                (self.forest.children(id), verdict, verdict)
            }
        };
        for child in children.ids {
            let verdict = std::mem::replace(&mut next, rest);
            if cx.blocks.is_local(child.block) {
                self.pass_down(child, verdict, cx, out);
            } else {
                out.push(Message::Verdict(child, verdict));
            }
        }
    }

    fn handle_one(&mut self, message: Message, cx: &mut Context, out: &mut Vec<Message>) {
        match message {
            Message::Find(probe, address) => {
                let block = cx.directory.block_of(address).expect("a link has two ends");
                out.push(Message::Probe(probe, address, block));
            }
            Message::Probe(probe, address, block) => self.probed(probe, (address, block), cx, out),
            Message::Climb(probe, target) => self.forest.probed(probe, target, out),
            Message::Unite(a, b) => self.forest.unite(a, b, out),
            Message::Adjacent(own, other) => self.forest.note_adjacent(own, other, out),
            Message::Join { into, child, totals } => self.forest.join(into, child, &totals, out),
            Message::Report(from, it) => self.coordinator.receive(from, *it, !self.is_uniting()),
            Message::Itemise(_, group) => {
                out.push(Message::Report(cx.id, self.reporter.itemise(group).into()));
            }
            Message::Default(_, answer, anchor) => {
                if cx.blocks.is_local(anchor.block) {
                    let (members, _) = self.forest.settle(anchor);
                    self.listing.settle(anchor, members, answer, &mut cx.blocks);
                }
                cx.default_ring.set(cx.epoch, answer.for_the_rest(), self.listing);
            }
            Message::Verdict(id, verdict) => self.pass_down(id, verdict, cx, out),
            Message::Verdicts(_, verdicts) => {
                verdicts.into_iter().for_each(|(id, it)| self.pass_down(id, it, cx, out));
            }
            Message::Cells(collector, salt, cells) => self.search.collect(collector, salt, cells),
        }
    }

    /// Acts on all that a step has found.
    fn finish_step(&mut self, cx: &mut Context, out: &mut Vec<Message>) {
        while let Some((root, totals)) = self.forest.take_ring() {
            cx.digest = cx.digest.wrapping_add(totals.digest_term());
            self.pass_down(root, Verdict::Ring(totals.answer().expect("it is whole")), cx, out);
        }
        let most = share_of(cx.limits.reported, cx);
        let report = self.reporter.report(&mut self.forest, &cx.blocks, most);
        out.extend(report.map(|it| Message::Report(cx.id, it.into())));
        self.coordinator.judge_rings(cx, out);
        if !self.is_uniting() {
            self.coordinator.start_searches(self.round, &mut self.salts, out);
            self.search.send_sketches(cx, out);
        }
        self.coordinator.send_verdicts(cx.router.workers(), out);
    }
}

impl Phase for Solve {
    type Message = Message;

    fn begin(&mut self, round: u32, cx: &mut Context, out: &mut Vec<Message>) {
        (self.round, self.has_begun) = (round, false);
        self.forest.begin_round();
        self.reporter.begin_round();
        if round == 0 {
            self.start = Start::new(cx);
            self.coordinator.begin_epoch();
            (self.reporter, self.salts) = Default::default();
            self.listing = Listing::new(cx.epoch, &cx.blocks, cx.limits);
        } else if self.is_uniting() {
            // A sketch does not say which end of a link is outside the set, so both are probed.
            self.search.decode(&cx.keys, |collector, link| {
                let probe = Probe::Direct(self.forest.collector(collector));
                out.extend(link.ends().map(|end| Message::Find(probe, end)));
            });
        } else {
            self.searchers = self.forest.open_sets();
        }
    }

    fn work(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> Option<usize> {
        if let Some(done) = self.start.probe((&mut self.forest, &mut self.listing), cx, out) {
            return Some(done);
        }
        if let Some((collector, boundary)) = self.searchers.pop() {
            let salt = self.salts.choose(boundary, self.round);
            self.pass_down(collector, Verdict::Search { collector, salt }, cx, out);
            return Some(1);
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.finish_step(cx, out);
            // That ends the step, so that the messages leave before any other work is done.
            return Some(cx.limits.step);
        }
        self.start.settle(&mut self.listing, cx).then_some(MESSAGES_FOR_A_SEGMENT)
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, out: &mut Vec<Message>) {
        handle_by_block(messages, cx, Message::needs, |it, cx| self.handle_one(it, cx, out));
        self.finish_step(cx, out);
    }

    fn needs_next_round(&self) -> bool {
        self.forest.has_open_sets()
            || self.coordinator.has_open_sets()
            || self.reporter.holds_back()
            || self.search.has_collected()
    }
}
