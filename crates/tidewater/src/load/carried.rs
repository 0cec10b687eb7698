//! The bookmarks of keyed sources, which an export of `keyed_horizons` carries to a new cluster.
//!
//! Each is a horizon of version 0, which does nothing in the job. Its source is `NAME=VALUE`.

use anyhow::{Result, ensure};

use super::bookmarks::replace;
use super::columns::Columns;
use super::era::{ERA, number_in};
use super::key_names::KEY;
use super::keyed::KEYED_LINKS;
use super::pairs::each_row;
use crate::client::Client;
use crate::rows::printable;

/// Names and values.
#[derive(Default)]
pub struct Carried(Vec<(String, String)>);

impl Carried {
    /// Takes those that one of a file's batches has.
    pub fn add(&mut self, batch: &[u8], columns: &Columns) -> Result<()> {
        let is_export = columns.input_name == KEYED_LINKS && columns.keying.is_none();
        let sign = format!("@{KEYED_LINKS}=");
        if !is_export || memchr::memmem::find(batch, sign.as_bytes()).is_none() {
            return Ok(());
        }
        each_row(batch, columns, |row| {
            if [row.field(2), row.field(3)] == [&b"0"[..], b"horizon"]
                && let Some((name, value)) = str::from_utf8(row.field(0))?.split_once(&sign)
                && name.split_once('-').is_some_and(|it| [ERA, KEY].contains(&it.0))
            {
                self.0.push((format!("{name}@{KEYED_LINKS}"), value.into()));
            }
            Ok(())
        })
    }

    /// Gives them to this cluster. An era only rises, and a key's columns must agree.
    pub async fn restore(&self, client: &Client) -> Result<()> {
        for (name, value) in &self.0 {
            loop {
                let found = client.bookmark(name).await?;
                let is_needed = match name.starts_with(ERA) {
                    true => number_in(&found)? < number_in(&found.next(value.clone()))?,
                    false => found.value.is_empty(),
                };
                ensure!(
                    is_needed || name.starts_with(ERA) || found.value == *value,
                    "nothing was sent, because a source has the key `{}` in the export, and `{}` in this cluster",
                    printable(value),
                    printable(&found.value)
                );
                if !is_needed || replace(client, found, value.clone()).await? {
                    break;
                }
            }
        }
        Ok(())
    }
}
