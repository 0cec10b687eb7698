//! `up`: a whole cluster on this machine, one process for each node.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Instant;

use anyhow::{Result, ensure};
use tidewater_server::Config;

use super::program::program;
use crate::blocking::block_on;
use crate::formation::{Attempt, Formation, FormedNote};
use crate::layout::Layout;
use crate::local::LocalCluster;
use crate::restoration::Source;
use crate::timing::{FORMING_POLL, USUAL_START};

#[derive(clap::Args)]
pub struct Up {
    /// The cluster's folder. If it has no cluster.toml, one is written, by default for 3 nodes
    dir: PathBuf,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    source: Source,
    /// Print one line of JSON when the cluster is ready
    #[arg(long)]
    json: bool,
}

impl Up {
    pub(super) fn run(self) -> Result<()> {
        let config = self.layout.open_or_create(&self.dir)?;
        let (stop, stopped) = mpsc::channel();
        super::signals::on_stop_signal(move || _ = stop.send(()))?;
        let (note, mut greeted) = (FormedNote::of(&config), false);
        let form = || Formation::new(&config, None)?.from(&self.source);
        let mut formation = (!note.exists() || self.source.is_given()).then(form).transpose()?;
        let mut cluster = LocalCluster::supervise(&std::env::current_exe()?, config.clone())?;
        let mut explain_at = note.exists().then(|| Instant::now() + USUAL_START);
        while stopped.recv_timeout(FORMING_POLL) == Err(RecvTimeoutError::Timeout) {
            if let Err(death) = cluster.check_alive() {
                ensure!(greeted && cluster.running() > 0, death);
                eprintln!("{death:#}; the other nodes carry on");
            }
            if let Some(unfinished) = &mut formation {
                match block_on(unfinished.attempt())? {
                    Attempt::Waiting(_) | Attempt::Restoring(_) => continue,
                    Attempt::Forbidden(why) => eprintln!("The nodes are waiting: {why}."),
                    Attempt::Formed { cluster, .. } => {
                        unfinished.restored(&cluster).and(note.leave())?
                    }
                }
                formation = None;
            } else if !greeted && cluster.is_serving() {
                greeted = true;
                self.greet(&config, &cluster.addresses());
            } else if !greeted && explain_at.take_if(|at| *at <= Instant::now()).is_some() {
                self.explain_wait();
            }
        }
        cluster.stop();
        Ok(())
    }

    fn explain_wait(&self) {
        let dir = self.dir.display();
        eprintln!(
            "The nodes are not ready yet; their logs in {dir} say why. If all their data has been \
             deleted, this cluster is gone: run `up` with a new folder for a new one."
        );
    }

    fn greet(&self, config: &Config, addresses: &[String]) {
        if self.json {
            return println!("{}", serde_json::json!({ "ready": true, "http": addresses }));
        }
        let (dir, mut flags, mut scheme) = (self.dir.display(), addresses.join(","), "http");
        if config.tokens.is_some() {
            flags += &format!(" --ca {dir}/ca.pem --token-file {dir}/read.token");
            scheme = "https";
        }
        println!(
            "{} nodes are ready. Logs and data are in {dir}. Ctrl-C stops them.",
            addresses.len()
        );
        println!("  Console:        {scheme}://{}/", addresses[0]);
        println!("  Announcements:  {} watch --to {flags}", program());
    }
}
