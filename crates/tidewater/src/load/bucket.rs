//! Files in S3, with the credentials that backups use.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::File;
use std::io::{Seek, Write};
use std::sync::{Arc, LazyLock};

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tidewater_server::s3;
use tokio::runtime::{Builder, Runtime};

const SCHEME: &str = "s3://";
/// An object is fetched in pieces, so that no request is long, and several connections share the work.
const PIECE_BYTES: u64 = 4 << 20;
const PIECES_AT_ONCE: usize = 4;

#[derive(Clone)]
pub struct Object {
    store: Arc<dyn ObjectStore>,
    bucket: Arc<str>,
    listed: ObjectMeta,
}

/// The object that `url` names, or else those below it. Also says whether it is a folder.
pub fn list(url: &str) -> Result<(Vec<Object>, bool)> {
    let (bucket, store, key) = open(url)?;
    let path = Path::parse(key)?;
    let (found, is_folder) = wait(async {
        if !key.is_empty() && !key.ends_with('/') {
            match store.head(&path).await {
                Err(Error::NotFound { .. }) => {}
                head => return Ok((vec![head?], false)),
            }
        }
        Ok((store.list(Some(&path)).try_collect().await?, true))
    })?;
    ensure!(!found.is_empty(), "there is no such file or folder, and `*` stands only for itself");
    let object = |listed| Object { store: store.clone(), bucket: bucket.clone(), listed };
    Ok((found.into_iter().map(object).collect(), is_folder))
}

/// The names of the files and folders right in a folder. Whoever may read only another folder is shown none.
pub fn names_in(url: &str) -> Result<Vec<String>> {
    let (_, store, key) = open(url)?;
    let folder = Path::parse(key)?;
    let paths = wait(async {
        match store.list_with_delimiter(Some(&folder)).await {
            Err(Error::PermissionDenied { .. }) => Ok(Vec::new()),
            listed => listed.map(|ListResult { objects, common_prefixes, .. }| {
                objects.into_iter().map(|it| it.location).chain(common_prefixes).collect()
            }),
        }
    })?;
    // Hadoop keeps an object of the folder's own name.
    Ok(paths
        .iter()
        .filter(|it| **it != folder)
        .filter_map(|it| Some(it.filename()?.into()))
        .collect())
}

/// The bucket's name, its store, and the rest of the `url`.
fn open(url: &str) -> Result<(Arc<str>, Arc<dyn ObjectStore>, &str)> {
    static STORES: Mutex<BTreeMap<String, Arc<dyn ObjectStore>>> = Mutex::new(BTreeMap::new());
    let rest = &url[SCHEME.len()..];
    let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
    ensure!(!bucket.is_empty(), "write it as s3://BUCKET/FOLDER/ or s3://BUCKET/FILE");
    ensure!(
        s3::has_credentials(),
        "there are no credentials for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or see \
         docs/backups.md for the other ways"
    );
    let store = match STORES.lock().entry(bucket.into()) {
        Entry::Occupied(it) => it.get().clone(),
        Entry::Vacant(it) => it.insert(Arc::new(s3::bucket(bucket)?)).clone(),
    };
    Ok((bucket.into(), store, key))
}

/// The path as a URL, if it is one in a bucket.
pub fn url_of(path: &std::path::Path) -> Option<&str> {
    path.to_str().filter(|it| it.starts_with(SCHEME))
}

impl Object {
    pub fn url(&self) -> String {
        format!("{SCHEME}{}/{}", self.bucket, self.listed.location)
    }

    pub fn bytes(&self) -> u64 {
        self.listed.size
    }

    pub fn written_at(&self) -> std::time::SystemTime {
        self.listed.last_modified.into()
    }

    /// Fails if the object is no longer the one that was listed.
    pub fn download(&self) -> Result<File> {
        let ObjectMeta { location, size, e_tag, .. } = &self.listed;
        let piece = |start: u64| async move {
            let range = Some((start..(start + PIECE_BYTES).min(*size)).into());
            let options = GetOptions { range, if_match: e_tag.clone(), ..GetOptions::default() };
            self.store.get_opts(location, options).await?.bytes().await
        };
        let mut file = tempfile::tempfile()?;
        let starts = (0..*size).step_by(PIECE_BYTES as usize);
        let mut pieces = Box::pin(stream::iter(starts).map(piece).buffered(PIECES_AT_ONCE));
        while let Some(bytes) = wait(pieces.try_next())? {
            file.write_all(&bytes)?;
        }
        file.rewind()?;
        Ok(file)
    }
}

/// Connections outlive a request, so all share one runtime. The caller may itself be inside another.
fn wait<T: Send>(request: impl Future<Output = Result<T, Error>> + Send) -> Result<T> {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread().enable_all().build().expect("threads can be started")
    });
    let reply = std::thread::scope(|scope| scope.spawn(|| RUNTIME.block_on(request)).join());
    let reply = reply.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    reply.map_err(|it| anyhow!("S3 cannot be read: {}", s3::without_reply(&it.to_string())))
}
