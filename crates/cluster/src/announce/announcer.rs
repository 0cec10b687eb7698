//! This node's announcements, and what it has heard of each replica's progress.
//!
//! An epoch's digest is a function of the ledger, so an announcement needs no agreement. Whoever
//! learns of one first may pass it on: this node's own member, a member of any generation, the leader
//! or a checkpoint. If two of them ever differ, the job has broken its contract, and the only
//! safe thing is to stop announcing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{Cut, GenerationRecord};
use tidewater_progress::{Epoch, Generation};

use super::idle::IdleWindow;
use super::input::UsualInput;
use crate::context::Context;
use crate::driver::Effect;
use crate::placement::first_epoch;
use crate::protocol::{
    Announcement, Announcements, Body, Completed, PollAnswer, Timing, summary_of,
};
use crate::timing::USUAL_PERIOD;

const WINNERS_REMEMBERED: usize = 32;

#[derive(Default)]
pub(crate) struct Announcer {
    retained: Announcements,
    /// The latest epoch that we have taken to be complete. A look-up may have shown its output,
    /// even if its announcement is still waiting.
    latest_complete: Option<Epoch>,
    /// The first epoch that each current generation has not completed, as far as we have heard.
    unfinished: BTreeMap<Generation, Epoch>,
    /// The generation that was first to complete each recent epoch.
    winners: VecDeque<Generation>,
    /// The last epoch that was seen to have a batch while it was open.
    opened: Option<Epoch>,
    /// The checkpoint whose summary we have taken in.
    checkpoint: Option<Cut>,
    /// When each epoch since the checkpoint was closed, and then fed.
    clocks: BTreeMap<Epoch, (Duration, Option<Duration>)>,
    /// What each epoch since the checkpoint took, not counting its wait for the one before.
    costs: BTreeMap<Epoch, Duration>,
    /// What the last epoch that was on time took.
    timely_cost: Option<Duration>,
    last_announced_at: Duration,
    /// When to ask another node for the next announcement, and how many have been asked.
    ask_around_at: Duration,
    asked_around: usize,
    usual_input: UsualInput,
    pub idle: IdleWindow,
    /// An epoch for which this node has seen two digests.
    pub mismatch: Option<Epoch>,
    /// The same, seen by another node.
    pub mismatch_elsewhere: Option<Epoch>,
}

impl Announcer {
    pub fn retained(&self) -> &Announcements {
        &self.retained
    }

    pub fn closed(&mut self, epoch: Epoch, now: Duration) {
        self.clocks.insert(epoch, (now, None));
        if epoch >= self.retained.unannounced() {
            self.idle.closed(now);
        } else {
            self.idle.predictor.closed(now);
        }
    }

    /// Notes when the open epoch gets its first batch.
    pub fn follow_input(&mut self, cx: &Context) {
        let open = cx.state().open_epoch();
        let has_batch = cx.state().epoch(open).is_some_and(|record| !record.batches.is_empty());
        if has_batch && self.opened.replace(open) != Some(open) {
            self.idle.predictor.opened(cx.now);
        }
    }

    pub fn fed(&mut self, epoch: Epoch, now: Duration) {
        if let Some((_, fed_at)) = self.clocks.get_mut(&epoch) {
            *fed_at = Some(now);
        }
    }

    /// Takes in a member's news.
    pub fn completed(&mut self, cx: &mut Context, news: &Completed) {
        let Completed { generation, unfinished, ref announcements } = *news;
        if generation <= cx.state().builds().retired_through {
            // It ran another build, perhaps past the fence, and its word has been long on the way.
            return;
        }
        self.unfinished.retain(|&known, _| cx.generation(known).is_some());
        let known = self.unfinished.entry(generation).or_insert(Epoch(0));
        *known = unfinished.max(*known);
        if announcements.last().is_some_and(|last| last.epoch >= self.retained.unannounced()) {
            self.winners.push_front(generation);
            self.winners.truncate(WINNERS_REMEMBERED);
        }
        self.learn(cx, announcements);
    }

    /// Announces those that come next. Any beyond a gap will be sent again by the leader.
    pub fn learn(&mut self, cx: &mut Context, list: &[Announcement]) {
        for &announcement in list {
            if cx.state().builds().is_fenced(announcement.epoch) {
                continue;
            }
            self.latest_complete = self.latest_complete.max(Some(announcement.epoch));
            if announcement.epoch == self.retained.unannounced() {
                self.announce(cx, announcement);
            } else if let Some(known) = self.retained.get(announcement.epoch)
                && known.digest != announcement.digest
            {
                self.mismatch.get_or_insert(known.epoch);
            }
        }
    }

    /// Whether this node had gone past the fence when it was put up, if the ledger is asking.
    pub fn answer_poll(&self, cx: &Context) -> Option<PollAnswer> {
        let fence = cx.state().builds().fence?;
        let has_announced = self.latest_complete >= Some(fence.epoch);
        Some(PollAnswer { poll: fence.poll?.id, has_announced })
    }

    /// The summary for a checkpoint at `cut`, if the announcements and those that a member has
    /// `withheld` reach that epoch without a gap.
    pub fn summarize(&self, cx: &Context, cut: Epoch, withheld: &[Announcement]) -> Option<Bytes> {
        let mut known = self.retained.clone();
        if self.mismatch.or(self.mismatch_elsewhere).is_none() {
            for &announcement in withheld {
                if announcement.epoch == known.unannounced() {
                    known.push(announcement);
                }
            }
        }
        known.summarize(cut, cx.config.ledger.retained_epochs, cx.memory.of_one_worker())
    }

    /// Takes in the history that a newly sealed checkpoint carries, and forgets what is older.
    pub fn follow_checkpoint(&mut self, cx: &mut Context) {
        let Some(checkpoint) = cx.state().checkpoint() else { return };
        let cut = checkpoint.cut();
        if self.checkpoint.replace(cut) == Some(cut) {
            return;
        }
        let summary = summary_of(checkpoint);
        if summary[0].epoch > self.retained.unannounced() {
            self.announce(cx, summary[0]);
        }
        self.learn(cx, &summary);
        self.retained.forget_before(summary[0].epoch);
        self.costs.retain(|&epoch, _| epoch > cut.epoch);
        self.clocks.retain(|&epoch, _| epoch > cut.epoch);
    }

    fn announce(&mut self, cx: &mut Context, announcement: Announcement) {
        if self.mismatch.or(self.mismatch_elsewhere).is_some() {
            return;
        }
        let clock = self.clocks.get(&announcement.epoch).copied();
        let timing =
            clock.map(|(closed_at, fed_at)| Timing { closed_at, fed_at, announced_at: cx.now });
        let began_at = clock.map_or(self.last_announced_at, |(closed_at, _)| closed_at);
        if !self.last_announced_at.is_zero() || clock.is_some() {
            self.costs.insert(announcement.epoch, cx.now - began_at.max(self.last_announced_at));
        }
        if let (Some((closed_at, _)), Some(record)) = (clock, cx.state().epoch(announcement.epoch))
        {
            let is_on_time = cx.now <= closed_at + cx.config.latency_target;
            self.usual_input.announced(record.bytes, is_on_time);
            self.timely_cost = is_on_time.then(|| cx.now - closed_at).or(self.timely_cost);
        }
        if announcement.epoch.next() >= cx.state().open_epoch() {
            self.idle.all_announced(cx.now);
        }
        self.last_announced_at = cx.now;
        self.retained.push(announcement);
        cx.effects.push(Effect::Announce { announcement, timing });
    }

    /// Asks the other nodes in turn for an announcement that is long overdue. The member and the
    /// leader that should send it may both be unable to reach this node.
    pub fn ask_around(&mut self, cx: &mut Context) {
        let (next, timeout) = (self.retained.unannounced(), cx.config.failure_timeout);
        if next >= cx.state().open_epoch() {
            self.ask_around_at = cx.now + timeout;
        } else if cx.now >= self.ask_around_at.max(self.last_announced_at + timeout) {
            self.ask_around_at = cx.now + cx.timings.stalled;
            self.asked_around += 1;
            let nodes = cx.ledger.reachable();
            if let Some(turn) = (cx.node().index() + self.asked_around).checked_rem(nodes.len()) {
                cx.send(nodes[turn], Body::Wanted(next));
            }
        }
    }

    /// The first epoch that a generation has not completed, as far as this node has heard.
    pub fn unfinished_in(&self, record: &GenerationRecord) -> Epoch {
        self.unfinished.get(&record.generation).copied().unwrap_or(first_epoch(record))
    }

    /// Whether a generation has been heard to complete an epoch, and is at most one behind.
    pub fn keeps_up(&self, cx: &Context, record: &GenerationRecord) -> bool {
        let unfinished = self.unfinished.get(&record.generation);
        unfinished.is_some_and(|unfinished| unfinished.next() >= cx.state().open_epoch())
    }

    /// Whether a generation is late with its oldest epoch. While clients wait for that, it has the
    /// latency target. Once another replica has announced it, this one is only a standby, and is late
    /// when it is a whole period behind, and so could not take over unnoticed.
    pub fn is_late(&self, cx: &Context, record: &GenerationRecord) -> bool {
        let (epoch, target) = (self.unfinished_in(record), cx.config.latency_target);
        let is_awaited = epoch >= self.retained.unannounced();
        let allowed =
            if is_awaited { target } else { target.max(self.idle.period()).max(USUAL_PERIOD) };
        epoch < cx.state().open_epoch()
            && self.clocks.get(&epoch).is_none_or(|&(closed_at, _)| cx.now > closed_at + allowed)
    }

    /// Whether any replica has yet to complete an epoch with far more input than usual.
    pub fn has_surge(&self, cx: &Context) -> bool {
        let oldest = cx.generations().map(|record| self.unfinished_in(record)).min();
        let unfinished = cx.state().epochs().filter(|&(epoch, _)| Some(epoch) >= oldest);
        unfinished
            .map(|(_, record)| record.bytes)
            .max()
            .is_some_and(|it| self.usual_input.is_surge(it))
    }

    /// How many recent epochs this generation was the first to complete.
    pub fn recent_wins(&self, generation: Generation) -> usize {
        self.winners.iter().filter(|&&winner| winner == generation).count()
    }

    /// Whether a generation other than this one keeps up, and so is serving the clients.
    pub fn is_covered(&self, cx: &Context, generation: Generation) -> bool {
        cx.generations().any(|other| other.generation != generation && self.keeps_up(cx, other))
    }

    /// What the epochs since the last checkpoint took, and so about what a replay would.
    pub fn cost_since_checkpoint(&self) -> Duration {
        self.costs.values().sum()
    }

    /// The same without a straggler: each late epoch counts as much as the last that was on time.
    pub fn timely_cost_since_checkpoint(&self, cx: &Context) -> Duration {
        let timely =
            |cost| self.timely_cost.filter(|_| cost > cx.config.latency_target).unwrap_or(cost);
        self.costs.values().copied().map(timely).sum()
    }
}
