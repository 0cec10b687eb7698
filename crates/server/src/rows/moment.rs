//! A time with all the precision that a file or a condition gives it.

use std::fmt;

use tidewater_ledger::Timestamp;

/// Nanoseconds since 1970 began, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub i128);

const MILLISECOND: i128 = 1_000_000;

impl Moment {
    /// The first millisecond that is not before it, which is what a job is given.
    pub fn rounded_up(self) -> Timestamp {
        Timestamp::rounded_up(self.0)
    }

    /// Reads a time as SQL does: a date, and perhaps a time of day, its seconds and a zone. With no zone it is in UTC.
    pub fn of(text: &str) -> Option<Self> {
        // Most cells are in full, and need no copy.
        let is_full = text.as_bytes().get(16) == Some(&b':') && text.as_bytes()[4] == b'-';
        is_full
            .then(|| Self::of_full(text))
            .flatten()
            .or_else(|| Self::of_full(&Self::in_full(text)?))
    }

    fn of_full(text: &str) -> Option<Self> {
        let rounded = Self::from(Timestamp::not_before(text)?).0;
        let fraction =
            text.split_once('.').map_or("", |it| it.1).bytes().take_while(u8::is_ascii_digit);
        let digits = fraction.chain([b'0'; 9]).take(9).skip(3);
        let beyond = digits.fold(0, |sum, it| sum * 10 + i64::from(it - b'0'));
        Some(Self(if beyond > 0 { rounded - MILLISECOND + i128::from(beyond) } else { rounded }))
    }

    /// The same time in RFC 3339.
    fn in_full(text: &str) -> Option<String> {
        let (date, rest) = text.split_once(['T', 't', ' ']).unwrap_or((text, "0:0"));
        let (year, month_and_day) = date.split_once('-').filter(|it| it.0.len() == 4)?;
        let (month, day) = month_and_day.split_once('-')?;
        let (clock, zone) = split_before(rest.trim_start(), |it| !it.is_ascii_digit() && it != ':');
        let (fraction, zone) = match zone.strip_prefix('.') {
            Some(rest) => split_before(rest, |it| !it.is_ascii_digit()),
            None => ("", zone),
        };
        let (hour, rest) = clock.split_once(':')?;
        let (minute, second) =
            rest.split_once(':').or(fraction.is_empty().then_some((rest, "0")))?;
        if [month, day, hour, minute, second].contains(&"") {
            return None;
        }
        let zone = Some(zone.trim_start()).filter(|it| !["", "UTC"].contains(it)).unwrap_or("Z");
        Some(format!(
            "{year}-{month:0>2}-{day:0>2}T{hour:0>2}:{minute:0>2}:{second:0>2}.{fraction}0{zone}"
        ))
    }
}

fn split_before(text: &str, is_first: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(is_first).unwrap_or(text.len()))
}

impl From<Timestamp> for Moment {
    fn from(time: Timestamp) -> Self {
        Self(i128::from(time.0) * MILLISECOND)
    }
}

impl fmt::Display for Moment {
    /// As a job is given it.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rounded_up().fmt(f)
    }
}
