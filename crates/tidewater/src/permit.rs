//! The file that lets a cluster be formed without the operator's word that none exists.
//!
//! Empty nodes look the same on their first day as after their machines were rebuilt, while nodes
//! that were added meanwhile run on. So the evidence of a first day is kept by the operator: `init`
//! leaves a *permit*, and forming uses it up. A copy of it counts for nothing, since the original
//! may have been used after the copy was made.
//!
//! The first line names the file itself. Each later one is a use: the addresses that it was for, and
//! how far it got.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use tidewater_server::{Config, durable};

const FILE: &str = "form.permit";

/// In place of a folder's id, once a cluster is known to have formed.
const FORMED: &str = "formed";

/// What the permit beside a `cluster.toml` said when it was read.
pub(crate) struct Permit {
    /// Its uses for that file's addresses. `None` if it is missing, or a copy.
    uses: Option<Vec<String>>,
}

impl Permit {
    pub(crate) fn issue(config: &Config) -> Result<()> {
        let path = config.dir.join(FILE);
        durable::write(&path, "")?;
        append(config, &identity(&File::open(path)?)?)
    }

    pub(crate) fn read(config: &Config) -> Permit {
        let (path, addresses) = (config.dir.join(FILE), addresses(config));
        let text = fs::read_to_string(&path).unwrap_or_default();
        let own = File::open(path).and_then(|file| identity(&file));
        let is_original = own.is_ok_and(|own| text.lines().next() == Some(&own));
        let uses = text.lines().filter_map(|line| Some(line.strip_prefix(&addresses)?.to_owned()));
        Permit { uses: is_original.then(|| uses.collect()) }
    }

    /// Why node 0 may not be asked to form a cluster in its empty `folder`. If it was asked before
    /// and that folder is still empty, nothing came of it.
    pub(crate) fn objection(&self, folder: &str) -> Option<&'static str> {
        match &self.uses {
            None => Some("this is not the folder that `init` wrote, or is a copy of it"),
            Some(uses) if uses.iter().all(|it| it == folder) => None,
            Some(_) => Some("a cluster has been formed on these nodes before"),
        }
    }

    /// Must come before node 0 is asked, so that a command which is killed has used it up too.
    pub(crate) fn use_on(&mut self, folder: &str, config: &Config) -> Result<()> {
        if let Some(uses) = self.uses.as_mut().filter(|uses| !uses.iter().any(|it| it == folder)) {
            append(config, &format!("{}{folder}", addresses(config)))?;
            uses.push(folder.to_owned());
        }
        Ok(())
    }

    /// After this, not even an image of node 0's first empty folder is formed again.
    pub(crate) fn use_up(config: &Config) -> Result<()> {
        Permit::read(config).use_on(FORMED, config)
    }
}

fn addresses(config: &Config) -> String {
    config.nodes.iter().map(|node| format!("{},", node.peer)).collect::<String>() + " "
}

/// A copy has another inode, or was born later.
fn identity(file: &File) -> io::Result<String> {
    let file = file.metadata()?;
    let birth = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}", file.ino(), birth.unwrap_or_default().as_nanos()))
}

/// One write, so that two commands can do it at once.
fn append(config: &Config, line: &str) -> Result<()> {
    let path = config.dir.join(FILE);
    let file = OpenOptions::new().append(true).open(&path);
    file.and_then(|mut it| it.write_all(format!("{line}\n").as_bytes()).and(it.sync_all()))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Layout;

    #[test]
    fn a_command_that_was_killed_after_asking_may_ask_again_but_only_in_the_same_empty_folder() {
        let dir = tempfile::tempdir().unwrap();
        let config = Layout::default().create(dir.path()).unwrap();
        Permit::read(&config).use_on("first", &config).unwrap();
        assert_eq!(Permit::read(&config).objection("first"), None);
        assert!(Permit::read(&config).objection("rebuilt").is_some());
    }
}
