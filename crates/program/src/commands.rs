//! The subcommands. Those that every job has come from the `tidewater` crate.

mod batch;
mod bench;
mod check;
mod demo;
mod feed;
mod generate;
mod reads;
mod recipe;
mod record;
mod replay;
mod ring;
mod runtime;
mod team;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tidewater::Job;

use self::runtime::block_on;

/// Runs `job` with the standard command line, and a few tools for rings.
pub fn main(job: &Job) -> ExitCode {
    // `demo` and `bench` run nodes in this process.
    tidewater::abort_on_panic();
    tidewater::exit(Arguments::parse().command.run(job))
}

/// Finds rings of linked accounts in a stream of changes, and says exactly when each result is final.
#[derive(Parser)]
#[command(name = "tidewater", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Watch the job find a fraud ring in generated data, with nothing to set up.
    Demo(demo::Demo),
    #[command(flatten)]
    Standard(Box<tidewater::Command>),
    /// Show an account's ring and its members.
    Ring(ring::Ring),
    #[command(flatten)]
    Reads(reads::Reads),
    /// Feed an input from a Kafka topic exactly once, and publish announcements and alerts.
    Kafka(Box<tidewater_kafka::Kafka>),
    /// Write a workload file to standard output.
    Generate(generate::Generate),
    /// Feed a workload file to a cluster with manual epochs.
    Replay(replay::Replay),
    /// Generate a workload, feed it, time every epoch, and check every answer.
    Bench(bench::Bench),
    /// Check the digests that `bench --json` recorded, from the seed.
    Check(check::Check),
}

impl Command {
    fn run(self, job: &Job) -> Result<()> {
        match self {
            Self::Demo(demo) => demo.run(job),
            Self::Standard(standard) => standard.run(job),
            Self::Ring(ring) => block_on(ring.run()),
            Self::Reads(reads) => tidewater::unless_reader_left(block_on(reads.run())),
            Self::Kafka(kafka) => kafka.run(job),
            Self::Generate(generate) => tidewater::unless_reader_left(generate.run()),
            Self::Replay(replay) => block_on(replay.run()),
            Self::Bench(bench) => bench.run(),
            Self::Check(check) => check.run(),
        }
    }
}
