//! Sending files' batches, each applied once however often and however late this is repeated.
//!
//! A table may have thousands of small files. So a file is read and sent while the last batches of those before are on
//! their way, unless its order among them matters.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout};

use super::checked::CheckedFile;
use super::closer::{Closer, announcement_from};
use super::columns::Columns;
use super::lane::{Fate, LANES, Lane, UNFINISHED};
use super::record::Record;
use super::slices::Slices;
use crate::client::{self, Batch, Client};
use crate::timing::{LOAD_POLL, LONGEST_AWAITED_TIMER, REFUSED_BEFORE_CLOSE};

/// A file's record is written after so many batches. A run that follows a crash sends up to that many again.
const RECORD_EVERY: u64 = 16;

pub struct Sender {
    pub client: Client,
    pub columns: Arc<Columns>,
    pub slices: Slices,
    /// When the first batch of the present slice was sent.
    pub slice_began: Option<Instant>,
    /// The period of the cluster's timer, unless its epochs are manual.
    pub timer: Option<Duration>,
    pub closer: Closer,
    /// Whether it has closed an epoch. Until then, the rows may still fit best in one.
    pub has_closed: bool,
    /// Counts rows.
    pub progress: ProgressBar,
    /// The latest epoch that has a batch of any of its files.
    pub reached: Option<u64>,
    pub flight: Flight,
}

/// The files that have been begun, and not yet [taken](Sender::take_saved).
#[derive(Default)]
pub struct Flight {
    saved: Vec<Saved>,
    /// Oldest first.
    unsaved: VecDeque<Unsaved>,
}

/// A file whose every batch is known to be applied.
pub struct Saved {
    /// None of them is in a later epoch than this.
    pub epoch: u64,
    /// Whether an earlier command had sent them all.
    pub was_loaded: bool,
    /// Whether it sent them to a cluster that this one was made from.
    pub is_of_ancestor: bool,
    /// The [writing](super::Source::writing) of the file that its rows first came from, if that is known.
    pub writing: Option<u32>,
}

struct Unsaved {
    file: Arc<CheckedFile>,
    record: Record,
    was_loaded: bool,
    lanes: Vec<Lane>,
    /// Those on their way, oldest first, each with its number.
    batches: VecDeque<(u64, JoinHandle<Result<Fate>>)>,
    /// Whether no more will follow.
    is_read: bool,
}

impl Flight {
    fn batches(&self) -> usize {
        self.unsaved.iter().map(|it| it.batches.len()).sum()
    }

    fn newest(&mut self) -> &mut Unsaved {
        self.unsaved.back_mut().expect("a file is being sent")
    }
}

/// Part of the cluster's status.
#[derive(serde::Deserialize)]
struct Admission {
    open_epoch: u64,
    announced_epoch: Option<u64>,
    checkpointing: Option<u64>,
    refusing_input: Option<String>,
}

impl Admission {
    /// Whether no closed epoch is being computed or saved, which might make room by itself.
    fn is_idle(&self) -> bool {
        self.announced_epoch == self.open_epoch.checked_sub(1)
            && self.checkpointing.is_none_or(|it| it == self.open_epoch)
    }
}

impl Sender {
    /// Sends the batches that the file's record does not vouch for. The last may still be on their way when it returns.
    /// If the file `overrules` an earlier one, it begins in a later epoch.
    pub async fn send(&mut self, file: &Arc<CheckedFile>, overrules: bool) -> Result<()> {
        if self.flight.unsaved.iter().any(|it| it.file.key == file.key) {
            self.settle_all().await?;
        }
        let record = Record::read(&self.client, file).await?;
        // After a salvage, a file may belong in an epoch of its own.
        let keeps_order = self.columns.input.is_setting()
            || !file.unlinks.is_empty()
            || record.old_epoch.is_some();
        if keeps_order {
            self.settle_all().await?;
        }
        let (was_loaded, (lanes, batches)) = (record.batches == file.batches(), Default::default());
        let unsaved =
            Unsaved { file: file.clone(), record, was_loaded, lanes, batches, is_read: false };
        self.flight.unsaved.push_back(unsaved);
        match was_loaded {
            true => self.progress.inc(file.rows),
            false => self.send_newest(file, overrules).await?,
        }
        self.flight.newest().is_read = true;
        self.settle_down_to(if keeps_order { 0 } else { LANES }).await
    }

    /// Returns once every file that was given to [`Self::send`] is saved.
    pub async fn settle_all(&mut self) -> Result<()> {
        self.settle_down_to(0).await
    }

    /// Tells of the files that have been saved since the last call, in the order in which they were given.
    pub fn take_saved(&mut self) -> Vec<Saved> {
        std::mem::take(&mut self.flight.saved)
    }

    /// Returns once a new batch would join a later epoch than any that is saved.
    pub async fn see_reached_closed(&self) -> Result<()> {
        let Some(epoch) = self.reached else { return Ok(()) };
        match self.timer {
            Some(_) => announcement_from(&self.client, epoch).await.map(drop).context(UNFINISHED),
            None => self.closer.see_closed(epoch).await,
        }
    }

    async fn send_newest(&mut self, file: &Arc<CheckedFile>, mut overrules: bool) -> Result<()> {
        let (give, mut batches) = mpsc::channel(LANES);
        let (source, columns) = (file.clone(), self.columns.clone());
        let reading = spawn_blocking(move || {
            source.read_unfolded(&columns, |number, batch, rows| {
                let unfolded = (!source.unlinks.is_empty()).then(|| Batch::csv(batch.clone()));
                let batch = source.unlinks.fold(number, batch, &columns)?;
                Ok(give.blocking_send((batch, unfolded, rows))?)
            })
        });
        let begun = self.client.status().await?.open_epoch;
        let Unsaved { record, lanes, .. } = self.flight.newest();
        let (first, is_too_late) =
            (record.batches, record.is_ordered && Some(begun) > record.old_epoch);
        let lane = |lane| Lane::new(&self.client, &self.columns, &file.id, lane, is_too_late);
        lanes.extend((0..LANES).map(lane));
        for number in 0.. {
            let Some((batch, unfolded, rows)) = batches.recv().await else { break };
            if number >= first {
                let begins_slice = self.slices.add(self.progress.position(), rows);
                // A row that overtook an earlier unlink would be cleared by it.
                let must_wait = begins_slice || !file.unlinks.is_empty();
                self.settle_down_to(if must_wait { 0 } else { LANES - 1 }).await?;
                if begins_slice {
                    self.end_slice().await?;
                }
                if std::mem::take(&mut overrules) {
                    self.see_reached_closed().await?;
                }
                self.slice_began.get_or_insert_with(Instant::now);
                let Unsaved { lanes, batches, .. } = self.flight.newest();
                let lane = lanes[number as usize % LANES].clone();
                let sending = lane.send(number, Batch::csv(batch).begun_in(begun), unfolded);
                batches.push_back((number, tokio::spawn(sending)));
            }
            self.progress.inc(rows);
        }
        let read = reading.await?.with_context(|| file.path.display().to_string());
        if read.is_err() {
            self.settle_all().await?;
        }
        read
    }

    /// Waits for the oldest batches until only so many are `left` on their way.
    async fn settle_down_to(&mut self, left: usize) -> Result<()> {
        loop {
            let must_wait = self.flight.batches() > left;
            let has_work = |it: &mut Unsaved| must_wait || it.is_read && it.batches.is_empty();
            let Some(mut oldest) = self.flight.unsaved.pop_front_if(has_work) else {
                return Ok(());
            };
            let path = oldest.file.path.display().to_string();
            if oldest.batches.is_empty() {
                oldest.lanes.iter().try_for_each(Lane::finish).context(path)?;
                let Unsaved {
                    file,
                    record: Record { epoch, is_of_ancestor, writing, .. },
                    was_loaded,
                    ..
                } = oldest;
                self.reached = self.reached.max((file.rows > 0).then_some(epoch));
                self.flight.saved.push(Saved { epoch, was_loaded, is_of_ancestor, writing });
            } else {
                self.settle_oldest(&mut oldest).await.context(path)?;
                self.flight.unsaved.push_front(oldest);
            }
        }
    }

    /// Every batch of the slice must have been settled.
    async fn end_slice(&mut self) -> Result<()> {
        let (began, sent) = (self.slice_began.take(), Instant::now());
        let Some((epoch, began)) = self.close_slice().await?.zip(began) else {
            return Ok(());
        };
        // Under a timer the epoch may still be open, and the next slice would join it.
        if self.timer.is_some() || matches!(self.slices, Slices::Timed(_)) {
            announcement_from(&self.client, epoch).await.context(UNFINISHED)?;
        }
        if let Slices::Timed(timed) = &mut self.slices {
            timed.took(sent - began, sent.elapsed());
        }
        Ok(())
    }

    /// Returns the epoch that ends the slice, unless it is to stay open, or others will decide that.
    async fn close_slice(&mut self) -> Result<Option<u64>> {
        // After a salvage, the open epoch may be the one that the next slice belongs in.
        let open = self.client.status().await?.open_epoch;
        let Record { old_epoch, is_ordered, .. } = self.flight.newest().record;
        let is_its_last = is_ordered && old_epoch <= Some(open);
        if old_epoch.is_some() && (self.reached != Some(open) || is_its_last) {
            return Ok(None);
        }
        if self.timer.is_some_and(|period| period <= LONGEST_AWAITED_TIMER || is_ordered) {
            // Ordered batches must be in before the timer closes their epochs.
            return Ok(self.reached.filter(|_| !is_ordered));
        }
        Ok(self.try_close(open).await?.then_some(open))
    }

    /// Returns false if the epoch is to stay open, or is left to others.
    async fn try_close(&mut self, epoch: u64) -> Result<bool> {
        let is_closed = match self.closer.try_close(epoch).await {
            // A salvage has lost batches of that epoch, which may be the next ones.
            Err(error) if code_of(&error) == Some("batch-ahead") => false,
            Err(error) if code_of(&error) == Some("forbidden") && self.timer.is_some() => false,
            left_to_others => left_to_others?.is_none(),
        };
        self.has_closed |= is_closed;
        Ok(is_closed)
    }

    async fn settle_oldest(&mut self, unsaved: &mut Unsaved) -> Result<()> {
        let Unsaved { file, record, lanes, batches, .. } = unsaved;
        let (number, sending) = batches.pop_front().expect("a batch is on its way");
        let fate = if record.is_ordered { sending.await?? } else { self.wait_for(sending).await? };
        lanes[number as usize % LANES].settle(number, fate);
        let epoch = match fate {
            Fate::In(epoch) => epoch,
            // Only the ids of announced epochs are forgotten.
            _ => self.client.status().await?.announced_epoch.unwrap_or(0),
        };
        // A batch that a salvage has kept may be ahead of the open epoch, and nothing later may overtake it.
        if self.timer.is_none() && epoch > record.epoch {
            for earlier in self.client.status().await?.open_epoch..epoch {
                self.closer.see_closed(earlier).await?;
            }
        }
        self.reached = self.reached.max(Some(epoch));
        let before = record.batches;
        record.epoch = record.epoch.max(epoch);
        record.batches = lanes.iter().filter_map(Lane::doubt).min().unwrap_or(number + 1);
        let is_due = record.batches / RECORD_EVERY > before / RECORD_EVERY && !record.is_ordered;
        if is_due || record.batches == file.batches() {
            record.write(&self.client, &file.key).await?;
        }
        Ok(())
    }

    /// An open epoch takes more room than a closed one, and the history of earlier slices expires only as
    /// epochs pass. So a cluster may refuse a batch until some close, which with manual epochs is up to this load.
    async fn wait_for(&mut self, mut sending: JoinHandle<Result<Fate>>) -> Result<Fate> {
        let (since, mut has_said_why) = (Instant::now(), false);
        while self.timer.is_none() {
            if let Ok(fate) = timeout(LOAD_POLL, &mut sending).await {
                return fate?;
            }
            let is_long = since.elapsed() >= REFUSED_BEFORE_CLOSE;
            if (self.has_closed || is_long)
                && let Ok(status) = self.client.get_json::<Admission>("/v1/status").await
                && let Some(why) = &status.refusing_input
            {
                if is_long && !std::mem::replace(&mut has_said_why, true) {
                    self.progress.suspend(|| eprintln!("note: waiting, since {why}"));
                }
                if !self.has_closed || status.is_idle() {
                    self.try_close(status.open_epoch).await?;
                }
            }
        }
        sending.await?
    }
}

fn code_of(error: &anyhow::Error) -> Option<&str> {
    error.downcast_ref().and_then(client::Error::code)
}
