//! Keeps the ledger's list of unreadable blobs true.
//!
//! A blob is *unreadable* when every node that is up has been asked for it, and their fragments are
//! too few. That takes a majority failed at once. Whichever node finds it out has it recorded in the
//! log, so that every node refuses input, even after a restart. The log also settles the one harmless
//! cause: a reader that lags may ask for a blob that the others have trimmed, and by the time that its
//! report is applied, the ledger no longer refers to that blob.
//!
//! The fragments may be on a node that is down, so the leader keeps trying to read what is listed, and
//! has each blob struck off once any read of it succeeds. It stays with the first few, and the rest
//! take turns, so that those which are lost for good hide none that has come back.

use std::time::Duration;

use super::context::Context;
use super::read::Reader;
use crate::state::Action;
use crate::{BlobId, Urgency};

/// How much the leader tries to read at once, of the first and again of the rest.
const MAX_BLOBS: usize = 64;
const MAX_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Unreadable {
    /// Listed blobs that this node has read since its last report.
    read_again: Vec<BlobId>,
    /// The first of the blobs whose turn it is, and the earliest that the next may have theirs.
    turn: BlobId,
    next_turn_at: Duration,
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
        let listed = context.state.catalog().unreadable();
        let mut add = reader.take_unreadable(context);
        if leads && let (_, Some(rest)) = try_to_read(listed.iter(), reader, context) {
            let turn = self.turn.max(rest);
            let in_turn = listed.range(turn..).chain(listed.range(rest..turn));
            if let (tried, Some(next)) = try_to_read(in_turn, reader, context)
                && tried.iter().any(|blob| add.contains(blob))
                && !tried.iter().any(|&blob| reader.is_progressing(blob))
                && context.now >= self.next_turn_at
            {
                tried.into_iter().for_each(|blob| reader.cancel_if_unwanted(blob));
                self.turn = next;
                self.next_turn_at = context.now + context.longest_probe_interval();
            }
        }
        add.retain(|blob| !listed.contains(blob));
        let remove = std::mem::take(&mut self.read_again);
        (!add.is_empty() || !remove.is_empty()).then_some(Action::ListUnreadable { add, remove })
    }
}

/// Reads as many of the `blobs` as may be tried at once. Returns those, and the next.
fn try_to_read<'a>(
    mut blobs: impl Iterator<Item = &'a BlobId>,
    reader: &mut Reader,
    context: &Context,
) -> (Vec<BlobId>, Option<BlobId>) {
    let (mut tried, mut bytes) = (Vec::new(), 0);
    while tried.len() < MAX_BLOBS
        && bytes < MAX_BYTES
        && let Some(&blob) = blobs.next()
    {
        let coding = context.state.coding(blob).expect("only what is referred to is listed");
        reader.read((blob, coding, Urgency::Bulk), None, context.now);
        tried.push(blob);
        bytes += coding.len;
    }
    (tried, blobs.next().copied())
}
