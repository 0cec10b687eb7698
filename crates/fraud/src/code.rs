//! The number that stands for a text id in the rings: its *code*.
//!
//! The top four bits are the place of its kind, so a ring's smallest code is of the first kind that it
//! has. The rest begin as a hash of the text. Codes are stored, so none of this may change.

use std::ops::RangeInclusive;

use sha2::{Digest, Sha256};
use tidewater::{Router, WorkerId};

pub(crate) const LONGEST_ID: usize = 255;
const HASH_BITS: u32 = 60;

/// The place of an id's kind, or else what is wrong with the id.
pub fn kind_of_text(text: &str, kinds: &[String]) -> Result<usize, String> {
    if !(1..=LONGEST_ID).contains(&text.len()) {
        return Err(format!("must have 1 to {LONGEST_ID} bytes, not {}", text.len()));
    } else if kinds.is_empty() {
        return Ok(0);
    }
    place_of_kind(text.as_bytes(), kinds).ok_or_else(|| {
        format!("must be KIND:VALUE with one of the kinds `{}`, not `{text}`", kinds.join(","))
    })
}

/// No kind has a colon.
#[inline]
fn place_of_kind(text: &[u8], kinds: &[String]) -> Option<usize> {
    let is_of = |kind: &String| matches!(text.split_at_checked(kind.len()), Some((start, [b':', _, ..])) if start == kind.as_bytes());
    kinds.iter().position(is_of)
}

/// The code that an id gets, unless another id has taken it.
pub fn first_choice(text: &str, kinds: &[String]) -> Result<u64, String> {
    kind_of_text(text, kinds).map(|_| first_choice_of_checked(text.as_bytes(), kinds))
}

/// The same, for what is known to be an id.
pub fn first_choice_of_checked(text: &[u8], kinds: &[String]) -> u64 {
    let hash = Sha256::digest(text).first_chunk().copied().expect("it has 32 bytes");
    let kind = place_of_kind(text, kinds).unwrap_or(0) as u64;
    kind << HASH_BITS | u64::from_be_bytes(hash) >> (64 - HASH_BITS)
}

/// What all of an id's choices share. It decides their kind and their registrar.
pub fn neighbourhood(code: u64) -> u64 {
    code >> 32
}

/// The code to try after one that is taken.
pub fn next_choice(code: u64) -> u64 {
    neighbourhood(code) << 32 | u64::from((code as u32).wrapping_add(1))
}

/// The worker that knows which id has a code.
pub fn registrar(router: &Router, code: &u64) -> WorkerId {
    router.worker_for(&neighbourhood(*code))
}

pub fn kind_of(code: u64) -> usize {
    (code >> HASH_BITS) as usize
}

pub fn codes_of_kind(kind: usize) -> RangeInclusive<u64> {
    let first = (kind as u64) << HASH_BITS;
    first..=first | (u64::MAX >> (64 - HASH_BITS))
}
