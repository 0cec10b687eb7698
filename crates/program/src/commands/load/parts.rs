//! What one of several parts tells the others before its first row, and after its last.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater::client::{Client, Closing, Idle};
use tidewater_workload::Part;

use super::lanes::{AHEAD_PAUSES, back_off};

/// How long a part with nothing to send waits for another to start, if all had finished before. It
/// cannot tell whether it is the first of a new run, or has been run again by itself.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(10);

/// Keeps what was said in an earlier run from counting in this one.
pub async fn begin(client: &Client, part: Part) -> Result<()> {
    let said = say_of_open_epoch(client, part, Idle::Starting).await;
    said.map(drop).context("cannot tell the other parts that this one has started")
}

/// Lets the other parts close epochs without this one, until they too have nothing more to send.
/// Returns whether they had any.
pub async fn stand_by(client: &Client, part: Part) -> Result<bool> {
    let first = client.status().await?.open_epoch;
    let (mut epoch, mut pause, mut idle) = (first, AHEAD_PAUSES[0], Idle::Now);
    let mut alone_since = None;
    loop {
        let vote = client.idle_part(epoch, part.index(), part.count(), idle).await;
        let vote =
            vote.with_context(|| format!("cannot let the other parts close epoch {epoch}"))?;
        alone_since = vote.others_absent.then(|| alone_since.unwrap_or_else(Instant::now));
        idle = match (vote, idle) {
            (Closing { all_idle: true, .. }, _) => return Ok(epoch > first),
            (Closing { closed: true, .. }, _) => {
                (epoch, pause) = (epoch + 1, AHEAD_PAUSES[0]);
                Idle::Now
            }
            (Closing { others_absent: true, .. }, Idle::Left) => {
                eprintln!(
                    "note: some parts have not started; if they have rows for epoch {epoch}, run \
                     this one again along with them"
                );
                return Ok(epoch > first);
            }
            // Another has started at the last moment.
            (_, Idle::Left) => Idle::Now,
            _ if alone_since.is_some_and(|it| it.elapsed() > WAIT_FOR_OTHERS) => Idle::Left,
            _ => {
                back_off(&mut pause).await;
                Idle::Still
            }
        };
    }
}

/// For a part whose input may have been cut off: lets no more epochs close without it, and lets the
/// parts that stand by end. Returns the epoch that stays open.
pub async fn stop(client: &Client, part: Part) -> Result<u64> {
    let said = say_of_open_epoch(client, part, Idle::Stopped).await;
    said.context("cannot tell the other parts that this one has stopped")
}

async fn say_of_open_epoch(client: &Client, part: Part, idle: Idle) -> Result<u64> {
    let epoch = client.status().await?.open_epoch;
    client.idle_part(epoch, part.index(), part.count(), idle).await?;
    Ok(epoch)
}
