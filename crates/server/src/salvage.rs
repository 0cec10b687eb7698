//! Carries out a [`Salvage`] on real folders.
//!
//! The new folders are made in a working folder, and given their names only when all are whole. So a
//! salvage that fails or is killed leaves nothing that looks like a cluster, and can be run again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_ledger::{NodeId, Salvage, SalvageError, SalvageReport};
use tidewater_progress::Epoch;

use crate::disk::{
    NewFolder, OldFolder, Owner, SETTINGS, check_ids_of, discard_unused, fingerprint_of,
    note_unused, released_at, settings_of,
};
use crate::security::random_bytes;
use crate::{Config, Inherited, Job, durable};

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
    /// Whether to [keep bookmarks that cannot be put back](Salvage::keep_bookmarks).
    pub keeps_bookmarks: bool,
    /// Whether to [keep batches that will come before the lost checkpoint's](Salvage::keep_out_of_order).
    pub keeps_out_of_order: bool,
    /// Whether to fail unless the survivor is a whole cluster of one, from which nothing is missing.
    pub is_growth: bool,
}

/// Writes a data folder for every node of `config`, at `node-I` beside it, from the `survivors` of a
/// lost cluster. Those are only read. It also saves the settings that `config` inherits.
/// No folder gets its name until `record` has kept the report, which alone says what is missing.
pub fn salvage(
    job: &Job,
    config: &Config,
    survivors: &[PathBuf],
    options: SalvageOptions,
    record: impl FnOnce(&SalvageReport) -> Result<()>,
) -> Result<SalvageReport> {
    let names = folder_names(config);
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
    let outcome = write_latest(job, config, survivors, &drafts, options)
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

/// Takes back the folders that a salvage had given their names when it was killed, so that it can be run
/// again. It fails if any may have been used since.
pub fn take_back_unused_folders(config: &Config) -> Result<()> {
    let folders = folder_names(config).into_iter().map(|name| config.dir.join(name));
    let folders = Vec::from_iter(folders.filter(|it| it.exists()));
    discard_unused(&folders, &config.dir.join(UNFINISHED_SALVAGE))
}

/// Fails if `folder` says that it is not of the cluster that runs `job` with this `config`.
pub fn check_folder_is_of(job: &Job, config: &Config, folder: &Path) -> Result<()> {
    ensure!(
        fingerprint_of(folder).is_none_or(|it| it == config.fingerprint(&job.name)),
        "{} belongs to another job than `{}`, or to another cluster than that of {}; run the program \
         that its node runs, and name that node's cluster",
        folder.display(),
        job.name,
        config.path().display()
    );
    Ok(())
}

fn folder_names(config: &Config) -> Vec<String> {
    (0..config.nodes.len()).map(|id| format!("node-{id}")).collect()
}

/// The logs whose checkpoints cannot be decoded, best first: the place of each, and its open epoch.
type PassedOver = Vec<(usize, Epoch)>;

/// Goes by the best log whose checkpoint can be decoded. A node that stopped before the others has no
/// fragments of their last checkpoint, but they may still have those of its own.
fn write_latest(
    job: &Job,
    config: &Config,
    survivors: &[PathBuf],
    drafts: &[PathBuf],
    options: SalvageOptions,
) -> Result<SalvageReport> {
    let (mut passed_over, mut first_error) = (PassedOver::new(), None);
    loop {
        let error = match write(job, config, (survivors, &mut passed_over), drafts, options) {
            Ok(report) => return Ok(report),
            Err(error) => error,
        };
        match error.downcast_ref() {
            Some(SalvageError::CheckpointUnreadable { .. } | SalvageError::NothingReadable) => {}
            Some(SalvageError::NoLog) => return Err(first_error.unwrap_or(error)),
            _ => return Err(error),
        }
        first_error.get_or_insert(error);
        drafts.iter().try_for_each(fs::remove_dir_all)?;
    }
}

/// Leaves out the logs that are `passed_over`, and adds the one that it goes by.
fn write(
    job: &Job,
    config: &Config,
    (survivors, passed_over): (&[PathBuf], &mut PassedOver),
    drafts: &[PathBuf],
    options: SalvageOptions,
) -> Result<SalvageReport> {
    let working = &config.dir.join(UNFINISHED_SALVAGE);
    let open = |path: &PathBuf| {
        check_ids_of(path, &config.ids)
            .and_then(|()| OldFolder::open(path))
            .with_context(|| format!("cannot salvage {}", path.display()))
    };
    let (old, mut logs): (Vec<_>, Vec<_>) = survivors.iter().map(open).collect::<Result<_>>()?;
    passed_over.iter().for_each(|&(place, _)| logs[place].clear());
    let fingerprint = config.fingerprint(&job.name);
    let mut settings = tidewater_ledger::Config::new(NodeId(0), drafts.len() as u32);
    settings.fingerprint = fingerprint;
    let mut salvage = Salvage::begin(&logs, settings, config.workers)
        .map_err(|error| with_folders(error, survivors))?;
    let ((place, node), state) = (salvage.best_log(), salvage.old_state());
    // A log from before the first checkpoint has too little to be chosen unasked.
    ensure!(passed_over.is_empty() || state.checkpoint().is_some(), SalvageError::NoLog);
    passed_over.push((place, state.open_epoch()));
    let inherited = if options.is_growth {
        ensure!(
            salvage.old_voter_count() == 1,
            "this folder is one of a cluster of several nodes; start its node again, and use `add-node`"
        );
        ensure!(
            state.membership().is_voter(node),
            "this is the folder of node {node}, which has been removed; name that of the node that is left"
        );
        salvage.keep_votes();
        // It has the old `cluster.toml`, which may have been edited since the node ran.
        config.inherited()
    } else {
        let (recorded, note) = (settings_of(&survivors[place]), survivors[place].join(SETTINGS));
        Inherited::of_old_cluster(recorded.as_deref(), note.display(), state)?
    };
    let heir = config.inheriting(inherited)?;
    if let [(_, open), _, ..] = passed_over[..] {
        salvage.falls_back_from(open);
    }
    // Rows with a `delta` are summed, in whichever epochs they come.
    let ordered = job.inputs.iter().filter(|(_, input)| !input.columns.contains(&"delta"));
    salvage.keep_order_of(ordered.map(|(name, _)| name.clone()).collect());
    if heir.epoch_every.0.is_none() {
        salvage.use_manual_epochs();
    }
    if options.keeps_unconfirmed {
        salvage.keep_unconfirmed();
    }
    if options.keeps_out_of_order {
        salvage.keep_out_of_order();
    }
    if options.keeps_bookmarks {
        salvage.keep_bookmarks();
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
    if report.must_stay_open {
        let epoch = report.reopened.unwrap_or(report.last_seen_open);
        ensure!(
            heir.epoch_every.0.is_none(),
            "epoch {epoch} lacks a batch that must come before later ones, and a timer would close it \
             too soon; run `init` in a new folder with `--epoch-every manual`, and see docs/runbook.md \
             for when to put the timer back"
        );
    }
    if heir.inherited() != config.inherited() {
        heir.save()?;
    }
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
        note_unused(draft)?;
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
