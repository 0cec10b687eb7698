//! The last defence of a node's memory, for when the forecast has been wrong.
//!
//! The invariant: **no worker begins a step, and no chunk is restored, while the process is at its ceiling.** While
//! they are held, whatever else takes memory drains away: long reads are refused, saves end, cold state goes to the
//! disk, and free memory is given back. Undo logs and unpromised history have given way well before. Only if the
//! process then stops shrinking does the engine fail, which frees its state. The cluster then does without this node,
//! or halts the job and says why.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_cluster::{NodeId, ceiling_of, out_of_memory};
use tidewater_dataflow::Engine;
use tidewater_pool::chore;
use tracing::{error, warn};

use crate::os;
use crate::timings::{HELD_FOR_MEMORY, HELD_NAP};

/// A smaller fall in the process's size is no sign that room is being made.
const RELIEF_BYTES: u64 = 1 << 20;
/// A chunk takes up to so much as it is restored, which is far more than a step does. On a small node, no more than this
/// part of the budget is kept for it.
const CHUNK_BYTES: u64 = 32 << 20;
const CHUNK_ONE_IN: u64 = 8;
/// No machine fills so much new memory in a microsecond. So a process that is far below its ceiling need not be measured
/// again for a while.
const MOST_BYTES_A_MICRO: u64 = 256 << 10;

pub(crate) struct MemoryGuard {
    node: NodeId,
    budget: u64,
    /// The process cannot reach its ceiling until so many microseconds after that instant.
    made_at: Instant,
    has_room_until: AtomicU64,
    /// Whether no room has been found since work was last held.
    is_holding: AtomicBool,
    hold: Mutex<Option<Hold>>,
    /// How many chunks are being restored.
    restoring: Mutex<u64>,
}

/// The present or the latest time at the ceiling.
struct Hold {
    asked_at: Instant,
    least_size: u64,
    /// How long work has been held since the process was last seen to shrink.
    in_vain_for: Duration,
}

impl MemoryGuard {
    pub(crate) fn new(node: NodeId, budget: u64) -> MemoryGuard {
        MemoryGuard {
            node,
            budget,
            made_at: Instant::now(),
            has_room_until: 0.into(),
            is_holding: false.into(),
            hold: Mutex::default(),
            restoring: Mutex::default(),
        }
    }

    /// Whether one of the engine's workers may take a step. If not, it has waited a moment.
    pub(crate) fn allows_a_step(&self, engine: &Engine) -> bool {
        let now = self.made_at.elapsed().as_micros() as u64;
        if now < self.has_room_until.load(Relaxed) {
            return true;
        }
        let size = os::resident_bytes();
        if let Some(room @ 1..) = ceiling_of(self.budget).checked_sub(size) {
            self.has_room_until.store(now + room / MOST_BYTES_A_MICRO, Relaxed);
            self.note_room();
        } else if engine.busy_workers() > 0 {
            self.hold(engine, size);
            return false;
        }
        true
    }

    /// Does `work`, which restores a chunk into the engine, once there is room for it or that has failed.
    pub(crate) fn restore<T>(&self, engine: &Engine, work: impl FnOnce() -> T) -> T {
        let each = CHUNK_BYTES.min(self.budget / CHUNK_ONE_IN);
        loop {
            let (mut restoring, size) = (self.restoring.lock(), os::resident_bytes());
            let fits =
                size < ceiling_of(self.budget) && size + (*restoring + 1) * each <= self.budget;
            if fits || engine.failure().is_some() {
                *restoring += 1;
                break;
            }
            let is_alone = *restoring == 0;
            drop(restoring);
            if is_alone { self.hold(engine, size) } else { thread::sleep(HELD_NAP) }
        }
        self.note_room();
        let outcome = work();
        *self.restoring.lock() -= 1;
        outcome
    }

    fn hold(&self, engine: &Engine, size: u64) {
        if engine.failure().is_none() && self.is_in_vain(size, Instant::now()) {
            let message = out_of_memory(self.node, self.budget);
            error!("this node's workers have been stopped: {message}");
            engine.fail(message);
        }
        chore::do_if_asked();
        thread::sleep(HELD_NAP);
    }

    fn note_room(&self) {
        if self.is_holding.load(Relaxed) {
            self.is_holding.store(false, Relaxed);
        }
    }

    /// Notes that work is held `now`, at that `size`. Each engine that fails has had the whole wait to itself.
    fn is_in_vain(&self, size: u64, now: Instant) -> bool {
        let mut latest = self.hold.lock();
        latest.take_if(|it| now > it.asked_at + HELD_FOR_MEMORY);
        let hold = latest.get_or_insert_with(|| {
            warn!(mebibytes = size >> 20, "memory is full, so the workers wait for room");
            Hold { asked_at: now, least_size: size, in_vain_for: Duration::ZERO }
        });
        // In a longer gap the whole process may have stood still.
        let gap = now.saturating_duration_since(hold.asked_at);
        (hold.asked_at, hold.in_vain_for) = (now, hold.in_vain_for + gap.min(2 * HELD_NAP));
        if !self.is_holding.swap(true, Relaxed) || size + RELIEF_BYTES <= hold.least_size {
            (hold.least_size, hold.in_vain_for) = (size, Duration::ZERO);
        }
        latest.take_if(|it| it.in_vain_for >= HELD_FOR_MEMORY).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how long the job fails, if at all, while the process has so many MiB after each nap.
    fn fails_after(size: impl Fn(u32) -> Option<u64>) -> Option<Duration> {
        let (guard, start) = (MemoryGuard::new(NodeId(0), 1 << 40), Instant::now());
        let is_in_vain = |&naps: &u32| match size(naps) {
            Some(size) => guard.is_in_vain(size << 20, start + naps * HELD_NAP),
            None => (guard.note_room(), false).1,
        };
        (0..100_000).find(is_in_vain).map(|naps| naps * HELD_NAP)
    }

    #[test]
    fn a_job_fails_only_once_the_process_has_stopped_shrinking() {
        assert_eq!(fails_after(|_| Some(1000)), Some(HELD_FOR_MEMORY));
        assert_eq!(fails_after(|naps| Some((10_000 - naps / 100).into())), None);
        assert_eq!(fails_after(|naps| (naps % 100 > 0).then_some(1000)), None);
    }
}
