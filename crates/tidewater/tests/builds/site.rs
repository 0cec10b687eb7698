//! Real processes of several builds of one job. Each is this test program, run again in the role
//! of the job's own program.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode};
use std::time::{Duration, Instant};

use clap::Parser;
use reqwest::Method;
use reqwest::blocking::{Client, Response};
use serde_json::Value;
use tempfile::TempDir;
use tidewater::local::free_ports;

use crate::job::Version;

const NODES: u16 = 3;

/// While a file of this name exists, a thread of every node panics outside the job's code.
pub const BROKEN_INVARIANT: &str = "broken-invariant";

#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    command: tidewater::Command,
}

/// Not a test: this is where [`Site::spawn`] enters.
#[test]
#[ignore = "it is the program that the other tests run"]
fn program() {
    let (Ok(version), Ok(arguments)) = (std::env::var("VERSION"), std::env::var("ARGUMENTS"))
    else {
        return;
    };
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(Duration::from_millis(50));
            assert!(!Path::new(BROKEN_INVARIANT).exists());
        }
    });
    let Cli { command } = Cli::parse_from(["payments"].into_iter().chain(arguments.split(' ')));
    let version = Version::named(&version);
    let job = match std::env::var_os("NAMED_BY_VERSION") {
        Some(_) => version.job().with_build(tidewater::Build(version as u64 + 1)),
        None => version.job(),
    };
    let code = tidewater::exit(command.run(&job));
    std::process::exit((code != ExitCode::SUCCESS).into());
}

/// A folder with a cluster of three nodes in it.
pub struct Site {
    dir: TempDir,
    /// Node 0's.
    pub port: u16,
    /// The file to run. While there is none, each version names its own build.
    pub executable: Option<PathBuf>,
    /// Whether programs ignore an alarm that they do not handle, as the first in a container does.
    pub ignores_alarms: bool,
    /// Each node's budget, if it is not to go by the machine's memory.
    pub memory: Option<&'static str>,
}

/// A command in the background, with all its output in one file. It is killed when dropped.
pub struct Running {
    child: Child,
    output: PathBuf,
}

impl Site {
    pub fn new() -> Site {
        let (dir, port) = (TempDir::new().unwrap(), free_ports(4 * NODES).unwrap());
        let site = Site { dir, port, executable: None, ignores_alarms: false, memory: None };
        let init = format!("init c --nodes {NODES} --port {port} --workers 3 --epoch-every manual");
        site.run(Version::First, &init);
        site
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn spawn(&self, version: Version, arguments: &str) -> Running {
        let (file, output): (File, _) =
            tempfile::NamedTempFile::new_in(&self.dir).unwrap().keep().unwrap();
        let this = std::env::current_exe().unwrap();
        let program = self.executable.as_ref().unwrap_or(&this);
        let mut command = Command::new(program);
        if self.ignores_alarms {
            command = Command::new("sh");
            command.args(["-c", r#"trap '' ALRM; exec "$0" "$@""#]).arg(program);
        }
        command.args(["--exact", "site::program", "--ignored", "--nocapture"]);
        command.env("VERSION", format!("{version:?}")).env("ARGUMENTS", arguments);
        command.envs(self.memory.map(|budget| ("TIDEWATER_MEMORY", budget)));
        if self.executable.is_none() {
            command.env("NAMED_BY_VERSION", "1");
        }
        command.current_dir(&self.dir).stdout(file.try_clone().unwrap()).stderr(file);
        Running { child: command.spawn().unwrap(), output }
    }

    /// Writes a program that runs this version, and returns its path.
    pub fn program(&self, version: Version) -> String {
        let this = std::env::current_exe().unwrap();
        let script = format!(
            "#!/bin/sh\nVERSION={version:?} ARGUMENTS=\"$*\" exec {this:?} --exact site::program --ignored --nocapture"
        );
        // Another test's fork could keep a file that this process writes open, and so from being run.
        let write =
            ["-c", r#"echo "$0" > "$1" && chmod +x "$1""#, &script, &format!("{version:?}")];
        assert!(Command::new("sh").args(write).current_dir(&self.dir).status().unwrap().success());
        format!("./{version:?}")
    }

    /// Runs a command that must fail, and say `why`.
    #[track_caller]
    pub fn expect_refusal(&self, version: Version, arguments: &str, why: &str) {
        let mut running = self.spawn(version, arguments);
        assert!(
            !running.succeeds() && running.output().contains(why),
            "{arguments}: {}",
            running.output()
        );
    }

    /// Runs a command that must succeed, and returns its output.
    pub fn run(&self, version: Version, arguments: &str) -> String {
        let mut running = self.spawn(version, arguments);
        assert!(running.succeeds(), "{arguments}: {}", running.output());
        running.output()
    }

    pub fn start(&self, version: Version) -> Vec<Running> {
        (0..NODES).map(|id| self.start_node(version, id)).collect()
    }

    pub fn start_node(&self, version: Version, id: u16) -> Running {
        self.spawn(
            version,
            &format!("node --config c/cluster.toml --id {id} --data d{id} --threads 2"),
        )
    }

    /// Starts any node that has stopped, as a supervisor would. Returns how many there were.
    pub fn revive(&self, version: Version, nodes: &mut [Running]) -> usize {
        let stopped = (0..).zip(nodes).filter_map(|(id, it)| (!it.is_alive()).then_some((id, it)));
        stopped.map(|(id, node)| *node = self.start_node(version, id)).count()
    }

    /// Starts a new cluster.
    pub fn form(&self, version: Version) -> Vec<Running> {
        let nodes = self.start(version);
        self.run(version, "form c");
        self.wait_until_ready();
        nodes
    }

    /// Forms a cluster of the `old` version, pays 5 in epoch 0, and starts the `new` one in its place.
    pub fn change_job_after_one_epoch(&self, old: Version, new: Version) -> Vec<Running> {
        let nodes = self.form(old);
        self.pay(0, 5);
        self.run(new, "change-job c --keep-open");
        drop(nodes);
        self.start(new)
    }

    pub fn wait_until_ready(&self) {
        wait_until("every node is ready", || (0..NODES).all(|it| self.get(it, "/readyz").0 == 200));
    }

    /// What `status` prints, whether or not the node can vouch for an answer.
    pub fn status_command(&self) -> String {
        let mut status =
            self.spawn(Version::First, &format!("status --to 127.0.0.1:{}", self.port));
        status.succeeds();
        status.output()
    }

    pub fn send(&self, node: u16, method: Method, path: &str, body: &str) -> Option<Response> {
        let url = format!("http://127.0.0.1:{}{path}", self.port + node);
        let request = Client::builder().no_proxy().build().unwrap().request(method, url);
        request.header("content-type", "text/csv").body(body.to_owned()).send().ok()
    }

    /// The reply's status and body, or 0 if there was none.
    pub fn get(&self, node: u16, path: &str) -> (u16, String) {
        let reply = self.send(node, Method::GET, path, "");
        reply.map_or((0, String::new()), |it| (it.status().as_u16(), it.text().unwrap_or_default()))
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.get(0, "/v1/status").1).unwrap_or_default()
    }

    /// Sends one payment in `epoch`, and closes it.
    pub fn pay(&self, epoch: u64, cents: u64) {
        self.send_payment(epoch, cents);
        self.insist(Method::POST, &format!("/v1/epochs/{epoch}/close"), "");
    }

    pub fn send_payment(&self, epoch: u64, cents: u64) {
        let batch = format!("/v1/inputs/payments/batches/test/{epoch}?epoch={epoch}");
        self.insist(Method::PUT, &batch, &format!("cents\n{cents}\n"));
    }

    pub fn insist(&self, method: Method, path: &str, body: &str) {
        wait_until(path, || {
            self.send(0, method.clone(), path, body).is_some_and(|it| it.status() == 200)
        });
    }

    /// The digests of the first `count` epochs, once they are announced.
    pub fn digests(&self, count: usize) -> Vec<String> {
        self.digests_from(0, count)
    }

    pub fn digests_from(&self, first: u64, count: usize) -> Vec<String> {
        wait_until("the epochs are announced", || {
            self.status()["announced_epoch"].as_u64() >= Some(first + count as u64 - 1)
        });
        let events =
            self.send(0, Method::GET, &format!("/v1/announcements?from={first}"), "").unwrap();
        let digest = |line: String| {
            let announcement: Value = serde_json::from_str(line.strip_prefix("data:")?).unwrap();
            Some(announcement["digest"].as_str().unwrap().to_owned())
        };
        BufReader::new(events).lines().map(Result::unwrap).filter_map(digest).take(count).collect()
    }
}

impl Running {
    pub fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    pub fn signal(&self, name: &str) {
        let id = self.child.id().to_string();
        assert!(Command::new("kill").args([name, &id]).status().unwrap().success());
    }

    pub fn is_alive(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn succeeds(&mut self) -> bool {
        wait_until("a command ends", || !self.is_alive());
        self.child.wait().unwrap().success()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let output = fs::read_to_string(&self.output).unwrap_or_default();
        if std::thread::panicking() {
            eprintln!("a command whose exit status is {:?} said:\n{output}", self.child.try_wait());
        }
        self.child.kill().and_then(|()| self.child.wait()).ok();
        // The panics that these tests plant are all in their own files.
        let mut places = output.split("panicked at ").skip(1);
        let are_planted = places.all(|it| it.starts_with("crates/tidewater/tests/"));
        assert!(std::thread::panicking() || are_planted, "{output}");
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !done() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
