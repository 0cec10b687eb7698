//! How many rows a load sends before it has their epoch closed. Those rows are a *slice*.
//!
//! A checkpoint covers whole epochs, so a failure repeats all of one that is unsaved. The cluster limits
//! how many epochs are unsaved, but only their producer can limit the size of each. What a row costs
//! depends on the job and the machines. So **each slice is sized by how long the last one took.**

use std::time::Duration;

use serde::Deserialize;

use crate::timing::SLICE_TIME;

/// About as many rows as a busy core computes in two seconds.
const UNTIMED_ROWS_PER_CORE: u64 = 125_000;
/// A node may have far more workers than cores, so no more than these count.
const MOST_CORES_PER_NODE: u64 = 4;
/// Rows cost several times less time and memory while the job has no state for them to rework.
const CHEAPER_IF_EMPTY: u64 = 4;
/// Rows grow dearer with the state, so one quick slice proves little.
const MOST_GROWTH: f64 = 2.0;
/// An epoch may be slow whatever it holds, and the load must still end.
const LEAST_ROWS_PER_CORE: u64 = UNTIMED_ROWS_PER_CORE / 8;

pub enum Slices {
    /// Of so many rows, counted from the start of the load, so that every run cuts at the same rows.
    Fixed(u64),
    Timed(Timed),
}

pub struct Timed {
    /// The rows of a slice, and how many times as many the present one may hold.
    size: u64,
    discount: u64,
    least: u64,
    /// The rows that the present one holds, and that the last one held.
    sent: u64,
    last: u64,
}

/// Part of the cluster's status.
#[derive(Deserialize)]
pub struct Layout {
    /// Those of one replica.
    workers: u64,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    workers: u64,
}

impl Layout {
    /// The cores that one replica is assumed to have.
    fn cores(&self) -> u64 {
        let workers = || self.nodes.iter().map(|it| it.workers);
        let cores: u64 = workers().map(|it| it.min(MOST_CORES_PER_NODE)).sum();
        (cores * self.workers / workers().sum::<u64>().max(1)).max(1)
    }
}

impl Slices {
    /// For a cluster whose job `is_empty`, or is not.
    pub fn timed(layout: &Layout, is_empty: bool) -> Self {
        Self::Timed(Timed {
            size: UNTIMED_ROWS_PER_CORE * layout.cores(),
            discount: if is_empty { CHEAPER_IF_EMPTY } else { 1 },
            least: LEAST_ROWS_PER_CORE * layout.cores(),
            sent: 0,
            last: 0,
        })
    }

    /// Adds a batch of so many `rows`, with so many of the load `before` it. Returns whether it begins a slice.
    pub fn add(&mut self, before: u64, rows: u64) -> bool {
        match self {
            Self::Fixed(size) => {
                before.checked_sub(1).is_some_and(|last| last / *size < (last + rows) / *size)
            }
            Self::Timed(it) => {
                let is_full = it.sent > 0 && it.sent + rows > it.size * it.discount;
                if is_full {
                    it.last = std::mem::take(&mut it.sent);
                }
                it.sent += rows;
                is_full
            }
        }
    }
}

impl Timed {
    /// The last slice took so long to send, and was announced so much later. Workers compute rows as they
    /// come, but a long `sending` is mostly a wait for a checkpoint or for the file, which no replay repeats.
    pub fn took(&mut self, sending: Duration, waiting: Duration) {
        let growth = SLICE_TIME.div_duration_f64(sending.min(SLICE_TIME) + waiting);
        let rows = (self.last / self.discount) as f64;
        self.size = ((rows * growth.min(MOST_GROWTH)) as u64).max(self.least);
        self.discount = 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: u64 = 64_000;

    fn layout(workers: u64, on_each: impl IntoIterator<Item = u64>) -> Layout {
        Layout { workers, nodes: on_each.into_iter().map(|workers| Node { workers }).collect() }
    }

    /// The rows of the first 20 slices on 16 cores, if each is announced after a `time` for its rows.
    fn sizes(time: impl Fn(u64) -> Duration) -> Vec<u64> {
        let (mut slices, mut sizes, mut rows) =
            (Slices::timed(&layout(16, [4; 4]), false), vec![], 0);
        while sizes.len() < 20 {
            if let (true, Slices::Timed(timed)) = (slices.add(0, BATCH), &mut slices) {
                timed.took(Duration::ZERO, time(rows));
                sizes.push(std::mem::take(&mut rows));
            }
            rows += BATCH;
        }
        sizes
    }

    #[test]
    fn slices_come_to_take_the_same_time_whatever_a_row_costs() {
        for nanos in [50, 500, 5_000, 12_000] {
            let time = |rows| Duration::from_nanos(rows * nanos);
            let times = Vec::from_iter(sizes(time).into_iter().map(time));
            assert!(times[1..].iter().all(|&it| it <= SLICE_TIME + time(BATCH)), "{times:?}");
            assert!(times[10..].iter().all(|&it| it >= SLICE_TIME - time(BATCH)), "{times:?}");
        }
    }

    #[test]
    fn epochs_that_are_always_slow_do_not_shrink_a_slice_to_nothing() {
        assert_eq!(sizes(|_| Duration::from_secs(10))[19], 3 * BATCH);
    }

    #[test]
    fn neither_a_second_replica_nor_many_workers_on_a_node_count_as_cores() {
        assert_eq!(layout(6, [2; 3]).cores(), 6);
        assert_eq!(layout(512, [64; 16].into_iter().chain([0; 3])).cores(), 32);
        assert_eq!(layout(6, [0; 3]).cores(), 1);
    }
}
