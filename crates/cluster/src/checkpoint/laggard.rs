//! How long a checkpoint waits for a replica that is behind another.
//!
//! Only the replica that owns the chain can save an increment, and any other must save in full. So **the owner loses
//! its cut only if it would take longer to get there than that full save would,** or if it stands still. One that is
//! restoring or replaying keeps it for as long as it gets further.

use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord};
use tidewater_progress::Epoch;

use super::cost::full_save_time;
use super::increments::Pressure;
use crate::announce::Announcer;
use crate::context::Context;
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

    /// The cut to give up, so that another replica saves. A bulk load and a change of job each need the cut that
    /// they have.
    pub fn cut_to_give_up(&self, cx: &Context, announcer: &Announcer) -> Option<Cut> {
        let Unreached { cut, first, latest } = self.unreached?;
        let is_needed =
            cx.state().unsaved_bulk_load().is_some() || cx.state().builds().fence.is_some();
        let saver = cx.generation(cut.generation)?;
        let has_waited = |since, wait| cx.now > since + wait + cx.ledger.backoff();
        let is_far = 2 * latest.0.0 <= first.0.0 + cut.epoch.0
            && announcer.is_covered(cx, saver.generation)
            && has_waited(first.1, self.patience(cx, saver));
        let is_hopeless = is_far || has_waited(latest.1, SAVE_DEADLINE);
        (is_hopeless && !is_needed && !self.pressure.is_saver_recovering).then_some(cut)
    }
}
