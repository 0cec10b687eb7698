//! Finds the events that Debezium has written before, as it does after its own crash.
//!
//! No position in an event rises in the order of the topic: transactions interleave, and one record of a
//! database's log can hold many rows. So an event is a repeat only if the very same one has been seen.
//! The recent ones are remembered, in two generations, and read back from the topic after a restart. An
//! event is new if it is not among them and reaches further than all that are forgotten. Any other stops
//! the connector. So do a second snapshot, an event without a key, since its table may have equal rows, and
//! a change to another row than the one that its key was left with.

mod premises;
mod seen;

use serde::{Deserialize, Serialize};

pub use self::premises::Premises;
use self::seen::History;
pub use self::seen::Seen;
use crate::encoding::{DOUBTFUL_OLD_ROW, Event, Kind, Reach};
use crate::faults::Unreadable;
use crate::record::Found;
use crate::timings::EVENTS_REMEMBERED_FOR;

/// A generation ends once it has the first of these counts and is old enough, or has the second.
const GENERATION: [u64; 2] = [100_000, 800_000];
/// It also ends once it has so many runs of repeats, so that a round fits in a record.
const MOST_RUNS: usize = 4000;

const SECOND_SNAPSHOT: Unreadable = Unreadable(
    "part of a Debezium snapshot of rows that earlier events may have added (fill a new cluster from a new topic)",
);
const TOO_OLD: Unreadable =
    Unreadable("a Debezium event that may repeat one which has expired or is long past");
const UNPLACED: Unreadable = Unreadable(
    "a Debezium event from a database whose repeats cannot be recognized (give --never-repeats if each event is written exactly once)",
);
const NO_KEY: Unreadable = Unreadable(
    "a Debezium event without a key, so that its repeat would look like an equal row (give the table a primary key, or give --never-repeats if each event is written exactly once)",
);
const OTHER_ROW: Unreadable = Unreadable(
    "a Debezium event that does not follow from the last one of its key (give --reused-keys if the table is an outbox, or its key is DEFERRABLE; otherwise look for a parallel snapshot, a skipped truncation or delete, an old row that is not whole, or a key that is not unique; it is no repeat, so setting it aside may lose a change)",
);

/// What a round says of the events up to its end.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Events {
    /// Where the two generations begin.
    marks: [Mark; 2],
    /// The snapshot whose rows may still come, and whether its first has. That may be in a slow partition.
    snapshot: Option<(u64, bool)>,
    /// The events of both generations that were not applied, and so are not read back.
    #[serde(default, skip_serializing_if = "Repeats::is_empty")]
    left_out: Repeats,
    pub latest: Latest,
}

/// The part that changes with every round.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Latest {
    reach: Option<Reach>,
    /// Of the later generation.
    count: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Mark {
    offsets: Vec<i64>,
    time: i64,
    /// Of the events before it.
    reach: Option<Reach>,
}

/// For each partition that has any, ascending ranges of offsets in which every event is a repeat.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeats(Vec<(usize, i64, i64)>);

/// What is found of a round's events.
#[derive(Default)]
pub struct Findings {
    pub new: Seen,
    pub repeats: Repeats,
    pub doubts: Vec<(Found, Unreadable)>,
}

impl Events {
    /// Nothing is known of the events before these `offsets`.
    pub fn from(offsets: Vec<i64>) -> Self {
        let mark = Mark { offsets, ..Mark::default() };
        Self { marks: [mark.clone(), mark], ..Self::default() }
    }

    /// The first offset whose event is remembered.
    pub fn first_offset(&self, partition: usize) -> i64 {
        self.marks[0].offset(partition)
    }

    /// Some of the events so far, which committed by that `time`, can no longer be read back.
    pub fn note_expiry(&mut self, time: i64) {
        let Some(expired) = self.latest.reach.map(|it| it.no_later_than(time)) else { return };
        self.marks
            .iter_mut()
            .for_each(|it| it.reach = Some(it.reach.unwrap_or_default().with(expired)));
    }

    /// Takes up `events` that were all applied, though no round says so.
    pub fn adopt(&mut self, events: &[(Found, Event)]) {
        in_order(events).for_each(|(found, event)| self.add(&event, found.time));
    }

    /// Adds to `seen` what [`Self::follow`] did for these earlier `events`.
    pub fn recall(&self, events: &[(Found, Event)], seen: &mut Seen) {
        let mut history = History { earlier: seen, new: Seen::default() };
        for (found, event) in in_order(events) {
            match self.has_left_out(found.partition, found.offset) {
                true => history.leave_out(found, &event),
                false => history.add(found, &event),
            }
        }
        seen.extend(history.new);
    }

    /// Whether the event at this `offset` is a remembered one that was not applied.
    pub fn has_left_out(&self, partition: usize, offset: i64) -> bool {
        self.left_out.contains(partition, offset)
    }

    /// Drops a generation from `seen`, if it has ended since the `earlier` events.
    pub fn forget(&self, earlier: &Self, seen: &mut Seen) {
        if earlier.marks[0].offsets != self.marks[0].offsets {
            seen.retain(|it| it.offset >= self.first_offset(it.partition));
        }
    }

    /// Goes on over the `events` of a round that has these `ends`.
    pub fn follow(
        &mut self,
        seen: &Seen,
        events: &[(Found, Event)],
        ends: Vec<i64>,
        premises: Premises,
    ) -> Findings {
        let mut history = History { earlier: seen, new: Seen::default() };
        let (mut repeats, mut doubts, mut newest) = (Repeats::default(), Vec::new(), None);
        for (found, event) in in_order(events) {
            let is_harmless =
                !matches!(event.kind, Kind::Change | Kind::Unplaced) && !premises.sums;
            let verdict = match is_harmless {
                // Each reading of a row is up to date, but a second copy of one may follow a later change.
                true => Ok(!premises.never_repeats && history.is_retry(&event)),
                false => self.is_repeat(&history, found, &event, premises),
            };
            if matches!(verdict, Ok(false)) {
                self.add(&event, found.time);
                history.add(found, &event);
                newest = Some(found.time);
            } else {
                doubts.extend(verdict.err().map(|it| (found, it)));
                history.leave_out(found, &event);
                let applied = history.last_offset(found.partition);
                repeats.add(found, applied);
                self.left_out.add(found, applied);
            }
        }
        if let Some(time) = newest {
            self.age(ends, time);
        }
        Findings { new: history.new, repeats, doubts }
    }

    /// Fails unless the `event` is either a repeat or safe to apply.
    fn is_repeat(
        &self,
        history: &History,
        found: Found,
        event: &Event,
        premises: Premises,
    ) -> Result<bool, Unreadable> {
        let Premises { never_repeats, reused_keys, .. } = premises;
        let fits = history.fits(event);
        let is_unconfirmed = event.may_have_defaults && fits != Some(true);
        let may_be_forgotten = self.marks[0].reach.is_some_and(|it| it.with(event.reach) == it);
        match event.kind {
            Kind::Unplaced => Err(UNPLACED),
            _ if !never_repeats && history.is_repeat(found, event, premises)? => Ok(true),
            kind if self.is_second_snapshot(kind) => Err(SECOND_SNAPSHOT),
            _ if is_unconfirmed => Err(DOUBTFUL_OLD_ROW),
            _ if never_repeats => Ok(false),
            _ if event.key.is_none() => Err(NO_KEY),
            Kind::Change if may_be_forgotten => Err(TOO_OLD),
            _ if fits == Some(false) && !reused_keys => Err(OTHER_ROW),
            _ => Ok(false),
        }
    }

    fn is_second_snapshot(&self, kind: Kind) -> bool {
        match kind {
            Kind::Snapshot { id, is_first } => {
                let goes_on = self.snapshot.is_some_and(|it| it.0 == id && !(it.1 && is_first));
                self.latest.reach.is_some() && !goes_on
            }
            other => other == Kind::IncrementalSnapshot,
        }
    }

    fn add(&mut self, event: &Event, time: i64) {
        if self.latest.reach.is_none() {
            self.marks[1].time = time;
        }
        if let Kind::Snapshot { id, is_first } = event.kind {
            self.snapshot = Some((id, is_first || self.snapshot == Some((id, true))));
        }
        // A change that was made before the snapshot, and committed after it, is new.
        let reach = if event.kind == Kind::Change { event.reach } else { Reach::default() };
        self.latest.reach = Some(self.latest.reach.unwrap_or_default().with(reach));
        self.latest.count += 1;
    }

    fn age(&mut self, offsets: Vec<i64>, time: i64) {
        let is_old =
            u128::from(time.abs_diff(self.marks[1].time)) > EVENTS_REMEMBERED_FOR.as_millis();
        let runs = self.left_out.0.iter().filter(|it| it.1 >= self.marks[1].offset(it.0)).count();
        if self.latest.count >= GENERATION[usize::from(!is_old)] || runs >= MOST_RUNS {
            self.marks.swap(0, 1);
            self.marks[1] = Mark { offsets, time, reach: self.latest.reach };
            self.latest.count = 0;
            self.left_out.0.retain(|it| it.2 > self.marks[0].offset(it.0));
        }
    }
}

impl Mark {
    fn offset(&self, partition: usize) -> i64 {
        self.offsets.get(partition).copied().unwrap_or(0)
    }
}

/// By time. Within a millisecond, a snapshot's first row comes before its others, and those before changes.
fn in_order(events: &[(Found, Event)]) -> impl Iterator<Item = (Found, Event)> {
    let mut latest = (0, i64::MIN, 0);
    let mut ranked = Vec::from_iter(events.iter().map(|&(found, event)| {
        let rank = match event.kind {
            Kind::Snapshot { is_first, .. } => u8::from(!is_first),
            _ => 2,
        };
        latest = latest.max((found.partition, found.time, rank));
        ((latest.1, latest.2), (found, event))
    }));
    ranked.sort_by_key(|it| it.0);
    ranked.into_iter().map(|it| it.1)
}

impl Repeats {
    /// Adds a partition's next repeat, given the offset of its last event that was `applied`.
    fn add(&mut self, Found { partition, offset, .. }: Found, applied: Option<i64>) {
        let end = self.0.partition_point(|it| it.0 <= partition);
        match self.0[..end].last_mut() {
            Some(run) if run.0 == partition && applied < Some(run.1) => run.2 = offset + 1,
            _ => self.0.insert(end, (partition, offset, offset + 1)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, partition: usize, offset: i64) -> bool {
        let later = self.0.partition_point(|it| (it.0, it.2) <= (partition, offset));
        self.0.get(later).is_some_and(|it| it.0 == partition && it.1 <= offset)
    }
}

#[cfg(test)]
mod tests;
