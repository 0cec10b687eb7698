//! The kinds of traffic that make up the ordinary shapes. Rates are given at scale 1.

mod base;
mod chains;
mod drawn;
mod hot;
mod identity;
mod payments;
mod upheavals;

pub use upheavals::Upheaval;

use self::base::Base;
use crate::accounts::Accounts;
use crate::rng::Rng;
use crate::window::Traffic;
use crate::{Recipe, Shape};

pub(crate) fn ordinary(recipe: Recipe, accounts: Accounts) -> Traffic {
    let rng = Rng::new(recipe.seed);
    let Base { mut windows, partners, capital, newcomers } = match recipe.shape {
        Shape::Payments => payments::base(recipe, accounts, rng.named("payments")),
        Shape::Identity | Shape::IdentitySkewed => {
            identity::base(recipe, accounts, rng.named("identity"))
        }
        Shape::Ordinary => drawn::base(recipe, accounts, rng.named("drawn")),
        shape => unreachable!("{shape} is not ordinary"),
    };
    windows.extend(hot::windows(recipe, accounts, partners, rng.named("hot")));
    windows.extend(upheavals::windows(recipe, accounts, capital, rng.named("upheavals")));
    Traffic { windows, newcomers: Box::new(move |epoch| newcomers(recipe, epoch)) }
}
