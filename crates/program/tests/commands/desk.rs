//! Running the program against a cluster of its own processes.

#[path = "../../../tidewater/tests/watched/mod.rs"]
mod watched;

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;
use tidewater::local::Plan;

use self::watched::Watched;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

/// A folder, and a cluster that commands run there talk to.
pub struct Desk {
    pub folder: tempfile::TempDir,
    pub cluster: Watched,
}

impl Desk {
    pub fn new() -> Self {
        Self::with(Plan { workers: Some(4), ..Plan::nodes(2) })
    }

    pub fn with(plan: Plan) -> Self {
        let cluster = Watched::start(Path::new(PROGRAM), &plan);
        Self { folder: tempfile::tempdir().unwrap(), cluster }
    }

    pub fn command(&self, words: &str) -> Command {
        let words = words.replace("NODES", &self.cluster.addresses().join(","));
        let mut command = Command::new(PROGRAM);
        command.args(words.split(' ')).current_dir(&self.folder);
        command
    }

    pub fn run(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    /// Runs a command into a pipe whose reader has left.
    pub fn run_unread(&self, words: &str) -> Output {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        self.command(words).stdout(writer).output().unwrap()
    }

    /// Runs a command that reads `input` from a pipe.
    pub fn pipe(&self, words: &str, input: &str) -> Output {
        let (reader, mut writer) = std::io::pipe().unwrap();
        std::thread::scope(|scope| {
            // The command may refuse before it has read everything.
            scope.spawn(move || writer.write_all(input.as_bytes()));
            self.command(words).stdin(reader).output().unwrap()
        })
    }

    pub fn status(&self) -> Value {
        succeeded(&self.run("status --to NODES --json")).remove(0)
    }

    /// The size of account 0's ring.
    pub fn size_at(&self, epoch: u64) -> Value {
        succeeded(&self.run(&format!("ring 0 --epoch {epoch} --to NODES --json")))[0]["size"].take()
    }

    pub fn write(&self, file: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join(file), contents).unwrap();
    }

    /// Runs a command for each of two parts at once, with `PART` replaced by its number.
    pub fn run_both(&self, words: &str) -> [Output; 2] {
        std::thread::scope(|scope| {
            let runs =
                ["0", "1"].map(|part| scope.spawn(|| self.run(&words.replace("PART", part))));
            runs.map(|run| run.join().unwrap())
        })
    }
}

pub fn run(words: &str) -> Output {
    Command::new(PROGRAM).args(words.split(' ')).output().unwrap()
}

pub fn lines(output: &Output) -> Vec<Value> {
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

#[track_caller]
pub fn succeeded(output: &Output) -> Vec<Value> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    lines(output)
}

#[track_caller]
pub fn assert_fails(output: &Output, saying: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(saying), "it said: {said}");
    assert!(!said.contains("panicked at"), "it said: {said}");
}

/// Returns an address that leads to `node`. Each piece of a request waits there until `inspect` has seen it.
pub fn relay(node: String, inspect: impl Fn(&str) + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&node) else { continue };
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            std::thread::spawn(move || {
                _ = std::io::copy(&mut replies, &mut back);
                back.shutdown(Shutdown::Both)
            });
            let inspect = inspect.clone();
            std::thread::spawn(move || {
                let mut piece = [0; 1 << 16];
                while let Ok(len @ 1..) = near.read(&mut piece) {
                    inspect(&String::from_utf8_lossy(&piece[..len]));
                    _ = far.write_all(&piece[..len]);
                }
                far.shutdown(Shutdown::Both)
            });
        }
    });
    address
}
