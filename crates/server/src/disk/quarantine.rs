//! Keeps what a node can no longer use, since it may be the last copy of something.
//!
//! A node cannot tell whether the others have everything that it has. So before it gives up a log, it
//! makes a data folder of its own out of that log and the fragments: `quarantine/1`, `quarantine/2`
//! and so on. Nothing but an operator ever removes one, and the node raises an alarm until then.
//!
//! The log is moved. The fragments are hard-linked, because the cluster may still need them where they
//! are. A segment is never written after the run that made it, so the two names stay alike.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::files::{FRAGMENTS, LOG, LOG_DRAFT, LOG_FILE, is_witness, names_in, sync_dir};
use crate::durable::private;

pub(super) const QUARANTINE: &str = "quarantine";

/// How many copies the data folder at `path` holds.
pub(super) fn count(path: &Path) -> u64 {
    names_in(&path.join(QUARANTINE)).map_or(0, |names| names.len() as u64)
}

/// Makes a copy, unless there is nothing to keep. The log goes last, so a crash half way through
/// leaves it where the next start will find the same fault in it.
pub(super) fn keep(path: &Path, owner: &str, reason: &str) -> io::Result<()> {
    // These are made before the first log, so a kill during the first start leaves just them.
    let is_prelude = |name: &PathBuf| is_witness(name) || name == Path::new(LOG_DRAFT);
    if names_in(&path.join(FRAGMENTS))?.is_empty()
        && names_in(&path.join(LOG))?.iter().all(is_prelude)
    {
        return Ok(());
    }
    let copy = keep_all_but_the_log(path, owner, reason)?;
    if path.join(LOG).exists() {
        fs::rename(path.join(LOG), copy.join(LOG))?;
    }
    sync_dir(&copy).and_then(|()| sync_dir(path))
}

/// The same, for a log that the node is about to empty by itself.
pub(super) fn keep_copy(path: &Path, owner: &str, reason: &str) -> io::Result<()> {
    let copy = keep_all_but_the_log(path, owner, reason)?;
    let (log, kept) = (path.join(LOG).join(LOG_FILE), copy.join(LOG).join(LOG_FILE));
    let finish = || {
        private::create_dir(&copy.join(LOG))?;
        let mut kept = private::create(&kept)?;
        io::copy(&mut File::open(log)?, &mut kept)?;
        kept.sync_all()?;
        sync_dir(&copy.join(LOG)).and_then(|()| sync_dir(&copy)).and_then(|()| sync_dir(path))
    };
    finish().inspect_err(|_| drop(fs::remove_dir_all(&copy)))
}

/// Returns the new copy's folder.
fn keep_all_but_the_log(path: &Path, owner: &str, reason: &str) -> io::Result<PathBuf> {
    let segments = names_in(&path.join(FRAGMENTS))?;
    let taken = names_in(&path.join(QUARANTINE))?;
    let last = taken.iter().filter_map(|name| name.to_str()?.parse::<u64>().ok()).max();
    let copy = path.join(QUARANTINE).join((last.unwrap_or(0) + 1).to_string());
    let begin = || {
        for folder in [&path.join(QUARANTINE), &copy, &copy.join(FRAGMENTS)] {
            private::create_dir(folder)?;
        }
        for name in segments {
            fs::hard_link(path.join(FRAGMENTS).join(&name), copy.join(FRAGMENTS).join(&name))?;
        }
        writeln!(private::create(&copy.join("reason"))?, "{reason}")?;
        private::create(&copy.join("owner"))?.write_all(owner.as_bytes())?;
        [FRAGMENTS, "reason", "owner", "", ".."].iter().try_for_each(|it| sync_dir(&copy.join(it)))
    };
    // So far it holds nothing of its own. A full disk must not leave another stub at every start.
    begin().inspect_err(|_| drop(fs::remove_dir_all(&copy)))?;
    Ok(copy)
}
