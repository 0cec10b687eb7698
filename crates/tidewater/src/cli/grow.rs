//! `grow`: moves all that a cluster of one node has into a new cluster of several.
//!
//! `add-node` cannot do that safely: the lone node, put back to an earlier day, would be a majority
//! by itself. A new cluster has a new id and new credentials, so its clients refuse that machine.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_server::{Config, SalvageOptions};

use super::salvage::{how_to_start, salvage_into};
use crate::Job;
use crate::layout::Layout;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("machines").args(["nodes", "hosts"]).required(true))]
#[command(mut_arg("workers", |it| it.hide(true)))]
#[command(mut_arg("epoch_every", |it| it.help("When epochs close [default: as before]")))]
pub struct Grow {
    /// The lone node's cluster: the folder with its cluster.toml
    dir: PathBuf,
    /// Its data folder. Stop the node first: it will never start on that folder again
    #[arg(value_name = "FOLDER")]
    data: PathBuf,
    /// A folder for the new cluster. Node I's data is written to NEW_DIR/node-I
    new_dir: PathBuf,
    #[command(flatten)]
    layout: Layout,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
}

impl Grow {
    pub(super) fn run(self, job: &Job) -> Result<()> {
        let (old, mut layout) = (Config::load(&self.dir.join("cluster.toml"))?, self.layout);
        tidewater_server::check_folder_is_of(job, &old, &self.data)?;
        ensure!(
            *layout.workers.get_or_insert(old.workers) == old.workers,
            "the cluster has {} workers for good; drop --workers",
            old.workers
        );
        ensure!(layout.name.as_ref() != Some(&old.name), "the new cluster needs another --name");
        // Every setting is named, so that a new one cannot be forgotten here.
        let Config {
            epoch_every,
            keep,
            keep_bytes,
            timing,
            ref archive,
            ref ids,
            ref tokens,
            workers: _,
            // These belong to the old machine.
            format: _,
            name: _,
            replicas: _,
            insecure: _,
            initial_nodes: _,
            initial_replicas: _,
            committed: _,
            nodes: _,
            dir: _,
            has_default_timer: _,
        } = old;
        ensure!(
            tokens.is_none() || !layout.hosts.is_empty() || layout.insecure,
            "the cluster has tokens, and one of --nodes has none; use --hosts, or add --insecure"
        );
        layout.epoch_every.get_or_insert(epoch_every);
        layout.keep = layout.keep.or(keep);
        layout.keep_bytes = layout.keep_bytes.or(keep_bytes.map(bytesize::ByteSize));
        layout.timing = timing;
        if let Some(archive) = archive {
            layout.archive.get_or_insert(archive.url.to_string());
            layout.archive_keep.get_or_insert(archive.keep);
            layout.backup_every.get_or_insert(archive.backup_every);
        }
        layout.keep_ids(ids)?;
        let new = layout.open_or_create(&self.new_dir)?;
        ensure!(
            new.name != old.name,
            "{} is the old cluster's; name a new folder",
            new.dir.display()
        );

        let options = SalvageOptions {
            is_growth: true,
            may_lose_checkpoint: false,
            keeps_unconfirmed: true,
            keeps_bookmarks: true,
            keeps_out_of_order: false,
        };
        // Before the new folders get their names, so that the two clusters never both take input.
        let report = salvage_into(job, &new, std::slice::from_ref(&self.data), options, |_| {
            tidewater_server::release_for_good(&self.data)
                .with_context(|| format!("cannot grow from {}", self.data.display()))
        })?;
        let (cluster, old_cluster) = (report.cluster.to_string(), report.old_cluster.to_string());
        if self.json {
            println!("{}", serde_json::json!({ "cluster": cluster, "old_cluster": old_cluster }));
            return Ok(());
        }
        println!("Made cluster {cluster}, with everything that {old_cluster} had.");
        println!("{}", how_to_start(&new));
        println!("Then restart the clients, with the new addresses and any new credentials.");
        Ok(())
    }
}
