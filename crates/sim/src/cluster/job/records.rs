//! What the job's workers exchange and keep. The dataflow and its model share these.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Epoch, OperationLog, Operations};

use crate::cluster::random::mix;

/// A cell, at one iteration.
pub type Slot = (u32, u32);

/// A finished token's id and value.
pub type Row = (u64, u64);

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub id: u64,
    pub value: u64,
    pub hops_left: u16,
    /// How many zeros follow it wherever it is encoded, to load links, disks and processors.
    pub padding: u16,
}

impl BorshSerialize for Token {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        static ZEROS: [u8; 1 << 16] = [0; 1 << 16];
        (self.id, self.value, self.hops_left, self.padding).serialize(writer)?;
        writer.write_all(&ZEROS[..self.padding.into()])
    }
}

impl BorshDeserialize for Token {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Token> {
        let (id, value, hops_left, padding) = BorshDeserialize::deserialize_reader(reader)?;
        skip(reader, usize::from(padding))?;
        Ok(Token { id, value, hops_left, padding })
    }
}

impl Token {
    pub fn cell(&self, cells: u32) -> u32 {
        (self.value % u64::from(cells)) as u32
    }

    /// This token as it leaves a cell that has reached `total`.
    pub fn after(self, total: u64) -> Token {
        Token { value: mix(self.value ^ total), hops_left: self.hops_left - 1, ..self }
    }
}

/// A slot's total after each epoch that changed it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    history: Vec<(Epoch, u64)>,
    log: OperationLog,
}

impl Totals {
    /// Each is an epoch and what it added, so that one that is lost or repeated spoils all later totals.
    pub const OPERATIONS: Operations<Totals> = Operations {
        log: |totals| &mut totals.log,
        begin: |_| {},
        finish: |_| {},
        redo: |totals, mut log| {
            while !log.is_empty() {
                let (epoch, sum) = BorshDeserialize::deserialize(&mut log)?;
                totals.add_sum(epoch, sum);
            }
            Ok(())
        },
        fingerprint: |totals| mix(totals.visits() as u64) ^ totals.latest(),
    };

    /// Adds the tokens of the next epoch to have any, and returns the new total.
    pub fn add(&mut self, epoch: Epoch, tokens: &[Token]) -> u64 {
        self.add_sum(epoch, tokens.iter().map(|token| token.value).fold(0, u64::wrapping_add));
        self.latest()
    }

    fn add_sum(&mut self, epoch: Epoch, sum: u64) {
        self.history.push((epoch, self.latest().wrapping_add(sum)));
        self.log.record(|log| (epoch, sum).serialize(log).expect("memory takes any bytes"));
        // So a chain also has whole values between their logs.
        if sum.is_multiple_of(13) {
            self.log.give_up();
        }
    }

    /// How many epochs have changed it.
    pub fn visits(&self) -> usize {
        self.history.len()
    }

    fn latest(&self) -> u64 {
        self.as_of(Epoch(u64::MAX))
    }

    pub fn as_of(&self, epoch: Epoch) -> u64 {
        self.history.iter().rfind(|(changed, _)| *changed <= epoch).map_or(0, |&(_, total)| total)
    }
}

/// State that only makes checkpoints large: this many words that cannot be compressed.
#[derive(Clone, Copy)]
pub struct Filler {
    pub seed: u64,
    pub words: u32,
}

impl BorshSerialize for Filler {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.seed, self.words).serialize(writer)?;
        (0..self.words).try_for_each(|word| mix(self.seed ^ u64::from(word)).serialize(writer))
    }
}

impl BorshDeserialize for Filler {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Filler> {
        let (seed, words) = <(u64, u32)>::deserialize_reader(reader)?;
        skip(reader, 8 * words as usize)?;
        Ok(Filler { seed, words })
    }
}

fn skip(reader: &mut impl Read, bytes: usize) -> io::Result<()> {
    reader.read_exact(&mut vec![0; bytes])
}
