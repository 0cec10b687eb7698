//! How a producer finds the rate that its cluster can take.
//!
//! Of a producer's unfinished batches, only the oldest few may be sent: those in its *window*. A `429`
//! halves the window, and each window's worth of acknowledgements widens it by one. So a caller may
//! start as many batches as it likes. They go at the cluster's pace, and the oldest go first.
//!
//! A batch for an earlier epoch counts as older, since the cluster may refuse those for later epochs
//! until it has that one.

use std::collections::BTreeSet;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::timings::ASK_FIRST_FOR;

/// The window of a producer that has never been refused, in batches. Each takes a connection, and
/// hundreds of those would crowd the nodes' own traffic out of a slow link.
const WIDEST: f64 = 32.0;

pub(crate) struct Window(watch::Sender<State>);

struct State {
    size: f64,
    /// The batches that are not finished.
    unfinished: BTreeSet<Place>,
    started: u64,
    narrowed_at: Option<Instant>,
}

/// The epoch that a batch is pinned to, and its number in the order in which batches were started.
type Place = (Option<u64>, u64);

/// One batch's place in the order. Dropping it makes way for the next.
pub(crate) struct Slot<'a> {
    window: &'a Window,
    place: Place,
}

impl Window {
    pub fn new() -> Self {
        let state =
            State { size: WIDEST, unfinished: BTreeSet::new(), started: 0, narrowed_at: None };
        Self(watch::Sender::new(state))
    }

    pub fn join(&self, epoch: Option<u64>) -> Slot<'_> {
        let mut place = (epoch, 0);
        self.0.send_if_modified(|state| {
            state.started += 1;
            place.1 = state.started;
            state.unfinished.insert(place);
            false
        });
        Slot { window: self, place }
    }
}

impl Slot<'_> {
    /// Waits until this batch is in the window.
    pub async fn wait(&self) {
        let is_inside = |state: &State| {
            state.unfinished.range(..self.place).nth(state.size as usize - 1).is_none()
        };
        self.window.0.subscribe().wait_for(is_inside).await.ok();
    }

    /// Whether the producer has lately been refused.
    pub fn is_congested(&self) -> bool {
        self.window.0.borrow().narrowed_at.is_some_and(|at| at.elapsed() < ASK_FIRST_FOR)
    }

    pub fn acknowledged(&self) {
        self.window.0.send_modify(|state| state.size = (state.size + 1.0 / state.size).min(WIDEST));
    }

    /// An attempt that began at `sent_at` got `429`. Those that were sent together count as one.
    pub fn refused(&self, sent_at: Instant) {
        self.window.0.send_modify(|state| {
            if state.narrowed_at < Some(sent_at) {
                state.size = (state.size.min(state.unfinished.len() as f64) / 2.0).max(1.0);
                state.narrowed_at = Some(Instant::now());
            }
        });
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.window.0.send_modify(|state| _ = state.unfinished.remove(&self.place));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn refusals_that_come_together_halve_the_window_once_and_the_oldest_batches_keep_it() {
        let (window, sent_at) = (Window::new(), Instant::now());
        let mut slots = Vec::from_iter((0..8).map(|_| window.join(None)));
        let inside = |slots: &[Slot]| slots.iter().map_while(|it| it.wait().now_or_never()).count();
        assert_eq!(inside(&slots), 8);
        slots.iter().for_each(|slot| slot.refused(sent_at));
        assert_eq!(inside(&slots), 4);
        slots.remove(0);
        (0..5).for_each(|_| slots[0].acknowledged());
        assert_eq!(inside(&slots), 5);
    }

    #[test]
    fn a_batch_that_is_refused_for_being_ahead_does_not_hold_up_an_earlier_epochs() {
        let window = Window::new();
        let ahead = window.join(Some(8));
        ahead.refused(Instant::now());
        assert!(window.join(Some(7)).wait().now_or_never().is_some());
    }
}
