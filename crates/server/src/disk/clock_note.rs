//! Hands what a node knows of the time to its next run, so that a leap of the clocks does not pass for an outage.
//!
//! The note goes by the time since the machine booted. So it stays true without being written again, and says nothing
//! after a reboot. A note that is missing or damaged is no note.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewater_ledger::{ClockMemory, Timestamp};
use tokio::sync::oneshot;

use super::files::CLOCK;
use crate::timings::CLOCK_NOTE_IS_WITHIN;
use crate::{durable, os};

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    /// The last entry that the node had applied, and the time then, in milliseconds.
    as_of: (u64, i64),
    /// Each of the node's times as of that boot, in milliseconds.
    times: [Option<i64>; 3],
}

/// One run's use of the note in a data folder.
pub(crate) struct ClockNote {
    path: PathBuf,
    /// When this run's monotonic clock read zero.
    started: Instant,
    boot: Option<String>,
    written: [Option<i64>; 3],
}

impl ClockNote {
    pub(crate) fn new(folder: &Path, started: Instant) -> Self {
        Self { path: folder.join(CLOCK), started, boot: os::boot(), written: [None; 3] }
    }

    /// How many milliseconds after the boot this run's clock read zero. A suspend makes that later.
    fn start(&self) -> i64 {
        os::since_boot().as_millis() as i64 - self.started.elapsed().as_millis() as i64
    }

    pub(crate) fn read(&self) -> Option<ClockMemory> {
        let note: Note = serde_json::from_slice(&std::fs::read(&self.path).ok()?).ok()?;
        let moved = |time: Option<i64>| Some(Timestamp(time?.saturating_add(self.start())));
        let as_of = (note.as_of.0, Timestamp(note.as_of.1));
        (Some(note.boot) == self.boot).then(|| ClockMemory { as_of, times: note.times.map(moved) })
    }

    /// Writes the note, unless it says nearly that already. A note that cannot be brought up to date is removed.
    pub(crate) async fn update(&mut self, memory: ClockMemory) -> Option<()> {
        let times = memory.times.map(|it| Some(it?.0.saturating_sub(self.start())));
        let is_near = |(new, old): (&Option<i64>, &Option<i64>)| match new.zip(*old) {
            Some((new, old)) => Duration::from_millis(new.abs_diff(old)) < CLOCK_NOTE_IS_WITHIN,
            None => new == old,
        };
        if times.iter().zip(&self.written).all(is_near) {
            return Some(());
        }
        let as_of = (memory.as_of.0, memory.as_of.1.0);
        let text = serde_json::to_string(&Note { boot: self.boot.clone()?, as_of, times }).ok()?;
        let (path, (done, outcome)) = (self.path.clone(), oneshot::channel());
        let write = move || {
            let outcome = durable::replace_in_folder(&path, &text);
            done.send(outcome.inspect_err(|_| drop(std::fs::remove_file(&path))).ok())
        };
        // It has a thread of its own, so that a disk which hangs does not keep the node from stopping.
        std::thread::Builder::new().name("clock-note".into()).spawn(write).ok()?;
        outcome.await.ok()?.map(|()| self.written = times)
    }
}
