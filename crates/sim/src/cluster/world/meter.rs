//! Counts what each machine sends and receives, to find the busiest.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value, json};
use tidewater_cluster::{Lane, NodeId};

use super::machine::Packet;

/// The most that any one machine sent and received in an epoch, by each measure.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    /// Packets of the progress protocol.
    pub progress_messages: f64,
    /// Their bytes.
    pub progress_bytes: f64,
    /// Packets of records.
    pub data_messages: f64,
    /// Everything else: Raft, fragments of batches and checkpoints, reports and look-ups.
    pub control_messages: f64,
    /// Their bytes.
    pub control_bytes: f64,
    /// The machines that it talked to, over the whole time.
    pub connections: usize,
    /// The same for the median machine.
    pub median_connections: usize,
    /// The median machine's control messages.
    pub median_control_messages: f64,
    /// Control messages in all, from the machines' start until the measured epochs.
    pub control_messages_to_start: u64,
    /// The machines that it talked to in that time.
    pub connections_to_start: usize,
}

/// Counts of messages, by whether they are bulk ones and by their label.
pub type Kinds = BTreeMap<(bool, &'static str), u64>;

#[derive(Clone, Default)]
struct Tally {
    /// Messages and bytes.
    progress: (u64, u64),
    data: (u64, u64),
    control: (u64, u64),
    kinds: Kinds,
    peers: BTreeSet<NodeId>,
}

pub struct Meter(Vec<Tally>);

impl Meter {
    pub fn new(machines: u32) -> Meter {
        Meter(vec![Tally::default(); machines as usize])
    }

    pub fn count(&mut self, from: NodeId, to: NodeId, lane: Lane, packet: &Packet) {
        let kind = (lane == Lane::Bulk, packet.label());
        for (machine, peer) in [(from, to), (to, from)] {
            let tally = &mut self.0[machine.index()];
            tally.peers.insert(peer);
            *tally.kinds.entry(kind).or_default() += 1;
            let (counts, bytes) = match packet {
                Packet::Control(message) => (&mut tally.control, message.size()),
                // The first byte is the tag of the engine's wire format.
                Packet::Dataflow(bytes) if bytes[0] == 0 => (&mut tally.progress, bytes.len()),
                Packet::Dataflow(bytes) => (&mut tally.data, bytes.len()),
            };
            *counts = (counts.0 + 1, counts.1 + bytes as u64);
        }
    }

    /// The messages that each machine has sent and received, and how many others it has talked to.
    pub fn messages(self) -> impl Iterator<Item = (Kinds, usize)> {
        self.0.into_iter().map(|tally| (tally.kinds, tally.peers.len()))
    }

    fn ranked(&self, measure: fn(&Tally) -> u64, percent: usize) -> u64 {
        let mut values: Vec<u64> = self.0.iter().map(measure).collect();
        values.sort_unstable();
        values[(values.len() - 1) * percent / 100]
    }

    /// `start` has counted what came before these epochs.
    pub fn per_epoch(&self, epochs: u64, start: &Meter) -> Traffic {
        let ranked = |measure, percent| self.ranked(measure, percent);
        let most = |measure| ranked(measure, 100) as f64 / epochs as f64;
        Traffic {
            progress_messages: most(|tally| tally.progress.0),
            progress_bytes: most(|tally| tally.progress.1),
            data_messages: most(|tally| tally.data.0),
            control_messages: most(|tally| tally.control.0),
            control_bytes: most(|tally| tally.control.1),
            connections: ranked(|tally| tally.peers.len() as u64, 100) as usize,
            median_connections: ranked(|tally| tally.peers.len() as u64, 50) as usize,
            median_control_messages: ranked(|tally| tally.control.0, 50) as f64 / epochs as f64,
            control_messages_to_start: start.ranked(|tally| tally.control.0, 100),
            connections_to_start: start.ranked(|tally| tally.peers.len() as u64, 100) as usize,
        }
    }
}

impl Traffic {
    pub(in crate::cluster) fn describe(&self, summary: &mut Map<String, Value>) {
        let figures = [
            ("data_messages_per_epoch", json!(self.data_messages)),
            ("control_messages_per_epoch", json!(self.control_messages)),
            ("control_bytes_per_epoch", json!(self.control_bytes)),
            ("connections", json!(self.connections)),
            ("median_connections", json!(self.median_connections)),
            ("median_control_messages_per_epoch", json!(self.median_control_messages)),
            ("control_messages_to_start", json!(self.control_messages_to_start)),
            ("connections_to_start", json!(self.connections_to_start)),
        ];
        summary.extend(figures.map(|(name, value)| (name.to_owned(), value)));
    }
}
