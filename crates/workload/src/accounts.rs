//! Accounts have dense numbers inside this crate, in order of age, and sparse ids outside it.
//!
//! ```text
//! founder, island's hub, the population ..., hot account, island's members ..., newcomers ...
//! ```
//!
//! The awkward shapes have no founder and no island, and use the numbers from 0 as they please.

use crate::rng::{Rng, mix};
use crate::{Recipe, Shape};

/// The account with the smallest id of all.
pub(crate) const FOUNDER: u64 = 0;
/// The account with the second smallest id: the centre of a ring that stands apart.
pub(crate) const ISLAND_HUB: u64 = 1;
const FIRST_RESIDENT: u64 = 2;

/// Which numbers play which role, and the id of each.
#[derive(Clone, Copy)]
pub(crate) struct Accounts {
    /// How many ordinary, lasting accounts there are.
    pub population: u64,
    /// How many accounts the island has besides its hub.
    pub islanders: u64,
    shape: Shape,
    salt: u64,
}

impl Accounts {
    pub fn new(recipe: &Recipe) -> Self {
        Self {
            population: (400e6 * recipe.scale) as u64,
            islanders: ((100e3 * recipe.scale) as u64).max(10),
            shape: recipe.shape,
            salt: Rng::new(recipe.seed).named("ids").roll(),
        }
    }

    pub fn resident(self, index: u64) -> u64 {
        FIRST_RESIDENT + index
    }

    pub fn hot(self) -> u64 {
        self.resident(self.population)
    }

    /// Member `index` of the island, where member 0 is its hub.
    pub fn islander(self, index: u64) -> u64 {
        if index == 0 { ISLAND_HUB } else { self.hot() + index }
    }

    /// An account that is opened during the run, used for a while, and never seen again.
    pub fn newcomer(self, index: u64) -> u64 {
        self.islander(self.islanders) + 1 + index
    }

    pub fn id(self, number: u64) -> u64 {
        let random = mix(number.wrapping_add(self.salt));
        match self.shape {
            // A time of opening above a few random bits, as in a Snowflake id.
            Shape::Payments | Shape::Ageing => ((1 << 38) + number) << 22 | random >> 42,
            // Half of the seeds have ids that count up.
            Shape::Ordinary if self.salt.is_multiple_of(2) => number + 1,
            Shape::Identity | Shape::IdentitySkewed | Shape::Ordinary
                if number < FIRST_RESIDENT =>
            {
                number + 1
            }
            Shape::CollidingIds => number.reverse_bits(),
            _ => random,
        }
    }
}
