//! `up`: a whole cluster on this machine, one process for each node.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Instant;

use anyhow::{Result, ensure};
use tidewater_server::Config;

use super::program::program;
use crate::blocking::block_on;
use crate::formation::{Attempt, Formation, FormedNote};
use crate::layout::Layout;
use crate::local::{LocalCluster, free_ports};
use crate::restoration::{NeedsSettings, Source};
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
    /// For a parent program: give a new cluster any free ports, and stop when standard input closes
    #[arg(long, hide = true, conflicts_with_all = ["port", "hosts"])]
    supervised: bool,
    /// Use a new folder inside DIR, and delete it at the end
    #[arg(long, hide = true)]
    temporary: bool,
}

impl Up {
    pub(super) fn run(mut self, job: &crate::Job) -> Result<()> {
        let _folder = self.temporary.then(|| self.enter_temporary_folder()).transpose()?;
        if self.supervised && !self.dir.join("cluster.toml").exists() {
            self.layout.port = Some(free_ports(2 * self.layout.addresses()?.len() as u16)?);
        }
        let is_new = !self.dir.exists() && !self.dir.iter().any(|part| part == "..");
        let config = self.layout.open_or_create(&self.dir)?;
        let (stop, stopped) = mpsc::channel();
        if self.supervised {
            let stop = stop.clone();
            super::signals::on_end_of_input(move || _ = stop.send(()));
        }
        super::signals::on_stop_signal(move || _ = stop.send(()))?;
        let (note, mut greeted) = (FormedNote::of(&config), false);
        let form = |config: &Config| Formation::new(config, None)?.from(&self.source, job);
        let mut formation =
            (!note.exists() || self.source.is_given()).then(|| form(&config)).transpose()?;
        let mut cluster = LocalCluster::supervise(&std::env::current_exe()?, config.clone())?;
        let mut explain_at = note.exists().then(|| Instant::now() + USUAL_START);
        while stopped.recv_timeout(FORMING_POLL) == Err(RecvTimeoutError::Timeout) {
            if let Err(death) = cluster.check_alive() {
                ensure!(greeted && cluster.running() > 0, death);
                eprintln!("{death:#}; the other nodes carry on");
            }
            if let Some(unfinished) = &mut formation {
                let attempt = block_on(unfinished.attempt());
                if let Some(NeedsSettings(heir)) =
                    attempt.as_ref().err().and_then(|it| it.downcast_ref())
                {
                    cluster.stop();
                    heir.save()?;
                    eprintln!(
                        "As the old cluster did, this one runs with {}.",
                        heir.inherited().flags()
                    );
                    *unfinished = form(heir)?;
                    cluster = LocalCluster::supervise(&std::env::current_exe()?, heir.clone())?;
                    continue;
                }
                // No cluster has been formed in this folder, and it would contradict corrected flags.
                if attempt.is_err() && is_new && self.source.is_given() && !unfinished.has_asked {
                    cluster.stop();
                    std::fs::remove_dir_all(&self.dir).ok();
                    return attempt.map(drop);
                }
                match attempt? {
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

    fn enter_temporary_folder(&mut self) -> Result<tempfile::TempDir> {
        let mut folder = tempfile::Builder::new();
        folder.prefix("tidewater-").permissions(Permissions::from_mode(0o700));
        Ok(folder.tempdir_in(&self.dir).inspect(|it| self.dir = it.path().into())?)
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
            let dir = self.dir.to_string_lossy();
            let line = serde_json::json!({ "ready": true, "http": addresses, "dir": dir });
            return println!("{line}");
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
