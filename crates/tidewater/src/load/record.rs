//! What the ledger's bookmarks say of a load.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::checked::CheckedFile;
use super::opening::Opening;
use crate::client::{Bookmark, Client};

/// While any bookmark's name begins with this, announcements say `loading`.
const MARK: &str = "loading-";
const RECORD: &str = "load-";
/// How much of a path's end a mark keeps.
const PATH_BYTES: usize = 200;

/// Says that a file's load has begun, and has not ended.
#[derive(PartialEq)]
pub struct Mark {
    pub key: String,
    /// The end of the file's path.
    pub path: String,
}

/// How a file begins, and how far it has come. The second only saves work: the batches' ids alone keep a row from being applied twice.
#[derive(Serialize, Deserialize)]
pub struct Record {
    opening: Opening,
    pub rows: u64,
    /// The cluster that gave the acknowledgements.
    cluster: String,
    /// Every batch before this one has been acknowledged.
    pub batches: u64,
    /// None of those is in a later epoch than this.
    pub epoch: u64,
}

impl Mark {
    pub fn new(key: &str, path: &std::path::Path) -> Result<Self> {
        let path = std::path::absolute(path)?.display().to_string();
        let start = path.ceil_char_boundary(path.len().saturating_sub(PATH_BYTES));
        Ok(Self { key: key.into(), path: path[start..].into() })
    }

    pub async fn all(client: &Client) -> Result<Vec<Self>> {
        let mark = |it: Bookmark| Self { key: it.name[MARK.len()..].into(), path: it.value };
        Ok(client.bookmarks(MARK).await?.into_iter().map(mark).collect())
    }

    pub async fn set(&self, client: &Client) -> Result<()> {
        overwrite(client, &format!("{MARK}{}", self.key), &self.path).await
    }

    pub async fn clear(&self, client: &Client) -> Result<()> {
        overwrite(client, &format!("{MARK}{}", self.key), "").await
    }
}

impl Record {
    /// A cluster that was salvaged has a new id, and may lack any batch, so there a file starts again.
    pub async fn read(client: &Client, file: &CheckedFile) -> Result<Self> {
        let record = client.bookmark(&format!("{RECORD}{}", file.key)).await?.json::<Self>()?;
        let (opening, cluster) =
            (file.opening.clone(), client.cluster().unwrap_or_default().to_owned());
        Ok(record.filter(|it| it.cluster == cluster).unwrap_or(Self {
            opening,
            rows: file.rows,
            cluster,
            batches: 0,
            epoch: 0,
        }))
    }

    /// That of a file which begins as this one does, but is not the same.
    pub async fn of_other_version(client: &Client, file: &CheckedFile) -> Result<Option<Self>> {
        for bookmark in client.bookmarks(&format!("{RECORD}{}", file.family)).await? {
            let record = bookmark.json::<Self>()?.filter(|it| it.opening.is_like(&file.opening));
            if record.is_some() && !bookmark.name.ends_with(&file.key) {
                return Ok(record);
            }
        }
        Ok(None)
    }

    pub async fn write(&self, client: &Client, key: &str) -> Result<()> {
        overwrite(client, &format!("{RECORD}{key}"), &serde_json::to_string(self)?).await
    }
}

/// Another run of the same load may write too, and what either writes is true.
async fn overwrite(client: &Client, name: &str, value: &str) -> Result<()> {
    loop {
        match client.set_bookmark(&client.bookmark(name).await?.next(value.into())).await {
            Err(error) if error.code() == Some("conflict") => {}
            outcome => return outcome.context("cannot record the load's progress"),
        }
    }
}
