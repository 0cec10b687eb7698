//! The names and contents of the files in a store. Every later release must read them.
//!
//! ```text
//! CLUSTER/backups/INDEX_TAKEN_CLOSED    a backup's manifest, written after all its blobs
//! CLUSTER/latest                        the name of a recent manifest, so that its loss is noticed
//! CLUSTER/blobs/BLOB                    chunks of a checkpoint, or batches; backups share these
//! CLUSTER/history/SINCE/FIRST.log       a segment's entries, written after all its input
//! CLUSTER/history/SINCE/FIRST.N.input   the blobs of one share of that segment
//! CLUSTER/settings                      what a restored cluster inherits; it may be absent
//! CLUSTER/cluster                       its id, in case the folder is copied under another name; it may be absent
//! CLUSTER/forked                        empty, and there once the cluster has been put back in time
//! CLUSTER/seen-by-NODE/                 an empty folder that each node makes, unless the store is a bucket
//! ```
//!
//! Only `latest` and `settings` are ever written again with other contents.

use std::fmt;
use std::future::ready;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use tidewater_ledger::{BlobId, LoggedEntry, State, Timestamp};

use super::store::Store;

pub(super) const BACKUPS: &str = "backups";
pub(super) const LATEST: &str = "latest";
pub(super) const SETTINGS: &str = "settings";
pub(super) const CLUSTER: &str = "cluster";
pub(super) const FORKED: &str = "forked";
pub(super) const SEEN_BY: &str = "seen-by-";
pub(super) const BLOBS: &str = "blobs";
pub(super) const HISTORY: &str = "history";

/// The name of a manifest, which says enough to choose one without reading any. Names sort by the log,
/// since clocks may be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BackupName {
    /// The last entry of the log that it has.
    pub(super) index: u64,
    /// When it began, by the cluster's clocks.
    pub(super) taken: Timestamp,
    /// When its latest announced epoch closed, if it has one with a time.
    pub(super) closed: Option<Timestamp>,
}

impl BackupName {
    pub(super) fn of(state: &State) -> BackupName {
        let closed = state.announcements().latest().and_then(|it| state.closed_at(it.epoch));
        BackupName { index: state.applied(), taken: state.time().unwrap_or(Timestamp(0)), closed }
    }

    /// Takes only what [`fmt::Display`] writes, and so no operator's folder such as `backups/2027_01_08`.
    pub(super) fn parse(text: &str) -> Option<BackupName> {
        let name = text.strip_prefix(BACKUPS)?.strip_prefix('/')?;
        let [index, taken, closed] = Vec::from_iter(name.split('_'))[..] else { return None };
        let closed = if closed == "none" { None } else { Some(Timestamp(closed.parse().ok()?)) };
        let (index, taken) = (index.parse().ok()?, Timestamp(taken.parse().ok()?));
        Some(BackupName { index, taken, closed }).filter(|it| it.to_string() == text)
    }

    /// The one that the file `latest` names, unless that is missing.
    pub(super) async fn latest_in(store: &Store) -> Result<Option<BackupName>> {
        Ok(read_if_present::<String>(store, LATEST).await?.as_deref().and_then(BackupName::parse))
    }

    /// Those of one cluster, oldest first.
    pub(super) async fn all_in(store: &Store) -> Result<Vec<BackupName>> {
        let files: Vec<String> = store.list(BACKUPS, "").try_collect().await?;
        let mut names = Vec::from_iter(files.iter().filter_map(|it| BackupName::parse(it)));
        names.sort();
        Ok(names)
    }
}

impl fmt::Display for BackupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let closed = self.closed.map_or("none".to_owned(), |it| it.0.to_string());
        write!(formatter, "{BACKUPS}/{:020}_{}_{closed}", self.index, self.taken.0)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub(super) job: String,
    /// A snapshot of the ledger, which names its own format. It lists the checkpoint's chunks.
    pub(super) state: Bytes,
}

/// Whether a folder's `name` can be a cluster's id.
pub(super) fn is_cluster_id(name: &str) -> bool {
    name.len() == 32 && name.bytes().all(|it| it.is_ascii_hexdigit())
}

pub(super) fn blob_name(blob: BlobId) -> String {
    format!("{BLOBS}/{blob}")
}

/// A segment of the archive that began at the entry `since`.
#[derive(Clone, Copy)]
pub(super) struct SegmentName {
    pub(super) since: u64,
    pub(super) first: u64,
}

impl SegmentName {
    /// The first segment with an entry that `state` has not archived.
    pub(super) fn next_of(state: &State) -> Option<SegmentName> {
        state.backups().archive().map(|it| SegmentName { since: it.since, first: it.next })
    }

    pub(super) fn folder(self) -> String {
        format!("{HISTORY}/{:020}", self.since)
    }

    /// Sorts after the files of every earlier segment, and before its own.
    pub(super) fn stem(self) -> String {
        format!("{}/{:020}", self.folder(), self.first)
    }

    pub(super) fn log(self) -> String {
        format!("{}.log", self.stem())
    }

    /// The files of this segment and of later ones, and none that another program has left beside them.
    pub(super) fn files_from(self, store: &Store) -> impl Stream<Item = Result<String>> {
        let is_ours = move |name: &String| {
            let parts =
                name.strip_prefix(&format!("{}/", self.folder())).unwrap_or_default().split('.');
            let (first, share) = match Vec::from_iter(parts)[..] {
                [first, "log"] => (first, None),
                [first, share, "input"] => (first, Some(share)),
                _ => return false,
            };
            first.len() == 20
                && first.parse::<u64>().is_ok()
                && share.is_none_or(|it| it.parse::<u32>().is_ok())
        };
        store.list(&self.folder(), &self.stem()).try_filter(move |name| ready(is_ours(name)))
    }

    pub(super) fn input(self, share: u32) -> String {
        format!("{}.{share}.input", self.stem())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentLog {
    pub(super) entries: Vec<LoggedEntry>,
    /// The blobs in each of its input files.
    pub(super) shares: Vec<Vec<BlobId>>,
}

pub(super) type SegmentInput = Vec<(BlobId, Bytes)>;

pub(super) async fn write(store: &Store, name: &str, value: &impl BorshSerialize) -> Result<()> {
    store.put(name, borsh::to_vec(value)?.into()).await
}

pub(super) async fn read<T: BorshDeserialize>(store: &Store, name: &str) -> Result<T> {
    read_if_present(store, name).await?.ok_or_else(|| store.missing(name))
}

pub(super) async fn read_if_present<T: BorshDeserialize>(
    store: &Store,
    name: &str,
) -> Result<Option<T>> {
    let value = store.get_if_present(name).await?.map(|bytes| borsh::from_slice(&bytes));
    value.transpose().with_context(|| format!("cannot decode {}", store.url_of(name)))
}
