//! Turns the body of a batch into records. One bad row refuses the whole batch, and is named.
//!
//! Whatever a body holds, the time and memory that it takes are at most proportional to its size.
//! Commands that read files use the same readers, so a file means what the same bytes would in a batch.

mod arrow;
mod csv;
mod csv_record;
mod header;
mod ids;
mod made_up;
mod records;
mod row;
mod signature;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use tidewater_ledger::Timestamp;

pub use self::csv::{CsvReader, CsvRow, END, text_of};
pub use self::csv_record::MAX_ROW_BYTES;
pub use self::header::{Header, Wanted, WantedColumn};
pub use self::ids::Ids;
pub(crate) use self::made_up::MadeUp;
use self::records::Reading;
pub(crate) use self::records::Records;
pub use self::records::{Malformed, Value};
pub use self::row::{Fields, Invalid, Row};
pub use self::signature::Signature;

/// The encodings of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Csv,
    Arrow,
}

type Parse = fn(Format, &[u8], Reading) -> Result<Records, Malformed>;
type Encode = fn(&[String], &[Value], &mut Vec<u8>) -> Result<(), Malformed>;

/// One of a job's inputs, whatever the type of its rows.
#[derive(Clone)]
pub struct Input {
    pub(crate) columns: &'static [&'static str],
    pub(crate) kinds: Arc<[String]>,
    pub(crate) make_up: fn(&mut MadeUp) -> Option<Vec<u8>>,
    parse: Parse,
    encode: Encode,
}

impl Input {
    pub(crate) fn of<T: Row>() -> Self {
        let encode = |kinds: &[String], row: &[Value], record: &mut Vec<u8>| {
            records::read_row::<T>(kinds, |column| row[column])
                .and_then(|it| records::encode(&it, record))
        };
        Self {
            columns: T::COLUMNS,
            kinds: Arc::default(),
            make_up: MadeUp::row::<T>,
            parse: parse::<T>,
            encode,
        }
    }

    /// The names of its columns.
    pub fn columns(&self) -> &'static [&'static str] {
        self.columns
    }

    /// Whether a node would take this `row`, which has a value for each column.
    pub fn check(&self, row: &[Value]) -> Result<(), Malformed> {
        self.encode(row, &mut Vec::new())
    }

    /// Checks the `row`, and adds it to `record` as the job gets it, however its values were written.
    pub fn encode(&self, row: &[Value], record: &mut Vec<u8>) -> Result<(), Malformed> {
        (self.encode)(&self.kinds, row, record)
    }

    /// Checks and encodes every row of `body`. It gives up at the next row once `cancelled` is set.
    pub(crate) fn parse(
        &self,
        format: Format,
        body: &[u8],
        cancelled: &AtomicBool,
    ) -> Result<Records, Malformed> {
        (self.parse)(format, body, (&self.kinds, cancelled))
    }
}

fn parse<T: Row>(format: Format, body: &[u8], reading: Reading) -> Result<Records, Malformed> {
    match format {
        Format::Csv => csv::parse::<T>(body, reading),
        Format::Arrow => arrow::parse::<T>(body, reading),
    }
}
