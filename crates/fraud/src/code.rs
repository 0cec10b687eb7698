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
    let kind = text.split_once(':').filter(|(_, value)| !value.is_empty()).map(|it| it.0);
    kinds.iter().position(|it| Some(it.as_str()) == kind).ok_or_else(|| {
        format!("must be KIND:VALUE with one of the kinds `{}`, not `{text}`", kinds.join(","))
    })
}

/// The code that an id gets, unless another id has taken it.
pub fn first_choice(text: &str, kinds: &[String]) -> Result<u64, String> {
    let hash = Sha256::digest(text).first_chunk().copied().expect("it has 32 bytes");
    let kind = kind_of_text(text, kinds)? as u64;
    Ok(kind << HASH_BITS | u64::from_be_bytes(hash) >> (64 - HASH_BITS))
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
