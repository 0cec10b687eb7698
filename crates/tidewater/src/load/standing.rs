//! Whether the settings of a command's files stand, once it has run.
//!
//! A file is applied only once, so loading yesterday's limits again sends nothing. That is right after a
//! failure, and wrong if today's have replaced them. Only the job can tell which, so it is asked.

use std::io::{BufReader, Seek};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;

use super::checked::CheckedFile;
use super::closer::announcement_from;
use super::columns::Columns;
use super::settings::{Setting, Settings};
use crate::client::{Announcement, Client, Format};
use crate::rows::{CsvReader, Wanted};

/// For a skipped file that may be needed again. A tag on the whole command would apply every old file twice.
pub(super) const ADVICE: &str = "any new files are loaded; if you are only going through this one again, nothing is \
    missing, and `--skip-loaded` passes over it; only if all its rows are meant anew, load it by itself with a new `--tag`";

/// For each key, its last row in the files so far.
#[derive(Default)]
pub struct Standing<'a>(HashMap<u128, Last<'a>>);

struct Last<'a> {
    row: u128,
    /// Its file, if an earlier command applied that.
    skipped: Option<&'a CheckedFile>,
}

impl<'a> Standing<'a> {
    /// Whether the file gives some key another value than an earlier file did.
    pub fn is_overruled_by(&self, file: &CheckedFile) -> bool {
        file.settings.iter().any(|it| self.0.get(&it.key).is_some_and(|last| last.row != it.row))
    }

    /// Fails if two files of one folder give a key two values. Neither comes after the other.
    pub fn refuse_unordered(files: &'a [Arc<CheckedFile>]) -> Result<()> {
        for folder in files.chunk_by(|one, other| {
            one.source.folder.is_some() && one.source.folder == other.source.folder
        }) {
            let mut standing = Self::default();
            for file in folder {
                ensure!(
                    !standing.is_overruled_by(file),
                    "nothing was sent, because {} gives a key another value than another file of its folder \
                     does; name the files in their order, or export only each key's last row",
                    file.path.display()
                );
                standing.add(file, false);
            }
        }
        Ok(())
    }

    pub fn add(&mut self, file: &'a CheckedFile, was_skipped: bool) {
        let skipped = was_skipped.then_some(file);
        self.0.extend(file.settings.iter().map(|it| (it.key, Last { row: it.row, skipped })));
    }

    /// Fails unless the job still has what the skipped files set. It reads the output of the input's name.
    pub async fn confirm(mut self, client: &Client, columns: &Columns) -> Result<()> {
        self.0.retain(|_, it| it.skipped.is_some());
        let Some(any) = self.0.values().find_map(|it| it.skipped) else { return Ok(()) };
        let mut held = HashMap::default();
        let read = read(client, columns, |it| {
            held.extend(self.0.contains_key(&it.key).then_some((it.key, it.row)));
        });
        read.await.with_context(|| {
            let path = any.path.display();
            format!(
                "{path} was loaded before, and its values may have been changed since; {ADVICE}"
            )
        })?;
        // A key that the job does not list has no value.
        self.0.retain(|key, last| held.get(key).unwrap_or(key) != &last.row);
        let first = self.0.values().filter_map(|it| it.skipped).map(|it| &it.path).min();
        let changed = self.0.values().filter(|it| it.skipped.map(|it| &it.path) == first).count();
        ensure!(
            first.is_none(),
            "{} was loaded before, so it was not applied, but {changed} of its values have been changed \
             since; {ADVICE}",
            first.unwrap_or(&any.path).display()
        );
        Ok(())
    }
}

/// The last epoch that closes without this command's help.
pub(super) async fn last_epoch(client: &Client) -> Result<Announcement> {
    let status = client.status().await?;
    let is_manual = status.epoch_every_ms.is_none();
    announcement_from(client, status.open_epoch.saturating_sub(is_manual.into())).await
}

/// Shows `each` setting that the job holds as of that epoch.
async fn read(client: &Client, columns: &Columns, mut each: impl FnMut(Setting)) -> Result<()> {
    last_epoch(client).await?;
    let export = client.export(&columns.input_name, None, Format::Csv, tempfile::tempfile);
    let mut file = export.await?.output;
    file.rewind()?;
    let (input, mut record) = (&columns.input, Vec::new());
    let mut reader = CsvReader::new(BufReader::new(file), &Wanted::named(input.columns()), None)?;
    while reader.advance()? {
        let setting = reader.take(|row| {
            let values = Vec::from_iter((0..input.columns().len()).map(|it| row.value(it)));
            record.clear();
            input.encode(&values, &mut record)?;
            Settings::row(input, &values, &record)
        });
        setting?.into_iter().for_each(&mut each);
    }
    Ok(())
}
