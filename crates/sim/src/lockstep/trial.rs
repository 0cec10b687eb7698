//! One counted run: it loads a graph, sends epochs in good time and then late, and checks every digest.

use std::time::Duration;

use clap::Parser;
use tidewater_rings::Change;
use tidewater_workload::{Part, Recipe, Shape, Workload, oracle};

use super::counts::Counts;
use super::ranks::{Beat, Ranks};

/// An epoch's rows come at so many moments, from so many producers. The last moment is that of its close.
const MOMENTS: usize = 10;
const PRODUCERS: usize = 8;

/// The load goes in batches of so many rows, and so many of those to a beat.
const LOAD_BATCH_ROWS: usize = 1 << 14;
const LOAD_BEAT_ROWS: u64 = 1 << 20;

/// A beat by the engines' clocks. A load's are longer, so that it waits for no timer.
const BEAT: Duration = Duration::from_millis(1);
const LOAD_BEAT: Duration = Duration::from_millis(50);

/// The settings of a counted run.
#[derive(Clone, Debug, Parser)]
pub struct Trial {
    /// The kind of graph
    #[arg(long, default_value = "identity")]
    pub shape: Shape,
    /// The share of scale 1 to run. At 0.1 a worker has its true load, and the run needs about 6 GB
    #[arg(long, default_value_t = 0.1)]
    pub scale: f64,
    /// Decides the graph
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many epochs to count. As many come before them uncounted, and half as many late ones follow
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u64).range(2..=500))]
    pub epochs: u64,
    /// Print the counts as one line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Trial {
    /// Runs it. It fails if a digest is wrong.
    pub fn run(&self) -> Result<Counts, String> {
        let workload = Workload::new(Recipe::new(self.shape, self.scale, self.seed));
        let (workload, mut ranks) =
            (workload.map_err(|it| it.to_string())?, Ranks::new(self.scale));
        for piece in workload.pieces(0, Part::WHOLE, LOAD_BEAT_ROWS) {
            rows(&workload, 0, piece).chunks(LOAD_BATCH_ROWS).for_each(|batch| ranks.feed(batch));
            ranks.beat(LOAD_BEAT);
        }
        finish(&mut ranks, LOAD_BEAT);
        let mut run = |count, is_late| {
            Vec::from_iter((0..count).map(|_| run_epoch(&mut ranks, &workload, is_late)))
        };
        run(self.epochs, false);
        let (timely, late) = (run(self.epochs, false), run(self.epochs / 2, true));
        let digests = std::mem::take(&mut ranks.digests);
        drop(ranks);
        let expected =
            oracle::digests(&workload, 0..digests.len() as u64).map_err(|it| it.to_string())?;
        match digests.iter().zip(expected).position(|(&digest, expected)| digest != expected) {
            Some(epoch) => Err(format!("epoch {epoch} has a wrong digest")),
            None => Ok(Counts::of(&timely, &late, self.scale)),
        }
    }
}

fn rows(workload: &Workload, epoch: u64, part: Part) -> Vec<Change> {
    let changes = workload.changes(epoch, part).into_iter();
    changes.map(|it| Change { from: it.from, to: it.to, delta: it.delta }).collect()
}

/// Returns the beats that follow its close. All of an epoch that `is_late` comes with that.
fn run_epoch(ranks: &mut Ranks, workload: &Workload, is_late: bool) -> Vec<Beat> {
    let rows = rows(workload, ranks.unfinished().0, Part::WHOLE);
    for moment in rows.chunks(rows.len().div_ceil(MOMENTS).max(1)) {
        while !is_late && !ranks.beat(BEAT).is_idle {}
        for producer in 0..PRODUCERS {
            ranks.feed(&Vec::from_iter(moment.iter().skip(producer).step_by(PRODUCERS).copied()));
        }
    }
    finish(ranks, BEAT)
}

fn finish(ranks: &mut Ranks, beat: Duration) -> Vec<Beat> {
    let epoch = ranks.unfinished();
    ranks.close();
    std::iter::from_fn(|| (ranks.unfinished() == epoch).then(|| ranks.beat(beat))).collect()
}
