//! A backfill: large batches, sent by several streams as fast as the cluster answers them.

use std::time::Duration;

use tidewater_cluster::NodeId;

use crate::cluster::history::{History, Sent};
use crate::cluster::job::Token;
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::{Overload, RECORD_BYTES};
use crate::cluster::world::FOR_GOOD;

#[derive(Default)]
pub struct Backfill {
    /// What has yet to be put in batches.
    pub backlog_bytes: u64,
    /// The bytes of its batches that other producers have sent again, to test deduplication, and how
    /// many of those have been answered. The cluster stores each before it finds the repeat.
    pub repeated_bytes: u64,
    pub answered_repeats: u64,
    /// Whether each stream keeps to one node and waits for its answer, however long that takes, as
    /// the real clients do while their node is alive.
    pub waits_for_ever: bool,
}

impl Backfill {
    /// Makes a batch of the backlog, if there is any, and returns its sequence number.
    pub fn next_batch(
        &mut self,
        stream: usize,
        plan: &Overload,
        history: &mut History,
        random: &mut Random,
    ) -> Option<usize> {
        if self.backlog_bytes == 0 {
            return None;
        }
        self.backlog_bytes = self.backlog_bytes.saturating_sub(plan.batch_bytes);
        let sequence = history.batches.len();
        let tokens = (0..plan.records_per_batch()).map(|row| Token {
            id: (sequence as u64) << 32 | u64::from(row),
            value: random.u64(..),
            hops_left: plan.hops as u16,
            padding: RECORD_BYTES as u16,
        });
        history.batches.push(Sent::new(stream, tokens.collect(), None, history.open));
        Some(sequence)
    }

    /// Where a stream sends its next attempt, and how long it waits before it makes another.
    /// `gateway` is the stream's own node, if that is running.
    pub fn route(
        &self,
        gateway: Option<NodeId>,
        any_node: NodeId,
        random: &mut Random,
    ) -> (NodeId, Duration) {
        match self.waits_for_ever {
            true => (gateway.unwrap_or(any_node), FOR_GOOD),
            false => (any_node, random.spread(seconds(2), seconds(10))),
        }
    }
}
