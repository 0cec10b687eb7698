//! What the passing of time alone can make the job do, counted exactly and over all workers.
//!
//! Any close may come after a long outage, so **every sighting may lapse in the next epoch,** unless the time has a
//! limit. A lapse does its work
//! wherever the accounts are, and not where the sighting is kept. So the workers add up their counts as each epoch
//! begins, and all price the same sum.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use tidewater::SecretHasher;

use super::deadlines::Deadlines;
use super::tally::most_reached;
use crate::code::kind_of;

/// The counts of one worker, or the sum of several.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Lapsing {
    /// How many pairs a sighting or a key holds, and how many of those sightings and keys will lapse.
    pub upheld: u64,
    pub timed: u64,
    pub deadlines: Deadlines,
    /// The most such pairs that one worker keeps, and the most that another does.
    pub most_kept: [u64; 2],
    pub accounts: u64,
    /// How many of those are [watched](super::MOST_WATCHED).
    pub watched: u64,
    /// How many accounts are over their limits and have links that only a sighting holds.
    pub over_limits: BTreeMap<Excess, u64>,
}

/// What some such accounts have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Excess {
    kind: u8,
    /// They would be over the limit by at least so many links if every sighting had lapsed.
    lasting: u64,
    /// They have no more links than this.
    degree: u64,
}

/// One owner's part of [`Lapsing::over_limits`], kept up to date while the limits stay the same.
pub struct OverLimits {
    /// By account, how many of its cut links only a sighting holds.
    passing: HashMap<u64, u64, SecretHasher>,
    pub groups: BTreeMap<Excess, u64>,
}

impl Lapsing {
    pub fn add(&mut self, other: &Lapsing) {
        self.upheld += other.upheld;
        self.timed += other.timed;
        self.deadlines.add(&other.deadlines);
        self.accounts += other.accounts;
        self.watched += other.watched;
        let ([a, b], [c, d]) = (self.most_kept, other.most_kept);
        self.most_kept = [a.max(c), a.min(c).max(b).max(d)];
        for (&excess, accounts) in &other.over_limits {
            *self.over_limits.entry(excess).or_default() += accounts;
        }
    }

    /// The most links that lapses can release, once so many `rows` have taken links away, and the `limits` have become
    /// the `highest`. An account comes back with no more links than its limit, and itself counts as one more. Those
    /// that a higher limit releases by itself are left out.
    pub fn most_released(&self, [limits, highest]: [&[u64; 16]; 2], rows: u64) -> u64 {
        let (mut by_time_alone, mut with_rows) = (0, Vec::new());
        for (&Excess { kind, lasting, degree }, &accounts) in &self.over_limits {
            let (old, new) = (limits[usize::from(kind)], highest[usize::from(kind)]);
            match lasting.saturating_sub(new - old) {
                gap if gap > rows || degree <= new => {}
                0 => by_time_alone += accounts * (new + 1),
                gap => with_rows.push((gap, new + 1, accounts)),
            }
        }
        by_time_alone + most_reached(with_rows, rows.saturating_mul(2))
    }
}

impl Excess {
    /// The numbers are rounded, so that there are few groups.
    fn of(account: u64, limit: u64, (degree, passing): (u64, u64)) -> Option<Self> {
        (degree > limit && passing > 0).then(|| {
            let lasting = (degree - limit).saturating_sub(passing);
            Self {
                kind: kind_of(account) as u8,
                lasting: lasting.checked_ilog2().map_or(0, |bits| 1 << bits),
                degree: degree.next_multiple_of(1 << degree.ilog2().saturating_sub(2)),
            }
        })
    }
}

impl OverLimits {
    pub fn new(hasher: SecretHasher) -> Self {
        Self { passing: HashMap::with_hasher(hasher), groups: BTreeMap::new() }
    }

    /// Notes that the degree of an account with this `limit` has changed.
    pub fn shift(&mut self, account: u64, limit: u64, before: u64, after: u64) {
        if before.max(after) > limit {
            let passing = self.passing.get(&account).copied().unwrap_or(0);
            self.regroup(account, limit, (before, passing), (after, passing));
        }
    }

    /// Notes that only sightings hold so many `more` of its cut links.
    pub fn add_passing(&mut self, account: u64, limit: u64, degree: u64, more: i64) {
        let before = self.passing.remove(&account).unwrap_or(0);
        let after = before.saturating_add_signed(more);
        self.passing.extend((after > 0).then_some((account, after)));
        self.regroup(account, limit, (degree, before), (degree, after));
    }

    fn regroup(&mut self, account: u64, limit: u64, before: (u64, u64), after: (u64, u64)) {
        if let Some(old) = Excess::of(account, limit, before) {
            let others = self.groups.remove(&old).expect("every account is in its group") - 1;
            self.groups.extend((others > 0).then_some((old, others)));
        }
        if let Some(new) = Excess::of(account, limit, after) {
            *self.groups.entry(new).or_default() += 1;
        }
    }
}
