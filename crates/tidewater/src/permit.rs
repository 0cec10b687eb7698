//! The file that lets one `init` make one cluster, and never a second.
//!
//! Empty nodes look the same on their first day as after their machines were rebuilt, while nodes
//! that were added meanwhile run on. So the evidence of a first day is kept by the operator: `init`
//! leaves a *permit*, which is spent on one thing: one empty data folder of node 0, or a salvage.
//! A copy of the file counts for nothing, since the original may have been spent after it was made.
//!
//! The first line names the file itself. Each later line ends with a use, and the first use wins. A second
//! file repeats the uses, since a backup that is copied over the folder would erase them from the first.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use tidewater_server::{Config, durable};

const FILE: &str = "form.permit";
const USES: &str = "form.uses";

/// The use that is recorded once a cluster is known to exist.
const FORMED: &str = "formed";

/// What the permit beside a `cluster.toml` said when it was read.
pub(crate) struct Permit {
    dir: PathBuf,
    /// `None` if the file is missing, or a copy.
    uses: Option<Vec<String>>,
}

impl Permit {
    pub(crate) fn issue(config: &Config) -> Result<()> {
        let path = config.dir.join(FILE);
        durable::write(&path, "")?;
        append(&path, &identity(&File::open(&path)?)?)
    }

    pub(crate) fn read(config: &Config) -> Permit {
        Permit { dir: config.dir.clone(), uses: read_uses(&config.dir) }
    }

    /// Whether this is the very file that `init` wrote.
    pub(crate) fn is_original(&self) -> bool {
        self.uses.is_some()
    }

    /// Whether it is the original, and has been spent on nothing.
    pub(crate) fn is_unspent(&self) -> bool {
        self.uses.as_ref().is_some_and(Vec::is_empty)
    }

    /// Fails unless it is unspent, or was spent on this `purpose` by a command that did not finish.
    pub(crate) fn check(&self, purpose: &str) -> Result<()> {
        let dir = self.dir.display();
        let uses = self.uses.as_ref().with_context(|| {
            format!(
                "{dir} is not the folder that `init` wrote, or is a copy of it; name the original"
            )
        })?;
        ensure!(
            uses.iter().all(|it| it == purpose),
            "{dir} has had a cluster already, or has given its permit to one, and each `init` makes \
             only one; start that cluster's nodes on their data, or run `init` in a new folder for \
             a new cluster"
        );
        Ok(())
    }

    /// Must come before the cluster is made, so that a command which is killed has spent it too.
    pub(crate) fn spend_on(&mut self, purpose: &str) -> Result<()> {
        self.check(purpose)?;
        if self.is_unspent() {
            note_use(&self.dir, purpose)?;
            // Another command may have appended first.
            self.uses = read_uses(&self.dir).map(|uses| uses.into_iter().take(1).collect());
        }
        self.check(purpose)
    }

    /// After this, not even the command that spent it can be repeated.
    pub(crate) fn use_up(config: &Config) -> Result<()> {
        match read_uses(&config.dir) {
            Some(uses) if !uses.iter().any(|it| it == FORMED) => note_use(&config.dir, FORMED),
            _ => Ok(()),
        }
    }
}

fn note_use(dir: &Path, purpose: &str) -> Result<()> {
    [FILE, USES].iter().try_for_each(|name| append(&dir.join(name), purpose))?;
    // Only root can give the file to the permit's owner, and only root needs to.
    let permit = dir.join(FILE).metadata()?;
    std::os::unix::fs::lchown(dir.join(USES), Some(permit.uid()), Some(permit.gid())).ok();
    Ok(())
}

fn read_uses(dir: &Path) -> Option<Vec<String>> {
    let path = dir.join(FILE);
    let text = fs::read_to_string(&path).ok()?;
    let own = File::open(path).and_then(|file| identity(&file)).ok()?;
    let uses = match fs::read_to_string(dir.join(USES)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        read => read.ok()?,
    };
    let mut lines = text.lines().chain(uses.lines());
    let last_word = |line: &str| line.rsplit(' ').next().map(str::to_owned);
    (lines.next()? == own).then(|| lines.filter_map(last_word).collect())
}

/// A copy has another inode, or was born later.
fn identity(file: &File) -> io::Result<String> {
    let file = file.metadata()?;
    let birth = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}", file.ino(), birth.unwrap_or_default().as_nanos()))
}

/// One write, so that two commands can do it at once.
fn append(path: &Path, line: &str) -> Result<()> {
    let file = OpenOptions::new().create(true).append(true).open(path);
    file.and_then(|mut it| it.write_all(format!("{line}\n").as_bytes()).and(it.sync_all()))
        .and_then(|()| File::open(path.with_file_name("."))?.sync_all())
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Layout;

    fn fresh() -> (tempfile::TempDir, Config) {
        let dir = tempfile::tempdir().unwrap();
        let config = Layout::default().create(dir.path()).unwrap();
        (dir, config)
    }

    #[test]
    fn a_command_that_was_killed_after_asking_may_ask_again_but_only_in_the_same_empty_folder() {
        let (_dir, config) = fresh();
        Permit::read(&config).spend_on("first").unwrap();
        Permit::read(&config).spend_on("first").unwrap();
        Permit::read(&config).spend_on("rebuilt").unwrap_err();
    }

    #[test]
    fn a_backup_that_is_copied_over_a_spent_permit_does_not_renew_it() {
        let (dir, config) = fresh();
        let backup = fs::read(dir.path().join(FILE)).unwrap();
        Permit::read(&config).spend_on("first").unwrap();
        fs::write(dir.path().join(FILE), backup).unwrap();
        Permit::read(&config).spend_on("rebuilt").unwrap_err();
    }

    #[test]
    fn of_two_commands_that_both_found_it_unspent_only_the_first_spends_it() {
        let (_dir, config) = fresh();
        let [mut first, mut second] = [(); 2].map(|()| Permit::read(&config));
        first.spend_on("one").unwrap();
        second.spend_on("another").unwrap_err();
    }

    #[test]
    fn a_use_that_an_earlier_release_recorded_for_some_addresses_counts_for_all() {
        let (dir, config) = fresh();
        append(&dir.path().join(FILE), "elsewhere:7401, first").unwrap();
        Permit::read(&config).check("first").unwrap();
        Permit::read(&config).check("rebuilt").unwrap_err();
    }
}
