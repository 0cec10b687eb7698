//! Finds the events that Debezium has written before, as it does after its own crash.
//!
//! No position in an event rises in the order of the topic: transactions interleave, and one record of a
//! database's log can hold many rows. So an event is a repeat only if the very same one has been seen.
//! The recent ones are remembered, in two generations, and read back from the topic after a restart. An
//! event is new if it is not among them and reaches further than all that are forgotten. Any other stops
//! the connector, and so does a second snapshot.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::encoding::{Event, Kind, Reach, Unreadable, Writing};
use crate::record::Found;
use crate::timings::{EVENTS_REMEMBERED_FOR, QUICKEST_DEBEZIUM_RESTART};

/// A generation ends once it has the first of these counts and is old enough, or has the second.
const GENERATION: [u64; 2] = [100_000, 800_000];

const SECOND_SNAPSHOT: Unreadable = Unreadable(
    "part of a Debezium snapshot of rows that earlier events may have added (fill a new cluster from a new topic)",
);
const TOO_OLD: Unreadable =
    Unreadable("a Debezium event that may repeat one which has expired or is long past");
const UNPLACED: Unreadable = Unreadable(
    "a Debezium event from a database whose repeats cannot be recognized (give --never-repeats if each event is written exactly once)",
);

/// What a round says of the events up to its end.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Events {
    /// Where the two generations begin.
    marks: [Mark; 2],
    /// The snapshot whose rows may still come, and whether its first has. That may be in a slow partition.
    snapshot: Option<(u64, bool)>,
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

/// The remembered events.
#[derive(Default)]
pub struct Seen(HashMap<(u64, u64), (Found, Writing)>);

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
        self.marks[0].offsets.get(partition).copied().unwrap_or(0)
    }

    /// Some of the events so far, which committed by that `time`, can no longer be read back.
    pub fn note_expiry(&mut self, time: i64) {
        let Some(expired) = self.latest.reach.map(|it| it.no_later_than(time)) else { return };
        self.marks
            .iter_mut()
            .for_each(|it| it.reach = Some(it.reach.unwrap_or_default().with(expired)));
    }

    /// Goes on over the `events` of a round that has these `ends`. A snapshot does no harm to an input
    /// whose rows each set a key, as opposed to one that `sums` their effects.
    pub fn follow(
        &mut self,
        seen: &Seen,
        events: &[(Found, Event)],
        ends: Vec<i64>,
        sums: bool,
    ) -> Findings {
        let (mut findings, mut verdicts) = (Findings::default(), Vec::new());
        let mut newest = None;
        for (found, event) in in_order(events) {
            if !matches!(event.kind, Kind::Change | Kind::Unplaced) && !sums {
                verdicts.push((found, false));
                continue;
            }
            let twin = findings.new.0.get(&event.id).or(seen.0.get(&event.id));
            let mut is_left_out = twin.is_some_and(|&(_, twin)| self.is_repeat(&event, twin));
            if !is_left_out && let Some(doubt) = self.doubt(&event) {
                findings.doubts.push((found, doubt));
                is_left_out = true;
            }
            verdicts.push((found, is_left_out));
            if !is_left_out {
                self.add(&event, found.time);
                findings.new.0.insert(event.id, (found, event.writing));
                newest = Some(found.time);
            }
        }
        if let Some(time) = newest {
            self.age(ends, time);
        }
        Findings { repeats: Repeats::among(verdicts), ..findings }
    }

    /// The rows that one statement adds can share an id, if they share their key or have none. Debezium reads
    /// them together, and before any later transaction.
    fn is_repeat(&self, event: &Event, twin: Writing) -> bool {
        let Writing { rows, read_at } = event.writing;
        let apart = twin.read_at.zip(read_at).map(|(one, other)| u128::from(one.abs_diff(other)));
        let is_read_anew = apart >= Some(QUICKEST_DEBEZIUM_RESTART.as_millis());
        let is_overtaken = self.latest.reach.is_some_and(|it| it.time() > event.reach.time());
        match event.kind {
            Kind::Unplaced => false,
            Kind::Change if is_read_anew => rows == twin.rows || event.has_key || is_overtaken,
            _ => rows == twin.rows && (event.has_key || apart.is_none()),
        }
    }

    fn doubt(&self, event: &Event) -> Option<Unreadable> {
        match event.kind {
            Kind::Change => {
                self.marks[0].reach.is_some_and(|it| it.with(event.reach) == it).then_some(TOO_OLD)
            }
            Kind::Snapshot { .. } if self.latest.reach.is_none() => None,
            Kind::Snapshot { id, .. } if self.snapshot == Some((id, false)) => None,
            Kind::Snapshot { id, is_first: false } if self.snapshot == Some((id, true)) => None,
            Kind::Unplaced => Some(UNPLACED),
            _ => Some(SECOND_SNAPSHOT),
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
        if self.latest.count >= GENERATION[usize::from(!is_old)] {
            self.marks.swap(0, 1);
            self.marks[1] = Mark { offsets, time, reach: self.latest.reach };
            self.latest.count = 0;
        }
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
    fn among(mut verdicts: Vec<(Found, bool)>) -> Self {
        verdicts.sort_by_key(|(it, _)| (it.partition, it.offset));
        let runs = verdicts.chunk_by(|a, b| (a.0.partition, a.1) == (b.0.partition, b.1));
        let range = |it: &[(Found, bool)]| {
            (it[0].0.partition, it[0].0.offset, it[it.len() - 1].0.offset + 1)
        };
        Self(runs.filter(|it| it[0].1).map(range).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, partition: usize, offset: i64) -> bool {
        let later = self.0.partition_point(|it| (it.0, it.2) <= (partition, offset));
        self.0.get(later).is_some_and(|it| it.0 == partition && it.1 <= offset)
    }
}

impl Seen {
    pub fn extend(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// Drops a generation, if it has ended between the `earlier` and the `later`.
    pub fn forget(&mut self, earlier: &Events, later: &Events) {
        if earlier.marks[0].offsets != later.marks[0].offsets {
            self.0.retain(|_, (it, _)| it.offset >= later.first_offset(it.partition));
        }
    }
}

impl FromIterator<(Found, Event)> for Seen {
    fn from_iter<T: IntoIterator<Item = (Found, Event)>>(events: T) -> Self {
        Self(events.into_iter().map(|(found, it)| (it.id, (found, it.writing))).collect())
    }
}

#[cfg(test)]
mod tests;
