//! Reads every epoch's alerts, and looks accounts up as a checkout would.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewater::client::Client;
use tidewater_workload::Part;
use tidewater_workload::team::{Alert, Id, RingFacts, Team, code_of};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::schedule::Schedule;

/// The `max_size` of the reader of alerts.
pub const MAX_SIZE: u64 = 500;

pub struct Answers {
    /// From epoch 1 on. Only part 0 reads them.
    pub alerts: Vec<Alerts>,
    pub look_ups: Vec<LookUp>,
}

/// One epoch's, and how long after it was due the last was read.
pub struct Alerts {
    pub alerts: Vec<Alert>,
    pub latency: Duration,
}

pub struct LookUp {
    /// The epoch of the answer, and how many later ones were due when it was asked for.
    pub epoch: u64,
    pub behind: u64,
    pub found: Vec<(Id, RingFacts)>,
    pub latency: Duration,
}

pub async fn run(
    team: &Arc<Team>,
    client: &Client,
    part: Part,
    schedule: Schedule,
) -> Result<Answers> {
    let last_epoch = if part.index() == 0 { schedule.last_epoch } else { 0 };
    let alerts = tokio::spawn(read_alerts(client.clone(), Schedule { last_epoch, ..schedule }));
    let mut look_ups = JoinSet::new();
    for number in (part.index()..).step_by(part.count() as usize) {
        let epochs = number as f64 / team.look_ups_an_epoch();
        if epochs >= schedule.last_epoch as f64 {
            break;
        }
        let (at, due) = (schedule.after(epochs), epochs as u64);
        let (ids, client) = (team.look_up(due + 1, number), client.shifted(number as usize));
        sleep_until(at).await;
        look_ups.spawn(async move {
            let read = client.rings(None).with_text_ids().lookup(&ids.map(Id::text)).await?;
            let latency = at.elapsed();
            let rings = read.found.iter().map(|it| facts(&it.ring, it.size, it.flagged));
            let (epoch, found) = (read.epoch, ids.into_iter().zip(rings).collect());
            anyhow::Ok(LookUp { epoch, behind: due.saturating_sub(epoch), found, latency })
        });
    }
    let look_ups = look_ups.join_all().await.into_iter().collect::<Result<_>>()?;
    Ok(Answers { alerts: alerts.await??, look_ups })
}

async fn read_alerts(client: Client, schedule: Schedule) -> Result<Vec<Alerts>> {
    let (mut pages, mut epochs) =
        (client.alerts(Some(1), Some(MAX_SIZE)).with_text_ids(), Vec::new());
    for epoch in 1..=schedule.last_epoch {
        let mut alerts = Vec::new();
        loop {
            let page = pages.next().await?;
            alerts.extend(page.rings.iter().map(|it| Alert {
                ring: facts(&it.ring.ring, it.ring.size, it.ring.flagged),
                was: it.was.iter().map(|ring| code_of(ring)).collect(),
            }));
            if page.next.is_none() {
                break;
            }
        }
        epochs.push(Alerts { alerts, latency: schedule.due(epoch).elapsed() });
    }
    Ok(epochs)
}

fn facts(ring: &str, size: u64, flagged: u64) -> RingFacts {
    RingFacts { ring: code_of(ring), size, flagged }
}
