//! Pieces that wait in a temporary file, since a pipe cannot be read twice and they may not fit in memory.

use std::fs::File;
use std::io::{self, BufReader, Seek, Write};

use borsh::BorshDeserialize;
use tidewater_workload::Change;

use super::source::Piece;

type Stored = (u64, bool, Vec<Vec<(u64, u64, i8)>>);

/// A queue that is first filled, and then emptied.
#[derive(Default)]
pub(super) struct Spool {
    file: Option<BufReader<File>>,
    pushed: u64,
    popped: u64,
}

impl Spool {
    pub fn push(&mut self, piece: &Piece) -> io::Result<()> {
        let rows =
            |batch: &Vec<Change>| batch.iter().map(|it| (it.from, it.to, it.delta)).collect();
        let stored: Stored =
            (piece.epoch, piece.ends_epoch, piece.batches.iter().map(rows).collect());
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(BufReader::new(tempfile::tempfile()?)),
        };
        self.pushed += 1;
        file.get_mut().write_all(&borsh::to_vec(&stored)?)
    }

    pub fn pop(&mut self) -> io::Result<Option<Piece>> {
        self.file.take_if(|_| self.popped == self.pushed);
        let Some(file) = &mut self.file else { return Ok(None) };
        if self.popped == 0 {
            file.rewind()?;
        }
        self.popped += 1;
        let (epoch, ends_epoch, batches) = Stored::deserialize_reader(file)?;
        let change = |(from, to, delta)| Change { from, to, delta };
        let batches = batches.into_iter().map(|rows| rows.into_iter().map(change).collect());
        Ok(Some(Piece::new(epoch, ends_epoch, batches.collect())))
    }
}
