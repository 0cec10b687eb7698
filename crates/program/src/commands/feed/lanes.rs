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
    /// The lane that the latest took.
    last_lane: Option<Producer>,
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
                let producer = producer_of(client, part);
                (0..LANES).map(|lane| producer.shifted(lane)).collect()
            }
            _ => {
                let parts = clients.iter().zip(part.split(clients.len() as u64));
                parts.map(|(client, part)| producer_of(client, part)).collect()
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
        in_flight.last_lane = Some(Producer::clone(&producer));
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
    /// The vote to close follows the last batch, since only batches learn to avoid a slow node.
    pub fn voter(&self, client: &Client, part: Part) -> Producer {
        self.last_lane.clone().unwrap_or_else(|| producer_of(client, part))
    }

    /// Waits until at most `remaining` batches are unacknowledged.
    pub async fn drain_to(&mut self, remaining: usize) -> Result<()> {
        while self.unacknowledged.len() > remaining {
            self.unacknowledged.join_next().await.expect("the set is not empty")??;
        }
        Ok(())
    }
}

fn producer_of(client: &Client, part: Part) -> Producer {
    client.producer(LINKS, &format!("load-{}-of-{}", part.index(), part.count()))
}

pub(super) async fn back_off(pause: &mut Duration) {
    sleep(*pause).await;
    *pause = (*pause * 2).min(AHEAD_PAUSES[1]);
}

/// Says that this part is done with `epoch` once so many `batches` of that `producer` are in.
pub(super) async fn close(producer: &Producer, epoch: u64, part: Part, batches: u32) -> Result<()> {
    let mut pause = AHEAD_PAUSES[0];
    loop {
        match producer.close_after(batches, epoch, part.index(), part.count()).await {
            Err(error) if error.code() == Some("epoch-ahead") => back_off(&mut pause).await,
            outcome => return outcome.with_context(|| format!("cannot close epoch {epoch}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tidewater::client::Options;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy, sink};
    use tokio::net::TcpListener;

    use super::*;

    /// A node that acknowledges anything with these `headers`, and reports the first line of each request.
    async fn node(headers: &'static str) -> (String, mpsc::Receiver<String>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, (heard, requests)) = (listener.local_addr().unwrap(), mpsc::channel());
        let reply = format!("HTTP/1.1 200 OK\r\n{headers}connection: close\r\n\r\n{{\"epoch\":1}}");
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (mut socket, mut line) = (BufReader::new(socket), String::new());
                socket.read_line(&mut line).await.unwrap();
                heard.send(line).unwrap();
                socket.write_all(reply.as_bytes()).await.unwrap();
                socket.shutdown().await.unwrap();
                copy(&mut socket, &mut sink()).await.ok();
            }
        });
        (address.to_string(), requests)
    }

    #[tokio::test]
    async fn the_vote_does_not_go_to_a_slow_node_that_the_batches_have_left() {
        let (slow, quick) = (node("tidewater-slow: true\r\n").await, node("").await);
        let patient = Options { quiet: Duration::from_secs(60), ..Options::default() };
        let clients = [Client::with_options([slow.0, quick.0], patient).unwrap()];
        let (mut lanes, mut in_flight) =
            (Lanes::new(&clients, Part::WHOLE, 1), InFlight::default());
        lanes.send(0, 1, vec![Change { from: 1, to: 2, delta: 1 }], &mut in_flight);
        in_flight.drain_to(0).await.unwrap();
        close(&in_flight.voter(&clients[0], Part::WHOLE), 1, Part::WHOLE, 1).await.unwrap();
        assert!(slow.1.try_recv().unwrap().starts_with("PUT "));
        assert!(quick.1.try_recv().unwrap().starts_with("POST /v1/epochs/1/close"));
    }
}
