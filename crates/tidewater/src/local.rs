//! A whole cluster on this machine, for demonstrations, benchmarks and tests.

mod node;
mod ports;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tempfile::TempDir;
use tidewater_server::rows::Ids;
use tidewater_server::{Config, EpochEvery};

use self::node::{Launcher, LocalNode};
pub use self::ports::free_ports;
use crate::blocking::block_on;
use crate::formation::{Attempt, Formation, FormedNote};
use crate::layout::{IdType, Layout};
use crate::timing::{LOCAL_POLL, PROBE_TIMEOUT, READY_WITHIN, STOP_WITHIN};
use crate::{Job, Target};

/// How much of each node's log is shown after a panic. It has room for a node's own backtrace.
const LOG_LINES_SHOWN: usize = 60;

/// The shape of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct Plan {
    /// How many nodes.
    pub nodes: u16,
    /// The first of `2 * nodes` ports, or `None` to find free ones.
    pub port: Option<u16>,
    /// The workers of one replica, or `None` for one on each core.
    pub workers: Option<u32>,
    /// Copies of the computation.
    pub replicas: u32,
    /// How often epochs close, or `None` if clients close them.
    pub epoch_every: Option<Duration>,
    /// For how long past epochs can be read, or `None` for the default.
    pub keep: Option<Duration>,
    /// What its accounts are.
    pub ids: Ids,
    /// A folder for the cluster, or `None` for a temporary one that goes when the cluster does.
    pub dir: Option<PathBuf>,
}

impl Plan {
    /// One replica with manual epochs, on free ports and in a temporary folder.
    pub fn nodes(nodes: u16) -> Plan {
        Plan {
            nodes,
            port: None,
            workers: None,
            replicas: 1,
            epoch_every: None,
            keep: None,
            ids: Ids::Numbers,
            dir: None,
        }
    }
}

/// Nodes with real sockets and disks, which are killed when this is dropped. If a panic drops it, it
/// first prints whether each node is running, and the end of its log.
///
/// Its methods block, and may be called from inside an async runtime.
pub struct LocalCluster {
    nodes: Vec<Option<LocalNode>>,
    config: Config,
    launcher: Launcher,
    /// After the nodes, which must stop before their folders go.
    temporary: Option<TempDir>,
}

impl LocalCluster {
    /// Runs the nodes as threads of this process, and waits until they are ready.
    pub fn in_process(job: &Job, plan: &Plan) -> Result<LocalCluster> {
        LocalCluster::create(Launcher::Threads(Box::new(job.clone())), plan)
    }

    /// Runs each node as `program node …`, logging to `node-I.log`, and waits until they are ready.
    pub fn processes(program: &Path, plan: &Plan) -> Result<LocalCluster> {
        LocalCluster::create(Launcher::Program(program.to_owned()), plan)
    }

    /// Starts the nodes of an existing configuration, without waiting for them.
    pub(crate) fn supervise(program: &Path, config: Config) -> Result<LocalCluster> {
        LocalCluster::launch(Launcher::Program(program.to_owned()), config)
    }

    fn create(launcher: Launcher, plan: &Plan) -> Result<LocalCluster> {
        let (dir, temporary) = match &plan.dir {
            Some(dir) => (dir.clone(), None),
            None => TempDir::with_prefix("tidewater-").map(|it| (it.path().into(), Some(it)))?,
        };
        let layout = Layout {
            nodes: Some(plan.nodes),
            port: Some(plan.port.map_or_else(|| free_ports(plan.nodes.saturating_mul(2)), Ok)?),
            workers: plan.workers,
            replicas: Some(plan.replicas),
            epoch_every: Some(EpochEvery(plan.epoch_every)),
            keep: plan.keep.map(tidewater_server::Keep),
            ids: Some(if plan.ids.are_numbers() { IdType::Numbers } else { IdType::Text }),
            kinds: plan.ids.kinds().into(),
            ..Layout::default()
        };
        let mut cluster = LocalCluster::launch(launcher, layout.create(&dir)?)?;
        cluster.temporary = temporary;
        cluster.form()?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    fn launch(launcher: Launcher, config: Config) -> Result<LocalCluster> {
        let nodes = config.nodes.iter().map(|_| None).collect();
        let mut cluster = LocalCluster { nodes, config, launcher, temporary: None };
        for node in 0..cluster.nodes.len() {
            if !cluster.config.nodes[node].removed {
                cluster.start(node as u16)?;
            }
        }
        Ok(cluster)
    }

    /// Every node's `HOST:PORT`, for a client.
    pub fn addresses(&self) -> Vec<String> {
        self.config.nodes.iter().map(|node| node.http.to_string()).collect()
    }

    /// The folder with `cluster.toml`, and the nodes' logs and data.
    pub fn dir(&self) -> &Path {
        &self.config.dir
    }

    /// One node's data folder.
    pub fn data_dir(&self, node: u16) -> PathBuf {
        self.config.dir.join(format!("node-{node}"))
    }

    /// The process of a node that is running as one.
    pub fn pid(&self, node: u16) -> Option<u32> {
        self.nodes[usize::from(node)].as_ref()?.pid()
    }

    /// Stops a node with no warning: with SIGKILL, if it is a process.
    pub fn kill(&mut self, node: u16) {
        self.nodes[usize::from(node)] = None;
    }

    /// Starts a node that is not running, on whatever its data folder holds.
    pub fn start(&mut self, node: u16) -> Result<()> {
        ensure!(self.nodes[usize::from(node)].is_none(), "node {node} is already running");
        let started = self.launcher.start(&self.config, node, self.data_dir(node))?;
        self.nodes[usize::from(node)] = Some(started);
        Ok(())
    }

    fn form(&mut self) -> Result<()> {
        let (mut formation, deadline) =
            (Formation::new(&self.config, None)?, Instant::now() + READY_WITHIN);
        loop {
            let why = match block_on(formation.attempt())? {
                Attempt::Formed { .. } => return FormedNote::of(&self.config).leave(),
                Attempt::Forbidden(why) => bail!(why),
                Attempt::Waiting(why) => why,
                Attempt::Restoring(_) => unreachable!("no backup was named"),
            };
            self.check_alive()?;
            ensure!(Instant::now() < deadline, "no cluster formed within {READY_WITHIN:?}: {why}");
            std::thread::sleep(LOCAL_POLL);
        }
    }

    /// Waits until every running node serves, with its log and fragments whole. Fails if one stops
    /// by itself.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_WITHIN;
        while !(self.all_pass("/readyz") && self.is_serving()) {
            self.check_alive()?;
            ensure!(Instant::now() < deadline, "the cluster was not ready after {READY_WITHIN:?}");
            std::thread::sleep(LOCAL_POLL);
        }
        self.check_alive()
    }

    /// Fails with the last words of a node that has stopped by itself, once for each such node.
    pub fn check_alive(&mut self) -> Result<()> {
        for (node, started) in self.nodes.iter_mut().enumerate() {
            if let Some(stopped) = started.take_if(LocalNode::has_stopped) {
                return Err(stopped.last_words().context(format!("node {node} has stopped")));
            }
        }
        Ok(())
    }

    /// Whether clients can use every running node.
    pub(crate) fn is_serving(&self) -> bool {
        self.all_pass("/servingz")
    }

    fn all_pass(&self, probe_path: &str) -> bool {
        let running = self.addresses().into_iter().zip(&self.nodes).filter(|it| it.1.is_some());
        let running: Vec<String> = running.map(|(address, _)| address).collect();
        let probe = async {
            for address in running {
                let client = Target::prober_of(&self.config, address)?;
                client.with_stall_timeout(PROBE_TIMEOUT).get(probe_path).await?;
            }
            Ok(())
        };
        block_on(probe).is_ok()
    }

    pub(crate) fn running(&self) -> usize {
        self.nodes.iter().flatten().count()
    }

    /// Lets every node finish its requests and stop, and kills those that take too long.
    pub fn stop(mut self) {
        self.nodes.iter().flatten().for_each(LocalNode::ask_to_stop);
        let deadline = Instant::now() + STOP_WITHIN;
        while !self.nodes.iter_mut().flatten().all(LocalNode::has_stopped)
            && Instant::now() < deadline
        {
            std::thread::sleep(LOCAL_POLL);
        }
    }
}

/// A test that fails would otherwise take the nodes' logs with it, and they may be all that says why.
impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for node in 0..self.nodes.len() {
            let state = self.nodes[node].as_mut().map_or("is not started".into(), LocalNode::state);
            let log = fs::read(self.data_dir(node as u16).with_extension("log"));
            let log = String::from_utf8_lossy(log.as_deref().unwrap_or_default());
            let tail = log.lines().skip(log.lines().count().saturating_sub(LOG_LINES_SHOWN));
            eprintln!("node {node} at {} {state}", self.config.nodes[node].http);
            tail.for_each(|line| eprintln!("    {line}"));
        }
    }
}
