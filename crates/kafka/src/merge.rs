//! Which of the fetched records may go into the next batch.
//!
//! An epoch can close after any batch. So a batch that holds a record must not leave out one that Kafka
//! had acknowledged before that record was made, in any partition, or the job would announce a state
//! that never existed. Two things can show that record A did not come before record B:
//!
//! - **Time.** A, or a record before it in its partition, has a later timestamp than B.
//! - **Polls.** A *poll* finds the topic's partitions and their ends. A was not yet there in the poll
//!   after the one that found B.
//!
//! B waits until one of them holds for every record that is left out. The second lets a quiet partition
//! hold up no other, and keeps a timestamp in the future from stopping its own. No clock is read here.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use crate::record::Record;

/// A queue that holds this much is given no more, unless it has extra room.
const QUEUE_BYTES: usize = 1 << 20;
/// Records of one millisecond go into one batch. If that has kept a partition waiting for this many
/// polls, they are all there, or do not fit, or do not end, and go as they are.
const TIED_POLLS: u32 = 5;

/// The records of one partition that are fetched, and that no round holds yet.
#[derive(Default)]
pub struct Queue {
    waiting: VecDeque<(Record, Moment)>,
    bytes: usize,
    pub extra_bytes: usize,
    /// Whether its records come before other queues' of their millisecond, as unlinks do.
    pub leads: bool,
    /// The offsets that these records cover, with any gaps between them.
    first: i64,
    next: i64,
    skipped_to: i64,
    /// The partition's recent ends, ascending, each with the first poll that found it.
    ends: VecDeque<(i64, u64)>,
    /// For how many polls in a row only equal timestamps have kept the first record waiting.
    tied_polls: u32,
}

/// What is known of when a record was written. Neither part falls along a queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    /// The first poll that found it.
    poll: u64,
    /// The latest timestamp in its queue, up to and including its own.
    time: i64,
    /// Whether its queue does not lead.
    follows: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Ties {
    Together,
    Split,
}

impl Moment {
    fn may_precede(self, other: Self, ties: Ties) -> bool {
        self.poll <= other.poll + 1
            && (self.rank() < other.rank() || self.time == other.time && ties == Ties::Together)
    }

    fn rank(self) -> (i64, bool) {
        (self.time, self.follows)
    }
}

impl Queue {
    /// The offset to fetch from.
    pub fn next(&self) -> i64 {
        self.next
    }

    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.waiting.iter().map(|it| &it.0)
    }

    /// Whether to fetch more, if a batch has room for `share` records of each partition.
    pub fn wants_more(&self, share: usize) -> bool {
        let [first, last] = [self.waiting.front(), self.waiting.back()].map(|it| Some(it?.1.time));
        self.bytes < QUEUE_BYTES + self.extra_bytes && (self.waiting.len() < share || first == last)
    }

    pub fn note_end(&mut self, end: i64, poll: u64) {
        self.ends.truncate(self.ends.partition_point(|it| it.0 <= end));
        if self.ends.back().is_none_or(|it| it.0 < end) {
            self.ends.push_back((end, poll));
        }
    }

    /// Adds the records from [`next`](Self::next), which were fetched before the poll after `poll`.
    pub fn extend(&mut self, records: Vec<Record>, poll: u64) {
        for record in records {
            let time = self.latest_time().max(record.time);
            // A gap stands for all its offsets, so it is as early as the first.
            let found_in = self.found_in(if record.is_gap { self.next } else { record.offset });
            let moment = Moment { poll: found_in.unwrap_or(poll), time, follows: !self.leads };
            (self.next, self.bytes) = (record.offset + 1, self.bytes + record.bytes);
            self.waiting.push_back((record, moment));
        }
    }

    /// Forgets every record, so that they are fetched again from `offset`.
    pub fn restart_at(&mut self, offset: i64) {
        (self.waiting, self.bytes, self.first, self.next) = (VecDeque::new(), 0, offset, offset);
    }

    /// Makes `offset` the first, and returns the last record before it if that was waiting.
    pub fn skip_to(&mut self, offset: i64) -> Option<Record> {
        // The round that ends at `offset` may yet fail to count, and its records be fetched again.
        let passed = offset.min(self.skipped_to);
        if std::mem::replace(&mut self.skipped_to, offset) != offset {
            self.ends.drain(..self.ends.partition_point(|it| it.0 <= passed));
        }
        if !(self.first..=self.next).contains(&offset) {
            self.restart_at(offset);
            return None;
        }
        let (mut skipped, _) = self.take(self.waiting.partition_point(|it| it.0.offset < offset));
        self.first = offset;
        skipped.pop()
    }

    /// Removes the first `count`. Returns those that are not gaps, and the offset after them all.
    pub fn take(&mut self, count: usize) -> (Vec<Record>, i64) {
        let mut taken = Vec::with_capacity(count);
        for (record, _) in self.waiting.drain(..count) {
            (self.first, self.bytes) = (record.offset + 1, self.bytes - record.bytes);
            if !record.is_gap {
                taken.push(record);
            }
        }
        // A timestamp in the future must not outlast its record.
        let mut time = i64::MIN;
        for (record, moment) in &mut self.waiting {
            time = time.max(record.time);
            if std::mem::replace(&mut moment.time, time) == time {
                break;
            }
        }
        (taken, self.first)
    }

    /// Undoes the [`take`](Self::take) that gave these `records`, from the offset `first` on.
    pub fn put_back(&mut self, first: i64, records: Vec<Record>, poll: u64) {
        let (rest, end) = (std::mem::take(&mut self.waiting), self.first);
        self.restart_at(first);
        self.extend(records, poll);
        let gap = (self.next < end).then(|| Record::gap(end));
        self.extend(gap.into_iter().chain(rest.into_iter().map(|it| it.0)).collect(), poll);
    }

    fn latest_time(&self) -> i64 {
        self.waiting.back().map_or(i64::MIN, |it| it.1.time)
    }

    fn found_in(&self, offset: i64) -> Option<u64> {
        Some(self.ends.get(self.ends.partition_point(|it| it.0 <= offset))?.1)
    }

    /// The earliest that the record after the first `count` can be, if a poll has found one.
    fn after(&self, count: usize) -> Option<Moment> {
        let unfetched = || {
            Some(Moment {
                poll: self.found_in(self.next)?,
                time: self.latest_time(),
                follows: !self.leads,
            })
        };
        self.waiting.get(count).map(|it| it.1).or_else(unfetched)
    }
}

/// How many records of each queue make up the next batch, and `most` in all. Every queue has been told
/// its end in `poll`.
pub fn cut(queues: &mut [&mut Queue], poll: u64, most: usize) -> Vec<usize> {
    let [together, split] = [Ties::Together, Ties::Split]
        .map(|ties| earliest(queues, &ready(queues, poll, ties), most, ties));
    for (index, queue) in queues.iter_mut().enumerate() {
        let is_tied = together[index] == 0 && split[index] > 0;
        queue.tied_polls = if is_tied { queue.tied_polls.saturating_add(1) } else { 0 };
    }
    if queues.iter().any(|it| it.tied_polls >= TIED_POLLS) { split } else { together }
}

/// The most of each queue such that nothing which is left out may have come before any of it.
fn ready(queues: &[&mut Queue], poll: u64, ties: Ties) -> Vec<usize> {
    let all = Vec::from_iter(queues.iter().map(|it| it.waiting.len()));
    // What this poll has found may have come after records that no poll has found.
    let mut counts = narrow(queues, &all, |it| it.poll < poll);
    // More may be coming with the latest timestamp.
    if let Some(since) = latest_since(queues)
        && ties == Ties::Together
        && poll < since + u64::from(TIED_POLLS)
    {
        counts = narrow(queues, &counts, |it| it.poll < since);
    }
    loop {
        let mut left_out =
            Vec::from_iter(queues.iter().zip(&counts).filter_map(|(it, &count)| it.after(count)));
        // One that is no earlier than another in either way holds back nothing more.
        left_out.sort_unstable();
        left_out.dedup_by(|later, earlier| later.rank() >= earlier.rank());
        let fewer =
            narrow(queues, &counts, |it| !left_out.iter().any(|out| out.may_precede(it, ties)));
        if fewer == counts {
            return counts;
        }
        counts = fewer;
    }
}

/// The first poll that found the latest timestamp.
fn latest_since(queues: &[&mut Queue]) -> Option<u64> {
    let latest = queues.iter().map(|it| it.latest_time()).max()?;
    let first = |queue: &&mut Queue| {
        Some(queue.waiting.get(queue.waiting.partition_point(|it| it.1.time < latest))?.1.poll)
    };
    queues.iter().filter_map(first).min()
}

/// Of `counts`, the earliest `most`.
fn earliest(queues: &[&mut Queue], counts: &[usize], most: usize, ties: Ties) -> Vec<usize> {
    let total = |counts: &[usize]| counts.iter().sum::<usize>();
    if total(counts) <= most {
        return counts.to_vec();
    }
    let before = |time: i128| narrow(queues, counts, |it| i128::from(it.time) < time);
    let (mut fits, mut overflows) = (i128::from(i64::MIN), i128::from(i64::MAX) + 1);
    while fits + 1 < overflows {
        let time = fits.midpoint(overflows);
        if total(&before(time)) <= most { fits = time } else { overflows = time }
    }
    let mut taken = before(fits);
    if ties == Ties::Split {
        let mut room = most - total(&taken);
        let mut tied = Vec::from_iter(taken.iter_mut().zip(before(overflows)).zip(queues));
        tied.sort_by_key(|it| !it.1.leads);
        for ((count, with_ties), _) in tied {
            let more = room.min(with_ties - *count);
            (*count, room) = (*count + more, room - more);
        }
    }
    taken
}

/// Shortens each count to the records that `keeps`, which must hold for a prefix of every queue.
fn narrow(queues: &[&mut Queue], counts: &[usize], keeps: impl Fn(Moment) -> bool) -> Vec<usize> {
    let kept = queues.iter().map(|queue| queue.waiting.partition_point(|it| keeps(it.1)));
    kept.zip(counts).map(|(kept, &count)| kept.min(count)).collect()
}
