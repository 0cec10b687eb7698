//! Bookmarks: short texts in which producers record how far they have come.
//!
//! Batch ids are forgotten after a few minutes, and a bookmark is not. It is in the same log as the
//! batches, so no restart or salvage can leave it newer than they are.
//!
//! The invariant is that a bookmark is replaced only by a writer who has seen its latest version.
//!
//! The ledger never looks into a client's value. One kind of name means something to it: while any begins with
//! [`LOADING`], a load is unfinished, and the epochs that close are said to hold only part of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use crate::Failure;

const LOADING: &str = "loading-";
/// How the names of the commands' own bookmarks begin. Those find out for themselves what a salvage has lost.
const OF_COMMANDS: [&str; 3] = [LOAD, LOADING, "workload-"];
const LOAD: &str = "load-";
/// With the id of a cluster that this one was made from, the name of a bookmark for `load`. Its value is
/// the first epoch of which this cluster may lack a batch that the other acknowledged. A second one,
/// whose name goes on with `-ordered`, says that such a batch may go to no later epoch than it had.
pub const ANCESTOR_BOOKMARK: &str = "load-ancestor-";
const UNENDED: Epoch = Epoch(u64::MAX);

/// One version of a bookmark.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// What it is kept under.
    pub name: String,
    /// How many times it has been set.
    pub version: u64,
    /// What it says. Setting an empty value deletes the bookmark.
    pub value: String,
}

impl Bookmark {
    /// The longest name.
    pub const MAX_NAME_BYTES: usize = 64;
    /// The longest value.
    pub const MAX_VALUE_BYTES: usize = 256;
    /// How many a cluster keeps. With the limits above, they take about 32 MB at most.
    pub const MAX_COUNT: usize = 100_000;
}

/// Every bookmark's latest version and value.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmarks {
    by_name: BTreeMap<String, (u64, String)>,
    /// The epochs that closed, or will close, during loads. Only the last range can be unended.
    loading: Vec<Range<Epoch>>,
}

impl Bookmarks {
    /// Those whose names begin with `prefix` and come after `after`, in order.
    pub fn list(&self, prefix: &str, after: &str) -> impl Iterator<Item = Bookmark> {
        self.list_where(prefix, after, |_| true)
    }

    /// The same, but only those whose names are `wanted`.
    pub fn list_where(
        &self,
        prefix: &str,
        after: &str,
        wanted: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = Bookmark> {
        let first = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        (self.by_name.range::<str, _>((first, Bound::Unbounded)))
            .take_while(move |(name, _)| name.starts_with(prefix))
            .filter(move |(name, _)| wanted(name))
            .map(|(name, (version, value))| Bookmark {
                name: name.clone(),
                version: *version,
                value: value.clone(),
            })
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.by_name.len()
    }

    /// Whether `epoch`, whose announcement is retained, closed while a load was unfinished.
    pub fn was_loading(&self, epoch: Epoch) -> bool {
        self.loading.iter().any(|epochs| epochs.contains(&epoch))
    }

    /// Takes a bookmark's next version in the `open` epoch. No announcement before `oldest` is retained.
    pub(super) fn set(
        &mut self,
        bookmark: Bookmark,
        oldest: Epoch,
        open: Epoch,
    ) -> Result<(), Failure> {
        self.replace(bookmark)?;
        let is_loading = self.list(LOADING, "").next().is_some();
        match self.loading.last_mut().filter(|epochs| epochs.end == UNENDED) {
            Some(epochs) if !is_loading => epochs.end = open,
            None if is_loading => self.loading.push(open..UNENDED),
            _ => {}
        }
        self.loading.retain(|epochs| epochs.end > oldest.max(epochs.start));
        Ok(())
    }

    /// For a restore that opens `epoch` again: gives each name its earlier bookmark, or none.
    pub(super) fn put_back(
        &mut self,
        epoch: Epoch,
        earlier: impl Iterator<Item = (String, Option<Bookmark>)>,
    ) {
        for (name, bookmark) in earlier {
            match bookmark {
                Some(Bookmark { version, value, .. }) => {
                    self.by_name.insert(name, (version, value))
                }
                None => self.by_name.remove(&name),
            };
        }
        self.loading.retain(|epochs| epochs.start < epoch);
        self.loading.iter_mut().for_each(|epochs| epochs.end = epochs.end.min(epoch));
        let is_loading = self.list(LOADING, "").next().is_some();
        self.loading.extend(is_loading.then_some(epoch..UNENDED));
    }

    /// The names of the producers' own bookmarks that differ from those of `other`.
    pub(crate) fn changed_by_producers(&self, other: &Bookmarks) -> BTreeSet<String> {
        (self.by_name.keys().chain(other.by_name.keys()))
            .filter(|name| !OF_COMMANDS.iter().any(|it| name.starts_with(it)))
            .filter(|&name| self.by_name.get(name) != other.by_name.get(name))
            .cloned()
            .collect()
    }

    /// For a salvage: gives the producers their `earlier` bookmarks. Returns how many that changes.
    pub(super) fn put_producers_back(&mut self, earlier: &Bookmarks) -> usize {
        let names = self.changed_by_producers(earlier);
        for name in &names {
            self.by_name.remove(name);
            self.by_name.extend(earlier.by_name.get(name).map(|it| (name.clone(), it.clone())));
        }
        names.len()
    }

    /// For a new cluster, which has every batch that the `old` one had in the epochs before `end`.
    pub(super) fn note_ancestor(&mut self, old: &str, end: Epoch, is_ordered: bool) {
        if self.list(LOAD, "").next().is_some() && self.count() + 2 <= Bookmark::MAX_COUNT {
            self.by_name.insert(format!("{ANCESTOR_BOOKMARK}{old}"), (1, end.0.to_string()));
        }
        for Bookmark { name, version, value } in Vec::from_iter(self.list(ANCESTOR_BOOKMARK, "")) {
            let noted = (version, value.parse().unwrap_or(0).min(end.0).to_string());
            // A record may still name any of the earlier clusters.
            if is_ordered && !name.ends_with("-ordered") && self.count() < Bookmark::MAX_COUNT {
                self.by_name.insert(format!("{name}-ordered"), noted.clone());
            }
            self.by_name.insert(name, noted);
        }
    }

    /// For a new cluster's own bookmark, which must be there even if that makes one too many.
    pub(super) fn insert(&mut self, Bookmark { name, version, value }: Bookmark) {
        self.by_name.insert(name, (version, value));
    }

    /// Repeating the latest changes nothing, and succeeds.
    fn replace(&mut self, Bookmark { name, version, value }: Bookmark) -> Result<(), Failure> {
        let (latest, its_value) =
            self.by_name.get(&name).map_or((0, ""), |(it, value)| (*it, value));
        if value == its_value && (version == latest || latest == 0) {
            return Ok(());
        }
        if version != latest + 1 {
            return Err(Failure::BookmarkMoved { latest });
        }
        if latest == 0 && self.by_name.len() >= Bookmark::MAX_COUNT {
            return Err(Failure::TooManyBookmarks);
        }
        match value.is_empty() {
            true => self.by_name.remove(&name),
            false => self.by_name.insert(name, (version, value)),
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bookmark(name: &str, version: u64, value: &str) -> Bookmark {
        Bookmark { name: name.into(), version, value: value.into() }
    }

    #[test]
    fn only_the_next_version_is_taken_and_a_repeat_is_harmless() {
        let mut all = Bookmarks::default();
        let mut set = |version, value| all.replace(bookmark("a", version, value));
        assert_eq!(set(2, "early"), Err(Failure::BookmarkMoved { latest: 0 }));
        assert_eq!([set(1, "one"), set(1, "one"), set(2, "two")], [Ok(()), Ok(()), Ok(())]);
        for (version, value) in [(1, "one"), (2, "rival"), (2, ""), (4, "two")] {
            assert_eq!(set(version, value), Err(Failure::BookmarkMoved { latest: 2 }));
        }
        assert_eq!([set(3, ""), set(3, "")], [Ok(()), Ok(())]);
        assert_eq!(all, Bookmarks::default());
    }

    #[test]
    fn an_epoch_is_loading_if_any_load_is_unfinished_when_it_closes() {
        let mut all = Bookmarks::default();
        for (open, name, version, value) in [
            (1, "loading-brief", 1, "x"),
            (1, "loading-brief", 2, ""),
            (1, "other", 1, "x"),
            (2, "loading-a", 1, "x"),
            (3, "loading-b", 1, "x"),
            (4, "loading-a", 2, ""),
            (5, "loading-b", 2, ""),
            (7, "loading-a", 1, "x"),
        ] {
            all.set(bookmark(name, version, value), Epoch(0), Epoch(open)).unwrap();
        }
        assert!((0..9).filter(|&it| all.was_loading(Epoch(it))).eq([2, 3, 4, 7, 8]));
        all.set(bookmark("other", 2, ""), Epoch(5), Epoch(9)).unwrap();
        assert_eq!(all.loading.len(), 1, "ranges go with their announcements");
    }

    #[test]
    fn a_full_ledger_takes_no_new_name_but_lets_the_others_move() {
        let mut all = Bookmarks::default();
        (0..Bookmark::MAX_COUNT)
            .for_each(|it| all.replace(bookmark(&it.to_string(), 1, "x")).unwrap());
        assert_eq!(all.replace(bookmark("new", 1, "x")), Err(Failure::TooManyBookmarks));
        assert_eq!(all.replace(bookmark("77779", 2, "y")), Ok(()));
        assert_eq!(all.list("7777", "").count(), 11);
        assert_eq!(Vec::from_iter(all.list("7777", "77778")), [bookmark("77779", 2, "y")]);
    }
}
