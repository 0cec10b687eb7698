//! Hashing of keys, which come from outside and may be chosen to collide.
//!
//! A key's worker and a row's digest outlive the build that computed them, so they must never
//! change. `std::hash::Hash` does not promise that. They therefore use the *stable hash*, which
//! depends only on a value's borsh encoding and on a 64-bit secret:
//!
//! ```text
//! fold(a, b) = the high 64 bits of the product a * b, XOR its low 64 bits
//! state      = fold(fold(secret ^ R2, R3), R5)          Rn is the fraction of the square root of n
//! key        = fold(state ^ R3, R2) | 1 | 1 << 63
//! state      = fold(state ^ word, key)                  for each word of the encoding, in order
//! hash       = fold(state, R5)
//! worker     = ((hash >> 32) * workers) >> 32
//! ```
//!
//! Words are eight bytes, little-endian, and the last is padded with zeros. The length need not be
//! hashed, because no encoding is a prefix of another of the same type. To change any of this is to
//! change the disk format and the wire format.

use std::hash::{BuildHasher, Hasher};
use std::io;

use borsh::BorshSerialize;
use tidewater_progress::WorkerId;

/// A fast, keyed hasher. It is its own [`BuildHasher`], for use in an operator's own maps. What it
/// makes of a `Hash` may differ between builds, so save only its [`stable_hash`](Self::stable_hash).
#[derive(Clone, Copy, Debug)]
pub struct SecretHasher {
    state: u64,
    key: u64,
}

/// Says which worker a key belongs to. Every worker's router gives the same answer, in every build.
#[derive(Clone, Copy, Debug)]
pub struct Router {
    hasher: SecretHasher,
    workers: u32,
}

/// Multiplies, and folds the high half of the product onto the low.
#[inline]
fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    (product >> 64) as u64 ^ product as u64
}

/// The fractional digits of the square roots of 2, 3 and 5.
const ROOTS: [u64; 3] = [0x6a09_e667_f3bc_c909, 0xbb67_ae85_84ca_a73b, 0x3c6e_f372_fe94_f82b];

impl SecretHasher {
    /// Hashers with different purposes are unrelated, even under one secret.
    pub(crate) fn new(secret: u64, purpose: u64) -> Self {
        let state = fold(fold(secret ^ ROOTS[0], ROOTS[1]) ^ purpose, ROOTS[2]);
        Self { state, key: fold(state ^ ROOTS[1], ROOTS[0]) | 1 | 1 << 63 }
    }

    /// An unrelated hasher for each `salt`.
    pub(crate) fn salted(&self, salt: &impl BorshSerialize) -> Self {
        Self::new(self.stable_hash(salt), 0)
    }

    /// A hash of the encoding of `value`, which is the same in every build and on every platform.
    #[inline]
    pub fn stable_hash<T: BorshSerialize + ?Sized>(&self, value: &T) -> u64 {
        let mut words = Words { hasher: *self, pending: 0, pending_bits: 0 };
        value.serialize(&mut words).expect("a key must be serialisable: NaN, for one, is not");
        if words.pending_bits > 0 {
            words.hasher.write_u64(words.pending);
        }
        words.hasher.finish()
    }
}

/// Hashes bytes a word at a time, however they are split between writes. For a key of fixed size
/// the compiler works the splitting out, and only the multiplications are left.
struct Words {
    hasher: SecretHasher,
    /// The start of a word that is not yet full.
    pending: u64,
    pending_bits: u32,
}

impl Words {
    /// Takes up to eight bytes.
    #[inline]
    fn push(&mut self, bytes: &[u8]) {
        let mut word = [0; 8];
        word[..bytes.len()].copy_from_slice(bytes);
        let (word, room) = (u64::from_le_bytes(word), 64 - self.pending_bits);
        self.pending |= word << self.pending_bits;
        self.pending_bits += 8 * bytes.len() as u32;
        if self.pending_bits >= 64 {
            self.hasher.write_u64(self.pending);
            self.pending = word.unbounded_shr(room);
            self.pending_bits -= 64;
        }
    }
}

impl io::Write for Words {
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (words, rest) = bytes.as_chunks::<8>();
        words.iter().for_each(|word| self.push(word));
        self.push(rest);
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Hasher for SecretHasher {
    #[inline]
    fn write_u64(&mut self, word: u64) {
        self.state = fold(self.state ^ word, self.key);
    }

    #[inline]
    fn write_u32(&mut self, word: u32) {
        self.write_u64(word.into());
    }

    #[inline]
    fn write_u8(&mut self, word: u8) {
        self.write_u64(word.into());
    }

    #[inline]
    fn write_usize(&mut self, word: usize) {
        self.write_u64(word as u64);
    }

    fn write(&mut self, bytes: &[u8]) {
        self.write_usize(bytes.len());
        for piece in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..piece.len()].copy_from_slice(piece);
            self.write_u64(u64::from_le_bytes(word));
        }
    }

    #[inline]
    fn finish(&self) -> u64 {
        fold(self.state, ROOTS[2])
    }
}

impl BuildHasher for SecretHasher {
    type Hasher = Self;

    #[inline]
    fn build_hasher(&self) -> Self {
        *self
    }
}

impl Router {
    /// The router of a cluster with this `secret` and this many workers.
    pub fn new(secret: u64, workers: u32) -> Self {
        Self { hasher: SecretHasher::new(secret, 0), workers }
    }

    /// The worker that [`Stream::exchange`](crate::Stream::exchange) sends `key` to. It depends only
    /// on the key's encoding, so equal keys must encode alike, as derived implementations do.
    #[inline]
    pub fn worker_for<K: BorshSerialize + ?Sized>(&self, key: &K) -> WorkerId {
        let fraction = self.hasher.stable_hash(key) >> 32;
        WorkerId(((fraction * u64::from(self.workers)) >> 32) as u32)
    }

    /// How many workers there are.
    pub fn workers(&self) -> u32 {
        self.workers
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// These values were computed from the module's formulas by a separate program. If this test
    /// fails, existing checkpoints have their keys on the wrong workers: do not update the values.
    #[test]
    fn hashes_and_workers_never_change() {
        fn place(key: &(impl BorshSerialize + ?Sized)) -> (u64, u32) {
            let router = Router::new(0x7469_6465_7761_7465, 512);
            (router.hasher.stable_hash(key), router.worker_for(key).0)
        }
        assert_eq!(place(&()), (0xec71_d7c1_c89f_7f3f, 472));
        assert_eq!(place(&-2i16), (0x3619_2eab_1ea7_837a, 108));
        assert_eq!(place(&1u64), (0x9c42_ea89_714f_40be, 312));
        assert_eq!(place(&u64::MAX), (0x9b96_36de_ebf3_0f64, 311));
        assert_eq!(place("account 12345"), (0x1ddb_0042_7a17_2b85, 59));
        assert_eq!(place(&(1u8, 2u64, Some(3u32))), (0xcc3b_bae4_fcbc_5592, 408));
        assert_eq!(crate::digest_of_change(&(1u64, 2u8), -3), 0x7d17_41d3_428f_8a25);
    }

    proptest! {
        #[test]
        fn the_stable_hash_is_of_the_encoding_however_that_is_written(
            value: (u8, Vec<(u16, u64)>, String, Option<u128>),
        ) {
            let mut model = SecretHasher::new(1, 0);
            for word in borsh::to_vec(&value).unwrap().chunks(8) {
                model.write_u64(word.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
            }
            prop_assert_eq!(SecretHasher::new(1, 0).stable_hash(&value), model.finish());
        }
    }

    #[test]
    fn regular_keys_spread_evenly_under_any_secret() {
        for (secret, shift) in [(0, 0), (1, 8), (2, 32), (u64::MAX, 47)] {
            let (router, mut loads) = (Router::new(secret, 64), [0u32; 64]);
            (0..64_000u64).for_each(|key| loads[router.worker_for(&(key << shift)).index()] += 1);
            assert!(loads.iter().all(|load| (850..1150).contains(load)), "{loads:?}");
        }
    }
}
