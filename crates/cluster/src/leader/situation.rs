//! What the leader knows at one tick. It is read-only, so the decisions made from it have no effects.

use tidewater_progress::Generation;

use crate::admission;
use crate::announce::Announcer;
use crate::checkpoint::{DiskSpace, Laggards, Pressure, Scheduler, UnsavedWork};
use crate::context::Context;
use crate::health::FailureDetector;
use crate::protocol::{HeartbeatReply, MemberStatus};

#[derive(Clone, Copy)]
pub(super) struct Situation<'a> {
    pub cx: &'a Context,
    pub announcer: &'a Announcer,
    pub unsaved: &'a UnsavedWork,
    pub detector: &'a FailureDetector,
    pub space: &'a DiskSpace,
}

impl Situation<'_> {
    /// The generations that have waited long for one read.
    pub fn unable_to_read(self) -> Vec<Generation> {
        let stuck = (self.cx.generations())
            .filter(|record| self.detector.find_member(record, |it| it.cannot_read).is_some());
        stuck.map(|it| it.generation).collect()
    }

    pub fn pressure(self) -> Pressure {
        let pending = self.cx.state().pending_checkpoint();
        let saver = pending.and_then(|it| self.cx.generation(it.cut().generation));
        let recovering = saver.and_then(|it| self.detector.find_member(it, |it| it.is_recovering));
        Pressure {
            is_saver_recovering: recovering.is_some(),
            bytes_per_second: self.detector.bytes_per_second(),
            share_of_limit: self.unsaved.share_of_limit(),
        }
    }

    pub fn laggards(self) -> Laggards {
        let Situation { cx, announcer, detector, .. } = self;
        let behind = || {
            cx.generations_and_shadows()
                .filter(|it| announcer.unfinished_in(it) < cx.state().first_epoch())
        };
        let has =
            |record, test: fn(&MemberStatus) -> bool| detector.find_member(record, test).is_some();
        Laggards {
            hold_up_input: cx.state().pending_checkpoint().is_none() && self.unsaved.is_at_limit(),
            is_recovering: behind().any(|record| has(record, |it| it.is_recovering)),
            can_go_on: behind()
                .any(|record| has(record, |it| it.is_working) && !has(record, |it| it.cannot_read)),
        }
    }

    /// Whether the next checkpoint is expected to fit on the disks.
    pub fn has_room_to_save(self) -> bool {
        self.space.slack(self.cx, self.announcer).is_some()
    }

    /// Whether input waits for room that a checkpoint has a fair chance of freeing.
    pub fn can_make_room(self, scheduler: &Scheduler) -> bool {
        self.space.has_only_the_reserve(self.cx)
            && (self.space.may_fit_a_checkpoint(self.cx)
                || self.space.slack_of_increment(self.cx, self.announcer).is_some())
            && !scheduler.none_fits()
            && self.cx.state().checkpoints().has_input_to_trim()
    }

    /// A disk that has its reserve may still have no room for the batch at hand. And input may wait for
    /// a checkpoint that is only guessed not to fit.
    pub fn is_refused_by_disks(self) -> bool {
        let waits_on_a_guess = self.unsaved.is_at_limit()
            && !self.has_room_to_save()
            && self.space.may_fit_a_checkpoint(self.cx);
        waits_on_a_guess || self.detector.heartbeats().any(|(_, it)| it.found_disks_full)
    }

    pub fn input_waits_for_room(self, news: &HeartbeatReply) -> bool {
        self.is_refused_by_disks() || news.has_full_disks()
    }

    /// Whether much work has long been unsaved, because some member began the open epoch too soon.
    pub fn is_work_left_unsaved(self) -> bool {
        self.unsaved.is_stranded(self.cx) && self.has_room_to_save()
    }

    /// Whether that is so, or input waits, and no close is known to be coming. A timer that waits for the
    /// backlog will bring one, and sooner than a replay would.
    pub fn awaits_close_in_vain(self, news: &HeartbeatReply) -> bool {
        let is_close_coming = self.cx.config.ledger.epoch_every.is_some()
            && admission::holds_epoch_timer(self.cx, self.announcer, self.unsaved);
        let input_waits =
            self.input_waits_for_room(news) || self.unsaved.awaits_close_since(self.cx).is_some();
        (input_waits && !is_close_coming) || self.is_work_left_unsaved()
    }
}
