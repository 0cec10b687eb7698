//! Hashing of keys, which come from outside and may be chosen to collide.
//!
//! Saved state is laid out by this hash, so it must never change between builds or platforms,
//! which the usual fast hashers do not promise. It is keyed by a secret of the cluster.

use std::hash::{BuildHasher, Hash, Hasher};

use tidewater_progress::WorkerId;

/// A fast, keyed, stable hasher. It is its own [`BuildHasher`], for use in an operator's own maps.
#[derive(Clone, Copy, Debug)]
pub struct SecretHasher {
    state: u64,
    key: u64,
}

/// Says which worker a key belongs to. Every worker's router gives the same answer.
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

    /// The worker that [`Stream::exchange`](crate::Stream::exchange) sends `key` to.
    #[inline]
    pub fn worker_for<K: Hash + ?Sized>(&self, key: &K) -> WorkerId {
        let fraction = self.hasher.hash_one(key) >> 32;
        WorkerId(((fraction * u64::from(self.workers)) >> 32) as u32)
    }

    /// How many workers there are.
    pub fn workers(&self) -> u32 {
        self.workers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regular_keys_spread_evenly_under_any_secret() {
        for (secret, shift) in [(0, 0), (1, 8), (2, 32), (u64::MAX, 47)] {
            let (router, mut loads) = (Router::new(secret, 64), [0u32; 64]);
            (0..64_000u64).for_each(|key| loads[router.worker_for(&(key << shift)).index()] += 1);
            assert!(loads.iter().all(|load| (850..1150).contains(load)), "{loads:?}");
        }
    }
}
