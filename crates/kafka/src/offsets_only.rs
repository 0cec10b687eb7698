//! Finds where a connector of release 0.1 stopped, so that a new progress log can begin there.
//!
//! Its rounds held only offsets, and counted if they lay at the `position` that they named. It sent a round
//! as several batches, numbered from that position, and only after every earlier round was acknowledged.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::batches::Batches;
use crate::broker::{Brokers, Partition};
use crate::round::{Applied, Round, Span};

const BATCH_ROWS: u64 = 200_000;
const BATCH_BITS: u32 = 16;

#[derive(Deserialize)]
struct OldRound {
    position: i64,
    cluster: String,
    topic: String,
    offsets: Vec<Range<i64>>,
}

/// Whether the last record of `log` is of that connector.
pub async fn has_written(log: &Partition<'_>) -> Result<bool> {
    Ok(log.last().await?.is_some_and(|it| serde_json::from_slice::<OldRound>(&it.value).is_ok()))
}

/// Moves a log's `first` round past all that the old connector with this `log` applied as its `batches`.
pub async fn skip_applied(
    first: &mut Round,
    log: &Partition<'_>,
    brokers: &Brokers,
    batches: &Batches<'_>,
) -> Result<()> {
    let (last, name, log) = (last_round(log).await?, batches.name, log.topic());
    ensure!(
        (&last.cluster, &last.topic) == (&first.cluster, &first.main.topic)
            && last.offsets.len() <= first.main.spans.len(),
        "`{log}` is about {} partitions of `{}` and cluster {}, so this connector cannot continue it",
        last.offsets.len(),
        last.topic,
        last.cluster
    );
    // After a migration, an id counts as used if any later one of its producer is.
    let is_used = async |sequence| batches.is_used(first, sequence).await;
    let sequence = (last.position as u64) << BATCH_BITS;
    ensure!(
        is_used(0).await?,
        "the cluster knows no batch of the producer `kafka-{name}`; if that sent any, migrate again and name it"
    );
    ensure!(
        !is_used(sequence + (1 << BATCH_BITS)).await?,
        "the cluster has batches that `{log}` does not record, so which records are applied is unknown"
    );
    let is_applied = is_used(sequence).await?;
    let records: u64 = last.offsets.iter().map(|it| it.end.abs_diff(it.start)).sum();
    ensure!(
        !is_applied || records <= BATCH_ROWS,
        "the last round in `{log}` has several batches, and may be applied in part; have the old connector \
         read one more record into the old cluster, and migrate again"
    );
    for (index, (span, read)) in first.main.spans.iter_mut().zip(last.offsets).enumerate() {
        let next = if is_applied { read.end } else { read.start };
        if next != span.offsets.end {
            let seen_in = Some(Partition::new(brokers, &last.topic, index).leader_epoch().await?);
            *span = Span { offsets: next..next, seen_in, ..Span::default() };
        }
    }
    first.applied = Applied::By(batches.open_epoch().await?);
    Ok(())
}

async fn last_round(log: &Partition<'_>) -> Result<OldRound> {
    for offset in log.offsets().await?.rev() {
        let Some(record) = log.record_at(offset).await? else { break };
        let round: OldRound = serde_json::from_slice(&record.value).ok().with_context(|| {
            format!("{log} is not from release 0.1; a later connector goes on under its own --name")
        })?;
        if round.position == offset {
            return Ok(round);
        }
    }
    bail!("{log} is empty or has expired, so what was read is unknown")
}
