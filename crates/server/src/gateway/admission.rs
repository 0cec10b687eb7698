//! Admission control: which batches this node takes, and when it hands each to the ledger.
//!
//! ```text
//! request's head ─▶ admit ─▶ the body is read ─▶ fair queue ─▶ window ─▶ acknowledgement
//!                     └─▶ 429
//! ```
//!
//! The *window* is how many bytes may be in the ledger's hands at once. It is sized by how long
//! batches take there, so it follows whichever of network, disk and CPU is slowest, and the ledger's
//! own queues stay short. Further batches wait in a [`FairQueue`]. Once that holds a window's worth,
//! new ones are refused before their bodies are read, unless their producer is a light one.
//!
//! A batch that has been read is never given up for being late. A body that is still arriving counts
//! for nothing here, so a slow client delays no one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::fair_queue::{FairQueue, Place};
use crate::timings::STORE_TARGET;

/// Enough for the small batches of many producers to share a blob.
const MIN_WINDOW: usize = 1 << 20;
const INITIAL_WINDOW: usize = 8 << 20;
/// More would be no faster, and would all have to get through a link that suddenly slows.
const MAX_WINDOW: usize = 32 << 20;
/// What a batch costs beyond its body, so that tiny ones are bounded too.
const BATCH_OVERHEAD: usize = 256;

/// One node's window and queue. Clones share them.
#[derive(Clone)]
pub(crate) struct Admission {
    state: Arc<Mutex<State>>,
    /// Notified when the queue has become shorter.
    drained: Arc<Notify>,
}

struct State {
    window: usize,
    /// The weight of the batches whose turn it is.
    in_window: usize,
    /// Each is sent its weight when its turn comes.
    queue: FairQueue<oneshot::Sender<usize>>,
}

/// A batch's place in the queue, and then in the window. Dropping it gives that up.
pub(crate) struct Turn {
    admission: Admission,
    place: Place,
    granted: oneshot::Receiver<usize>,
    weight: usize,
}

impl Admission {
    pub(crate) fn new() -> Admission {
        let state = State { window: INITIAL_WINDOW, in_window: 0, queue: FairQueue::new() };
        Admission { state: Arc::new(Mutex::new(state)), drained: Arc::default() }
    }

    /// Whether a batch of so many `bytes` is worth reading now.
    pub(crate) fn has_room(&self, producer: &str, bytes: usize) -> bool {
        let State { window, queue, .. } = &*self.state.lock();
        queue.bytes() < *window || queue.is_light(producer, bytes + BATCH_OVERHEAD)
    }

    /// Waits until [`Admission::has_room`].
    pub(crate) async fn room(&self, producer: &str, bytes: usize) {
        loop {
            let drained = self.drained.notified();
            if self.has_room(producer, bytes) {
                return;
            }
            drained.await;
        }
    }

    /// Queues a batch that has been read, and waits until it may go to the ledger.
    pub(crate) async fn turn(&self, producer: &str, bytes: usize) -> Turn {
        let (grant, granted) = oneshot::channel();
        let place = self.change(|state| state.queue.push(producer, bytes + BATCH_OVERHEAD, grant));
        let mut turn = Turn { admission: self.clone(), place, granted, weight: 0 };
        turn.weight = (&mut turn.granted).await.expect("only its own turn withdraws a batch");
        turn
    }

    /// The size of the window, and the bytes that wait for it.
    pub(crate) fn window_and_queue(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.window, state.queue.bytes())
    }

    /// Makes a change, and then grants every turn that fits.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (queued, result) = (state.queue.bytes(), change(&mut state));
        let State { window, in_window, queue } = &mut *state;
        // Two batches of any size fit, so that one is coded while another is sent, and they leave
        // room for small ones.
        let weigh = |bytes: usize| bytes.min(*window * 2 / 5);
        while let Some((bytes, grant)) = queue.pop_if(|it| *in_window + weigh(it) <= *window) {
            *in_window += weigh(bytes);
            grant.send(weigh(bytes)).expect("a turn leaves the queue before it is dropped");
        }
        if queue.bytes() < queued {
            self.drained.notify_waiters();
        }
        result
    }
}

impl Turn {
    /// Notes that the batch was acknowledged in the time that it `took`.
    ///
    /// Over a window's worth of batches, this scales the window by [`STORE_TARGET`] over that time.
    /// It grows only while batches wait for it, since otherwise nothing shows that more would fit.
    pub(crate) fn acknowledged(&self, took: Duration) {
        let state = &mut *self.admission.state.lock();
        let most = if state.queue.bytes() > 0 { 1.0 } else { 0.0 };
        let change = (STORE_TARGET.div_duration_f64(took) - 1.0).min(most) * self.weight as f64;
        state.window = ((state.window as f64 + change) as usize).clamp(MIN_WINDOW, MAX_WINDOW);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.admission.change(|state| {
            state.queue.remove(self.place);
            // It may have been granted just as its client hung up.
            state.in_window -= self.granted.try_recv().unwrap_or(self.weight);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures_util::FutureExt;

    use super::*;

    const LARGE: usize = 16 << 20;

    #[test]
    fn a_backfill_is_refused_while_a_live_producer_is_served_at_once() {
        let admission = Admission::new();
        let turn = |producer, bytes| Box::pin(admission.turn(producer, bytes));
        let mut storing =
            Vec::from([(); 2].map(|()| turn("backfill", LARGE).now_or_never().unwrap()));
        let mut third = turn("backfill", LARGE);
        assert!((&mut third).now_or_never().is_none());
        assert!(!admission.has_room("backfill", 1) && !admission.has_room("another", LARGE));
        assert!(
            admission.has_room("live", 50_000) && turn("live", 50_000).now_or_never().is_some()
        );

        storing.pop();
        assert!(admission.has_room("another", LARGE));
        drop((third, storing));
        assert_eq!(admission.state.lock().in_window, 0, "a client that hung up kept its turn");
    }

    #[test]
    fn the_window_settles_on_what_is_stored_in_the_target_time_at_any_speed() {
        let (admission, batch) = (Admission::new(), 100_000);
        let (mut waiting, mut storing) = (VecDeque::new(), VecDeque::new());
        for bytes_per_second in [20e6, 2e6, 6e6] {
            for _ in 0..3000 {
                while admission.has_room("p", batch) {
                    let mut turn = Box::pin(admission.turn("p", batch));
                    match (&mut turn).now_or_never() {
                        Some(turn) => storing.push_back(turn),
                        None => waiting.push_back(turn),
                    }
                }
                let took =
                    Duration::from_secs_f64((storing.len() * batch) as f64 / bytes_per_second);
                storing.pop_front().unwrap().acknowledged(took);
                while let Some(turn) = waiting.front_mut().and_then(FutureExt::now_or_never) {
                    storing.push_back(turn);
                    waiting.pop_front();
                }
            }
            let seconds = admission.window_and_queue().0 as f64 / bytes_per_second;
            assert!((seconds / STORE_TARGET.as_secs_f64() - 1.0).abs() < 0.1, "{seconds}");
        }
    }
}
