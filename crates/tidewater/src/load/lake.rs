//! Telling that a file belongs to a lake table, whose log alone says which of its files and rows count.

use std::path::Path;

use anyhow::{Result, bail};

/// The folder that has a table's log, what the name of some file in it holds, and whose it is.
const LOGS: [(&str, &str, &str); 6] = [
    ("_delta_log", "", "a Delta"),
    ("metadata", ".metadata.json", "an Iceberg"),
    (".hoodie", "", "a Hudi"),
    ("snapshot", "LATEST", "a Paimon"),
    ("_versions", ".manifest", "a Lance"),
    ("_spark_metadata", "", "a Spark stream's"),
];

pub fn log_folders() -> impl Iterator<Item = &'static str> {
    LOGS.iter().map(|it| it.0)
}

/// Fails if the file lies in such a table, as it was named or behind any links.
pub fn refuse_lake_table(file: &Path) -> Result<()> {
    let Ok(real) = file.canonicalize() else { return Ok(()) };
    let named = std::path::absolute(file)?.parent().and_then(|it| it.canonicalize().ok());
    for folder in real.ancestors().skip(1).chain(named.iter().flat_map(|it| it.ancestors())) {
        let files = log_folders().flat_map(|it| folder.join(it).read_dir()).flatten().flatten();
        files.into_iter().try_for_each(|it| refuse_log(&it.path().to_string_lossy()))?;
    }
    Ok(())
}

/// Fails if the file at this `path` is part of a log.
pub fn refuse_log(path: &str) -> Result<()> {
    let mut names = path.rsplitn(3, '/');
    let [name, folder, table] = [(); 3].map(|()| names.next().unwrap_or_default());
    match LOGS.iter().find(|it| it.0 == folder && name.contains(it.1)) {
        None => Ok(()),
        Some((.., kind)) => bail!(
            "`{table}/` is {kind} table, whose files may hold rows that have been deleted or replaced; \
             have the table's own tools write its rows to another folder, and load that"
        ),
    }
}
