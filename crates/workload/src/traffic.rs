//! The kinds of traffic that make up the two ordinary shapes. Rates are given at scale 1.

mod chains;
mod hot;
mod identity;
mod payments;
mod upheavals;

pub use upheavals::Upheaval;

use crate::accounts::Accounts;
use crate::dice::Dice;
use crate::window::{Traffic, Window};
use crate::{Recipe, Shape};

/// What a shape supplies, and what the traffic common to both ordinary shapes must know about it.
struct Base {
    windows: Vec<Window>,
    /// Residents `0..mainland` are those that may belong to the largest ring.
    mainland: u64,
    /// An account that is always in the largest ring.
    capital: u64,
    /// A bound on the number of newcomers that have appeared by the end of an epoch.
    newcomers: fn(Recipe, u64) -> u64,
}

pub(crate) fn ordinary(recipe: Recipe, accounts: Accounts) -> Traffic {
    let dice = Dice::new(recipe.seed);
    let Base { mut windows, mainland, capital, newcomers } = match recipe.shape {
        Shape::Payments => payments::base(recipe, accounts, dice.named("payments")),
        Shape::Identity => identity::base(recipe, accounts, dice.named("identity")),
        shape => unreachable!("{shape} is not ordinary"),
    };
    windows.extend(hot::windows(recipe, accounts, mainland, dice.named("hot")));
    windows.extend(upheavals::windows(recipe, accounts, capital, dice.named("upheavals")));
    Traffic { windows, newcomers: Box::new(move |epoch| newcomers(recipe, epoch)) }
}
