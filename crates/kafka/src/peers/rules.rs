//! Which rows wait for a peer's, and which are left out. No clock is read here.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};

use super::pending::{About, Pending};
use crate::pairs::Pair;

/// A row's timestamp, and the latest in its partition up to it. Rows pass in the order of the latter.
#[derive(Clone, Copy)]
pub struct Times {
    pub own: i64,
    pub latest: i64,
}

/// A row that is to go into a round.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub partition: usize,
    pub offset: i64,
    pub pair: Pair,
    pub times: Times,
    /// Whether the peer has written down that it has seen this.
    pub is_seen: bool,
}

/// What becomes of some candidates.
#[derive(Default)]
pub struct Ruling {
    /// The `latest` time of the first that must wait.
    pub held_from: Option<i64>,
    pub cleared: Vec<(usize, i64, Pair)>,
}

impl Default for Times {
    /// Those of no row at all.
    fn default() -> Self {
        Self { own: i64::MAX, latest: i64::MAX }
    }
}

impl Times {
    fn lower_to(&mut self, other: Self) {
        *self = Self { own: self.own.min(other.own), latest: self.latest.min(other.latest) };
    }
}

/// The peer's rows of one pair.
#[derive(Default)]
struct Rows {
    /// Of those that are not applied.
    earliest: Times,
    /// The latest timestamp of those that are in a round.
    last_taken: Option<i64>,
    /// The timestamps of the rest.
    untaken: BTreeSet<i64>,
}

/// The peer's rows that may concern some candidates.
struct Summary {
    by_pair: HashMap<Pair, Rows>,
    of_any_pair: Rows,
}

impl Summary {
    fn of(theirs: &Pending, ours: &[Candidate]) -> Self {
        let mut by_pair: HashMap<_, _> = ours.iter().map(|it| (it.pair, Rows::default())).collect();
        let mut of_any_pair = Rows::default();
        for part in &theirs.partitions {
            let mut latest = i64::MIN;
            for row in &part.rows {
                if row.offset >= part.taken {
                    latest = latest.max(row.time);
                }
                let rows = match row.about {
                    About::Pair(pair) => by_pair.get_mut(&pair),
                    About::AnyPair => Some(&mut of_any_pair),
                    About::NoPair => None,
                };
                let Some(rows) = rows else { continue };
                if row.offset >= part.applied {
                    rows.earliest.lower_to(Times { own: row.time, latest: latest.max(row.time) });
                }
                if row.offset >= part.taken {
                    rows.untaken.insert(row.time);
                } else {
                    rows.last_taken = rows.last_taken.max(Some(row.time));
                }
            }
        }
        Self { by_pair, of_any_pair }
    }

    fn earliest(&self, pair: Pair) -> Times {
        let mut times = self.of_any_pair.earliest;
        times.lower_to(self.by_pair[&pair].earliest);
        times
    }
}

/// The time of the first of these `unlinks` that must wait. No unread link from these `ends` on counts.
pub fn for_unlinks(unlinks: &[Candidate], links: &Pending, ends: &[i64]) -> Option<i64> {
    let summary = (!unlinks.is_empty()).then(|| Summary::of(links, unlinks))?;
    let unread = links.unread_from(ends).map(|latest| Times { own: i64::MIN, latest });
    let held = unlinks.iter().filter(|unlink| {
        let mut link = summary.earliest(unlink.pair);
        link.lower_to(unread.unwrap_or_default());
        // Once the peer has seen the unlink, it leaves out any earlier link that is behind a later time.
        (if unlink.is_seen { link.latest } else { link.own }) < unlink.times.own
    });
    held.map(|it| it.times.latest).min()
}

/// Earlier rounds have `reached` that time. The unlinks may be `stuck_at` one until these `links` have gone.
pub fn for_links(
    links: &[Candidate],
    unlinks: &Pending,
    reached: i64,
    stuck_at: Option<i64>,
) -> Ruling {
    let (summary, mut ruling) = (Summary::of(unlinks, links), Ruling::default());
    let unread = unlinks.unread_from(&unlinks.ends());
    let has_unknown = unread.is_some() || !summary.of_any_pair.untaken.is_empty();
    for &Candidate { partition, offset, pair, times, is_seen } in links {
        let rows = &summary.by_pair[&pair];
        let next = rows.untaken.range(times.own..).find(|&&it| it > times.own);
        if rows.last_taken > Some(times.own)
            || next.is_some_and(|&it| it <= reached.max(times.latest))
        {
            ruling.cleared.push((partition, offset, pair));
            continue;
        }
        let mut unlink = summary.earliest(pair);
        unlink.lower_to(unread.map(|it| Times { own: it, latest: it }).unwrap_or_default());
        let can_come =
            unlink.latest <= times.latest || stuck_at.is_none_or(|it| unlink.latest < it);
        let follows = unlink.own <= times.own && unlink.own < i64::MAX && can_come;
        let may_be_overtaken = !is_seen && (next.is_some() || has_unknown);
        if follows || may_be_overtaken {
            ruling.held_from = Some(ruling.held_from.unwrap_or(i64::MAX).min(times.latest));
        }
    }
    ruling
}

/// The time of the first of the peer's `unlinks` that waits for any of our `links`.
pub fn stuck_at(unlinks: &Pending, links: &Pending) -> Option<i64> {
    for_unlinks(&untaken(unlinks), links, &links.ends())
}

/// The rows that are in no round, as they will be judged once they have been seen.
fn untaken(pending: &Pending) -> Vec<Candidate> {
    let mut found = Vec::new();
    for (partition, part) in pending.partitions.iter().enumerate() {
        let mut latest = i64::MIN;
        for row in part.untaken() {
            latest = latest.max(row.time);
            if let About::Pair(pair) = row.about {
                let times = Times { own: row.time, latest };
                found.push(Candidate { partition, offset: row.offset, pair, times, is_seen: true });
            }
        }
    }
    found
}
