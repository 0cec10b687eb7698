//! `form`: makes a cluster of nodes that are all up and empty, perhaps from a backup.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tidewater_server::Config;

use crate::formation::{Attempt, Formation, FormedNote};
use crate::restoration::{Restored, Source};
use crate::timing::{FORMING_POLL, FORMING_TIMEOUT, WAIT_FOR_THE_REST};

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
            let closed = point.closed_at.as_ref().map(|at| format!(" It closed at {at}."));
            let (epoch, digest, closed) = (point.epoch, &point.digest, closed.unwrap_or_default());
            let words = format!(
                "Cluster {cluster} begins after epoch {epoch}, with digest {digest}.{closed}"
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

    fn tell(&self, json: &serde_json::Value, words: &str) {
        if self.json { println!("{json}") } else { println!("{words}") }
    }
}
