//! One node of a local cluster: a child process, or threads of this one.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Error, Result, anyhow};
use rustix::process::{Pid, Signal, kill_process};
use tidewater_server::{Config, Options, Server};

use crate::Job;

pub(super) enum Launcher {
    Threads(Box<Job>),
    Program(PathBuf),
}

/// Dropping a node kills it.
pub(super) enum LocalNode {
    Threads(Server),
    Process(Process),
}

pub(super) struct Process {
    child: Child,
    log: PathBuf,
}

impl Launcher {
    pub(super) fn start(&self, config: &Config, node: u16, data: PathBuf) -> Result<LocalNode> {
        let program = match self {
            Launcher::Program(program) => program,
            Launcher::Threads(job) => {
                let options =
                    Options { id: node.into(), data, threads: None, memory: None, upgrades: false };
                return Server::start(job, config, &options).map(LocalNode::Threads);
            }
        };
        let log = data.with_extension("log");
        let output = File::options().create(true).append(true).mode(0o600).open(&log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        let mut command = Command::new(program);
        command.arg("node").arg("--config").arg(config.path());
        command.args(["--id", &node.to_string(), "--data"]).arg(data).arg("--supervised");
        command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output);
        let child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
        Ok(LocalNode::Process(Process { child, log }))
    }
}

impl LocalNode {
    pub(super) fn pid(&self) -> Option<u32> {
        match self {
            LocalNode::Threads(_) => None,
            LocalNode::Process(process) => Some(process.child.id()),
        }
    }

    pub(super) fn ask_to_stop(&self) {
        match self {
            LocalNode::Threads(server) => server.stopper().stop(),
            LocalNode::Process(it) => _ = kill_process(Pid::from_child(&it.child), Signal::TERM),
        }
    }

    pub(super) fn has_stopped(&mut self) -> bool {
        match self {
            LocalNode::Threads(server) => server.has_stopped(),
            LocalNode::Process(process) => !matches!(process.child.try_wait(), Ok(None)),
        }
    }

    /// Whether it is running, and if a process is not, how it ended.
    pub(super) fn state(&mut self) -> String {
        if let LocalNode::Process(process) = self
            && let Ok(Some(status)) = process.child.try_wait()
        {
            return format!("has stopped with {status}");
        }
        if self.has_stopped() { "has stopped" } else { "is running" }.into()
    }

    /// Why a node that has stopped did so.
    pub(super) fn last_words(self) -> Error {
        let mut process = match self {
            LocalNode::Threads(it) => {
                return it.wait().err().unwrap_or_else(|| anyhow!("on request"));
            }
            LocalNode::Process(process) => process,
        };
        let log = fs::read_to_string(&process.log).unwrap_or_default();
        match (
            log.lines().last().and_then(|line| line.strip_prefix("error: ")),
            process.child.wait(),
        ) {
            (Some(error), _) => anyhow!("{error}"),
            (None, Ok(status)) => anyhow!("{status}; see {}", process.log.display()),
            (None, Err(error)) => error.into(),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}
