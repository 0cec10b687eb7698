//! `form`: makes a cluster of nodes that are all up and empty, perhaps from a backup.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::json;
use tidewater_server::Config;

use crate::client::Client;
use crate::formation::{Attempt, Formation, FormedNote};
use crate::restoration::{Restored, Source};
use crate::timing::{FORMING_POLL, FORMING_TIMEOUT, WAIT_FOR_THE_REST};

const REPLAY_WORTH_SAVING: Duration = Duration::from_secs(10);

/// What one node's status shows of the replay after a restore.
#[derive(Deserialize)]
struct Status {
    node: u32,
    open_epoch: u64,
    generations: Vec<Generation>,
    not_ready: Option<String>,
    job_failure: Option<JobFailure>,
    checkpoint: Option<Checkpoint>,
    checkpointing: Option<u64>,
}

#[derive(Deserialize)]
struct Generation {
    nodes: Vec<u32>,
}

#[derive(Deserialize)]
struct JobFailure {
    message: String,
}

#[derive(Deserialize)]
struct Checkpoint {
    epoch: u64,
}

impl Status {
    fn is_member(&self) -> bool {
        self.generations.iter().any(|it| it.nodes.contains(&self.node))
    }

    fn has_saved(&self, epoch: u64) -> bool {
        self.checkpoint.as_ref().is_some_and(|it| it.epoch >= epoch)
    }
}

#[derive(clap::Args)]
pub struct Form {
    /// The folder that `init` wrote, with cluster.toml and any ca.pem and admin.token
    dir: PathBuf,
    /// What the command `ticket` printed. It is needed only if DIR is a copy of that folder
    #[arg(long)]
    ticket: Option<String>,
    #[command(flatten)]
    source: Source,
    /// Print JSON lines
    #[arg(long)]
    json: bool,
}

impl Form {
    pub(super) async fn run(self, job: &crate::Job) -> Result<()> {
        let config = Config::load(&self.dir.join("cluster.toml"))?;
        let mut formation =
            Formation::new(&config, self.ticket.clone())?.from(&self.source, job)?;
        let cluster = self.await_cluster(&mut formation).await?;
        // The folder may be read-only, and then `up` cannot use it either.
        FormedNote::of(&config).leave().ok();
        if let Some(restored @ Restored { point, .. }) = formation.restored(&cluster)? {
            self.await_replay(&formation, point.epoch).await?;
            let closed = point.closed_at.as_ref().map(|at| format!(" It closed at {at}."));
            let (epoch, digest, closed) = (point.epoch, &point.digest, closed.unwrap_or_default());
            let words = format!(
                "Cluster {cluster} begins after epoch {epoch}, with digest {digest}.{closed} Run `trust-order` once its lost batches have been resent."
            );
            self.tell(&serde_json::to_value(restored)?, &words);
            return Ok(());
        }
        let words = match formation.has_asked {
            true => format!("Formed cluster {cluster}."),
            false => format!("Cluster {cluster} has been formed already. Nothing was changed."),
        };
        self.tell(&json!({ "cluster": cluster }), &words);
        Ok(())
    }

    /// Returns the cluster's id once it serves.
    async fn await_cluster(&self, formation: &mut Formation) -> Result<String> {
        let (mut began, mut served_since, mut told) = (Instant::now(), None, String::new());
        loop {
            match formation.attempt().await? {
                Attempt::Formed { cluster, is_everywhere } => {
                    let since = served_since.get_or_insert_with(Instant::now);
                    if is_everywhere || since.elapsed() > WAIT_FOR_THE_REST {
                        return Ok(cluster);
                    }
                }
                Attempt::Restoring(percent) => {
                    began = Instant::now();
                    let why = format!("every node has read {}% of the backup", percent / 10 * 10);
                    if why != told {
                        self.tell(&json!({ "waiting": why }), &format!("… {why}"));
                        told = why;
                    }
                }
                Attempt::Forbidden(why) => bail!(why),
                Attempt::Waiting(why) => {
                    ensure!(
                        began.elapsed() < FORMING_TIMEOUT,
                        "gave up after {FORMING_TIMEOUT:?}, and it is safe to run this again: {why}"
                    );
                    // Once node 0 has been asked, the nodes' complaints are only those of starting.
                    if why != told && !formation.has_asked {
                        self.tell(&json!({ "waiting": why }), &format!("… {why}"));
                        told = why;
                    }
                }
            }
            tokio::time::sleep(FORMING_POLL).await;
        }
    }

    /// Waits until the restored `epoch` has been computed, and saved if that took long. Until then the
    /// cluster answers nothing, and a failure would begin it all again.
    async fn await_replay(&self, formation: &Formation, epoch: u64) -> Result<()> {
        let (began, mut answered, mut told) = (Instant::now(), Instant::now(), String::new());
        loop {
            let ask = async |it: Client| it.get_json::<Status>("/v1/status").await.ok();
            let statuses =
                Vec::from_iter(join_all(formation.clients().map(ask)).await.into_iter().flatten());
            if let Some(failure) = statuses.iter().find_map(|it| it.job_failure.as_ref()) {
                bail!("the cluster has been restored, but its job has halted: {}", failure.message);
            }
            let is_long = began.elapsed() > REPLAY_WORTH_SAVING;
            // A node that was left out at first is ready, and stays so when it is given workers.
            let members = Vec::from_iter(statuses.iter().filter(|it| it.is_member()));
            let step = match !members.is_empty() && members.iter().all(|it| it.not_ready.is_none())
            {
                _ if statuses.iter().any(|it| it.has_saved(epoch)) => return Ok(()),
                true if !is_long => return Ok(()),
                true => "saving",
                false => "computing",
            };
            let is_at_work = |it: &Status| {
                step == "computing" || it.checkpointing.is_some_and(|cut| cut < it.open_epoch)
            };
            if statuses.iter().any(is_at_work) {
                answered = Instant::now();
            }
            // A cluster that begins no save has found its replay short.
            if step == "saving" && answered.elapsed() > REPLAY_WORTH_SAVING {
                return Ok(());
            }
            ensure!(
                answered.elapsed() < FORMING_TIMEOUT,
                "no node has answered for {FORMING_TIMEOUT:?}; it is safe to run this again"
            );
            let why = format!("the cluster is {step} the epochs up to {epoch}");
            if is_long && why != told {
                self.tell(&json!({ "waiting": why }), &format!("… {why}"));
                told = why;
            }
            tokio::time::sleep(FORMING_POLL).await;
        }
    }

    fn tell(&self, json: &serde_json::Value, words: &str) {
        if self.json { println!("{json}") } else { println!("{words}") }
    }
}
