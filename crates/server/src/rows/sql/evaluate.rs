//! Testing a row.

use std::cmp::Ordering;

use tidewater_ledger::Timestamp;

use super::tree::{Condition, Number, Operand, time_of};
use crate::rows::value::Value;

/// A cell that cannot be read as what it is compared with.
#[derive(Debug, PartialEq)]
pub struct Mismatch {
    /// Its column.
    pub column: usize,
    /// Such as "a number".
    pub wanted: &'static str,
}

impl Condition {
    /// `None` is SQL's unknown, which a null gives.
    pub fn test<'a>(&self, row: &impl Fn(usize) -> Value<'a>) -> Result<Option<bool>, Mismatch> {
        Ok(match self {
            Self::All(terms) => until(false, terms, row)?,
            Self::Any(terms) => until(true, terms, row)?,
            Self::Not(term) => term.test(row)?.map(|it| !it),
            Self::IsNull(column) => Some(matches!(row(*column), Value::Null)),
            Self::IsTrue(term) => Some(term.test(row)? == Some(true)),
            Self::Compare(column, passes, operand) => compare(*column, operand, row)?.map(passes),
        })
    }
}

/// Tests the `terms` in turn until one is `decisive`.
fn until<'a>(
    decisive: bool,
    terms: &[Condition],
    row: &impl Fn(usize) -> Value<'a>,
) -> Result<Option<bool>, Mismatch> {
    let mut answer = Some(!decisive);
    for term in terms {
        match term.test(row)? {
            Some(it) if it == decisive => return Ok(Some(it)),
            Some(_) => {}
            None => answer = None,
        }
    }
    Ok(answer)
}

fn compare<'a>(
    column: usize,
    operand: &Operand,
    row: &impl Fn(usize) -> Value<'a>,
) -> Result<Option<Ordering>, Mismatch> {
    let cell = row(column);
    let (order, wanted) = match operand {
        _ if matches!(cell, Value::Null) => return Ok(None),
        Operand::Bool(it) => (cell.truth().map(|cell| cell.cmp(it)), "true or false"),
        Operand::Number(it) => (number(cell).and_then(|cell| cell.compare(*it)), "a number"),
        Operand::Time(it) => (time(cell).map(|cell| cell.cmp(it)), "a time"),
        Operand::Text(it) => (as_texts(cell, Value::Text(it.as_bytes())), "text"),
        Operand::Column(other) => match row(*other) {
            Value::Null => return Ok(None),
            other => (as_alike(cell, other), "like the column that it is compared with"),
        },
    };
    order.map(Some).ok_or(Mismatch { column, wanted })
}

/// Two cells are compared as numbers if both are, and else as times if both are.
fn as_alike(one: Value, other: Value) -> Option<Ordering> {
    let as_numbers = || number(one)?.compare(number(other)?);
    let as_times = || Some(time(one)?.cmp(&time(other)?));
    as_numbers().or_else(as_times).or_else(|| as_texts(one, other))
}

/// By their bytes. A whole number has only one spelling, so it may count as text.
fn as_texts(one: Value, other: Value) -> Option<Ordering> {
    match (one, other) {
        (Value::Text(one), Value::Text(other)) => Some(one.cmp(other)),
        (Value::Integer(one), Value::Text(other)) => Some(one.to_string().as_bytes().cmp(other)),
        (Value::Text(_), Value::Integer(_)) => as_texts(other, one).map(Ordering::reverse),
        _ => None,
    }
}

fn number(cell: Value) -> Option<Number> {
    match cell {
        Value::Integer(it) => Some(Number::Whole(it)),
        Value::Float(it) => Some(Number::Float(it)),
        Value::Text(text) => Number::of(str::from_utf8(text.trim_ascii()).ok()?),
        Value::Time(_) | Value::Null => None,
    }
}

fn time(cell: Value) -> Option<Timestamp> {
    match cell {
        Value::Text(text) => {
            cell.time().or_else(|| time_of(str::from_utf8(text.trim_ascii()).ok()?))
        }
        _ => cell.time(),
    }
}
