//! Copies blobs for a new set of nodes. Each node of that set takes its share: it reads a blob
//! whole, and writes it again as any other. Two nodes copying one blob waste only their effort.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Context;
use super::reader::Reader;
use crate::{BlobId, NodeId, Urgency};

/// How much is copied at once.
const MAX_BLOBS: usize = 32;
const MAX_BYTES: u64 = 8 << 20;

struct Job {
    /// The copy that is being read, until it has been.
    reading: Option<BlobId>,
    len: u64,
    give_up_at: Duration,
}

#[derive(Default)]
pub(super) struct Recoder {
    /// By name.
    jobs: BTreeMap<BlobId, Job>,
}

impl Recoder {
    /// The name of the blob that `copy` was read for, if any.
    pub fn was_read(&mut self, copy: BlobId) -> Option<BlobId> {
        let (&name, job) = self.jobs.iter_mut().find(|(_, job)| job.reading == Some(copy))?;
        job.reading = None;
        Some(name)
    }

    /// The work of each heartbeat.
    pub fn tend(&mut self, reader: &mut Reader, context: &mut Context) {
        let (state, now) = (context.state, context.now);
        let stale = state.catalog().stale();
        self.jobs.retain(|name, job| stale.contains(name) && now < job.give_up_at);
        // With some of the new nodes missing, the copies would have to be far larger.
        if stale.is_empty() || !state.joiners_are_ready(context.reachable) {
            return;
        }
        let target = state.membership().target().iter();
        let crew: Vec<NodeId> = target.filter(|&node| context.reachable.contains(node)).collect();
        let Some(place) = crew.iter().position(|&node| node == context.config.node) else { return };
        for &name in stale.iter().filter(|name| name.turn() as usize % crew.len() == place) {
            if !self.has_room() {
                break;
            }
            if let Some((copy, coding)) = state.catalog().locate(name)
                && !self.jobs.contains_key(&name)
            {
                let give_up_at = now
                    + context.config.request_timeout
                    + 4 * context.patience_for(coding.len)
                    + 2 * reader.congestion();
                self.jobs.insert(name, Job { reading: Some(copy), len: coding.len, give_up_at });
                reader.read((copy, coding, Urgency::Bulk), None, context);
            }
        }
    }

    fn has_room(&self) -> bool {
        self.jobs.len() < MAX_BLOBS
            && self.jobs.values().map(|job| job.len).sum::<u64>() < MAX_BYTES
    }
}
