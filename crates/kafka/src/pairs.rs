//! Inputs whose rows are about a pair of accounts, and whose order matters because one clears the others.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub const UNLINKS: &str = "unlinks";
/// The inputs whose earlier rows an unlink clears.
pub const CLEARED: [&str; 2] = ["links", "sightings"];

/// Whether rows of these two inputs do not commute.
pub fn are_opposed(one: &str, other: &str) -> bool {
    one == UNLINKS && CLEARED.contains(&other) || other == UNLINKS && CLEARED.contains(&one)
}

/// The same for a pair in either direction.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pair(u64);

impl Pair {
    /// Ids that `are_numbers` have several spellings.
    pub fn of(row: &[Cow<str>], are_numbers: bool) -> Self {
        let hash = |id: &Cow<str>| {
            let id = if are_numbers { id.trim().trim_start_matches(['+', '-', '0']) } else { id };
            SipHasher13::new().hash(id.as_bytes())
        };
        Self(row.iter().take(2).map(hash).fold(0, u64::wrapping_add))
    }
}
