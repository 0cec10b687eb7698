//! How long a checkpoint waits for a replica that is behind another.
//!
//! Only the replica that owns the chain can save an increment, and any other must save in full. So **the owner loses
//! its cut only if it would take longer to get there than that full save would,** or if it stands still.
//!
//! A generation that was started to save the last closed epoch keeps its cut while it gets further. No close was
//! coming, so any other would have to restore and replay too.

use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord};
use tidewater_progress::Epoch;

use super::cost::full_save_time;
use super::increments::Pressure;
use crate::announce::Announcer;
use crate::context::Context;
use crate::placement::Plan;
use crate::timing::{SAVE_DEADLINE, WAIT_FOR_SAVER};

#[derive(Default)]
pub(super) struct Laggard {
    pressure: Pressure,
    unreached: Option<Unreached>,
}

/// A cut that only other replicas have passed.
#[derive(Clone, Copy)]
struct Unreached {
    cut: Cut,
    /// The epoch that its saver was at then, and the one that it is at now, each with the time since when.
    first: (Epoch, Duration),
    latest: (Epoch, Duration),
}

impl Laggard {
    pub fn follow(&mut self, cx: &Context, announcer: &Announcer, pressure: Pressure) {
        self.pressure = pressure;
        self.unreached = self.find_unreached(cx, announcer);
    }

    fn find_unreached(&self, cx: &Context, announcer: &Announcer) -> Option<Unreached> {
        let cut = cx.state().checkpoints().closed_cut()?;
        let now = (announcer.unfinished_in(cx.generation(cut.generation)?), cx.now);
        let is_passed = cx.generations().any(|it| announcer.unfinished_in(it) > cut.epoch);
        let known = self.unreached.filter(|it| it.cut == cut);
        let first = known.map_or(now, |it| it.first);
        let latest = known.map(|it| it.latest).filter(|it| it.0 == now.0).unwrap_or(now);
        (is_passed && now.0 <= cut.epoch).then_some(Unreached { cut, first, latest })
    }

    /// How long `owner` is waited for.
    pub fn patience(&self, cx: &Context, owner: &GenerationRecord) -> Duration {
        full_save_time(cx, owner, self.pressure.bytes_per_second).max(WAIT_FOR_SAVER)
    }

    /// Whether another replica is serving, and has waited long enough for `owner` if it began to at `since`.
    fn has_waited(
        &self,
        cx: &Context,
        announcer: &Announcer,
        owner: &GenerationRecord,
        since: Duration,
    ) -> bool {
        announcer.is_covered(cx, owner.generation)
            && cx.now > since + self.patience(cx, owner) + cx.ledger.backoff()
    }

    /// Whether `owner` has stood still for so long already that it is to get no cut.
    pub fn is_passed_over(
        &self,
        cx: &Context,
        announcer: &Announcer,
        owner: &GenerationRecord,
    ) -> bool {
        let awaited = announcer.unfinished_in(owner).max(Plan::of(owner).live_from);
        announcer.closed_at(awaited).is_some_and(|closed_at| {
            let since = closed_at.max(announcer.advanced_at(owner.generation).unwrap_or_default());
            self.has_waited(cx, announcer, owner, since)
        })
    }

    /// The cut to give up, so that another replica saves. A bulk load and a change of job each need the cut that
    /// they have.
    pub fn cut_to_give_up(&self, cx: &Context, announcer: &Announcer) -> Option<Cut> {
        let Unreached { cut, first, latest } = self.unreached?;
        let is_needed =
            cx.state().unsaved_bulk_load().is_some() || cx.state().builds().fence.is_some();
        let saver = cx.generation(cut.generation)?;
        let was_started_for_it = Plan::of(saver).live_from == cut.epoch.next();
        let is_far = !was_started_for_it
            && 2 * latest.0.0 <= first.0.0 + cut.epoch.0
            && self.has_waited(cx, announcer, saver, first.1);
        let has_stalled = !self.pressure.is_saver_recovering
            && cx.now > latest.1 + SAVE_DEADLINE + cx.ledger.backoff();
        ((is_far || has_stalled) && !is_needed).then_some(cut)
    }
}
