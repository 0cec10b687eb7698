//! The two ways to run a script. CPU time and memory come from `/proc`, so only on Linux.

use std::io::{BufRead, BufReader, BufWriter, Write};
use std::process::{Command, Stdio};
use std::time::Instant;
use std::{env, fs, process, thread};

use anyhow::{Context, Result};
use tidewater::Epoch;
use tidewater_pool::Standalone;
use tidewater_rings::{Change, LINKS, dataflow};

use crate::Options;
use crate::script::Script;

/// How one epoch went.
#[derive(Debug)]
pub struct Measured {
    pub digest: u64,
    pub latency_ms: f64,
    pub iterations: f64,
    pub cpu_ms: f64,
    /// Now, and at most.
    pub mebibytes: (u64, u64),
}

/// Takes the readings of some processes after each epoch.
struct Meter {
    processes: Vec<String>,
    verbose: bool,
    epochs: Vec<Measured>,
}

/// The job alone. Each epoch arrives in one burst once the last is complete, which is the worst case.
pub fn alone(script: &Script, options: &Options) -> Result<Vec<Measured>> {
    let run = Standalone::start(dataflow, options.workers, options.threads)?;
    let (mut meter, mut digest) = (Meter::new(vec![process::id().to_string()], options), 0u64);
    for number in script.epochs() {
        let changes = script.changes(number).into_iter();
        let changes: Vec<_> =
            changes.map(|it| Change { from: it.from, to: it.to, delta: it.delta }).collect();
        let (epoch, started) = (Epoch(number.into()), Instant::now());
        changes.chunks(8192).for_each(|batch| run.feed(LINKS, epoch, batch));
        run.engine().close(epoch, false);
        let done = run.wait_for(epoch);
        digest = digest.wrapping_add(done.digest_change);
        meter.note(digest, started.elapsed().as_secs_f64() * 1e3, done.iterations as f64);
    }
    Ok(meter.epochs)
}

/// The whole system, as a user runs it: a CSV file, `tidewater up` and `tidewater replay`.
pub fn on_nodes(script: &Script, nodes: u32, options: &Options) -> Result<Vec<Measured>> {
    let (folder, port) = (tempfile::tempdir()?, options.port);
    write_csv(script, BufWriter::new(fs::File::create(folder.path().join("links.csv"))?))?;
    let binary = env::current_exe()?.parent().context("no folder")?.with_file_name("tidewater");
    let start = |arguments: String, output: Stdio| {
        let mut command = Command::new(&binary);
        command.args(arguments.split(' ')).current_dir(&folder);
        command.stdout(output).spawn()
    };
    let up = format!("up cluster --nodes {nodes} --port {port} --epoch-every manual");
    let mut up = start(up, Stdio::null())?;
    let pace = options.epoch_every;
    let replay = format!("replay links.csv --to 127.0.0.1:{port} --epoch-every {pace} --json");
    thread::sleep(std::time::Duration::from_secs(2));
    let mut replay = start(replay, Stdio::piped())?;

    let children = tasks(&up.id().to_string(), "children").join(" ");
    let mut meter = Meter::new(children.split_whitespace().map(str::to_owned).collect(), options);
    for line in BufReader::new(replay.stdout.take().context("no output")?).lines() {
        let line: serde_json::Value = serde_json::from_str(&line?)?;
        let digest = u64::from_str_radix(line["digest"].as_str().unwrap_or_default(), 16)?;
        let figure = |name| line[name].as_f64().unwrap_or_default();
        meter.note(digest, figure("latency_ms"), figure("iterations"));
    }
    replay.wait()?;
    Command::new("kill").args(["-INT", &up.id().to_string()]).status()?;
    up.wait()?;
    Ok(meter.epochs)
}

fn write_csv(script: &Script, mut file: impl Write) -> std::io::Result<()> {
    writeln!(file, "epoch,from,to,delta")?;
    for epoch in script.epochs() {
        for change in script.changes(epoch) {
            writeln!(file, "{epoch},{},{},{}", change.from, change.to, change.delta)?;
        }
    }
    // A link from an account to itself does nothing, but keeps empty epochs at the end in the file.
    writeln!(file, "{},0,0,1", script.epochs().end - 1)?;
    file.flush()
}

impl Meter {
    fn new(processes: Vec<String>, options: &Options) -> Self {
        Self { processes, verbose: options.verbose, epochs: Vec::new() }
    }

    fn note(&mut self, digest: u64, latency_ms: f64, iterations: f64) {
        let threads = self.processes.iter().flat_map(|process| tasks(process, "schedstat"));
        let nanoseconds: f64 = threads.map(|stat| first_number(&stat) as f64).sum();
        let cpu_ms = nanoseconds / 1e6 - self.epochs.iter().map(|it| it.cpu_ms).sum::<f64>();
        let mebibytes = (self.memory("VmRSS:"), self.memory("VmHWM:"));
        let measured = Measured { digest, latency_ms, iterations, cpu_ms, mebibytes };
        if self.verbose {
            println!("{}: {measured:.0?}", self.epochs.len());
        }
        self.epochs.push(measured);
    }

    fn memory(&self, field: &str) -> u64 {
        let status = |process| fs::read_to_string(format!("/proc/{process}/status")).ok();
        let kibibytes = |status: String| Some(first_number(status.split_once(field)?.1));
        self.processes.iter().filter_map(status).filter_map(kibibytes).sum::<u64>() / 1024
    }
}

/// One file of each of a process's threads.
fn tasks(process: &str, file: &str) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| fs::read_to_string(thread.path().join(file)).ok()).collect()
}

fn first_number(text: &str) -> u64 {
    text.split_whitespace().next().and_then(|word| word.parse().ok()).unwrap_or(0)
}
