//! Keeps the ledger's list of unreadable blobs true.
//!
//! A blob is *unreadable* when every node that is up has been asked for it, and their fragments are
//! too few. That takes a majority failed at once. Whichever node finds it out has it recorded in the
//! log, so that every node refuses input, even after a restart. The log also settles the one harmless
//! cause: a reader that lags may ask for a blob that the others have trimmed, and by the time that its
//! report is applied, the ledger no longer refers to that blob.
//!
//! The fragments may be on a node that is down, so the leader keeps trying to read what is listed, and
//! has each blob struck off once any read of it succeeds.

use super::context::Context;
use super::read::Reader;
use crate::state::Action;
use crate::{BlobId, Urgency};

/// How much the leader tries to read at once.
const MAX_BLOBS: usize = 64;
const MAX_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Unreadable {
    /// Listed blobs that this node has read since its last report.
    read_again: Vec<BlobId>,
}

impl Unreadable {
    pub fn was_read(&mut self, blob: BlobId, context: &Context) {
        self.read_again.extend(context.state.catalog().unreadable().get(&blob));
    }

    /// The work of each heartbeat. Returns the correction to the list, if this node has one.
    pub fn on_heartbeat(
        &mut self,
        reader: &mut Reader,
        leads: bool,
        context: &Context,
    ) -> Option<Action> {
        let state = context.state;
        let listed = state.catalog().unreadable();
        let mut bytes = 0;
        for &blob in listed.iter().take(if leads { MAX_BLOBS } else { 0 }) {
            let coding = state.coding(blob).expect("only what is referred to is listed");
            if bytes < MAX_BYTES {
                reader.read((blob, coding, Urgency::Bulk), None, context.now);
            }
            bytes += coding.len;
        }
        let mut add = reader.take_unreadable(context);
        add.retain(|blob| !listed.contains(blob));
        let remove = std::mem::take(&mut self.read_again);
        (!add.is_empty() || !remove.is_empty()).then_some(Action::ListUnreadable { add, remove })
    }
}
