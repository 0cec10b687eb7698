//! A worker: one shard of every operator, run a step at a time by whichever thread is free.

use std::sync::Arc;

use tidewater_progress::Epoch;

use crate::blueprint::{Blueprint, Operator, Watcher};
use crate::channel::Arrivals;
use crate::frame::{Frame, Malformed};
use crate::step_log::SharedLog;
use crate::totals::Report;
use crate::view::{Interest, View};
use crate::{Failure, Scratch, Step};

/// How often one step may sweep over the operators. A second sweep takes records round a feedback
/// edge to the exchange behind it; a limit keeps a loop with no exchange from holding the thread.
const SWEEPS: usize = 4;

/// What came of one step.
pub(crate) struct Outcome {
    pub report: Report,
    /// Whether the worker has more to do already.
    pub again: bool,
    /// The changes that it should be woken for.
    pub interest: Interest,
    /// How many bytes of mail it is done with.
    pub opened: usize,
    pub failure: Option<Failure>,
}

pub(crate) struct Worker {
    log: SharedLog,
    operators: Vec<Operator>,
    channels: Vec<Box<dyn Arrivals>>,
    watchers: Vec<Watcher>,
    /// Frames of epochs that were not admitted when they came, and the earliest such epoch.
    held_back: Option<(Epoch, Vec<u8>)>,
    /// The operator whose logic is running, or was when it panicked.
    running: Option<usize>,
}

impl Worker {
    pub fn new(blueprint: Blueprint) -> Self {
        let Blueprint { log, operators, channels, watchers, .. } = blueprint;
        Self { log, operators, channels, watchers, held_back: None, running: None }
    }

    /// Blames the operator that is running, if one is.
    pub fn failure(&self, view: &View, message: String) -> Failure {
        let operator = self.running.map(|index| self.operators[index].holder.name.clone());
        Failure { operator, epoch: view.admitted, message }
    }

    /// Takes in `mail`, runs the operators that have a reason to run, and says what came of it.
    pub fn step(&mut self, mut mail: Vec<Vec<u8>>, view: &View, scratch: &mut Scratch) -> Outcome {
        let mut failure = None;
        mail.extend(self.held_back.take_if(|held| held.0 <= view.admitted).map(|held| held.1));
        let opened = self.open(&mail, view.admitted).unwrap_or_else(|Malformed| {
            failure =
                Some(self.failure(view, "a worker was sent records that it cannot read".into()));
            0
        });
        self.follow_frontiers(view);
        let unfinished = self.run_operators(view, scratch, &mut failure);

        let mut log = self.log.lock();
        for operator in unfinished {
            log.runnable[operator] |= log.capabilities[operator] > 0;
        }
        let mut interest =
            self.held_back.as_ref().map_or_else(Interest::default, |_| Interest::ADMISSION);
        let waiting = self.watchers.iter().filter(|watcher| log.capabilities[watcher.operator] > 0);
        waiting.for_each(|watcher| interest.add(Interest::watch(watcher.watch)));
        let again = log.runnable.contains(&true);
        Outcome { report: log.take_report(), again, interest, opened, failure }
    }

    fn open(&mut self, mail: &[Vec<u8>], admitted: Epoch) -> Result<usize, Malformed> {
        let mut opened = 0;
        for mut frames in mail.iter().map(Vec::as_slice) {
            while !frames.is_empty() {
                let frame = Frame::take(&mut frames)?;
                let contents = frame.open()?;
                let epoch = contents.time.epoch();
                if epoch <= admitted {
                    self.channels.get_mut(contents.channel).ok_or(Malformed)?.accept(contents)?;
                    opened += frame.bytes.len();
                } else {
                    let (earliest, held) = self.held_back.get_or_insert((epoch, Vec::new()));
                    *earliest = epoch.min(*earliest);
                    held.extend_from_slice(frame.bytes);
                }
            }
        }
        self.channels.iter_mut().for_each(|channel| channel.deliver());
        Ok(opened)
    }

    fn follow_frontiers(&mut self, view: &View) {
        let mut log = self.log.lock();
        for Watcher { watch, operator, frontier } in &self.watchers {
            let (mut seen, latest) = (frontier.lock(), &view.frontiers[watch.index()]);
            if !Arc::ptr_eq(&seen, latest) {
                *seen = latest.clone();
                log.runnable[*operator] |= log.capabilities[*operator] > 0;
            }
        }
    }

    /// Returns the operators that asked to run again.
    fn run_operators(
        &mut self,
        view: &View,
        scratch: &mut Scratch,
        failure: &mut Option<Failure>,
    ) -> Vec<usize> {
        let mut unfinished = Vec::new();
        for _ in 0..SWEEPS {
            let mut from = 0;
            while let Some(next) = self.take_runnable(from) {
                self.running = Some(next);
                let Operator { holder, logic } = &mut self.operators[next];
                let mut step = Step { holder, scratch, again: false, failure: None };
                logic.as_mut().expect("unbuilt operators are refused")(&mut step);
                unfinished.extend(step.again.then_some(next));
                if let Some(message) = step.failure {
                    *failure = Some(self.failure(view, message));
                }
                self.running = None;
                from = next + 1;
            }
        }
        unfinished
    }

    fn take_runnable(&self, from: usize) -> Option<usize> {
        let runnable = &mut self.log.lock().runnable[from..];
        runnable.iter_mut().position(std::mem::take).map(|offset| from + offset)
    }
}
