//! Finds the rows that have reached Kafka so late that another topic's later row of their pair is already applied.
//!
//! As a rule there are none, since topics are read in step. But a record may have any timestamp, so the applied rows
//! are not kept in memory.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;

use crate::pairs::{PAIR_CHANGES, Pair, PairRows};
use crate::round::Part;
use crate::sieve::{Rules, Sieve};
use crate::source::Source;

/// Looks back in one topic.
#[derive(Default)]
pub struct LookBack {
    /// The stretches of records that have been fetched, by partition and first offset. One timestamp in the future
    /// would otherwise have all the records behind it fetched for every round.
    stretches: BTreeMap<(usize, i64), Stretch>,
}

#[derive(Clone, Copy)]
struct Stretch {
    end: i64,
    latest_time: Option<i64>,
}

impl LookBack {
    /// Those of the `rows` that this topic has overtaken, as far as it was `read`.
    pub async fn overtaken(
        &mut self,
        rows: &PairRows,
        (source, sieve): (&Source<'_>, &mut Sieve<'_>),
        read: &Part,
    ) -> Result<Vec<(usize, i64, Pair)>> {
        // A topic of all three kinds looks back in itself, and there a partition keeps its own order.
        let is_own = read.mapping.input == PAIR_CHANGES;
        if is_own && read.spans.len() < 2 {
            return Ok(Vec::new());
        }
        let Some(since) = rows.iter().map(|it| it.0.time).min() else { return Ok(Vec::new()) };
        let mut latest = HashMap::<_, BTreeMap<_, i64>>::new();
        let firsts = source.first_after(since.saturating_sub(1)).await?;
        let known = std::mem::take(&mut self.stretches);
        for (index, (first, end)) in firsts.into_iter().zip(read.ends()).enumerate() {
            let mut next = first.unwrap_or(end);
            while next < end {
                let stretch = match known.get(&(index, next)) {
                    Some(&stretch) if stretch.latest_time < Some(since) => stretch,
                    _ => {
                        let (offsets, mut records) = source.some_of(index, next..end).await?;
                        let latest_time = records.iter().flatten().map(|it| it.time).max();
                        records.iter_mut().for_each(|it| it.retain(|it| it.time >= since));
                        let rules = Rules { gives_pairs: true, ..Rules::new(&read.mapping) };
                        for (found, row) in sieve.sift(rules, records.into()).await?.pairs {
                            // A repeat has a new timestamp, but was left out.
                            if !read
                                .events
                                .as_ref()
                                .is_some_and(|it| it.has_left_out(index, found.offset))
                            {
                                let times = latest.entry((row.pair, row.is_unlink)).or_default();
                                let time = times.entry(index).or_insert(found.time);
                                *time = found.time.max(*time);
                            }
                        }
                        Stretch { end: offsets.end.min(end), latest_time }
                    }
                };
                self.stretches.insert((index, next), stretch);
                next = stretch.end;
            }
        }
        let late = rows.iter().filter(|(found, row)| {
            let times = latest.get(&(row.pair, !row.is_unlink)).into_iter().flatten();
            (times.filter(|it| !is_own || *it.0 != found.partition))
                .any(|(_, &it)| it > found.time || it == found.time && row.is_unlink)
        });
        Ok(late.map(|(found, row)| (found.partition, found.offset, row.pair)).collect())
    }
}
