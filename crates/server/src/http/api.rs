//! The state that every handler shares.

use std::sync::Arc;

use tidewater_cluster::NodeId;
use tidewater_trace::Recorder;
use tokio::sync::watch;

use super::known_ranks::KnownRanks;
use crate::archive::{Copier, Restorer};
use crate::config::Config;
use crate::gateway::Gateway;
use crate::job::{Gauges, Job};
use crate::metrics::Metrics;
use crate::problem::Problem;
use crate::security::{AuditLog, Keyring};
use crate::strangers::StrangersRoom;

/// What every handler can reach.
pub(crate) struct Api {
    pub(crate) job: Job,
    pub(crate) config: Config,
    pub(crate) node: NodeId,
    pub(crate) gateway: Arc<Gateway>,
    /// Whether the node has been told to stop, and is finishing the requests in hand.
    pub(crate) stopping: watch::Receiver<bool>,
    pub(crate) copier: Arc<Copier>,
    pub(crate) restorer: Arc<Restorer>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) gauges: Gauges,
    /// A cluster that has no tokens has none.
    pub(crate) keyring: Option<Arc<Keyring>>,
    pub(crate) audit: AuditLog,
    pub(crate) strangers_room: StrangersRoom,
    /// Held while `/readyz` is being answered.
    pub(crate) readiness_turn: Arc<tokio::sync::Mutex<()>>,
    /// Held while a trace is being packed.
    pub(crate) trace_turn: Arc<tokio::sync::Mutex<()>>,
    pub(crate) recorder: Recorder,
    /// Every batch in hand holds a clone of this.
    pub(crate) batches_in_hand: Arc<()>,
    pub(crate) known_ranks: Arc<KnownRanks>,
}

impl Api {
    pub(super) fn keyring(&self) -> Result<&Keyring, Problem> {
        self.keyring.as_deref().ok_or_else(|| {
            Problem::conflict(
                "this cluster has no TLS and no tokens; `init --hosts` makes one that has",
            )
        })
    }

    /// Whether this node has input to work through, so that a producer should keep waiting.
    pub(super) fn is_busy(&self) -> bool {
        Arc::strong_count(&self.batches_in_hand) > 1
            || self.gateway.view.borrow().health.verdict.is_wait()
    }

    /// The cluster's id. It is known on any node that has something to say.
    pub(super) fn cluster(&self) -> String {
        self.gateway.view.borrow().health.cluster.map(|id| id.to_string()).unwrap_or_default()
    }
}
