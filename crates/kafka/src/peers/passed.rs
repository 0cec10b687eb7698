//! Looks among the links that are applied for any that are no earlier than an unlink of their pair.
//!
//! As a rule no link is that late, since links wait for unlinks. But an unlink may have any timestamp, so the
//! links are not kept in memory.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tidewater::rows::Input;

use super::pending::{About, rows_of};
use super::rules::Candidate;
use crate::pairs::Pair;
use crate::round::Round;
use crate::sieve::Sieve;
use crate::source::Source;

#[derive(Default)]
pub struct Passed {
    /// The stretches of records that have been fetched, by partition and first offset. One timestamp in the future
    /// would otherwise have all the records behind it fetched for every unlink.
    stretches: BTreeMap<(usize, i64), Stretch>,
}

#[derive(Clone, Copy)]
struct Stretch {
    end: i64,
    latest_time: Option<i64>,
}

impl Passed {
    /// Those of the `unlinks` that a link has overtaken, in a round before the peer's `head`.
    pub async fn overtaken(
        &mut self,
        unlinks: &[Candidate],
        source: &Source<'_>,
        head: &Round,
        sieve: &mut Sieve<'_>,
        input: &Input,
    ) -> Result<Vec<(usize, i64, Pair)>> {
        let Some(since) = unlinks.iter().map(|it| it.time).min() else { return Ok(Vec::new()) };
        let mut latest: HashMap<_, _> = unlinks.iter().map(|it| (it.pair, None)).collect();
        let firsts = source.first_after(since.saturating_sub(1)).await?;
        let known = std::mem::take(&mut self.stretches);
        for (index, (first, end)) in firsts.into_iter().zip(head.starts()).enumerate() {
            let mut next = first.unwrap_or(end);
            while next < end {
                let stretch = match known.get(&(index, next)) {
                    Some(&stretch) if stretch.latest_time < Some(since) => stretch,
                    _ => {
                        let (offsets, mut records) = source.some_of(index, next..end).await?;
                        let latest_time = records.iter().flatten().map(|it| it.time).max();
                        records.iter_mut().for_each(|it| it.retain(|it| it.time >= since));
                        for row in rows_of(records.into(), head, sieve, input).await? {
                            if let About::Pair(pair) = row.about
                                && !head.events.as_ref().is_some_and(|it| row.is_repeat(index, it))
                            {
                                latest.entry(pair).and_modify(|it| *it = Some(row.time).max(*it));
                            }
                        }
                        Stretch { end: offsets.end.min(end), latest_time }
                    }
                };
                self.stretches.insert((index, next), stretch);
                next = stretch.end;
            }
        }
        let late = unlinks.iter().filter(|it| latest[&it.pair] >= Some(it.time));
        Ok(late.map(|it| (it.partition, it.offset, it.pair)).collect())
    }
}
