//! The hash that stands for something which a client chose. XXH3 would not do, even at 128 bits,
//! since its collisions are easy to craft.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

/// The first half of the SHA-256 of `value`'s encoding.
pub(crate) fn strong_hash(value: &impl BorshSerialize) -> u128 {
    let hash = Sha256::digest(borsh::to_vec(value).expect("a vector accepts every write"));
    u128::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}
