//! The oldest epoch that can be looked up.
//!
//! Each worker keeps as many epochs as fit in its share of the bytes, so the workers are asked. The status
//! must be quick, cheap, and given in a fault too. So they are asked seldom, and are not waited for long.

use tidewater_dataflow::{Reads, Retention};
use tidewater_progress::Epoch;
use tokio::time::{Instant, timeout};

use super::api::Api;
use crate::job::Snapshot;
use crate::timings::{OLDEST_EPOCH_BELIEVED, OLDEST_EPOCH_TIMEOUT};

/// An answer is believed once over for so many nodes, so asking costs the same in a cluster of any size.
const NODES_AT_A_TIME: usize = 8;

/// `None` unless every worker answers.
pub(super) async fn oldest_on_all_workers(snapshot: &Snapshot) -> Option<Epoch> {
    snapshot.ask_all::<(), Epoch>(Retention::OLDEST, &()).await.ok()?.into_iter().max()
}

/// Without an answer from every worker, it is the oldest epoch that is promised whatever its size.
pub(super) async fn oldest_epoch(api: &Api, latest: Epoch) -> Epoch {
    let horizons = api.gateway.view.borrow().horizons;
    let (promised, wanted) =
        (horizons.of(Reads::LookUps), api.gateway.oldest(horizons, Reads::LookUps));
    if wanted == promised {
        return promised;
    }
    let mut heard = api.gateway.oldest_epoch.lock().await;
    let believed = OLDEST_EPOCH_BELIEVED * api.config.nodes.len().div_ceil(NODES_AT_A_TIME) as u32;
    if heard.is_none_or(|(at, ..)| at.elapsed() >= believed) {
        let ask = async {
            let snapshot = Snapshot::new(&api.gateway, Some(latest), Reads::LookUps).await.ok()?;
            oldest_on_all_workers(&snapshot).await
        };
        let oldest = timeout(OLDEST_EPOCH_TIMEOUT, ask).await.ok().flatten();
        *heard = Some((Instant::now(), latest, oldest));
    }
    let Some((at, latest_then, Some(mut oldest))) = *heard else { return promised };
    if at.elapsed() > OLDEST_EPOCH_BELIEVED && oldest > wanted {
        // Memory is then the limit, so the workers have dropped about as many epochs as they have added.
        oldest.0 += latest.0.saturating_sub(latest_then.0);
    }
    oldest.clamp(wanted, promised)
}
