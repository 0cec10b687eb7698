//! The contents of rounds: records from the source, sifted into a batch that any node can take.

use anyhow::{Result, ensure};

use crate::input::Mapping;
use crate::round::{FORMAT, Round, Span};
use crate::sieve::{Sieve, Sifted};
use crate::source::Source;

/// A node with the smallest budget takes a batch of this size. A round that was too large for one
/// could never be sent.
const BATCH_BYTES: usize = 2 << 20;
const BATCH_RECORDS: usize = 128_000;

pub struct Supply<'a> {
    pub source: Source<'a>,
    sieve: Sieve<'a>,
    pub mapping: Mapping,
    /// How many records are likely to fit in a batch, going by the last.
    room: usize,
}

/// What a round is made of.
pub struct Contents {
    pub spans: Vec<Span>,
    pub sifted: Sifted,
}

impl<'a> Supply<'a> {
    pub fn new(source: Source<'a>, sieve: Sieve<'a>, mapping: Mapping) -> Self {
        Self { source, sieve, mapping, room: BATCH_RECORDS }
    }

    /// Fails unless `round` was read from this very topic, into the same input.
    pub fn recognize(&mut self, round: &Round) -> Result<()> {
        let input = &round.mapping.input;
        ensure!(
            *input == self.mapping.input,
            "this connector has fed the input `{input}`; to feed another, give a new --name"
        );
        self.source.recognize(round)
    }

    /// Polls the topic for what may follow `round`.
    pub async fn after(&mut self, round: &Round) -> Result<Contents> {
        self.recognize(round)?;
        loop {
            let (spans, records) = self.source.read_after(round, self.room).await?;
            let count: usize = records.iter().map(Vec::len).sum();
            let sift = self.sieve.sift(FORMAT, &self.mapping, records);
            let sifted = tokio::join!(sift, self.source.fetch_ahead(self.room)).0?;
            if let Some(fitting) = (count * BATCH_BYTES).checked_div(sifted.bytes) {
                self.room = (fitting * 15 / 16).clamp(1, BATCH_RECORDS);
            }
            if sifted.bytes <= BATCH_BYTES {
                return self.sieve.refuse_unreadable(&sifted).map(|()| Contents { spans, sifted });
            }
        }
    }

    /// The batch that `round` was written for.
    pub async fn again(&mut self, round: &Round) -> Result<Sifted> {
        let records = self.source.reread(round).await?;
        let sifted = self.sieve.sift(round.format, &round.mapping, records).await?;
        if round.mapping.registry {
            // This may be another registry, which lacks a schema that the round was read with.
            self.sieve.refuse_unreadable(&sifted)?;
        }
        Ok(sifted)
    }
}
