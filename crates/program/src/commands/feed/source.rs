//! Changes, made or read on a thread of their own, a little ahead of the feeder.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Error, Result};
use rayon::prelude::*;
use tidewater_workload::{Change, Part, Workload};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::commands::batch::BATCH_ROWS;

/// The most batches in one piece of epoch 0.
pub(super) const PIECE_BATCHES: usize = 16;
/// How far [`Source::look_ahead`] reads: about 100 MB of rows, or as many as come in a second.
const LOOK_AHEAD: (usize, Duration) = (4_000_000, Duration::from_secs(1));

/// A whole epoch, or some of epoch 0, which may be too large to hold in memory.
pub(super) struct Piece {
    pub epoch: u64,
    pub ends_epoch: bool,
    /// Those of epoch 0 are sent as they are. A later epoch has one, which the feeder cuts up.
    pub batches: Vec<Vec<Change>>,
    /// A hash of all the above.
    pub hash: u64,
}

/// Takes the pieces that a source's thread makes. Fails once the feeder has gone.
pub(super) type Yield<'a> = &'a dyn Fn(Piece) -> Result<()>;

pub struct Source {
    pieces: mpsc::Receiver<Result<Piece>>,
    /// Pieces that were received early.
    ahead: VecDeque<Result<Piece>>,
    /// How many batches epoch 0 has, if that is known in advance.
    pub(super) initial_batches: Option<u64>,
    /// The last epoch, if the user has named it.
    pub(super) last_epoch: Option<u64>,
}

impl Piece {
    pub fn new(epoch: u64, ends_epoch: bool, batches: Vec<Vec<Change>>) -> Self {
        let (mut hash, mut bytes) = (epoch << 1 | u64::from(ends_epoch), Vec::new());
        for changes in batches.iter().flat_map(|batch| batch.chunks(1024)) {
            bytes.clear();
            let words = changes.iter().flat_map(|it| [it.from, it.to, it.delta as u64]);
            bytes.extend(words.map(u64::to_le_bytes));
            hash = xxh3_64_with_seed(bytes.as_flattened(), hash);
        }
        Self { epoch, ends_epoch, batches, hash }
    }

    pub fn whole(epoch: u64, changes: Vec<Change>) -> Self {
        Self::new(epoch, true, vec![changes])
    }

    /// The rows of an epoch after the first.
    pub fn changes(&self) -> &[Change] {
        &self.batches[0]
    }
}

impl Source {
    /// One part of epochs `0..=last`, with `extra(epoch)` added to each after the first.
    pub fn generated(
        workload: Workload,
        part: Part,
        last: u64,
        extra: impl Fn(u64) -> Vec<Change> + Send + 'static,
    ) -> Self {
        let initial = workload.pieces(0, part, BATCH_ROWS as u64);
        Self::spawn(Some(initial.len() as u64), Some(last), move |give| {
            for parts in initial.chunks(PIECE_BATCHES) {
                let batches = parts.par_iter().map(|&part| workload.changes(0, part)).collect();
                give(Piece::new(0, false, batches))?;
            }
            give(Piece::whole(0, Vec::new()))?;
            (1..=last).try_for_each(|epoch| {
                let mut changes = workload.changes(epoch, part);
                changes.extend(extra(epoch));
                give(Piece::whole(epoch, changes))
            })
        })
    }

    pub(super) fn spawn(
        initial_batches: Option<u64>,
        last_epoch: Option<u64>,
        make: impl FnOnce(Yield) -> Result<()> + Send + 'static,
    ) -> Self {
        let (sender, pieces) = mpsc::channel(1);
        std::thread::spawn(move || {
            let give = |piece| Ok(sender.blocking_send(Ok(piece))?);
            if let Err(error) = make(&give) {
                // If the feeder has gone, it has an error of its own to report.
                let _ = sender.blocking_send(Err(error));
            }
        });
        Self { pieces, ahead: VecDeque::new(), initial_batches, last_epoch }
    }

    /// Reads the beginning, and fails at once if that has an error which `is_fatal`.
    pub(super) async fn look_ahead(&mut self, is_fatal: fn(&Error) -> bool) -> Result<()> {
        let mut received = self.pieces.recv().await;
        let (mut rows, deadline) = (0, Instant::now() + LOOK_AHEAD.1);
        while let Some(piece) = received {
            match &piece {
                Err(error) if is_fatal(error) => return piece.map(drop),
                Err(_) => {}
                Ok(piece) => rows += piece.batches.iter().map(|it| it.len().max(4)).sum::<usize>(),
            }
            self.ahead.push_back(piece);
            if rows >= LOOK_AHEAD.0 {
                break;
            }
            received = timeout_at(deadline, self.pieces.recv()).await.unwrap_or_default();
        }
        Ok(())
    }

    pub(super) async fn next(&mut self) -> Result<Option<Piece>> {
        match self.ahead.pop_front() {
            Some(piece) => piece.map(Some),
            None => self.pieces.recv().await.transpose(),
        }
    }
}
