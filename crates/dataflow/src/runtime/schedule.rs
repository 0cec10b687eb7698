//! Which worker runs next, and the sum of the steps that have been taken.
//!
//! Workers wait in one queue that every thread takes from, so a slow worker holds up one thread
//! and no other worker. A worker is never run by two threads at once, and its step is added to the
//! sum before it can run again. So the sum always holds a prefix of each worker's steps.
//!
//! A step costs much the same however little mail it has. So while no client waits for an epoch, a worker's
//! mail is *gathered*: it wakes the worker only once it is worth a step, or when it is next released.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_progress::{Antichain, Epoch, Graph, Time};

use crate::totals::Report;
use crate::worker::{Interest, Outcome, View};

/// This is a few hundred records.
const WORTH_A_STEP_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Asleep,
    Queued,
    Running,
    /// Running, and something has come since its step began.
    RunningBehind,
}

pub(super) struct Schedule {
    started: bool,
    statuses: Vec<Status>,
    interests: Vec<Interest>,
    queue: VecDeque<usize>,
    /// The workers whose long work waits for room in the exchange.
    paused: Vec<usize>,
    is_gathering: bool,
    /// By worker, the bytes of mail that have been gathered since its last step began.
    gathered: Vec<usize>,
    has_gathered: bool,
    running: usize,
    finished_steps: u64,
    view: Arc<View>,
    sum: Report,
}

impl Schedule {
    pub fn new(slots: usize, graph: &Graph, first: Epoch) -> Self {
        let earliest = |depth| Arc::new(Antichain::from(Time::at(first, vec![0; depth])));
        let frontiers = graph.watches().map(|(_, _, depth)| earliest(depth)).collect();
        Self {
            started: false,
            statuses: vec![Status::Asleep; slots],
            interests: vec![Interest::default(); slots],
            queue: VecDeque::new(),
            paused: Vec::new(),
            is_gathering: false,
            gathered: vec![0; slots],
            has_gathered: false,
            running: 0,
            finished_steps: 0,
            view: Arc::new(View { frontiers, admitted: first }),
            sum: Report::default(),
        }
    }

    /// Returns how many workers are waiting.
    pub fn start(&mut self) -> usize {
        self.started = true;
        self.queue.len()
    }

    /// Makes sure that each of `slots` takes another step. Returns how many threads that needs.
    pub fn wake(&mut self, slots: impl IntoIterator<Item = usize>) -> usize {
        let before = self.queue.len();
        for slot in slots {
            self.statuses[slot] = match self.statuses[slot] {
                Status::Asleep => {
                    self.queue.push_back(slot);
                    Status::Queued
                }
                Status::Queued => Status::Queued,
                Status::Running | Status::RunningBehind => Status::RunningBehind,
            };
        }
        if self.started { self.queue.len() - before } else { 0 }
    }

    /// Notes that workers have so many more bytes of mail. Returns how many threads that needs.
    pub fn post(&mut self, mut mail: Vec<(usize, usize)>) -> usize {
        if self.is_gathering {
            mail.retain(|&(slot, bytes)| {
                self.gathered[slot] += bytes;
                self.has_gathered |= self.gathered[slot] < WORTH_A_STEP_BYTES;
                self.gathered[slot] >= WORTH_A_STEP_BYTES
            });
        }
        self.wake(mail.into_iter().map(|(slot, _)| slot))
    }

    /// Whether some mail may be waiting for [`Self::release`].
    pub fn has_gathered(&self) -> bool {
        self.has_gathered
    }

    /// Wakes the workers whose mail has been gathered. Returns how many threads that needs.
    pub fn release(&mut self) -> usize {
        if !std::mem::take(&mut self.has_gathered) {
            return 0;
        }
        self.wake(Vec::from_iter((0..self.gathered.len()).filter(|&it| self.gathered[it] > 0)))
    }

    /// Says whether mail is to be gathered. Returns how many threads are needed.
    pub fn set_gathering(&mut self, is_gathering: bool) -> usize {
        self.is_gathering = is_gathering;
        if is_gathering { 0 } else { self.release() }
    }

    pub fn begin(&mut self) -> Option<(usize, Arc<View>)> {
        let slot = self.queue.pop_front_if(|_| self.started)?;
        self.statuses[slot] = Status::Running;
        self.gathered[slot] = 0;
        self.running += 1;
        Some((slot, self.view.clone()))
    }

    /// Ends a step that began with the view `seen`. Returns how many threads are needed.
    pub fn finish(&mut self, slot: usize, seen: &Arc<View>, outcome: Outcome) -> usize {
        self.sum.merge(outcome.report);
        self.interests[slot] = outcome.interest;
        self.running -= 1;
        self.finished_steps += 1;
        if outcome.wants_room && !self.paused.contains(&slot) {
            self.paused.push(slot);
        }
        let missed = !Arc::ptr_eq(seen, &self.view) && !outcome.interest.is_empty();
        let behind =
            std::mem::replace(&mut self.statuses[slot], Status::Asleep) == Status::RunningBehind;
        self.wake((outcome.again || missed || behind).then_some(slot))
    }

    /// Wakes the paused workers if there is room. Returns how many threads are needed.
    ///
    /// Call it after anything that pauses a worker or makes room. The question is asked under this
    /// schedule's lock, so whichever of those comes last sees the other.
    pub fn resume_if(&mut self, has_room: impl FnOnce() -> bool) -> usize {
        if self.paused.is_empty() || !has_room() {
            return 0;
        }
        let paused = std::mem::take(&mut self.paused);
        self.wake(paused)
    }

    /// Changes the view, and wakes the workers that care. Returns how many threads are needed.
    pub fn publish(&mut self, changed: Interest, change: impl FnOnce(&mut View)) -> usize {
        // A running worker shares the view, so this copies it, and that worker will see it is stale.
        change(Arc::make_mut(&mut self.view));
        let interested = |slot: &usize| self.interests[*slot].overlaps(changed);
        let slots: Vec<_> = (0..self.interests.len()).filter(interested).collect();
        self.wake(slots)
    }

    pub fn has_started(&self) -> bool {
        self.started
    }

    /// Counts work that comes from outside the dataflow.
    pub fn add_to_sum(&mut self, report: Report) {
        self.sum.merge(report);
    }

    /// A rank that is still restoring reports nothing, so no epoch can complete without its state.
    pub fn has_sum(&self) -> bool {
        self.started && !self.sum.is_empty()
    }

    pub fn take_sum(&mut self) -> Report {
        if self.started { std::mem::take(&mut self.sum) } else { Report::default() }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// How many workers are queued or running.
    pub fn busy(&self) -> usize {
        self.queue.len() + self.running
    }

    pub fn steps_while_busy(&self) -> Option<u64> {
        (self.started && !self.is_idle()).then_some(self.finished_steps)
    }

    pub fn is_idle(&self) -> bool {
        self.busy() == 0
    }
}
