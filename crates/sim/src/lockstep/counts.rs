//! What the beats after an epoch's close add up to, and how long they would take on real machines.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;

use super::ranks::Beat;

/// These were fitted to nine stages of real runs on 128 shared machines. In milliseconds, they are the cost
/// of a phase, of a wide hop, and of a megabyte at the busiest rank.
const PHASE_MS: f64 = 82.0;
const WIDE_HOP_MS: f64 = 7.3;
const MEGABYTE_MS: f64 = 29.0;
/// What storing the last batches, closing and announcing take there.
const OUTSIDE_THE_JOB_MS: f64 = 60.0;

/// An epoch's means after its close, as they would be at scale 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Counts {
    /// The turns that every worker must wait for.
    pub barriers: f64,
    /// The dependent hops.
    pub hops: f64,
    /// Those in which a quarter of the ranks or more get records.
    pub wide_hops: f64,
    /// What the busiest rank of each hop receives, summed over the hops.
    pub busiest_mb: f64,
    /// What all ranks receive.
    pub all_mb: f64,
    /// The latency that this foretells, while the cluster keeps up.
    pub latency_ms: f64,
    /// What an epoch takes once the cluster is behind. At over a second, it never catches up.
    pub cycle_ms: f64,
}

impl Counts {
    /// Takes the beats of each epoch that came in good time, and of each that came whole with its close.
    pub(super) fn of(timely: &[Vec<Beat>], late: &[Vec<Beat>], scale: f64) -> Counts {
        let mean = |epochs: &[Vec<Beat>], count: &dyn Fn(&[Beat]) -> f64| {
            epochs.iter().map(|it| count(it)).sum::<f64>() / epochs.len() as f64
        };
        let megabytes = |bytes: u64| bytes as f64 / scale / 1e6;
        let wide_hops = |beats: &[Beat]| beats.iter().filter(|it| it.is_wide).count() as f64;
        let busiest_mb = |beats: &[Beat]| megabytes(beats.iter().map(|it| it.busiest_bytes).sum());
        let turns = |beats: &[Beat]| BTreeSet::from_iter(beats.iter().filter_map(|it| it.turn));
        let foretell = |beats: &[Beat]| {
            let phases = BTreeSet::from_iter(turns(beats).into_iter().map(|(phase, _)| phase));
            PHASE_MS * phases.len() as f64
                + WIDE_HOP_MS * wide_hops(beats)
                + MEGABYTE_MS * busiest_mb(beats)
        };
        Counts {
            barriers: mean(timely, &|beats| turns(beats).len() as f64),
            hops: mean(timely, &|beats| beats.len() as f64),
            wide_hops: mean(timely, &wide_hops),
            busiest_mb: mean(timely, &busiest_mb),
            all_mb: mean(timely, &|beats| megabytes(beats.iter().map(|it| it.bytes).sum())),
            latency_ms: mean(timely, &foretell) + OUTSIDE_THE_JOB_MS,
            cycle_ms: mean(late, &foretell),
        }
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { barriers, hops, wide_hops, busiest_mb, all_mb, latency_ms, cycle_ms } = self;
        writeln!(
            f,
            "After a close come {barriers:.1} barriers and {hops:.1} hops, of which {wide_hops:.1} are wide."
        )?;
        writeln!(
            f,
            "They carry {all_mb:.1} MB at scale 1, and {busiest_mb:.1} MB to the busiest ranks."
        )?;
        write!(
            f,
            "On 128 shared machines that foretells {latency_ms:.0} ms, or {cycle_ms:.0} ms an epoch once behind."
        )
    }
}
