//! Chains of new accounts, each made whole within one epoch: the deepest work that a loop meets.
//!
//! A chain first snaps at one link, then crumbles, and then goes altogether. Half of the chains
//! start from a resident, and so hang off whichever ring that resident is in.

use crate::Recipe;
use crate::accounts::Accounts;
use crate::clock::Clock;
use crate::rng::Rng;
use crate::window::{Cohort, Emit, Window};

const CHAINS_A_SECOND: f64 = 2000.0;
const FEWEST_HOPS: u64 = 5;
const MOST_HOPS: u64 = 39;
const LATE_ONE_IN: u64 = 4;

/// The stage of a chain's decay at which a link goes. The value is its life in epochs.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Snap = 5,
    Crumble = 20,
    Vanish = 60,
}

/// Which of an epoch's chains.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Chains {
    All,
    /// One in [`LATE_ONE_IN`], with the longest among them. Their links are an epoch's last rows.
    Late,
    /// The others.
    Spread,
}

impl Chains {
    pub fn windows(self, recipe: Recipe, accounts: Accounts, rng: Rng) -> [Window; 3] {
        let per_epoch = per_epoch(recipe);
        [Stage::Snap, Stage::Crumble, Stage::Vanish].map(|stage| {
            let cohort = Cohort { rate: per_epoch as f64, life: f64::from(stage as u8) };
            let mut window = Window::new(Clock::Steady { zero: 0 }, cohort, move |item, emit| {
                let chain = (item + Stage::Vanish as i64 * per_epoch as i64) as u64;
                // However small the scale, every epoch has a chain of the full depth.
                let longest = chain.is_multiple_of(per_epoch);
                let is_late = (chain % per_epoch).is_multiple_of(LATE_ONE_IN);
                if self == Self::All || is_late == (self == Self::Late) {
                    links(accounts, chain, longest, stage, rng.numbered(item), emit);
                }
            });
            window.adds_last = self == Self::Late;
            window
        })
    }
}

pub(super) fn newcomers(recipe: Recipe, epoch: u64) -> u64 {
    (epoch + Stage::Vanish as u64) * per_epoch(recipe) * (MOST_HOPS + 1)
}

fn per_epoch(recipe: Recipe) -> u64 {
    (CHAINS_A_SECOND * recipe.scale * recipe.rate).ceil() as u64
}

/// The links of one chain that go at `stage`.
fn links(accounts: Accounts, chain: u64, longest: bool, stage: Stage, mut rng: Rng, emit: Emit) {
    let hops =
        if longest { MOST_HOPS } else { FEWEST_HOPS + rng.below(MOST_HOPS - FEWEST_HOPS + 1) };
    let weakest = rng.below(hops);
    let first = accounts.newcomer(chain * (MOST_HOPS + 1));
    let mut previous =
        if rng.chance(0.5) { accounts.resident(rng.below(accounts.population)) } else { first };
    for hop in 0..hops {
        let goes = match rng.chance(0.125) {
            _ if hop == weakest => Stage::Snap,
            true => Stage::Crumble,
            false => Stage::Vanish,
        };
        let next = first + hop + 1;
        if goes == stage {
            emit(previous, next);
        }
        previous = next;
    }
}
