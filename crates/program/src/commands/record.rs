//! The lines that `replay`, `bench` and `check` print, as words or as JSON.

use std::fmt::{self, Display};
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};
use tidewater::client::Announcement;
use tidewater_workload::{Recipe, Upheaval};

use super::feed::Timing;

/// The first line of a benchmark's record: all that `check` needs to know what was sent.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub recipe: Recipe,
    pub last_epoch: u64,
    pub part: u64,
    pub parts: u64,
    pub period_ms: f64,
    pub burst: bool,
}

/// One epoch. Times run from the instant at which it was due; for epoch 0, from its first row.
#[derive(Serialize, Deserialize)]
pub struct EpochLine {
    pub epoch: u64,
    pub digest: String,
    pub latency_ms: f64,
    pub acknowledged_ms: f64,
    pub closed_ms: f64,
    pub changes: u64,
    pub iterations: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub upheaval: Option<Upheaval>,
}

/// The last line of a benchmark. Times and counts leave out epoch 0, but it too can be `wrong`.
#[derive(Serialize)]
pub struct Summary {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub epochs: usize,
    pub checked: usize,
    pub wrong: usize,
    /// The slowest of the epochs that rename the largest ring.
    pub upheaval_max_ms: Option<f64>,
    pub load_s: f64,
}

/// If the reader has left, the command goes on without it, and its exit code still tells the truth.
pub fn print(line: &(impl Serialize + Display), json: bool) -> Result<()> {
    let text = if json { serde_json::to_string(line)? } else { line.to_string() };
    tidewater::unless_reader_left(writeln!(std::io::stdout(), "{text}").map_err(Into::into))
}

pub fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

impl From<Timing> for EpochLine {
    fn from(Timing { announcement, latency, acknowledged, closed, .. }: Timing) -> Self {
        Self::new(announcement, [acknowledged, closed, latency])
    }
}

impl EpochLine {
    /// With the times until its batches were acknowledged, its close was, and it was announced.
    pub fn new(announcement: Announcement, times: [Duration; 3]) -> Self {
        let Announcement { epoch, digest, changes, iterations, .. } = announcement;
        let [acknowledged_ms, closed_ms, latency_ms] = times.map(milliseconds);
        let upheaval = None;
        Self {
            epoch,
            digest,
            latency_ms,
            acknowledged_ms,
            closed_ms,
            changes,
            iterations,
            upheaval,
        }
    }
}

/// Times in ascending order.
pub struct Latencies(Vec<f64>);

impl Latencies {
    pub fn new(times: impl Iterator<Item = f64>) -> Self {
        let mut times = Vec::from_iter(times);
        times.sort_by(f64::total_cmp);
        Self(times)
    }

    /// By nearest rank, so that each figure is a latency that really occurred.
    pub fn percentile(&self, percent: usize) -> f64 {
        (self.0.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |place| self.0[place])
    }
}

impl Summary {
    /// Sums up the epochs from 0, none of them checked yet.
    pub fn of(lines: &[EpochLine]) -> Self {
        let timed = || lines.iter().skip(1);
        let latencies = Latencies::new(timed().map(|line| line.latency_ms));
        let upheavals = timed().filter(|line| line.upheaval.is_some());
        Self {
            p50_ms: latencies.percentile(50),
            p99_ms: latencies.percentile(99),
            max_ms: latencies.percentile(100),
            epochs: timed().count(),
            checked: 0,
            wrong: 0,
            upheaval_max_ms: upheavals.map(|line| line.latency_ms).reduce(f64::max),
            load_s: lines.first().map_or(0.0, |initial| initial.latency_ms.round() / 1000.0),
        }
    }
}

impl Display for Heading {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { recipe: Recipe { shape, scale, seed, .. }, last_epoch, period_ms, .. } = self;
        write!(
            formatter,
            "{shape} at scale {scale}, seed {seed}: {last_epoch} epochs of {period_ms} ms"
        )
    }
}

impl Display for EpochLine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, digest, latency_ms, acknowledged_ms, closed_ms, .. } = self;
        let changes = HumanCount(self.changes).to_string();
        write!(
            formatter,
            "epoch {epoch:>4}  {digest}  {changes:>9} changes  {latency_ms:>7.1} ms"
        )?;
        write!(formatter, "  (acknowledged at {acknowledged_ms:.1}, closed at {closed_ms:.1})")?;
        self.upheaval.map_or(Ok(()), |upheaval| write!(formatter, "  {upheaval:?}"))
    }
}

impl Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, max_ms, epochs, checked, wrong, .. } = self;
        write!(formatter, "p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, worst {max_ms:.1} ms; ")?;
        write!(formatter, "{epochs} epochs, {checked} checked, {wrong} wrong")
    }
}
