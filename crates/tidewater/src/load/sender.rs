//! Sending a file's batches, each applied once however often and however late this is repeated.
//!
//! The cluster forgets old ids, and keeps only each producer's highest forgotten sequence. That says
//! nothing of a lower one, unless the producer sends in order. So batch `n` belongs to the producer
//! `n % LANES`, which sends it only when its last has been acknowledged. A batch that is too old to be
//! remembered has then been applied.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::checked::CheckedFile;
use super::columns::Columns;
use super::record::Record;
use crate::client::{Batch, Client, Producer, SendError};

/// Part of every batch's id, so it must never change.
const LANES: usize = 8;
/// A file's record is written after so many batches. A run that follows a crash sends up to that many again.
const RECORD_EVERY: u64 = 16;

pub struct Sender {
    pub client: Client,
    pub columns: Arc<Columns>,
    /// With manual epochs, one is closed after each so many rows. Only a closed epoch can be saved in a
    /// checkpoint, so a node's failure would otherwise have the whole load computed again.
    pub slice_rows: Option<u64>,
    /// How many slices the first epoch holds.
    pub first_slices: u64,
    /// The time at which they close.
    pub at: Option<String>,
    /// Counts rows.
    pub progress: ProgressBar,
}

/// A batch on its way. It yields the epoch that holds it, unless that is forgotten.
type InFlight = JoinHandle<Result<Option<u64>, SendError>>;

impl Sender {
    /// Sends the batches that `record` does not vouch for, and brings it up to date.
    pub async fn send(&self, file: &Arc<CheckedFile>, record: &mut Record) -> Result<()> {
        let (give, mut batches) = mpsc::channel(LANES);
        let (source, columns) = (file.clone(), self.columns.clone());
        let reading = spawn_blocking(move || {
            source.read(&columns, |batch, rows| Ok(give.blocking_send((batch, rows))?))
        });
        let lanes = Vec::from_iter((0..LANES).map(|lane| {
            self.client
                .producer(&self.columns.input_name, &format!("load-{}-{lane}", file.id))
                .shifted(lane)
        }));
        let mut in_flight = VecDeque::new();
        for number in 0.. {
            let Some((batch, rows)) = batches.recv().await else { break };
            if number >= record.batches {
                let begins_slice = self.begins_slice(rows);
                while in_flight.len() >= if begins_slice { 1 } else { LANES } {
                    self.settle_oldest(&mut in_flight, file, record).await?;
                }
                if begins_slice {
                    self.close(self.client.status().await?.open_epoch).await?;
                }
                let producer = lanes[number as usize % LANES].clone();
                in_flight.push_back(tokio::spawn(send(producer, number, Batch::csv(batch))));
            }
            self.progress.inc(rows);
        }
        while !in_flight.is_empty() {
            self.settle_oldest(&mut in_flight, file, record).await?;
        }
        reading.await?
    }

    pub async fn close(&self, epoch: u64) -> Result<()> {
        let closed = match &self.at {
            Some(at) => self.client.close_at(epoch, None, at).await,
            None => self.client.close(epoch).await,
        };
        closed.with_context(|| format!("cannot close epoch {epoch}"))
    }

    async fn settle_oldest(
        &self,
        in_flight: &mut VecDeque<InFlight>,
        file: &CheckedFile,
        record: &mut Record,
    ) -> Result<()> {
        let epoch = in_flight.pop_front().expect("a batch is on its way").await?;
        let epoch = epoch.context("the load is unfinished; run this again to go on with it")?;
        (record.batches, record.epoch) = (record.batches + 1, record.epoch.max(epoch.unwrap_or(0)));
        if record.batches.is_multiple_of(RECORD_EVERY) || record.batches == file.batches() {
            record.write(&self.client, &file.key).await?;
        }
        Ok(())
    }

    /// Whether the next batch, of so many `rows`, reaches beyond the slice that the last ended in.
    fn begins_slice(&self, rows: u64) -> bool {
        let last_row = self.progress.position().checked_sub(1);
        self.slice_rows.zip(last_row).is_some_and(|(slice, last)| {
            (last / slice).max(self.first_slices - 1) < (last + rows) / slice
        })
    }
}

async fn send(producer: Producer, number: u64, batch: Batch) -> Result<Option<u64>, SendError> {
    match producer.send(number, None, &batch).await {
        Err(SendError::Unknown(error)) if error.code() == Some("gone") => Ok(None),
        outcome => outcome.map(Some),
    }
}
