//! Seeded randomness. Each part of a run has a stream of its own, so that a change to the shipping
//! code, which moves every packet, leaves a seed's settings and most of its faults as they were.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use fastrand::Rng;

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// SplitMix64's step.
pub fn mix(mut x: u64) -> u64 {
    x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

pub struct Random(Rng);

impl Random {
    pub fn new(seed: u64, purpose: &str) -> Random {
        Random(Rng::with_seed(purpose.bytes().fold(seed, |hash, byte| mix(hash ^ u64::from(byte)))))
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.u32(..count) == 0
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.f64() < probability
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())].clone()
    }

    /// Any time up to `most`, all equally likely.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=most.as_nanos() as u64))
    }

    /// A time between the two, with each order of magnitude equally likely.
    pub fn spread(&mut self, least: Duration, most: Duration) -> Duration {
        // In integers, since `powf` may round differently from one platform to the next.
        let doublings = (most.as_nanos() / least.as_nanos()).ilog2();
        let floor = least * (1 << self.u32(..=doublings));
        floor + self.up_to(floor.min(most - floor))
    }
}

impl Deref for Random {
    type Target = Rng;

    fn deref(&self) -> &Rng {
        &self.0
    }
}

impl DerefMut for Random {
    fn deref_mut(&mut self) -> &mut Rng {
        &mut self.0
    }
}
