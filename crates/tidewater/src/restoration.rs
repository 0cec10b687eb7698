//! The part of forming a cluster that has every node make its folder from a backup.
//!
//! Node 0 chooses the epoch, and the others are told exactly what it has read, since an archive may
//! still be growing. No cluster is formed until all have a whole folder, under one id.

use std::path::PathBuf;
use std::{fmt, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_server::{
    Config, Inherited, Keep, RestorePoint, RestoreProgress, RestoreRequest, StoreUrl, durable,
};

use crate::client::{Client, Error};
use crate::comparison::SameAs;

/// The flags that name a backup.
#[derive(clap::Args)]
#[command(mut_arg("same_as", |flag| flag.requires("from")))]
pub(crate) struct Source {
    /// Restore from the backup or archive at file:///FOLDER or s3://BUCKET/PREFIX, as the nodes see it
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    /// Restore the last epoch that closed by this time, such as 2026-03-01T12:00:00Z [default: the latest]
    #[arg(long, value_name = "TIME", requires = "from")]
    at: Option<String>,
    #[command(flatten)]
    same_as: SameAs,
}

/// What `restore.json`, beside `cluster.toml`, says. By it, a command that is run again knows its cluster.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Restored {
    pub(crate) cluster: String,
    #[serde(flatten)]
    pub(crate) point: RestorePoint,
    from: StoreUrl,
    at: Option<String>,
}

/// How far the nodes have come.
pub(crate) enum Stage {
    /// A node does not answer.
    Waiting(String),
    /// The slowest has read so many percent of the files.
    Reading(usize),
    /// Every node has a folder for this cluster.
    Ready(String),
}

/// The nodes run with defaults where the old cluster had settings of its own. This is what they need.
#[derive(Debug)]
pub(crate) struct NeedsSettings(pub(crate) Config);

impl fmt::Display for NeedsSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the old cluster had settings that `init` was not given; run it again in a new folder with \
             `{}`, or with the values that you want instead",
            self.0.inherited().flags()
        )
    }
}

pub(crate) struct Restoration {
    config: Config,
    from: StoreUrl,
    at: Option<String>,
    same_as: Option<String>,
    attempt: u32,
    record: PathBuf,
    restored: Option<Restored>,
}

impl Source {
    pub(crate) fn is_given(&self) -> bool {
        self.from.is_some()
    }

    pub(crate) fn restoration(
        &self,
        config: &Config,
        job: &tidewater_server::Job,
    ) -> Result<Option<Restoration>> {
        let Some(from) = &self.from else { return Ok(None) };
        let (from, at) = (from.parse().map_err(|why: String| anyhow!(why))?, self.at.clone());
        let record = config.dir.join("restore.json");
        let restored = fs::read(&record).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let (same_as, attempt) = (self.same_as.check(job)?, fastrand::u32(..));
        Ok(Some(Restoration {
            config: config.clone(),
            from,
            at,
            same_as,
            attempt,
            record,
            restored,
        }))
    }
}

impl Restoration {
    /// Asks each of the empty `nodes`, which have these `folders`. An error means that waiting is no use.
    pub(crate) async fn advance(&mut self, nodes: &[Client], folders: &[&str]) -> Result<Stage> {
        let (from, at, attempt) = (self.from.clone(), self.at.clone(), self.attempt);
        let folders = folders.iter().map(|&it| it.to_owned()).collect();
        let same_as = self.same_as.clone();
        let request = RestoreRequest { from, at, same_as, through: None, folders, attempt };
        let first = match self.ask(0, &nodes[0], &request).await? {
            Ok(progress) => progress,
            Err(silence) => return Ok(Stage::Waiting(silence)),
        };
        let Some(point) = first.point.clone() else { return Ok(Stage::Reading(0)) };
        self.check_settings(first.settings)?;
        let request =
            RestoreRequest { from: point.backup.clone(), through: Some(point.through), ..request };
        let others = nodes.iter().enumerate().skip(1).map(|(id, it)| self.ask(id, it, &request));
        let mut all = vec![first];
        for answer in join_all(others).await {
            match answer? {
                Ok(progress) => all.push(progress),
                Err(silence) => return Ok(Stage::Waiting(silence)),
            }
        }
        let unfinished = all.iter().filter(|it| it.cluster.is_none());
        if let Some(percent) = unfinished.map(|it| 100 * it.files_read / it.files.max(1)).min() {
            return Ok(Stage::Reading(percent));
        }
        if let Some(node) = all.iter().position(|it| it.cluster != all[0].cluster) {
            bail!(
                "node {node} has restored something else than node 0; run one build on every node"
            );
        }
        let cluster = all.swap_remove(0).cluster.expect("every node has finished");
        let (from, at) = (self.from.clone(), self.at.clone());
        let restored = Some(Restored { cluster: cluster.clone(), point, from, at });
        if self.restored != restored {
            // The folder may be read-only.
            durable::write(&self.record, &format!("{}\n", serde_json::to_string(&restored)?)).ok();
            self.restored = restored;
        }
        Ok(Stage::Ready(cluster))
    }

    /// Fails unless the `cluster` that the nodes serve is the one that was asked for.
    pub(crate) fn outcome(&self, cluster: &str) -> Result<&Restored> {
        let is_wanted =
            |it: &&Restored| (&*it.cluster, &it.from, &it.at) == (cluster, &self.from, &self.at);
        self.restored.as_ref().filter(is_wanted).with_context(|| {
            format!(
                "nothing was restored, since these nodes already serve cluster {cluster}; run `init` \
                 in a new folder, and start its nodes on empty data folders"
            )
        })
    }

    /// A longer `keep` than the `old` one loses nothing, and so is no reason to start again.
    fn check_settings(&self, old: Inherited) -> Result<()> {
        let keep = old.keep.filter(|it| it.0 > Keep::default().0);
        let heir = self.config.inheriting(Inherited { keep, ..old })?;
        ensure!(heir.inherited() == self.config.inherited(), NeedsSettings(heir));
        Ok(())
    }

    /// The inner error is for a node that may answer later.
    async fn ask(
        &self,
        id: usize,
        node: &Client,
        request: &RestoreRequest,
    ) -> Result<Result<RestoreProgress, String>> {
        match node.post("/v1/formation/restore", &serde_json::to_value(request)?).await {
            Ok(reply) => Ok(Ok(serde_json::from_slice(&reply)?)),
            Err(error) => {
                if let Error::Rejected(problem) = &error {
                    let (from, why) = (&self.from, &problem.detail);
                    ensure!(problem.status == 409, "node {id} cannot restore from {from}: {why}");
                }
                Ok(Err(format!("node {id}: {error}")))
            }
        }
    }
}
