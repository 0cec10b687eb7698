//! Rows that are made up from a seed. Two builds must make the very same ones, so this may never change.

use tidewater_ledger::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::row::{Fields, Invalid, Row};

/// All fields of one sample have one of so many values, so that its rows often join and repeat.
const VALUES: u64 = 6;

/// An endless row.
pub(crate) struct MadeUp {
    sample: u64,
    state: u64,
    text: String,
}

impl MadeUp {
    pub(crate) fn new(sample: u64, input: &str) -> MadeUp {
        MadeUp { sample, state: xxh3_64_with_seed(input.as_bytes(), sample), text: String::new() }
    }

    /// The encoding of the next row, unless the job would refuse that.
    pub(super) fn row<T: Row>(&mut self) -> Option<Vec<u8>> {
        borsh::to_vec(&T::read(self).ok()?).ok()
    }

    fn below(&mut self, end: u64) -> u64 {
        self.state = xxh3_64_with_seed(&self.state.to_le_bytes(), 0);
        self.state % end
    }

    /// One of the sample's values. Each length of up to 32 bits is as likely as the others.
    fn value(&mut self) -> u64 {
        let bits = xxh3_64_with_seed(&self.below(VALUES).to_le_bytes(), self.sample);
        bits >> (32 + bits % 32)
    }
}

impl Fields for MadeUp {
    fn u64(&mut self) -> Result<u64, Invalid> {
        Ok(self.value())
    }

    /// Most such columns are deltas.
    fn i64(&mut self) -> Result<i64, Invalid> {
        let size = if self.below(2) == 0 { 1 } else { self.value() as i64 };
        Ok(if self.below(5) == 0 { -size } else { size })
    }

    fn f64(&mut self) -> Result<f64, Invalid> {
        Ok(self.i64()? as f64 / 4.0)
    }

    fn str(&mut self) -> Result<&str, Invalid> {
        self.text = format!("{:x}", self.value());
        Ok(&self.text)
    }

    fn bool(&mut self) -> Result<bool, Invalid> {
        Ok(self.below(2) == 0)
    }

    fn time(&mut self) -> Result<Timestamp, Invalid> {
        Ok(Timestamp(self.value() as i64))
    }

    fn kinds(&self) -> &[String] {
        &[]
    }
}
