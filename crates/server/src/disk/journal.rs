//! Watches the file to which `fjall` appends, which nothing but our own writes should change.

use std::fs;
use std::path::{Path, PathBuf};

use super::fingerprint::Fingerprint;

pub(super) struct Journal {
    dir: PathBuf,
    number: Option<u64>,
    left_as: Fingerprint,
}

impl Journal {
    pub(super) fn newest_in(dir: &Path) -> Journal {
        let names = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.file_name());
        let number = names.filter_map(|it| it.to_str()?.strip_suffix(".jnl")?.parse().ok()).max();
        let unseen = Journal { dir: dir.to_owned(), number, left_as: Fingerprint::Absent };
        Journal { left_as: unseen.stamp(), ..unseen }
    }

    fn stamp(&self) -> Fingerprint {
        self.number
            .map_or(Fingerprint::Absent, |it| Fingerprint::of(&self.dir.join(format!("{it}.jnl"))))
    }

    /// To be asked before each write. `fjall` may begin a new journal at any time, and then deletes
    /// the old one, so the old one is looked at first.
    pub(super) fn is_intact(&mut self) -> bool {
        let is_unchanged = self.stamp() == self.left_as;
        let newest = Journal::newest_in(&self.dir);
        let has_moved_on = newest.number > self.number;
        if has_moved_on {
            *self = newest;
        }
        is_unchanged || has_moved_on
    }

    pub(super) fn note_own_write(&mut self) {
        self.left_as = self.left_as.after_own_write(self.stamp());
    }
}
