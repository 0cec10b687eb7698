//! The connector's batches in the cluster, which is the only witness of what was applied.
//!
//! Batches are numbered 0, 1, 2… without gaps, and each is sent only once the one before is applied.
//! So asking the cluster about two ids shows whether it is behind the progress log, or ahead of it.
//!
//! Of old ids the cluster keeps only each producer's highest, which would let a batch hide the loss
//! of the one before it. So two producers take turns, and that loss shows for good.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use siphasher::sip::SipHasher13;
use tidewater::client::{Batch, Client, Error, SendError};

use super::progress::Round;
use crate::LINKS;
use crate::commands::batch::encode;

const QUESTIONS_AT_ONCE: usize = 32;

pub struct Batches<'a> {
    client: &'a Client,
    name: &'a str,
}

/// What the cluster says of a batch.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// It holds these rows under this id.
    Applied,
    /// It holds other rows under this id.
    OtherRows,
    /// It has applied this id, or a later one of its producer, but no longer knows with what rows.
    Forgotten,
    /// It has never applied this id.
    Absent,
}

impl<'a> Batches<'a> {
    pub fn new(client: &'a Client, name: &'a str) -> Self {
        Self { client, name }
    }

    /// Sends the batch of `round`, until the cluster says something of it.
    pub async fn send(&self, round: &Round, batch: &Batch) -> Result<Verdict> {
        self.put(round, round.sequence, None, batch).await
    }

    /// Whether the cluster has applied batch `sequence` of the log that `round` is in.
    pub async fn is_used(&self, round: &Round, sequence: u64) -> Result<bool> {
        Ok(self.ask(round, sequence).await? != Verdict::Absent)
    }

    /// Whether batch `sequence` itself is applied, in a cluster that may have holes and has been sent
    /// nothing after `round`.
    pub async fn is_surely_applied(&self, round: &Round, sequence: u64) -> Result<bool> {
        let is_producers_last = sequence + 2 >= round.next_sequence();
        Ok(match self.ask(round, sequence).await? {
            Verdict::Applied | Verdict::OtherRows => true,
            Verdict::Forgotten => is_producers_last,
            Verdict::Absent => false,
        })
    }

    /// Those of `sequences` that are not [used](Self::is_used), in their order.
    pub async fn absent(
        &self,
        round: &Round,
        sequences: impl Iterator<Item = u64>,
    ) -> Result<Vec<u64>> {
        let ask = async |it| anyhow::Ok((!self.is_used(round, it).await?).then_some(it));
        let answers = stream::iter(sequences.map(ask)).buffered(QUESTIONS_AT_ONCE);
        answers.try_filter_map(async |it| Ok(it)).try_collect().await
    }

    /// Sends the id, with no rows, to an epoch that is never open. So nothing can be applied.
    async fn ask(&self, round: &Round, sequence: u64) -> Result<Verdict> {
        self.put(round, sequence, Some(u64::MAX), &encode(&[])?).await
    }

    async fn put(
        &self,
        round: &Round,
        sequence: u64,
        epoch: Option<u64>,
        batch: &Batch,
    ) -> Result<Verdict> {
        // The first name is the same for every log, so a new log can tell that there was another.
        // The second is known only to the log's first cluster, and to those salvaged from it.
        let name = match sequence % 2 {
            0 => format!("kafka-{}", self.name),
            _ => {
                let short_name = SipHasher13::new().hash(self.name.as_bytes());
                format!("kafka~{}~{short_name:016x}", round.first_cluster)
            }
        };
        let producer = self.client.producer(LINKS, &name);
        loop {
            let error = match producer.send(sequence, epoch, batch).await {
                Ok(_) => return Ok(Verdict::Applied),
                Err(SendError::Unknown(error) | SendError::Refused(error)) => error,
            };
            match error.code() {
                Some("batch-conflict") => return Ok(Verdict::OtherRows),
                Some("gone") => return Ok(Verdict::Forgotten),
                Some("epoch-ahead") => return Ok(Verdict::Absent),
                _ if matches!(error, Error::Unavailable { .. }) => {
                    eprintln!("still trying: {error}")
                }
                _ => return Err(error.into()),
            }
        }
    }
}
