//! Stops a node of the wrong build, and puts the ledger's record of builds into words.

use std::time::Duration;

use tidewater_ledger::{Build, Builds, Handover, JobFailure};
use tidewater_progress::Epoch;

use super::takeover;
use crate::context::Context;
use crate::driver::Effect;
use crate::timing::WRONG_BUILD_STOPS_AFTER;

/// The cluster's build, and whatever is stopping it or replacing it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuildStatus {
    /// The only build that may run.
    pub build: Build,
    /// The first epoch after the last handover.
    pub job_since: Epoch,
    /// The failure that has halted the job, if one has.
    pub failure: Option<JobFailure>,
    /// The build that is to take over.
    pub next: Option<Build>,
    /// The first epoch that is held back by either of those.
    pub fence: Option<Epoch>,
    /// What that epoch is waiting for, in words.
    pub waiting_for: Option<String>,
    /// Why the last upgrade was undone.
    pub rejection: Option<String>,
    /// How often an operator has resumed or asked for a handover.
    pub resumes: u64,
}

/// Stops a node that has been refused for long enough.
#[derive(Default)]
pub(crate) struct WrongBuildTimer {
    since: Option<Duration>,
}

impl WrongBuildTimer {
    pub fn tick(&mut self, cx: &mut Context) {
        // A build that has had its turn does not take the cluster back from its successor.
        cx.config.upgrades &= cx.ledger.incarnation().is_none() || cx.wrong_build().is_some();
        let wrong = cx.wrong_build().filter(|_| takeover::next_step(cx).is_none());
        let Some(wrong) = wrong else { return self.since = None };
        if cx.now >= *self.since.get_or_insert(cx.now) + WRONG_BUILD_STOPS_AFTER {
            cx.effects.push(Effect::Stop(match &cx.state().builds().rejection {
                Some(why) => format!("an upgrade was undone ({why}): {wrong}"),
                None => wrong.to_string(),
            }));
        }
    }
}

impl BuildStatus {
    /// What the ledger's record comes to.
    pub fn of(builds: &Builds) -> BuildStatus {
        BuildStatus {
            build: builds.current,
            job_since: builds.job_since,
            failure: builds.halting_failure().cloned(),
            next: match builds.handover {
                Some(Handover::JobChange(next) | Handover::Upgrade(next)) => Some(next),
                Some(Handover::Trial { .. }) | None => None,
            },
            fence: builds.fence,
            waiting_for: waiting_for(builds),
            rejection: builds.rejection.clone(),
            resumes: builds.resumes,
        }
    }
}

fn waiting_for(builds: &Builds) -> Option<String> {
    let (epoch, current) = (builds.fence?, builds.current);
    let step = match &builds.handover {
        None => "run a mended build's `change-job` or `upgrade`, or `resume` to try again".into(),
        Some(Handover::JobChange(next)) => format!(
            "build {current} is finishing and saving the epochs before {epoch}, for build {next}"
        ),
        Some(Handover::Upgrade(next)) => format!(
            "build {current} is finishing the epochs before {epoch}, for build {next} to match"
        ),
        Some(Handover::Trial { previous }) => format!(
            "build {current} is on trial, and must give the digests of build {previous} before epoch {epoch}"
        ),
    };
    Some(builds.halting_failure().map(|failure| format!("{failure}; {step}")).unwrap_or(step))
}
