//! The first page of a list that the workers have between them.

use tidewater_dataflow::{AsOf, Record};

/// The smallest `limit` items that the workers have between them. Each answers `wanted(count)` with its
/// smallest `count`, in order, and an `R` that is ignored. An item that several have counts once.
pub async fn smallest<J: AsOf, Q: Record + Sync, T: Record + Ord + Copy, R: Record>(
    job: &J,
    name: &str,
    limit: usize,
    wanted: impl Fn(u32) -> Q,
) -> Result<Vec<T>, J::Error> {
    // Items are usually spread evenly, so each worker is first asked for little over its share.
    let mut count =
        as_count((limit.saturating_mul(2) / job.router().workers() as usize).saturating_add(16));
    loop {
        let shares: Vec<(Vec<T>, R)> = job.ask_all_retained(name, wanted(count)).await?;
        let complete_to = complete_to(&shares, count);
        let items = shares.into_iter().flat_map(|share| share.0);
        let mut items: Vec<T> =
            items.filter(|&it| complete_to.is_none_or(|last| it <= last)).collect();
        items.sort_unstable();
        items.dedup();
        if complete_to.is_none() || items.len() >= limit {
            items.truncate(limit);
            return Ok(items);
        }
        count = as_count(limit).min(count.saturating_mul(8));
    }
}

/// How many items to ask one worker for. No answer could hold more than this gives at most.
pub(super) fn as_count(limit: usize) -> u32 {
    u32::try_from(limit).unwrap_or(u32::MAX)
}

/// The item up to which no worker has left any out, if some may have had more than `count`.
pub(super) fn complete_to<T: Ord + Copy, R>(shares: &[(Vec<T>, R)], count: u32) -> Option<T> {
    shares.iter().filter_map(|(items, _)| items.get(count as usize - 1).copied()).min()
}
