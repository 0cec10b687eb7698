//! One step of one worker: open its mail, follow the frontiers, and run the operators.

use std::sync::Arc;

use tidewater_progress::{Epoch, WatchId};

use super::{Arrivals, Holder, Interest, SharedFrontier, SharedLog, Step, View};
use crate::exchange::{Frames, Malformed};
use crate::totals::Report;
use crate::{Failure, Scratch};

/// How often one step may sweep over the operators. A second sweep takes records round a feedback
/// edge to the exchange behind it; a limit keeps a loop with no exchange from holding the thread.
const SWEEPS: usize = 4;

type Logic = Box<dyn FnMut(&mut Step) + Send>;

pub(crate) struct Operator {
    pub holder: Arc<Holder>,
    pub logic: Option<Logic>,
}

/// An operator's input whose frontier is kept up to date.
pub(crate) struct Watcher {
    pub watch: WatchId,
    pub operator: usize,
    pub frontier: SharedFrontier,
}

/// What came of one step.
pub(crate) struct Outcome {
    pub report: Report,
    /// Whether the worker has more to do already, even if the queues are full.
    pub again: bool,
    /// Whether it has more to do once the queues have room.
    pub wants_room: bool,
    /// The changes that it should be woken for.
    pub interest: Interest,
    pub failure: Option<Failure>,
}

pub(crate) struct Worker {
    log: SharedLog,
    operators: Vec<Operator>,
    channels: Vec<Box<dyn Arrivals>>,
    watchers: Vec<Watcher>,
    /// By operator: whether it is in the middle of long work, and so runs only if there is room.
    yielded: Vec<bool>,
    /// Frames of epochs that were not admitted when they came, and the earliest such epoch.
    held_back: Option<(Epoch, Vec<u8>)>,
    /// The operator whose logic is running, or was when it panicked.
    running: Option<usize>,
}

impl Worker {
    pub fn new(
        log: SharedLog,
        operators: Vec<Operator>,
        channels: Vec<Box<dyn Arrivals>>,
        watchers: Vec<Watcher>,
    ) -> Self {
        let yielded = vec![false; operators.len()];
        Self { log, operators, channels, watchers, yielded, held_back: None, running: None }
    }

    /// Blames the operator that is running, if one is.
    pub fn failure(&self, view: &View, message: String) -> Failure {
        let operator = self.running.map(|index| self.operators[index].holder.name.clone());
        Failure { operator, epoch: view.admitted, message }
    }

    /// The bytes of the frames that wait for their epoch to be admitted.
    pub fn held_back_bytes(&self) -> usize {
        self.held_back.as_ref().map_or(0, |(_, frames)| frames.len())
    }

    /// Takes in `mail`, runs the operators that have a reason to run, and says what came of it.
    /// Unless the exchange `has_room`, those that are in the middle of long work are left out.
    pub fn step(
        &mut self,
        mut mail: Vec<Vec<u8>>,
        view: &View,
        has_room: bool,
        scratch: &mut Scratch,
    ) -> Outcome {
        mail.extend(self.held_back.take_if(|held| held.0 <= view.admitted).map(|held| held.1));
        let unreadable = self.open(&mail, view.admitted, scratch).err().map(|Malformed| {
            self.failure(view, "a worker was sent records that it cannot read".into())
        });
        self.follow_frontiers(view);
        let failure = self.run_operators(view, has_room, scratch).or(unreadable);

        let (mut log, mut again) = (self.log.lock(), false);
        for (operator, yielded) in self.yielded.iter_mut().enumerate() {
            *yielded &= log.capabilities[operator] > 0;
            again |= log.runnable[operator] && !*yielded;
            log.runnable[operator] |= *yielded;
        }
        let mut interest =
            self.held_back.as_ref().map_or_else(Interest::default, |_| Interest::ADMISSION);
        let waiting = self.watchers.iter().filter(|watcher| log.capabilities[watcher.operator] > 0);
        waiting.for_each(|watcher| interest.add(Interest::watch(watcher.watch)));
        let wants_room = self.yielded.contains(&true);
        Outcome { report: log.take_report(), again, wants_room, interest, failure }
    }

    fn open(
        &mut self,
        mail: &[Vec<u8>],
        admitted: Epoch,
        scratch: &mut Scratch,
    ) -> Result<(), Malformed> {
        let mut opened = Vec::new();
        for mut frames in mail.iter().map(|it| Frames::new(it)) {
            while let Some(frame) = frames.take()? {
                let contents = frame.open()?;
                let (epoch, channel) = (contents.time.epoch(), contents.channel);
                if epoch <= admitted {
                    scratch.records_received += u64::from(contents.count);
                    self.channels.get_mut(channel).ok_or(Malformed)?.accept(contents)?;
                    opened.extend((!opened.contains(&channel)).then_some(channel));
                } else {
                    let (earliest, held) = self.held_back.get_or_insert((epoch, Vec::new()));
                    *earliest = epoch.min(*earliest);
                    frame.write(true, held);
                }
            }
        }
        // Most channels are idle, and not in the processor's cache.
        opened.into_iter().for_each(|channel| self.channels[channel].deliver());
        Ok(())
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

    fn run_operators(
        &mut self,
        view: &View,
        has_room: bool,
        scratch: &mut Scratch,
    ) -> Option<Failure> {
        let mut failure = None;
        for _ in 0..SWEEPS {
            let mut from = 0;
            while let Some(next) = self.take_runnable(from, has_room) {
                self.running = Some(next);
                let Operator { holder, logic } = &mut self.operators[next];
                let mut step = Step { holder, scratch, again: false, failure: None };
                logic.as_mut().expect("unbuilt operators are refused")(&mut step);
                self.yielded[next] = step.again;
                if let Some(message) = step.failure {
                    failure = Some(self.failure(view, message));
                }
                self.running = None;
                from = next + 1;
            }
            if from == 0 {
                break;
            }
        }
        failure
    }

    fn take_runnable(&self, from: usize, has_room: bool) -> Option<usize> {
        let runnable = &mut self.log.lock().runnable;
        let may_run =
            |&operator: &usize| runnable[operator] && (has_room || !self.yielded[operator]);
        (from..runnable.len()).find(may_run).inspect(|&operator| runnable[operator] = false)
    }
}
