//! Whether the links are still as some files left them, which a command has skipped as loaded.
//!
//! A second correction of a pair has the same rows as the first. Only the job can tell whether it is needed again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::checked::CheckedFile;
use super::clearing::{each_change, has_unlinks};
use super::columns::{Columns, LOG};
use super::mending::REDO;
use super::pairs::{Change, Op};
use super::record::Earlier;
use super::sender::Saved;
use super::standing::{ADVICE, last_epoch};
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

/// How many of a file's pairs are looked up, besides those that it unlinks.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    None,
    Sample,
    All,
}

/// Fails if a skipped file would change a link. When a folder or a history is gone through again, later files may well
/// have taken links back. So the very file that was loaded is asked about only if it has unlinks, or if the command
/// `is_one_request`. Any other file with its rows may be meant anew, as may one that release 0.6 seems to have loaded.
pub async fn refuse_undone(
    client: &Client,
    columns: &Columns,
    (files, saved): (&[Arc<CheckedFile>], &[Saved]),
    is_one_request: bool,
) -> Result<()> {
    let is_skipped = |it: usize| saved[it].was_loaded && files[it].rows > 0;
    let unlinks = (0..files.len()).any(|it| is_skipped(it) && has_unlinks(&files[it], columns));
    let mut asked = Vec::new();
    for (file, Saved { writing, was_loaded, .. }) in files.iter().zip(saved) {
        let is_another = *was_loaded && *writing != Some(file.source.writing()?);
        asked.push(if is_one_request || is_another { Asked::Sample } else { Asked::None });
    }
    let former = |it: usize| Some((&files[it].former.as_ref().filter(|_| is_skipped(it))?.0, it));
    let mut alike = BTreeSet::from_iter((0..files.len()).filter_map(former));
    alike.retain(|_| columns.mapping.is_some());
    if !alike.is_empty() {
        let earlier = Earlier::read(client, &columns.input_name).await?;
        alike.retain(|it| !earlier.records.contains_key(&files[it.1].key));
    }
    for &(key, place) in &alike {
        // Of two files with one record, only one was ever applied.
        let has_twin = alike.range((key, 0)..=(key, usize::MAX)).nth(1).is_some();
        asked[place] = if has_twin { Asked::All } else { Asked::Sample };
    }
    let is_asked = unlinks || (0..files.len()).any(|it| is_skipped(it) && asked[it] != Asked::None);
    if !is_asked || !columns.changes_pairs() {
        return Ok(());
    }
    let epoch = last_epoch(client).await?;
    let now = epoch.closed_at.as_deref().and_then(Timestamp::not_before);
    let now = now.unwrap_or(Timestamp::LAST_WRITABLE);
    let mut effects = effects((files, saved), &asked, columns)?;
    effects.retain(|it| is_skipped(it.file) && (it.clears || asked[it.file] != Asked::None));
    let confirm = async |effect: Effect| {
        let (path, [from, to]) = (files[effect.file].path.display(), &effect.ids);
        let held = match held(client, epoch.epoch, &effect.ids).await {
            // A sender need not be able to read, and another job need not say.
            Err(client::Error::Rejected(_)) if !unlinks && alike.is_empty() => return Ok(()),
            held => held.with_context(|| {
                format!("the rows of {path} were loaded before, and its pairs may have changed since; {ADVICE}")
            })?,
        };
        if !effect.would_change(held, now) {
            return Ok(());
        }
        if asked[effect.file] == Asked::All {
            let twins = alike.iter().filter(|it| Some(it.0) == former(effect.file).map(|it| it.0));
            let twins = Vec::from_iter(twins.map(|it| files[it.1].path.display().to_string()));
            bail!(
                "{} give the same sightings, and only one of them was ever applied; load each that may be new \
                 by itself with a new `--tag`, and only then give `--skip-loaded`",
                twins.join(" and ")
            );
        }
        ensure!(
            saved[effect.file].writing.is_some() || columns.input_name != LOG || !effect.clears,
            "release 0.6 loaded {path}, and the link between `{}` and `{}` is not as that leaves it; 0.6 may have applied \
             its rows out of order, so {REDO}",
            crate::rows::printable(from),
            crate::rows::printable(to)
        );
        // A second removal may end a link that the first rightly left, so such a pair must also have changed since.
        let mut doubt = "";
        if !effect.clears {
            match self::held(client, saved[effect.file].epoch, &effect.ids).await {
                Ok(then) if then == held => return Ok(()),
                Ok(_) => {}
                Err(_) => {
                    doubt = ", and the cluster cannot say whether that pair has changed since"
                }
            }
        }
        bail!(
            "the rows of {path} were loaded before, so it was not applied, but they would now change the link \
             between `{}` and `{}`{doubt}; {ADVICE}",
            crate::rows::printable(from),
            crate::rows::printable(to)
        )
    };
    stream::iter(effects).map(confirm).buffer_unordered(PAIRS_AT_ONCE).try_collect().await
}

/// A pair that a later file changes counts as that file's, unless that only sights it, which takes nothing back. Files'
/// changes add up only if the cluster applied them in that order.
fn effects(
    (files, saved): (&[Arc<CheckedFile>], &[Saved]),
    asked: &[Asked],
    columns: &Columns,
) -> Result<Vec<Effect>> {
    let (mut certain, mut sampled) =
        (BTreeMap::<u128, Effect>::new(), BTreeMap::<u128, Effect>::new());
    let mut bound = u128::MAX;
    for (place, file) in files.iter().enumerate() {
        each_change(file, columns, |change| {
            let is_certain = change.op == Op::Unlink || asked[place] == Asked::All;
            if is_certain || certain.contains_key(&change.pair) {
                sampled.remove(&change.pair);
                certain.entry(change.pair).or_default().add(place, change);
                return;
            }
            let Saved { epoch, was_loaded, .. } = saved[place];
            let is_asked = was_loaded && asked[place] != Asked::None;
            let follows = (sampled.get(&change.pair))
                .is_some_and(|it| !was_loaded || saved[it.file].epoch <= epoch);
            if follows && (is_asked || !matches!(change.op, Op::Sight(_))) {
                sampled.entry(change.pair).or_default().add(place, change);
            } else if is_asked && change.pair < bound {
                let (pair, mut effect) = (change.pair, Effect::default());
                effect.add(place, change);
                sampled.insert(pair, effect);
                if sampled.len() > SAMPLED {
                    bound = sampled.pop_last().map_or(bound, |it| it.0);
                }
            }
        })?;
    }
    let all = certain.into_values().chain(sampled.into_values());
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
