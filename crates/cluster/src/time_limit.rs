//! Bounds what time alone can make one epoch do, once memory is too full for the worst of it.
//!
//! The job [names a limit](tidewater_dataflow::Reserve::time_limit) for the time of the next close, and the ledger
//! holds closes to it. The job reserves only by the limit that is in the ledger. So whichever node sets or lifts it,
//! and however late, **no batch is taken on the strength of a limit that is not in force.**

use std::time::Duration;

use tidewater_dataflow::Reserve;
use tidewater_ledger::{State, TIME_LIMIT_SINCE_FORMAT, Timestamp};
use tidewater_progress::Epoch;

use crate::context::{Context, Waiter};
use crate::protocol::limit_of;
use crate::timing::TIME_LIMIT_RETRY;

/// A limit is set once the forecast without it is over so many eighths of what a node may use, and lifted below so many.
const SET_ABOVE_EIGHTHS: u64 = 7;
const LIFTED_BELOW_EIGHTHS: u64 = 5;
/// None is set that so many epochs would reach at their present pace, since the time would then keep lagging.
const FEWEST_EPOCHS_AHEAD: i64 = 4;

#[derive(Default)]
pub(crate) struct TimeLimiter {
    /// The limit that this node last asked to change, and when it did.
    asked: Option<(Option<Timestamp>, Duration)>,
}

impl TimeLimiter {
    /// Call it while the job can price rows here. `unlimited` gives what that would reserve with no limit.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        is_refusing: bool,
        unlimited: impl FnOnce(&Context) -> Reserve,
    ) {
        let (state, wished) = (cx.state(), cx.memory.reserve.time_limit.map(Timestamp));
        let present = state.time_limit();
        let is_asking =
            self.asked.is_some_and(|(from, at)| from == present && cx.now < at + TIME_LIMIT_RETRY);
        if is_asking || wished.or(present).is_none() || state.format() < TIME_LIMIT_SINCE_FORMAT {
            return;
        }
        let (forecast, unlimited) = (cx.forecast(), unlimited(cx));
        let most = limit_of(cx.memory.smallest_budget);
        let is_short = |eighths| {
            is_refusing || forecast.reserving(unlimited).strict().needed(0) > most / 8 * eighths
        };
        let is_called_for = match present {
            None => {
                is_short(SET_ABOVE_EIGHTHS) && wished.is_some_and(|it| is_well_ahead(it, state))
            }
            // One that holds the time back goes as soon as all the rest can lapse at once.
            Some(limit) if state.last_closed_at() >= Some(limit) => {
                forecast.reserving(unlimited).needed(0) > most
            }
            Some(_) => is_short(LIFTED_BELOW_EIGHTHS),
        };
        let to = wished.filter(|_| is_called_for);
        if to != present {
            self.asked = Some((present, cx.now));
            cx.request(Waiter::Nobody, |ledger, now| ledger.limit_time(to, now));
        }
    }
}

fn is_well_ahead(limit: Timestamp, state: &State) -> bool {
    let closed = |back| state.closed_at(Epoch(state.open_epoch().0.checked_sub(back)?));
    let Some((before, last)) = closed(2).zip(closed(1)) else { return false };
    let now = state.time().filter(|_| !state.is_replaying()).map_or(last, |it| it.max(last));
    limit.0.saturating_sub(now.0) / FEWEST_EPOCHS_AHEAD > last.0 - before.0
}
