//! Keeps a client to one history of its cluster.
//!
//! A cluster that is restored from a copy of its disks keeps its id, and announces the epochs after
//! that copy a second time, with other contents. An announcement's `chain` stands for everything up
//! to its epoch. So a client remembers the newest that it has heard, and no subscription opens until
//! a node has found that chain in its own history.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reqwest::{Method, Response};
use serde::Deserialize;

use crate::Error;
use crate::error::parse;
use crate::failover::Call;
use crate::nodes::Nodes;

/// How long to spend on finding out why a comparison had no answer.
const DIAGNOSIS_PATIENCE: Duration = Duration::from_secs(3);

/// A point in a cluster's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    /// An epoch that was announced.
    pub epoch: u64,
    /// The chain that it was announced with.
    pub chain: String,
}

/// The newest position that a client has heard of.
#[derive(Default)]
pub(crate) struct Newest(Mutex<Option<Position>>);

impl Newest {
    pub fn get(&self) -> Option<Position> {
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

    fn lock(&self) -> MutexGuard<'_, Option<Position>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Nodes {
    /// Opens the announcements from an epoch, or from the latest, with no chain to compare.
    pub(crate) async fn subscribe_from(&self, from: Option<u64>) -> Result<Response, Error> {
        self.subscribe(from.map_or(String::new(), |epoch| format!("?from={epoch}"))).await
    }

    /// Opens the announcements that follow `last`, if the cluster's history holds it.
    pub(crate) async fn subscribe_after(&self, last: &Position) -> Result<Response, Error> {
        let Position { epoch, chain } = last;
        match self.subscribe(format!("?from={}&after={chain}", epoch + 1)).await {
            Err(error) if error.code() == Some("history-changed") => {
                Err(Error::HistoryChanged { epoch: *epoch })
            }
            Err(Error::Unavailable { .. }) if self.has_reopened(*epoch).await? => {
                Err(Error::HistoryChanged { epoch: *epoch })
            }
            other => other,
        }
    }

    async fn subscribe(&self, query: String) -> Result<Response, Error> {
        let call = Call::new(Method::GET, format!("/v1/announcements{query}"));
        let opened = self.call(&call, async |response: Response| Ok(response)).await;
        opened.map_err(|failure| failure.error)
    }

    /// A node does not reply until it has announced the epoch to compare. If it has been silent for
    /// all our patience because that epoch is not even closed, the cluster has gone back in time.
    /// If it is another cluster altogether, that is the error.
    async fn has_reopened(&self, epoch: u64) -> Result<bool, Error> {
        #[derive(Deserialize)]
        struct Status {
            open_epoch: u64,
        }
        let mut nodes = self.clone();
        nodes.patience = DIAGNOSIS_PATIENCE;
        let reply = nodes.fetch(Call::new(Method::GET, "/v1/status".to_owned())).await;
        match reply.and_then(|json| parse::<Status>(&json)) {
            Err(error @ Error::ClusterChanged { .. }) => Err(error),
            status => Ok(status.is_ok_and(|it| it.open_epoch <= epoch)),
        }
    }

    /// Has the newest position compared. One that the cluster has forgotten is the error `gone`.
    pub(crate) async fn check_history(&self) -> Result<(), Error> {
        let Some(newest) = self.newest.get() else { return Ok(()) };
        self.subscribe_after(&newest).await.map(drop)
    }
}
