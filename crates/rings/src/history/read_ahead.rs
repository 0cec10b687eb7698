//! The members that one worker's scans have found beyond their pages, so that one scan serves many.
//!
//! What a worker had of a ring as of an epoch changes only if a replay gives accounts other homes. This is no keyed
//! state, so it stays behind with its engine when the state is retired and rolled back, and is never out of date.

use std::collections::VecDeque;

use tidewater_dataflow::Epoch;

/// For so many readers at a time.
const LISTS: usize = 4;
/// A scan finds so many pages' worth, if a list may have so many.
const PAGES: usize = 64;

pub struct ReadAhead {
    /// The one that was used last is first.
    lists: VecDeque<List>,
    most: usize,
}

/// A ring as of an epoch.
pub type Subject = (Epoch, u64);

struct List {
    subject: Subject,
    /// In order, every member above this one, up to the last that it has.
    after: Option<u64>,
    members: Vec<u64>,
    /// Whether the worker has no later one.
    is_whole: bool,
}

impl ReadAhead {
    /// A list has at `most` so many members.
    pub fn new(most: usize) -> Self {
        Self { lists: VecDeque::new(), most }
    }

    /// How many members to scan for, when a page wants `count`.
    pub fn worth_finding(&self, count: usize) -> usize {
        count.saturating_mul(PAGES).min(self.most).max(count)
    }

    /// The first `count` members above `after`, if they are known.
    pub fn page(&mut self, subject: Subject, after: Option<u64>, count: usize) -> Option<Vec<u64>> {
        let (place, page) = self.lists.iter().enumerate().find_map(|(place, list)| {
            let rest = &list.members[list.members.partition_point(|&it| Some(it) <= after)..];
            let page = rest.get(..count).or(list.is_whole.then_some(rest))?;
            (list.subject == subject && list.after <= after).then(|| (place, page.to_vec()))
        })?;
        self.lists.make_contiguous()[..=place].rotate_right(1);
        Some(page)
    }

    /// Takes what a scan has `found` that looked for the first `count` members above `after`.
    pub fn keep(&mut self, subject: Subject, (after, count): (Option<u64>, usize), found: &[u64]) {
        if found.len() <= self.most {
            self.lists.truncate(LISTS - 1);
            let (members, is_whole) = (found.to_vec(), found.len() < count);
            self.lists.push_front(List { subject, after, members, is_whole });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Readers of several rings and epochs go forwards, and now and then jump.
    #[test]
    fn pages_are_those_of_a_scan_and_most_need_none() {
        let scan = |(epoch, ring): Subject, after: Option<u64>, count| {
            let members =
                (0..300).filter(|&it| Some(it) > after && (it + epoch.0) % (ring + 2) == 0);
            Vec::from_iter(members.take(count))
        };
        let (mut random, mut ahead) = (fastrand::Rng::with_seed(1), ReadAhead::new(40));
        let (mut places, mut scans) = ([None; LISTS], 0);
        for _ in 0..5000 {
            let (reader, count) = (random.usize(..LISTS), random.usize(1..4));
            let (subject, after) = ((Epoch(reader as u64 % 2), reader as u64 / 2), places[reader]);
            let page = ahead.page(subject, after, count).unwrap_or_else(|| {
                let wanted = ahead.worth_finding(count);
                ahead.keep(subject, (after, wanted), &scan(subject, after, wanted));
                scans += 1;
                scan(subject, after, count)
            });
            assert_eq!(page, scan(subject, after, count));
            assert!(
                ahead.lists.len() <= LISTS && ahead.lists.iter().all(|it| it.members.len() <= 40)
            );
            let next = page.last().copied().filter(|_| random.u8(..100) > 0);
            places[reader] = next.or_else(|| random.bool().then(|| random.u64(..300)));
        }
        assert!(scans < 1000, "{scans}");
    }
}
