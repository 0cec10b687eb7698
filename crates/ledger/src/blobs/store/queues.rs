//! Tells a disk that is slow from one on which a request has hung.
//!
//! A disk serves each kind of request in the order that they came. So the time for which one has
//! been the oldest of its kind is its own: a long queue ahead of it adds nothing to that, and no
//! other request that finishes takes anything off.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{DiskId, Urgency};

/// The requests that wait for one another.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Write(Urgency),
    /// Deletions are among these.
    Read,
    Check,
}

#[derive(Default)]
struct Queue {
    unfinished: BTreeSet<DiskId>,
    /// When the oldest became that, or the disk last finished part of it.
    since: Duration,
}

#[derive(Default)]
pub(super) struct DiskQueues {
    writes: [Queue; 2],
    reads: Queue,
    checks: Queue,
    /// When any write last finished or made progress, or the first of them began.
    wrote_at: Duration,
}

impl DiskQueues {
    pub fn begin(&mut self, kind: Kind, id: DiskId, now: Duration) {
        if matches!(kind, Kind::Write(_)) && !self.is_writing() {
            self.wrote_at = now;
        }
        let queue = match kind {
            Kind::Write(urgency) => &mut self.writes[urgency as usize],
            Kind::Read => &mut self.reads,
            Kind::Check => &mut self.checks,
        };
        if queue.unfinished.is_empty() {
            queue.since = now;
        }
        queue.unfinished.insert(id);
    }

    pub fn finish(&mut self, id: DiskId, now: Duration) {
        if self.writes.iter().any(|queue| queue.unfinished.contains(&id)) {
            self.wrote_at = now;
        }
        for queue in self.writes.iter_mut().chain([&mut self.reads, &mut self.checks]) {
            if queue.unfinished.first() == Some(&id) {
                queue.since = now;
            }
            queue.unfinished.remove(&id);
        }
    }

    /// The disk has finished part of a long write.
    pub fn progressed(&mut self, urgency: Urgency, now: Duration) {
        (self.writes[urgency as usize].since, self.wrote_at) = (now, now);
    }

    fn is_writing(&self) -> bool {
        self.writes.iter().any(|queue| !queue.unfinished.is_empty())
    }

    /// For how long the disk has had writes to do, and has got on with none.
    pub fn write_wait(&self, now: Duration) -> Duration {
        if self.is_writing() { now - self.wrote_at } else { Duration::ZERO }
    }

    /// The age of the write that has been oldest for longest.
    pub fn write_age(&self, now: Duration) -> Duration {
        self.writes[0].age(now).max(self.writes[1].age(now))
    }

    /// The same for reads and checks. A reader may be waiting for either.
    pub fn read_age(&self, now: Duration) -> Duration {
        self.reads.age(now).max(self.checks.age(now))
    }
}

impl Queue {
    fn age(&self, now: Duration) -> Duration {
        if self.unfinished.is_empty() { Duration::ZERO } else { now - self.since }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn neither_a_long_queue_nor_a_long_write_is_taken_for_a_request_that_hangs() {
        let mut queues = DiskQueues::default();
        (0..100).for_each(|id| queues.begin(Kind::Read, DiskId(id), Duration::ZERO));
        queues.begin(Kind::Write(Urgency::Bulk), DiskId(100), Duration::ZERO);
        for id in 0..100 {
            let now = (id + 1) * SECOND;
            assert_eq!((queues.read_age(now), queues.write_age(now)), (SECOND, SECOND));
            queues.finish(DiskId(id.into()), now);
            queues.progressed(Urgency::Bulk, now);
        }
        queues.progressed(Urgency::Urgent, 150 * SECOND);
        assert_eq!(queues.write_age(150 * SECOND), 50 * SECOND);
    }
}
