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
//!
//! That a blob is not listed does not show that it can be read. So before a job change gives up a whole
//! checkpoint whose chunks are listed, the leader reads all that it would trim.

use std::collections::BTreeSet;
use std::time::Duration;

use super::context::Context;
use super::read::Reader;
use crate::state::Action;
use crate::{BlobId, Cut, Urgency};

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
    /// Those of them that have been tried in vain in this turn.
    failed: BTreeSet<BlobId>,
    /// The cut of the kept checkpoint, and the blobs that are still to be read before it is given up.
    unproven: Option<(Cut, BTreeSet<BlobId>)>,
}

impl Unreadable {
    pub fn was_read(&mut self, blob: BlobId, context: &Context) {
        self.read_again.extend(context.state.catalog().unreadable().get(&blob));
        self.unproven.iter_mut().for_each(|(_, blobs)| _ = blobs.remove(&blob));
    }

    /// Reads on through the input of the kept checkpoint, and has that given up at the end. It starts
    /// over if any of the input is listed meanwhile.
    pub fn prove_input(
        &mut self,
        reader: &mut Reader,
        leads: bool,
        context: &Context,
    ) -> Option<Action> {
        let state = context.state;
        let kept = leads.then(|| state.checkpoints().kept_cut_with_no_input_listed()).flatten();
        // A change of nodes may have put other copies in their place.
        self.unproven.take_if(|(cut, blobs)| {
            kept != Some(*cut) || blobs.iter().any(|&blob| state.coding(blob).is_none())
        });
        let cut = kept?;
        let input = || (cut, state.checkpoints().blobs_before(cut.epoch.next()).collect());
        let (_, blobs) = self.unproven.get_or_insert_with(input);
        try_to_read(blobs.iter(), reader, context);
        blobs.is_empty().then_some(Action::GiveUpKept(cut))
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
            let (tried, next) = try_to_read(in_turn, reader, context);
            self.failed.retain(|blob| tried.contains(blob));
            self.failed.extend(tried.iter().filter(|blob| add.contains(blob)));
            // A read that asks again those who are down looks as if it might succeed.
            let may_succeed = |&blob| !self.failed.contains(&blob) && reader.is_progressing(blob);
            if let Some(next) = next
                && !self.failed.is_empty()
                && !tried.iter().any(may_succeed)
                && context.now >= self.next_turn_at
            {
                self.failed.clear();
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
