//! The files that a command names: by themselves, as a folder, or in a bucket.
//!
//! A folder and a bucket become one list of paths, in the order of their parts, before any rule looks at them.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::BufRead;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::bucket::{self, Object};
use super::commits::refuse_uncommitted;
use super::folders::whole_path;
use super::lake::refuse_lake_tables;
use crate::rows::text_of;

/// Even gzipped, a file with nothing in it is no longer than this.
const EMPTY_BYTES: u64 = 256;
/// Files are of about one size if they differ by less than this factor.
const SIZE_STEP: u64 = 16;
/// Where Spark and Hadoop keep the parts that they are still writing.
const UNFINISHED: &str = "_temporary";

/// One file.
#[derive(Clone, Default)]
pub struct Source {
    /// Its path, or its URL.
    pub path: PathBuf,
    /// Its size, unless it is a pipe.
    pub bytes: u64,
    /// If it was found in a folder, the place of that among those named. A folder's files have no order.
    pub folder: Option<usize>,
    /// When it was last written, unless it is a pipe.
    written_at: Option<SystemTime>,
    object: Option<Object>,
}

impl Source {
    pub fn file(path: &Path) -> Self {
        let metadata = path.metadata().ok();
        Self {
            path: path.into(),
            bytes: metadata.as_ref().map_or(0, Metadata::len),
            written_at: metadata.filter(Metadata::is_file).and_then(|it| it.modified().ok()),
            ..Self::default()
        }
    }

    /// A hash of where and when it was written. It tells the very file that was loaded from another with its rows.
    pub fn writing(&self) -> Result<u32> {
        let time = self.written_at.unwrap_or_else(SystemTime::now).duration_since(UNIX_EPOCH);
        let seed = time.unwrap_or_default().as_nanos() as u64;
        Ok(xxh3_64_with_seed(whole_path(&self.path)?.as_os_str().as_encoded_bytes(), seed) as u32)
    }

    /// The files with rows that these `names` stand for, and how many others are passed over.
    pub fn all(names: &[PathBuf]) -> Result<(Vec<Self>, usize)> {
        let (mut sources, mut skipped) = (Vec::new(), 0);
        for (place, name) in names.iter().enumerate() {
            let blame = || format!("nothing was sent, because of {}", name.display());
            let (mut found, is_folder) = Self::under(name).with_context(blame)?;
            found.sort_by(|one, other| one.path.cmp(&other.path));
            let paths = Vec::from_iter(found.iter().map(|it| &*it.path));
            refuse_lake_tables(&paths, name).with_context(blame)?;
            let before = sources.len();
            for source in found {
                let is_skipped = match is_folder {
                    true => source.is_aside_in(name).with_context(blame)?,
                    // A shell's `*` takes in a table's markers and its empty parts.
                    false => names.len() > 1 && source.is_named_aside().with_context(blame)?,
                };
                skipped += usize::from(is_skipped);
                sources.extend(
                    (!is_skipped).then_some(Self { folder: is_folder.then_some(place), ..source }),
                );
            }
            ensure!(
                !is_folder || sources.len() > before,
                "{}: it has no file with anything in it",
                blame()
            );
        }
        ensure!(!sources.is_empty(), "nothing was sent, because no file has anything in it");
        let open = |path: &Path| Self::under(path)?.0.pop().context("it is no file")?.open();
        refuse_uncommitted(sources.iter().map(|it| &*it.path), open).context("nothing was sent")?;
        Ok((sources, skipped))
    }

    /// What `read` makes of those at these `places`, a few at a time. Rayon would begin another whenever one waits for
    /// its own tasks.
    pub fn read_each<T: Send>(
        places: &[usize],
        read: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<(usize, T)>> {
        let (next, done) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
        let work = || {
            while let Some(&place) = places.get(next.fetch_add(1, Relaxed)) {
                let outcome = read(place).inspect_err(|_| next.store(places.len(), Relaxed));
                done.lock().insert(place, outcome.map(|it| (place, it)));
            }
        };
        let threads = rayon::current_num_threads().min(places.len());
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
        done.into_inner().into_values().collect()
    }

    /// Their places, in groups of about one size, from the smallest.
    pub fn by_size(sources: &[Self]) -> Vec<Vec<usize>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (place, source) in sources.iter().enumerate() {
            groups.entry(source.bytes.checked_ilog(SIZE_STEP)).or_default().push(place);
        }
        groups.into_values().collect()
    }

    /// In no order. Also says whether `name` is a folder.
    fn under(name: &Path) -> Result<(Vec<Self>, bool)> {
        if let Some(url) = bucket::url_of(name) {
            let (objects, is_folder) = bucket::list(url)?;
            let source = |it: Object| Self {
                path: it.url().into(),
                bytes: it.bytes(),
                folder: None,
                written_at: Some(it.written_at()),
                object: Some(it),
            };
            return Ok((objects.into_iter().map(source).collect(), is_folder));
        }
        if !name.is_dir() {
            let path = if name.as_os_str() == "-" { "/dev/stdin".as_ref() } else { name };
            return Ok((vec![Self::file(path)], false));
        }
        let mut files = Vec::new();
        for entry in WalkDir::new(name).follow_links(true) {
            let entry = entry?;
            ensure!(entry.file_name() != UNFINISHED, unfinished());
            files.extend(entry.file_type().is_file().then(|| Self::file(entry.path())));
        }
        Ok((files, true))
    }

    /// By Hadoop's custom, what begins with `_` or a dot is no part of a table, unless it is a partition.
    fn is_aside_in(&self, folder: &Path) -> Result<bool> {
        let below = self.path.strip_prefix(folder).unwrap_or(&self.path);
        let names = Vec::from_iter(below.iter().map(|it| it.to_string_lossy()));
        ensure!(names.iter().all(|it| it != UNFINISHED), unfinished());
        let is_hidden =
            names.iter().any(|it| it.starts_with('.') || it.starts_with('_') && !it.contains('='));
        Ok(is_hidden || self.is_empty()?)
    }

    fn is_named_aside(&self) -> Result<bool> {
        let name = self.path.file_name().unwrap_or_default().to_string_lossy();
        Ok(name.starts_with('_') && !name.contains('.')
            || name.starts_with("part-") && self.is_empty()?)
    }

    fn is_empty(&self) -> Result<bool> {
        Ok(match self.bytes {
            _ if self.object.is_none() && !self.path.is_file() => false,
            0 => true,
            1..=EMPTY_BYTES => text_of(self.open()?)?.fill_buf().is_ok_and(|it| it.is_empty()),
            _ => false,
        })
    }

    /// An object is first copied to a temporary file, which goes when it is closed.
    pub fn open(&self) -> Result<File> {
        match &self.object {
            Some(object) => object.download(),
            None => Ok(File::open(&self.path)?),
        }
    }
}

fn unfinished() -> String {
    format!(
        "it has a folder `{UNFINISHED}`, so its writer has not finished; wait for that, or write it again"
    )
}
