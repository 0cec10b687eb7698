//! One producer's share of a workload.

use std::{fmt, ops::Range, str::FromStr};

/// Share `index` of `count`, written `I/K` with `I` counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u64,
    count: u64,
}

/// Text that does not name a part.
#[derive(Debug, thiserror::Error)]
#[error("write a part as I/K, with I from 0 to K-1, such as 0/4")]
pub struct BadPart;

impl Part {
    /// Everything.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Share `index` of `count`.
    pub fn new(index: u32, count: u32) -> Result<Self, BadPart> {
        if index < count {
            Ok(Self { index: index.into(), count: count.into() })
        } else {
            Err(BadPart)
        }
    }

    /// Which share this is, from 0.
    pub fn index(self) -> u64 {
        self.index
    }

    /// How many shares there are.
    pub fn count(self) -> u64 {
        self.count
    }

    /// Cuts this part into smaller ones that together hold exactly what it holds.
    pub fn split(self, pieces: u64) -> impl Iterator<Item = Self> {
        let count = self.count * pieces;
        (self.index * pieces..(self.index + 1) * pieces).map(move |index| Self { index, count })
    }

    /// This part's share of `items`. Odd items go to different parts for different `rounding`s.
    pub(crate) fn of(self, items: Range<i64>, rounding: u16) -> Range<i64> {
        let length = ((items.end - items.start) as u128) << 16;
        let edge = |index| {
            let exact = length * u128::from(index) / u128::from(self.count);
            items.start + ((exact + u128::from(rounding)) >> 16) as i64
        };
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = BadPart;

    fn from_str(text: &str) -> Result<Self, BadPart> {
        let (index, count) = text.split_once('/').ok_or(BadPart)?;
        Self::new(index.parse().map_err(|_| BadPart)?, count.parse().map_err(|_| BadPart)?)
    }
}

impl fmt::Display for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}
