//! Takes each change to the one shard that keeps its link.
//!
//! ```text
//!  an addition:  source ─▶ far end's owner ─▶ key's owner ─▶ (far end's owner, if it is new) ─▶ key's home
//!  a removal:    source ────────────────────▶ key's owner ─▶ key's home
//! ```
//!
//! An addition to a hub goes like a removal, since every worker knows a hub's home. A new account takes the home of
//! its first neighbour. An owner gives out a home only with a row that goes on to it, so every entry has a vertex.

use crate::balance::Balance;
use crate::change::{Change, mix};
use crate::directory::{Directory, LOOKED_UP};
use crate::hubs::Hubs;
use crate::ids::Home;
use crate::message::{Message, Row};

/// About how many of a batch's latest links are remembered.
const RECENT: usize = 512;

/// The first message for a row. Only an addition is likely to make a ghost, and so to need the far end's home.
#[inline]
pub fn start(row: Row) -> Message {
    if row.delta > 0 && row.home.is_none() { Message::AskFar(row) } else { Message::AskKey(row) }
}

/// Starts a batch of changes on its way.
pub fn dispatch(mut changes: Vec<Change>, hubs: &Hubs, out: &mut Vec<Message>) {
    changes.retain(|it| it.from != it.to && it.delta != 0);
    add_up_repeats(&mut changes);
    out.extend(changes.into_iter().map(|it| start(hubs.row(it.from, it.to, it.delta.into()))));
}

/// One worker, as the owner of its accounts.
pub struct Owner<'a, 'd, F> {
    pub directory: &'a mut Directory<'d>,
    pub hubs: &'a Hubs<'d>,
    pub balance: &'a mut Balance,
    /// Is shown each row that names a new account: that account, its neighbour and the delta. It may keep the row.
    pub sets_aside: F,
}

impl<F: FnMut((u64, u64), i64) -> bool> Owner<'_, '_, F> {
    /// Passes on rows that ask for the far end's home.
    pub fn answer_for_far_ends(&mut self, rows: &[Row], out: &mut Vec<Message>) {
        for group in rows.chunks(LOOKED_UP) {
            for (&row, home) in
                group.iter().zip(self.directory.homes(group.iter().map(|it| it.far)))
            {
                // An earlier row of the group may have given it one.
                match (home.or_else(|| self.directory.home(row.far)), row.home) {
                    (None, None) if (self.sets_aside)((row.far, row.key), row.delta) => {}
                    (home, None) => out.push(Message::AskKey(Row { home, ..row })),
                    (home @ Some(_), Some(to)) => out.push(Message::Apply(to, Row { home, ..row })),
                    // It is born beside its key even on a crowded shard, which would have a ghost of it anyway.
                    (None, Some(to)) => {
                        self.directory.add(row.far, to);
                        out.push(Message::Apply(to, row));
                    }
                }
            }
        }
    }

    /// The same, for rows that ask for the key's home.
    pub fn answer_for_keys(&mut self, rows: &[Row], out: &mut Vec<Message>) {
        for group in rows.chunks(LOOKED_UP) {
            for (&row, home) in
                group.iter().zip(self.directory.homes(group.iter().map(|it| it.key)))
            {
                let home = match home.or_else(|| self.directory.home(row.key)) {
                    Some(home) => home,
                    None if (self.sets_aside)((row.key, row.far), row.delta) => continue,
                    None => self.first_home(row),
                };
                out.push(match row.delta > 0 && row.home.is_none() {
                    true => Message::AskFar(Row { home: Some(home), ..row }),
                    false => Message::Apply(home, row),
                });
            }
        }
    }

    /// Gives a home to a new key.
    fn first_home(&mut self, row: Row) -> Home {
        let home = match row.home {
            _ if row.delta < 0 || self.hubs.home(row.far).is_some() => {
                self.balance.anywhere(row.key)
            }
            Some(home) if self.balance.has_room(home) => home,
            _ => self.balance.for_a_pair(),
        };
        self.directory.add(row.key, home);
        home
    }
}

/// Replaces the repeats of a recent link by their sums, since one link cannot be spread over workers. Its first
/// change is kept even if the others cancel it, so that the job meets every account that the input names.
fn add_up_repeats(changes: &mut Vec<Change>) {
    let none = Change { from: 0, to: 0, delta: 0 };
    let mut recent = vec![none; changes.len().next_power_of_two().min(RECENT)];
    let (mask, mut sums) = (recent.len() - 1, Vec::new());
    changes.retain(|change| {
        let (from, to) = (change.from.min(change.to), change.from.max(change.to));
        let sum = &mut recent[mix(from ^ to.rotate_left(32)) as usize & mask];
        if (sum.from, sum.to) == (from, to)
            && let Some(delta) = sum.delta.checked_add(change.delta)
        {
            sum.delta = delta;
            return false;
        }
        let old = std::mem::replace(sum, Change { from, to, delta: 0 });
        sums.extend((old.delta != 0).then_some(old));
        true
    });
    changes.extend(sums.into_iter().chain(recent).filter(|it| it.delta != 0));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_batch_that_repeats_a_few_links_shrinks_and_keeps_every_link_and_its_sum() {
        let sums = |changes: &[Change]| {
            let mut sums = BTreeMap::<_, i64>::new();
            for it in changes.iter().filter(|it| it.from != it.to) {
                *sums.entry((it.from.min(it.to), it.from.max(it.to))).or_default() +=
                    i64::from(it.delta);
            }
            sums
        };
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (accounts, rises) = (random.u64(2..60), random.f32());
            let change = |_| {
                let delta = if random.f32() < rises { 1 } else { -1 };
                Change { from: random.u64(..accounts), to: random.u64(..accounts), delta }
            };
            let batch = Vec::from_iter((0..seed * seed / 4).map(change));
            let mut added_up = batch.clone();
            add_up_repeats(&mut added_up);
            assert_eq!(sums(&added_up), sums(&batch));
            assert!(accounts > 4 || added_up.len() <= 30 + batch.len() / 30, "seed {seed}");
        }
    }
}
