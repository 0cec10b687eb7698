//! What a restored or salvaged cluster knows of the order in which its lost batches come again.
//!
//! Only the epoch that a batch first had can show its place. So until an operator ends the check, a row that can lose
//! to another must be pinned to that epoch, and so must all its rivals. A bookmark records which kind has come, and
//! only the nodes' API heeds it.

use super::bookmarks::{Bookmark, Bookmarks};

/// While this bookmark exists, the order of batches is checked. It is named like those of `load`, which a later
/// salvage does not put back.
pub const RESENT_ORDER_BOOKMARK: &str = "load-resent-order";

/// What has come since the restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResentOrder {
    /// Neither of the others.
    Open,
    /// A pinned row that can lose to another.
    Pinned,
    /// An unpinned row that can beat another.
    Unpinned,
}

impl ResentOrder {
    /// What these `bookmarks` say, and in which version, unless nothing is checked.
    pub fn of(bookmarks: &Bookmarks) -> Option<(Self, u64)> {
        let found = bookmarks.list(RESENT_ORDER_BOOKMARK, "").next();
        let Bookmark { version, value, .. } =
            found.filter(|it| it.name == RESENT_ORDER_BOOKMARK)?;
        let mut all = [Self::Open, Self::Pinned, Self::Unpinned].into_iter();
        Some((all.find(|it| it.word() == value)?, version))
    }

    /// The bookmark that records this after that `version`.
    pub fn after(self, version: u64) -> Bookmark {
        Bookmark {
            name: RESENT_ORDER_BOOKMARK.into(),
            version: version + 1,
            value: self.word().into(),
        }
    }

    fn word(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Pinned => "pinned",
            Self::Unpinned => "unpinned",
        }
    }
}
