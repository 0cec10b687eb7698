//! Moves a stopped node's vote from its data folder to exactly one copy of that folder.
//!
//! A copy cannot know its age, nor how many others there are. Only the original can, so it decides:
//!
//! ```text
//! original   release ─────────────────▶ grant(request)
//!               │ copy                 ▲     │ ticket
//! copy          └──────▶ request_vote ─┘     └──────▶ accept(ticket)
//! ```
//!
//! The invariant is that at most one folder has the vote, and that it lacks nothing that the node wrote.
//! No node starts on a released folder, so the original stays as it was copied. It records the one
//! request that it grants. Each step is one write to a log, and may be repeated after a crash.
//!
//! The record is the value of [`LogKey::COPIED`], so a build that knows nothing of it gives no vote either.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::LogKey;

use super::files::{FRAGMENTS, LOG, LOG_FILE, names_in, sync_dir};
use super::folder::{Lock, check_format_of, owner_of};
use super::log_file::{Contents, LogFile, apply};
use super::notes::{note_vouching, vouching_of};
use super::offline::lock;
use crate::security::random_bytes;

const MAY_BE_OLD: &str = "it is a copy of a folder that had not been released, so it may be old; run \
    `release` on the original and copy that again; if the original is gone, start the node while a \
    majority of others is up, or else make a new cluster with `salvage`";

const NOT_WHOLE: &str = "it differs from its original, as it would if the copying was interrupted or \
    the disk was full; keep the original, delete this copy, and copy it again";

const VOTE_HAS_GONE: &str = "its vote has gone to another folder; start the node on that one; if that \
    is lost, start the node on an empty folder while a majority of others is up, or else make a new \
    cluster with `salvage`";

const NO_COPY: &str = "it is a data folder of its own, and no copy of a released one; keep the original; \
    if this folder was there before the copying, `cp` has put the copy inside it";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Release {
    /// Random, and shared by all copies of this release.
    id: u64,
    /// Where the original was, so that a copy on the same machine can find it.
    path: Vec<u8>,
    /// The original's [`checksum_of_files`], which a whole copy has too.
    files: u32,
    role: Role,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum Role {
    Original,
    /// An original that has given its vote to the copy with this number.
    Granted(u64),
    /// Whatever its log says, a folder that has just been copied is this.
    Copy,
    /// A copy that has asked for the vote, under this random number.
    Requested(u64),
}

impl Release {
    fn of(contents: &Contents) -> Option<Release> {
        borsh::from_slice(contents.get(&LogKey::COPIED)?).ok()
    }

    /// It has a checksum, so that a slip in typing it does not give the vote to nobody.
    fn request(&self, copy: u64) -> String {
        format!("{copy:016x}-{}", self.checksum("request", copy))
    }

    fn ticket(&self, copy: u64) -> String {
        self.checksum("ticket", copy)
    }

    /// These guard against mistakes. Whoever can write to the folder needs no ticket to do harm.
    fn checksum(&self, purpose: &str, copy: u64) -> String {
        format!("{:08x}", crc32fast::hash(format!("{purpose} {} {copy}", self.id).as_bytes()))
    }
}

/// Fails if these are the contents of a log on which no node may run.
pub(super) fn check_is_not_released(contents: &Contents) -> Result<()> {
    match Release::of(contents).map(|it| it.role) {
        None => Ok(()),
        Some(Role::Granted(_)) => bail!("the data folder has been released, and {VOTE_HAS_GONE}"),
        Some(_) => {
            bail!("the data folder has been released; run `vouch` on it to start a node there")
        }
    }
}

/// A stopped node's folder, locked, with its log open.
struct Stopped {
    log: LogFile,
    contents: Contents,
    release: Option<Release>,
    _lock: Lock,
}

impl Stopped {
    fn open(path: &Path) -> Result<Stopped> {
        let lock = lock(path)?;
        check_format_of(path)?;
        let (log, contents) =
            LogFile::open(&path.join(LOG).join(LOG_FILE)).context("cannot read its log")?;
        let release = Release::of(&contents).map(|release| match log.is_unmarked_copy() {
            true => Release { role: Role::Copy, ..release },
            false => release,
        });
        Ok(Stopped { log, contents, release, _lock: lock })
    }

    fn has_vote(&self) -> bool {
        !self.contents.contains_key(&LogKey::COPIED)
    }

    /// With no `release`, the folder has the vote.
    fn record(&mut self, release: Option<Release>) -> Result<()> {
        let value = release.as_ref().map(borsh::to_vec).transpose()?.map(Bytes::from);
        let changes = vec![(LogKey::COPIED.0, value)];
        apply(&mut self.contents, changes.clone());
        self.release = release;
        match self.log.is_damaged {
            true => self.log.rewrite(&self.contents),
            false => self.log.append(changes),
        }
        .context("cannot write to its log")
    }

    fn grant(&mut self, copy: u64) -> Result<String> {
        let release = self.release.clone().context("it is not released")?;
        match release.role {
            Role::Copy | Role::Requested(_) => bail!("it is a copy too, and not the original"),
            Role::Granted(other) if other != copy => bail!(VOTE_HAS_GONE),
            Role::Original | Role::Granted(_) => {}
        }
        let ticket = release.ticket(copy);
        self.record(Some(Release { role: Role::Granted(copy), ..release })).map(|()| ticket)
    }
}

/// Takes the vote away from the folder that a stopped node left, so that a later copy can be given it.
pub fn release(path: &Path) -> Result<()> {
    let mut folder = Stopped::open(path)?;
    let id = match &folder.release {
        None if folder.has_vote() => new_number(),
        Some(Release { id, role: Role::Original, .. }) => *id,
        Some(Release { role: Role::Granted(NOBODY), .. }) => return Ok(()),
        Some(Release { role: Role::Granted(_), .. }) => bail!(VOTE_HAS_GONE),
        Some(_) => bail!("it is a copy, with no vote to give up; run `vouch` on it first"),
        None => bail!(MAY_BE_OLD),
    };
    let files = checksum_of_files(path)?;
    let path = path.canonicalize()?.into_os_string().into_vec();
    folder.record(Some(Release { id, path, files, role: Role::Original }))
}

/// What makes a new log a released one, for the folder `draft`, which will be at the absolute `path`.
pub(crate) fn released_at(draft: &Path, path: &Path) -> Result<(LogKey, Bytes)> {
    let release = Release {
        id: new_number(),
        path: path.as_os_str().as_bytes().to_vec(),
        files: checksum_of_files(draft)?,
        role: Role::Original,
    };
    Ok((LogKey::COPIED, borsh::to_vec(&release)?.into()))
}

/// Releases a folder, and gives its vote to nobody. Only a salvage has a use for it afterwards.
pub fn release_for_good(path: &Path) -> Result<()> {
    release(path)?;
    Stopped::open(path)?.grant(NOBODY).map(drop)
}

/// What a copy of a released folder asks its original to [`grant_vote`] for.
pub fn request_vote(path: &Path) -> Result<String> {
    // A write to this log would be a write to the original's too.
    let is_linked = path.join(LOG).join(LOG_FILE).metadata().is_ok_and(|it| it.nlink() > 1);
    ensure!(!is_linked, "its log is a hard link; make a real copy");
    let mut folder = Stopped::open(path)?;
    ensure!(!folder.has_vote(), "it has its vote already");
    let release = folder.release.clone().context(MAY_BE_OLD)?;
    let copy = match release.role {
        Role::Original => bail!("it is the original; ask from its copy"),
        Role::Granted(_) => bail!(VOTE_HAS_GONE),
        Role::Copy => new_number(),
        Role::Requested(copy) => copy,
    };
    ensure!(checksum_of_files(path).context(NOT_WHOLE)? == release.files, NOT_WHOLE);
    let request = release.request(copy);
    folder.record(Some(Release { role: Role::Requested(copy), ..release })).map(|()| request)
}

/// Gives a released original's vote to the copy that made `request`, and returns that copy's ticket.
pub fn grant_vote(path: &Path, request: &str) -> Result<String> {
    let mut folder = Stopped::open(path)?;
    let release = folder.release.as_ref().context(
        "it is not released, so its node may have run since the copy was made; run `release` on it, \
         and copy it again",
    )?;
    let copy = request.split_once('-').and_then(|(copy, _)| u64::from_str_radix(copy, 16).ok());
    let copy = copy.filter(|&copy| release.request(copy) == request).context(
        "the request is mistyped, or is not from a copy of this folder as it was last released",
    )?;
    folder.grant(copy)
}

/// Gives a copy the vote that its original has granted to it.
pub fn accept_vote(path: &Path, ticket: &str) -> Result<()> {
    let mut folder = Stopped::open(path)?;
    match &folder.release {
        None if folder.has_vote() => {
            ensure!(vouching_of(path).as_deref() == Some(ticket), NO_COPY);
            Ok(())
        }
        None => bail!(MAY_BE_OLD),
        Some(it @ Release { role: Role::Requested(copy), .. }) if it.ticket(*copy) == ticket => {
            note_vouching(path, ticket)?;
            folder.record(None)
        }
        Some(_) => bail!("the ticket is mistyped, or is for another copy"),
    }
}

/// Gives the vote to a copy whose `original` is on this machine, by default where it was released. Or
/// gives it back to an original that has granted it to no copy.
pub fn vouch(path: &Path, original: Option<&Path>) -> Result<()> {
    let mut folder = Stopped::open(path)?;
    let release = match folder.release.clone() {
        None if folder.has_vote() => {
            drop(folder);
            return check_is_vouched(path, original);
        }
        Some(Release { role: Role::Original, .. }) => {
            let (here, link) = (path.canonicalize()?, path.components().as_path());
            ensure!(
                !link.is_symlink(),
                "it is a link to the original, and no copy; to call the move off, name {}",
                here.display()
            );
            let is_another = |it: &Path| it.canonicalize().is_ok_and(|it| it != here);
            ensure!(!original.is_some_and(is_another), NO_COPY);
            // A move must be called off even on a full disk. Only a repeat needs the note.
            note_vouching(path, "").ok();
            return folder.record(None);
        }
        other => other.context(MAY_BE_OLD)?,
    };
    drop(folder);
    let request = request_vote(path)?;
    let original = original.unwrap_or(Path::new(OsStr::from_bytes(&release.path)));
    let (shown, here) = (original.display(), path.canonicalize()?);
    ensure!(
        original.canonicalize().is_ok_and(|it| it != here),
        "its original must agree, and is not at {shown}; if that is on this machine, name it with \
         --from; if not, run `release ORIGINAL --to {request}` there, and give what that prints as --ticket"
    );
    let ticket = grant_vote(original, &request)
        .with_context(|| format!("cannot take the vote from {shown}"))?;
    accept_vote(path, &ticket)
}

/// A folder that has its vote passes only if `vouch` is being repeated, before any node has run there.
fn check_is_vouched(path: &Path, original: Option<&Path>) -> Result<()> {
    let ticket = vouching_of(path).context(NO_COPY)?;
    let Some(original) = original.filter(|it| it.exists()) else { return Ok(()) };
    match Stopped::open(original)?.release {
        Some(it @ Release { role: Role::Granted(copy), .. }) if it.ticket(copy) == ticket => Ok(()),
        _ => bail!(NO_COPY),
    }
}

/// For tests: makes any copy pass for the folder that its node left, as if a whole disk had been put
/// back from a snapshot. That can lose acknowledged batches, so no command does it.
pub fn pass_off_as_original(path: &Path) -> Result<()> {
    Stopped::open(path)?.record(None)
}

/// Covers the fragments. The log's last record is the release itself, and `owner` has a checksum of its
/// own. This also syncs the files, since the operator may delete the original once a copy has the vote.
fn checksum_of_files(folder: &Path) -> Result<u32> {
    owner_of(folder).context("its file `owner` is missing or damaged")?;
    let mut hasher = crc32fast::Hasher::new();
    for name in BTreeSet::from_iter(names_in(&folder.join(FRAGMENTS))?) {
        let path = folder.join(FRAGMENTS).join(&name);
        let bytes = sync_dir(&path).and_then(|()| std::fs::read(&path));
        hasher.update(name.as_os_str().as_bytes());
        hasher.update(&bytes.with_context(|| format!("cannot read {}", path.display()))?);
    }
    let others = ["owner", FRAGMENTS, LOG, ""].map(|name| folder.join(name));
    others.iter().filter(|it| it.exists()).try_for_each(|it| sync_dir(it))?;
    Ok(hasher.finalize())
}

/// The number of no copy.
const NOBODY: u64 = 0;

fn new_number() -> u64 {
    u64::from_le_bytes(random_bytes()).max(NOBODY + 1)
}
