//! When to limit a generation's lookahead, so that it saves while it works through a backlog.
//!
//! A cut at the open epoch would have it compute the whole backlog, and then save it all with idle workers.

use tidewater_ledger::GenerationRecord;
use tidewater_progress::{Epoch, Generation};

use super::UnsavedWork;
use crate::announce::Announcer;
use crate::context::Context;
use crate::timing::LONG_BACKLOG;

/// With no more closed epochs than this to compute, the soonest cut is at the open one anyway.
const FEW_EPOCHS: u64 = 2;

/// The generation that is to save next, from when it has a long backlog until that has gone.
pub(crate) fn generation_to_limit(
    cx: &Context,
    announcer: &Announcer,
    unsaved: &UnsavedWork,
) -> Option<Generation> {
    let (state, view) = (cx.state(), cx.state().checkpoints());
    let saving = state.pending_checkpoint().map(|it| it.cut().generation);
    let rank =
        |it: &&GenerationRecord| (saving == Some(it.generation), view.is_owner(it.generation));
    let saver = cx.generations().max_by_key(rank).filter(|_| state.format() >= 19)?;
    let (unrecorded, open) = (state.announcements().unrecorded(), state.open_epoch());
    let is_long = view.limited() == Some(saver.generation)
        || unsaved.time_for(cx, unrecorded..open) > LONG_BACKLOG;
    // On slow disks it is the recording that is behind, and a limit would make the workers wait for that.
    let awaits_records = announcer.unfinished_in(saver) >= Epoch(unrecorded.0 + FEW_EPOCHS);
    (is_long && open.0 > unrecorded.0 + FEW_EPOCHS && !awaits_records).then_some(saver.generation)
}
