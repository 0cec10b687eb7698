//! Single changes that rename the largest ring. One comes every 20 epochs, so they count in p99.

use serde::{Deserialize, Serialize};

use crate::accounts::{Accounts, FOUNDER};
use crate::clock::Clock;
use crate::rng::Rng;
use crate::window::{Cohort, Window};
use crate::{Hot, Recipe};

const PERIOD: u64 = 80;
const STAY: u64 = 20;
const SMALLEST_ARRIVES: u64 = 7;
const HOT_JOINS: u64 = 47;
/// Seconds in which every link of the island is replaced.
const ISLAND_TURNOVER: f64 = 600.0;

/// A single change that renames the largest ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Upheaval {
    /// The account with the smallest id of all is linked to the largest ring.
    SmallestArrives,
    /// That link is removed.
    SmallestLeaves,
    /// The hot account is linked to the island: a ring of 100,000 at scale 1, with a smaller name.
    HotJoins,
    /// That link is removed.
    HotLeaves,
}

impl Upheaval {
    pub(crate) fn at(recipe: &Recipe, epoch: u64) -> Option<Self> {
        let hot = recipe.hot != Hot::None;
        match epoch % PERIOD {
            _ if !(recipe.upheavals && recipe.shape.is_ordinary()) => None,
            SMALLEST_ARRIVES => Some(Self::SmallestArrives),
            phase if phase == SMALLEST_ARRIVES + STAY => Some(Self::SmallestLeaves),
            HOT_JOINS if hot => Some(Self::HotJoins),
            phase if phase == HOT_JOINS + STAY && hot => Some(Self::HotLeaves),
            _ => None,
        }
    }
}

pub(super) fn windows(recipe: Recipe, accounts: Accounts, capital: u64, rng: Rng) -> Vec<Window> {
    let mut windows = vec![island(accounts, rng)];
    if recipe.upheavals {
        windows.push(visits(SMALLEST_ARRIVES, FOUNDER, capital));
        if recipe.hot != Hot::None {
            windows.push(visits(HOT_JOINS, accounts.hot(), accounts.islander(0)));
        }
    }
    windows
}

/// A link that is made once in every period, first at epoch `first`.
fn visits(first: u64, from: u64, to: u64) -> Window {
    // Each epoch is an item, so that no rounding can move a visit from its epoch.
    let cohort = Cohort { rate: 1.0, life: STAY as f64 };
    Window::new(Clock::Steady { zero: first - 1 }, cohort, move |item, emit| {
        if item.rem_euclid(PERIOD as i64) == 0 {
            emit(from, to);
        }
    })
}

/// A tree that stands apart. A member's link is replaced in the very epoch in which it expires.
fn island(accounts: Accounts, rng: Rng) -> Window {
    let cohort =
        Cohort { rate: accounts.islanders as f64 / ISLAND_TURNOVER, life: ISLAND_TURNOVER };
    Window::new(Clock::Steady { zero: 0 }, cohort, move |item, emit| {
        let member = 1 + item.rem_euclid(accounts.islanders as i64) as u64;
        emit(accounts.islander(member), accounts.islander(rng.numbered(item).early(member)));
    })
}
