//! Randomness that is a pure function of its seed, and the same on every machine.
//!
//! Producers on different machines must agree with each other and with the oracle to the last
//! bit, so this crate takes powers and sines from `libm`, never from the platform.

/// SplitMix64's step: a bijection that scatters its input. The digest is defined in terms of it.
pub(crate) fn mix(mut x: u64) -> u64 {
    x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// A sequence of random draws.
#[derive(Clone, Copy)]
pub(crate) struct Rng(u64);

impl Rng {
    pub fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    /// An independent generator for one purpose.
    pub fn named(self, purpose: &str) -> Self {
        purpose.bytes().fold(self, |rng, byte| rng.numbered(byte.into()))
    }

    /// An independent generator for one item among many.
    pub fn numbered(self, item: i64) -> Self {
        Self(mix(self.0 ^ item as u64))
    }

    pub fn roll(&mut self) -> u64 {
        self.0 = mix(self.0);
        self.0
    }

    /// Uniform in `0..limit`.
    pub fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.roll()) * u128::from(limit)) >> 64) as u64
    }

    /// Uniform in `0.0..1.0`.
    pub fn fraction(&mut self) -> f64 {
        (self.roll() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Uniform in `low..high`.
    pub fn even(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.fraction()
    }

    /// In `low..high`, and as likely to be of one power of ten as of another.
    pub fn wide(&mut self, low: f64, high: f64) -> f64 {
        low * libm::pow(high / low, self.fraction())
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    /// In `0..limit`, and mostly near 0. Members that pick their parents so grow a tree with hubs.
    pub fn early(&mut self, limit: u64) -> u64 {
        let fraction = self.fraction();
        (fraction * fraction * fraction * limit as f64) as u64
    }

    /// In `0..limit`, by Zipf's law: a number's chance is in inverse proportion to its rank.
    pub fn zipf(&mut self, limit: u64) -> u64 {
        (libm::pow(limit as f64 + 1.0, self.fraction()) as u64).min(limit) - 1
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in 1..items.len() {
            items.swap(last, self.below(last as u64 + 1) as usize);
        }
    }

    /// Where `item` lands in a random ordering of `0..count`, without storing the ordering.
    pub fn permute(self, mut item: u64, count: u64) -> u64 {
        let mask = count.next_power_of_two() - 1;
        let shift = mask.count_ones() / 2 + 1;
        // Each round is a bijection on the enclosing power of two, so repeating them from inside
        // `0..count` comes back into it, at a place that no other item reaches first.
        loop {
            for round in [0, 21, 42] {
                item = (item ^ (self.0 >> round)).wrapping_mul(0xBF58_476D_1CE4_E5B9) & mask;
                item ^= item >> shift;
            }
            if item < count {
                return item;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permutation_reaches_every_place_once() {
        for count in [1, 2, 3, 64, 1000, 4097] {
            let mut places: Vec<_> = (0..count).map(|i| Rng::new(5).permute(i, count)).collect();
            places.sort_unstable();
            assert!(places.into_iter().eq(0..count));
        }
    }
}
