//! Sending batches, each applied at most once however often it is sent.

use std::sync::Arc;

use serde::Deserialize;

use crate::batch::Batch;
use crate::call::{Call, Kind};
use crate::doubts::Doubts;
use crate::error::{Error, SendError, parse};
use crate::failover::{Failure, fetch, persist};
use crate::nodes::Nodes;
use crate::window::Window;

/// A named source of batches for one input.
///
/// It may be given many batches at once. It sends them, oldest first, at the rate that the cluster
/// can take. Clones share that rate.
#[derive(Clone)]
pub struct Producer {
    nodes: Nodes,
    doubts: Doubts,
    window: Arc<Window>,
    path: String,
    input: String,
    name: String,
    allowed_ids: Arc<[String]>,
}

#[derive(Deserialize)]
struct Acknowledgement {
    epoch: u64,
}

impl Producer {
    pub(crate) fn new(nodes: Nodes, doubts: Doubts, input: &str, name: &str) -> Self {
        let mut url = nodes.any_url();
        let mut segments = url.path_segments_mut().expect("an HTTP address has a path");
        segments.clear().extend(["v1", "inputs", input, "batches", name]);
        drop(segments);
        let (window, path) = (Arc::new(Window::new()), url.path().to_owned());
        let (input, name) = (input.to_owned(), name.to_owned());
        Self { nodes, doubts, window, path, input, name, allowed_ids: Arc::default() }
    }

    /// The same producer, but vouching that these `ids` are real, though they look like missing
    /// values or rounded numbers. `*` stands for all.
    #[must_use]
    pub fn allowing_ids(&self, ids: &[String]) -> Self {
        Self { allowed_ids: ids.into(), ..self.clone() }
    }

    /// The same producer, but preferring a node `steps` further down the list. Use several to
    /// spread a load.
    #[must_use]
    pub fn shifted(&self, steps: usize) -> Self {
        Self { nodes: self.nodes.shifted(steps), ..self.clone() }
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
        let mut url = self.nodes.any_url();
        url.query_pairs_mut()
            .append_pair("after", &format!("{}/{}/{batches}", self.input, self.name));
        let path =
            format!("/v1/epochs/{epoch}/close?part={part}/{parts}&{}", url.query().unwrap_or(""));
        fetch(&self.nodes, Call { path, kind: Kind::Commit }).await.map(drop)
    }

    /// Sends a batch until it is acknowledged, and returns the epoch that holds it.
    ///
    /// `sequence` names the batch: give each its own, mostly rising. With an `epoch`, the batch
    /// joins that epoch or none; without, it joins whichever is open.
    ///
    /// Once a call's fate is unknown, or it has been dropped, this client's later calls with that
    /// sequence are unknown too, until the cluster settles it.
    pub async fn send(
        &self,
        sequence: u64,
        epoch: Option<u64>,
        batch: &Batch,
    ) -> Result<u64, SendError> {
        let query = epoch.map_or(String::new(), |epoch| format!("?epoch={epoch}"));
        self.put(sequence, epoch, &query, batch).await
    }

    /// Like [`send`](Self::send) to the open epoch, but fails with the code `batch-ahead` unless
    /// the node knows of an `earlier` batch, by producer and sequence. It may only be lagging.
    pub async fn send_following(
        &self,
        earlier: (&str, u64),
        sequence: u64,
        batch: &Batch,
    ) -> Result<u64, SendError> {
        self.send_following_to(earlier, sequence, None, batch).await
    }

    /// The same, but the batch joins `epoch` or none, if that is given.
    pub async fn send_following_to(
        &self,
        earlier: (&str, u64),
        sequence: u64,
        epoch: Option<u64>,
        batch: &Batch,
    ) -> Result<u64, SendError> {
        let mut url = self.nodes.any_url();
        url.query_pairs_mut().append_pair("follows", &format!("{}/{}", earlier.0, earlier.1));
        url.query_pairs_mut().extend_pairs(epoch.map(|it| ("epoch", it.to_string())));
        self.put(sequence, epoch, &format!("?{}", url.query().unwrap_or("")), batch).await
    }

    async fn put(
        &self,
        sequence: u64,
        epoch: Option<u64>,
        query: &str,
        batch: &Batch,
    ) -> Result<u64, SendError> {
        let kind = Kind::Put { batch, producer: &self.name, slot: &self.window.join(epoch) };
        let id = format!("{}/{sequence}", self.path);
        let mut url = self.nodes.any_url();
        url.set_query(query.strip_prefix('?'));
        for id in self.allowed_ids.iter() {
            url.query_pairs_mut().append_pair("allow_id", id);
        }
        if batch.doubts > 0 {
            url.query_pairs_mut().append_pair("doubts", &batch.doubts.to_string());
        }
        let query = url.query().map_or(String::new(), |it| format!("?{it}"));
        self.doubts.begin(&id, epoch);
        match persist(&self.nodes, &Call { path: format!("{id}{query}"), kind }).await {
            Ok(reply) => {
                let Acknowledgement { epoch } = parse(&reply.body).map_err(SendError::Unknown)?;
                self.doubts.settle(&id);
                Ok(epoch)
            }
            Err(Failure { error, harmless }) => {
                let is_refused = match epoch.filter(|_| error.code() == Some("epoch-closed")) {
                    Some(closed) => self.doubts.rule_out_epoch(&id, closed),
                    None => harmless && self.doubts.rule_out_call(&id),
                };
                Err(if is_refused { SendError::Refused(error) } else { SendError::Unknown(error) })
            }
        }
    }
}
