//! `tidewater bench --shape team`: producers, a reader of alerts and look-ups, all on fixed schedules.
//!
//! Nothing waits for the cluster before it is due, so a refusal or a stall counts as lateness.

mod check;
mod producers;
mod readers;
mod schedule;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tidewater::Ids;
use tidewater::client::{Announcement, Client};
use tidewater_workload::Part;
use tidewater_workload::team::{KINDS, Team};
use tokio::time::Instant;

use self::readers::Answers;
use self::schedule::Schedule;
use super::feed::Pace;
use super::record::{self, EpochLine, Latencies, Summary, milliseconds};

/// One process's share of a run.
pub struct TeamRun {
    pub team: Arc<Team>,
    pub part: Part,
    pub pace: Pace,
    pub last_epoch: u64,
    pub json: bool,
}

/// What it saw.
pub struct Seen {
    lines: Vec<EpochLine>,
    answers: Answers,
}

/// The line before the summary.
#[derive(Serialize)]
struct Reads {
    alerts: usize,
    alerts_p99_ms: f64,
    planted_rings: usize,
    look_ups: usize,
    look_ups_p50_ms: f64,
    look_ups_p99_ms: f64,
    /// The most epochs by which an answer was behind the last epoch that was due.
    look_ups_most_behind: u64,
}

/// The ids that the cluster must have.
pub fn ids() -> Ids {
    Ids::Text { kinds: KINDS.map(String::from).into() }
}

impl TeamRun {
    pub async fn measure(&self, clients: &[Client]) -> Result<Seen> {
        let Self { team, part, pace, last_epoch, .. } = self;
        ensure!(
            tidewater::ids_of(&clients[0]).await? == ids(),
            "the shape `team` needs a cluster with `--ids text --kinds {}`",
            KINDS.join(",")
        );
        let (began, mut announcements) = (Instant::now(), clients[0].announcements(Some(0)));
        let load = producers::load(team, clients, *part).await?;
        let first = announcements.next().await?;
        let mut lines = vec![self.report(first, began.elapsed(), began, load)?];

        let start = Instant::now() + pace.settle;
        let schedule = Schedule { start, period: pace.period, last_epoch: *last_epoch };
        let (steps, mut sent) = tokio::sync::mpsc::unbounded_channel();
        let (announce, announced) = tokio::sync::watch::channel(0);
        let timing = async {
            // An announcement is timed as it comes, though the close may be confirmed later.
            for epoch in 1..=*last_epoch {
                let announcement = announcements.next().await?;
                let latency = schedule.due(epoch).elapsed();
                announce.send_replace(epoch);
                let Some(steps) = sent.recv().await else { break };
                lines.push(self.report(announcement, latency, schedule.due(epoch), steps)?);
            }
            anyhow::Ok(())
        };
        let producing =
            producers::run(team, clients, (*part, pace.batches), schedule, (steps, announced));
        let reading = readers::run(team, &clients[0], *part, schedule);
        let ((), (), answers) = tokio::try_join!(producing, timing, reading)?;
        Ok(Seen { lines, answers })
    }

    /// Planted rings are always checked, and so many `epochs` against the model.
    pub fn conclude(&self, Seen { lines, answers }: &Seen, epochs: usize) -> Result<()> {
        let planted = check::planted_rings(&self.team, answers);
        let chosen = check::chosen_epochs(self.last_epoch, epochs);
        let of_epoch =
            |&epoch: &u64| check::epoch(&self.team, &lines[epoch as usize], answers).err();
        let mut faults = Vec::from_iter(chosen.iter().filter_map(of_epoch));
        let planted_rings = planted.unwrap_or_else(|fault| {
            faults.push(fault);
            0
        });
        let alerts = Latencies::new(answers.alerts.iter().map(|it| milliseconds(it.latency)));
        let look_ups = Latencies::new(answers.look_ups.iter().map(|it| milliseconds(it.latency)));
        let reads = Reads {
            alerts: answers.alerts.iter().map(|it| it.alerts.len()).sum(),
            alerts_p99_ms: alerts.percentile(99),
            planted_rings,
            look_ups: answers.look_ups.len(),
            look_ups_p50_ms: look_ups.percentile(50),
            look_ups_p99_ms: look_ups.percentile(99),
            look_ups_most_behind: answers.look_ups.iter().map(|it| it.behind).max().unwrap_or(0),
        };
        record::print(&reads, self.json)?;
        let summary = Summary { checked: chosen.len(), wrong: faults.len(), ..Summary::of(lines) };
        record::print(&summary, self.json)?;
        faults.into_iter().next().map_or(Ok(()), Err)
    }

    fn report(
        &self,
        announcement: Announcement,
        latency: Duration,
        due: Instant,
        steps: [Instant; 2],
    ) -> Result<EpochLine> {
        let [acknowledged, closed] = steps.map(|it| it.saturating_duration_since(due));
        let line = EpochLine::new(announcement, [acknowledged, closed, latency]);
        record::print(&line, self.json)?;
        Ok(line)
    }
}

impl std::fmt::Display for Reads {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { alerts, alerts_p99_ms, planted_rings, look_ups, .. } = self;
        writeln!(
            to,
            "{alerts} alerts, p99 {alerts_p99_ms:.1} ms; {planted_rings} planted rings found"
        )?;
        write!(
            to,
            "{look_ups} look-ups, p50 {:.1} ms, p99 {:.1} ms, at most {} epochs behind",
            self.look_ups_p50_ms, self.look_ups_p99_ms, self.look_ups_most_behind
        )
    }
}
