//! What a condition is, once it has been parsed.

use std::cmp::Ordering;

use crate::rows::moment::Moment;
use crate::rows::value::Value;

/// A test of one row. Its columns are numbers, which the caller gave their names.
#[derive(Clone, Debug)]
pub enum Condition {
    /// `AND`.
    All(Vec<Condition>),
    /// `OR`, and `IN`.
    Any(Vec<Condition>),
    /// `NOT`.
    Not(Box<Condition>),
    /// `IS NULL`.
    IsNull(usize),
    /// `IS TRUE`, which is never unknown.
    IsTrue(Box<Condition>),
    /// True if the column is to the operand in an order that passes the test.
    Compare(usize, fn(Ordering) -> bool, Operand),
}

/// What a column is compared with.
#[derive(Clone, Debug)]
pub enum Operand {
    Column(usize),
    Bool(bool),
    Number(Number),
    /// Text that is compared letter by letter.
    Text(String),
    /// Any other text in quotes that is no time, with the number that it may be.
    Quoted(String, Option<Number>),
    Time(Moment),
}

/// Whole numbers are compared exactly, since they may be ids.
#[derive(Clone, Copy, Debug)]
pub enum Number {
    Whole(i128),
    Float(f64),
}

impl Number {
    pub(super) fn of(text: &str) -> Option<Self> {
        let float = || text.parse().ok().filter(|it: &f64| it.is_finite()).map(Self::Float);
        text.parse().ok().map(Self::Whole).or_else(float)
    }

    pub(super) fn of_cell(cell: Value) -> Option<Self> {
        match cell {
            Value::Integer(it) => Some(Self::Whole(it)),
            Value::Float(it) => Some(Self::Float(it)),
            Value::Text(text) => Self::of(str::from_utf8(text.trim_ascii()).ok()?),
            Value::Time(_) | Value::Null => None,
        }
    }

    pub(super) fn compare(self, other: Self) -> Option<Ordering> {
        let float = |number| match number {
            Self::Whole(it) => it as f64,
            Self::Float(it) => it,
        };
        match (self, other) {
            (Self::Whole(one), Self::Whole(other)) => Some(one.cmp(&other)),
            _ => float(self).partial_cmp(&float(other)),
        }
    }
}
