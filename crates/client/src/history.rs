//! Keeps a client to one history of its cluster.
//!
//! A cluster that is restored from a copy of its disks keeps its id, and announces the epochs after
//! that copy a second time, with other contents. An announcement's `chain` stands for everything up
//! to its epoch. So a client remembers the newest that it has heard, and no subscription opens until
//! a node has found that chain in its own history. The same goes for each position that a caller
//! has saved, however old it is.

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

/// The positions that a client holds its cluster to. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct History(Arc<Mutex<Positions>>);

#[derive(Default)]
struct Positions {
    newest: Option<Position>,
    /// Those that the newest is not known to follow from, until a node has compared them.
    earlier: Vec<Position>,
}

impl Positions {
    /// Keeps the newer of `position` and the newest, and returns the other unless they are the same.
    fn keep_newer(&mut self, position: &Position) -> Result<Option<Position>, Error> {
        match &self.newest {
            Some(known) if known == position => Ok(None),
            Some(known) if known.epoch == position.epoch => {
                Err(Error::HistoryChanged { epoch: known.epoch })
            }
            Some(known) if known.epoch > position.epoch => Ok(Some(position.clone())),
            _ => Ok(self.newest.replace(position.clone())),
        }
    }
}

impl History {
    pub fn newest(&self) -> Option<Position> {
        self.lock().newest.clone()
    }

    /// Moves on to what a subscription has `heard`, if that is newer. It fails on a contradiction.
    pub fn hear(&self, heard: &Position) -> Result<(), Error> {
        self.lock().keep_newer(heard).map(drop)
    }

    /// The same for a position that the caller has `saved`, which may be of any history.
    pub fn advance(&self, saved: &Position) -> Result<(), Error> {
        let mut positions = self.lock();
        let other = positions.keep_newer(saved)?.filter(|it| !positions.earlier.contains(it));
        positions.earlier.extend(other);
        Ok(())
    }

    /// Has every position compared. If the cluster has forgotten the newest, that is the error `gone`.
    pub async fn check(&self, nodes: &Nodes) -> Result<(), Error> {
        self.check_earlier(nodes, None).await?;
        let Some(newest) = self.newest() else { return Ok(()) };
        subscribe_after(nodes, &newest).await.map(drop)
    }

    /// Has all but the newest compared. A forgotten one stops only a subscription `from` the epoch after it.
    pub async fn check_earlier(&self, nodes: &Nodes, from: Option<u64>) -> Result<(), Error> {
        let earlier = self.lock().earlier.clone();
        for position in earlier {
            if let Err(error) = subscribe_after(nodes, &position).await
                && (error.code() != Some("gone") || from == Some(position.epoch + 1))
            {
                return Err(error);
            }
            self.lock().earlier.retain(|it| *it != position);
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Positions> {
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
