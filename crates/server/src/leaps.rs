//! A node's chores about leaps of the clocks. Its next run must be able to see one, and what a job keeps in case one
//! was false must not keep input out.

use std::sync::Arc;
use std::time::Instant;

use tidewater_cluster::Backpressure;
use tidewater_ledger::{Ledger, TimeStep};
use tokio::time::sleep;
use tracing::warn;

use crate::disk::ClockNote;
use crate::gateway::{Gateway, View};
use crate::timings::{END_OF_A_SHORTAGE, NOTE_CLOCK_EVERY, SHORTAGE_ENDS_LEAP_AFTER};

/// Keeps the `note` up to date, for as long as the node runs.
pub(crate) async fn keep_note(mut note: ClockNote, gateway: Arc<Gateway>) {
    while let Some(memory) = gateway.events.read(|node| node.ledger().clock_memory()).await {
        if let Some(memory) = memory {
            note.update(memory).await;
        }
        sleep(NOTE_CLOCK_EVERY).await;
    }
}

/// When the latest shortage was first seen, and last.
#[derive(Default)]
struct Shortage(Option<(Instant, Instant)>);

/// Has the cluster forget a leap whenever this node has long kept refusing input for want of memory. Batches that
/// fit in between make no difference, since the room that they find is too little for the others.
pub(crate) async fn forget_when_short_of_memory(gateway: Arc<Gateway>) {
    let (mut view, mut shortage) = (gateway.view.clone(), Shortage::default());
    while view.wait_for(is_short).await.is_ok() {
        if shortage.has_lasted(Instant::now())
            && gateway.events.read(|node| node.ledger().state().has_leap()).await == Some(true)
        {
            warn!("memory is short, so what a leap of the clocks has lapsed is being forgotten");
            let step = |ledger: &mut Ledger, now| ledger.take_time_step(TimeStep::ForgetLeap, now);
            gateway.request(move |node, now| node.ask_ledger(step, now)).await.ok();
        }
        sleep(END_OF_A_SHORTAGE / 10).await;
    }
}

/// A refusal that ends as the workers catch up does not count.
fn is_short(view: &View) -> bool {
    matches!(view.health.refusal, Some(Backpressure::Memory(_))) && view.health.may_lack_memory
}

impl Shortage {
    /// Notes that it shows `now`.
    fn has_lasted(&mut self, now: Instant) -> bool {
        let since = self.0.filter(|it| now < it.1 + END_OF_A_SHORTAGE).map_or(now, |it| it.0);
        self.0 = Some((since, now));
        now >= since + SHORTAGE_ENDS_LEAP_AFTER
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn batches_that_fit_between_refusals_do_not_end_a_shortage() {
        let lasts_after = |gap| {
            let (mut shortage, start) = (Shortage::default(), Instant::now());
            (0..100).step_by(gap).find(|&it| shortage.has_lasted(start + Duration::from_secs(it)))
        };
        assert_eq!([1, 6, 15].map(lasts_after), [Some(30), Some(30), None]);
    }
}
