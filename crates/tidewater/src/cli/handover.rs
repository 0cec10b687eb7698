//! `change-job`, `upgrade` and `resume`: pass a running cluster from one build to another.
//!
//! The first two are run with the *new* program while the old one is still running, and name
//! themselves to the cluster. The handover belongs to the cluster, so they are safe to repeat.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewater_server::{
    BuildObjection, Config, KEPT_BACKUPS_FORMAT, OLDEST_FORMAT, ORDERS_SINCE_FORMAT, latest_format,
};

use crate::client::Client;
use crate::comparison::SameAs;
use crate::timing::{HANDOVER_POLL, NEXT_EPOCH_SLACK};
use crate::{Job, Target, TestCluster};

#[derive(clap::Args)]
pub struct Handover {
    /// The folder that `init` wrote, with cluster.toml and any credentials
    dir: PathBuf,
    /// Take over from this closed epoch, which the old build will never finish
    #[arg(long, value_name = "EPOCH")]
    give_up: Option<u64>,
    /// Close the open epoch too, so that the new build has one to answer look-ups of. Batches that are
    /// pinned to that epoch, and come later, are refused
    #[arg(long)]
    close: bool,
    /// Leave the open epoch for a producer to close. With manual epochs, either this or --close is required
    /// if look-ups would get 503 until then
    #[arg(long, conflicts_with = "close")]
    keep_open: bool,
    /// If the new build must replay announced epochs, and gives other digests, begin a new history and do not
    /// halt. Every reader must then start again
    #[arg(long)]
    allow_new_history: bool,
    /// Print JSON lines
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Upgrade {
    #[command(flatten)]
    handover: Handover,
    /// Keep the cluster running: allow this build beside the old one, and then restart the nodes one at a
    /// time, in the order that this prints
    #[arg(long, conflicts_with_all = ["give_up", "close", "allow_new_history"])]
    rolling: bool,
    #[command(flatten)]
    same_as: SameAs,
}

/// The earliest format of a cluster whose nodes can run beside this build's, in a rolling upgrade.
const OLDEST_FORMAT_BESIDE: u32 = 17;

/// Which kind of handover is asked for.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    JobChange,
    Upgrade,
    RollingUpgrade,
}

#[derive(clap::Args)]
pub struct Resume {
    /// The folder that `init` wrote, with cluster.toml and any credentials
    dir: PathBuf,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Builds {
    build: String,
    job_since: u64,
    next_build: Option<String>,
    fenced_epoch: Option<u64>,
    job_failure: Option<serde::de::IgnoredAny>,
    fence_reason: Option<String>,
    upgrade_undone: Option<String>,
    /// Builds of format 15 do not say.
    disk_format: Option<u32>,
    rollout: Option<Rollout>,
}

/// A rolling upgrade, as a node reports it.
#[derive(Serialize, Deserialize)]
pub(super) struct Rollout {
    to: String,
    nodes_to_restart: Vec<u32>,
    step: String,
}

impl fmt::Display for Rollout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Rollout { to, nodes_to_restart, step } = self;
        writeln!(f, "A rolling upgrade is under way: {step}.")?;
        write!(
            f,
            "Restart these nodes with build {to}, each once all are ready: {nodes_to_restart:?}"
        )
    }
}

#[derive(Deserialize)]
struct Resumes {
    resumes: u64,
}

impl Builds {
    /// The first epoch that the current build answers for. During its trial, that is the fence.
    fn first_epoch(&self) -> u64 {
        let is_on_trial = self.job_failure.is_none() && self.next_build.is_none();
        self.fenced_epoch.filter(|_| is_on_trial).unwrap_or(self.job_since)
    }
}

impl Upgrade {
    pub(super) async fn run(self, job: &Job) -> Result<()> {
        let same_as = self.same_as.check(job)?;
        let kind = if self.rolling { Kind::RollingUpgrade } else { Kind::Upgrade };
        self.handover.run(job, kind, same_as).await
    }
}

impl Handover {
    pub(super) async fn change_job(self, job: &Job) -> Result<()> {
        self.run(job, Kind::JobChange, None).await
    }

    /// `same_as` is a build that has been found to give this one's results.
    async fn run(self, job: &Job, kind: Kind, same_as: Option<String>) -> Result<()> {
        let mut equal_answers = kind != Kind::JobChange;
        // Once the old build has gone, only nodes of this one can take a request to go back.
        let dataflow = job.dataflow().clone();
        TestCluster::new(move |scope| dataflow(scope), 1, 2, 0)
            .context("this build's dataflow cannot be built")?;
        let config = load_config(&self.dir)?;
        let (ours, client) = (job.build()?.to_string(), Target::admin_of_all(&config)?);
        // The cluster hands over only to a build that names its format, so this names the nearest it opens.
        let running = client.get_json::<Builds>("/v1/build").await?;
        let theirs = running.disk_format.unwrap_or(15);
        let lacks_answers = !job.answers_about(theirs);
        let needs_close = lacks_answers && !self.keep_open && config.epoch_every.0.is_none();
        if theirs < KEPT_BACKUPS_FORMAT && running.build != ours {
            check_archive(&client).await?;
        }
        // The nodes of the first release of format 16 do not refuse this. Format 15 had no collections.
        let is_unchecked =
            equal_answers && same_as.is_none() && theirs > 15 && running.build != ours;
        ensure!(
            !(is_unchecked && job.keeps_derived_state().await),
            "this job has collections, and a trial cannot show that the old build's suit this one; add \
             --same-as OLD_PROGRAM to have the two compared"
        );
        let mut request = json!({
            "build": ours,
            "job": job.name(),
            "disk_format": theirs.clamp(OLDEST_FORMAT, latest_format()),
            "equal_answers": equal_answers,
            "give_up": self.give_up,
        });
        same_as.iter().for_each(|build| request["same_as"] = build.as_str().into());
        // A `resume` or handover from now on calls off every attempt, however late a node reads it.
        match client.get_json::<Resumes>("/v1/build/resume").await {
            // An older Tidewater, which will refuse this disk format, and say so.
            Err(error) if error.code() == Some("wrong-method") => {}
            reply => request["resumes"] = reply?.resumes.into(),
        }
        if kind == Kind::RollingUpgrade {
            ensure!(
                theirs >= OLDEST_FORMAT_BESIDE,
                "this cluster's release is too old to run beside this one; leave out --rolling"
            );
            ensure!(
                !needs_close,
                "this cluster's epochs are manual, and the new build answers no look-up until one is \
                 closed after it has taken over; add --keep-open, and have a producer close one"
            );
            // One that is under way must be able to turn round.
            if running.rollout.is_none() && running.build != ours {
                crate::rollout_room::check(&config).await?;
            }
            request["rolling"] = true.into();
            let Builds { rollout, .. } = ask(&client, "/v1/build", &request, drop).await?;
            let words = rollout
                .as_ref()
                .map_or(format!("Every node runs build {ours}."), Rollout::to_string);
            tell(
                self.json,
                &json!({ "done": rollout.is_none(), "build": ours, "rollout": rollout }),
                &words,
            );
            return Ok(());
        }
        // The cluster would grant it as a repeat, and the rollout would go on.
        ensure!(
            running.build != ours || running.rollout.is_none_or(|it| it.to == ours),
            "a rolling upgrade away from this build is under way; call it off with `resume`"
        );
        ensure!(
            self.close || !needs_close,
            "this cluster's epochs are manual, and the new build answers no look-up until one is \
             closed; add --close to close the open epoch now, or --keep-open if a producer will"
        );
        let mut report = reporter(self.json);
        // An earlier release cannot be told. The new build then halts, and says to run this again.
        if self.allow_new_history && theirs >= ORDERS_SINCE_FORMAT {
            request["allow_new_history"] = true.into();
            if running.build == ours && running.job_failure.is_some() {
                ask(&client, "/v1/build", &request, &mut report).await?;
                resume(&client, &mut report).await?;
            }
        }
        // A checkpoint can cover every finished epoch for a moment. Unless the job has halted, the timer cures that.
        let patience = config.epoch_every.0.filter(|_| running.job_failure.is_none());
        let deadline = patience.map(|it| Instant::now() + 2 * it + NEXT_EPOCH_SLACK);
        let builds = loop {
            let outcome = hand_over(&client, &ours, &mut request, &mut report).await;
            let nothing = BuildObjection::NothingToCompare.to_string();
            if !outcome.as_ref().is_err_and(|why| why.to_string().contains(&nothing)) {
                break outcome?;
            } else if same_as.is_some() && equal_answers {
                (equal_answers, request["equal_answers"]) = (false, false.into());
            } else if deadline.is_some_and(|it| Instant::now() < it) {
                report("the old build must finish an epoch that no checkpoint covers".into());
                tokio::time::sleep(HANDOVER_POLL).await;
            } else {
                break outcome?;
            }
        };
        // By now it is the new build's, whenever it closes. To do so again is harmless.
        let first = builds.first_epoch();
        if self.close {
            client.close(first).await.with_context(|| format!("cannot close epoch {first}"))?;
        }
        let mut words = format!(
            "The cluster now runs build {ours}. Nodes of any other build stop by themselves; start \
             them again with this program."
        );
        if equal_answers {
            words +=
                " It must first give the old build's latest digests, or it is refused in its turn.";
        }
        if lacks_answers {
            words += &format!(" Its answers begin with epoch {first}.");
        }
        if lacks_answers && !self.close {
            words += " Look-ups get 503 until that is closed; if nothing else will close it, run this \
                      again with --close.";
        }
        tell(self.json, &json!({ "done": true, "build": ours }), &words);
        Ok(())
    }
}

/// Before format 19 only one node can keep the new build's first backup for the store, and that node is to be restarted.
async fn check_archive(client: &Client) -> Result<()> {
    let status = client.get_json::<serde_json::Value>("/v1/status").await?;
    let Some(trouble) = status["archive"]["trouble"].as_str() else { return Ok(()) };
    bail!(
        "the archive would lose the new build's first epochs, so nothing was changed; mend its store, or take \
         `[archive]` out of cluster.toml and restart the nodes ({trouble})"
    )
}

impl Resume {
    pub(super) async fn run(self) -> Result<()> {
        let (client, report) =
            (Target::admin_of_all(&load_config(&self.dir)?)?, reporter(self.json));
        let Builds { build, .. } = resume(&client, report).await?;
        let words = format!("No epoch is held back from build {build} any longer.");
        tell(self.json, &json!({ "done": true, "build": build }), &words);
        Ok(())
    }
}

/// Asks for a handover to the build `ours`, and waits until that is the cluster's.
async fn hand_over(
    client: &Client,
    ours: &str,
    request: &mut serde_json::Value,
    mut report: impl FnMut(String),
) -> Result<Builds> {
    let mut builds = ask(client, "/v1/build", request, &mut report).await?;
    // The cluster has counted this request, and would take another with the same count for a late one.
    if let Some(resumes) = request["resumes"].as_u64() {
        request["resumes"] = (resumes + 1).into();
    }
    while builds.build != ours {
        if let Some(why) = builds.upgrade_undone.filter(|_| builds.next_build.is_none()) {
            bail!("the upgrade was undone: {why}");
        }
        ensure!(
            builds.next_build.as_deref() == Some(ours),
            "this node knows of no handover to build {ours}; see `status`, and ask again"
        );
        report(builds.fence_reason.unwrap_or_default());
        tokio::time::sleep(HANDOVER_POLL).await;
        builds = client.get_json("/v1/build").await?;
    }
    Ok(builds)
}

async fn resume(client: &Client, report: impl FnMut(String)) -> Result<Builds> {
    // If this command is interrupted, the count keeps its request from undoing a later handover.
    let count: serde_json::Value = client.get_json("/v1/build/resume").await?;
    ask(client, "/v1/build/resume", &count, report).await
}

/// Repeats a request for as long as the nodes are reading their data back.
async fn ask(
    client: &Client,
    path: &str,
    request: &serde_json::Value,
    mut report: impl FnMut(String),
) -> Result<Builds> {
    loop {
        match client.post(path, request).await {
            // The node has waited some seconds for that, and goes on only if it is asked again.
            Err(error) if error.code() == Some("reading-back") => report(
                "the nodes are reading their data back, or gathering epochs for a trial".into(),
            ),
            reply => return Ok(serde_json::from_slice(&reply?)?),
        }
    }
}

/// Tells what is waited for, whenever that changes.
fn reporter(in_json: bool) -> impl FnMut(String) {
    let mut last_step = None;
    move |step| {
        if last_step.replace(step.clone()).as_ref() != Some(&step) {
            tell(in_json, &json!({ "waiting_for": step }), &format!("… {step}"));
        }
    }
}

fn load_config(dir: &Path) -> Result<Config> {
    Config::load(&dir.join("cluster.toml"))
}

fn tell(in_json: bool, json: &serde_json::Value, words: &str) {
    if in_json { println!("{json}") } else { println!("{words}") }
}
