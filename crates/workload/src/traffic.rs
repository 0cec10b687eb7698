//! The kinds of traffic that make up the two shapes. Rates are given at scale 1.

mod chains;
mod hot;
mod identity;
mod payments;
mod upheavals;

pub use upheavals::Upheaval;

use crate::accounts::Accounts;
use crate::dice::Dice;
use crate::window::Window;
use crate::{Recipe, Shape};

/// What a shape supplies, and what the traffic common to both shapes must know about it.
struct Base {
    windows: Vec<Window>,
    /// Residents `0..mainland` are those that may belong to the largest ring.
    mainland: u64,
    /// An account that is always in the largest ring.
    capital: u64,
}

pub(crate) fn windows(recipe: Recipe, accounts: Accounts) -> Vec<Window> {
    let dice = Dice::new(recipe.seed);
    let Base { mut windows, mainland, capital } = match recipe.shape {
        Shape::Payments => payments::base(recipe, accounts, dice.named("payments")),
        Shape::Identity => identity::base(recipe, accounts, dice.named("identity")),
    };
    windows.extend(hot::windows(recipe, accounts, mainland, dice.named("hot")));
    windows.extend(upheavals::windows(recipe, accounts, capital, dice.named("upheavals")));
    windows
}

/// A bound on the number of newcomers that have appeared by the end of `epoch`.
pub(crate) fn newcomers(recipe: Recipe, epoch: u64) -> u64 {
    match recipe.shape {
        Shape::Payments => payments::newcomers(recipe, epoch),
        Shape::Identity => chains::newcomers(recipe, epoch),
    }
}
