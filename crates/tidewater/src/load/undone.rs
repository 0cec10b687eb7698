//! Whether the links are still as some files left them, which a command has skipped as loaded.
//!
//! A second correction of a pair has the same rows as the first. Only the job can tell whether it is needed again.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::checked::CheckedFile;
use super::clearing::{each_change, has_unlinks};
use super::columns::Columns;
use super::pairs::{Change, Op};
use super::sender::Saved;
use super::standing::last_epoch;
use crate::Timestamp;
use crate::client::{self, Client};

/// Every unlinked pair is looked up, and so many of the others.
const SAMPLED: usize = 1000;
const PAIRS_AT_ONCE: usize = 16;
const LINKS_AT_ONCE: usize = 1000;

/// What a command's files do to one pair.
#[derive(Default)]
struct Effect {
    ids: [String; 2],
    /// Whether they unlink it. The rest is then of the rows after that.
    clears: bool,
    sum: i64,
    until: Option<Timestamp>,
    /// The place of the last file that has it.
    file: usize,
}

/// What the job has for a pair.
#[derive(Clone, Copy, Default, PartialEq)]
struct Held {
    sum: i64,
    is_sighted: bool,
}

impl Effect {
    fn add(&mut self, file: usize, Change { ids, op, .. }: Change) {
        (self.ids, self.file) = (ids.map(|it| String::from_utf8_lossy(it).into()), file);
        match op {
            Op::Add(delta) => self.sum += delta,
            Op::Sight(until) => self.until = self.until.max(Some(until)),
            Op::Unlink => (self.clears, self.sum, self.until) = (true, 0, None),
        }
    }

    /// Whether applying it again would make or remove a link.
    fn would_change(&self, held: Held, now: Timestamp) -> bool {
        let kept = if self.clears { Held::default() } else { held };
        (kept.sum + self.sum > 0) != (held.sum > 0)
            || (kept.is_sighted || self.until > Some(now)) != held.is_sighted
    }
}

/// Fails if a skipped file would change a link. Files without unlinks are asked about only if `is_one_request`, and not
/// when a folder or a history is gone through again, in which later files may well take links back.
pub async fn refuse_undone(
    client: &Client,
    columns: &Columns,
    (files, saved): (&[Arc<CheckedFile>], &[Saved]),
    is_one_request: bool,
) -> Result<()> {
    let is_skipped = |it: usize| saved[it].was_loaded && files[it].rows > 0;
    let unlinks = (0..files.len()).any(|it| is_skipped(it) && has_unlinks(&files[it], columns));
    let is_asked = unlinks || is_one_request && (0..files.len()).any(is_skipped);
    if !is_asked || !columns.changes_pairs() {
        return Ok(());
    }
    let epoch = last_epoch(client).await?;
    let now = epoch.closed_at.as_deref().and_then(Timestamp::not_before);
    let now = now.unwrap_or(Timestamp::LAST_WRITABLE);
    let mut effects = effects(files, columns)?;
    effects.retain(|it| is_skipped(it.file) && (it.clears || is_one_request));
    let confirm = async |effect: Effect| {
        let (path, [from, to]) = (files[effect.file].path.display(), &effect.ids);
        let advice = "to apply its rows again, load it with a new `--tag`";
        let held = match held(client, epoch.epoch, &effect.ids).await {
            // A sender need not be able to read, and another job need not say.
            Err(client::Error::Rejected(_)) if !unlinks => return Ok(()),
            held => held.with_context(|| {
                format!("{path} was loaded before, and its pairs may have changed since; {advice}")
            })?,
        };
        // A second removal may end a link that the first rightly left, so such a pair must also have changed since.
        let then = self::held(client, saved[effect.file].epoch, &effect.ids);
        if effect.would_change(held, now) && (effect.clears || then.await.ok() != Some(held)) {
            bail!(
                "{path} was loaded before, so it was not applied, but its rows would now change the link \
                 between `{}` and `{}`; {advice}",
                crate::rows::printable(from),
                crate::rows::printable(to)
            );
        }
        Ok(())
    };
    stream::iter(effects).map(confirm).buffer_unordered(PAIRS_AT_ONCE).try_collect().await
}

fn effects(files: &[Arc<CheckedFile>], columns: &Columns) -> Result<Vec<Effect>> {
    let (mut cleared, mut sampled) =
        (BTreeMap::<u128, Effect>::new(), BTreeMap::<u128, Effect>::new());
    let mut bound = u128::MAX;
    for (place, file) in files.iter().enumerate() {
        each_change(file, columns, |change| {
            if change.op == Op::Unlink || cleared.contains_key(&change.pair) {
                sampled.remove(&change.pair);
                cleared.entry(change.pair).or_default().add(place, change);
            } else if change.pair < bound {
                sampled.entry(change.pair).or_default().add(place, change);
                if sampled.len() > SAMPLED {
                    bound = sampled.pop_last().map_or(bound, |it| it.0);
                }
            }
        })?;
    }
    let all = cleared.into_values().chain(sampled.into_values());
    Ok(all.filter(|it| it.ids[0] != it.ids[1]).collect())
}

/// It reads both accounts' links by turns, since one may have millions.
async fn held(client: &Client, epoch: u64, ids: &[String; 2]) -> Result<Held, client::Error> {
    let rings = client.rings(Some(epoch)).with_text_ids();
    let mut lists = ids.clone().map(|it| rings.links(it));
    for end in (0..2).cycle() {
        let Some(page) = lists[end].next(LINKS_AT_ONCE).await? else { break };
        if let Some(link) = page.found.iter().find(|it| it.to == ids[1 - end]) {
            return Ok(Held { sum: link.sum, is_sighted: link.until.is_some() });
        } else if page.found.len() < LINKS_AT_ONCE {
            break;
        }
    }
    Ok(Held::default())
}
