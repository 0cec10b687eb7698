//! The engine's side of progress: closing epochs, reporting the sum, and acting on advances.
//!
//! It also decides which epochs are *admitted*. A worker handles the records of an epoch only once
//! this rank has closed the one before, and so knows whether that one is to be a checkpoint. If it
//! is, the records wait until it is complete and has been cut. If that is yet to be decided, the rank
//! is *paused* after it, and they wait for the decision.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_progress::{
    Antichain, Epoch, Malformed, Message, Paths, Protocol, Rank, Time, Tracker, Tree, WatchId,
};

use super::note::Note;
use super::schedule::Schedule;
use super::signals::{Reason, Signals};
use super::timeline::{Milestone, Timeline};
use crate::build::{InputPort, Shape};
use crate::state::{Cut, Cuts};
use crate::totals::{Completion, Report, Totals};
use crate::worker::Interest;
use crate::{BuildError, Setup};

pub(super) struct Progress {
    shape: Arc<Shape>,
    /// How many workers this rank has.
    workers: i64,
    schedule: Arc<Mutex<Schedule>>,
    signals: Arc<Signals>,
    /// Tells the keyed states which checkpoint is being saved.
    cuts: Arc<Cuts>,
    protocol: Protocol<Totals>,
    /// The first epoch that this rank has not closed.
    open: Epoch,
    /// Whether the early part of that epoch's input has ended.
    is_cut_off: bool,
    /// Whether all of it has.
    has_ended: bool,
    /// By watch, the frontier that open inputs alone imply. Only its iterations matter.
    pinned: Vec<Antichain>,
    /// Whether work from the start of the open epoch holds some frontier further back than that.
    is_starting: bool,
    /// The first epoch that this rank does not know to be complete.
    unfinished: Epoch,
    /// Closed epochs that are to be checkpoints and are not complete yet.
    cuts_ahead: VecDeque<Cut>,
    /// See [`Engine::pause_after`](crate::Engine::pause_after).
    paused_after: Option<Epoch>,
    #[cfg(feature = "planted-bugs")]
    pub ignores_pauses: bool,
    /// See [`Engine::run_singly_through`](crate::Engine::run_singly_through).
    singly_through: Option<Epoch>,
    timeline: Timeline,
    completed: Vec<Completion>,
}

impl Progress {
    pub fn new(
        shape: Arc<Shape>,
        setup: &Setup,
        tree: Tree,
        schedule: Arc<Mutex<Schedule>>,
        signals: Arc<Signals>,
        cuts: Arc<Cuts>,
    ) -> Result<Self, BuildError> {
        let (paths, first) = (Arc::new(Paths::new(shape.graph.clone())?), setup.first_epoch);
        Ok(Self {
            workers: setup.placement.iter().filter(|rank| **rank == setup.rank).count() as i64,
            pinned: pinned_frontiers(&paths, &shape, first),
            is_starting: !shape.starts.is_empty(),
            protocol: Protocol::new(paths, setup.generation, tree, setup.rank, first),
            open: first,
            is_cut_off: false,
            has_ended: false,
            unfinished: first,
            cuts_ahead: VecDeque::new(),
            paused_after: None,
            #[cfg(feature = "planted-bugs")]
            ignores_pauses: false,
            singly_through: None,
            timeline: Timeline::default(),
            completed: Vec::new(),
            shape,
            schedule,
            signals,
            cuts,
        })
    }

    pub fn run_singly_through(&mut self, last: Epoch) {
        self.singly_through = Some(last);
    }

    pub fn pause_after(&mut self, epoch: Epoch) {
        assert!(epoch >= self.open, "the epoch after {epoch} has been admitted");
        self.paused_after = Some(epoch);
    }

    pub fn resume(&mut self, checkpoint: bool) {
        let epoch = self.paused_after.take().expect("the engine is paused");
        if checkpoint {
            assert!(epoch < self.unfinished, "epoch {epoch} is not complete");
            self.cuts.make(Cut::full(epoch));
        }
        self.tell_workers(BTreeMap::new());
    }

    /// Counts the record that each local worker is about to get because `epoch` has opened.
    pub fn count_start(&mut self, epoch: Epoch) {
        let mut report = move_on(&self.shape.starts, epoch);
        for port in &self.shape.starts {
            report.deltas.add(port.channel_location, epoch.into(), self.workers);
        }
        self.schedule.lock().add_to_sum(report);
    }

    /// Chooses the port for a batch, and counts it while that port's capability is still held.
    pub fn count_batch(&mut self, input: &str, epoch: Epoch) -> Option<InputPort> {
        assert!(epoch >= self.unended(), "epoch {epoch} was fed after its input had ended");
        let is_early = epoch > self.open || !self.is_cut_off;
        let early = self.shape.early_inputs.get(input).filter(|_| is_early);
        let port = early.or(self.shape.inputs.get(input)).copied();
        // With no port it is counted and never retired, so the epoch stalls rather than losing it.
        let location = port.map_or(self.shape.closes[0].input, |port| port.channel_location);
        let mut report = Report::default();
        report.deltas.add(location, epoch.into(), 1);
        self.schedule.lock().add_to_sum(report);
        port
    }

    /// Ends the early part of the open epoch's input, unless it has ended.
    pub fn cut_off(&mut self) {
        if !std::mem::replace(&mut self.is_cut_off, true) {
            self.signals.note(Note::CutOff(self.open));
            self.schedule.lock().add_to_sum(move_on(self.shape.early_inputs.values(), self.open));
            self.pace_workers();
        }
    }

    /// Ends all input for the open epoch and returns that, unless it has ended already. Counts the record
    /// that each local worker is to get for it.
    pub fn end_input(&mut self) -> Option<Epoch> {
        let epoch = Some(self.open).filter(|_| !std::mem::replace(&mut self.has_ended, true))?;
        self.cut_off();
        let mut report =
            move_on(self.shape.inputs.values().chain(self.shape.heard_closes()), epoch);
        for port in self.shape.heard_closes() {
            report.deltas.add(port.channel_location, epoch.into(), self.workers);
        }
        self.reach(epoch, Milestone::Closed);
        self.schedule.lock().add_to_sum(report);
        Some(epoch)
    }

    /// Gives up the capability that no operator hears of, and that alone keeps `epoch` from completing.
    pub fn close(&mut self, epoch: Epoch, cut: Option<Cut>) {
        assert_eq!((epoch, true), (self.open, self.has_ended), "epochs are closed in order");
        (self.open, self.is_cut_off, self.has_ended) = (epoch.next(), false, false);
        self.cuts_ahead.extend(cut);
        self.schedule.lock().add_to_sum(move_on(&self.shape.closes[..1], epoch));
        self.follow_protocol();
    }

    /// The first epoch for which this rank may still be fed.
    fn unended(&self) -> Epoch {
        if self.has_ended { self.open.next() } else { self.open }
    }

    /// Hands the sum to the protocol. That this takes `&mut self` is what keeps sums in order.
    pub fn settle(&mut self) {
        let sum = self.schedule.lock().take_sum();
        self.protocol.report(sum);
        self.follow_protocol();
    }

    /// Sends the parent this rank's sum, with its children's.
    pub fn send_up(&mut self) {
        self.settle();
        self.protocol.send_up();
    }

    pub fn send_down(&mut self) {
        self.protocol.send_down();
    }

    pub fn receive(&mut self, from: Rank, message: Message<Totals>) -> Result<(), Malformed> {
        self.protocol.receive(from, message)?;
        self.follow_protocol();
        if self.protocol.has_sum() {
            self.signals.flush(Reason::Sum);
        }
        Ok(())
    }

    pub fn tick(&mut self) {
        self.protocol.tick();
    }

    pub fn take_messages(&mut self) -> Vec<(Rank, Message<Totals>)> {
        self.protocol.take_messages()
    }

    pub fn take_completed(&mut self) -> Vec<Completion> {
        std::mem::take(&mut self.completed)
    }

    pub fn date_milestones(&mut self, now: Duration) {
        self.timeline.date(now);
    }

    pub fn protocol(&self) -> &Protocol<Totals> {
        &self.protocol
    }

    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    pub fn unfinished(&self) -> Epoch {
        self.unfinished
    }

    /// Whether this rank has ended some input of an epoch that is not complete, so that a frontier
    /// may be waiting for it.
    pub fn is_awaited(&self) -> bool {
        self.is_urgent() || self.is_starting
    }

    /// Whether a client is waiting for an epoch, or soon will be.
    pub fn is_urgent(&self) -> bool {
        self.unfinished < self.open || self.is_cut_off
    }

    /// Acts on whatever the protocol has learned.
    fn follow_protocol(&mut self) {
        let advance = self.protocol.take_advance();
        let earliest = advance.frontiers.values().filter_map(|frontier| frontier.times().first());
        for time in earliest {
            if let Some(&iteration @ 1..) = time.iterations().first()
                && time.epoch() < self.unended()
            {
                self.reach(time.epoch(), Milestone::Reached(iteration));
            }
        }
        self.complete(advance.completions);
        if self.protocol.has_messages() || self.timeline.needs_dating() {
            self.signals.flush(Reason::Ready);
        }
        self.tell_workers(advance.frontiers);
        self.pace_workers();
    }

    /// Has workers' mail gathered for just as long as no client waits.
    fn pace_workers(&self) {
        let woken = self.schedule.lock().set_gathering(!self.is_urgent());
        self.signals.work(woken);
    }

    fn reach(&mut self, epoch: Epoch, milestone: Milestone) {
        if self.timeline.note(epoch, milestone) {
            self.signals.note(Note::Reached(epoch, milestone));
        }
    }

    fn complete(&mut self, completions: Vec<(Epoch, Totals)>) {
        let Some(&(last, _)) = completions.last() else { return };
        completions.iter().for_each(|(epoch, _)| self.reach(*epoch, Milestone::Complete));
        self.unfinished = last.next();
        while let Some(cut) = self.cuts_ahead.pop_front_if(|cut| cut.epoch <= last) {
            self.cuts.make(cut);
        }
        self.completed.extend(completions.into_iter().map(Completion::from));
        self.signals.completed();
    }

    /// Shows the workers the frontiers that have moved, and which epochs are now admitted.
    fn tell_workers(&mut self, frontiers: BTreeMap<WatchId, Antichain>) {
        let (admitted, was_awaited) = (self.admitted(), self.is_awaited());
        let mut schedule = self.schedule.lock();
        let mut changed = Interest::default();
        frontiers.keys().for_each(|watch| changed.add(Interest::watch(*watch)));
        if admitted != schedule.view().admitted {
            changed.add(Interest::ADMISSION);
        }
        if changed.is_empty() {
            return;
        }
        let woken = schedule.publish(changed, |view| {
            view.admitted = admitted;
            for (watch, frontier) in frontiers {
                view.frontiers[watch.index()] = Arc::new(frontier);
            }
        });
        self.is_starting =
            !self.shape.starts.is_empty() && !self.is_pinned(&schedule.view().frontiers);
        drop(schedule);
        self.signals.work(woken);
        if self.is_awaited() && !was_awaited {
            self.signals.flush(Reason::Urgent);
        }
    }

    /// The last epoch whose records may be handled.
    fn admitted(&self) -> Epoch {
        let is_single = self.shape.runs_singly || Some(self.unfinished) <= self.singly_through;
        let admitted = match is_single {
            true => self.unfinished,
            false => self.cuts_ahead.front().map_or(self.open, |cut| cut.epoch),
        };
        #[cfg(feature = "planted-bugs")]
        if self.ignores_pauses {
            return admitted;
        }
        self.paused_after.map_or(admitted, |last| last.min(admitted))
    }

    /// Whether the open inputs alone account for where these frontiers stand.
    fn is_pinned(&self, frontiers: &[Arc<Antichain>]) -> bool {
        let is_pinned = |time: &Time, pinned: &Antichain| {
            let at_any_epoch = Time::at(Epoch(u64::MAX), time.iterations().iter().copied());
            time.epoch() > self.open || !pinned.has_passed(&at_any_epoch)
        };
        let mut watches = frontiers.iter().zip(&self.pinned);
        watches.all(|(frontier, pinned)| frontier.times().iter().all(|it| is_pinned(it, pinned)))
    }
}

/// By watch, the frontier that follows from every input being open at `epoch`.
fn pinned_frontiers(paths: &Arc<Paths>, shape: &Shape, epoch: Epoch) -> Vec<Antichain> {
    let mut tracker = Tracker::new(paths.clone());
    for port in shape.inputs.values().chain(shape.early_inputs.values()).chain(&shape.closes) {
        tracker.update(port.input, epoch.into(), 1);
    }
    tracker.propagate();
    shape.graph.watches().map(|(watch, ..)| tracker.frontier(watch).clone()).collect()
}

/// Trades a rank's capabilities for `epoch` at these ports for ones for the next.
fn move_on<'a>(ports: impl IntoIterator<Item = &'a InputPort>, epoch: Epoch) -> Report {
    let mut report = Report::default();
    for port in ports {
        report.deltas.add(port.input, epoch.into(), -1);
        report.deltas.add(port.input, epoch.next().into(), 1);
    }
    report
}
