//! The producers that a file's batches are sent as, and the proof that an old batch was applied.
//!
//! The cluster forgets old ids, and keeps only each producer's highest forgotten sequence, with a hash
//! of that batch. That says nothing of a lower one, unless the producer sends in order. So batch `n`
//! belongs to the producer `n % LANES`. The invariant is that a lane's batch is applied only once all
//! its earlier ones are known to be. So one that was applied with the file's own rows vouches for them.
//!
//! Nothing less does. Any sender may use the producer's name, and have its ids forgotten unapplied.

use anyhow::{Context, Error, Result, anyhow, bail};

use super::columns::Columns;
use crate::client::{self, Batch, Client, Producer, SendError};

/// Part of every batch's id, so it must never change.
pub const LANES: usize = 8;
/// It closed before any id was forgotten. A batch that names it learns its fate, and is never applied.
const CLOSED_EPOCH: u64 = 0;

pub const UNFINISHED: &str = "the load is unfinished; run this again to go on with it";

/// What the cluster knows of a batch.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    /// It is in this epoch.
    In(u64),
    /// It is in some epoch that was announced long ago.
    Applied,
    /// Its id is forgotten, and only a later batch can vouch for it.
    Unknown,
}

#[derive(Clone)]
pub struct Lane {
    producer: Producer,
    /// The first batch whose fate is unknown.
    doubt: Option<u64>,
    /// Whether its batches belong in an epoch that has closed, so that none may be applied now.
    is_too_late: bool,
}

impl Lane {
    pub fn new(
        client: &Client,
        columns: &Columns,
        file_id: &str,
        lane: usize,
        is_too_late: bool,
    ) -> Self {
        let producer = client.producer(&columns.input_name, &format!("load-{file_id}-{lane}"));
        let producer = producer.allowing_ids(&columns.vouched.ids).shifted(lane);
        Self { producer, doubt: None, is_too_late }
    }

    /// The lane's previous batch must have been settled. Its id may have been used by release 0.6, for the
    /// `unfolded` batch with the rows that a later unlink clears. That is only asked about.
    pub async fn send(self, number: u64, batch: Batch, unfolded: Option<Batch>) -> Result<Fate> {
        let epoch = (self.doubt.is_some() || self.is_too_late).then_some(CLOSED_EPOCH);
        let mut sent = self.producer.send(number, epoch, &batch).await;
        if let Some(unfolded) = unfolded
            && matches!(rejection(&sent), Some(("batch-conflict", _) | ("gone", Some(false))))
        {
            sent = self.producer.send(number, Some(CLOSED_EPOCH), &unfolded).await;
        }
        if let Some(rejection) = rejection(&sent) {
            match rejection {
                ("gone", Some(true)) => return Ok(Fate::Applied),
                ("gone", None) => return Ok(Fate::Unknown),
                ("epoch-closed", _) if self.is_too_late => bail!(
                    "a salvage lost batch {number}, whose epoch has closed again without it, so it would \
                     now follow rows that came after it; salvage anew, and load the files of that epoch \
                     with one command, or give `load --abandon` and send its rows yourself"
                ),
                ("gone" | "epoch-closed" | "batch-conflict", _) => {
                    return Err(ids_are_taken(self.doubt.unwrap_or(number)));
                }
                _ => {}
            }
        }
        sent.map(Fate::In).context(UNFINISHED)
    }

    pub fn settle(&mut self, number: u64, fate: Fate) {
        self.doubt = (fate == Fate::Unknown).then(|| self.doubt.unwrap_or(number));
    }

    pub fn doubt(&self) -> Option<u64> {
        self.doubt
    }

    /// Fails unless every batch is known to be applied.
    pub fn finish(&self) -> Result<()> {
        self.doubt.map_or(Ok(()), |first| Err(ids_are_taken(first)))
    }
}

/// Its code, and whether a forgotten id had the same rows.
fn rejection(sent: &Result<u64, SendError>) -> Option<(&str, Option<bool>)> {
    match sent {
        Err(
            SendError::Unknown(client::Error::Rejected(problem))
            | SendError::Refused(client::Error::Rejected(problem)),
        ) => Some((problem.code.as_str(), problem.same_rows)),
        _ => None,
    }
}

fn ids_are_taken(first: u64) -> Error {
    anyhow!(
        "another sender has used this file's batch ids, so the cluster cannot show that it has \
         batch {first} and later ones; find the missing rows with `export`, load those with a new \
         `--tag`, and end this load with `--abandon`"
    )
}
