//! Where a long replay saves its progress, so that a failure does not begin it again.
//!
//! A restored cluster may have an hour of input to compute. Its cuts are listed as the generation starts,
//! since workers must know of a cut before they pass it. An ordinary recovery has none: it is bounded by
//! the [limit](super::UnsavedWork), and a save would only make it later.

use std::time::Duration;

use tidewater_progress::Epoch;

use super::cost::saved_bytes;
use crate::context::Context;
use crate::placement::Plan;
use crate::timing::{LONGEST_UNSAVED, RECOVERY_PROMISE};

/// Each cut is saved in full. So it follows input of at least one part in so many of all before it.
const LEAST_INPUT_ONE_IN: u64 = 8;

/// The closed epochs that the next generation of `replica` is to save, in order.
pub(crate) fn replay_cuts(cx: &Context, replica: u32) -> Vec<Epoch> {
    let state = cx.state();
    // A build that is on trial must leave the other its checkpoint.
    if state.format() < 17 || state.builds().is_on_trial() || state.builds().rollout.is_some() {
        return Vec::new();
    }
    if cx.generations().next().is_none() {
        return spread_over_the_input(cx);
    }
    let Some(last) = state.generation(replica) else { return Vec::new() };
    let live_from = Plan::of(last).live_from;
    let unsaved = state.epochs().filter(|(_, record)| record.cut_for == Some(last.generation));
    unsaved.map(|(epoch, _)| epoch).filter(|epoch| epoch.next() < live_from).collect()
}

/// Nothing has been timed yet, but epochs were once computed about as fast as they closed.
fn spread_over_the_input(cx: &Context) -> Vec<Epoch> {
    let (state, mut cuts) = (cx.state(), Vec::new());
    let Some(last) = state.checkpoints().last_closed_if_unsaved() else { return cuts };
    let least = cx.config.checkpoints.every_bytes_per_node.saturating_mul(cx.voters().into());
    let (mut saved, mut input) = (saved_bytes(cx), 0);
    if time_between(cx, state.first_epoch(), last) <= RECOVERY_PROMISE {
        return cuts;
    }
    for (epoch, record) in state.epochs().take_while(|&(epoch, _)| epoch < last) {
        input += record.bytes;
        let since = cuts.last().copied().unwrap_or(state.first_epoch());
        if input >= least.max(saved / LEAST_INPUT_ONE_IN)
            && time_between(cx, since, epoch) >= LONGEST_UNSAVED
        {
            saved += std::mem::take(&mut input);
            cuts.push(epoch);
        }
    }
    cuts
}

/// The time from one close to a later one. If either is forgotten, it may be any.
fn time_between(cx: &Context, earlier: Epoch, later: Epoch) -> Duration {
    let times = cx.state().closed_at(earlier).zip(cx.state().closed_at(later));
    times.map_or(Duration::MAX, |(from, to)| Duration::from_millis(to.0.abs_diff(from.0)))
}
