//! What one node was doing at each moment of an epoch.

use std::ops::Range;

use crate::event::{Event, Kind};
use crate::merged::Merged;

/// The length of a moment.
const TICK_MICROS: u64 = 50;

/// A node that does several of these at once counts for the last. Checkpoints count for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Doing {
    /// It had nothing to do, and no other node had sent it anything yet.
    AwaitingOthers,
    /// It had nothing to do, and a message was on its way to it.
    AwaitingMessage,
    Syncing,
    Sending,
    /// It had work, and no core for it.
    AwaitingCore,
    Computing,
}

impl Doing {
    /// Every activity with its heading, in the order of a report's columns.
    pub const COLUMNS: [(Doing, &str); 6] = [
        (Doing::Computing, "computing"),
        (Doing::Sending, "sending"),
        (Doing::Syncing, "disk"),
        (Doing::AwaitingCore, "for a core"),
        (Doing::AwaitingMessage, "for a message"),
        (Doing::AwaitingOthers, "for others"),
    ];
}

/// One node's moments.
pub(crate) struct Activity {
    start: u64,
    ticks: Vec<Doing>,
}

impl Activity {
    pub fn new(merged: &Merged, node: u64, times: Range<u64>) -> Activity {
        let ticks = (times.end.saturating_sub(times.start) / TICK_MICROS) as usize;
        let mut activity =
            Activity { start: times.start, ticks: vec![Doing::AwaitingOthers; ticks] };
        for event in merged.events[&node].iter().filter(|it| it.lane != Event::BULK_LANE) {
            let Event { at, waited, cpu, .. } = *event;
            let (before, during) = (at.saturating_sub(waited)..at, at..event.end());
            match (event.kind, event.label) {
                (Kind::Step | Kind::Turn, _) | (Kind::Task, "coding") => {
                    activity.add(before.start..during.end, Doing::AwaitingCore);
                    activity.add(at..at.saturating_add(cpu).min(during.end), Doing::Computing);
                }
                (Kind::Request, "parse") => activity.add(during, Doing::Computing),
                (Kind::Flush, _) => activity.add(during, Doing::Sending),
                (Kind::Written, _) => activity.add(before, Doing::Sending),
                (Kind::Machine, "peers") => activity.add(before, Doing::AwaitingCore),
                (Kind::Disk, "log" | "fragment") => activity.add(during, Doing::Syncing),
                (Kind::Received, _) => {
                    let sent_at = merged.sending_of(node, event).map_or(at, |it| it.at);
                    activity.add(sent_at..at, Doing::AwaitingMessage);
                }
                _ => {}
            }
        }
        activity
    }

    /// For how many microseconds of `times` it was `doing` that.
    pub fn micros(&self, times: Range<u64>, doing: Doing) -> u64 {
        self.ticks[self.places(times)].iter().filter(|&&it| it == doing).count() as u64
            * TICK_MICROS
    }

    fn add(&mut self, times: Range<u64>, doing: Doing) {
        let places = self.places(times);
        self.ticks[places].iter_mut().for_each(|it| *it = doing.max(*it));
    }

    fn places(&self, times: Range<u64>) -> Range<usize> {
        let place = |time: u64| {
            ((time.saturating_sub(self.start) / TICK_MICROS) as usize).min(self.ticks.len())
        };
        place(times.start)..place(times.end.max(times.start))
    }
}
