//! Starts a batch of changes on its way, so that no link or account that floods it makes work for one worker.

use super::end::{End, Message};
use crate::change::{Change, mix};

/// An account floods a batch if it is in a quarter of so many of its changes.
const SAMPLED: usize = 16;

/// No account floods a batch that is so many times smaller than what makes an account hot.
const SMALLEST_FLOOD: usize = 64;

/// About how many of a batch's latest links are remembered.
const RECENT: usize = 512;

/// The messages for both ends of each change. See [`Limits::hot`](crate::Limits).
pub fn dispatch(mut changes: Vec<Change>, hot: u32) -> Vec<Message> {
    add_up_repeats(&mut changes);
    let may_flood = changes.len() > hot as usize / SMALLEST_FLOOD;
    let flooding = if may_flood { flooding_accounts(&changes) } else { Vec::new() };
    let mut messages = Vec::with_capacity(2 * changes.len());
    let ends = changes.into_iter().flat_map(|it| End::both((it.from, it.to), it.delta.into()));
    messages.extend(ends.map(|end| match flooding.contains(&end.account) {
        true => Message::ToDeputy(end),
        false => Message::ToOwner(end),
    }));
    messages
}

fn flooding_accounts(changes: &[Change]) -> Vec<u64> {
    let sample = (0..SAMPLED).map(|it| changes[it * changes.len() / SAMPLED]);
    let mut accounts = Vec::from_iter(sample.flat_map(|it| [it.from, it.to]));
    accounts.sort_unstable();
    accounts.chunk_by(u64::eq).filter(|it| it.len() >= SAMPLED / 4).map(|it| it[0]).collect()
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
    use crate::Limits;
    use crate::phase::Routed;

    #[test]
    fn the_ends_of_an_account_that_floods_a_batch_are_shared_among_workers() {
        let router =
            tidewater_dataflow::TestCluster::new(crate::dataflow, 1, 64, 0).unwrap().router();
        let changes = Vec::from_iter((1..=8192).map(|to| Change { from: 0, to, delta: -1 }));
        let mut counts = [0; 64];
        for message in dispatch(changes, Limits::default().hot) {
            counts[message.worker(&router).index()] += 1;
        }
        assert!(counts.iter().all(|&it| it < 400), "{counts:?}");
    }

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
