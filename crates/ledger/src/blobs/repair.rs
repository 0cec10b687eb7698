//! Keeps this node's share whole: rebuilds the fragments that it lacks from the other nodes'.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Context;
use super::reader::Reader;
use super::shelf::Shelf;
use crate::{BlobId, Urgency};

/// A descriptor commits without the slowest holders, whose fragments may still be on their way.
const GRACE: Duration = Duration::from_secs(2);

/// Rebuilding a fragment means fetching its whole blob, so only so much is done at once. Each fetch
/// costs packets, so a small cluster, whose blobs take few, rebuilds more of them at a time.
const MAX_FETCHES: u32 = 512;
const MAX_BLOBS: usize = 128;
const MAX_BYTES: u64 = 8 << 20;

struct Rebuild {
    len: u64,
    fetches: u32,
    /// When its place goes to another, and it joins the back of the queue.
    give_up_at: Duration,
}

#[derive(Default)]
pub(super) struct Repair {
    queue: VecDeque<(Duration, BlobId)>,
    under_way: BTreeMap<BlobId, Rebuild>,
}

impl Repair {
    pub fn wants(&self, blob: BlobId) -> bool {
        self.under_way.contains_key(&blob)
    }

    /// Starts as many rebuilds as are due and fit.
    pub fn advance(&mut self, shelf: &mut Shelf, reader: &mut Reader, context: &mut Context) {
        let now = context.now;
        self.queue.extend(shelf.newly_missing.drain(..).map(|blob| (now + GRACE, blob)));
        // One that failed on a full disk keeps its place until it is given up, which paces retries.
        let is_over = |blob: &BlobId, rebuild: &mut Rebuild| {
            !shelf.missing().contains(blob) || now >= rebuild.give_up_at
        };
        for (blob, _) in self.under_way.extract_if(.., is_over) {
            reader.cancel_if_unwanted(blob);
            if shelf.missing().contains(&blob) {
                self.queue.push_back((now + GRACE, blob));
            }
        }
        while let Some(&(due, blob)) = self.queue.front() {
            if let Some(coding) =
                context.state.coding(blob).filter(|_| shelf.missing().contains(&blob))
            {
                if now < due || !self.has_room() || context.incarnation.is_none() {
                    break;
                }
                let give_up_at =
                    now + 2 * GRACE + 4 * context.patience_for(coding.len) + reader.congestion();
                self.under_way
                    .insert(blob, Rebuild { len: coding.len, fetches: coding.needed, give_up_at });
                reader.read((blob, coding, Urgency::Bulk), None, context);
            }
            self.queue.pop_front();
        }
    }

    fn has_room(&self) -> bool {
        self.under_way.len() < MAX_BLOBS
            && self.under_way.values().map(|rebuild| rebuild.fetches).sum::<u32>() < MAX_FETCHES
            && self.under_way.values().map(|rebuild| rebuild.len).sum::<u64>() < MAX_BYTES
    }
}
