//! What a job keeps in case a leap of the clocks was false must not keep input out.

use std::sync::Arc;

use tidewater_cluster::Backpressure;
use tidewater_ledger::{Ledger, TimeStep};
use tokio::time::timeout;
use tracing::warn;

use crate::gateway::{Gateway, View};
use crate::timings::SHORTAGE_ENDS_LEAP_AFTER;

/// Has the cluster forget a leap whenever this node has long refused input for want of memory.
pub(crate) async fn forget_when_short_of_memory(gateway: Arc<Gateway>) {
    let is_short = |it: &View| matches!(it.health.refusal, Some(Backpressure::Memory(_)));
    let mut view = gateway.view.clone();
    while view.wait_for(is_short).await.is_ok() {
        let has_lasted =
            timeout(SHORTAGE_ENDS_LEAP_AFTER, view.wait_for(|it| !is_short(it))).await.is_err();
        if has_lasted
            && gateway.events.read(|node| node.ledger().state().has_leap()).await == Some(true)
        {
            warn!("memory is short, so what a leap of the clocks has lapsed is being forgotten");
            let step = |ledger: &mut Ledger, now| ledger.take_time_step(TimeStep::ForgetLeap, now);
            gateway.request(move |node, now| node.ask_ledger(step, now)).await.ok();
        }
    }
}
