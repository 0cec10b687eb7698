//! Dates what the engine notes, and adds it to the node's trace.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_dataflow::{Epoch, Milestone, Note};
use tidewater_trace::{Event, Kind, Recorder};

use crate::os::thread_cpu_micros;

static THREADS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static THREAD: u64 = THREADS.fetch_add(1, Relaxed);
    /// The step that this thread is taking, with the CPU time that the thread had used before it.
    static STEP: Cell<Event<'static>> = Cell::default();
}

pub(crate) struct EngineTrace {
    pub(crate) recorder: Recorder,
    /// When a thread was first called for since the last step began, or else 0.
    called_at: AtomicU64,
}

impl EngineTrace {
    pub(crate) fn new(recorder: Recorder) -> EngineTrace {
        EngineTrace { recorder, called_at: AtomicU64::new(0) }
    }

    pub(crate) fn thread_called(&self) {
        if self.called_at.load(Relaxed) == 0 {
            self.called_at.store(self.recorder.now(), Relaxed);
        }
    }

    pub(crate) fn note(&self, note: Note) {
        let recorder = &self.recorder;
        let mark = |label, Epoch(epoch)| Event { epoch, ..recorder.begin(Kind::Mark, label) };
        match note {
            Note::StepBegan => {
                let (step, called_at) =
                    (recorder.begin(Kind::Step, "step"), self.called_at.swap(0, Relaxed));
                let waited = if called_at == 0 { 0 } else { step.at.saturating_sub(called_at) };
                STEP.set(Event { waited, cpu: thread_cpu_micros(), ..step });
            }
            Note::StepEnded { worker, time, received, sent } => {
                let iterations = time.as_ref().map_or(&[][..], |it| it.iterations());
                let iteration = |depth: usize| iterations.get(depth).map_or(0, |&it| it.into());
                recorder.end(Event {
                    cpu: thread_cpu_micros() - STEP.get().cpu,
                    worker: worker.0.into(),
                    thread: THREAD.with(|it| *it),
                    count: received,
                    sent,
                    epoch: time.as_ref().map_or(0, |it| it.epoch().0),
                    iteration: iteration(0),
                    round: iteration(1),
                    ..STEP.get()
                });
            }
            Note::Fed(epoch, bytes) => {
                recorder.add(Event { bytes: bytes as u64, ..mark("batch fed", epoch) })
            }
            Note::CutOff(epoch) => recorder.add(mark("cut off", epoch)),
            Note::Reached(epoch, Milestone::Closed) => recorder.add(mark("fed", epoch)),
            Note::Reached(epoch, Milestone::Complete) => recorder.add(mark("complete", epoch)),
            Note::Reached(epoch, Milestone::Reached(iteration)) => {
                recorder.add(Event { iteration: iteration.into(), ..mark("reached", epoch) })
            }
        }
    }
}
