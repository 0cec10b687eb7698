//! Notes when things happen to each epoch of a timed run.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_cluster::{Effect, NodeId};
use tidewater_dataflow::Epoch;

use super::promise::{Promise, Verdict};
use super::world::World;

/// What is known of one epoch. All times are true ones.
#[derive(Default)]
pub struct Splits {
    /// When the last of its batches had been stored, and could be proposed.
    pub stored_at: Duration,
    /// When each member had fed its share, and closed the epoch in its engine.
    pub fed_at: BTreeMap<NodeId, Duration>,
    pub announced_at: BTreeMap<NodeId, Duration>,
    pub digest: Option<u64>,
}

#[derive(Default)]
pub struct Stopwatch {
    pub epochs: BTreeMap<Epoch, Splits>,
    /// The nodes that are storing batches, and the epoch of the latest.
    pub storing: BTreeMap<NodeId, Epoch>,
}

impl Stopwatch {
    /// Takes an answer or an announcement. With no faults, no request has a reason to fail.
    pub fn hear(&mut self, world: &mut World, id: NodeId, effect: Effect) -> Verdict {
        match effect {
            Effect::Answer { result: Err(failure), .. } => {
                Err(Promise::Completion.broken(format!("node {id} failed a request: {failure}")))
            }
            Effect::Announce { announcement, timing } => {
                let splits = self.epochs.entry(announcement.epoch).or_default();
                splits.announced_at.insert(id, world.now());
                if let Some(local) = timing.and_then(|timing| timing.fed_at) {
                    splits.fed_at.insert(id, world.process(id).clock.when(local));
                }
                let first = *splits.digest.get_or_insert(announcement.digest);
                Promise::Finality.require(first == announcement.digest, || {
                    format!("node {id} announced another digest for epoch {}", announcement.epoch)
                })
            }
            _ => Ok(()),
        }
    }

    /// Looks at a node that has just been polled.
    pub fn look_at(&mut self, world: &World, id: NodeId) {
        if let Some(&epoch) = self.storing.get(&id)
            && world.node(id).ledger().statistics().pending_bytes == 0
        {
            self.storing.remove(&id);
            self.epochs.entry(epoch).or_default().stored_at = world.now();
        }
    }
}
