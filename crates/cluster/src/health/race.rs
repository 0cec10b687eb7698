//! Finds the replicas that are losing the race, and so can be moved at no cost to clients.
//!
//! A replica is *outrun* in an epoch that it has not completed within the latency target, and that another
//! has completed. **A replica that has been outrun in three epochs loses its slow members at once.** Those are
//! the [burdened](super::burdens) ones for which there are better spares, and any [straggler](super::straggler).
//! So when all replicas are late, the slower are mended first, and then the quickest has its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::GenerationRecord;
use tidewater_progress::{Epoch, Generation};

use crate::announce::Announcer;
use crate::context::Context;
use crate::timing::lateness_forgotten;

/// One or two late epochs may be a hiccup.
const EPOCHS_TO_LOSE: u32 = 3;

#[derive(Default)]
pub(crate) struct Race {
    records: BTreeMap<Generation, Record>,
}

/// One generation's present run of lateness.
struct Record {
    /// In how many epochs it has been outrun, the last of those, and when it last was.
    epochs: u32,
    last: Option<Epoch>,
    outrun_at: Duration,
    /// The fewest closed epochs that it has had left to complete.
    least_backlog: u64,
}

impl Race {
    /// A generation that `is_recovering` is expected to be late.
    pub fn tick(
        &mut self,
        cx: &Context,
        announcer: &Announcer,
        is_recovering: impl Fn(&GenerationRecord) -> bool,
    ) {
        let furthest = cx.generations().map(|it| announcer.unfinished_in(it)).max();
        let is_overdue = |&epoch: &Epoch| {
            announcer.closed_at(epoch).is_none_or(|at| cx.now > at + cx.config.latency_target)
        };
        let mut before = std::mem::take(&mut self.records);
        for generation in cx.generations().filter(|it| !is_recovering(it)) {
            let unfinished = announcer.unfinished_in(generation);
            let backlog = cx.state().open_epoch().0.saturating_sub(unfinished.0);
            let new = Record { epochs: 0, last: None, outrun_at: cx.now, least_backlog: backlog };
            // One that gains on the backlog which its recovery left is not slow.
            let old = before.remove(&generation.generation);
            let mut record = old.filter(|it| backlog >= it.least_backlog).unwrap_or(new);
            let lost = (unfinished.0..furthest.unwrap_or_default().0).map(Epoch).rfind(is_overdue);
            if lost.is_some() {
                record.epochs += u32::from(lost > record.last);
                (record.last, record.outrun_at) = (lost, cx.now);
            } else if cx.now > record.outrun_at + lateness_forgotten(announcer.idle.period()) {
                record.epochs = 0;
            }
            self.records.insert(generation.generation, record);
        }
    }

    /// Whether a generation has been outrun often enough to lose its slow members.
    pub fn is_losing(&self, generation: Generation) -> bool {
        self.records.get(&generation).is_some_and(|it| it.epochs >= EPOCHS_TO_LOSE)
    }
}

/// Whether a generation has got further than every other, so that clients would have to wait if it were moved.
pub(crate) fn is_ahead(cx: &Context, announcer: &Announcer, record: &GenerationRecord) -> bool {
    let mut others = cx.generations().filter(|it| it.generation != record.generation);
    others.all(|it| announcer.unfinished_in(it) < announcer.unfinished_in(record))
}
