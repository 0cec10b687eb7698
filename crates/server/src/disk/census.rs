//! Watches the rest of the log's files: `fjall`'s tables, and its lists of them.
//!
//! `fjall` changes those in the background, but always makes a new file when it does. Any other
//! change is suspect. It is only a suspicion, so the answer is to open the log afresh and see.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::fingerprint::Fingerprint;

const EVERY: Duration = Duration::from_millis(500);

pub(super) struct Census {
    dir: PathBuf,
    files: BTreeMap<PathBuf, Fingerprint>,
    taken_at: Instant,
    /// Whether the last census found a new file. That may be unfinished, and old ones about to go.
    was_busy: bool,
}

impl Census {
    pub(super) fn of(dir: PathBuf) -> Census {
        let files = files_in(&dir).into_iter().collect();
        Census { dir, files, taken_at: Instant::now(), was_busy: false }
    }

    /// Takes another census if one is due, and says whether it found a change without a cause.
    pub(super) fn finds_trouble(&mut self) -> bool {
        if self.taken_at.elapsed() < EVERY {
            return false;
        }
        let before = std::mem::replace(self, Census::of(self.dir.clone()));
        self.was_busy = self.files.keys().any(|path| !before.files.contains_key(path));
        self.files != before.files && !self.was_busy && !before.was_busy
    }
}

/// All but the files that each write changes, which are looked at before each.
fn files_in(dir: &Path) -> Vec<(PathBuf, Fingerprint)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if path.is_dir() {
            files.extend(files_in(&path));
        } else if !name.ends_with(".jnl") && !name.starts_with("echo-") {
            files.push((path.clone(), Fingerprint::of(&path)));
        }
    }
    files
}
