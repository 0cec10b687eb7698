//! Copies blobs for a new set of nodes. Each node of that set takes its share: it reads a blob
//! whole, and writes it again as any other. Two nodes copying one blob waste only their effort.
//! While the copying stands still, the shares go round, since a node may be unable to store its own.

use std::collections::BTreeMap;
use std::time::Duration;

use super::context::Context;
use super::read::Reader;
use super::write::Writer;
use crate::state::resizing::joiners_are_ready;
use crate::{BlobId, NodeId, Urgency};

/// How much is copied at once.
const MAX_BLOBS: usize = 32;
const MAX_BYTES: u64 = 8 << 20;
/// A node takes the next share after so many timeouts in which no blob was copied.
const TIMEOUTS_PER_TURN: u32 = 2;

struct Job {
    /// The copy that is being read, until it has been.
    reading: Option<BlobId>,
    len: u64,
    progressed_at: Duration,
}

#[derive(Default)]
pub(super) struct Recoder {
    /// By name.
    jobs: BTreeMap<BlobId, Job>,
    /// How many shares on from its own this node is.
    turns: usize,
    /// How many blobs are left, and when that number or the share last changed.
    left: usize,
    changed_at: Duration,
}

impl Recoder {
    /// The name of the blob that `copy` was read for, if any.
    pub fn was_read(&mut self, copy: BlobId) -> Option<BlobId> {
        let (&name, job) = self.jobs.iter_mut().find(|(_, job)| job.reading == Some(copy))?;
        job.reading = None;
        Some(name)
    }

    /// The work of each heartbeat. A copy that has stalled, or never committed, is begun again.
    pub fn on_heartbeat(&mut self, reader: &mut Reader, writer: &Writer, context: &Context) {
        let (state, now) = (context.state, context.now);
        let stale = state.catalog().stale();
        self.jobs.retain(|&name, job| {
            if job.reading.map_or_else(|| writer.is_replacing(name), |it| reader.is_progressing(it))
            {
                job.progressed_at = now;
            }
            stale.contains(&name) && now < job.progressed_at + context.stall_timeout()
        });
        // With some of the new nodes missing, the copies would have to be far larger.
        if stale.is_empty() || !joiners_are_ready(state, context.reachable) {
            (self.turns, self.left) = (0, 0);
            return;
        }
        if self.left != stale.len() {
            (self.left, self.changed_at) = (stale.len(), now);
        } else if now > self.changed_at + TIMEOUTS_PER_TURN * context.stall_timeout() {
            (self.turns, self.changed_at) = (self.turns + 1, now);
        }
        let target = state.membership().target().iter();
        let copiers: Vec<NodeId> =
            target.filter(|&node| context.reachable.contains(node)).collect();
        let Some(place) = copiers.iter().position(|&node| node == context.config.node) else {
            return;
        };
        let share = (place + self.turns) % copiers.len();
        for &name in stale.iter().filter(|name| name.turn() as usize % copiers.len() == share) {
            if !self.has_room() {
                break;
            }
            if let Some((copy, coding)) = state.catalog().best_copy_of(name)
                && !self.jobs.contains_key(&name)
            {
                self.jobs
                    .insert(name, Job { reading: Some(copy), len: coding.len, progressed_at: now });
                reader.read((copy, coding, Urgency::Bulk), None, now);
            }
        }
    }

    fn has_room(&self) -> bool {
        self.jobs.len() < MAX_BLOBS
            && self.jobs.values().map(|job| job.len).sum::<u64>() < MAX_BYTES
    }
}
