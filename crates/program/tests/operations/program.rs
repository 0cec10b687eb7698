//! Runs the real program in a folder of its own.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use reqwest::blocking::{Client, RequestBuilder};
use reqwest::{Certificate, Method};
use tempfile::TempDir;
use tidewater::local::free_ports;

pub const BATCH: &str = "/v1/inputs/links/batches/test/0";
pub const LINKS: &str = "from,to,delta\n1,2,1\n2,3,1\n7,9,1\n";
pub const DIGEST: &str = "8817682aba752ef7";

/// A working folder and some free ports. Arguments may name the first as `PORT`.
pub struct Site {
    dir: TempDir,
    pub port: u16,
}

/// A command in the background, with all its output in one file. It is killed when dropped.
pub struct Running {
    child: Child,
    output: PathBuf,
}

impl Site {
    pub fn new() -> Site {
        Site { dir: TempDir::new().unwrap(), port: free_ports(12).unwrap() }
    }

    /// With the cluster `c`, whose only node is ready, and whose epochs close only on request.
    pub fn with_one_node(workers: u32) -> (Site, Running) {
        let site = Site::new();
        site.run(&format!("init c --nodes 1 --workers {workers} --port PORT --epoch-every manual"));
        let node = site.node(0);
        site.wait_until_ready(0);
        (site, node)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn spawn(&self, arguments: &str) -> Running {
        self.launch(Command::new(env!("CARGO_BIN_EXE_tidewater")), arguments)
    }

    /// Like [`Site::spawn`], for a process that may have only so many files and sockets open.
    pub fn spawn_with_descriptors(&self, descriptors: u32, arguments: &str) -> Running {
        let mut shell = Command::new("sh");
        let script = format!(r#"ulimit -n {descriptors} && exec "$0" "$@""#);
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_tidewater")]);
        self.launch(shell, arguments)
    }

    /// Like [`Site::spawn`], for a process that reads `input` from a pipe.
    pub fn spawn_with_pipe(&self, input: &str, arguments: &str) -> Running {
        let (mut shell, script) = (Command::new("sh"), r#"printf %s "$INPUT" | "$0" "$@""#);
        shell.env("INPUT", input).args(["-c", script, env!("CARGO_BIN_EXE_tidewater")]);
        self.launch(shell, arguments)
    }

    fn launch(&self, mut command: Command, arguments: &str) -> Running {
        let (file, output): (File, _) =
            tempfile::NamedTempFile::new_in(&self.dir).unwrap().keep().unwrap();
        command.args(arguments.replace("PORT", &self.port.to_string()).split(' '));
        command.current_dir(&self.dir).stdout(file.try_clone().unwrap()).stderr(file);
        Running { child: command.spawn().unwrap(), output }
    }

    pub fn node(&self, id: u16) -> Running {
        self.node_with(id, &[])
    }

    pub fn node_with(&self, id: u16, environment: &[(&str, &str)]) -> Running {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.envs(environment.iter().copied());
        let flags = format!("--config c/cluster.toml --id {id} --data data-{id} --threads 2");
        self.launch(command, &format!("node {flags}"))
    }

    /// Runs a command that must succeed, and returns its output.
    pub fn run(&self, arguments: &str) -> String {
        let mut running = self.spawn(arguments);
        assert!(running.wait().success(), "{arguments}: {}", running.output());
        running.output()
    }

    /// Runs a command that must fail with one line, which must include `expected`.
    pub fn refuse(&self, arguments: &str, expected: &str) {
        let mut running = self.spawn(arguments);
        let (status, output) = (running.wait(), running.output());
        let clear = output.lines().count() == 1 && output.contains(expected);
        assert!(status.code() == Some(1) && clear, "{arguments}: {status}: {output}");
    }

    /// A request to the port `offset` above the first, over TLS if the cluster in `c` has it.
    pub fn request(&self, offset: u16, method: Method, path: &str) -> RequestBuilder {
        let (mut client, mut scheme) = (Client::builder().no_proxy(), "http");
        if let Ok(pem) = fs::read(self.path("c/ca.pem")) {
            client = client.add_root_certificate(Certificate::from_pem(&pem).unwrap());
            scheme = "https";
        }
        let url = format!("{scheme}://127.0.0.1:{}{path}", self.port + offset);
        client.build().unwrap().request(method, url).header("content-type", "text/csv")
    }

    /// The first time, this also forms the cluster in `c`, so every node must have been started.
    pub fn wait_until_ready(&self, offset: u16) {
        if !self.path("c/formed").exists() {
            self.run("form c");
        }
        wait_until("a node is ready", || {
            status(self.request(offset, Method::GET, "/readyz")) == 200
        });
    }

    /// Sends [`LINKS`] and closes epoch 0.
    pub fn load(&self) {
        assert_eq!(status(self.request(0, Method::PUT, BATCH).body(LINKS)), 200);
        assert_eq!(status(self.request(0, Method::POST, "/v1/epochs/0/close")), 200);
    }
}

impl Running {
    pub fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    pub fn signal(&self, name: &str) {
        let script = format!("kill -{name} {}", self.child.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    }

    /// The most memory that it has ever taken.
    pub fn peak_memory_kib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    }

    pub fn is_alive(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn wait(&mut self) -> ExitStatus {
        wait_until("a command ends", || !self.is_alive());
        self.child.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
        let output = fs::read_to_string(&self.output).unwrap_or_default();
        assert!(std::thread::panicking() || !output.contains("panicked at"), "{output}");
    }
}

/// The reply's status, or 0 if there was none.
pub fn status(request: RequestBuilder) -> u16 {
    request.send().map_or(0, |reply| reply.status().as_u16())
}

pub fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !done() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
