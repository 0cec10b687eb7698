//! Turns the body of a batch into records. One bad row refuses the whole batch, and is named.
//!
//! Whatever a body holds, the time and memory that it takes are at most proportional to its size.

mod arrow;
mod csv;
mod records;
mod row;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicBool;

pub(crate) use self::records::{Malformed, Records};
pub use self::row::{Fields, Invalid, Row};

/// The encodings of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Csv,
    Arrow,
}

/// Checks and encodes every row of `body`. It gives up at the next row once `cancelled` is set.
pub(crate) fn parse<T: Row>(
    format: Format,
    body: &[u8],
    cancelled: &AtomicBool,
) -> Result<Records, Malformed> {
    match format {
        Format::Csv => csv::parse::<T>(body, cancelled),
        Format::Arrow => arrow::parse::<T>(body, cancelled),
    }
}
