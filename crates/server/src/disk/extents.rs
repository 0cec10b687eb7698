//! Which parts of a file are in use. The invariant: no two free parts touch, and none ends the file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct Extents {
    /// The free parts: their ends by their starts, and their lengths with their starts.
    ends: BTreeMap<u64, u64>,
    by_length: BTreeSet<(u64, u64)>,
    length: u64,
}

impl Extents {
    /// How long the file must be.
    pub(super) fn file_length(&self) -> u64 {
        self.length
    }

    /// The start of the shortest free part that has room, or else of the file's end.
    pub(super) fn take(&mut self, length: u64) -> u64 {
        let Some(&(room, start)) = self.by_length.range((length, 0)..).next() else {
            self.length += length;
            return self.length - length;
        };
        self.unlist(start..start + room);
        self.list(start + length..start + room);
        start
    }

    pub(super) fn free(&mut self, Range { mut start, mut end }: Range<u64>) {
        if let Some((&before, _)) = self.ends.range(..start).next_back().filter(|it| *it.1 == start)
        {
            self.unlist(before..start);
            start = before;
        }
        if let Some(&after) = self.ends.get(&end) {
            self.unlist(end..after);
            end = after;
        }
        if end == self.length { self.length = start } else { self.list(start..end) }
    }

    fn list(&mut self, part: Range<u64>) {
        if !part.is_empty() {
            self.ends.insert(part.start, part.end);
            self.by_length.insert((part.end - part.start, part.start));
        }
    }

    fn unlist(&mut self, part: Range<u64>) {
        self.ends.remove(&part.start);
        self.by_length.remove(&(part.end - part.start, part.start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_never_overlap_and_the_file_follows_what_is_in_use() {
        let (mut extents, mut random) = (Extents::default(), fastrand::Rng::with_seed(1));
        let mut taken = Vec::<Range<u64>>::new();
        for _ in 0..5000 {
            let length = random.u64(1..50);
            let start = extents.take(length);
            assert!(taken.iter().all(|it| it.end <= start || start + length <= it.start));
            taken.push(start..start + length);
            if taken.len() > 200 {
                extents.free(taken.swap_remove(random.usize(..200)));
            }
        }
        assert!(extents.file_length() < 200 * 25 * 3 / 2);
        taken.into_iter().for_each(|it| extents.free(it));
        assert_eq!((extents.file_length(), extents.ends.len(), extents.by_length.len()), (0, 0, 0));
    }
}
