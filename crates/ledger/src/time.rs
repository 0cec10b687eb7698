//! Times of day. Only the times at which epochs close depend on them, and no timeout does.

use std::fmt;
use std::ops::Add;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::{DateTime, FixedOffset, SecondsFormat, Utc};

/// Milliseconds since 1970 began, in UTC. As text it is RFC 3339.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Timestamp(pub i64);

/// The time that a request to close an epoch asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum CloseAt {
    /// That of the nodes' clocks. This ends a replay of history.
    Now = 0,
    /// This one, to replay history.
    Time(Timestamp) = 1,
}

/// The times that a leap of the clocks has skipped, and that would be yet to come without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Skipped {
    /// This time has surely come.
    pub after: Timestamp,
    /// The last of them. It is never after the close of the epoch that they are given for.
    pub through: Timestamp,
}

/// Why an epoch will not close at the time that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeObjection {
    /// The epoch before closed at this later time.
    #[error("`at` is before {0}, when the last epoch closed; times cannot go back")]
    BeforeLast(Timestamp),
    /// The nodes' clocks have reached only this time.
    #[error("`at` is over a minute ahead of the cluster's clocks, which read {0}")]
    AheadOfClocks(Timestamp),
    /// The epoch has closed already, at this time.
    #[error("this epoch has already closed, at {0}")]
    ClosedAtAnother(Timestamp),
    /// An earlier vote has asked for this.
    #[error("this epoch is to close with `at={0}`; give every part the same time")]
    PartsDisagree(CloseAt),
    /// The last epoch was given a time, and this one was not.
    #[error(
        "the last epoch was closed with `at`, so the cluster is replaying history; give this one a \
         time too, or close it with `at=now` to go on in the present"
    )]
    Replaying,
    /// The job has memory for what expires only up to this time.
    #[error(
        "memory is too full for all that would lapse by `at`; close an epoch at {0} or earlier, \
         and wait for its announcement"
    )]
    BeyondLimit(Timestamp),
    /// No leader has logged a time yet.
    #[error("the nodes have yet to compare their clocks; send it again")]
    NoClock,
    /// The time that they give may be wrong.
    #[error(transparent)]
    Doubted(ClockDoubt),
}

/// Why the leader doubts the time that a majority's clocks give. No epoch closes by that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClockDoubt {
    /// It is well beyond this, which it would be if the clocks had run steadily.
    #[error(
        "no epoch closes, since most nodes' clocks have leapt ahead of {0}; set them back, or, if they \
         are right, wait or close the open epoch with `at=now`"
    )]
    Leapt(Timestamp) = 0,
    /// It is well before this, and the clocks differ.
    #[error(
        "no epoch closes, since a clock that the majority needs is slow, and the time is at least \
         {0}; set the nodes' clocks, or bring back a node that is down"
    )]
    Behind(Timestamp) = 1,
    /// It would be this, had clocks not been set back a short while ago.
    #[error(
        "no epoch closes, since clocks that the majority needs have been set back from {0}; set them \
         right, or, if they are, wait or close the open epoch with `at=now`"
    )]
    SetBack(Timestamp) = 2,
}

impl ClockDoubt {
    /// The time that the leader had expected instead.
    pub(crate) fn expected(self) -> Timestamp {
        let (Self::Leapt(time) | Self::Behind(time) | Self::SetBack(time)) = self;
        time
    }
}

/// What a node knows of the time, for its next run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockMemory {
    /// The last entry that it has applied, and the time that it expected then.
    pub as_of: (u64, Timestamp),
    /// What each of its clocks would have read when the monotonic one read zero.
    pub times: [Option<Timestamp>; 3],
}

impl Timestamp {
    /// The first that RFC 3339 can write: the start of the year 0.
    pub const FIRST_WRITABLE: Self = Self(-62_167_219_200_000);
    /// The last, at the end of the year 9999.
    pub const LAST_WRITABLE: Self = Self(253_402_300_799_999);

    /// How much later than `other` it is, or zero if it is not.
    pub(crate) fn since(self, other: Self) -> Duration {
        Duration::from_millis(self.max(other).0.abs_diff(other.0))
    }

    /// The first that is not before so many nanoseconds into 1970.
    pub fn rounded_up(nanoseconds: i128) -> Self {
        let milliseconds = (nanoseconds + 999_999).div_euclid(1_000_000);
        Self(milliseconds.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    /// The first that is not before the time in `text`, if that is one.
    pub fn not_before(text: &str) -> Option<Self> {
        let time = parse(text)?;
        let fraction = i128::from(time.timestamp_subsec_nanos());
        Some(Self::rounded_up(i128::from(time.timestamp()) * 1_000_000_000 + fraction))
    }
}

/// Reads RFC 3339 with a `T` or a space. The zone may lack its colon or minutes, and with none the time is in UTC.
fn parse(text: &str) -> Option<DateTime<FixedOffset>> {
    let with = |ending| DateTime::parse_from_rfc3339(&[text, ending].concat()).ok();
    let completed = || ["Z", ":00"].into_iter().find_map(with);
    DateTime::parse_from_rfc3339(text).ok().or_else(completed).or_else(|| {
        let (start, minutes) = text.split_at_checked(text.len().checked_sub(2)?)?;
        DateTime::parse_from_rfc3339(&format!("{start}:{minutes}")).ok()
    })
}

impl serde::Serialize for Timestamp {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add_unsigned(span.as_millis() as u64))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(DateTime::<Utc>::from(time).timestamp_millis())
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = DateTime::from_timestamp_millis(self.0).unwrap_or(DateTime::<Utc>::MAX_UTC);
        formatter.write_str(&time.to_rfc3339_opts(SecondsFormat::Millis, true))
    }
}

impl fmt::Display for CloseAt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Now => formatter.write_str("now"),
            Self::Time(time) => time.fmt(formatter),
        }
    }
}

/// Reads `now`, or RFC 3339 with a `T` or a space. A time with no zone is in UTC.
impl FromStr for Timestamp {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let time = parse(text).map(|time| Self(time.timestamp_millis()));
        time.ok_or_else(|| format!("`{text}` is not a time like 2026-03-01T12:00:00Z"))
    }
}

impl FromStr for CloseAt {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse().ok() {
            Some(time) => Ok(Self::Time(time)),
            None if text == "now" => Ok(Self::Now),
            None => Err(format!("`{text}` is neither `now` nor a time like 2026-03-01T12:00:00Z")),
        }
    }
}
