//! How a job says what memory it will need for work that it has not begun.
//!
//! A node measures what rows cost as they are computed. That misses the rows that an operator only lists
//! until the close, and the work that follows the size of the state and not that of the input. A job
//! [reserves](crate::Scope::reserve_memory) for those, and the node takes no batch that leaves no room for it.

use std::any::Any;
use std::cell::OnceCell;
use std::collections::BTreeMap;

use crate::{Epoch, Record};

/// By epoch and then by input, a number of rows.
pub type RowCounts = BTreeMap<Epoch, BTreeMap<String, u64>>;

/// In those counts, this stands in place of an input for the *batches* that [rework](crate::Impact::reworks) the state,
/// though their input is not declared to. A job must assume the worst of one whose rows have yet to reach it.
pub const REWORKING_BATCHES: &str = "";

/// The input that a job is asked to reserve for.
#[derive(Clone, Copy)]
pub struct Awaited<'a> {
    /// The whole cluster's acknowledged rows, from the last complete epoch on.
    pub acknowledged: &'a RowCounts,
    /// A batch that will be acknowledged too, if there is room.
    pub offer: Option<Offer<'a>>,
    /// Bytes of further batches, which nodes may take without asking the job. Only work that is out of proportion
    /// to their size need be reserved for. None of them [reworks](crate::Impact::reworks) the state.
    pub unread_bytes: u64,
    /// The open epoch. Rows of later ones may not reach the workers until it has closed.
    pub open: Epoch,
    /// The test that the acknowledged rows have passed. If the offer passes it too, the job need not reserve for
    /// what it rules out. Otherwise the job must reserve as for a test that the offer does pass.
    pub vetting: Vetting,
    /// How far the time may move.
    pub times: Times,
}

/// In milliseconds since 1970 began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Times {
    /// When the last epoch closed. It may not have been computed yet.
    pub last_close: Option<i64>,
    /// No later epoch closes after this and that. Without it, the time may jump by any amount.
    pub limit: Option<i64>,
    /// The time of day.
    pub now: Option<i64>,
}

/// How strictly offers are tested, where there is no room for the worst that so many rows can do. Each job has
/// its own tests, or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Vetting {
    /// Any row passes.
    None,
    /// Nearly all rows do.
    Lenient,
    /// Some of those do.
    Strict,
}

/// A batch that has yet to be taken.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    /// The input that it feeds.
    pub input: &'a str,
    /// How many records it holds.
    pub rows: u64,
    /// Those records, encoded end to end.
    pub payload: &'a [u8],
    /// Empty at first; see [`Offer::read_once`].
    pub reading: &'a OnceCell<Box<dyn Any>>,
}

impl<'a> Offer<'a> {
    /// What `read` finds in the batch. Every worker is asked about it several times, and all get the first result.
    ///
    /// # Panics
    /// If the job reads one batch as two types.
    pub fn read_once<T: Any>(self, read: impl FnOnce() -> T) -> &'a T {
        let reading = self.reading.get_or_init(|| Box::new(read()));
        reading.downcast_ref().expect("a job reads each batch in one way")
    }
}

/// Bytes of memory, beyond what the workers hold now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reserve {
    /// What this worker will need. It stands as a sample of all workers.
    pub own: u64,
    /// What some one worker will need besides.
    pub on_one_worker: u64,
    /// The part of `own` that the state calls for whatever input comes. It may take more of the budget than the rest,
    /// unless the offer [builds it up](crate::Impact::lapses). So such input is refused first, and other input goes on.
    pub standing: u64,
    /// Whether this has all that the offer's rows can do to the old state. A node otherwise assumes much for each byte.
    pub covers_offer: bool,
    /// The worker cannot tell yet, since it has not looked at its state, or at rows that it must read.
    pub is_unknown: bool,
    /// The [limit](Times::limit) that the job would like, if one lets it reserve less. It must move on as the time
    /// does. A node heeds it only while memory is too full to do without.
    pub time_limit: Option<i64>,
}

impl<'a> Awaited<'a> {
    /// How many rows an input has in the epochs from `first` on, with those on offer.
    pub fn rows(&self, input: &str, first: Epoch) -> u64 {
        let acknowledged = self.acknowledged.range(first..).filter_map(|it| it.1.get(input));
        acknowledged.sum::<u64>() + self.offer_to(input).map_or(0, |it| it.rows)
    }

    /// The records that are on offer to an input, which must be of its type.
    pub fn offered<T: Record>(&self, input: &str) -> impl Iterator<Item = T> + use<'a, T> {
        let mut rest = self.offer_to(input).map_or(&[][..], |it| it.payload);
        std::iter::from_fn(move || (!rest.is_empty()).then(|| T::deserialize(&mut rest).ok())?)
    }

    /// The offer, if it is to that input.
    pub fn offer_to(&self, input: &str) -> Option<Offer<'a>> {
        self.offer.filter(|it| it.input == input)
    }
}
