//! How many of one owner's accounts have each number of links, while some limit is set.
//!
//! Unlike the survey it is exact and never stale, but it leaves out the large hubs.

use super::survey::HUB;

/// The survey knows an account with so many links for a hub, whatever its error.
const UNTALLIED: u64 = 2 * HUB;
pub const NO_LIMITS: &[u64; 16] = &[u64::MAX; 16];

/// By the place of a kind, and then by degree.
#[derive(Clone, Default)]
pub struct Tally([Vec<u64>; 16]);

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

    /// The most links that so many `rows` can cut, by taking accounts over their limits.
    pub fn most_cut(&self, limits: &[u64; 16], rows: u64, workers: u64) -> u64 {
        self.most_crossing(rows, workers, NO_LIMITS, |kind, degree| {
            limits[kind].checked_sub(degree)?.checked_add(1)
        })
    }

    /// The most that they can release, by bringing accounts back. None then has more links than its `highest` limit.
    pub fn most_released(
        &self,
        [limits, highest]: [&[u64; 16]; 2],
        rows: u64,
        workers: u64,
    ) -> u64 {
        self.most_crossing(rows, workers, highest, |kind, degree| degree.checked_sub(limits[kind]))
    }

    /// The links of all accounts that are over their limits.
    pub fn cut(&self, limits: &[u64; 16]) -> u64 {
        self.most_released([limits, NO_LIMITS], u64::MAX, 1)
    }

    /// What this worker's share of the rows' ends can reach. An account takes as many as its `gap`, and counts
    /// for no more than the `most` links of its kind.
    fn most_crossing(
        &self,
        rows: u64,
        workers: u64,
        most: &[u64; 16],
        gap: impl Fn(usize, u64) -> Option<u64>,
    ) -> u64 {
        let mut groups = Vec::new();
        for (kind, accounts) in self.0.iter().enumerate() {
            for (degree, &accounts) in (0..).zip(accounts).filter(|it| *it.1 > 0) {
                let gap = gap(kind, degree).filter(|gap| (1..=rows).contains(gap));
                groups.extend(gap.map(|gap| (gap, degree.min(most[kind]), accounts)));
            }
        }
        most_reached(groups, rows.saturating_mul(2).div_ceil(workers))
    }
}

/// Spends so many `ends` where each reaches most links, and returns those. A group is the ends that one of its
/// accounts takes, that account's links, and how many accounts there are.
pub fn most_reached(mut groups: Vec<(u64, u64, u64)>, mut ends: u64) -> u64 {
    groups.sort_unstable_by_key(|&(gap, degree, _)| (u128::from(gap) << 32) / u128::from(degree));
    let mut links = 0;
    for (gap, degree, accounts) in groups {
        let crossing = accounts.min(ends.div_ceil(gap));
        ends = ends.saturating_sub(crossing * gap);
        links += crossing * degree;
    }
    links
}
