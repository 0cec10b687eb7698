//! Where a new connector begins in a partition: at its earliest record, or at a time, after a backfill.

use anyhow::{Result, ensure};
use tidewater::Timestamp;

use crate::broker::Partition;
use crate::overrides::Overrides;
use crate::round::Span;

/// An empty span before the partition's earliest record.
pub async fn at_earliest(partition: &Partition<'_>) -> Result<Span> {
    let leader_epoch = partition.leader_epoch().await?;
    let earliest = partition.offsets().await?.start;
    let expired_in = (earliest > 0).then_some(leader_epoch);
    Ok(Span { offsets: earliest..earliest, expired_in, ..Span::default() })
}

/// An empty span before offset `first`, below which every record that is held is earlier than `time`. Only such a
/// record shows that none from that time on has expired.
pub async fn at_time(
    (partition, index): (&Partition<'_>, usize),
    (time, first): (i64, i64),
    overrides: &Overrides,
) -> Result<Span> {
    let leader_epoch = partition.leader_epoch().await?;
    if let Some(last) = partition.last_before(first).await?.filter(|it| it.time < time) {
        return Ok(Span {
            offsets: first..first,
            last: Some(last.fingerprint()),
            gap: first - 1 - last.offset,
            seen_in: Some(last.leader_epoch.max(leader_epoch)),
            expired_in: None,
        });
    }
    let span = at_earliest(partition).await?;
    let (earliest, prefix) = (span.offsets.start, &overrides.prefix);
    ensure!(
        earliest <= overrides.first_unexcused(index, 0),
        "{partition} has expired up to offset {earliest}, and holds no record from before {}, so some since then may be gone; backfill up to a later time and give that, or if none is gone, give --set-aside-before {prefix}{index}:{earliest}",
        Timestamp(time)
    );
    Ok(span)
}
