//! Changes, made or read on a thread of their own, a little ahead of the feeder.

use anyhow::Result;
use rayon::prelude::*;
use tidewater_workload::{Change, Part, Workload};
use tokio::sync::mpsc;

use crate::commands::batch::BATCH_ROWS;

/// How many batches of the initial graph are generated side by side, at most.
const GENERATED_AT_ONCE: usize = 16;

/// What a source yields: any number of `Initial`, then `Loaded`, then an `Epoch` for each from 1.
pub(super) enum Piece {
    /// One batch of epoch 0, which may be too large to hold in memory.
    Initial(Vec<Change>),
    Loaded,
    Epoch(Vec<Change>),
}

/// Takes the pieces that a source's thread makes. Fails once the feeder has gone.
pub(super) type Yield<'a> = &'a dyn Fn(Piece) -> Result<()>;

pub struct Source {
    pieces: mpsc::Receiver<Result<Piece>>,
    /// How many batches epoch 0 has, if that is known in advance.
    pub(super) initial_batches: Option<u64>,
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
        Self::spawn(Some(initial.len() as u64), move |give| {
            for parts in initial.chunks(GENERATED_AT_ONCE) {
                let batches: Vec<_> =
                    parts.par_iter().map(|&part| workload.changes(0, part)).collect();
                batches.into_iter().map(Piece::Initial).try_for_each(give)?;
            }
            give(Piece::Loaded)?;
            (1..=last).try_for_each(|epoch| {
                let mut changes = workload.changes(epoch, part);
                changes.extend(extra(epoch));
                give(Piece::Epoch(changes))
            })
        })
    }

    pub(super) fn spawn(
        initial_batches: Option<u64>,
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
        Self { pieces, initial_batches }
    }

    /// The next batch of epoch 0; or once that has returned `None`, the next whole epoch.
    pub(super) async fn next(&mut self) -> Result<Option<Vec<Change>>> {
        Ok(match self.pieces.recv().await.transpose()? {
            Some(Piece::Initial(changes) | Piece::Epoch(changes)) => Some(changes),
            Some(Piece::Loaded) | None => None,
        })
    }
}
