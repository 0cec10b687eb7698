//! What both formats share: turning fields into a job's records, and saying what is wrong.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, io};

use tidewater_ledger::Timestamp;

use super::meaning::{self, Vouched};
use super::row::{Fields, Invalid, Row};

/// The records of one batch, in borsh, end to end.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Records {
    pub(crate) rows: u64,
    pub(crate) bytes: Vec<u8>,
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

/// How a row's ids are read. With no `vouched`, any text passes, and nothing else does.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub kinds: &'a [String],
    pub vouched: Option<&'a Vouched>,
}

/// What is wrong with a body, and where.
#[derive(Debug)]
pub struct Malformed {
    /// Counted from 1, without the header.
    pub(crate) row: Option<u64>,
    /// Counted from 1, with the header. Only CSV has lines.
    pub(crate) line: Option<u64>,
    pub(crate) column: Option<&'static str>,
    pub(super) why: String,
    pub(super) is_doubt: bool,
}

impl Malformed {
    /// A fault that has no place yet.
    pub fn new(why: impl Into<String>) -> Malformed {
        Malformed { row: None, line: None, column: None, why: why.into(), is_doubt: false }
    }

    pub(super) fn doubt(why: String) -> Malformed {
        Malformed { is_doubt: true, ..Malformed::new(why) }
    }

    /// Whether the row is valid, and is refused only until the user [vouches](Vouched) for it.
    pub fn is_doubt(&self) -> bool {
        self.is_doubt
    }

    /// The same fault, in this row, counted from 1.
    #[must_use]
    pub fn in_row(self, row: u64) -> Malformed {
        Malformed { row: Some(row), ..self }
    }
}

impl std::error::Error for Malformed {}

impl From<io::Error> for Malformed {
    fn from(error: io::Error) -> Malformed {
        Malformed::new(format!("cannot be read: {error}"))
    }
}

impl fmt::Display for Malformed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = self.row.map(|row| format!("row {row}"));
        let line = self.line.map(|line| format!("line {line}"));
        let column = self.column.map(|column| format!("column `{column}`"));
        let place: Vec<String> = [row, line, column].into_iter().flatten().collect();
        let colon = if place.is_empty() { "" } else { ": " };
        write!(f, "{}{colon}{}", place.join(", "), self.why)
    }
}

/// A field as its format holds it, before the job says what it wants.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    /// Text, which may yet prove not to be UTF-8.
    Text(&'a [u8]),
    /// A whole number.
    Integer(i128),
    /// A float, which is never taken for a whole number, since it may have been rounded.
    Float(f64),
    /// A time of day.
    Time(Timestamp),
    /// No value.
    Null,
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
    /// `verdicts` are those on the row's other columns.
    pub(super) fn push<'a, T: Row>(
        &mut self,
        Reading { kinds, vouched, cancelled }: Reading,
        value: impl Fn(usize) -> Value<'a>,
        mut verdicts: impl Iterator<Item = Result<(), Malformed>>,
    ) -> Result<(), Malformed> {
        if cancelled.load(Ordering::Relaxed) {
            return Err(Malformed::new("the request was cancelled"));
        }
        let row =
            read_row::<T>(Context { kinds, vouched: Some(vouched) }, &value).and_then(|row| {
                let verdict = verdicts.try_for_each(|it| it);
                verdict.or_else(|doubt| meaning::excuse(doubt, T::COLUMNS, &value))?;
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
        let is_any = |text: &[u8], of: [&str; 3]| {
            of.iter().any(|it| text.eq_ignore_ascii_case(it.as_bytes()))
        };
        match self.take_number() {
            Value::Integer(number @ (0 | 1)) => Ok(number == 1),
            Value::Text(text) if is_any(text, ["true", "t", "1"]) => Ok(true),
            Value::Text(text) if is_any(text, ["false", "f", "0"]) => Ok(false),
            other => Err(other.is_not("`true` or `false`")),
        }
    }

    fn time(&mut self) -> Result<Timestamp, Invalid> {
        let value = self.take_number();
        value.time().ok_or_else(|| value.is_not("a time like 2026-03-01T12:00:00Z"))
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

impl fmt::Display for Value<'_> {
    /// No more than the start of a text.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Text(text) => f.write_str(&excerpt(text)),
            Value::Integer(number) => number.fmt(f),
            Value::Float(number) => write!(f, "{number:?}"),
            Value::Time(time) => time.fmt(f),
            Value::Null => f.write_str("null"),
        }
    }
}

impl Value<'_> {
    /// The time that it is, as [`Fields::time`] reads it.
    #[inline]
    pub fn time(self) -> Option<Timestamp> {
        let time = match self {
            Value::Time(time) => time,
            Value::Text(text) => match text.trim_ascii() {
                text if text.eq_ignore_ascii_case(b"infinity") => Timestamp::LAST_WRITABLE,
                text if text.eq_ignore_ascii_case(b"-infinity") => Timestamp::FIRST_WRITABLE,
                text => Timestamp::not_before(str::from_utf8(text).ok()?)?,
            },
            // A number could be seconds or milliseconds.
            Value::Integer(_) | Value::Float(_) | Value::Null => return None,
        };
        Some(time.clamp(Timestamp::FIRST_WRITABLE, Timestamp::LAST_WRITABLE))
    }

    #[cold]
    fn is_not(&self, wanted: &str) -> Invalid {
        Invalid(match self {
            Value::Text(text) => format!("must be {wanted}, not `{}`", excerpt(text)),
            Value::Integer(number) => format!("must be {wanted}, not {number}"),
            Value::Float(number) => format!("must be {wanted}, not the float {number:?}"),
            Value::Time(time) => format!("must be {wanted}, not the time {time}"),
            Value::Null => format!("must be {wanted}, not null"),
        })
    }
}

/// Like `str::parse`, without first checking the bytes for UTF-8.
#[inline]
fn whole_number(digits: &[u8]) -> Option<u64> {
    atoi_simd::parse_pos::<u64, true>(digits).ok()
}

pub(super) fn excerpt(text: &[u8]) -> String {
    let more = if text.len() > 60 { "…" } else { "" };
    format!("{}{more}", String::from_utf8_lossy(&text[..text.len().min(60)]))
}
