//! Adds to the node's trace what only the control thread sees: the log, the epochs and the disk.

use std::collections::HashMap;

use tidewater_ledger::{DiskId, DiskRequest, Ledger, Urgency};
use tidewater_trace::{Event, Kind, Recorder};

use crate::os::Ticks;

/// A node that catches up passes many epochs at once, and only the last few are worth a mark.
const MOST_MARKS_AT_ONCE: u64 = 16;

pub(crate) struct ControlTrace {
    pub(crate) recorder: Recorder,
    log: [u64; 3],
    epochs: [u64; 2],
    disk: HashMap<DiskId, Event<'static>>,
    ticks: Option<(u64, Ticks)>,
}

impl ControlTrace {
    pub(crate) fn new(recorder: Recorder) -> ControlTrace {
        let (log, epochs, disk, ticks) = Default::default();
        ControlTrace { recorder, log, epochs, disk, ticks }
    }

    /// Marks how much further the ledger has come.
    pub(crate) fn follow(&mut self, ledger: &Ledger) {
        let mark = |label| self.recorder.begin(Kind::Mark, label);
        let log = ["logged", "committed", "final"].into_iter().zip(ledger.log_indexes());
        for ((label, index), known) in log.zip(&mut self.log) {
            if std::mem::replace(known, index) < index {
                self.recorder.add(Event { index, ..mark(label) });
            }
        }
        let state = ledger.state();
        // Clients hear of an announcement before its entry is applied.
        let untold =
            ledger.early_announcements().last().map_or(state.unannounced(), |it| it.epoch.next());
        let epochs = [("closed", state.open_epoch().0), ("announced", untold.0)];
        for ((label, next), known) in epochs.into_iter().zip(&mut self.epochs) {
            let first = std::mem::replace(known, next).max(next.saturating_sub(MOST_MARKS_AT_ONCE));
            (first..next).for_each(|epoch| self.recorder.add(Event { epoch, ..mark(label) }));
        }
    }

    pub(crate) fn disk_asked(&mut self, id: DiskId, request: &DiskRequest) {
        let (label, bytes) = match request {
            DiskRequest::WriteLog(changes) => {
                ("log", changes.iter().flat_map(|it| &it.1).map(|it| it.len() as u64).sum())
            }
            DiskRequest::PutFragment { bytes, urgency: Urgency::Urgent, .. } => {
                ("fragment", bytes.len() as u64)
            }
            DiskRequest::PutFragment { bytes, .. } => ("bulk fragment", bytes.len() as u64),
            DiskRequest::GetFragment { is_check: false, .. } => ("read", 0),
            DiskRequest::GetFragment { .. } => ("scrub", 0),
            DiskRequest::DeleteFragments(_) => ("delete", 0),
        };
        self.disk.insert(id, Event { bytes, ..self.recorder.begin(Kind::Disk, label) });
    }

    pub(crate) fn disk_answered(&mut self, id: DiskId) {
        self.disk.remove(&id).into_iter().for_each(|event| self.recorder.end(event));
    }

    /// Records how much of all its cores the machine has used since the last call, and how much its
    /// host has withheld.
    pub(crate) fn measure_machine(&mut self) {
        let Some(now) = Ticks::read() else { return };
        let Some((at, before)) = self.ticks.replace((self.recorder.now(), now)) else { return };
        let counts = [("busy", now.busy, before.busy), ("stolen", now.stolen, before.stolen)];
        for (label, now, before) in counts {
            let cpu = now.saturating_sub(before) * Ticks::MICROS;
            self.recorder.end(Event { cpu, ..Event::new(Kind::Machine, label, at) });
        }
    }
}
