//! What all formats share: turning fields into a job's records.

use std::io;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_dataflow::Impact;
use tidewater_ledger::Timestamp;

use super::counts::EventCounts;
use super::malformed::Malformed;
use super::meaning::{self, Vouched};
use super::row::{Fields, Invalid, Row};
use super::value::Value;

/// The records of one batch, in borsh, end to end.
#[derive(Debug, PartialEq)]
pub(crate) struct Records {
    pub(crate) rows: u64,
    pub(crate) bytes: Vec<u8>,
    /// What became of the events, if the body held those.
    pub(crate) events: Option<EventCounts>,
    pub(crate) impact: Impact,
}

impl Default for Records {
    fn default() -> Self {
        Self { rows: 0, bytes: Vec::new(), events: None, impact: Impact::FREES }
    }
}

/// How a body is read.
#[derive(Clone, Copy)]
pub(crate) struct Reading<'a> {
    /// The cluster's kinds of id.
    pub kinds: &'a [String],
    pub vouched: &'a Vouched,
    /// Calls the reading off at the next row.
    pub cancelled: &'a AtomicBool,
}

impl Reading<'_> {
    #[inline]
    pub(super) fn go_on(&self) -> Result<(), Malformed> {
        match self.cancelled.load(Ordering::Relaxed) {
            true => Err(Malformed::new("the request was cancelled")),
            false => Ok(()),
        }
    }
}

/// Checks a row of some input, and adds it to the job's records if it is given those.
pub(super) type Encode = fn(Context, &[Value], Option<&mut Vec<u8>>) -> Result<(), Malformed>;

/// How a row's ids are read. With no `vouched`, any text passes, and nothing else does.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub kinds: &'a [String],
    pub vouched: Option<&'a Vouched>,
}

/// One row, given as a function from an index into [`Row::COLUMNS`] to a value.
struct Cursor<'a, 'k, F> {
    context: Context<'k>,
    value: F,
    taken: usize,
    /// The first id that is in doubt: its column, and why.
    doubt: Option<(usize, String)>,
    body: PhantomData<&'a [u8]>,
}

impl Records {
    /// `judge` judges the row's other columns.
    pub(super) fn push<'a, T: Row>(
        &mut self,
        reading: Reading,
        value: impl Fn(usize) -> Value<'a>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        reading.go_on()?;
        let Reading { kinds, vouched, .. } = reading;
        let row =
            read_row::<T>(Context { kinds, vouched: Some(vouched) }, &value).and_then(|row| {
                judge()
                    .or_else(|doubt| meaning::excuse(doubt, T::COLUMNS, &value, vouched.edition))?;
                self.impact |= row.impact();
                encode(&row, &mut self.bytes)
            });
        row.map_err(|it| it.in_row(self.rows + 1))?;
        self.rows += 1;
        Ok(())
    }
}

/// Some values, such as NaN, have no encoding.
#[inline]
pub(super) fn encode(row: &impl Row, to: &mut impl io::Write) -> Result<(), Malformed> {
    row.serialize(to).map_err(|it| Malformed::new(it.to_string()))
}

#[inline]
pub(super) fn read_row<'a, T: Row>(
    context: Context,
    value: impl Fn(usize) -> Value<'a>,
) -> Result<T, Malformed> {
    let mut cursor = Cursor { context, value, taken: 0, doubt: None, body: PhantomData };
    let row = T::read(&mut cursor).map_err(|Invalid(why)| Malformed {
        column: cursor.taken.checked_sub(1).map(|last| T::COLUMNS[last]),
        ..Malformed::new(why)
    })?;
    match cursor.doubt {
        None => Ok(row),
        Some((at, why)) => Err(Malformed { column: Some(T::COLUMNS[at]), ..Malformed::doubt(why) }),
    }
}

impl<'a, F: Fn(usize) -> Value<'a>> Cursor<'a, '_, F> {
    fn take(&mut self) -> Value<'a> {
        self.taken += 1;
        (self.value)(self.taken - 1)
    }

    /// Spaces around a number mean nothing.
    #[inline]
    fn take_number(&mut self) -> Value<'a> {
        match self.take() {
            Value::Text(text) => Value::Text(text.trim_ascii()),
            other => other,
        }
    }

    #[inline]
    fn integer<N: TryFrom<i128>>(&mut self, wanted: &str) -> Result<N, Invalid> {
        let value = self.take_number();
        let number = match value {
            Value::Integer(number) => Some(number),
            Value::Text([b'-', digits @ ..]) => whole_number(digits).map(|it| -i128::from(it)),
            Value::Text([b'+', digits @ ..] | digits) => whole_number(digits).map(i128::from),
            Value::Float(_) | Value::Time(_) | Value::Null => None,
        };
        number.and_then(|number| number.try_into().ok()).ok_or_else(|| value.is_not(wanted))
    }
}

impl<'a, F: Fn(usize) -> Value<'a>> Fields for Cursor<'a, '_, F> {
    fn u64(&mut self) -> Result<u64, Invalid> {
        self.integer("a whole number from 0 to 18446744073709551615")
    }

    fn u128(&mut self) -> Result<u128, Invalid> {
        let value = self.take_number();
        let number = match value {
            Value::Integer(number) => number.try_into().ok(),
            Value::Text(text) => str::from_utf8(text).ok().and_then(|text| text.parse().ok()),
            Value::Float(_) | Value::Time(_) | Value::Null => None,
        };
        number.ok_or_else(|| value.is_not("a whole number that fits 128 bits with no sign"))
    }

    fn i64(&mut self) -> Result<i64, Invalid> {
        self.integer("a whole number that fits 64 bits with a sign")
    }

    fn f64(&mut self) -> Result<f64, Invalid> {
        let value = self.take_number();
        let number = match value {
            Value::Float(number) => Some(number),
            Value::Integer(number) => Some(number as f64),
            Value::Text(text) => str::from_utf8(text).ok().and_then(|text| text.parse().ok()),
            Value::Time(_) | Value::Null => None,
        };
        number.ok_or_else(|| value.is_not("a number"))
    }

    fn str(&mut self) -> Result<&str, Invalid> {
        match self.take() {
            Value::Text(text) => str::from_utf8(text).map_err(|_| Invalid::new("must be UTF-8")),
            other => Err(other.is_not("text")),
        }
    }

    #[inline]
    fn id(&mut self) -> Result<String, Invalid> {
        let Some(vouched) = self.context.vouched else { return self.str().map(str::to_owned) };
        let id = match self.take() {
            Value::Text(text) => str::from_utf8(text).map_err(|_| Invalid::new("must be UTF-8"))?,
            Value::Integer(number) => return Ok(number.to_string()),
            other => return Err(other.is_not("text or a whole number")),
        };
        if self.doubt.is_none() {
            self.doubt = vouched.doubt_about(id).map(|why| (self.taken - 1, why));
        }
        Ok(id.to_owned())
    }

    fn bool(&mut self) -> Result<bool, Invalid> {
        let value = self.take_number();
        value.truth().ok_or_else(|| value.is_not("`true` or `false`"))
    }

    fn time(&mut self) -> Result<Timestamp, Invalid> {
        let value = self.take_number();
        // An unjudged row is read as it always was, so that the connector's old rounds give the same rows.
        let is_new = matches!(value, Value::Text(text) if text.ends_with(b" UTC"));
        value
            .time()
            .filter(|_| !is_new || self.context.vouched.is_some())
            .ok_or_else(|| value.is_not("a time like 2026-03-01T12:00:00Z"))
    }

    fn unless_blank<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Invalid>,
    ) -> Result<Option<T>, Invalid> {
        match (self.value)(self.taken) {
            Value::Null | Value::Text([]) => self.skip(1),
            _ => return read(self).map(Some),
        }
        Ok(None)
    }

    fn skip(&mut self, fields: usize) {
        self.taken += fields;
    }

    fn kinds(&self) -> &[String] {
        self.context.kinds
    }
}

/// Like `str::parse`, without first checking the bytes for UTF-8.
#[inline]
fn whole_number(digits: &[u8]) -> Option<u64> {
    atoi_simd::parse_pos::<u64, true>(digits).ok()
}
