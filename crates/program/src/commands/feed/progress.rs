//! What the ledger's bookmarks say of a workload: how it is cut into batches, and how far each part
//! has come. A cluster is fed one workload in its life, since a workload begins at epoch 0.

use std::fmt::{self, Display};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater::client::{Bookmark, Client};
use tidewater_workload::Part;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::source::Piece;

/// With `@links`, a token for that input may set it.
const LAYOUT: &str = "workload-layout@links";
/// With its index and `@links`, the name of a part's bookmark.
const PART: &str = "workload-part-";

/// Everything but the rows that decides which id each row is sent under.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Layout {
    pub parts: u64,
    /// In each part.
    pub producers: usize,
    /// The [pace's](super::Pace::batches), or 0.
    pub batches: u32,
}

/// How much of a part's input has been read, and what it held.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Position {
    pub pieces: u64,
    /// How many whole epochs those make.
    pub epochs: u64,
    fingerprint: u64,
}

/// The value of a part's bookmark.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// No row beyond this has been sent.
    pub read: Position,
    /// Every batch of the epochs before this one has been acknowledged.
    pub acknowledged: u64,
    /// Whether the part's input has ended.
    pub has_ended: bool,
}

/// One part's bookmark.
pub(super) struct PartRecord {
    client: Client,
    bookmark: Bookmark,
    progress: Progress,
    part: Part,
}

/// Whether the cluster has batches from named producers, and no record of a workload. They may be
/// from an earlier release's `replay`, which kept none.
pub async fn has_unrecorded_input(client: &Client) -> Result<bool> {
    // In this order, since another part records the layout and then sends.
    Ok(client.status().await?.producer_names > 0 && client.bookmark(LAYOUT).await?.version == 0)
}

impl Layout {
    /// Makes this the workload's layout for good, or fails if that is another.
    pub async fn claim(self, client: &Client) -> Result<()> {
        let value = serde_json::to_string(&self)?;
        match client.set_bookmark(&Bookmark { name: LAYOUT.into(), version: 1, value }).await {
            Err(error) if error.code() == Some("conflict") => self.check(client).await,
            outcome => outcome.context("cannot record how the workload is cut into batches"),
        }
    }

    /// Fails if the workload has another layout.
    pub async fn check(self, client: &Client) -> Result<()> {
        let recorded = client.bookmark(LAYOUT).await?.json()?.unwrap_or(self);
        ensure!(
            recorded == self,
            "this cluster's workload was begun with {recorded}, not {self}; use the first flags, \
             since others would apply its rows twice, or use a new cluster"
        );
        Ok(())
    }
}

impl Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "`--part I/{} --producers {}` and ", self.parts, self.producers)?;
        match self.batches {
            0 => write!(formatter, "each epoch sent at once"),
            batches => write!(formatter, "`--epoch-every`, in {batches} batches"),
        }
    }
}

impl Position {
    pub fn advance(&mut self, piece: &Piece) {
        self.pieces += 1;
        self.epochs += u64::from(piece.ends_epoch);
        self.fingerprint = xxh3_64_with_seed(&piece.hash.to_le_bytes(), self.fingerprint);
    }
}

impl PartRecord {
    pub async fn read(client: Client, part: Part) -> Result<Self> {
        let bookmark = client.bookmark(&format!("{PART}{}@links", part.index())).await?;
        Ok(Self { client, progress: bookmark.json()?.unwrap_or_default(), bookmark, part })
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// Says whether the part has more epochs to fill. It could never finish if `load` closed one.
    pub async fn set_unfinished(&self, is_unfinished: bool) -> Result<()> {
        let (index, count) = (self.part.index(), self.part.count());
        let mark = self.client.bookmark(&format!("{}{index}@links", Bookmark::REPLAYING)).await?;
        let value =
            if is_unfinished { format!("replay --part {index}/{count}") } else { String::new() };
        if mark.value != value {
            let written = self.client.set_bookmark(&mark.next(value)).await;
            written.context("cannot record whether the workload is finished")?;
        }
        Ok(())
    }

    pub async fn write(&mut self, progress: Progress) -> Result<()> {
        if progress != self.progress {
            let next = self.bookmark.next(serde_json::to_string(&progress)?);
            let written = self.client.set_bookmark(&next).await;
            ensure!(
                !written.as_ref().is_err_and(|error| error.code() == Some("conflict")),
                "another process is feeding this part of the workload; run only one at a time"
            );
            written.context("cannot record how far the workload has come")?;
            (self.bookmark, self.progress) = (next, progress);
        }
        Ok(())
    }
}

impl Progress {
    /// That of every part which has begun.
    pub async fn of_all_parts(client: &Client) -> Result<Vec<Self>> {
        let bookmarks = client.bookmarks(PART).await.context("cannot follow the other parts")?;
        // A token for any other input may set a name that only begins like theirs.
        let parts = bookmarks.iter().filter(|it| it.name.ends_with("@links"));
        parts.map(|it| Ok(it.json()?.unwrap_or_default())).collect()
    }
}
