//! Turns the body of a batch into records. One bad row refuses the whole batch, and is named.
//!
//! Whatever a body holds, the time and memory that it takes are at most proportional to its size.

mod arrow;
mod csv;
#[cfg(test)]
mod tests;

use std::fmt;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::BorshSerialize;

/// A record that clients can send as a row of CSV or Arrow.
///
/// ```
/// use tidewater_server::{Fields, Invalid, Row};
///
/// #[derive(borsh::BorshSerialize)]
/// struct Payment { payer: u64, cents: i64 }
///
/// impl Row for Payment {
///     const COLUMNS: &[&str] = &["payer", "cents"];
///
///     fn read(row: &mut impl Fields) -> Result<Payment, Invalid> {
///         match (row.u64()?, row.i64()?) {
///             (_, 0) => Err(Invalid::new("must not be zero")),
///             (payer, cents) => Ok(Payment { payer, cents }),
///         }
///     }
/// }
/// ```
pub trait Row: BorshSerialize + Sized + 'static {
    /// The names of the columns. A batch must have exactly these, in any order.
    const COLUMNS: &'static [&'static str];

    /// Reads the fields in the order of [`Row::COLUMNS`]. An error is blamed on the last one read.
    fn read(row: &mut impl Fields) -> Result<Self, Invalid>;

    /// For a row that is a change: how many times it adds the rest of itself, or removes it if
    /// negative. Implement this together with [`Row::with_delta`], so that the test kit can sum rows.
    fn delta(&self) -> Option<i64> {
        None
    }

    /// The same change with another delta, if the row can hold that.
    fn with_delta(&self, _delta: i64) -> Option<Self> {
        None
    }
}

/// The fields of one row. Each call takes the next column.
pub trait Fields {
    /// A whole number from 0 to 2⁶⁴ − 1.
    fn u64(&mut self) -> Result<u64, Invalid>;
    /// A whole number, with or without a sign.
    fn i64(&mut self) -> Result<i64, Invalid>;
    /// Any number.
    fn f64(&mut self) -> Result<f64, Invalid>;
    /// Text.
    fn str(&mut self) -> Result<&str, Invalid>;
}

/// Why a field cannot be accepted.
#[derive(Debug)]
pub struct Invalid(String);

impl Invalid {
    /// `why` follows the row and column in the client's error, as in "must not be zero".
    pub fn new(why: impl Into<String>) -> Invalid {
        Invalid(why.into())
    }
}

/// The encodings of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Csv,
    Arrow,
}

/// The records of one batch, in borsh, end to end.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Records {
    pub(crate) rows: u64,
    pub(crate) bytes: Vec<u8>,
}

/// What is wrong with a body, and where.
#[derive(Debug)]
pub(crate) struct Malformed {
    /// Counted from 1, without the header.
    pub(crate) row: Option<u64>,
    /// Counted from 1, with the header. Only CSV has lines.
    pub(crate) line: Option<u64>,
    pub(crate) column: Option<&'static str>,
    why: String,
}

impl Malformed {
    fn new(why: impl Into<String>) -> Malformed {
        Malformed { row: None, line: None, column: None, why: why.into() }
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

/// A field as its format holds it, before the job says what it wants.
enum Value<'a> {
    Text(&'a [u8]),
    Integer(i128),
    Float(f64),
    Null,
}

/// One row, given as a function from an index into [`Row::COLUMNS`] to a value.
struct Cursor<'a, F> {
    value: F,
    taken: usize,
    body: PhantomData<&'a [u8]>,
}

impl Records {
    fn push<'a, T: Row>(
        &mut self,
        cancelled: &AtomicBool,
        value: impl Fn(usize) -> Value<'a>,
    ) -> Result<(), Malformed> {
        if cancelled.load(Ordering::Relaxed) {
            return Err(Malformed::new("the request was cancelled"));
        }
        let mut cursor = Cursor { value, taken: 0, body: PhantomData };
        self.rows += 1;
        T::read(&mut cursor)
            .and_then(|row| row.serialize(&mut self.bytes).map_err(|it| Invalid(it.to_string())))
            .map_err(|Invalid(why)| Malformed {
                row: Some(self.rows),
                column: cursor.taken.checked_sub(1).map(|last| T::COLUMNS[last]),
                ..Malformed::new(why)
            })
    }
}

impl<'a, F: Fn(usize) -> Value<'a>> Cursor<'a, F> {
    fn take(&mut self) -> Value<'a> {
        self.taken += 1;
        (self.value)(self.taken - 1)
    }

    #[inline]
    fn integer<N: TryFrom<i128>>(&mut self, wanted: &str) -> Result<N, Invalid> {
        let value = self.take();
        let number = match value {
            Value::Integer(number) => Some(number),
            Value::Text([b'-', digits @ ..]) => whole_number(digits).map(|it| -i128::from(it)),
            Value::Text([b'+', digits @ ..] | digits) => whole_number(digits).map(i128::from),
            Value::Float(_) | Value::Null => None,
        };
        number.and_then(|number| number.try_into().ok()).ok_or_else(|| value.is_not(wanted))
    }
}

impl<'a, F: Fn(usize) -> Value<'a>> Fields for Cursor<'a, F> {
    fn u64(&mut self) -> Result<u64, Invalid> {
        self.integer("a whole number from 0 to 18446744073709551615")
    }

    fn i64(&mut self) -> Result<i64, Invalid> {
        self.integer("a whole number that fits 64 bits with a sign")
    }

    fn f64(&mut self) -> Result<f64, Invalid> {
        let value = self.take();
        let number = match value {
            Value::Float(number) => Some(number),
            Value::Integer(number) => Some(number as f64),
            Value::Text(text) => str::from_utf8(text).ok().and_then(|text| text.parse().ok()),
            Value::Null => None,
        };
        number.ok_or_else(|| value.is_not("a number"))
    }

    fn str(&mut self) -> Result<&str, Invalid> {
        match self.take() {
            Value::Text(text) => str::from_utf8(text).map_err(|_| Invalid::new("must be UTF-8")),
            other => Err(other.is_not("text")),
        }
    }
}

impl Value<'_> {
    #[cold]
    fn is_not(&self, wanted: &str) -> Invalid {
        Invalid(match self {
            Value::Text(text) => format!("must be {wanted}, not `{}`", excerpt(text)),
            Value::Integer(number) => format!("must be {wanted}, not {number}"),
            Value::Float(number) => format!("must be {wanted}, not the float {number:?}"),
            Value::Null => format!("must be {wanted}, not null"),
        })
    }
}

/// Like `str::parse`, without first checking the bytes for UTF-8.
#[inline]
fn whole_number(digits: &[u8]) -> Option<u64> {
    let add = |sum: u64, byte: &u8| {
        let digit = byte.is_ascii_digit().then(|| u64::from(byte - b'0'))?;
        sum.checked_mul(10)?.checked_add(digit)
    };
    digits.iter().try_fold(0, add).filter(|_| !digits.is_empty())
}

fn excerpt(text: &[u8]) -> String {
    let more = if text.len() > 60 { "…" } else { "" };
    format!("{}{more}", String::from_utf8_lossy(&text[..text.len().min(60)]))
}

/// For each of the job's columns, its position among those that the client sent.
fn positions<T: Row>(sent: &[&[u8]]) -> Result<Vec<usize>, Malformed> {
    let position = |name: &&str| sent.iter().position(|it| *it == name.as_bytes());
    let positions: Option<Vec<usize>> = T::COLUMNS.iter().map(position).collect();
    positions.filter(|positions| positions.len() == sent.len()).ok_or_else(|| {
        let (wanted, sent) = (T::COLUMNS.join(","), excerpt(&sent.join(&b',')));
        Malformed::new(format!("the header must name the columns `{wanted}`, not `{sent}`"))
    })
}
