//! The commands that every job's program has.

mod arrange;
mod audit;
mod backup;
mod events;
mod export;
mod form;
mod grow;
mod handover;
mod init;
mod keyed;
mod load;
mod node;
mod program;
mod release;
mod replace_keys;
mod resize;
mod salvage;
mod set_time_back;
mod signals;
mod status;
mod ticket;
mod token;
mod trace;
mod trust_order;
mod up;
mod vouch;
mod watch;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

pub use self::events::EventOptions;
use crate::Job;
use crate::blocking::block_on;
use crate::output::unless_reader_left;

/// The standard commands. To add others, flatten this into an enum of your own:
///
/// ```no_run
/// # fn job() -> tidewater::Job { tidewater::Job::new("idle", |_| {}) }
/// #[derive(clap::Parser)]
/// enum Cli {
///     #[command(flatten)]
///     Standard(tidewater::Command),
///     /// Says hello
///     Hello,
/// }
///
/// fn main() -> std::process::ExitCode {
///     tidewater::exit(match <Cli as clap::Parser>::parse() {
///         Cli::Standard(command) => command.run(&job()),
///         Cli::Hello => Ok(println!("hello")),
///     })
/// }
/// ```
#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new cluster's configuration
    Init(init::Init),
    /// Run one node in the foreground
    Node(node::Node),
    /// Make a cluster of nodes that are all up and empty, or restore one from a backup. Safe to repeat
    Form(form::Form),
    /// Print the ticket that `form` needs if it is run on a copy of the cluster's folder
    Ticket(ticket::Ticket),
    /// Run every node of a cluster on this machine, until Ctrl-C
    Up(up::Up),
    /// Add nodes to a running cluster
    AddNode(resize::AddNode),
    /// Move all that a stopped cluster of one node has to a new cluster of several
    Grow(grow::Grow),
    /// Remove nodes, dead or alive, from a running cluster
    RemoveNode(resize::RemoveNode),
    /// Tell a running cluster which zone each node is in
    SetZones(arrange::SetZones),
    /// Change how many replicas a running cluster has
    SetReplicas(arrange::SetReplicas),
    /// Write a cluster's configuration again, with new keys and tokens
    ReplaceKeys(replace_keys::ReplaceKeys),
    /// Add, revoke or list a running cluster's tokens, or hand producers over
    #[command(subcommand)]
    Token(token::Token),
    /// Show what administrators have done, and which requests were refused for their tokens
    Audit(audit::Audit),
    /// Hand a running cluster over to this build, whose answers may differ from now on
    ChangeJob(handover::Handover),
    /// Hand a running cluster over to this build, which must give the old one's answers
    Upgrade(handover::Upgrade),
    /// Call off a job change or an upgrade, and try a failed epoch again
    Resume(handover::Resume),
    /// After a false leap of the clocks, and once they are right again, go on from their time
    SetTimeBack(set_time_back::SetTimeBack),
    /// Print this build's digests of made-up input, for another build's --same-as
    #[command(hide = true)]
    Samples(crate::comparison::Samples),
    /// Copy the latest announced epoch to a folder or to S3, while the job runs
    Backup(backup::Backup),
    /// After a restore or a salvage, take batches in the order in which they come, though they name no epoch
    TrustOrder(trust_order::TrustOrder),
    /// Make a new cluster from what is left of one that has lost a majority of its disks
    Salvage(salvage::Salvage),
    /// Take the vote away from stopped nodes' data folders, before they are moved by copying
    Release(release::Release),
    /// Give a released data folder's vote to one copy of it
    Vouch(vouch::Vouch),
    /// Load CSV, Parquet or Arrow files into an input. Safe to repeat
    Load(load::Load),
    /// Write one whole output, as of one epoch, to a CSV or Parquet file
    Export(export::Export),
    /// Show the cluster's state, and what holds back its oldest epoch
    Status(status::Status),
    /// Print each epoch's announcement as it is made
    Watch(watch::Watch),
    /// Show where recent epochs' time went, from the last batch to the announcement
    Trace(trace::Trace),
}

impl Command {
    /// Runs the command to its end. Call it from outside any async runtime.
    pub fn run(self, job: &Job) -> Result<()> {
        match self {
            Command::Init(init) => init.run(),
            Command::Node(node) => node.run(job),
            Command::Form(form) => block_on(form.run(job)),
            Command::Ticket(ticket) => ticket.run(),
            Command::Up(up) => up.run(job),
            Command::AddNode(add) => block_on(add.run()),
            Command::Grow(grow) => grow.run(job),
            Command::RemoveNode(remove) => block_on(remove.run()),
            Command::SetZones(set) => block_on(set.run()),
            Command::SetReplicas(set) => block_on(set.run()),
            Command::ReplaceKeys(replace) => replace.run(),
            Command::Token(token) => block_on(token.run()),
            Command::Audit(audit) => unless_reader_left(block_on(audit.run())),
            Command::ChangeJob(change) => block_on(change.change_job(job)),
            Command::Upgrade(upgrade) => block_on(upgrade.run(job)),
            Command::Resume(resume) => block_on(resume.run()),
            Command::SetTimeBack(set_back) => block_on(set_back.run()),
            Command::Samples(samples) => samples.run(job),
            Command::Backup(backup) => block_on(backup.run()),
            Command::TrustOrder(trust) => block_on(trust.run()),
            Command::Salvage(salvage) => salvage.run(job),
            Command::Release(release) => release.run(),
            Command::Vouch(vouch) => vouch.run(),
            Command::Load(load) => load.run(job),
            Command::Export(export) => block_on(export.run()),
            Command::Status(status) => unless_reader_left(block_on(status.run())),
            Command::Trace(trace) => unless_reader_left(block_on(trace.run())),
            Command::Watch(watch) => unless_reader_left(block_on(watch.run())),
        }
    }
}

/// A whole program: the standard commands, for `job`.
pub fn main(job: Job) -> ExitCode {
    /// A Tidewater job. To try it on this machine: up DIR
    #[derive(Parser)]
    #[command(version)]
    struct Cli {
        #[command(subcommand)]
        command: Command,
    }
    exit(Cli::parse().command.run(&job))
}

/// Prints an error on one line.
pub fn exit(result: Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    // `eprintln!` would panic on a full disk, and so abort a node.
    writeln!(io::stderr(), "error: {error:#}").ok();
    ExitCode::FAILURE
}
