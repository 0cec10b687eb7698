//! Sending batches, each applied at most once however often it is sent.

use reqwest::Method;
use serde::Deserialize;

use crate::client::parse;
use crate::failover::{Call, Failure};
use crate::{Batch, Client, SendError};

/// A named source of batches for one input.
#[derive(Clone)]
pub struct Producer {
    client: Client,
    path: String,
}

#[derive(Deserialize)]
struct Acknowledgement {
    epoch: u64,
}

impl Producer {
    pub(crate) fn new(client: Client, input: &str, name: &str) -> Self {
        let mut url = client.nodes[0].clone();
        let mut segments = url.path_segments_mut().expect("an HTTP address has a path");
        segments.clear().extend(["v1", "inputs", input, "batches", name]);
        drop(segments);
        Self { path: url.path().to_owned(), client }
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
        match self.client.call(&call, reqwest::Response::bytes).await {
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
