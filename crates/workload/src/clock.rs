//! How much traffic has passed by the end of an epoch.
//!
//! Each clock is a closed formula that never runs backwards, so no epoch needs the ones before it.
//! Its unit is one average second's worth of its traffic.

use std::f64::consts::TAU;

use crate::rng::Rng;
use crate::{Hot, Recipe};

/// The hot account's share of the changes in a quiet epoch.
pub(crate) const QUIET_SHARE: f64 = 0.01;
const SURGE_SHARE: f64 = 0.10;
const SURGE_PERIOD: u64 = 100;
/// The epochs in each period during which the hot account surges.
const SURGE: std::ops::Range<u64> = 15..25;

/// The slow swells in traffic: each one's period in epochs, and its height as a share of the mean.
const SWELLS: [(f64, f64); 2] = [(67.0, 0.10), (11.3, 0.06)];
/// The most by which one epoch differs from the swell, as a share of the mean.
const JITTER: f64 = 0.09;

#[derive(Clone, Copy)]
pub(crate) enum Clock {
    /// Ordinary traffic: up to a quarter above or below its mean, less what the hot account takes.
    Uneven(Recipe),
    /// The hot account's traffic.
    Hot(Recipe),
    /// Exactly one unit an epoch, reading 0 at the given epoch.
    Steady { zero: u64 },
}

impl Clock {
    pub fn at(&self, epoch: u64) -> f64 {
        match self {
            Self::Uneven(recipe) => {
                let all = epoch as f64 + wobble(recipe.seed, epoch);
                recipe.rate * (all - taken_by_hot(recipe.hot, epoch)) / (1.0 - QUIET_SHARE)
            }
            Self::Hot(recipe) => recipe.rate * taken_by_hot(recipe.hot, epoch) / QUIET_SHARE,
            Self::Steady { zero } => epoch as f64 - *zero as f64,
        }
    }
}

/// How far ahead of its mean all traffic is.
fn wobble(seed: u64, epoch: u64) -> f64 {
    let mut rng = Rng::new(seed).named("wobble");
    let swells = SWELLS.map(|(period, height)| {
        height * period / TAU * libm::sin(TAU * (epoch as f64 / period + rng.fraction()))
    });
    swells.iter().sum::<f64>() + JITTER * rng.numbered(epoch as i64).fraction()
}

/// The sum of the hot account's shares of epochs `1..=epoch`.
fn taken_by_hot(hot: Hot, epoch: u64) -> f64 {
    match hot {
        Hot::None => 0.0,
        Hot::Fixed(share) => share * epoch as f64,
        Hot::Varying => {
            let this_period =
                (epoch % SURGE_PERIOD + 1).clamp(SURGE.start, SURGE.end) - SURGE.start;
            let surges = epoch / SURGE_PERIOD * (SURGE.end - SURGE.start) + this_period;
            QUIET_SHARE * epoch as f64 + (SURGE_SHARE - QUIET_SHARE) * surges as f64
        }
    }
}
