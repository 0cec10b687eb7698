//! Who paid whom. Any resident pays a merchant, whose popularity follows Zipf's law, or a peer.
//!
//! An account has three links on average, so one in twenty has none. Accounts that gain a first
//! link or lose a last one are nearly all of the relabelling.

use std::sync::Arc;

use super::base::Base;
use crate::Recipe;
use crate::accounts::Accounts;
use crate::clock::Clock;
use crate::rng::Rng;
use crate::window::{Cohort, Window, cohorts};

const PAYMENTS_A_SECOND: f64 = 985e3;
const MEAN_LIFE: f64 = 1030.0;
const LONGEST_LIFE: f64 = 5400.0;
/// The share of payments between two accounts that already have a link.
const REPEATS: f64 = 0.15;
const BETWEEN_PEERS: f64 = 0.24;
const RESIDENTS_PER_MERCHANT: u64 = 50;
/// Zipf's law starts at this rank. From rank 1, the top merchants would dwarf the hot account.
const TOP_RANK: f64 = 32.0;
/// Accounts that are opened, pay once, and are never used again.
const ONE_OFFS: Cohort = Cohort { rate: 5e3, life: 60.0 };

struct Payments {
    accounts: Accounts,
    cohorts: Vec<Cohort>,
    /// The logarithm of the ratio between the last merchant's rank and the first's.
    rank_spread: f64,
    rng: Rng,
}

pub(super) fn base(recipe: Recipe, accounts: Accounts, rng: Rng) -> Base {
    let cohorts = cohorts(PAYMENTS_A_SECOND * recipe.scale, MEAN_LIFE, LONGEST_LIFE);
    let merchants = (accounts.population / RESIDENTS_PER_MERCHANT) as f64;
    let rank_spread = libm::log(1.0 + merchants / TOP_RANK);
    let payments = Arc::new(Payments { accounts, cohorts, rank_spread, rng });

    let mut windows = Vec::new();
    for (index, &cohort) in payments.cohorts.iter().enumerate() {
        let payments = payments.clone();
        windows.push(Window::new(Clock::Uneven(recipe), cohort, move |item, emit| {
            let (payer, payee) = payments.payment(index, item);
            emit(payer, payee);
        }));
    }
    let capital = payments.merchant(TOP_RANK as i64);
    let (cohort, oldest) = one_offs(recipe);
    windows.push(Window::new(Clock::Steady { zero: 0 }, cohort, move |item, emit| {
        let merchant = payments.any_merchant(&mut rng.numbered(-1).numbered(item));
        emit(accounts.newcomer((item - oldest) as u64), merchant);
    }));
    Base { windows, partners: 0..accounts.population, capital, newcomers: Box::new(newcomers) }
}

fn newcomers(recipe: Recipe, epoch: u64) -> u64 {
    let (cohort, oldest) = one_offs(recipe);
    (cohort.rate * epoch as f64) as u64 + oldest.unsigned_abs()
}

/// The cohort of one-off accounts, and its oldest item in the initial graph.
fn one_offs(recipe: Recipe) -> (Cohort, i64) {
    let rate = ONE_OFFS.rate * recipe.scale * recipe.rate;
    let life = ONE_OFFS.life / recipe.rate;
    (Cohort { rate, life }, (-life * rate).floor() as i64)
}

impl Payments {
    fn payment(&self, cohort: usize, item: i64) -> (u64, u64) {
        let mut rng = self.rng.numbered(cohort as i64).numbered(item).numbered(0);
        if !rng.chance(REPEATS) {
            return self.pair(cohort, item);
        }
        let now = item as f64 / self.cohorts[cohort].rate;
        let other = rng.below(self.cohorts.len() as u64) as usize;
        let Cohort { rate, life } = self.cohorts[other];
        self.pair(other, ((now - life * rng.fraction()) * rate) as i64)
    }

    fn pair(&self, cohort: usize, item: i64) -> (u64, u64) {
        let mut rng = self.rng.numbered(cohort as i64).numbered(item).numbered(1);
        let payer = self.anyone(&mut rng);
        if rng.chance(BETWEEN_PEERS) {
            (payer, self.anyone(&mut rng))
        } else {
            (payer, self.any_merchant(&mut rng))
        }
    }

    fn anyone(&self, rng: &mut Rng) -> u64 {
        self.accounts.resident(rng.below(self.accounts.population))
    }

    fn any_merchant(&self, rng: &mut Rng) -> u64 {
        self.merchant((TOP_RANK * libm::exp(self.rank_spread * rng.fraction())) as i64)
    }

    /// Merchants are of any age, so the smallest id is no more likely to be a hub than any other.
    fn merchant(&self, rank: i64) -> u64 {
        self.anyone(&mut self.rng.numbered(-2).numbered(rank))
    }
}
