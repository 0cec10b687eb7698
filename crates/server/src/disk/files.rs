//! The names in a data folder, and what several parts of the disk need to know and do there.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use crate::timings::RETRY_READS_EVERY;

pub(super) const LOG: &str = "tidewater-log";
/// Within that folder.
pub(super) const LOG_FILE: &str = "log";
/// The others there: the file that is to replace it, and how the name of its [witness](super::witness) begins.
pub(super) const LOG_DRAFT: &str = "log.new";
pub(super) const WITNESS: &str = "witness-";
pub(super) const FRAGMENTS: &str = "tidewater-fragments";
/// The settings with which a node last ran there, for a salvage to inherit.
pub(crate) const SETTINGS: &str = "tidewater-settings";
/// What the last run there knew of the time.
pub(super) const CLOCK: &str = "tidewater-clock";
/// The ticket by which the folder got its vote, until a node runs there.
pub(super) const VOUCHED: &str = "tidewater-vouched";
/// A hash of the log as a salvage wrote it. A node changes that log, and so does giving its vote to a copy.
pub(super) const UNUSED: &str = "tidewater-unused";

/// The unit in which a device is read, and fails.
pub(super) const BLOCK_BYTES: usize = 4096;

/// Fragments are refused when they would leave less than this free, so that the log has room.
pub(super) const RESERVE_BYTES: u64 = 128 << 20;

pub(super) fn is_witness(name: &Path) -> bool {
    name.to_str().is_some_and(|name| name.starts_with(WITNESS))
}

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether a read failed because the device, or the file system's checksum, has lost those bytes.
pub(super) fn is_bad_block(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::ENODATA | libc::EILSEQ))
}

/// Whether the process lacks a right or a resource, which says nothing against the file.
pub(super) fn is_fault_of_process(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
        || is_full(error)
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// Tries `read` again for so long, while it fails as a bad block does.
pub(super) fn read_patiently<T>(
    patience: Duration,
    mut read: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut deadline = None;
    loop {
        let result = read();
        let now = Instant::now();
        if !result.as_ref().is_err_and(is_bad_block)
            || now >= *deadline.get_or_insert(now + patience)
        {
            return result;
        }
        std::thread::sleep(RETRY_READS_EVERY);
    }
}

pub(super) fn read(path: &Path, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    File::open(path)?.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Reads what the device holds, and leaves the page cache as it is, if the file system can.
#[cfg(target_os = "linux")]
pub(super) fn read_past_cache(path: &Path, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    use std::os::unix::fs::OpenOptionsExt;
    let skip = offset as usize % BLOCK_BYTES;
    let span = (skip + len).next_multiple_of(BLOCK_BYTES);
    let mut bytes = vec![0; span + BLOCK_BYTES];
    let start = bytes.as_ptr().align_offset(BLOCK_BYTES);
    let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
    match file.and_then(|it| it.read_at(&mut bytes[start..][..span], offset - skip as u64)) {
        Ok(count) if count >= skip + len => Ok(bytes[start + skip..][..len].to_vec()),
        Err(error) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
        _ => read(path, offset, len),
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) use self::read as read_past_cache;

/// Makes the names in a folder durable.
pub(super) fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Does `work` on many of `items` at once, so that their syncs take about as long as one.
pub(super) fn side_by_side<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> io::Result<R> + Sync,
) -> io::Result<Vec<R>> {
    const AT_ONCE: usize = 128;
    let (work, mut results) = (&work, Vec::new());
    for group in items.chunks(AT_ONCE) {
        thread::scope(|scope| {
            let start = |item| thread::Builder::new().spawn_scoped(scope, move || work(item));
            for thread in group.iter().map(start).collect::<io::Result<Vec<_>>>()? {
                results.push(thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
            }
            io::Result::Ok(())
        })?;
    }
    Ok(results)
}

/// A folder that does not exist is an empty one.
pub(super) fn names_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().into())).collect(),
    }
}
