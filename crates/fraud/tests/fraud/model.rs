//! What the documents say, computed in the plainest way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_fraud::{Alert, KeyedLink, Op};

use crate::keyed_model::KeyedModel;

#[derive(Clone, Debug)]
pub enum Row {
    Change(u64, u64, i8),
    Sighting(u64, u64, i64),
    Unlink(u64, u64),
    Flag(u64, bool),
    Ignore(u64, bool),
    Limit(String, u64),
    Keyed(KeyedLink<u64>),
}

/// The job when an epoch has ended.
#[derive(Clone, Default)]
pub struct Model {
    /// An account's kind is in its top four bits.
    pub kinds: Vec<String>,
    pub sums: BTreeMap<(u64, u64), i64>,
    pub sightings: BTreeMap<(u64, u64), i64>,
    /// The times that a leap has skipped, and the sightings that lapsed in them.
    pub skipped: Option<(i64, i64)>,
    pub dormant: BTreeMap<(u64, u64), i64>,
    pub keyed: KeyedModel,
    /// By pair, how many keys hold it.
    pub keys: BTreeMap<(u64, u64), u64>,
    pub flagged: BTreeSet<u64>,
    pub ignored: BTreeSet<u64>,
    pub limits: BTreeMap<String, u64>,
    /// By account, all that it has a link to.
    pub links: BTreeMap<u64, BTreeSet<u64>>,
    /// The rings of several accounts, and the ring of each of those.
    pub rings: BTreeMap<u64, Vec<u64>>,
    pub ring_of: BTreeMap<u64, u64>,
    pub closed_at: i64,
    /// Whether the epoch closed in format 16.
    pub is_before_upgrade: bool,
}

pub fn pair(a: u64, b: u64) -> (u64, u64) {
    (a.min(b), a.max(b))
}

impl Model {
    pub fn after(&self, rows: &[Row], closed_at: i64) -> Self {
        let (mut next, mut rows) = (self.clone(), rows.to_vec());
        let is_skipped = |it| self.skipped.is_some_and(|(after, last)| after < it && it <= last);
        next.dormant.extend(self.sightings.iter().filter(|it| is_skipped(*it.1)));
        for (&pair, &until) in &self.dormant {
            next.sightings.entry(pair).or_insert(until);
        }
        rows.sort_by_key(|row| match *row {
            Row::Unlink(..) | Row::Flag(_, false) | Row::Ignore(_, false) => 0,
            Row::Limit(_, limit) => limit,
            Row::Keyed(KeyedLink { op: Op::Horizon, .. }) => 2,
            _ => 1,
        });
        for row in rows {
            match row {
                Row::Change(a, b, delta) => {
                    *next.sums.entry(pair(a, b)).or_default() += i64::from(delta)
                }
                Row::Sighting(a, b, until) => {
                    let kept = next.sightings.entry(pair(a, b)).or_insert(until);
                    *kept = until.max(*kept);
                    if is_skipped(until) {
                        let kept = next.dormant.entry(pair(a, b)).or_insert(until);
                        *kept = until.max(*kept);
                    }
                }
                Row::Unlink(a, b) => {
                    next.dormant.remove(&pair(a, b));
                    _ = (next.sums.remove(&pair(a, b)), next.sightings.remove(&pair(a, b)))
                }
                Row::Flag(account, true) => _ = next.flagged.insert(account),
                Row::Flag(account, false) => _ = next.flagged.remove(&account),
                Row::Ignore(account, true) => _ = next.ignored.insert(account),
                Row::Ignore(account, false) => _ = next.ignored.remove(&account),
                Row::Limit(kind, limit) => _ = next.limits.insert(kind, limit),
                Row::Keyed(row) => next.keyed.apply(row),
            }
        }
        next.sums.retain(|(a, b), sum| a != b && *sum != 0);
        next.dormant.retain(|(a, b), until| a != b && is_skipped(*until));
        next.sightings.retain(|(a, b), until| a != b && closed_at < *until);
        next.limits.retain(|_, limit| *limit > 0);
        (next.links, next.rings, next.ring_of, next.keys) = Default::default();
        for row in next.keyed.rows(closed_at) {
            if let Op::Link { pair, .. } = row.op {
                *next.keys.entry(pair).or_default() += 1;
            }
        }
        next.closed_at = closed_at;
        let summed = next.sums.iter().filter(|it| *it.1 > 0).map(|it| it.0);
        for &(a, b) in summed.chain(next.sightings.keys()).chain(next.keys.keys()) {
            next.links.entry(a).or_default().insert(b);
            next.links.entry(b).or_default().insert(a);
        }
        for &account in next.links.keys() {
            if !next.ring_of.contains_key(&account) && next.neighbours(account).next().is_some() {
                let members = Vec::from_iter(next.distances(account).into_keys());
                next.ring_of.extend(members.iter().map(|&member| (member, account)));
                next.rings.insert(account, members);
            }
        }
        next
    }

    pub fn connects(&self, account: u64) -> bool {
        let own = self.kinds.get((account >> 60) as usize).and_then(|kind| self.limits.get(kind));
        let degree = self.links.get(&account).map_or(0, |links| links.len() as u64);
        !self.ignored.contains(&account)
            && own.or(self.limits.get("*")).is_none_or(|&it| degree <= it)
    }

    pub fn neighbours(&self, account: u64) -> impl Iterator<Item = u64> {
        let links = self.links.get(&account).filter(|_| self.connects(account));
        links.into_iter().flatten().copied().filter(|&far| self.connects(far))
    }

    pub fn distances(&self, from: u64) -> BTreeMap<u64, usize> {
        let (mut distances, mut next) = (BTreeMap::from([(from, 0)]), VecDeque::from([(from, 1)]));
        while let Some((near, further)) = next.pop_front() {
            for far in self.neighbours(near) {
                distances
                    .entry(far)
                    .or_insert_with(|| (next.push_back((far, further + 1)), further).1);
            }
        }
        distances
    }

    pub fn ring(&self, account: u64) -> u64 {
        self.ring_of.get(&account).copied().unwrap_or(account)
    }

    pub fn members(&self, ring: u64) -> Vec<u64> {
        self.rings.get(&ring).cloned().unwrap_or(vec![ring])
    }

    /// By ring, its flagged members.
    pub fn flagged_rings(&self) -> BTreeMap<u64, Vec<u64>> {
        let mut rings = BTreeMap::<u64, Vec<u64>>::new();
        self.flagged.iter().for_each(|&it| rings.entry(self.ring(it)).or_default().push(it));
        rings
    }

    pub fn alerts(&self, before: &Self, max_size: u64) -> Vec<Alert> {
        let (flagged_before, flagged_now) = (before.flagged_rings(), self.flagged_rings());
        let from_flagged = flagged_before.keys().flat_map(|&old| before.members(old));
        let rings =
            BTreeSet::from_iter(from_flagged.chain(self.flagged.clone()).map(|it| self.ring(it)));
        let alert = |ring| {
            let members = self.members(ring);
            let flag_changed =
                members.iter().any(|it| before.flagged.contains(it) != self.flagged.contains(it));
            let is_of_flagged = |account: &u64| flagged_before.contains_key(&before.ring(*account));
            let (stayed, joined): (Vec<u64>, Vec<u64>) =
                members.iter().copied().partition(is_of_flagged);
            let was = Vec::from_iter(BTreeSet::from_iter(stayed.iter().map(|&it| before.ring(it))));
            let mut left = Vec::from_iter(was.iter().flat_map(|&old| before.members(old)));
            left.retain(|account| members.binary_search(account).is_err());
            left.sort_unstable();
            let mut flagged_members = flagged_now.get(&ring).cloned().unwrap_or_default();
            let (size, flagged) = (members.len() as u64, flagged_members.len() as u64);
            let is_left_out = !was.is_empty()
                && was.iter().all(|&old| before.members(old).len() as u64 > max_size)
                && !flag_changed
                && (size > max_size || flagged == 0);
            if is_left_out || !flag_changed && members == before.members(before.ring(ring)) {
                return None;
            }
            let of_kind = |kind| members.iter().filter(|&&it| it >> 60 == kind).count() as u32;
            let kinds = (0..self.kinds.len() as u64).filter(|_| size > 1).map(of_kind).collect();
            let size_before = |it: u64| before.members(before.ring(it)).len();
            let mut cleared = Vec::new();
            if !self.is_before_upgrade {
                flagged_members
                    .sort_by_cached_key(|it| before.flagged.contains(it).then(|| size_before(*it)));
                cleared.extend(
                    members
                        .iter()
                        .filter(|it| before.flagged.contains(it) && !self.flagged.contains(it)),
                );
            }
            flagged_members[..flagged.min(1000) as usize].sort_unstable();
            let lists = [flagged_members, cleared, was, joined, left];
            let truncated = lists.iter().any(|list| list.len() > 1000);
            let [flagged_members, cleared, was, joined, left] =
                lists.map(|it| it.into_iter().take(1000).collect());
            Some(Alert {
                ring,
                size,
                kinds,
                flagged,
                flagged_members,
                cleared,
                was,
                joined,
                left,
                truncated,
            })
        };
        rings.into_iter().filter_map(alert).collect()
    }
}
