//! The high bits of a version.

use serde::{Deserialize, Serialize};

/// The low bits of a version, which hold the count.
pub const COUNT_BITS: u32 = 44;
/// How many logs are remembered, and how many snapshots.
const REMEMBERED: usize = 32;

/// JSON holds it as text, since it can exceed 64 bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position(pub u128);

impl Position {
    pub fn plus(self, places: u128) -> Self {
        Self(self.0.saturating_add(places))
    }

    /// Where a `version` stands.
    pub fn of(version: u128) -> Self {
        Self(version >> COUNT_BITS)
    }

    /// The lowest that stands here.
    pub fn version(self) -> u128 {
        self.0 << COUNT_BITS
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.0.to_string()
    }
}

impl TryFrom<String> for Position {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

/// Returns the one that is forgotten in its place.
pub fn remember<T>(recent: &mut Vec<T>, newest: T) -> Option<T> {
    recent.push(newest);
    (recent.len() > REMEMBERED).then(|| recent.remove(0))
}
