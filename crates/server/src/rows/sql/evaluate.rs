//! Testing a row. A comparison is made by value, or fails: it never falls back to the spelling of a number or a time.

use std::cmp::Ordering;

use super::first;
use super::tree::{Condition, Number, Operand};
use crate::rows::moment::Moment;
use crate::rows::value::Value;

const IF_NULL: &str = "if that means none, give it to `--null`";
const IF_TEXT: &str = "write a number or a truth value without quotes, a time like '2026-03-01 12:00:00', and text \
                       that is to be compared letter by letter like TEXT '007'";

/// A cell that cannot be read as what it is compared with.
#[derive(Debug, PartialEq)]
pub struct Mismatch {
    /// Its column.
    pub column: usize,
    /// Such as "a number".
    pub wanted: &'static str,
    /// What to do about it.
    pub advice: &'static str,
}

/// What a cell of text may be.
#[derive(Clone, Copy, PartialEq)]
pub enum Cells {
    /// Anything, as in CSV.
    Untyped,
    /// A time or a truth value, but no number, as in JSON.
    WithNumbers,
    /// Whatever [the first edition](crate::rows::Edition::First) took it for.
    OfFirstEdition,
}

impl Condition {
    /// `None` is SQL's unknown, which a null gives.
    pub fn test<'a>(
        &self,
        row: &impl Fn(usize) -> Value<'a>,
        cells: Cells,
    ) -> Result<Option<bool>, Mismatch> {
        Ok(match self {
            Self::All(terms) => until(false, terms, row, cells)?,
            Self::Any(terms) => until(true, terms, row, cells)?,
            Self::Not(term) => term.test(row, cells)?.map(|it| !it),
            Self::IsNull(column) => Some(matches!(row(*column), Value::Null)),
            Self::IsTrue(term) => Some(term.test(row, cells)? == Some(true)),
            Self::Compare(column, passes, operand) => {
                compare(*column, orders(*passes), operand, row, cells)?.map(passes)
            }
        })
    }

    /// Whether it compares that `column` with this very `value`, which is then no null to its writer.
    pub fn names(&self, column: usize, value: Value) -> bool {
        match self {
            Self::All(terms) | Self::Any(terms) => terms.iter().any(|it| it.names(column, value)),
            Self::Not(term) | Self::IsTrue(term) => term.names(column, value),
            Self::IsNull(_) | Self::Compare(_, _, Operand::Column(_)) => false,
            Self::Compare(own, _, Operand::Bool(_)) => *own == column && value.truth().is_some(),
            Self::Compare(own, _, operand) => {
                *own == column
                    && compare(column, false, operand, &|_| value, Cells::Untyped)
                        == Ok(Some(Ordering::Equal))
            }
        }
    }
}

/// Whether a comparison that `passes` these orders asks for more than whether two values are equal.
pub(super) fn orders(passes: fn(Ordering) -> bool) -> bool {
    passes(Ordering::Less) != passes(Ordering::Greater)
}

/// Tests the `terms` in turn until one is `decisive`.
fn until<'a>(
    decisive: bool,
    terms: &[Condition],
    row: &impl Fn(usize) -> Value<'a>,
    cells: Cells,
) -> Result<Option<bool>, Mismatch> {
    let mut answer = Some(!decisive);
    for term in terms {
        match term.test(row, cells)? {
            Some(it) if it == decisive => return Ok(Some(it)),
            Some(_) => {}
            None => answer = None,
        }
    }
    Ok(answer)
}

fn compare<'a>(
    column: usize,
    orders: bool,
    operand: &Operand,
    row: &impl Fn(usize) -> Value<'a>,
    cells: Cells,
) -> Result<Option<Ordering>, Mismatch> {
    let (cell, is_first) = (row(column), cells == Cells::OfFirstEdition);
    let (order, wanted) = match operand {
        _ if matches!(cell, Value::Null) => return Ok(None),
        Operand::Bool(it) => (cell.truth().map(|cell| cell.cmp(it)), "true or false"),
        Operand::Number(it) => {
            (Number::of_cell(cell).and_then(|cell| cell.compare(*it)), "a number")
        }
        Operand::Time(it) if is_first => (first::as_times(cell, Value::Time(*it)), "a time"),
        Operand::Time(it) => (time(cell).map(|cell| cell.cmp(it)), "a time"),
        Operand::Text(it) => (cell.compare_as_text(Value::Text(it.as_bytes())), "text"),
        Operand::Quoted(text, number) => {
            let mismatch = Mismatch { column, wanted: "plain text", advice: IF_TEXT };
            return with_quoted((cell, cells), orders, text.as_bytes(), *number)
                .map(Some)
                .ok_or(mismatch);
        }
        Operand::Column(other) => match row(*other) {
            Value::Null => return Ok(None),
            other if is_first => {
                (first::as_alike(cell, other), "like the column that it is compared with")
            }
            other => (as_alike(cell, orders, other), "like the column that it is compared with"),
        },
    };
    order.map(Some).ok_or(Mismatch { column, wanted, advice: IF_NULL })
}

/// SQL reads a quoted text as its column's type, which CSV does not say. So this fails if that type would matter.
#[inline]
fn with_quoted(
    (cell, cells): (Value, Cells),
    orders: bool,
    text: &[u8],
    number: Option<Number>,
) -> Option<Ordering> {
    let by_value = || Number::of_cell(cell)?.compare(number?);
    let (quoted, is_untyped) = (Value::Text(text), cells == Cells::Untyped);
    let as_truths = || Some(cell.truth()?.cmp(&quoted.truth()?));
    match cell {
        // As text, `true` comes after 't'.
        Value::Text(own) if orders && as_truths().is_some_and(|it| it != own.cmp(text)) => None,
        Value::Text(own) if orders && is_only_text(text) => Some(own.cmp(text)),
        Value::Text(own) if orders && !is_untyped => time(cell).is_none().then(|| own.cmp(text)),
        _ if orders => cell.compare_as_text(quoted).filter(|_| !has_type(cell)),
        Value::Text(own) if own == text => Some(Ordering::Equal),
        Value::Text(own) => {
            // A single letter or digit is as likely to be a code.
            let may_be_truth =
                matches!(own, b"true" | b"false") || is_untyped && own.len().max(text.len()) > 1;
            // An id of very many digits would equal its neighbours as a float.
            let is_exact = number.is_some() && text.len() < 38;
            let is_in_doubt = may_be_truth
                && quoted.truth().is_some_and(|it| cell.truth() == Some(it))
                || is_untyped && is_exact && by_value() == Some(Ordering::Equal)
                || looks_like_a_date(text) && time(cell).is_some();
            (!is_in_doubt).then(|| own.cmp(text))
        }
        _ if number.is_some() => by_value(),
        _ if quoted.truth().is_some() => as_truths(),
        _ => cell.compare_as_text(quoted),
    }
}

/// Whether no database would read it as a number or a time, so that its column holds text.
fn is_only_text(text: &[u8]) -> bool {
    let times = ["now", "today", "yesterday", "tomorrow", "epoch", "infinity"];
    (text[0].is_ascii_alphabetic() || !text[0].is_ascii())
        && !looks_like_a_date(text)
        && !times.iter().any(|it| text.eq_ignore_ascii_case(it.as_bytes()))
}

/// Whether it has a year, or is three numbers with marks between them.
fn looks_like_a_date(text: &[u8]) -> bool {
    let numbers = || text.split(|it| !it.is_ascii_digit()).filter(|it| !it.is_empty());
    let has_year =
        numbers().any(|it| it.len() >= 4 && matches!(it, [b'1', b'9', ..] | [b'2', b'0', ..]));
    text.len() > 5 && (has_year || text[0].is_ascii_digit() && numbers().count() == 3)
}

/// Two cells are compared as numbers if both are, and as times if both are. Only two plain texts have an order.
fn as_alike(one: Value, orders: bool, other: Value) -> Option<Ordering> {
    let as_numbers = || Number::of_cell(one)?.compare(Number::of_cell(other)?);
    let as_times = || Some(time(one)?.cmp(&time(other)?));
    let as_texts =
        || one.compare_as_text(other).filter(|_| !orders || !has_type(one) && !has_type(other));
    as_numbers().or_else(as_times).or_else(as_texts)
}

fn has_type(cell: Value) -> bool {
    Number::of_cell(cell).is_some() || time(cell).is_some()
}

fn time(cell: Value) -> Option<Moment> {
    match cell {
        Value::Time(time) => Some(time),
        Value::Text(text) => match text.trim_ascii() {
            text if text.eq_ignore_ascii_case(b"infinity") => Some(Moment(i128::MAX)),
            text if text.eq_ignore_ascii_case(b"-infinity") => Some(Moment(i128::MIN)),
            text => Moment::of(str::from_utf8(text).ok()?),
        },
        Value::Integer(_) | Value::Float(_) | Value::Null => None,
    }
}
