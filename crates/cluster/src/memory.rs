//! A node's memory budget, and a forecast of how much of it the job may come to need.
//!
//! An acknowledged batch must be computed, however many nodes fail afterwards, so the only time to
//! defend memory is before the acknowledgement. The invariant is that **input is taken only while
//! the forecast is within every node's [limit](MemoryStatus::limit).** The forecast is what this node
//! would hold once all acknowledged input has been computed, if it had as many workers as failures
//! can leave it with:
//!
//! ```text
//!   needed = empty + peak(most_workers × settled, most_workers × growth)
//! ```
//!
//! - `empty` is what the process takes with no workers.
//! - `settled` is what one worker took when the latest epoch was complete.
//! - `growth` is what the unfinished epochs add to one worker. For input that has been computed it is
//!   measured. The rest is taken to cost as much for each byte as that did.
//!
//! All of this rests on the size of the whole process, as the driver measures it. So it covers any
//! job's state and its operators' queues, and the node's own, with no help from them.
//!
//! It is a forecast and not a bound: a job can make any amount of state out of one row.

use tidewater_ledger::State;
use tidewater_progress::Epoch;

use crate::protocol::{MemoryStatus, worker_memory_of};

/// What an open epoch's growth comes to once it closes, since operators put off work until then.
const CLOSE_PERCENT: u64 = 175;
/// Closes and restores also fill buffers, which grow with the state only until they are full. They
/// matter on small nodes, where a close was seen to multiply the growth by 3.2.
const MAX_BUFFER_BYTES: u64 = 256 << 20;
/// The *expansion* is the memory that a byte of input comes to take: from 4 to 49 bytes in the main
/// job. A process assumes the most until it has caught up. Any more growth than that is taken to have
/// another cause, such as a checkpoint.
const MAX_EXPANSION: f64 = 64.0;
/// Each epoch begins with this guess, which counts for as much as a measurement of so many bytes of
/// input to one worker.
const USUAL_EXPANSION: f64 = 16.0;
const GUESS_WEIGHT_BYTES: f64 = 256.0 * 1024.0;
/// Records that busy operators have taken in may not have reached their full size. So the expansion
/// then falls only to this part of itself at each measurement, which halves it in about two seconds.
const KEPT: f64 = 0.97;

/// What a node's workers hold at the moment when its process is measured.
pub(crate) struct Holding {
    pub workers: u32,
    /// The first epoch that is neither complete here nor announced.
    pub unfinished: Epoch,
    /// The input from that epoch on that has yet to be computed, in bytes for each worker.
    pub uncomputed: u64,
    pub activity: Activity,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    /// The workers are restoring, or replaying closed epochs, and so hold less than they will.
    Recovering,
    Computing,
    /// They have done all that they can with what this node has read of the ledger.
    Idle,
}

/// The measurements behind the forecast. Sizes are in bytes, and all but the first three are for
/// one worker.
pub(crate) struct Memory {
    budget: u64,
    used: u64,
    /// The smallest that the process has been, once it has been measured.
    empty: Option<u64>,
    /// The workers of one replica.
    workers: u64,
    /// Absent while this node has nothing to go by.
    basis: Option<Basis>,
}

struct Basis {
    settled: u64,
    /// The first epoch that `settled` does not include.
    unfinished: Epoch,
    /// As last measured.
    size: u64,
    /// As last measured while that epoch was open.
    growth: u64,
    expansion: f64,
}

impl Basis {
    /// A process that has held no workers can only go by what the checkpoint's writer measured.
    fn of_checkpoint(state: &State, unfinished: Epoch) -> Basis {
        let settled = state.checkpoint().map_or(0, worker_memory_of);
        Basis { settled, unfinished, size: 0, growth: 0, expansion: MAX_EXPANSION }
    }

    /// Measures the open epoch, of which so many bytes have been `computed`.
    fn learn(&mut self, computed: u64, activity: Activity) {
        self.growth = self.size - self.settled;
        let measured = (self.growth as f64 + USUAL_EXPANSION * GUESS_WEIGHT_BYTES)
            / (computed as f64 + GUESS_WEIGHT_BYTES);
        let at_least = if activity == Activity::Idle { 0.0 } else { KEPT * self.expansion };
        self.expansion = measured.clamp(at_least, MAX_EXPANSION);
    }
}

impl Memory {
    pub fn new(budget: u64, workers: u32) -> Memory {
        Memory { budget, used: 0, empty: None, workers: workers.into(), basis: None }
    }

    pub fn set_used(&mut self, used: u64) {
        self.used = used;
        self.empty = Some(self.empty().min(used));
    }

    fn empty(&self) -> u64 {
        self.empty.unwrap_or(self.used)
    }

    /// Bases the forecast on this node's own workers, just after the process has been measured.
    pub fn follow_workers(&mut self, holding: &Holding, state: &State) {
        let size = (self.used - self.empty()) / u64::from(holding.workers);
        let Holding { unfinished, activity, .. } = *holding;
        let basis = self.basis.get_or_insert_with(|| Basis::of_checkpoint(state, unfinished));
        if std::mem::replace(&mut basis.unfinished, unfinished) < unfinished {
            (basis.settled, basis.growth) = (basis.settled.max(size), 0);
            if activity != Activity::Recovering {
                basis.expansion = USUAL_EXPANSION;
            }
        }
        if activity != Activity::Recovering {
            basis.settled = basis.settled.min(size);
        }
        basis.size = size;
        // What grows after the close has been allowed for already, and must not count twice.
        if activity != Activity::Recovering && unfinished >= state.open_epoch() {
            let input = state.batch_bytes_from(unfinished) / self.workers;
            basis.learn(input.saturating_sub(holding.uncomputed), activity);
        }
    }

    /// Bases it on the last checkpoint, while no generation is running, as after all nodes restart.
    pub fn follow_checkpoint(&mut self, state: &State, unannounced: Epoch) {
        self.basis = Some(Basis::of_checkpoint(state, unannounced));
    }

    /// Makes no forecast, because other nodes hold the workers.
    pub fn leave_to_others(&mut self) {
        self.basis = None;
    }

    /// What one worker takes, for a checkpoint to record.
    pub fn of_one_worker(&self) -> u64 {
        self.basis.as_ref().map_or(0, |basis| basis.settled.max(basis.size))
    }

    /// The forecast, if the job may be left with only `fewest_nodes`, and this node has so many
    /// `pending_bytes` of input that it may yet acknowledge. Input counts at once, without waiting
    /// for the next measurement.
    pub fn status(&self, state: &State, fewest_nodes: u32, pending_bytes: u64) -> MemoryStatus {
        let needed = self.basis.as_ref().map_or(0, |basis| {
            let input = (state.batch_bytes_from(basis.unfinished) + pending_bytes) / self.workers;
            let growth = (input as f64 * basis.expansion).max(basis.growth as f64);
            let most_workers = self.workers.div_ceil(fewest_nodes.into());
            let forecast = peak(most_workers * basis.settled, most_workers * growth as u64);
            self.empty() + forecast.max(most_workers * basis.size)
        });
        MemoryStatus { budget: self.budget, used: self.used, needed }
    }
}

/// The most that a node takes when its open epoch closes, or when it restores and replays.
fn peak(settled: u64, growth: u64) -> u64 {
    let buffers = (settled / 5 + growth).min(MAX_BUFFER_BYTES);
    settled + growth / 100 * CLOSE_PERCENT + buffers
}
