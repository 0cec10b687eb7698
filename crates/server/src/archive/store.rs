//! Files in a folder or a bucket, each of which is read back exactly as it was written, or not at all.
//!
//! A file is `TWBACKUP`, its format, its contents, and a checksum of those and of its name. No error from
//! here holds a credential, since errors are logged and put in the ledger.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

use crate::config::StoreUrl;
use crate::durable::private;
use crate::s3::{bucket, without_reply};
use crate::threads::on_spare_thread;
use crate::timings::STORE_TIMEOUT;

const MAGIC: &[u8; 8] = b"TWBACKUP";
/// Covers this framing, and the names and contents in `layout`. See `docs/formats.md`.
const BACKUP_FORMAT: u32 = 1;
const HEADER_BYTES: usize = MAGIC.len() + size_of::<u32>();
const CHECKSUM_BYTES: usize = 16;
const LOOKS_AT_ONCE: usize = 16;

/// The store has answered, and does not hold what it should. To ask again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Unsound(pub(super) String);

#[derive(Clone)]
pub(super) struct Store {
    url: StoreUrl,
    files: Arc<dyn ObjectStore>,
}

impl Store {
    /// Sends no request.
    pub(super) fn open(url: &str) -> Result<Store> {
        let url: StoreUrl = url.parse().map_err(anyhow::Error::msg)?;
        let whole: Box<dyn ObjectStore> = match url.folder() {
            Some(_) => Box::new(LocalFileSystem::new().with_fsync(true)),
            None => Box::new(bucket(url.bucket()).with_context(|| format!("cannot use {url}"))?),
        };
        let files = Arc::new(PrefixStore::new(whole, Path::from_url_path(url.path())?));
        Ok(Store { url, files })
    }

    /// If it is a folder, makes it and an `inner` one, unless they exist, so that other users cannot read them.
    pub(super) async fn create(&self, inner: String) -> Result<()> {
        let Some(folder) = self.url.folder() else { return Ok(()) };
        let create =
            move || create_private(&folder).and_then(|()| private::create_dir(&folder.join(inner)));
        let created = self.in_time(on_spare_thread(create)).await?;
        created.flatten().with_context(|| format!("cannot create {}", self.url))
    }

    pub(super) fn url(&self) -> &StoreUrl {
        &self.url
    }

    pub(super) fn url_of(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    /// Writes a file whole or not at all.
    pub(super) async fn put(&self, name: &str, contents: Bytes) -> Result<()> {
        let header = Bytes::from([&MAGIC[..], &BACKUP_FORMAT.to_le_bytes()].concat());
        let checksum = checksum(name, &header, &contents).to_vec().into();
        let file = [header, contents, checksum].into_iter().collect();
        let outcome = self.in_time(self.files.put(&name.into(), file)).await?;
        outcome.map(drop).map_err(|error| self.failure("write", name, error))
    }

    pub(super) async fn get(&self, name: &str) -> Result<Bytes> {
        self.get_if_present(name).await?.ok_or_else(|| self.missing(name))
    }

    pub(super) async fn get_if_present(&self, name: &str) -> Result<Option<Bytes>> {
        let read = async { self.files.get(&name.into()).await?.bytes().await };
        let mut file = match self.in_time(read).await? {
            Err(Error::NotFound { .. }) => return Ok(None),
            read => read.map_err(|error| self.failure("read", name, error))?,
        };
        let url = self.url_of(name);
        let damaged = |how| Unsound(format!("{url} is damaged: {how}"));
        ensure!(file.len() >= HEADER_BYTES + CHECKSUM_BYTES, damaged("it is cut short"));
        let header = file.split_to(HEADER_BYTES);
        let stored = file.split_off(file.len() - CHECKSUM_BYTES);
        ensure!(*stored == checksum(name, &header, &file), damaged("its checksum is wrong"));
        let format = u32::from_le_bytes(*header.last_chunk().expect("it ends with the format"));
        ensure!(format == BACKUP_FORMAT, "{url} has format {format}; run the build that wrote it");
        Ok(Some(file))
    }

    /// Whether a file exists, and reads as it was written.
    pub(super) async fn has_whole(&self, name: &str) -> Result<bool> {
        match self.get_if_present(name).await {
            Err(error) if error.is::<Unsound>() => Ok(false),
            read => read.map(|it| it.is_some()),
        }
    }

    /// The last part of its URL.
    pub(super) fn folder_name(&self) -> String {
        self.url.to_string().rsplit('/').next().unwrap_or_default().to_owned()
    }

    /// The length of a file's contents, if it exists.
    pub(super) async fn len_of(&self, name: &str) -> Result<Option<u64>> {
        match self.in_time(self.files.head(&name.into())).await? {
            Ok(file) => Ok(Some(contents_len(file.size))),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.failure("look for", name, error)),
        }
    }

    /// One of these files that does not exist, unless all do.
    pub(super) async fn any_absent(&self, names: Vec<String>) -> Result<Option<String>> {
        let look = |name: String| async move { self.len_of(&name).await.map(|it| (name, it)) };
        let looks = stream::iter(names).map(look).buffer_unordered(LOOKS_AT_ONCE);
        let found: Vec<_> = looks.try_collect().await?;
        Ok(found.into_iter().find(|(_, len)| len.is_none()).map(|(name, _)| name))
    }

    /// The names of the files below `folder` that come `after` that name, in no order.
    pub(super) fn list(&self, folder: &str, after: &str) -> BoxStream<'_, Result<String>> {
        let files = match after {
            "" => self.files.list(Some(&folder.into())),
            after => self.files.list_with_offset(Some(&folder.into()), &after.into()),
        };
        let (names, folder) = (files.map_ok(|file| file.location.into()), folder.to_owned());
        let names = names.map_err(move |error| self.failure("list", &folder, error)).boxed();
        stream::try_unfold(names, move |mut names| async move {
            Ok(self.in_time(names.try_next()).await??.map(|name| (name, names)))
        })
        .boxed()
    }

    /// The names of the folders at the top.
    pub(super) async fn folders(&self) -> Result<Vec<String>> {
        let found = self.in_time(self.files.list_with_delimiter(None)).await?;
        let found = found.map_err(|error| self.failure("list", "", error))?;
        Ok(found.common_prefixes.into_iter().map(String::from).collect())
    }

    pub(super) async fn delete(&self, names: Vec<String>) -> Result<()> {
        let paths = stream::iter(names).map(|name| Ok(name.into())).boxed();
        let mut outcomes = self.files.delete_stream(paths);
        while let Some(outcome) = self.in_time(outcomes.next()).await? {
            match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure("delete from", "", error)),
            }
        }
        Ok(())
    }

    pub(super) fn missing(&self, name: &str) -> anyhow::Error {
        Unsound(format!("{} is missing", self.url_of(name))).into()
    }

    /// The same, for a file that a node has reported as written.
    pub(super) fn vanished(&self, name: &str) -> anyhow::Error {
        let advice =
            self.url.folder().map_or("", |_| "; every node must see the same folder there");
        Unsound(format!("{} was written, and is not there{advice}", self.url_of(name))).into()
    }

    /// The library has no timeout for a folder, and a mount can hang.
    async fn in_time<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        timeout(STORE_TIMEOUT, request).await.map_err(|_| anyhow!("{} does not answer", self.url))
    }

    fn failure(&self, verb: &str, name: &str, error: Error) -> anyhow::Error {
        let error = anyhow::Error::from(error);
        let (mut why, cause) = (error.to_string(), error.root_cause().to_string());
        if !why.contains(&cause) {
            why = format!("{why}: {cause}");
        }
        anyhow!("cannot {verb} {}: {}", self.url_of(name), without_reply(&why))
    }
}

fn create_private(folder: &std::path::Path) -> io::Result<()> {
    if !folder.is_dir() {
        DirBuilder::new().recursive(true).mode(0o700).create(folder.with_file_name(""))?;
        private::create_dir(folder)?;
        // Those above may be new too, or closed to this user.
        folder.ancestors().for_each(|it| _ = File::open(it).and_then(|it| it.sync_all()));
    }
    Ok(())
}

fn contents_len(file_len: u64) -> u64 {
    file_len.saturating_sub((HEADER_BYTES + CHECKSUM_BYTES) as u64)
}

fn checksum(name: &str, header: &[u8], contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = Xxh3::new();
    [name.as_bytes(), header, contents].iter().for_each(|part| hasher.update(part));
    hasher.digest128().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_keeps_the_code_of_a_reply_and_nothing_else_of_it() {
        let error = "403 Forbidden: <?xml?>\n<Error><Code>Denied</Code><Token-0>secret</Token-0>";
        assert_eq!(without_reply(error), "403 Forbidden: Denied");
    }
}
