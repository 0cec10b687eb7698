//! Writing a file that is never seen in part.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

/// Once this returns, the file has the `text` even after a loss of power.
pub fn save(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let whole = std::path::absolute(path)?;
        let folder = whole.parent().context("it is not a file")?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        anyhow::Ok(File::open(folder)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
