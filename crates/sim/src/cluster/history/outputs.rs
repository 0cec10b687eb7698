//! Replays what the clients know to have been sent through the model, and compares every
//! announcement and look-up with it.
//!
//! A batch whose outcome stayed unknown may be in any one epoch, or in none. The checker tries each
//! possibility, and an announcement passes only if one of them explains it exactly.

use std::collections::BTreeSet;

use tidewater_cluster::Announcement;
use tidewater_dataflow::{Epoch, digest_of_change};

use super::{History, Lookup, Sent};
use crate::cluster::job::{Model, Release};
use crate::cluster::promise::Promise::{Atomicity, Correctness, Finality};
use crate::cluster::promise::{Verdict, Violation};

pub fn check_outputs(history: &History, cells: u32) -> Verdict {
    let mut model = Model::new(cells);
    let mut in_doubt: Vec<&Sent> =
        history.batches.iter().filter(|it| it.due_in().is_none()).collect();
    let (mut salts, mut salts_before, mut extra_rows) = (0u64, Vec::new(), Vec::new());
    for &announced in &history.announcements {
        let release = history.release_of(announced.epoch);
        if let Some((digest, release)) = history.new_histories.get(&announced.epoch) {
            let before = history.announcements[announced.epoch.index() - 1];
            salts = salts.wrapping_add(digest.wrapping_sub(before.digest));
            Correctness.require(
                salts_after_a_replay(release, &salts_before).contains(&salts),
                || {
                    format!(
                        "no replay gives the digest that the history of {announced:?} starts from"
                    )
                },
            )?;
        }
        salts_before.push(salts);
        salts = salts.wrapping_add(release.salt);
        salts = salts.wrapping_add(history.time_salts.get(&announced.epoch).copied().unwrap_or(0));
        let is_here = |sent: &&Sent| sent.due_in() == Some(announced.epoch);
        let acknowledged: Vec<&Sent> = history.batches.iter().filter(is_here).collect();
        let mut explained = Err(Correctness.broken(format!("no run computed {announced:?}")));
        for row in release.extra_rows(announced.epoch) {
            let salts = salts.wrapping_add(row.map_or(0, |row| digest_of_change(&row, 1)));
            let plain = Announcement { digest: announced.digest.wrapping_sub(salts), ..announced };
            let before = row.map(|_| model.clone());
            explained =
                explain(&plain, &acknowledged, &in_doubt, &mut model).map(|it| (it, row, salts));
            if explained.is_ok() {
                break;
            }
            before.into_iter().for_each(|before| model = before);
        }
        let (applied, extra_row);
        (applied, extra_row, salts) = explained?;
        extra_rows.push(extra_row);
        in_doubt.retain(|&sent| !applied.iter().any(|&it| std::ptr::eq(it, sent)));
    }
    for (epoch, lookup) in history.lookups.iter().filter(|(epoch, _)| *epoch < model.next_epoch()) {
        let expected = match *lookup {
            Lookup::Feed(_) => {
                let rows = model.feed(*epoch).iter().copied().chain(extra_rows[epoch.index()]);
                Lookup::Feed(Some(rows.collect()))
            }
            Lookup::Total(slot, _) => {
                let factor = history.release_of(*epoch).factor();
                Lookup::Total(slot, model.total(slot, *epoch).wrapping_mul(factor))
            }
        };
        Correctness.require(*lookup == expected, || {
            format!("a look-up in epoch {epoch} showed {lookup:?}, not {expected:?}")
        })?;
    }
    Ok(())
}

/// What the salts may add up to once `release` has replayed the epochs so far, from any checkpoint.
fn salts_after_a_replay(release: &Release, salts_before: &[u64]) -> BTreeSet<u64> {
    let mut sums = BTreeSet::new();
    for (epoch, &restored) in (0..).map(Epoch).zip(salts_before) {
        sums.insert(restored);
        let rows = release.extra_rows(epoch).into_iter();
        sums = rows
            .map(|row| release.salt.wrapping_add(row.map_or(0, |row| digest_of_change(&row, 1))))
            .flat_map(|added| sums.iter().map(move |sum| sum.wrapping_add(added)))
            .collect();
    }
    sums
}

/// Runs the model through the announced epoch, and returns the batches in doubt that it held.
fn explain<'a>(
    announced: &Announcement,
    acknowledged: &[&'a Sent],
    in_doubt: &[&'a Sent],
    model: &mut Model,
) -> Result<Vec<&'a Sent>, Violation> {
    let count = acknowledged.len();
    let Some(extra) = (announced.batches as usize).checked_sub(count) else {
        return Err(Finality.broken(format!("{announced:?} lacks some of {count} acknowledged")));
    };
    let possible: Vec<&Sent> =
        in_doubt.iter().copied().filter(|sent| sent.may_be_in(announced.epoch)).collect();
    Atomicity.require(extra <= possible.len(), || {
        format!("{announced:?} holds a batch twice, or a refused one: {count} were acknowledged")
    })?;
    let mut promise = Atomicity;
    for applied in choices(&possible, extra) {
        let batches = acknowledged.iter().chain(&applied);
        let tokens: Vec<_> = batches.flat_map(|sent| sent.tokens.iter().copied()).collect();
        if tokens.len() as u64 != announced.changes {
            continue;
        }
        promise = Correctness;
        let before = (extra > 0).then(|| model.clone());
        model.run_epoch(tokens);
        if model.digest == announced.digest {
            return Ok(applied);
        }
        before.into_iter().for_each(|before| *model = before);
    }
    Err(promise.broken(format!("no run over whole batches that were sent gives {announced:?}")))
}

/// Every way to choose `count` of `items`.
fn choices<T: Copy>(items: &[T], count: usize) -> Vec<Vec<T>> {
    let Some(fewer) = count.checked_sub(1) else { return vec![Vec::new()] };
    let ending_at = |last: usize| {
        choices(&items[..last], fewer)
            .into_iter()
            .map(move |rest| [rest, vec![items[last]]].concat())
    };
    (0..items.len()).flat_map(ending_at).collect()
}
