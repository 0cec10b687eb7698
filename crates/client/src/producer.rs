//! Sending batches, each applied at most once however often it is sent.

use reqwest::Method;
use serde::Deserialize;

use crate::error::parse;
use crate::failover::{Call, Failure};
use crate::nodes::Nodes;
use crate::{Batch, Error, SendError};

/// A named source of batches for one input.
#[derive(Clone)]
pub struct Producer {
    nodes: Nodes,
    path: String,
    /// `INPUT/NAME`.
    id: String,
}

#[derive(Deserialize)]
struct Acknowledgement {
    epoch: u64,
}

impl Producer {
    pub(crate) fn new(nodes: Nodes, input: &str, name: &str) -> Self {
        let mut url = nodes.urls[0].clone();
        let mut segments = url.path_segments_mut().expect("an HTTP address has a path");
        segments.clear().extend(["v1", "inputs", input, "batches", name]);
        drop(segments);
        Self { path: url.path().to_owned(), id: format!("{input}/{name}"), nodes }
    }

    /// Like [`Client::close_part`](crate::Client::close_part), but counts only once `epoch` holds
    /// so many `batches` from this producer. Calling it while the last are still being sent closes
    /// the epoch a commit sooner.
    pub async fn close_after(
        &self,
        batches: u32,
        epoch: u64,
        part: u64,
        parts: u64,
    ) -> Result<(), Error> {
        let mut url = self.nodes.urls[0].clone();
        url.query_pairs_mut().append_pair("after", &format!("{}/{batches}", self.id));
        let path =
            format!("/v1/epochs/{epoch}/close?part={part}/{parts}&{}", url.query().unwrap_or(""));
        self.nodes.fetch(Call::new(Method::POST, path)).await.map(drop)
    }

    /// Sends a batch until it is acknowledged, and returns the epoch that holds it.
    ///
    /// `sequence` names the batch: give each its own, mostly rising. With an `epoch`, the batch
    /// joins that epoch or none; without, it joins whichever is open.
    pub async fn send(
        &self,
        sequence: u64,
        epoch: Option<u64>,
        batch: &Batch,
    ) -> Result<u64, SendError> {
        let query = epoch.map_or(String::new(), |epoch| format!("?epoch={epoch}"));
        let mut call = Call::new(Method::PUT, format!("{}/{sequence}{query}", self.path));
        call.batch = Some(batch.clone());
        match self.nodes.call(&call, reqwest::Response::bytes).await {
            Ok(reply) => Ok(parse::<Acknowledgement>(&reply).map_err(SendError::Unknown)?.epoch),
            // Only the ledger's word that the epoch closed without it speaks for every attempt.
            Err(Failure { error, harmless })
                if harmless || error.code() == Some("epoch-closed") =>
            {
                Err(SendError::Refused(error))
            }
            Err(Failure { error, .. }) => Err(SendError::Unknown(error)),
        }
    }
}
