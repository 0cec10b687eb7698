//! One account with five million links into the largest ring.

use std::ops::Range;

use crate::accounts::Accounts;
use crate::clock::{Clock, QUIET_SHARE};
use crate::rng::Rng;
use crate::window::{Window, cohorts};
use crate::{Hot, Recipe};

const LINKS: f64 = 5e6;
const ADDS_A_SECOND: f64 = 1e6 * QUIET_SHARE;
const LONGEST_LIFE: f64 = 5400.0;

pub(super) fn windows(
    recipe: Recipe,
    accounts: Accounts,
    partners: Range<u64>,
    rng: Rng,
) -> Vec<Window> {
    if recipe.hot == Hot::None {
        return Vec::new();
    }
    let (first, count) = (partners.start, partners.end - partners.start);
    // Random partners sometimes coincide, so it takes more draws than that to have so many links.
    let among = count as f64 / recipe.scale;
    let links = (LINKS * recipe.hot_size).min(among / 2.0);
    let draws = -among * libm::log(1.0 - links / among);
    let window = |(cohort, index)| {
        let rng = rng.numbered(index);
        Window::new(Clock::Hot(recipe), cohort, move |item, emit| {
            emit(accounts.resident(first + rng.numbered(item).below(count)), accounts.hot());
        })
    };
    let longest = LONGEST_LIFE * recipe.hot_size;
    let cohorts = cohorts(ADDS_A_SECOND * recipe.scale, draws / ADDS_A_SECOND, longest);
    cohorts.into_iter().zip(0..).map(window).collect()
}
