//! What a condition is, once it has been parsed.

use std::cmp::Ordering;

use tidewater_ledger::Timestamp;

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
    Text(String),
    Time(Timestamp),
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

/// A time, or a date as its start in UTC.
pub(super) fn time_of(text: &str) -> Option<Timestamp> {
    match text.len() {
        10 => Timestamp::not_before(&format!("{text}T00:00:00Z")),
        _ => Timestamp::not_before(text),
    }
}
