//! Telling that a file belongs to a lake table, whose log alone says which of its files and rows count.

use std::path::Path;

use anyhow::{Result, bail};

/// What lies in a table's folder, and whose it is.
const LOGS: [(&str, &str); 5] = [
    ("_delta_log", "a Delta"),
    (".hoodie", "a Hudi"),
    ("_spark_metadata", "a Spark stream's"),
    ("schema/schema-0", "a Paimon"),
    ("_versions", "a Lance"),
];

/// Fails if the file lies in such a table, as it was named or behind any links.
pub fn refuse_lake_table(file: &Path) -> Result<()> {
    let Ok(real) = file.canonicalize() else { return Ok(()) };
    let named = std::path::absolute(file)?.parent().and_then(|it| it.canonicalize().ok());
    for folder in real.ancestors().skip(1).chain(named.iter().flat_map(|it| it.ancestors())) {
        let mut logs = LOGS.iter().filter(|(name, _)| folder.join(name).exists()).map(|it| it.1);
        if let Some(kind) = logs.next().or(is_iceberg(folder).then_some("an Iceberg")) {
            bail!(
                "it lies in {kind} table, {}, whose files may hold rows that have been deleted or \
                 replaced; have the table's own tools write its rows to another folder, and load that",
                folder.display()
            );
        }
    }
    Ok(())
}

fn is_iceberg(folder: &Path) -> bool {
    let mut files = folder.join("metadata").read_dir().into_iter().flatten().flatten();
    files.any(|it| it.file_name().to_string_lossy().contains(".metadata.json"))
}
