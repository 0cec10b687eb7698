//! The engine's side of progress: closing epochs, settling the sum, and acting on advances.
//!
//! It also decides which epochs are *admitted*. A worker handles the records of an epoch only once
//! this rank has closed the one before, and so knows whether that one is to be a checkpoint. If it
//! is, the records wait until it is complete and has been cut.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidewater_progress::{Antichain, Epoch, Location, Paths, Protocol, Rank, Time, Tracker, Tree};

use super::flush::Reason;
use super::timeline::{Milestone, Timeline};
use super::{Engine, Pacing};
use crate::Setup;
use crate::blueprint::{InputPort, Shape};
use crate::totals::{Completion, Report};
use crate::view::Interest;

pub(super) struct Progress {
    pub protocol: Protocol<crate::Totals>,
    /// The first epoch that this rank has not closed.
    pub open: Epoch,
    /// Whether this rank has made its cut-off for that epoch.
    called: bool,
    /// By watch, the frontier that open inputs alone imply, given for epoch 0.
    pinned: Vec<Antichain>,
    /// Whether work from the start of the open epoch holds some frontier further back than that.
    is_starting: bool,
    /// The first epoch that this rank does not know to be complete.
    pub unfinished: Epoch,
    /// Closed epochs that are to be checkpoints and are not complete yet.
    pub cuts_ahead: VecDeque<Epoch>,
    /// See [`Engine::run_singly_through`].
    pub singly_through: Option<Epoch>,
    pub timeline: Timeline,
    completed: Vec<Completion>,
}

impl Progress {
    pub fn new(paths: Arc<Paths>, shape: &Shape, setup: &Setup, pacing: &Pacing) -> Self {
        let (tree, first) = (Tree::with_max_fan_in(setup.ranks, pacing.fan_in), setup.first_epoch);
        Self {
            pinned: pinned_frontiers(&paths, shape),
            is_starting: !shape.starts.is_empty(),
            protocol: Protocol::new(paths, setup.generation, tree, setup.rank, first),
            open: first,
            called: false,
            unfinished: first,
            cuts_ahead: VecDeque::new(),
            singly_through: None,
            timeline: Timeline::default(),
            completed: Vec::new(),
        }
    }

    /// The last epoch whose records may be handled.
    fn admitted(&self) -> Epoch {
        let admitted = self.cuts_ahead.front().copied().unwrap_or(self.open);
        if Some(self.unfinished) <= self.singly_through { self.unfinished } else { admitted }
    }

    /// Whether this rank has ended some input of an epoch that is not complete, so that a frontier
    /// may be waiting for it.
    pub fn is_awaited(&self) -> bool {
        self.unfinished < self.open || self.called || self.is_starting
    }

    fn is_pinned(&self, frontiers: &[Arc<Antichain>]) -> bool {
        let is_pinned = |time: &Time, pinned: &Antichain| {
            let iterations = time.iterations().iter().copied();
            time.epoch() > self.open || !pinned.has_passed(&Time::at(Epoch(0), iterations))
        };
        let mut watches = frontiers.iter().zip(&self.pinned);
        watches.all(|(frontier, pinned)| frontier.times().iter().all(|it| is_pinned(it, pinned)))
    }
}

fn pinned_frontiers(paths: &Arc<Paths>, shape: &Shape) -> Vec<Antichain> {
    let mut tracker = Tracker::new(paths.clone());
    for port in shape.inputs.values().chain(shape.early_inputs.values()).chain(&shape.closes) {
        tracker.update(port.input, Epoch(0).into(), 1);
    }
    tracker.propagate();
    shape.graph.watches().map(|(watch, ..)| tracker.frontier(watch).clone()).collect()
}

impl Engine {
    /// Whether the job has an [input in two parts](crate::Scope::input_in_two_parts).
    pub fn has_early_inputs(&self) -> bool {
        !self.shape.early_inputs.is_empty()
    }

    /// Ends the early part of this rank's inputs for its open epoch. Ranks
    /// need not agree on when, and closing the epoch does it too.
    pub fn cut_off(&self) {
        let mut progress = self.progress.lock();
        if self.has_early_inputs() {
            self.end_early_parts(&mut progress);
            drop(progress);
            self.add_to_sum(Report::default());
            self.want_flush(Reason::Closed);
        }
    }

    fn end_early_parts(&self, progress: &mut Progress) {
        if !std::mem::replace(&mut progress.called, true) {
            let report = move_on(self.shape.early_inputs.values(), progress.open);
            self.schedule.lock().sum.merge(report);
        }
    }

    /// Says that this rank will feed no more for `epoch`. Every rank must close every epoch, in
    /// order, and all must agree on whether it is a `checkpoint`, to be saved once it is complete.
    pub fn close(&self, epoch: Epoch, checkpoint: bool) {
        let Self { shape, slots, .. } = self;
        let mut report = move_on(shape.inputs.values().chain(&shape.closes), epoch);
        // The first of these is the engine's own, and nothing listens to it.
        for port in &shape.closes[1..] {
            report.deltas.add(port.channel_location, epoch.into(), slots.len() as i64);
        }

        let mut progress = self.progress.lock();
        assert_eq!(epoch, progress.open, "epochs are closed in order");
        self.end_early_parts(&mut progress);
        (progress.open, progress.called) = (epoch.next(), false);
        progress.timeline.note(epoch, Milestone::Closed);
        progress.cuts_ahead.extend(checkpoint.then_some(epoch));
        self.schedule.lock().sum.merge(report);
        self.pass_on_advance(&mut progress);
        drop(progress);

        for port in &shape.closes[1..] {
            self.post_from_outside(port, epoch, slots.iter().map(|slot| slot.id), &[]);
        }
        self.start_epoch(epoch.next());
        self.add_to_sum(Report::default());
        self.want_flush(Reason::Closed);
    }

    /// Tells the local workers that `epoch` has opened.
    pub(super) fn start_epoch(&self, epoch: Epoch) {
        for port in &self.shape.starts {
            let mut report = move_on([port].into_iter(), epoch);
            report.deltas.add(port.channel_location, epoch.into(), self.slots.len() as i64);
            self.schedule.lock().sum.merge(report);
            self.post_from_outside(port, epoch, self.slots.iter().map(|slot| slot.id), &[]);
        }
    }

    /// The epochs that have become complete, in order. Every rank learns of every one.
    pub fn take_completed(&self) -> Vec<Completion> {
        std::mem::take(&mut self.progress.lock().completed)
    }

    /// Each watched frontier, as this rank knows it.
    pub fn frontiers(&self) -> Vec<(Location, Antichain)> {
        let schedule = self.schedule.lock();
        let watches = self.shape.graph.watches().zip(&schedule.view().frontiers);
        watches.map(|((_, location, _), frontier)| (location, Antichain::clone(frontier))).collect()
    }

    /// Chooses the port for a batch, and counts it while that port's capability is still held.
    pub(super) fn count_batch<'a>(
        &self,
        epoch: Epoch,
        early: Option<&'a InputPort>,
        late: &'a InputPort,
    ) -> &'a InputPort {
        let progress = self.progress.lock();
        assert!(epoch >= progress.open, "epoch {epoch} was fed after it was closed");
        let port = early.filter(|_| epoch > progress.open || !progress.called).unwrap_or(late);
        self.schedule.lock().sum.deltas.add(port.channel_location, epoch.into(), 1);
        port
    }

    pub(super) fn add_to_sum(&self, report: Report) {
        let mut schedule = self.schedule.lock();
        schedule.sum.merge(report);
        let idle = schedule.is_idle();
        drop(schedule);
        self.sum_grew(idle);
    }

    /// While local workers are busy the sum is held, since their next steps will mostly cancel it.
    pub(super) fn sum_grew(&self, idle: bool) {
        match (idle, self.is_root()) {
            (true, true) => self.settle(&mut self.progress.lock()),
            (true, false) => self.want_flush(Reason::Idle),
            (false, _) => self.want_flush(Reason::Sum),
        }
    }

    /// Hands the sum to the protocol. Holding `progress` throughout keeps sums in order.
    pub(super) fn settle(&self, progress: &mut Progress) {
        let sum = self.schedule.lock().take_sum();
        progress.protocol.report(sum);
        self.pass_on_advance(progress);
    }

    /// Acts on whatever the protocol has learned.
    pub(super) fn pass_on_advance(&self, progress: &mut Progress) {
        let advance = progress.protocol.take_advance();
        let earliest = advance.frontiers.values().filter_map(|frontier| frontier.times().first());
        for time in earliest.filter(|time| time.epoch() < progress.open) {
            progress.timeline.note_frontier(time);
        }
        for (epoch, _) in &advance.completions {
            progress.timeline.note(*epoch, Milestone::Complete);
        }
        if progress.protocol.has_messages() || progress.timeline.needs_dating() {
            self.want_flush(Reason::Now);
        }
        if let Some(&(last, _)) = advance.completions.last() {
            progress.unfinished = last.next();
            while let Some(cut) = progress.cuts_ahead.pop_front_if(|cut| *cut <= last) {
                self.cut.store(cut.0, Ordering::Release);
            }
            progress.completed.extend(advance.completions.into_iter().map(Completion::from));
            self.wake.completed();
        }

        let admitted = progress.admitted();
        let mut schedule = self.schedule.lock();
        let mut changed = Interest::default();
        advance.frontiers.keys().for_each(|watch| changed.add(Interest::watch(*watch)));
        if admitted != schedule.view().admitted {
            changed.add(Interest::ADMISSION);
        }
        if !changed.is_empty() {
            let woken = schedule.publish(changed, |view| {
                view.admitted = admitted;
                for (watch, frontier) in advance.frontiers {
                    view.frontiers[watch.index()] = Arc::new(frontier);
                }
            });
            let was_awaited = progress.is_awaited();
            progress.is_starting =
                !self.shape.starts.is_empty() && !progress.is_pinned(&schedule.view().frontiers);
            drop(schedule);
            self.wake_threads(woken);
            if progress.is_awaited() && !was_awaited {
                self.want_flush(Reason::Closed);
            }
        }
    }

    pub(super) fn is_root(&self) -> bool {
        self.setup.rank == Rank(0)
    }
}

/// Trades a rank's capabilities for `epoch` at these ports for ones for the next.
fn move_on<'a>(ports: impl Iterator<Item = &'a InputPort>, epoch: Epoch) -> Report {
    let mut report = Report::default();
    for port in ports {
        report.deltas.add(port.input, epoch.into(), -1);
        report.deltas.add(port.input, epoch.next().into(), 1);
    }
    report
}
