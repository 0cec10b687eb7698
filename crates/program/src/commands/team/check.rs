//! Compares what a team's readers were told with what they should have been.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tidewater_workload::team::{Alert, Model, RingFacts, Team, code_of};

use super::super::record::EpochLine;
use super::readers::{Answers, MAX_SIZE};

/// Up to so many epochs: the last, the last in which a minute's sightings lapse, and others spread evenly.
pub fn chosen_epochs(last: u64, count: usize) -> BTreeSet<u64> {
    let (mut chosen, parts) = (BTreeSet::new(), count as u64);
    for epoch in [last, last / 60 * 60].into_iter().chain((1..parts).map(|it| last * it / parts)) {
        chosen.extend((chosen.len() < count).then_some(epoch));
    }
    chosen
}

/// Returns how many were planted, if each had its alert in its own epoch.
pub fn planted_rings(team: &Team, answers: &Answers) -> Result<usize> {
    let mut count = 0;
    for (epoch, told) in (1..).zip(&answers.alerts) {
        for planted in team.planted(epoch) {
            let ring = planted.members.iter().map(|it| code_of(&it.text())).min().unwrap_or(0);
            let ring = RingFacts { ring, size: planted.members.len() as u64, flagged: 1 };
            ensure!(
                told.alerts.binary_search(&Alert { ring, was: BTreeSet::new() }).is_ok(),
                "epoch {epoch} lacks the alert of the ring of {}",
                planted.members[0].text()
            );
            count += 1;
        }
    }
    Ok(count)
}

/// Checks one epoch's digest, look-ups and alerts.
pub fn epoch(
    team: &Team,
    &EpochLine { epoch, ref digest, .. }: &EpochLine,
    answers: &Answers,
) -> Result<()> {
    let model = Model::of(team, epoch);
    let right = format!("{:016x}", model.digest());
    ensure!(*digest == right, "epoch {epoch} has the digest {digest}, but the model says {right}");
    for (id, found) in
        answers.look_ups.iter().filter(|it| it.epoch == epoch).flat_map(|it| &it.found)
    {
        let right = model.ring_of(code_of(&id.text()));
        ensure!(*found == right, "in epoch {epoch}, {} was in {found:?}, not {right:?}", id.text());
    }
    let Some(told) = epoch.checked_sub(1).and_then(|it| answers.alerts.get(it as usize)) else {
        return Ok(());
    };
    let right = model.alerts(&Model::of(team, epoch - 1), MAX_SIZE);
    // An alert names at most 1,000 earlier rings.
    let is_same = |told: &Alert, right: &Alert| {
        told.ring == right.ring && told.was.iter().eq(right.was.iter().take(1000))
    };
    let mut places = 0..told.alerts.len().max(right.len());
    let pair = |place| (told.alerts.get(place), right.get(place));
    match places
        .find(|&it| !matches!(pair(it), (Some(told), Some(right)) if is_same(told, right)))
        .map(pair)
    {
        Some((told, right)) => bail!("epoch {epoch} has the alert {told:?} in place of {right:?}"),
        None => Ok(()),
    }
}
