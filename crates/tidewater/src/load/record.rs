//! What the ledger's bookmarks say of a load.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::bookmarks::{overwrite, replace};
use super::checked::CheckedFile;
use super::events::Events;
use super::folders::whole_path;
use super::opening::Opening;
use super::sketch::Sketch;
use crate::client::{Bookmark, Client};

/// While any bookmark's name begins with this, announcements say `loading`.
const MARK: &str = "loading-";
const RECORD: &str = "load-";
const SKETCH: &str = "load-rows-";
const EVENTS: &str = "load-each-";
const FORGOTTEN: &str = "load-forgotten";
const WITHDRAWN: &str =
    "another run of this load gave way to one that may have the same rows; run it again";
/// How much of a path's end a mark keeps.
const PATH_BYTES: usize = 200;
/// The bookmarks of so many files are read or written side by side, since each takes round trips and a sync.
pub const FILES_AT_ONCE: usize = 32;

/// Says that a file's load has begun, and has not ended.
#[derive(Clone, PartialEq)]
pub struct Mark {
    pub key: String,
    /// The end of the file's path.
    pub path: String,
}

/// How a file begins, and how far it has come. The second only saves work: the batches' ids alone keep a row from being applied twice.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub opening: Opening,
    /// Those of the [file](CheckedFile::contents) that the rows came from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub contents: Option<u32>,
    /// Likewise its [folders](CheckedFile::folders).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub folders: Option<(u16, u32)>,
    /// Likewise its [writing](super::Source::writing). Release 0.6 kept none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writing: Option<u32>,
    pub rows: u64,
    /// The cluster that gave the acknowledgements.
    cluster: String,
    /// Every batch before this one has been acknowledged.
    pub batches: u64,
    /// None of those is in a later epoch than this.
    pub epoch: u64,
    /// Whether its load has yet to rule out a rival that began at the same moment. Only such a record is withdrawn.
    #[serde(default, rename = "new", skip_serializing_if = "std::ops::Not::not")]
    pub is_tentative: bool,
    /// If the file starts again after a salvage, the last epoch that its batches had before.
    #[serde(skip)]
    pub old_epoch: Option<u64>,
    /// Whether a missing batch would give wrong results in a later epoch than that. The old cluster's record
    /// then stays until the file is whole, so that every attempt knows this.
    #[serde(skip)]
    pub is_ordered: bool,
    /// Whether this cluster was restored or salvaged from the one that took the file.
    #[serde(skip)]
    pub is_of_ancestor: bool,
}

/// What the cluster keeps of the files whose loads into one input have begun, by their keys.
#[derive(Default)]
pub struct Earlier {
    pub records: BTreeMap<String, Record>,
    /// A file that an earlier release loaded has none.
    pub sketches: BTreeMap<String, Sketch>,
    /// Those of the files that have [events](CheckedFile::events).
    pub events: BTreeMap<String, Events>,
    /// Whether any has been forgotten, to make room.
    pub has_forgotten: bool,
    /// How many bookmarks those of all inputs take.
    pub bookmarks: usize,
}

impl Mark {
    pub fn new(key: &str, path: &std::path::Path) -> Result<Self> {
        let path = whole_path(path)?.display().to_string();
        let start = path.ceil_char_boundary(path.len().saturating_sub(PATH_BYTES));
        Ok(Self { key: key.into(), path: path[start..].into() })
    }

    pub async fn all(client: &Client) -> Result<Vec<Self>> {
        let mark = |it: Bookmark| Self { key: it.name[MARK.len()..].into(), path: it.value };
        Ok(client.bookmarks(MARK).await?.into_iter().map(mark).collect())
    }

    pub fn is_of(&self, input: &str) -> bool {
        self.key.rsplit_once('@').is_some_and(|it| it.1 == input)
    }

    /// Whether it is no load's, but that of a Kafka connector which is moving to keyed rows.
    pub fn is_move(&self) -> bool {
        self.key.starts_with("kafka-") && self.path.ends_with("moving to keys")
    }

    pub async fn set(&self, client: &Client) -> Result<()> {
        overwrite(client, &format!("{MARK}{}", self.key), &self.path).await
    }

    pub async fn clear(&self, client: &Client) -> Result<()> {
        overwrite(client, &format!("{MARK}{}", self.key), "").await
    }

    pub async fn clear_all(client: &Client, marks: &[Self]) -> Result<()> {
        let clearings = Vec::from_iter(marks.iter().map(|it| it.clear(client)));
        stream::iter(clearings).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }
}

impl Record {
    /// A file starts again if another cluster acknowledged its batches, and this one may lack any.
    pub async fn read(client: &Client, file: &CheckedFile) -> Result<Self> {
        let record = client.bookmark(&format!("{RECORD}{}", file.key)).await?.json::<Self>()?;
        let (opening, cluster) =
            (file.opening.clone(), client.cluster().unwrap_or_default().to_owned());
        if let Some((key, batches)) = file.former.as_ref().filter(|_| record.is_none())
            && let Some(whole) = client.bookmark(&format!("{RECORD}{key}")).await?.json::<Self>()?
            && whole.batches == *batches
            && (whole.cluster == cluster || whole.is_inherited(client).await?)
        {
            return Ok(Self {
                opening,
                is_of_ancestor: whole.cluster != cluster,
                cluster,
                rows: file.rows,
                batches: file.batches(),
                ..whole
            });
        }
        let (mut old_epoch, mut is_ordered) = (None, false);
        if let Some(record) = record {
            if record.cluster == cluster || record.is_inherited(client).await? {
                return Ok(Self { is_of_ancestor: record.cluster != cluster, cluster, ..record });
            }
            let name = format!("{}{}-ordered", tidewater_server::ANCESTOR_BOOKMARK, record.cluster);
            old_epoch = Some(record.epoch);
            is_ordered =
                record.batches == file.batches() && client.bookmark(&name).await?.version > 0;
        }
        Ok(Self {
            opening,
            contents: file.contents,
            folders: file.folders,
            writing: Some(file.source.writing()?),
            rows: file.rows,
            cluster,
            batches: 0,
            epoch: 0,
            is_tentative: false,
            old_epoch,
            is_ordered,
            is_of_ancestor: false,
        })
    }

    async fn is_inherited(&self, client: &Client) -> Result<bool> {
        let name = format!("{}{}", tidewater_server::ANCESTOR_BOOKMARK, self.cluster);
        Ok(client.bookmark(&name).await?.json::<u64>()?.is_some_and(|end| self.epoch < end))
    }

    /// Release 0.6 did not record which files it read. From now on, these count as those.
    pub async fn adopt_all(
        client: &Client,
        files: impl Iterator<Item = &CheckedFile>,
    ) -> Result<()> {
        let writes = Vec::from_iter(files.map(|it| Self::adopt(client, it)));
        stream::iter(writes).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    async fn adopt(client: &Client, file: &CheckedFile) -> Result<()> {
        let found = client.bookmark(&format!("{RECORD}{}", file.key)).await?;
        if let Some(record) = found.json::<Self>()?.filter(|it| it.writing.is_none()) {
            let record = Self { writing: Some(file.source.writing()?), ..record };
            replace(client, found, serde_json::to_string(&record)?).await?;
        }
        Ok(())
    }

    pub async fn write(&self, client: &Client, key: &str) -> Result<()> {
        overwrite(client, &format!("{RECORD}{key}"), &serde_json::to_string(self)?).await
    }
}

/// A file's record as it was found. It can be changed only if nobody else has changed it since.
pub struct Tentative(Bookmark, Record);

impl Tentative {
    /// `None` if another run has confirmed the file. An error begins by saying what was `sent`.
    pub async fn read(client: &Client, key: &str, sent: &str) -> Result<Option<Self>> {
        let bookmark = client.bookmark(&format!("{RECORD}{key}")).await?;
        let record =
            bookmark.json::<Record>()?.with_context(|| format!("{sent}, because {WITHDRAWN}"))?;
        Ok(record.is_tentative.then_some(Self(bookmark, record)))
    }

    pub async fn confirm(self, client: &Client, sent: &str) -> Result<()> {
        let Self(found, record) = self;
        let (name, record) = (found.name.clone(), Record { is_tentative: false, ..record });
        if !replace(client, found, serde_json::to_string(&record)?).await? {
            let now = client.bookmark(&name).await?.json::<Record>()?;
            ensure!(now.is_some_and(|it| !it.is_tentative), "{sent}, because {WITHDRAWN}");
        }
        Ok(())
    }

    /// Returns false if another run has changed it. The samples stay, since one may be about to record it again.
    pub async fn withdraw(self, client: &Client) -> Result<bool> {
        replace(client, self.0, String::new()).await
    }
}

impl Earlier {
    pub const BOOKMARKS_PER_FILE: usize = 2;

    pub async fn read(client: &Client, input: &str) -> Result<Self> {
        let bookmarks = client.bookmarks(RECORD).await?;
        let mut earlier = Self { bookmarks: bookmarks.len(), ..Self::default() };
        for bookmark in bookmarks.iter().filter(|it| is_of_input(&it.name, input)) {
            if bookmark.name.starts_with(FORGOTTEN) {
                earlier.has_forgotten = true;
            } else if let Some(key) = bookmark.name.strip_prefix(SKETCH) {
                earlier.sketches.extend(Sketch::parse(&bookmark.value).map(|it| (key.into(), it)));
            } else if let Some(key) = bookmark.name.strip_prefix(EVENTS) {
                earlier.events.extend(Events::parse(&bookmark.value).map(|it| (key.into(), it)));
            } else if let Ok(Some(record)) = bookmark.json() {
                earlier.records.insert(bookmark.name[RECORD.len()..].into(), record);
            }
        }
        Ok(earlier)
    }

    pub fn sampled_rows(&self) -> foldhash::HashSet<u64> {
        self.sketches.values().flat_map(Sketch::hashes).collect()
    }

    /// Adds a file, before any of its rows is sent.
    pub async fn remember(client: &Client, file: &CheckedFile, record: &Record) -> Result<()> {
        if record.is_tentative {
            let found = client.bookmark(&format!("{RECORD}{}", file.key)).await?;
            if found.value.is_empty() {
                replace(client, found, serde_json::to_string(record)?).await?;
            }
        } else if !record.is_ordered {
            record.write(client, &file.key).await?;
        }
        if let Some(events) = &file.events {
            overwrite(client, &format!("{EVENTS}{}", file.key), &events.to_text()).await?;
        }
        match file.sketch.to_text() {
            text if text.is_empty() => Ok(()),
            text => overwrite(client, &format!("{SKETCH}{}", file.key), &text).await,
        }
    }

    /// Says that the file of this `key` has been forgotten, so that any later one of its input may be an edited copy.
    pub async fn note_forgetting(client: &Client, key: &str) -> Result<()> {
        let input = key.find('@').map_or("", |at| &key[at..]);
        let found = client.bookmark(&format!("{FORGOTTEN}{input}")).await?;
        if found.value.is_empty() {
            replace(client, found, "some".into()).await?;
        }
        Ok(())
    }

    /// The file's rows still cannot be applied twice.
    pub async fn forget(client: &Client, key: &str) -> Result<()> {
        let events = format!("{EVENTS}{key}");
        if !client.bookmark(&events).await?.value.is_empty() {
            overwrite(client, &events, "").await?;
        }
        overwrite(client, &format!("{SKETCH}{key}"), "").await?;
        overwrite(client, &format!("{RECORD}{key}"), "").await
    }
}

/// A name's end decides which tokens may set it, so a load heeds none of another input.
fn is_of_input(name: &str, input: &str) -> bool {
    name.rsplit_once('@').is_none_or(|it| it.1 == input)
}
