//! Passes on the ledger's announcements, and keeps what this node has heard of each replica's progress.
//!
//! Only the first bears on a promise. The rest is for deciding whom to ask, and when to save.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_ledger::{Announcement, GenerationRecord};
use tidewater_progress::{Epoch, Generation};

use super::idle::IdleWindow;
use super::input::UsualInput;
use crate::context::Context;
use crate::driver::Effect;
use crate::placement::first_epoch;
use crate::protocol::{Completed, Timing};
use crate::timing::{USUAL_PERIOD, close_lag};

const WINNERS_REMEMBERED: usize = 32;

#[derive(Default)]
pub(crate) struct Announcer {
    /// The first epoch whose announcement has not been passed on.
    untold: Epoch,
    /// The first whose announcement has not been found final. All else goes by this, so that background
    /// work keeps out of the way of the entry's second round.
    next: Epoch,
    /// The first epoch that no generation has been heard to complete since this node started.
    furthest: Epoch,
    /// The first epoch that each current generation has not completed, as far as we have heard.
    unfinished: BTreeMap<Generation, Epoch>,
    /// When each was last heard to get further.
    advanced_at: BTreeMap<Generation, Duration>,
    /// The fewest closed epochs that each has had left since its backlog began to shrink, and when it got there.
    least_backlog: BTreeMap<Generation, (u64, Option<Duration>)>,
    /// The generation that was first to complete each recent epoch.
    winners: VecDeque<Generation>,
    /// The last epoch that was seen to have a batch while it was open.
    opened: Option<Epoch>,
    /// The first epoch after the checkpoint.
    first: Epoch,
    /// For each epoch that was not trimmed at the last seal.
    clocks: BTreeMap<Epoch, Clock>,
    /// What each epoch since the checkpoint took, not counting its wait for the one before.
    costs: BTreeMap<Epoch, Duration>,
    /// What the last epoch that was on time took.
    timely_cost: Option<Duration>,
    last_completed_at: Duration,
    usual_input: UsualInput,
    pub idle: IdleWindow,
}

/// When this node learned that an epoch had closed, had fed it, and heard that it was complete.
#[derive(Clone, Copy)]
struct Clock {
    closed_at: Duration,
    fed_at: Option<Duration>,
    completed_at: Option<Duration>,
}

impl Announcer {
    pub fn closed(&mut self, epoch: Epoch, now: Duration) {
        self.clocks.insert(epoch, Clock { closed_at: now, fed_at: None, completed_at: None });
        self.idle.closed(now);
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
        if let Some(clock) = self.clocks.get_mut(&epoch) {
            clock.fed_at = Some(now);
        }
    }

    /// Takes in a member's news.
    pub fn completed(&mut self, cx: &Context, news: Completed) {
        let Completed { generation, unfinished } = news;
        self.unfinished.retain(|&known, _| cx.generation(known).is_some());
        let known = self.unfinished.entry(generation).or_insert(Epoch(0));
        if unfinished > *known {
            *known = unfinished;
            self.advanced_at.retain(|&known, _| cx.generation(known).is_some());
            self.advanced_at.insert(generation, cx.now);
            let backlog = cx.state().open_epoch().0.saturating_sub(unfinished.0);
            self.least_backlog.retain(|&known, _| cx.generation(known).is_some());
            let (least, gained_at) = self.least_backlog.entry(generation).or_default();
            if backlog < *least || gained_at.is_none() {
                (*gained_at, *least) = ((backlog < *least).then_some(cx.now), backlog);
            }
        }
        if unfinished > self.furthest && unfinished >= self.next {
            self.winners.push_front(generation);
            self.winners.truncate(WINNERS_REMEMBERED);
            for (_, clock) in self.clocks.range_mut(self.next..unfinished) {
                clock.completed_at.get_or_insert(cx.now);
            }
        }
        self.furthest = self.furthest.max(unfinished);
    }

    /// Passes on the announcements that are new in the ledger. It skips only those past retention.
    pub fn follow_ledger(&mut self, cx: &mut Context) {
        let early = cx.ledger.early_announcements().iter().filter(|it| it.epoch >= self.untold);
        let news = cx.state().announcements().since(self.untold).chain(early.copied());
        for announcement in Vec::from_iter(news) {
            self.pass_on(cx, announcement);
        }
        for announcement in cx.state().announcements().since(self.next) {
            self.note_final(cx, announcement.epoch);
        }
        let first = cx.state().first_epoch();
        if std::mem::replace(&mut self.first, first) != first {
            self.costs.retain(|&epoch, _| epoch >= first);
            let untrimmed = cx.state().checkpoints().first_untrimmed();
            self.clocks.retain(|&epoch, _| epoch >= untrimmed);
        }
    }

    /// When this node learned that `epoch` had closed, unless it has been trimmed.
    pub fn closed_at(&self, epoch: Epoch) -> Option<Duration> {
        Some(self.clocks.get(&epoch)?.closed_at)
    }

    fn pass_on(&mut self, cx: &mut Context, announcement: Announcement) {
        let clock = self.clocks.get(&announcement.epoch);
        let timing = clock.map(|&Clock { closed_at, fed_at, .. }| Timing {
            closed_at,
            fed_at,
            announced_at: cx.now,
        });
        self.untold = announcement.epoch.next();
        cx.effects.push(Effect::Announce { announcement, timing });
    }

    fn note_final(&mut self, cx: &Context, epoch: Epoch) {
        let clock = self.clocks.get(&epoch).copied();
        // The commit is no part of what a replay would cost, nor a sign of a slow member.
        let completed_at = clock.and_then(|it| it.completed_at).unwrap_or(cx.now);
        let began_at = clock.map_or(Duration::ZERO, |it| it.closed_at).max(self.last_completed_at);
        if !self.last_completed_at.is_zero() || clock.is_some() {
            self.costs.insert(epoch, completed_at.saturating_sub(began_at));
        }
        if let (Some(clock), Some(record)) = (clock, cx.state().epoch(epoch)) {
            let took = completed_at - clock.closed_at;
            let is_on_time = took <= cx.config.latency_target;
            self.usual_input.announced(record.bytes, is_on_time);
            self.timely_cost = is_on_time.then_some(took).or(self.timely_cost);
        }
        if epoch.next() >= cx.state().open_epoch() {
            self.idle.close_lag = close_lag(cx.voters());
            self.idle.all_announced(cx.now);
        }
        (self.next, self.last_completed_at) = (epoch.next(), completed_at);
    }

    /// The first epoch whose state this node has no reason to think that any memory has held.
    pub fn uncomputed(&self) -> Epoch {
        self.furthest.min(self.next).max(self.first)
    }

    /// The first epoch that a generation has not completed, as far as this node has heard.
    pub fn unfinished_in(&self, record: &GenerationRecord) -> Epoch {
        self.unfinished.get(&record.generation).copied().unwrap_or(first_epoch(record))
    }

    /// The first epoch that waits for more than the commit of its announcement. On slow disks many
    /// may wait for that, however well the job keeps up.
    pub fn backlog_from(&self, cx: &Context) -> Epoch {
        let computed = cx.generations().map(|record| self.unfinished_in(record)).max();
        let released = cx.state().unsaved_bulk_load().into_iter().chain(computed).min();
        released.unwrap_or_default().max(cx.state().unannounced())
    }

    /// Whether a generation has been heard to complete an epoch, and is at most one behind.
    pub fn keeps_up(&self, cx: &Context, record: &GenerationRecord) -> bool {
        let unfinished = self.unfinished.get(&record.generation);
        unfinished.is_some_and(|unfinished| unfinished.next() >= cx.state().open_epoch())
    }

    /// When a generation was last heard to complete an epoch, if it has been.
    pub fn advanced_at(&self, generation: Generation) -> Option<Duration> {
        self.advanced_at.get(&generation).copied()
    }

    /// When its backlog last reached a new low. That cannot go on for ever.
    pub fn gained_at(&self, generation: Generation) -> Option<Duration> {
        self.least_backlog.get(&generation)?.1
    }

    /// Whether a generation is late with its oldest epoch. While clients wait for that, it has the
    /// latency target. Once another replica has announced it, this one is only a standby, and is late
    /// when it is a whole period behind, and so could not take over unnoticed.
    pub fn is_late(&self, cx: &Context, record: &GenerationRecord) -> bool {
        let (epoch, target) = (self.unfinished_in(record), cx.config.latency_target);
        let is_awaited = epoch >= self.next.max(self.furthest);
        let allowed =
            if is_awaited { target } else { target.max(self.idle.period()).max(USUAL_PERIOD) };
        epoch < cx.state().open_epoch()
            && self.clocks.get(&epoch).is_none_or(|it| cx.now > it.closed_at + allowed)
    }

    /// Whether any replica has yet to complete an epoch with far more input than usual.
    pub fn has_surge(&self, cx: &Context) -> bool {
        let oldest = cx.generations().map(|record| self.unfinished_in(record)).min();
        let epochs = cx.state().checkpoints().untrimmed_epochs().chain(cx.state().epochs());
        let unfinished = epochs.filter(|&(epoch, _)| Some(epoch) >= oldest);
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
        let mut others = cx.generations().filter(|other| other.generation != generation);
        others.any(|other| self.keeps_up(cx, other) && !cx.lacks_a_member(other))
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
