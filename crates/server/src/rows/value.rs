//! One field of a row, in any format.

use std::cmp::Ordering;
use std::fmt;

use tidewater_ledger::Timestamp;

use super::moment::Moment;
use super::quoting::excerpt;
use super::row::Invalid;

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
    Time(Moment),
    /// No value.
    Null,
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
    /// An event's float of 32 bits, as the decimal that it is written as. Widened as a number, 0.7 would be less than 0.7.
    pub fn of_single(number: f32) -> Self {
        Self::Float(number.to_string().parse().unwrap_or(f64::NAN))
    }

    /// By their bytes. A whole number has only one spelling, so it may count as text.
    pub(super) fn compare_as_text(self, other: Value) -> Option<Ordering> {
        match (self, other) {
            (Value::Text(one), Value::Text(other)) => Some(one.cmp(other)),
            (Value::Integer(one), Value::Text(other)) => {
                Some(one.to_string().as_bytes().cmp(other))
            }
            (Value::Text(_), Value::Integer(_)) => {
                other.compare_as_text(self).map(Ordering::reverse)
            }
            _ => None,
        }
    }

    /// The truth value that it is, as a job reads it.
    #[inline]
    pub fn truth(self) -> Option<bool> {
        let is_any = |text: &[u8], of: [&str; 3]| {
            of.iter().any(|it| text.trim_ascii().eq_ignore_ascii_case(it.as_bytes()))
        };
        match self {
            Value::Integer(number @ (0 | 1)) => Some(number == 1),
            Value::Text(text) if is_any(text, ["true", "t", "1"]) => Some(true),
            Value::Text(text) if is_any(text, ["false", "f", "0"]) => Some(false),
            _ => None,
        }
    }

    /// The time that it is, as a job reads it.
    #[inline]
    pub fn time(self) -> Option<Timestamp> {
        let time = match self {
            Value::Time(time) => time.rounded_up(),
            Value::Text(text) => match text.trim_ascii() {
                text if text.eq_ignore_ascii_case(b"infinity") => Timestamp::LAST_WRITABLE,
                text if text.eq_ignore_ascii_case(b"-infinity") => Timestamp::FIRST_WRITABLE,
                // As BigQuery writes it.
                [time @ .., b' ', b'U', b'T', b'C'] => {
                    Timestamp::not_before(&format!("{}Z", str::from_utf8(time).ok()?))?
                }
                text => Timestamp::not_before(str::from_utf8(text).ok()?)?,
            },
            // A number could be seconds or milliseconds.
            Value::Integer(_) | Value::Float(_) | Value::Null => return None,
        };
        Some(time.clamp(Timestamp::FIRST_WRITABLE, Timestamp::LAST_WRITABLE))
    }

    #[cold]
    pub(super) fn is_not(&self, wanted: &str) -> Invalid {
        Invalid(match self {
            Value::Text(text) => format!("must be {wanted}, not `{}`", excerpt(text)),
            Value::Integer(number) => format!("must be {wanted}, not {number}"),
            Value::Float(number) => format!("must be {wanted}, not the float {number:?}"),
            Value::Time(time) => format!("must be {wanted}, not the time {time}"),
            Value::Null => format!("must be {wanted}, not null"),
        })
    }
}
