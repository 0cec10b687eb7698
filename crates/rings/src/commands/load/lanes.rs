//! One producer's connections to the cluster, spread over several nodes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater::client::{Client, Producer, SendError};
use tidewater_workload::{Change, Part};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::LINKS;
use crate::commands::batch::encode;

/// How many nodes one producer sends to at once, when it has that much to send.
pub(super) const LANES: usize = 8;
/// How many batches may be unacknowledged in a lane without its being avoided.
const USUAL_IN_LANE: usize = 1;
/// The pause before asking again about an epoch that slower producers have yet to let open.
const AHEAD_PAUSE: Duration = Duration::from_millis(5);

/// Batches that are on their way.
#[derive(Default)]
pub(super) struct InFlight {
    unacknowledged: JoinSet<Result<()>>,
    /// How many have been started in all.
    pub started: u32,
}

pub(super) struct Lanes {
    /// Each batch holds a clone of its lane's until it is acknowledged.
    producers: Vec<Arc<Producer>>,
    next_sequence: u64,
}

impl Lanes {
    /// The producer's name and sequences depend only on its part and its rows. So a second run of
    /// the same command applies nothing twice, and a different one is told of the conflict.
    pub fn new(client: &Client, part: Part) -> Self {
        let producers =
            (0..LANES).map(|lane| Arc::new(producer(&client.shifted(lane), part))).collect();
        Self { producers, next_sequence: 0 }
    }

    /// That lane, unless batches are piling up in it. A node sends every other node a fragment of
    /// what it takes, which is much when it is slow, or when few are left.
    fn free_lane(&self, lane: usize) -> &Arc<Producer> {
        let from_that_on = self.producers.iter().cycle().skip(lane % LANES).take(LANES);
        let pile = |producer: &&Arc<Producer>| Arc::strong_count(producer).max(1 + USUAL_IN_LANE);
        from_that_on.min_by_key(pile).expect("there are lanes")
    }

    /// Starts to send one batch, unless it is empty.
    pub fn send(
        &mut self,
        lane: usize,
        epoch: u64,
        changes: Vec<Change>,
        in_flight: &mut InFlight,
    ) {
        if changes.is_empty() {
            return;
        }
        let (producer, sequence) = (self.free_lane(lane).clone(), self.next_sequence);
        self.next_sequence += 1;
        in_flight.started += 1;
        in_flight.unacknowledged.spawn(async move {
            let batch = encode(&changes)?;
            loop {
                match producer.send(sequence, Some(epoch), &batch).await {
                    Err(SendError::Refused(error) | SendError::Unknown(error))
                        if error.code() == Some("epoch-ahead") =>
                    {
                        sleep(AHEAD_PAUSE).await
                    }
                    outcome => return outcome.map(drop).with_context(|| format!("epoch {epoch}")),
                }
            }
        });
    }
}

impl InFlight {
    /// Waits until at most `remaining` batches are unacknowledged.
    pub async fn drain_to(&mut self, remaining: usize) -> Result<()> {
        while self.unacknowledged.len() > remaining {
            self.unacknowledged.join_next().await.expect("the set is not empty")??;
        }
        Ok(())
    }
}

fn producer(client: &Client, part: Part) -> Producer {
    client.producer(LINKS, &format!("load-{}-of-{}", part.index(), part.count()))
}

/// Says that this producer is done with `epoch` once so many of its `batches` are in.
pub(super) async fn close(client: &Client, epoch: u64, part: Part, batches: u32) -> Result<()> {
    let producer = producer(client, part);
    loop {
        match producer.close_after(batches, epoch, part.index(), part.count()).await {
            Err(error) if error.code() == Some("epoch-ahead") => sleep(AHEAD_PAUSE).await,
            outcome => return outcome.with_context(|| format!("cannot close epoch {epoch}")),
        }
    }
}
