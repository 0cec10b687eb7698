//! Shared devices and cards. Residents live in groups whose sizes follow a power law.
//!
//! Each member but the first has a *tie* to an earlier one, so a group is a tree. A tie expires,
//! which cuts the tree, and after a gap a new one is made, usually to another member and now and
//! then to a stranger. Short-lived *sightings* link two members of a group, repeating a tie or
//! closing a cycle.
//!
//! The hot account links to members of the large group. In the *skewed* variant it links to those of
//! the smallest groups, so nearly every link that holds its ring together ends at that one account.

use std::sync::Arc;

use super::base::Base;
use super::chains::{self, Chains};
use crate::accounts::Accounts;
use crate::clock::Clock;
use crate::rng::Rng;
use crate::window::{Cohort, Emit, Window, cohorts};
use crate::{Hot, Recipe, Shape};

/// The share of residents in the one large group.
const LARGE_SHARE: f64 = 0.05;
/// The largest of the small groups, as a share of the residents.
const SMALL_LIMIT: f64 = 0.000_25;
/// Groups of size `s` are as common as `s` to this power, which makes their mean size 4.7.
const SIZE_POWER: f64 = -2.5;

const TIE_MEAN_LIFE: f64 = 2400.0;
const TIE_LONGEST_LIFE: f64 = 5400.0;
/// The share of its time for which a member has a tie.
const TIED: f64 = 0.985;
const TO_STRANGERS: f64 = 0.02;

/// Ties and chains make the rest of a million adds.
const SIGHTINGS_A_SECOND: f64 = 810e3;
const SIGHTING_MEAN_LIFE: f64 = 45.0;
const SIGHTING_LONGEST_LIFE: f64 = 600.0;

/// A run of residents, from `start`, that is divided into groups of one size.
struct Band {
    start: u64,
    size: u64,
}

struct Groups {
    accounts: Accounts,
    /// The large group, then the small ones from the largest down to pairs.
    bands: Vec<Band>,
}

pub(super) fn base(recipe: Recipe, accounts: Accounts, rng: Rng) -> Base {
    let groups = Arc::new(Groups::new(accounts));
    let mut windows = ties(recipe, &groups, rng.named("ties"));
    windows.extend(sightings(recipe, &groups, rng.named("sightings")));
    let is_skewed = recipe.shape == Shape::IdentitySkewed;
    let (chains, partners) = match is_skewed {
        true => (&[Chains::Spread, Chains::Late][..], accounts.population / 2..accounts.population),
        false => (&[Chains::All][..], 0..groups.bands[0].size),
    };
    windows.extend(chains.iter().flat_map(|it| it.windows(recipe, accounts, rng.named("chains"))));
    if is_skewed && recipe.hot != Hot::None {
        // One link, which is renewed in every epoch, keeps the large group in the hot account's ring.
        let cohort = Cohort { rate: 1.0, life: 5.0 };
        let link = move |_, emit: Emit| emit(accounts.resident(0), accounts.hot());
        windows.push(Window::new(Clock::Steady { zero: 0 }, cohort, link));
    }
    Base {
        windows,
        partners,
        capital: accounts.resident(0),
        newcomers: Box::new(chains::newcomers),
    }
}

/// Each cohort owns a random set of residents, and gives them new ties in rotation.
fn ties(recipe: Recipe, groups: &Arc<Groups>, rng: Rng) -> Vec<Window> {
    let population = groups.accounts.population;
    let rate = population as f64 * TIED / TIE_MEAN_LIFE;
    let mut windows = Vec::new();
    let mut taken = 0;
    for cohort in cohorts(rate, TIE_MEAN_LIFE, TIE_LONGEST_LIFE) {
        let owned = ((cohort.rate * cohort.life / TIED) as u64).min(population - taken);
        if owned == 0 {
            continue;
        }
        let (groups, first) = (groups.clone(), taken);
        taken += owned;
        windows.push(Window::new(Clock::Uneven(recipe), cohort, move |item, emit| {
            let member = rng.permute(first + item.rem_euclid(owned as i64) as u64, population);
            groups.tie(member, rng.numbered(first as i64).numbered(item), emit);
        }));
    }
    windows
}

fn sightings(recipe: Recipe, groups: &Arc<Groups>, rng: Rng) -> Vec<Window> {
    let rate = SIGHTINGS_A_SECOND * recipe.scale;
    let window = |(cohort, index)| {
        let (groups, rng) = (groups.clone(), rng.numbered(index));
        Window::new(Clock::Uneven(recipe), cohort, move |item, emit| {
            groups.sighting(rng.numbered(item), emit);
        })
    };
    cohorts(rate, SIGHTING_MEAN_LIFE, SIGHTING_LONGEST_LIFE)
        .into_iter()
        .zip(0..)
        .map(window)
        .collect()
}

impl Groups {
    fn new(accounts: Accounts) -> Self {
        let population = accounts.population as f64;
        let large = (population * LARGE_SHARE) as u64;
        let limit = ((population * SMALL_LIMIT) as u64).max(40);
        // Above 8, one size stands for all those up to a quarter larger.
        let step = |size: u64| (size / 4).max(1);
        let sizes: Vec<u64> = std::iter::successors(Some(2), |&size| Some(size + step(size)))
            .take_while(|&size| size <= limit)
            .collect();
        let members = |size: u64| libm::pow(size as f64, SIZE_POWER + 1.0) * step(size) as f64;
        let total: f64 = sizes.iter().map(|&size| members(size)).sum();

        let mut bands = vec![Band { start: 0, size: large }];
        let mut start = large;
        for &size in sizes.iter().rev() {
            bands.push(Band { start, size });
            start += ((population - large as f64) * members(size) / total) as u64 / size * size;
        }
        Self { accounts, bands }
    }

    /// The first resident of the group that holds `member`, and the group's size.
    fn group_of(&self, member: u64) -> (u64, u64) {
        let band = &self.bands[self.bands.partition_point(|band| band.start <= member) - 1];
        let first = member - (member - band.start) % band.size;
        (first, band.size.min(self.accounts.population - first))
    }

    fn tie(&self, member: u64, mut rng: Rng, emit: Emit) {
        let (first, _) = self.group_of(member);
        if member == first {
            return;
        }
        // Strangers come from the half with the smallest groups, or the large groups would fuse.
        let other = if rng.chance(TO_STRANGERS) {
            self.accounts.population - 1 - rng.below(self.accounts.population / 2)
        } else {
            first + rng.early(member - first)
        };
        emit(self.accounts.resident(member), self.accounts.resident(other));
    }

    fn sighting(&self, mut rng: Rng, emit: Emit) {
        let member = rng.below(self.accounts.population);
        let (first, size) = self.group_of(member);
        let other = first + (member - first + 1 + rng.below(size - 1)) % size;
        emit(self.accounts.resident(member), self.accounts.resident(other));
    }
}
