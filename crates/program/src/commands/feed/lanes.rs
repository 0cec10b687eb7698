//! The ways in which one process sends batches: as one producer that spreads them over several
//! nodes, or as many producers that take turns.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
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

pub(super) struct Lanes {
    /// Each batch holds a clone of its lane's until it is acknowledged.
    producers: Vec<Arc<Producer>>,
    /// Whether each lane is a producer of its own, and not the same one on another node.
    are_distinct: bool,
    next_sequence: u64,
    /// The epoch that was open when the run began.
    pub first_open: u64,
}

impl Lanes {
    /// One producer for each of the `clients`.
    ///
    /// Names and sequences depend only on the layout and the rows, so a second run of the same command
    /// applies nothing twice.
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
        Self { producers, are_distinct: clients.len() > 1, next_sequence: 0, first_open }
    }

    /// Passes over the ids of batches of these sizes, which an earlier run has sent.
    pub fn skip(&mut self, sizes: impl Iterator<Item = usize>) {
        self.next_sequence += sizes.filter(|&rows| rows > 0).count() as u64;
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
        in_flight.unacknowledged.spawn(async move {
            let batch = encode(&changes)?;
            let mut pause = AHEAD_PAUSES[0];
            loop {
                match producer.send(sequence, Some(epoch), &batch).await {
                    Err(SendError::Refused(error) | SendError::Unknown(error))
                        if error.code() == Some("epoch-ahead") =>
                    {
                        back_off(&mut pause).await
                    }
                    Err(SendError::Unknown(error)) if error.code() == Some("gone") => bail!(
                        "epoch {epoch} closed too long ago to tell whether it holds these rows; use \
                         a new cluster"
                    ),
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
