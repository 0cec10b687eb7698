//! A node's memory budget, and a forecast of how much of it the job may come to need.
//!
//! An acknowledged batch must be computed, however many nodes fail afterwards, so the only time to
//! defend memory is before the acknowledgement. The invariant is that **a batch is taken only if the
//! forecast, with that batch in it, is within every node's [limit](MemoryStatus::limit).** The forecast
//! is what this node would hold once all acknowledged input up to the open epoch has been computed, if
//! it had as many workers as failures can leave it with:
//!
//! ```text
//!   needed = empty + ledger + peak(most_workers × (settled + buffers), most_workers × growth) + reserved + cold
//! ```
//!
//! - `empty` is what the process takes with no workers.
//! - `ledger` is what its records of recent batches take, which no failure adds to.
//! - `settled` is what one worker took when the latest epoch was complete.
//! - `buffers` is its share of the growth that input does not explain, which no close multiplies.
//! - `growth` is what the unfinished epochs add to one worker. For input that has been computed it is
//!   measured. The rest is taken to cost as much for each byte as that did, and no less than the
//!   usual, or than rows that each rework what earlier epochs made. Later epochs are left out, and
//!   [admission](crate::admission) keeps them small instead.
//! - `reserved` is what the job [says](tidewater_dataflow::Scope::reserve_memory) that work which it has
//!   not begun will take, less the part of the margin that such work may use. That is a peak, so it stands in for the
//!   buffers of a restore too.
//! - `cold` is the part of those workers' cold state for which this node's disk would have no room.
//!
//! Some rows may use more of the budget, by their [`Impact`], so that a full cluster can always be mended and emptied.
//! And rows are reserved for at their dearest, and a node that is idle has no
//! measurement to wait for that could make room. So while it is within the limit, the reservation for
//! its next rows may [borrow](Forecast::room) some of the margin.
//!
//! All of this rests on the size of the whole process, as the driver measures it. So it covers any
//! job's state and its operators' queues, and the node's own, with no help from them.
//!
//! A node that has only the checkpoint and the input to go by must assume the worst. So it keeps that guess
//! to itself, and drops it as soon as it hears from nodes that have measured their workers.
//!
//! It is a forecast and not a bound: a job can make any amount of state out of one row. So the driver holds the
//! workers at a [ceiling](ceiling_of), and the job fails if no room is found, so that the node lives.

use tidewater_dataflow::{Impact, Reserve};
use tidewater_ledger::{self as ledger, Checkpoint, Room, State};
use tidewater_progress::Epoch;

use crate::protocol::{MemoryStatus, Shortage, ceiling_of, limit_of, worker_memory_of};

/// What an open epoch's growth comes to once it closes, since operators put off work until then.
const CLOSE_PERCENT: u64 = 175;
/// Growth that is too large to be [rework](MOST_REWORK) is a load of new state, and comes to less. In the main
/// job it was 135% for `payments` and 153% for `identity`. A small load is not told apart.
const LOAD_CLOSE_PERCENT: u64 = 150;
const SMALL_LOAD_BYTES: u64 = 1 << 30;
/// Closes and restores also fill buffers, which grow with the state only until they are full. They
/// matter on small nodes, where a close was seen to multiply the growth by 3.2.
const MAX_BUFFER_BYTES: u64 = 256 << 20;
/// The *expansion* is the memory that a byte of input comes to take: from 4 to 14 bytes in the main
/// job, while its epoch is open. A process assumes the most until it has caught up. Any more growth than that is taken to have
/// another cause, such as a checkpoint.
const MAX_EXPANSION: f64 = 64.0;
/// Each epoch begins with this guess, which counts for as much as a measurement of so many bytes of
/// input to one worker. Cheap rows prove nothing of the next, so no row costs less until it is computed.
const USUAL_EXPANSION: f64 = 16.0;
const GUESS_WEIGHT_BYTES: f64 = 256.0 * 1024.0;
/// Rows that rework what earlier epochs made cost the most: in the main job, those that join two old rings
/// expand 64-fold. But between them they add no more than so many times that state.
const MOST_REWORK: f64 = 3.0;
/// Records that busy operators have taken in may not have reached their full size. So the expansion
/// then falls only to this part of itself at each measurement, which halves it in about two seconds. That holds
/// only for the input that it was measured on: what has been computed since counts as the usual.
const KEPT: f64 = 0.97;
/// What a process takes for itself when its threads first meet input, however little there is.
const OWN_BUFFER_BYTES: u64 = 32 << 20;
/// If those are not buffers after all, the margin must cover the error.
const OWN_BUFFERS_ONE_IN: u64 = 8;
/// At a close or a replay it takes twice what it does when empty on top, but no more than this. On a
/// small node, the margin that the limit leaves cannot hold both that and the forecast's errors.
const OWN_PEAK_BYTES: u64 = 40 << 20;
/// The growth of rows that cost only so much is never put down to buffers.
const LOW_EXPANSION: u64 = 8;
/// An idle node may borrow this part of its budget, but little where that is large, and so has less need.
const BORROWED_ONE_IN: u64 = 6;
const MOST_BORROWED_BYTES: u64 = 64 << 20;
/// What a job reserves is its peak, with a checkpoint being saved. So it may use this part of the budget
/// beyond the limit, and a cluster that is nearly full still takes the rows that mend its state.
const RESERVE_MARGIN_PERCENT: u64 = 5;
/// Its [standing](Reserve::standing) reserve may use this part on top, and so may a row that reworks the state.
const STANDING_MARGIN_PERCENT: u64 = 5;
/// Rows that only free memory may use this part instead of both. What they take for their history comes back.
const FREEING_MARGIN_PERCENT: u64 = 15;
/// An offer is *dear* if it reserves over this part of the budget. The margin covers what a cheaper one adds to the
/// price of batches that are taken at the same moment.
const DEAR_ONE_IN: u64 = 32;
/// A row that cannot be priced is taken to make the state so many times as large. In the main job, it is nine.
const WORST_REWORK: u64 = 12;
/// The same, if only its [`Impact`] says that it reworks.
const WORST_IMPACT: u64 = 4;
/// About what the ledger takes for a batch: until a checkpoint covers it, and while its id is remembered.
const UNSAVED_BATCH_BYTES: u64 = 500;
const BATCH_ID_BYTES: u64 = 200;
/// A snapshot of the ledger takes up to as much again, and is over within so many measurements.
const SNAPSHOT_MEASUREMENTS: usize = 20;
/// Room for more than a few terabytes is as good as any.
const ROOM_BITS: u32 = 42;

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

/// The measurements behind the forecast. Sizes are in bytes, and all but the first six are for
/// one worker.
pub(crate) struct Memory {
    budget: u64,
    used: u64,
    /// The part of that which is the program's own file. It grows as code first runs, and no close multiplies it.
    program: u64,
    /// The smallest that the rest has been, once it has been measured.
    least: Option<u64>,
    ledger: u64,
    /// The latest sizes of the process.
    recent: [u64; SNAPSHOT_MEASUREMENTS],
    /// The workers of one replica.
    workers: u64,
    /// Absent while this node has nothing to go by.
    basis: Option<Basis>,
    /// Whether other nodes hold the workers, and so know better.
    defers: bool,
    /// What the job has reserved.
    pub reserve: Reserve,
    /// What it last reserved for one worker with no batch on offer, and the bytes of any that is on offer now.
    unoffered: u64,
    offered: Option<u64>,
    /// That of the batch that is being admitted, or else of an ordinary one.
    pub impact: Impact,
    /// The room for batches that the job is not asked about, as this node or another last found it.
    pub unread_room: Option<Room>,
    /// That of any node, as far as this one has heard.
    pub smallest_budget: u64,
    /// The cold state that is on this node's disk, and how much more of it would fit there.
    pub cold_moved: u64,
    pub cold_room: u64,
}

/// What a node would need, as a function of the input that it takes from now on.
pub(crate) struct Forecast {
    empty: u64,
    ledger: u64,
    workers: u64,
    most_workers: u64,
    /// Their cold state that would stay in memory.
    cold: u64,
    basis: Basis,
    /// The input that `settled` does not include, for one worker.
    input: u64,
    /// The part of that which is in closed epochs.
    closed: u64,
    /// The part that is not in the first of its epochs.
    later: u64,
    /// What the job has reserved for `most_workers`, and how much of that may lie beyond the limit.
    reserved: u64,
    reserve_margin: u64,
    /// How much of it is standing.
    standing: u64,
    /// How much more of the need may, for the kind of batch that is being admitted.
    leeway: u64,
    /// The bytes of the batch on offer, and what each adds to that. Others like it may be on their way.
    offered: u64,
    reserved_per_byte: f64,
    /// Those bytes, if the job has reserved for all that they may rework.
    covered: u64,
}

#[derive(Clone, Copy, Default)]
struct Basis {
    /// Whether this process has seen its workers with all that had been computed.
    is_measured: bool,
    settled: u64,
    /// The first epoch that `settled` does not include.
    unfinished: Epoch,
    /// As last measured.
    size: u64,
    cold: u64,
    is_idle: bool,
    /// As last measured while that epoch was open or its input was being computed, with the input that had
    /// been computed by then.
    buffers: u64,
    growth: u64,
    computed: u64,
    expansion: f64,
    /// Whether that is still what is left of assuming the most.
    is_guess: bool,
}

impl Basis {
    /// A process that has held no workers can only go by what the checkpoint's writer measured.
    fn of_checkpoint(state: &State, unfinished: Epoch) -> Basis {
        let settled = state.checkpoint().map_or(0, worker_memory_of);
        Basis { settled, unfinished, expansion: MAX_EXPANSION, is_guess: true, ..Basis::default() }
    }

    /// Measures the unfinished epoch, of which so many bytes of `input` have been `computed`. The first
    /// `own_buffers` of a worker's size may be the process's.
    fn learn(&mut self, [input, computed]: [u64; 2], own_buffers: u64, activity: Activity) {
        let grown = self.size - self.settled;
        let unexplained = grown.saturating_sub(computed * LOW_EXPANSION);
        self.buffers = unexplained.min(own_buffers.saturating_sub(self.settled));
        self.buffers = self.buffers.max(grown.saturating_sub(input * MAX_EXPANSION as u64));
        let weight = |computed| computed as f64 + GUESS_WEIGHT_BYTES;
        // A guess at the worst stands for any input.
        let share = if self.is_guess { 1.0 } else { weight(self.computed) / weight(computed) };
        let kept =
            self.expansion - (self.expansion - USUAL_EXPANSION).max(0.0) * (1.0 - share.min(1.0));
        (self.growth, self.computed) = (grown - self.buffers, computed);
        let measured =
            (self.growth as f64 + USUAL_EXPANSION * GUESS_WEIGHT_BYTES) / weight(computed);
        let at_least = if activity == Activity::Idle { 0.0 } else { KEPT * kept };
        self.is_guess &= measured < at_least;
        self.expansion = measured.clamp(at_least, MAX_EXPANSION);
    }

    /// What so many bytes of `input` are likely to add to a worker, once they have all been computed.
    fn likely_growth(&self, input: u64) -> f64 {
        let uncomputed = input.saturating_sub(self.computed) as f64;
        (input as f64 * self.expansion).max(self.growth as f64 + uncomputed * USUAL_EXPANSION)
    }
}

impl Memory {
    pub fn new(budget: u64, workers: u32) -> Memory {
        Memory {
            budget,
            used: 0,
            program: 0,
            least: None,
            ledger: 0,
            recent: [u64::MAX; SNAPSHOT_MEASUREMENTS],
            workers: workers.into(),
            basis: None,
            defers: false,
            reserve: Reserve::default(),
            unoffered: 0,
            offered: None,
            impact: Impact::ADDS,
            unread_room: None,
            smallest_budget: budget,
            cold_moved: 0,
            cold_room: u64::MAX,
        }
    }

    pub fn set_used(&mut self, [used, program]: [u64; 2], state: &State, config: &ledger::Config) {
        (self.used, self.program) = (used, program.min(used));
        self.least = Some(self.least.unwrap_or(used).min(used - self.program));
        self.recent.rotate_right(1);
        self.recent[0] = used;
        let sudden = used - self.recent.into_iter().fold(used, u64::min);
        let records = ledger_bytes(state, config);
        self.ledger = (records + sudden.min(records)).min(used - self.empty());
    }

    /// Takes what the job reserves, while a batch of so many bytes is `offered`.
    pub fn set_reserve(&mut self, reserve: Reserve, offered: Option<u64>) {
        self.unoffered = if offered.is_none() { reserve.own } else { self.unoffered };
        (self.reserve, self.offered) = (reserve, offered);
    }

    /// Whether the batch on offer is [dear](DEAR_ONE_IN) to one of the `fewest_nodes`.
    pub fn is_offer_dear(&self, fewest_nodes: u32) -> bool {
        let added = self.reserve.own.saturating_sub(self.unoffered);
        added * self.workers.div_ceil(fewest_nodes.into()) > self.smallest_budget / DEAR_ONE_IN
    }

    /// The fewest nodes whose memory would hold the workers as they are, with nothing to spare.
    pub fn fewest_that_hold(&self) -> u64 {
        let room = ceiling_of(self.smallest_budget).saturating_sub(self.empty() + self.ledger);
        let worker = self.basis.map_or(0, |basis| basis.settled);
        self.workers.div_ceil(room.checked_div(worker).unwrap_or(u64::MAX).max(1))
    }

    fn empty(&self) -> u64 {
        self.least.map_or(self.used, |least| least + self.program)
    }

    /// Bases the forecast on this node's own workers, just after the process has been measured.
    pub fn follow_workers(&mut self, holding: &Holding, state: &State) {
        let size = (self.used - self.empty() - self.ledger) / u64::from(holding.workers);
        let Holding { unfinished, activity, .. } = *holding;
        self.defers = false;
        let basis = self.basis.get_or_insert_with(|| Basis::of_checkpoint(state, unfinished));
        if !state.has_had_input() {
            // Whatever the process has grown by, such as to read a batch that it refused, is not state.
            *basis = Basis {
                is_measured: true,
                unfinished,
                size,
                expansion: USUAL_EXPANSION,
                ..Basis::default()
            };
            return;
        }
        if std::mem::replace(&mut basis.unfinished, unfinished) < unfinished {
            basis.settled = basis.settled.max(size);
            (basis.buffers, basis.growth, basis.computed) = (0, 0, 0);
            if activity != Activity::Recovering {
                (basis.expansion, basis.is_guess) = (USUAL_EXPANSION, false);
            }
        }
        if activity != Activity::Recovering {
            (basis.settled, basis.is_measured) = (basis.settled.min(size), true);
        }
        basis.cold = self.cold_moved / u64::from(holding.workers);
        (basis.size, basis.is_idle) = (size, activity == Activity::Idle);
        let is_open = unfinished >= state.open_epoch();
        if activity == Activity::Recovering || !is_open && basis.growth == 0 {
            return;
        }
        let later = if is_open { 0 } else { state.batch_bytes_from(unfinished.next()) };
        let input = (state.batch_bytes_from(unfinished) - later) / self.workers;
        let own_buffers = OWN_BUFFER_BYTES.min(self.budget / OWN_BUFFERS_ONE_IN);
        let own_buffers = own_buffers / u64::from(holding.workers);
        let mut latest = *basis;
        latest.learn([input, input.saturating_sub(holding.uncomputed)], own_buffers, activity);
        // What grows after the close has been allowed for already, and must not count twice. But workers that
        // were behind at the close may yet show that its input costs less than was guessed.
        let cost = |it: &Basis| it.buffers as f64 + it.likely_growth(input);
        if is_open || cost(&latest) < cost(basis) {
            *basis = latest;
        }
    }

    /// Bases it on the last checkpoint, as after all nodes restart. If it `defers` to other nodes,
    /// which hold the workers, that serves only while there is no news of theirs.
    pub fn follow_checkpoint(&mut self, state: &State, unannounced: Epoch, defers: bool) {
        (self.basis, self.defers) = (Some(Basis::of_checkpoint(state, unannounced)), defers);
    }

    /// Whether this node has a forecast to give to the others.
    pub fn knows(&self) -> bool {
        self.basis.is_some_and(|basis| basis.is_measured)
    }

    /// Whether it goes by its own forecast, given whether it `has_heard` from a node that knows.
    pub fn decides(&self, has_heard: bool) -> bool {
        self.knows() || self.basis.is_some() && !self.defers && !has_heard
    }

    pub fn budget(&self) -> u64 {
        self.budget
    }

    /// What one worker takes, for a checkpoint to record.
    pub fn of_one_worker(&self) -> u64 {
        self.basis.filter(|_| !self.defers).map_or(0, |basis| basis.settled.max(basis.size))
    }

    /// The forecast, if the job may be left with only `fewest_nodes`. Input counts at once, without
    /// waiting for the next measurement.
    pub fn forecast(&self, state: &State, fewest_nodes: u32) -> Forecast {
        let basis = self.basis.unwrap_or_else(|| Basis::of_checkpoint(state, state.first_epoch()));
        let input = state.computable_bytes_from(basis.unfinished);
        let closed = input.saturating_sub(state.computable_bytes_from(state.open_epoch()));
        let most_workers = self.workers.div_ceil(fewest_nodes.into());
        // What a few bytes reserve beyond the dearest rows is not likely to be repeated by every few bytes.
        let added = (self.reserve.own.saturating_sub(self.unoffered) * self.workers) as f64;
        let per_byte = self.offered.map_or(0.0, |it| MAX_EXPANSION.min(added / it.max(1) as f64));
        let part = |percent| self.smallest_budget / 100 * percent;
        let standing = most_workers * self.reserve.standing;
        let (reserve_margin, leeway) = match self.impact {
            Impact { adds: false, reworks: false, .. } => (0, part(FREEING_MARGIN_PERCENT)),
            Impact { reworks: true, .. } => {
                (part(RESERVE_MARGIN_PERCENT), part(STANDING_MARGIN_PERCENT))
            }
            Impact { lapses: true, .. } => (part(RESERVE_MARGIN_PERCENT), 0),
            _ => (part(RESERVE_MARGIN_PERCENT), standing.min(part(STANDING_MARGIN_PERCENT))),
        };
        Forecast {
            offered: self.offered.unwrap_or(0),
            covered: self.offered.filter(|_| self.reserve.covers_offer).unwrap_or(0),
            reserved_per_byte: per_byte * most_workers as f64 / self.workers as f64,
            reserved: reserved_for(most_workers, self.reserve),
            reserve_margin,
            standing,
            leeway,
            empty: self.empty(),
            ledger: self.ledger,
            workers: self.workers,
            most_workers,
            cold: (most_workers * basis.cold)
                .saturating_sub(self.cold_moved.saturating_add(self.cold_room)),
            input: input / self.workers,
            closed: closed / self.workers,
            later: state.computable_bytes_from(basis.unfinished.next()) / self.workers,
            basis,
        }
    }

    /// Whether a batch that only frees memory may be taken in spite of that `shortage`.
    pub fn may_free(shortage: Shortage) -> bool {
        shortage.needed <= limit_for_freeing(shortage.budget)
    }

    /// Whether any row fits, even one that reworks all of the state.
    pub fn has_room_for_any_rework(&self, state: &State, fewest_nodes: u32) -> bool {
        self.empty() + self.guess(state, fewest_nodes) * WORST_REWORK
            <= limit_of(self.smallest_budget)
    }

    /// Whether any row fits whose input is not declared to rework.
    pub fn has_room_for_any_impact(&self, state: &State, fewest_nodes: u32) -> bool {
        let needed = self.empty() + self.guess(state, fewest_nodes) * WORST_IMPACT;
        needed <= limit_for_freeing(self.smallest_budget)
    }

    /// What the workers of one of the `fewest_nodes` take, by the ledger alone.
    fn guess(&self, state: &State, fewest_nodes: u32) -> u64 {
        let unsaved = state.retained_batch_bytes() * USUAL_EXPANSION as u64 / self.workers;
        // A writer that had no workers has recorded no size.
        let saved = |it: &Checkpoint| {
            worker_memory_of(it).max(it.image_bytes() * LOW_EXPANSION / self.workers)
        };
        let worker = state.checkpoint().map_or(0, saved) + unsaved;
        self.workers.div_ceil(fewest_nodes.into()) * worker
    }

    pub fn status(&self, forecast: Option<Forecast>) -> MemoryStatus {
        let needed = forecast.map_or(0, |forecast| forecast.needed(0));
        MemoryStatus { budget: self.budget, used: self.used, needed }
    }
}

impl Forecast {
    /// The same for a job that has no state and no input.
    pub fn at_best(&self) -> Forecast {
        Forecast {
            basis: Basis::default(),
            ledger: 0,
            cold: 0,
            input: 0,
            closed: 0,
            later: 0,
            leeway: 0,
            covered: 0,
            ..self.unreserved()
        }
    }

    /// The same for a job that has reserved nothing.
    pub fn unreserved(&self) -> Forecast {
        Forecast { reserved: 0, reserved_per_byte: 0.0, ..*self }
    }

    /// The same for input that builds up the standing reserve.
    pub fn strict(&self) -> Forecast {
        Forecast { leeway: 0, ..*self }
    }

    /// Whether another node's [strict](Self::strict) forecast is over its limit by no more than this batch's
    /// leeway. That is taken to be the same on every node.
    pub fn excuses(&self, shortage: Shortage) -> bool {
        self.leeway > 0 && shortage.needed.saturating_sub(self.leeway) <= limit_of(shortage.budget)
    }

    /// The same for a job that has made this `reserve` instead.
    pub fn reserving(&self, reserve: Reserve) -> Forecast {
        Forecast { reserved: reserved_for(self.most_workers, reserve), ..self.unreserved() }
    }

    /// What the node would need with so many `more` bytes of input.
    pub fn needed(&self, more: u64) -> u64 {
        let Basis { settled, size, buffers, growth, computed, expansion, .. } = self.basis;
        let uncomputed = self.input.saturating_sub(computed) as f64;
        let so_far = self.basis.likely_growth(self.input);
        let for_others = (more.saturating_sub(self.offered) as f64 * self.reserved_per_byte) as u64;
        let covered = (self.covered.min(more) / self.workers) as f64;
        // To read a large batch makes the process grow, which is no measure of what its rows cost.
        let more = more.div_ceil(self.workers) as f64;
        let like_the_last = more.min(computed as f64 + GUESS_WEIGHT_BYTES) * expansion;
        let likely = so_far + like_the_last.max(more * USUAL_EXPANSION);
        let unseen = uncomputed + more;
        // What a closed epoch makes can be reworked only by the rows of a later one.
        let of_closed = (self.closed as f64 * USUAL_EXPANSION * MOST_REWORK)
            .min((self.later as f64 + more) * (MAX_EXPANSION - USUAL_EXPANSION));
        let rework = settled as f64 * MOST_REWORK + of_closed;
        let dearest = unseen * USUAL_EXPANSION
            + rework.min((unseen - covered) * (MAX_EXPANSION - USUAL_EXPANSION));
        let growth = likely.max(growth as f64 + dearest) as u64;
        let most = self.most_workers;
        let (settled, growth) = (most * (settled + buffers), most * growth);
        let reserved = (self.reserved + for_others).saturating_sub(self.reserve_margin);
        let at_peak =
            peak(settled, growth) + reserved.saturating_sub(buffers_of_restore(settled, growth));
        (self.empty + self.ledger + self.cold + at_peak.max(most * size))
            .saturating_sub(self.leeway)
    }

    /// What the node would need for its workers as they were last measured, with no guess in it.
    pub fn needed_already(&self) -> u64 {
        self.empty + self.ledger + peak(self.most_workers * self.basis.size, 0)
    }

    /// Whether a lack of room may end by itself: what has been measured fits in `budget`, and the workers
    /// are computing the input that has only been reserved for.
    pub fn is_provisional(&self, budget: u64) -> bool {
        !self.basis.is_idle && !self.has_computed_all() && self.needed_already() <= limit_of(budget)
    }

    fn has_computed_all(&self) -> bool {
        self.closed == 0 && self.input <= self.basis.computed
    }

    /// The most bytes of further input that a node with this `budget` may take.
    pub fn room(&self, budget: u64) -> u64 {
        let own_peak = (2 * self.empty).min(OWN_PEAK_BYTES);
        let limit = limit_of(budget);
        // A first batch is the largest, and nothing has yet shown what the process will take for itself.
        let largest = self.at_best().room_within(limit.saturating_sub(own_peak));
        let may_borrow = self.basis.is_idle && self.has_computed_all() && self.needed(0) <= limit;
        let borrowed =
            if may_borrow { MOST_BORROWED_BYTES.min(budget / BORROWED_ONE_IN) } else { 0 };
        let borrowed = borrowed.saturating_sub(self.reserved.saturating_sub(self.standing));
        let most = budget.saturating_sub(own_peak).saturating_sub(self.leeway);
        self.room_within(limit.saturating_add(borrowed).min(most)).min(largest)
    }

    /// The most bytes of further input with which the node needs no more than `limit`.
    fn room_within(&self, limit: u64) -> u64 {
        let bits = (0..ROOM_BITS).rev().map(|bit| 1 << bit);
        bits.fold(0, |room, bit| if self.needed(room + bit) <= limit { room + bit } else { room })
    }
}

fn limit_for_freeing(budget: u64) -> u64 {
    limit_of(budget) + budget / 100 * FREEING_MARGIN_PERCENT
}

fn reserved_for(workers: u64, reserve: Reserve) -> u64 {
    workers * reserve.own + reserve.on_one_worker
}

/// An estimate, rounded down to mebibytes.
fn ledger_bytes(state: &State, config: &ledger::Config) -> u64 {
    let unsaved: usize = state.epochs().map(|(_, record)| record.batches.len()).sum();
    let recent = Epoch(state.unannounced().0.saturating_sub(config.retained_epochs));
    let ids: u64 = state.announcements().since(recent).map(|it| it.batches).sum();
    let ids = ids.min(config.max_remembered_batches as u64);
    (unsaved as u64 * UNSAVED_BATCH_BYTES + ids * BATCH_ID_BYTES) >> 20 << 20
}

/// The part of the buffers in a [`peak`] that only the state calls for.
fn buffers_of_restore(settled: u64, growth: u64) -> u64 {
    (settled / 5).min(MAX_BUFFER_BYTES.saturating_sub(growth))
}

/// The most that a node takes when its open epoch closes, or when it restores and replays.
fn peak(settled: u64, growth: u64) -> u64 {
    let buffers = growth.min(MAX_BUFFER_BYTES) + buffers_of_restore(settled, growth);
    let load = growth.saturating_sub(SMALL_LOAD_BYTES.max(settled * MOST_REWORK as u64));
    settled + (growth - load) / 100 * CLOSE_PERCENT + load / 100 * LOAD_CLOSE_PERCENT + buffers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dear_first_megabyte_does_not_price_a_whole_load_unless_the_process_has_restarted() {
        for (is_guess, most_is_kept) in [(false, false), (true, true)] {
            let mut basis = Basis { expansion: MAX_EXPANSION, is_guess, ..Basis::default() };
            for (computed, size) in [(1 << 20, 50 << 20), (100 << 20, 500 << 20)] {
                basis.size = size;
                basis.learn([computed; 2], 0, Activity::Computing);
            }
            assert!(basis.expansion > USUAL_EXPANSION * KEPT * KEPT);
            assert_eq!(basis.expansion > 50.0, most_is_kept, "{}", basis.expansion);
        }
    }
}
