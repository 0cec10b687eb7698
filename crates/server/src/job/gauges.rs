//! A job's own Prometheus gauges, which it measures by asking its workers.
//!
//! No scrape waits for them, and the cluster's size does not multiply their cost: only the leader measures,
//! in the background, and only when a scrape finds the last measurement due.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_dataflow::Reads;
use tokio::time::{Instant, sleep};

use super::snapshot::Snapshot;
use crate::gateway::Gateway;
use crate::problem::Problem;
use crate::timings::{LONGEST_GAUGE_PAUSE, RETRY_AFTER};

/// The pause after a measurement is so many times as long as that took, up to a limit.
const PAUSE_PER_WORK: u32 = 2000;

/// A gauge's name without `tidewater_`, its help, and its value.
pub type Gauge = (&'static str, &'static str, u64);

pub(crate) type Measure =
    Arc<dyn Fn(Snapshot) -> BoxFuture<'static, Result<Vec<Gauge>, Problem>> + Send + Sync>;

/// One node's latest measurement.
#[derive(Default)]
pub(crate) struct Gauges {
    latest: Arc<Mutex<Vec<Gauge>>>,
    /// Held through a measurement and the pause after it.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Gauges {
    /// What a scrape shows. Begins the next measurement, if it is due.
    pub(crate) fn scrape(&self, measure: Option<Measure>, gateway: &Arc<Gateway>) -> Vec<Gauge> {
        match (measure, self.turn.clone().try_lock_owned()) {
            (None, _) => self.latest.lock().clear(),
            (Some(_), Err(_)) => {}
            (Some(measure), Ok(turn)) => {
                let (gateway, latest, began) =
                    (gateway.clone(), self.latest.clone(), Instant::now());
                tokio::spawn(async move {
                    let job = Snapshot::new(&gateway, None, Reads::LookUps).await;
                    let gauges = async { measure(job?).await }.await;
                    let pause =
                        if gauges.is_ok() { began.elapsed() * PAUSE_PER_WORK } else { RETRY_AFTER };
                    *latest.lock() = gauges.unwrap_or_default();
                    sleep(pause.min(LONGEST_GAUGE_PAUSE)).await;
                    drop(turn);
                });
            }
        }
        self.latest.lock().clone()
    }
}
