//! What the workers have been told of each alias, and which old giant each new one continues. It is not saved.

use std::cmp::Reverse;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;

use super::messages::{FromTop, Giant};
use crate::look_up::Ring;

struct Holder {
    worker: u16,
    has_heard: bool,
    labels: u32,
}

#[derive(Default)]
struct Alias {
    /// Its ring when the last epoch ended, if that was a giant.
    told: Option<Ring>,
    /// The old giant that most of its accounts were in, by a majority vote, and about how many were.
    origin: u64,
    votes: u64,
    /// In order of worker.
    holders: SmallVec<[Holder; 6]>,
}

#[derive(Default)]
pub struct Aliases {
    aliases: HashMap<u32, Alias, FixedState>,
    /// About how many accounts have gone from each old giant to each new one, by their names.
    flows: HashMap<(u64, u64), u64, FixedState>,
    /// The old giant that each new one continues, and the names of those old ones.
    continues: HashMap<u64, u64, FixedState>,
    continued: HashSet<u64, FixedState>,
}

impl Aliases {
    /// Counts one of a worker's labels in or out.
    #[inline]
    pub fn hold(&mut self, alias: u32, worker: u16, delta: i32) {
        let holders = &mut self.aliases.entry(alias).or_default().holders;
        // Most labels are in aliases that every worker holds.
        let guess = holders.first().map_or(0, |it| usize::from(worker.wrapping_sub(it.worker)));
        let found = match holders.get(guess) {
            Some(it) if it.worker == worker => Ok(guess),
            _ => holders.binary_search_by_key(&worker, |it| it.worker),
        };
        let at = found.unwrap_or_else(|at| {
            holders.insert(at, Holder { worker, has_heard: false, labels: 0 });
            at
        });
        holders[at].labels = holders[at].labels.strict_add_signed(delta);
    }

    /// Counts all of an alias's labels out.
    pub fn release(&mut self, alias: u32) {
        let it = self.aliases.entry(alias).or_default();
        it.holders.iter_mut().for_each(|it| it.labels = 0);
        it.votes = 0;
    }

    /// Notes accounts that have left one alias for another.
    pub fn carry(&mut self, from: u32, to: u32, accounts: u64) {
        let from = self.aliases.entry(from).or_default();
        let (origin, votes) = (from.origin, accounts.min(from.votes));
        from.votes -= votes;
        let to = self.aliases.entry(to).or_default();
        if to.origin == origin {
            to.votes += votes;
        } else {
            to.origin = if to.votes < votes { origin } else { to.origin };
            to.votes = to.votes.abs_diff(votes);
        }
    }

    /// Notes that an alias ends the epoch in `ring`, with so many accounts.
    pub fn count(&mut self, alias: u32, ring: Ring, accounts: u64) {
        if let Some(it) = self.aliases.get(&alias).filter(|it| it.votes > 0) {
            *self.flows.entry((it.origin, ring.id)).or_default() += it.votes.min(accounts);
        }
    }

    /// Pairs old giants with new ones, from the largest flow down.
    pub fn pair(&mut self) {
        let mut flows = Vec::from_iter(std::mem::take(&mut self.flows));
        flows.sort_unstable_by_key(|&((old, new), accounts)| {
            (Reverse(accounts), old != new, old, new)
        });
        (self.continues, self.continued) = Default::default();
        for ((old, new), _) in flows {
            if !self.continues.contains_key(&new) && self.continued.insert(old) {
                self.continues.insert(new, old);
            }
        }
    }

    /// Tells an alias's holders what they do not know. It has so many accounts of `ring`, if it is in a giant.
    /// Returns the cost.
    pub fn tell(
        &mut self,
        alias: u32,
        (ring, accounts): (Option<Ring>, u64),
        out: &mut impl FnMut(u16, FromTop),
    ) -> usize {
        let Some(it) = self.aliases.get_mut(&alias) else { return 1 };
        let giant = ring.map(|ring| {
            let namesake = || (!self.continued.contains(&ring.id)).then_some(ring.id);
            Giant {
                alias,
                ring,
                continues: self.continues.get(&ring.id).copied().or_else(namesake),
            }
        });
        let is_news = it.told != ring || giant.is_some_and(|it| it.continues != Some(it.ring.id));
        let cost = 4 + it.holders.len();
        (it.told, it.origin, it.votes) = (ring, ring.map_or(0, |it| it.id), accounts);
        it.holders.retain_mut(|holder| {
            if holder.labels == 0 {
                if holder.has_heard {
                    out(holder.worker, FromTop::Forget { alias });
                }
            } else if !std::mem::replace(&mut holder.has_heard, true) || is_news {
                out(
                    holder.worker,
                    FromTop::Giant(giant.expect("only a giant's labels have aliases")),
                );
            }
            holder.labels > 0
        });
        if it.holders.is_empty() {
            self.aliases.remove(&alias);
        }
        cost
    }
}
