//! How many of one owner's accounts have each number of links, while some limit is set.
//!
//! Unlike the survey it is exact and never stale, but it leaves out the large hubs.

use std::cell::RefCell;

use super::survey::HUB;

/// The survey knows an account with so many links for a hub, whatever its error.
const UNTALLIED: u64 = 2 * HUB;
pub const NO_LIMITS: &[u64; 16] = &[u64::MAX; 16];

/// By the place of a kind, and then by degree.
#[derive(Clone, Default)]
pub struct Tally([Vec<u64>; 16]);

/// A tally as an epoch began. It is asked about every batch, and dozens of times a second besides, but nearly always for
/// the same limits. So it keeps its groups in the order for each of the last few questions.
#[derive(Default)]
pub struct Tallied(Tally, RefCell<Vec<(Crossing, Vec<Group>)>>);

const MOST_ORDERS: usize = 4;

/// Accounts come back under their `limits`, or else go over them. Each counts for no more than the `most` links of its kind.
#[derive(PartialEq)]
struct Crossing {
    is_back: bool,
    limits: [u64; 16],
    most: [u64; 16],
}

/// The ends that one of its accounts takes, that account's links, and how many accounts there are.
type Group = (u64, u64, u64);

impl Tally {
    /// Notes that an account's degree has changed.
    pub fn shift(&mut self, kind: usize, before: u64, after: u64) {
        let accounts = &mut self.0[kind];
        if (1..UNTALLIED).contains(&before) {
            accounts[before as usize] -= 1;
        }
        if (1..UNTALLIED).contains(&after) {
            accounts.resize(accounts.len().max(after as usize + 1), 0);
            accounts[after as usize] += 1;
        }
    }

    /// The accounts that can cross, best first.
    fn groups(&self, Crossing { is_back, limits, most }: &Crossing) -> Vec<Group> {
        let mut groups = Vec::new();
        for (kind, accounts) in self.0.iter().enumerate() {
            for (degree, &accounts) in (0u64..).zip(accounts).filter(|it| *it.1 > 0) {
                let gap = match is_back {
                    true => degree.checked_sub(limits[kind]).filter(|&it| it > 0),
                    false => limits[kind].checked_sub(degree).and_then(|it| it.checked_add(1)),
                };
                groups.extend(gap.map(|gap| (gap, degree.min(most[kind]), accounts)));
            }
        }
        best_first(groups)
    }
}

impl Tallied {
    pub fn of(tally: Tally) -> Self {
        Self(tally, RefCell::default())
    }

    /// The most links that so many `rows` can cut, by taking accounts over their limits.
    pub fn most_cut(&self, limits: &[u64; 16], rows: u64, workers: u64) -> u64 {
        self.most_crossing(
            Crossing { is_back: false, limits: *limits, most: *NO_LIMITS },
            rows,
            workers,
        )
    }

    /// The most that they can release, by bringing accounts back. None then has more links than its `highest` limit.
    pub fn most_released(
        &self,
        [limits, highest]: [&[u64; 16]; 2],
        rows: u64,
        workers: u64,
    ) -> u64 {
        self.most_crossing(
            Crossing { is_back: true, limits: *limits, most: *highest },
            rows,
            workers,
        )
    }

    /// The links of all accounts that are over their limits.
    pub fn cut(&self, limits: &[u64; 16]) -> u64 {
        self.most_released([limits, NO_LIMITS], u64::MAX, 1)
    }

    /// What this worker's share of the rows' ends can reach.
    fn most_crossing(&self, crossing: Crossing, rows: u64, workers: u64) -> u64 {
        let mut orders = self.1.borrow_mut();
        let at = orders.iter().position(|it| it.0 == crossing).unwrap_or_else(|| {
            let groups = self.0.groups(&crossing);
            orders.truncate(MOST_ORDERS - 1);
            orders.insert(0, (crossing, groups));
            0
        });
        let in_reach = orders[at].1.iter().copied().filter(|it| it.0 <= rows);
        spend(in_reach, rows.saturating_mul(2).div_ceil(workers))
    }
}

/// Spends so many `ends` where each reaches most links, and returns those.
pub fn most_reached(groups: Vec<Group>, ends: u64) -> u64 {
    spend(best_first(groups), ends)
}

fn best_first(mut groups: Vec<Group>) -> Vec<Group> {
    groups.sort_by_cached_key(|&(gap, degree, _)| (u128::from(gap) << 32) / u128::from(degree));
    groups
}

fn spend(groups: impl IntoIterator<Item = Group>, mut ends: u64) -> u64 {
    let mut links = 0;
    for (gap, degree, accounts) in groups {
        if ends == 0 {
            break;
        }
        let crossing = accounts.min(ends.div_ceil(gap));
        ends = ends.saturating_sub(crossing * gap);
        links += crossing * degree;
    }
    links
}
