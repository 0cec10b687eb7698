//! Stores an [unreadable](super::unreadable) blob again, if this node still has its payload in memory.
//!
//! The payload is coded as it was before, so each holder is sent the very fragment that it has lost, and
//! the log need not change. The blob leaves the list only when it has been read from the holders' disks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::context::Context;
use super::message::FragmentMessage;
use super::read::Cache;
use super::task::{Task, Work};
use crate::{BlobId, Urgency};

/// How much may be on its way at once.
const MAX_BLOBS: usize = 64;
const MAX_BYTES: usize = 8 << 20;

struct LastCopy {
    payload: Bytes,
    /// When its fragments may be sent again. Until then they count as on their way.
    due_at: Duration,
}

#[derive(Default)]
pub(super) struct Rescue(BTreeMap<BlobId, LastCopy>);

impl Rescue {
    /// The work of each heartbeat. Blobs take turns, so one that stays listed holds up no other.
    pub fn on_heartbeat(&mut self, cache: &Cache, context: &mut Context) {
        let (listed, now) = (context.state.catalog().unreadable(), context.now);
        self.0.retain(|blob, _| listed.contains(blob));
        for &blob in listed {
            if let Some(payload) = cache.find(blob) {
                self.0.entry(blob).or_insert(LastCopy { payload, due_at: now });
            }
        }
        let (mut due, sent): (Vec<_>, Vec<_>) =
            self.0.iter_mut().partition(|(_, it)| it.due_at <= now);
        due.sort_by_key(|(_, it)| it.due_at);
        let mut bytes: usize = sent.iter().map(|(_, it)| it.payload.len()).sum();
        for (&blob, copy) in due.into_iter().take(MAX_BLOBS - sent.len()) {
            if bytes >= MAX_BYTES {
                break;
            }
            bytes += copy.payload.len();
            copy.due_at = now + context.stall_timeout();
            let coding = context.state.coding(blob).expect("only what is referred to is listed");
            let work = Work::Rescue { payload: copy.payload.clone() };
            context.out.run(Task { blob, coding, urgency: Urgency::Bulk, work });
        }
    }

    /// Sends the `fragments`, which are by node. A holder stores its own as if it had rebuilt it.
    pub fn coded(&self, blob: BlobId, fragments: Vec<Bytes>, context: &mut Context) {
        for holder in context.reachable.iter().filter(|_| self.0.contains_key(&blob)) {
            if let Some(fragment) = fragments.get(holder.index()).cloned() {
                context.out.send(holder, FragmentMessage::Rescued { blob, fragment });
            }
        }
    }
}
