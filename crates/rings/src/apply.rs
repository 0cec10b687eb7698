//! The phase in which changes reach their links, and shards mend their forests. It runs while the epoch is open.
//!
//! A worker is at once the source of some changes, the owner of some accounts and a shard. Only as a shard does it
//! ever make a message wait, for a repair that takes several steps.

use std::collections::VecDeque;
use std::mem::take;

use crate::change::Change;
use crate::ids::{Label, Port, Slot};
use crate::loading::Loading;
use crate::message::{Message, Row};
use crate::phase::{Context, Phase};
use crate::route::{self, Owner};
use crate::top::ToTop;

/// A repair looks at about so many vertices in the time that a message takes.
pub const REPAIRED_A_MESSAGE: usize = 8;

/// A step starts so many steps' worth of input on its way. That is cheap, and all other workers wait for it.
const DISPATCHED: usize = 8;

/// The links of so many vertices that have moved are fetched together.
const LEAVING: usize = 16;

#[derive(Default)]
pub struct Apply {
    /// The vertices whose links are to be sent to their new home, before anything else is done.
    pub leaving: Vec<Slot>,
    /// What this worker has yet to start on its way: input, and other changes to the sums of pairs.
    pub changes: VecDeque<Change>,
    pub corrections: VecDeque<((u64, u64), i64)>,
    /// The input that has been passed over while the epoch opened.
    for_hubs: Vec<Change>,
    /// Whether so much more will come that a repair should wait.
    pub defers_repairs: bool,
    /// Whether the epoch has yet to close, so that more hops cost no time.
    pub is_early: bool,
    /// It is offered the rows of new accounts, while the epoch's input comes.
    pub loading: Option<Loading>,
    /// For the top.
    pub reports: Vec<ToTop>,
    /// Whether this step has passed on so many rows as an owner that they should not wait for its shard.
    sends_first: bool,
    /// What waits for the shard: new hubs, rows, and ghosts' labels.
    hubs: Vec<u64>,
    rows: Vec<Row>,
    labels: Vec<(u64, Label, Port)>,
}

impl Apply {
    /// Starts some input on its way while the epoch opens, so that it is at the owners when this phase begins. A change
    /// to a hub waits, since its row would name a home that may be about to go.
    pub fn dispatch_ahead(&mut self, cx: &Context) -> Vec<Message> {
        let (hubs, mut out, mut changes) = (&cx.shard.hubs, Vec::new(), self.next_changes(cx));
        let names_a_hub = |it: &mut Change| hubs.home(it.from).or(hubs.home(it.to)).is_some();
        self.for_hubs.extend(changes.extract_if(.., names_a_hub));
        route::dispatch(changes, hubs, &mut out);
        out
    }

    fn next_changes(&mut self, cx: &Context) -> Vec<Change> {
        self.changes.drain(..self.changes.len().min(DISPATCHED * cx.limits.step)).collect()
    }

    fn dispatch(&mut self, cx: &Context, out: &mut Vec<Message>) {
        let (step, hubs) = (cx.limits.step, &cx.shard.hubs);
        take(&mut self.for_hubs).into_iter().rev().for_each(|it| self.changes.push_front(it));
        if !self.changes.is_empty() {
            route::dispatch(self.next_changes(cx), hubs, out);
        }
        let corrections = self.corrections.drain(..step.min(self.corrections.len()));
        out.extend(corrections.map(|((a, b), delta)| route::start(hubs.row(a, b, delta))));
    }

    fn waiting(&self) -> usize {
        self.hubs.len() + self.rows.len() + self.labels.len()
    }

    /// Returns whether the repair has finished. The more is waiting for it, the further it goes.
    fn repair(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> bool {
        let budget = REPAIRED_A_MESSAGE * (cx.limits.step + self.waiting());
        cx.shard.ask_from(cx.limits.asks_from(self.is_early));
        let has_finished = cx.shard.repair(budget, cx.history.journal(), (out, &mut self.reports));
        cx.shard.send_questions(out);
        has_finished
    }
}

impl Phase for Apply {
    type Message = Message;

    fn work(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> Option<usize> {
        let (rest, sent) = (self.leaving.len().checked_sub(1)? / LEAVING * LEAVING, out.len());
        cx.shard.send_links(&self.leaving[rest..], cx.history.journal(), out);
        Some(self.leaving.drain(rest..).len() + out.len() - sent)
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, out: &mut Vec<Message>) {
        let (mut for_far_ends, mut for_keys) =
            [(); 2].map(|()| Vec::with_capacity(messages.len() / 2)).into();
        let mut questions = Vec::new();
        self.rows.reserve(messages.len() / 2);
        let had_rows = self.waiting() > 0;
        for message in messages {
            match message {
                Message::AskFar(row) => for_far_ends.push(row),
                Message::AskKey(row) => for_keys.push(row),
                Message::Apply(_, row) => self.rows.push(row),
                Message::Ghost { account, old, new, .. } => self.labels.push((account, old, new)),
                Message::Question { account, from, slot, .. } => {
                    questions.push((account, from, slot))
                }
                Message::Answer { slot, class, .. } => cx.shard.hear_answer(slot, class),
                Message::Hub { account, home, .. } => {
                    cx.shard.hubs.set(account, home);
                    self.hubs.extend((home == Some(cx.shard.me())).then_some(account));
                }
                _ => unreachable!("homes change only as an epoch opens"),
            }
        }
        cx.shard.answer(&questions, out);
        let (directory, hubs) = (&mut cx.shard.directory, &cx.shard.hubs);
        let sets_aside =
            |pair, delta| self.loading.as_mut().is_some_and(|it| it.takes(pair, delta));
        let mut owner = Owner { directory, hubs, balance: cx.balance, sets_aside };
        out.reserve(for_far_ends.len() + for_keys.len());
        owner.answer_for_far_ends(&for_far_ends, out);
        owner.answer_for_keys(&for_keys, out);
        let has_many = for_far_ends.len() + for_keys.len() >= cx.limits.step;
        self.sends_first = has_many && !had_rows;
    }

    fn work_between_messages(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> bool {
        self.dispatch(cx, out);
        if take(&mut self.sends_first) && self.waiting() > 0 {
            return true;
        }
        if !self.leaving.is_empty() || cx.shard.forest.is_repairing() && !self.repair(cx, out) {
            return true;
        }
        let (shard, journal) = (&mut cx.shard, cx.history.journal());
        take(&mut self.hubs).into_iter().for_each(|it| shard.become_hub(it, journal, out));
        shard.is_overfull = cx.balance.is_overfull;
        shard.apply(&take(&mut self.rows), journal, out);
        shard.hear_from_ghosts(&take(&mut self.labels), journal);
        let is_repairing = !self.defers_repairs && shard.needs_repair() && !self.repair(cx, out);
        is_repairing || !self.changes.is_empty() || !self.corrections.is_empty()
    }
}
