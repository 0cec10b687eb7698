//! Telling that a file belongs to a lake table, whose log alone says which of its files and rows count.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, bail};

use super::bucket::url_of;
use super::listing::names_in;

/// The folder that has a table's log, what the name of some file in it holds, and whose it is.
const LOGS: [(&str, &str, &str); 6] = [
    ("_delta_log", "", "a Delta"),
    ("metadata", ".metadata.json", "an Iceberg"),
    (".hoodie", "", "a Hudi"),
    ("snapshot", "LATEST", "a Paimon"),
    ("_versions", ".manifest", "a Lance"),
    ("_spark_metadata", "", "a Spark stream's"),
];

/// Fails if one of the files lies in such a table, as it was named or behind any links. They are all that the file or
/// folder `named` stands for.
pub fn refuse_lake_tables(files: &[&Path], named: &Path) -> Result<()> {
    let mut above = BTreeSet::new();
    for file in files {
        let mut names = file.iter().rev().map(|it| it.to_string_lossy());
        if let Some((name, folder)) = names.next().zip(names.next()) {
            refuse_log(file.ancestors().nth(2).unwrap_or(file), &folder, &name)?;
        }
        let parent = || std::path::absolute(file).ok()?.parent()?.canonicalize().ok();
        above.extend(file.canonicalize().ok().and_then(|it| Some(it.parent()?.to_owned())));
        above.extend(parent());
    }
    // A bucket has no links, and nothing above it.
    let in_bucket = named.ancestors().skip(1).filter(|it| url_of(it).is_some());
    for table in BTreeSet::from_iter(above.iter().flat_map(|it| it.ancestors()).chain(in_bucket)) {
        for (log, ..) in LOGS {
            names_in(&table.join(log))?.iter().try_for_each(|it| refuse_log(table, log, it))?;
        }
    }
    Ok(())
}

/// Fails if a file of this `name`, in this `folder` of a `table`, is part of a log.
fn refuse_log(table: &Path, folder: &str, name: &str) -> Result<()> {
    match LOGS.iter().find(|it| it.0 == folder && name.contains(it.1)) {
        None => Ok(()),
        Some((.., kind)) => bail!(
            "`{}/` is {kind} table, whose files may hold rows that have been deleted or replaced; \
             have the table's own tools write its rows to another folder, and load that",
            table.display()
        ),
    }
}
