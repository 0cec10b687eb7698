//! The epochs that a salvage has opened again. Each takes back the batches that it lost, and no others, so
//! that no row changes its place among those that were kept.
//!
//! A bookmark records them, and only the nodes' API heeds it. So it changes nothing that a log computes.

use tidewater_progress::Epoch;

use super::bookmarks::{Bookmark, Bookmarks};

/// Named like those of `load`, which a later salvage does not put back.
const BOOKMARK: &str = "load-reopened-epochs";

/// How far the old cluster had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resending {
    /// From this epoch on, it may have had batches that no survivor knows of.
    pub unknown_from: Epoch,
    /// Its open epoch, which is the first for new input.
    pub end: Epoch,
}

impl Resending {
    /// The one that is under way while this epoch is `open`.
    pub(super) fn of(bookmarks: &Bookmarks, open: Epoch) -> Option<Self> {
        let bookmark = Self::bookmark(bookmarks)?;
        let (unknown_from, end) = bookmark.value.split_once(' ')?;
        let (unknown_from, end) = (Epoch(unknown_from.parse().ok()?), Epoch(end.parse().ok()?));
        (open < end).then_some(Self { unknown_from, end })
    }

    /// The bookmark that records this among these `bookmarks`.
    pub(super) fn to_bookmark(self, bookmarks: &Bookmarks) -> Bookmark {
        let version = Self::bookmark(bookmarks).map_or(1, |it| it.version + 1);
        Bookmark {
            name: BOOKMARK.into(),
            version,
            value: format!("{} {}", self.unknown_from.0, self.end.0),
        }
    }

    fn bookmark(bookmarks: &Bookmarks) -> Option<Bookmark> {
        bookmarks.list(BOOKMARK, "").next().filter(|it| it.name == BOOKMARK)
    }
}
