//! Bounds the epochs that may be far more work than their size shows.
//!
//! [Unsaved work](super::UnsavedWork) counts an epoch by its bytes until it has been timed. But one row of
//! a reworking input can redo much of the state. So only a few epochs with such rows may wait to be computed.

use tidewater_ledger::NewBatch;

use crate::announce::Announcer;
use crate::context::Context;
use crate::protocol::Backpressure;

const MOST_REWORKING_EPOCHS: usize = 3;

/// Refuses a batch that may rework the state, while too many closed epochs have yet to do so.
pub(crate) fn check_untimed_rework(
    cx: &Context,
    announcer: &Announcer,
    batch: &NewBatch,
) -> Result<(), Backpressure> {
    let state = cx.state();
    let reworks = |input: &str| cx.config.reworking_inputs.iter().any(|it| it == input);
    if batch.rows == 0
        || !reworks(&batch.input)
        || state.used_id(&batch.input, &batch.producer, batch.sequence).is_some()
    {
        return Ok(());
    }
    let (first, open) = (announcer.backlog_from(cx), state.open_epoch());
    let waiting = state.epochs_from(first).take_while(|&(epoch, _)| epoch < open);
    let reworking = waiting
        .filter(|(_, record)| record.batches.iter().any(|it| it.rows > 0 && reworks(&it.input)));
    match reworking.count() < MOST_REWORKING_EPOCHS {
        true => Ok(()),
        false => Err(Backpressure::Unannounced(open.0 - first.0)),
    }
}
