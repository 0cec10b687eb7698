//! `salvage`: makes a new cluster from the surviving folders of one that has lost a majority of them.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidewater_server::{
    Config, LostCheckpoint, MissingBatch, SALVAGE_BOOKMARK, SalvageOptions, SalvageReport, durable,
};

use super::program::program;
use crate::Job;
use crate::formation::FormedNote;
use crate::permit::Permit;

/// What a salvage spends the new folder's permit on.
const PURPOSE: &str = "salvage";

/// How many missing batches are named in words. The file has them all.
const MISSING_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Salvage {
    /// The new cluster's folder, fresh from `init`. Node I's data is written to DIR/node-I
    dir: PathBuf,
    /// Every data folder that has survived, with its node stopped. They are only read
    #[arg(value_name = "FOLDER", required = true)]
    survivors: Vec<PathBuf>,
    /// If the checkpoint cannot be decoded, go on without it, and so without all that it covered
    #[arg(long)]
    without_checkpoint: bool,
    /// Then keep later batches, though the earlier input will follow them. That is right only if none of
    /// its rows would undo them, as an unlink would
    #[arg(long, requires = "without_checkpoint")]
    keep_out_of_order: bool,
    /// Keep the last batches, though the cluster may have refused them, or taken them in a later epoch
    #[arg(long)]
    keep_unconfirmed: bool,
    /// Go on with producers' bookmarks that may be beyond a missing batch, if they cannot be put back
    #[arg(long)]
    keep_bookmarks: bool,
    /// Print the report as one line of JSON
    #[arg(long)]
    json: bool,
}

impl Salvage {
    pub(super) fn run(self, job: &Job) -> Result<()> {
        let config = Config::load(&self.dir.join("cluster.toml"))?;
        let path = self.dir.join("salvage.json");
        let record =
            |report: &_| durable::replace_private(&path, &format!("{}\n", as_json(report)));
        let options = SalvageOptions {
            may_lose_checkpoint: self.without_checkpoint,
            keeps_unconfirmed: self.keep_unconfirmed,
            keeps_bookmarks: self.keep_bookmarks,
            keeps_out_of_order: self.keep_out_of_order,
            is_growth: false,
        };
        let report = salvage_into(job, &config, &self.survivors, options, record)?;
        match self.json {
            true => println!("{}", as_json(&report)),
            false => {
                let config = Config::load(&config.path())?;
                let explained = self.explain(&report, &config, &mut io::stdout().lock());
                crate::output::unless_reader_left(explained.map_err(Into::into))?
            }
        }
        Ok(())
    }

    fn explain(
        &self,
        report: &SalvageReport,
        config: &Config,
        out: &mut impl Write,
    ) -> io::Result<()> {
        let SalvageReport { old_cluster, cluster, last_seen_open, kept_batches, .. } = report;
        let (dir, missing) = (self.dir.display(), &report.missing_batches);
        writeln!(out, "Made cluster {cluster} from what is left of {old_cluster}.")?;
        writeln!(out, "It runs with {}.", config.inherited().flags())?;
        match (report.checkpoint, report.lost_checkpoint) {
            (Some(epoch), _) => writeln!(
                out,
                "Kept: the checkpoint of epoch {epoch}, and {kept_batches} later batches."
            )?,
            (None, None) => writeln!(out, "Kept: {kept_batches} batches.")?,
            (None, Some(LostCheckpoint { epoch, chunks, unreadable_chunks })) => writeln!(
                out,
                "MISSING: everything up to and including epoch {epoch}, since {unreadable_chunks} of \
                 the {chunks} chunks of its checkpoint cannot be decoded.\n\
                 Kept: {kept_batches} later batches, now all in the open epoch 0. Their ids are kept, \
                 and all others are free. Epochs are announced as `loading` until you delete the bookmark \
                 `{SALVAGE_BOOKMARK}`, as docs/runbook.md says."
            )?,
        }
        if let Some(epoch) = report.missing_through {
            writeln!(
                out,
                "MISSING: all that followed, up to epoch {epoch}. A later checkpoint cannot be decoded, so \
                 this is the state of a node that stopped earlier."
            )?;
        }
        if !missing.is_empty() {
            writeln!(
                out,
                "MISSING: {} batches that cannot be decoded, are unconfirmed, or would lose their order:",
                missing.len()
            )?;
        }
        for MissingBatch { epoch, input, sequence, rows } in missing.iter().take(MISSING_SHOWN) {
            writeln!(out, "  epoch {epoch}, input {input}, sequence {sequence}, {rows} rows")?;
        }
        if report.unconfirmed_batches > 0 {
            writeln!(
                out,
                "{} of them were left out only because the old cluster may have refused them, or taken them \
                 in a later epoch. If their producers cannot send them again, salvage anew with \
                 --keep-unconfirmed.",
                report.unconfirmed_batches
            )?;
        }
        if report.lost_checkpoint.is_some() && *kept_batches == 0 && !self.keep_out_of_order {
            writeln!(
                out,
                "If no row of the earlier input would undo them, as an unlink would, salvage anew with \
                 --keep-out-of-order to keep those that can be read."
            )?;
        }
        if report.bookmarks_put_back > 0 {
            let count = report.bookmarks_put_back;
            writeln!(out, "{count} bookmarks are put back to before the first missing batch.")?;
        }
        writeln!(
            out,
            "MAY BE MISSING: whatever the old cluster acknowledged after the last point that the \
             survivors can vouch for, with epoch {last_seen_open} open. No survivor can tell whether there was any."
        )?;
        if let Some(last) = report.unchanged_before.0.checked_sub(1) {
            writeln!(out, "Epochs up to {last} hold just what they did. Later ones may differ.")?;
        }
        writeln!(
            out,
            "Have producers send every batch of epoch {} or later again, under the same ids, epoch by epoch.",
            report.unchanged_before
        )?;
        if let Some(epoch) = report.reopened {
            writeln!(
                out,
                "Epoch {epoch} is open again, since it may lack a batch. Later epochs keep \
                 their batches, and must be closed again too, as the same `replay` will do."
            )?;
        }
        writeln!(
            out,
            "The old folders are unchanged; keep them. This report is in {dir}/salvage.json."
        )?;
        writeln!(out, "{}", how_to_start(config))
    }
}

/// Makes the one cluster that `config` may have. Its folders get their names only after `record`.
pub(super) fn salvage_into(
    job: &Job,
    config: &Config,
    survivors: &[PathBuf],
    options: SalvageOptions,
    record: impl FnOnce(&SalvageReport) -> Result<()>,
) -> Result<SalvageReport> {
    let (note, mut permit) = (FormedNote::of(config), Permit::read(config));
    ensure!(
        !note.exists() && config.committed.is_none(),
        "{} has had a cluster already; run `init` in a new folder, and name that",
        config.dir.display()
    );
    permit.check(PURPOSE)?;
    if !permit.is_unspent() {
        tidewater_server::take_back_unused_folders(config)?;
    }
    tidewater_server::allow_many_connections();
    let report = tidewater_server::salvage(job, config, survivors, options, |report| {
        permit.spend_on(PURPOSE)?;
        record(report)
    })?;
    note.leave()?;
    Ok(report)
}

pub(super) fn how_to_start(config: &Config) -> String {
    let (program, dir) = (program(), config.dir.display());
    match config.is_loopback() {
        true => format!("Start the new cluster with: {program} up {dir}"),
        false => format!(
            "Copy {dir}/node-I to host I as its --data, and run `{program} vouch` on the copy, which says \
                     how to get its vote from the original. Then start the nodes."
        ),
    }
}

fn as_json(report: &SalvageReport) -> Value {
    let batch = |MissingBatch { epoch, input, sequence, rows }: &MissingBatch| json!({ "epoch": epoch.0, "input": input, "sequence": sequence, "rows": rows });
    let lost = |LostCheckpoint { epoch, chunks, unreadable_chunks }| json!({ "epoch": epoch.0, "chunks": chunks, "unreadable_chunks": unreadable_chunks });
    json!({
        "cluster": report.cluster.to_string(),
        "old_cluster": report.old_cluster.to_string(),
        "last_seen_open_epoch": report.last_seen_open.0,
        "resend_from_epoch": report.unchanged_before.0,
        "unchanged_before_epoch": report.unchanged_before.0,
        "checkpoint_epoch": report.checkpoint.map(|epoch| epoch.0),
        "lost_checkpoint": report.lost_checkpoint.map(lost),
        "kept_batches": report.kept_batches,
        "missing_batches": Vec::from_iter(report.missing_batches.iter().map(batch)),
        "unconfirmed_batches": report.unconfirmed_batches,
        "bookmarks_put_back": report.bookmarks_put_back,
        "missing_through_epoch": report.missing_through.map(|epoch| epoch.0),
        "reopened_epoch": report.reopened.map(|epoch| epoch.0),
    })
}
