//! Carries out a [`Salvage`] on real folders.
//!
//! The new folders are made in a working folder, and given their names only when all are whole. So a
//! salvage that fails or is killed leaves nothing that looks like a cluster, and can be run again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_ledger::{NodeId, Salvage, SalvageError, SalvageReport};

use crate::disk::{NewFolder, OldFolder, Owner, check_ids_of, released_at};
use crate::security::random_bytes;
use crate::{Config, Job, durable};

/// The working folder, beside `cluster.toml`. It is left behind only by a salvage that was killed.
pub const UNFINISHED_SALVAGE: &str = "salvage.partial";

/// How many bytes of fragments, over all the new nodes, share one round of syncs.
const GROUP_BYTES: usize = 64 << 20;

/// What only an operator can decide.
#[derive(Clone, Copy)]
pub struct SalvageOptions {
    /// Whether to go on without a checkpoint that cannot be read.
    pub may_lose_checkpoint: bool,
    /// Whether to [keep unconfirmed batches](Salvage::keep_unconfirmed).
    pub keeps_unconfirmed: bool,
    /// Whether to fail unless the survivor is a whole cluster of one, from which nothing is missing.
    pub is_growth: bool,
}

/// Writes a data folder for every node of `config`, at `node-I` beside it, from the `survivors` of a
/// lost cluster. Those are only read.
/// No folder gets its name until `record` has kept the report, which alone says what is missing.
pub fn salvage(
    job: &Job,
    config: &Config,
    survivors: &[PathBuf],
    options: SalvageOptions,
    record: impl FnOnce(&SalvageReport) -> Result<()>,
) -> Result<SalvageReport> {
    let names = Vec::from_iter((0..config.nodes.len()).map(|id| format!("node-{id}")));
    for path in names.iter().map(|name| config.dir.join(name)) {
        ensure!(!path.exists(), "{} exists; run `init` in a new folder", path.display());
    }
    let working = config.dir.join(UNFINISHED_SALVAGE);
    if working.exists() {
        fs::remove_dir_all(&working)?;
    }
    // Before the long reading of the survivors, since it also keeps an empty cluster from forming here.
    durable::private::create_dir(&working)?;
    File::open(&config.dir)?.sync_all()?;
    let drafts = Vec::from_iter(names.iter().map(|name| working.join(name)));
    let outcome = write(job, config, survivors, &working, &drafts, options)
        .and_then(|report| record(&report).map(|()| report));
    if outcome.is_ok() {
        for (draft, name) in drafts.iter().zip(&names) {
            fs::rename(draft, config.dir.join(name))?;
        }
        File::open(&config.dir)?.sync_all()?;
    }
    fs::remove_dir_all(&working).ok();
    outcome
}

fn write(
    job: &Job,
    config: &Config,
    survivors: &[PathBuf],
    working: &Path,
    drafts: &[PathBuf],
    options: SalvageOptions,
) -> Result<SalvageReport> {
    let open = |path: &PathBuf| {
        check_ids_of(path, &config.ids)
            .and_then(|()| OldFolder::open(path))
            .with_context(|| format!("cannot salvage {}", path.display()))
    };
    let (old, logs): (Vec<_>, Vec<_>) = survivors.iter().map(open).collect::<Result<_>>()?;
    let fingerprint = config.fingerprint(&job.name);
    let mut settings = tidewater_ledger::Config::new(NodeId(0), drafts.len() as u32);
    settings.fingerprint = fingerprint;
    let mut salvage = Salvage::begin(&logs, settings, config.workers)
        .map_err(|error| with_folders(error, survivors))?;
    ensure!(
        !options.is_growth || salvage.old_voter_count() == 1,
        "this folder is one of a cluster of several nodes; start its node again, and use `add-node`"
    );
    if options.keeps_unconfirmed {
        salvage.keep_unconfirmed();
    }

    let create = |(id, path): (u32, &PathBuf)| {
        let owner = Owner {
            cluster: config.name.clone(),
            fingerprint,
            node: NodeId(id),
            ids: config.ids.clone(),
        };
        NewFolder::create(path, &owner)
    };
    let mut new: Vec<_> = (0..).zip(drafts).map(create).collect::<Result<_>>()?;
    let read = |blob| {
        let folders = old.iter().enumerate();
        folders.flat_map(|(number, it)| it.read(blob).map(move |bytes| (number, bytes))).collect()
    };
    let (cannot_write, mut unwritten) = (|| format!("cannot write to {}", working.display()), 0);
    for blob in salvage.blobs() {
        for (folder, fragment) in new.iter_mut().zip(salvage.recode(blob, read).unwrap_or_default())
        {
            unwritten += fragment.len();
            folder.add(blob, fragment);
        }
        if unwritten >= GROUP_BYTES {
            new.iter_mut().try_for_each(NewFolder::flush).with_context(cannot_write)?;
            unwritten = 0;
        }
    }
    let (logs, report) =
        salvage.finish(options.may_lose_checkpoint, u64::from_le_bytes(random_bytes()))?;
    ensure!(
        !options.is_growth || report.missing_batches.is_empty(),
        "{} batches in this folder are damaged; `salvage` can make a new cluster without them",
        report.missing_batches.len()
    );
    new.iter_mut().try_for_each(NewFolder::flush).with_context(cannot_write)?;
    for ((folder, mut log), draft) in new.into_iter().zip(logs).zip(drafts) {
        // One that is to be copied to its host stays behind, and could not tell that it had grown old.
        if !config.is_loopback() {
            log.extend([released_at(
                draft,
                &config.dir.canonicalize()?.join(draft.strip_prefix(working)?),
            )?]);
        }
        folder.finish(log).with_context(cannot_write)?;
    }
    Ok(report)
}

/// The ledger knows the surviving folders only by their numbers.
fn with_folders(error: SalvageError, survivors: &[PathBuf]) -> anyhow::Error {
    let SalvageError::TwoHistories { these, those, from } = &error else { return error.into() };
    let [these, those] = [these, those].map(|numbers| {
        Vec::from_iter(numbers.iter().map(|&it| survivors[it].display().to_string())).join(", ")
    });
    anyhow!(
        "{error}; leave out either {these} or else {those}, and then have producers send every \
         batch of epoch {from} or later again, even if the report names a later epoch"
    )
}
