//! The ways in which one process sends batches: as one producer that spreads them over several
//! nodes, or as many producers that take turns.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater::client::{Client, Producer, SendError};
use tidewater_workload::{Change, Part};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::commands::batch::encode;
use tidewater_rings::LINKS;

/// How many nodes one producer sends to at once, when it has that much to send.
pub(super) const LANES: usize = 8;
/// How many batches may be unacknowledged in a lane without its being avoided.
const USUAL_IN_LANE: usize = 1;
/// The pauses before asking again about an epoch that slower producers have yet to let open. They
/// double from the first to the second, since each request costs the cluster a commit.
pub(super) const AHEAD_PAUSES: [Duration; 2] =
    [Duration::from_millis(5), Duration::from_millis(100)];

/// Batches that are on their way.
#[derive(Default)]
pub(super) struct InFlight {
    unacknowledged: JoinSet<Result<()>>,
    /// How many have been started in all.
    pub started: u32,
}

/// What has become of a run's batches.
#[derive(Default)]
pub struct Tally {
    pub acknowledged: AtomicU64,
    /// Those of epochs that had closed before the run, so long ago that their ids are forgotten.
    /// Nothing can be added to such an epoch, and nothing can say whether it holds them.
    pub forgotten: AtomicU64,
}

pub(super) struct Lanes {
    /// Each batch holds a clone of its lane's until it is acknowledged.
    producers: Vec<Arc<Producer>>,
    /// Whether each lane is a producer of its own, and not the same one on another node.
    are_distinct: bool,
    next_sequence: u64,
    /// The epoch that was open when the run began.
    pub first_open: u64,
    pub tally: Arc<Tally>,
}

impl Lanes {
    /// One producer for each of the `clients`.
    ///
    /// Names and sequences depend only on the part and its rows. So a second run of the same command
    /// applies nothing twice, and a different one is told of the conflict.
    pub fn new(clients: &[Client], part: Part, first_open: u64) -> Self {
        let producers: Vec<Producer> = match clients {
            [client] => {
                let producer = client.producer(LINKS, &name(part));
                (0..LANES).map(|lane| producer.shifted(lane)).collect()
            }
            _ => {
                let parts = clients.iter().zip(part.split(clients.len() as u64));
                parts.map(|(client, part)| client.producer(LINKS, &name(part))).collect()
            }
        };
        let producers = producers.into_iter().map(Arc::new).collect();
        let (are_distinct, tally) = (clients.len() > 1, Arc::default());
        Self { producers, are_distinct, next_sequence: 0, first_open, tally }
    }

    /// How many producers there are.
    pub fn producers(&self) -> usize {
        if self.are_distinct { self.producers.len() } else { 1 }
    }

    /// Of many producers, the next. Of one, that lane, unless batches are piling up in it. A node sends
    /// every other a fragment of what it takes, which is much when it is slow, or when few are left.
    fn free_lane(&self, lane: usize) -> &Arc<Producer> {
        if self.are_distinct {
            return &self.producers[self.next_sequence as usize % self.producers.len()];
        }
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
        let (was_closed, tally) = (epoch < self.first_open, self.tally.clone());
        in_flight.unacknowledged.spawn(async move {
            let batch = encode(&changes)?;
            let mut pause = AHEAD_PAUSES[0];
            let count = loop {
                match producer.send(sequence, Some(epoch), &batch).await {
                    Err(SendError::Refused(error) | SendError::Unknown(error))
                        if error.code() == Some("epoch-ahead") =>
                    {
                        back_off(&mut pause).await
                    }
                    Err(SendError::Unknown(error))
                        if was_closed && error.code() == Some("gone") =>
                    {
                        break &tally.forgotten;
                    }
                    Err(error) => return Err(error).with_context(|| format!("epoch {epoch}")),
                    Ok(_) => break &tally.acknowledged,
                }
            };
            count.fetch_add(1, Relaxed);
            Ok(())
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

fn name(part: Part) -> String {
    format!("load-{}-of-{}", part.index(), part.count())
}

pub(super) async fn back_off(pause: &mut Duration) {
    sleep(*pause).await;
    *pause = (*pause * 2).min(AHEAD_PAUSES[1]);
}

/// Says that this part is done with `epoch` once so many `batches` of its producer are in.
pub(super) async fn close(client: &Client, epoch: u64, part: Part, batches: u32) -> Result<()> {
    let (producer, mut pause) = (client.producer(LINKS, &name(part)), AHEAD_PAUSES[0]);
    loop {
        match producer.close_after(batches, epoch, part.index(), part.count()).await {
            Err(error) if error.code() == Some("epoch-ahead") => back_off(&mut pause).await,
            outcome => return outcome.with_context(|| format!("cannot close epoch {epoch}")),
        }
    }
}
