//! Keeps a client to one history of its cluster.
//!
//! A cluster that is restored from a copy of its disks keeps its id, and announces the epochs after
//! that copy a second time, with other contents. An announcement's `chain` stands for everything up
//! to its epoch. So a client remembers the newest that it has heard, and no subscription opens until
//! a node has found that chain in its own history.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reqwest::Response;
use serde::Deserialize;

use crate::call::{Call, Kind};
use crate::error::{Error, parse};
use crate::failover::{fetch, persist};
use crate::nodes::Nodes;
use crate::timings::DIAGNOSIS_TIMEOUT;

/// A point in a cluster's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    /// An epoch that was announced.
    pub epoch: u64,
    /// The chain that it was announced with.
    pub chain: String,
}

/// The newest position that a client has heard of. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct History(Arc<Mutex<Option<Position>>>);

impl History {
    pub fn newest(&self) -> Option<Position> {
        self.lock().clone()
    }

    /// Moves on to `heard` if that is newer, and fails if it contradicts what is remembered.
    pub fn advance(&self, heard: &Position) -> Result<(), Error> {
        let mut newest = self.lock();
        match &*newest {
            Some(known) if known.epoch > heard.epoch => {}
            Some(known) if known.epoch == heard.epoch && known != heard => {
                return Err(Error::HistoryChanged { epoch: known.epoch });
            }
            _ => *newest = Some(heard.clone()),
        }
        Ok(())
    }

    /// Has the newest position compared. One that the cluster has forgotten is the error `gone`.
    pub async fn check(&self, nodes: &Nodes) -> Result<(), Error> {
        let Some(newest) = self.newest() else { return Ok(()) };
        subscribe_after(nodes, &newest).await.map(drop)
    }

    fn lock(&self) -> MutexGuard<'_, Option<Position>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Opens the announcements from an epoch, or from the latest, with no chain to compare.
pub(crate) async fn subscribe_from(nodes: &Nodes, from: Option<u64>) -> Result<Response, Error> {
    subscribe(nodes, from.map_or(String::new(), |epoch| format!("?from={epoch}"))).await
}

/// Opens the announcements that follow `last`, if the cluster's history holds it.
pub(crate) async fn subscribe_after(nodes: &Nodes, last: &Position) -> Result<Response, Error> {
    let Position { epoch, chain } = last;
    match subscribe(nodes, format!("?from={}&after={chain}", epoch + 1)).await {
        Err(error) if error.code() == Some("history-changed") => {
            Err(Error::HistoryChanged { epoch: *epoch })
        }
        Err(Error::Unavailable { .. }) if has_reopened(nodes, *epoch).await? => {
            Err(Error::HistoryChanged { epoch: *epoch })
        }
        other => other,
    }
}

async fn subscribe(nodes: &Nodes, query: String) -> Result<Response, Error> {
    let kind = Kind::Stream { accept: "text/event-stream" };
    let call = Call { path: format!("/v1/announcements{query}"), kind };
    persist(nodes, &call).await.map(|answer| answer.response).map_err(|failure| failure.error)
}

/// A node does not reply until it has announced the epoch to compare. If it has been silent for
/// the whole stall timeout because that epoch is not even closed, the cluster has gone back in time.
/// If it is another cluster altogether, that is the error.
async fn has_reopened(nodes: &Nodes, epoch: u64) -> Result<bool, Error> {
    #[derive(Deserialize)]
    struct Status {
        open_epoch: u64,
    }
    let mut nodes = nodes.clone();
    nodes.stall_timeout = DIAGNOSIS_TIMEOUT;
    let reply = fetch(&nodes, Call::read("/v1/status")).await;
    match reply.and_then(|json| parse::<Status>(&json)) {
        Err(error @ Error::ClusterChanged { .. }) => Err(error),
        status => Ok(status.is_ok_and(|it| it.open_epoch <= epoch)),
    }
}
