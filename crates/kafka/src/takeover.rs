//! Takes a topic over from the connector that has been reading it, so that each of its records still counts once.

use anyhow::{Context, Result, bail};

use crate::batches::{Batches, Verdict};
use crate::broker::{Brokers, Partition};
use crate::progress::Progress;
use crate::round::Part;

/// The progress of the connector of this `name`, if that reads this `topic`.
pub async fn progress_of<'a>(
    brokers: &'a Brokers,
    name: &str,
    topic: &str,
) -> Result<Option<Progress<'a>>> {
    let progress =
        Progress::open(Partition::own(brokers, &format!("{name}.progress")).await?).await?;
    Ok(progress.head().is_some_and(|it| it.round.main.topic == topic).then_some(progress))
}

/// Ends the connector with this `progress` and these `batches`, and says how far it has got.
///
/// Its first unused id is sent with no rows. It then stops at that id, however late it comes to send it.
pub async fn retire(progress: &Progress<'_>, batches: &Batches<'_>, cluster: &str) -> Result<Part> {
    let (name, round) = (batches.name, &progress.head().context("its progress is gone")?.round);
    let cannot =
        |why| format!("cannot take `{}` over from the connector `{name}`, {why}", round.main.topic);
    if round.cluster != cluster || !round.others.is_empty() {
        bail!(cannot("which has last fed another cluster, or reads several topics"));
    }
    for sequence in round.sequence..=round.next_sequence() {
        match batches.use_up(round, sequence).await? {
            Verdict::Applied(_) => {}
            Verdict::OtherRows | Verdict::Forgotten => continue,
            Verdict::Absent => bail!(cannot("since the cluster lacks some of its batches")),
        }
        // Its own batch may have had no rows either.
        if !matches!(batches.use_up(round, sequence + 1).await?, Verdict::Applied(_)) {
            break;
        }
        let last = match round.after.filter(|_| sequence < round.next_sequence()) {
            // Its last round was never sent.
            Some(before) => {
                progress
                    .entry(before, None)
                    .await?
                    .context(cannot("whose progress has expired"))?
                    .round
            }
            None => round.clone(),
        };
        return Ok(Part { taken_from: Some(name.into()), ..last.main.emptied() });
    }
    bail!(cannot("which is still running; stop it"))
}
