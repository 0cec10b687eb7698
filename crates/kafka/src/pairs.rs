//! Inputs whose rows are about a pair of accounts, and whose order matters because one clears the others.

use std::borrow::Cow;

use siphasher::sip::SipHasher13;

pub const UNLINKS: &str = "unlinks";
/// The inputs whose earlier rows an unlink clears.
pub const CLEARED: [&str; 2] = ["links", "sightings"];

/// Whether rows of these two inputs do not commute.
pub fn are_opposed(one: &str, other: &str) -> bool {
    one == UNLINKS && CLEARED.contains(&other) || other == UNLINKS && CLEARED.contains(&one)
}

/// The same for a pair in either direction and in any spelling. Two pairs may share one, which only makes
/// a row wait.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Pair(u64);

impl Pair {
    pub fn of(row: &[Cow<str>]) -> Self {
        let hash = |id: &Cow<str>| {
            SipHasher13::new().hash(id.trim().trim_start_matches(['+', '-', '0']).as_bytes())
        };
        Self(row.iter().take(2).map(hash).fold(0, u64::wrapping_add))
    }
}
