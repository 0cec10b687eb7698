//! How [the first edition](crate::rows::Edition::First) compared. It falls back to text, and rounds times up to a
//! millisecond. Only the connector's old rounds are read so, and it may never change.

use std::cmp::Ordering;

use tidewater_ledger::Timestamp;

use super::tree::{Number, Operand};
use crate::rows::value::Value;

/// What a quoted `text` is.
pub(super) fn operand(text: &str) -> Operand {
    time_of(text).map_or_else(|| Operand::Text(text.into()), |it| Operand::Time(it.into()))
}

pub(super) fn as_times(cell: Value, other: Value) -> Option<Ordering> {
    Some(time(cell)?.cmp(&time(other)?))
}

pub(super) fn as_alike(one: Value, other: Value) -> Option<Ordering> {
    let as_numbers = || Number::of_cell(one)?.compare(Number::of_cell(other)?);
    as_numbers().or_else(|| as_times(one, other)).or_else(|| one.compare_as_text(other))
}

fn time(cell: Value) -> Option<Timestamp> {
    match cell {
        Value::Text(text) => {
            cell.time().or_else(|| time_of(str::from_utf8(text.trim_ascii()).ok()?))
        }
        _ => cell.time(),
    }
}

/// A time, or a date as its start in UTC.
fn time_of(text: &str) -> Option<Timestamp> {
    match text.len() {
        10 => Timestamp::not_before(&format!("{text}T00:00:00Z")),
        _ => Timestamp::not_before(text),
    }
}
