//! `node`: runs one node until it is told to stop.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tidewater_incremental::keeps_derived_state;
use tidewater_server::{Config, Options, Server, allow_many_connections, catch_stack_overflows};
use tracing_subscriber::EnvFilter;

use crate::memory::FreeMemory;
use crate::{Job, abort_on_panic};

#[derive(clap::Args)]
pub struct Node {
    /// The cluster.toml that `init` wrote
    #[arg(long, value_name = "DIR/cluster.toml")]
    config: PathBuf,
    /// Which node this is, from 0
    #[arg(long, value_name = "I")]
    id: u32,
    /// This node's own folder for its log and fragments
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    /// Threads for the dataflow [default: this node's share of the machine's cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// The most memory that this node may take, such as 16GiB. Input is refused well before that
    /// [default: its cgroup's limit, or its share of the machine]
    #[arg(long, value_name = "SIZE", env = "TIDEWATER_MEMORY", value_parser = parse_budget)]
    memory: Option<u64>,
    /// If the cluster was stopped under another build, upgrade it to this one. Give this for one start only
    #[arg(long)]
    upgrade: bool,
    /// With --upgrade, declare that the job's collections are made as the old build's were, if it had any
    #[arg(long, requires = "upgrade")]
    same_logic: bool,
    /// Allow listening beyond loopback when the configuration has no TLS and tokens
    #[arg(long)]
    insecure: bool,
    /// Log JSON lines to standard output, not text to standard error. $TIDEWATER_LOG sets the level
    #[arg(long)]
    json: bool,
    /// Stop when standard input closes, so as not to outlive a parent that was killed
    #[arg(long, hide = true)]
    supervised: bool,
}

impl Node {
    pub(super) fn run(self, job: &Job) -> Result<()> {
        ensure!(
            !self.upgrade || self.same_logic || !keeps_derived_state(job.dataflow().clone())?,
            "this job has collections, and without the old program nothing can show that the saved ones suit \
             this build. Start the old program, and run `upgrade --same-as`. Or add --same-logic, if the job \
             still makes the same collections, in the same order and by the same functions"
        );
        let mut config = Config::load(&self.config)?;
        config.insecure |= self.insecure;
        let threads = self.threads.map(usize::from);
        let options = Options {
            id: self.id,
            data: self.data.clone(),
            threads,
            memory: self.memory,
            upgrades: self.upgrade,
        };
        let free_memory = FreeMemory::take_over(options.memory_budget(&config)?);
        self.start_logging()?;
        abort_on_panic();
        catch_stack_overflows();
        super::signals::ignore_hangups()?;
        allow_many_connections();

        let server = Server::start(job, &config, &options)?;
        if let Some(free_memory) = free_memory {
            free_memory.give_back_seldom(server.may_lack_memory());
        }
        let stopper = server.stopper();
        super::signals::on_stop_signal(move || stopper.stop())?;
        if self.supervised {
            let stopper = server.stopper();
            super::signals::on_end_of_input(move || stopper.stop());
        }
        server.wait()
    }

    fn start_logging(&self) -> Result<()> {
        let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| "info".into());
        // A log that cannot be written, as on a full disk, must not stop the node.
        let logs = tracing_subscriber::fmt().with_target(false).log_internal_errors(false);
        // Nor must a job that overflows its stack while it prints, and so keeps the stream's usual lock.
        let stream = match self.json {
            true => io::stdout().as_fd().try_clone_to_owned()?,
            false => io::stderr().as_fd().try_clone_to_owned()?,
        };
        let logs = logs.with_env_filter(filter).with_writer(Mutex::new(File::from(stream)));
        if self.json {
            logs.json().flatten_event(true).try_init().ok();
        } else {
            logs.try_init().ok();
        }
        Ok(())
    }
}

/// A bare number is in bytes, so `16` is surely a mistake.
fn parse_budget(text: &str) -> Result<u64, String> {
    let size = text.parse::<ByteSize>().ok().filter(|&size| size >= ByteSize::mib(64));
    size.map(|size| size.as_u64())
        .ok_or_else(|| "give a size of 64MiB or more, such as 16GiB".into())
}
