//! A named output: the set of rows whose counts are above zero, as of any epoch that is kept.
//!
//! The rows are in a trace by their first column, and each change has its epoch for a stamp. Once
//! nobody may ask about the time before a change, it is *folded*: moved to the stamp 0, where it cancels
//! or joins the older ones.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Epoch, Notificator, Retention, SegmentSet, State, Stream, Watch};

use crate::change::{Data, plus, times};
use crate::registry::{End, Registry};
use crate::settle::Sums;
use crate::trace::{Entry, Open, Trace};

/// How many changes are queued, and folded, together.
const LOT: usize = 1024;
/// An answer takes no further part of the trace once it has this many rows.
const ROWS_PER_ANSWER: usize = 1 << 14;

/// A row of an [output](crate::Collection::output): a tuple of one to eight columns.
pub trait OutputRow: Data {
    /// The type of the first column.
    type Key: Data;

    /// The first column, by which clients look rows up.
    fn key(&self) -> &Self::Key;
}

macro_rules! output_rows {
    ($(($($rest:ident)*))*) => {$(
        impl<A: Data, $($rest: Data),*> OutputRow for (A, $($rest),*) {
            type Key = A;

            fn key(&self) -> &A {
                &self.0
            }
        }
    )*};
}
output_rows!(() (B) (B C) (B C D) (B C D E) (B C D E F) (B C D E F G) (B C D E F G H));

/// The name under which each worker answers a [`Question`] about `output`. The answer is an
/// `Option<Page>`, which is `None` for an epoch that is not kept.
pub fn rows_of(output: &str) -> String {
    format!("rows of {output}")
}

/// Which of a worker's rows are wanted.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Question<K> {
    /// Those with this first column. Ask the worker that the router gives for it.
    Key(K),
    /// A page of all of them. Begin with 0, and go on with [`Page::next`].
    From(u32),
}

/// Some rows of an output.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Page<R> {
    /// They are in no order.
    pub rows: Vec<R>,
    /// Where the next page begins, if there is one.
    pub next: Option<u32>,
}

type Changes<R> = Vec<((<R as OutputRow>::Key, R), i64)>;

#[derive(Clone)]
struct Rows<R: OutputRow> {
    trace: Trace<R::Key, R>,
    retention: Retention,
    /// The changes that are not yet folded, under consecutive numbers.
    queue: State<u64, (Epoch, Changes<R>)>,
    /// The first of those numbers, once it has been looked for.
    front: Option<u64>,
}

pub(crate) fn output<R: OutputRow>(changes: &Stream<(R, i64)>, name: &str) {
    let (scope, router) = (changes.scope(), changes.scope().router());
    assert!(scope.parent().is_none(), "the output `{name}` is inside a loop: `leave` it first");
    let registry = Registry::of(scope);
    let state = registry.name(&format!("output {name}"));
    let mut rows = Rows::<R> {
        trace: Trace::new(scope, &state),
        retention: registry.retention(scope),
        queue: scope.local(&format!("queue of {state}")),
        front: None,
    };
    let kept = rows.clone();
    scope.answer(&rows_of(name), move |epoch, question| kept.answer(epoch, question));

    let changes = changes.send_to(move |(row, _)| router.worker_for(row.key()));
    // An epoch with no changes must fold old ones too.
    let changes_and_closes = changes.map(Some).concat(&scope.epochs().map(|()| None));
    let mut waiting = Notificator::<Sums<(R::Key, R)>>::default();
    let feed = changes_and_closes.unary(&state, Watch::Exact, move |input, output, _| {
        for (capability, changes) in input.by_ref() {
            let with_key = |(row, delta): (R, i64)| ((row.key().clone(), row), delta);
            waiting.at(capability).add(changes.into_iter().flatten().map(with_key));
        }
        while let Some((capability, sums)) = waiting.next_in_order(&input.frontier()) {
            let changes = sums.finish();
            output.send(&capability, rows.apply(capability.epoch(), &changes));
            // This outpaces the queue's growth, and spreads a large load over many epochs.
            rows.fold(2 * changes.len() + 2 * LOT);
        }
    });
    registry.with_inherited(End::Feed, name, feed).output_as(name);
}

impl<R: OutputRow> Rows<R> {
    /// Adds an epoch's changes, and returns the rows that have appeared (1) or gone (-1).
    fn apply(&mut self, epoch: Epoch, changes: &Changes<R>) -> Vec<(R, i64)> {
        let mut feed = Vec::new();
        for lot in changes.chunks(LOT) {
            let mut trace = self.trace.open();
            trace.add(epoch.0, lot);
            for ((key, row), delta) in lot {
                let count = trace.count(key, row);
                let change = i64::from(count > 0) - i64::from(count > *delta);
                feed.extend((change != 0).then(|| (row.clone(), change)));
            }
            drop(trace);
            if epoch.0 > 0 {
                // A row's own allocations are taken to be as long as its encoding.
                let bytes = size_of_val(lot) + borsh::object_length(lot).unwrap_or(0);
                self.retention.count(epoch, 2 * bytes);
                let (front, mut queue) = (self.front(), self.queue.lock());
                let back = front + queue.len() as u64;
                queue.insert(back, (epoch, lot.to_vec()));
            }
        }
        feed
    }

    /// Folds about so many changes at `most`.
    fn fold(&mut self, mut most: usize) {
        // All outputs share the retention, so another may have been told which epochs have expired.
        self.retention.expire().for_each(drop);
        let (mut front, mut queue) = (self.front(), self.queue.lock());
        while most > 0 && queue.get(&front).is_some_and(|(epoch, _)| !self.retention.keeps(*epoch))
        {
            let (epoch, mut lot) = queue.remove(&front).expect("it was just seen");
            let mut trace = self.trace.open();
            trace.add(0, &lot);
            lot.iter_mut().for_each(|(_, delta)| *delta = times(*delta, -1));
            trace.add(epoch.0, &lot);
            (front, most) = (front + 1, most.saturating_sub(lot.len()));
        }
        self.front = Some(front);
    }

    fn front(&mut self) -> u64 {
        let least = || self.queue.lock().iter().map(|(number, _)| *number).min().unwrap_or(0);
        *self.front.get_or_insert_with(least)
    }

    fn answer(&self, epoch: Epoch, question: Question<R::Key>) -> Option<Page<R>> {
        let (trace, mut rows) = (self.trace.open(), Vec::new());
        if !self.retention.keeps(epoch) {
            return None;
        }
        match question {
            Question::Key(key) => list(&trace, &key, epoch, &mut rows),
            Question::From(first) => {
                for part in first..SegmentSet::COUNT as u32 {
                    if rows.len() >= ROWS_PER_ANSWER {
                        return Some(Page { rows, next: Some(part) });
                    }
                    trace
                        .keys_in(part as usize)
                        .for_each(|key| list(&trace, key, epoch, &mut rows));
                }
            }
        }
        Some(Page { rows, next: None })
    }
}

/// Appends the rows that `key` had at the end of `epoch`.
fn list<R: OutputRow>(trace: &Open<R::Key, R>, key: &R::Key, epoch: Epoch, rows: &mut Vec<R>) {
    let mut entries = trace.entries(key).filter(|entry| entry.stamp <= epoch.0).peekable();
    while let Some(Entry { value: row, delta, .. }) = entries.next() {
        let later = std::iter::from_fn(|| entries.next_if(|entry| entry.value == *row));
        if later.map(|entry| entry.delta).fold(*delta, plus) > 0 {
            rows.push(row.clone());
        }
    }
}
