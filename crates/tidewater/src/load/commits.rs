//! The markers by which Databricks says which of a folder's parts count.
//!
//! A job writes `_started_N`, parts with `-tid-N-` in their names, and then `_committed_N`. That lists the parts that it
//! adds and removes. The others stay in the folder until they are vacuumed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::listing::names_in;
use crate::rows::printable;

#[derive(Deserialize)]
struct Commit {
    added: Vec<String>,
    removed: Vec<String>,
}

/// Fails if the markers beside one of these files say that it does not count.
pub fn refuse_uncommitted<'a>(
    files: impl Iterator<Item = &'a Path>,
    open: impl Fn(&Path) -> Result<File>,
) -> Result<()> {
    let mut parts = BTreeMap::<&Path, Vec<(&str, &str)>>::new();
    for path in files {
        if let Some((folder, name)) = path.parent().zip(path.file_name().and_then(|it| it.to_str()))
            && let Some((job, _)) = name.split_once("-tid-").and_then(|it| it.1.split_once('-'))
        {
            parts.entry(folder).or_default().push((name, job));
        }
    }
    for (folder, parts) in parts {
        let (mut marked, mut added, mut removed) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for name in names_in(folder)? {
            marked.extend(name.strip_prefix("_started_").map(str::to_owned));
            if let Some(job) =
                name.strip_prefix("_committed_").filter(|it| it.parse::<u64>().is_ok())
            {
                let marker = folder.join(&name);
                let read = || anyhow::Ok(serde_json::from_reader(BufReader::new(open(&marker)?))?);
                let commit: Commit = read().with_context(|| marker.display().to_string())?;
                marked.insert(job.into());
                added.extend(commit.added);
                removed.extend(commit.removed);
            }
        }
        for (name, job) in parts {
            ensure!(
                !removed.contains(name) && (added.contains(name) || !marked.contains(job)),
                "the markers of Databricks say that {} has been replaced, or was never committed; wait for its \
                 writer, or write the rows to an empty folder",
                printable(&folder.join(name).to_string_lossy())
            );
        }
    }
    Ok(())
}
