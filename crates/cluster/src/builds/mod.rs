//! What a node makes of the ledger's record of builds: whether it may run, and what to tell people.
//!
//! A node whose build is not the cluster's takes no seat, no input and no look-up, and soon stops.
//! Only a state that is as new as the node's own start can say so: an older one may not yet have
//! the handover to this very build.

pub(crate) mod handover;

use std::time::Duration;

use tidewater_ledger::{Build, Builds, Handover, JobFailure};
use tidewater_progress::Epoch;

use crate::Effect;
use crate::context::Context;

/// How long a refused node goes on voting. The others may be of its build too, and can only find
/// that out while a majority is up.
const STOP_AFTER: Duration = Duration::from_secs(5);

/// This node runs a build that the ledger does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this program is build {ours}, but this cluster runs build {allowed}; start that one, and if \
     this one is to replace it, run this one's `change-job` (if answers may differ) or `upgrade` \
     (if they must not)"
)]
pub struct WrongBuild {
    /// This node's.
    pub ours: Build,
    /// The cluster's.
    pub allowed: Build,
}

/// The cluster's build, and whatever is stopping it or replacing it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuildStatus {
    /// The only build that may run.
    pub build: Build,
    /// The first epoch after the last job change.
    pub job_since: Epoch,
    /// The failure that has halted the job, if one has.
    pub failure: Option<JobFailure>,
    /// The build that is to take over.
    pub next: Option<Build>,
    /// The first epoch that is held back by either of those.
    pub fence: Option<Epoch>,
    /// What that epoch is waiting for, in words.
    pub waiting_for: Option<String>,
    /// Whether that is an operator's `--force`.
    pub needs_force: bool,
    /// Why the last upgrade was undone.
    pub rejection: Option<String>,
}

/// Stops a node that has been refused for long enough.
#[derive(Default)]
pub(crate) struct Refusal {
    since: Option<Duration>,
}

impl WrongBuild {
    pub(crate) fn of(cx: &Context) -> Option<WrongBuild> {
        let (ours, allowed) = (cx.config.ledger.build, cx.state().builds().current);
        cx.ledger.incarnation().and((ours != allowed).then_some(WrongBuild { ours, allowed }))
    }
}

impl Refusal {
    pub fn tick(&mut self, cx: &mut Context) {
        let Some(wrong) = WrongBuild::of(cx) else { return self.since = None };
        if cx.now >= *self.since.get_or_insert(cx.now) + STOP_AFTER {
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
            fence: builds.fence.map(|fence| fence.epoch),
            waiting_for: waiting_for(builds),
            needs_force: builds.needs_force(),
            rejection: builds.rejection.clone(),
        }
    }
}

fn waiting_for(builds: &Builds) -> Option<String> {
    let (fence, current) = (builds.fence?, builds.current);
    let epoch = fence.epoch;
    let step = match &builds.handover {
        _ if builds.needs_force() => format!(
            "a node has restarted or left since epoch {epoch} closed, and may have announced it; \
             if no client has heard of that epoch, run a mended build's \
             `change-job --give-up {epoch} --force`"
        ),
        _ if fence.poll.is_some() => format!(
            "asking every node whether it has announced epoch {epoch}; if one is down, and no \
             client has heard of that epoch, run a mended build's \
             `change-job --give-up {epoch} --force`"
        ),
        None => "run a mended build's `change-job` or `upgrade`, or `resume` to try again".into(),
        Some(Handover::JobChange(next)) => format!(
            "build {current} is finishing and saving the epochs before {epoch}, for build {next}"
        ),
        Some(Handover::Upgrade(next)) => format!(
            "build {current} is finishing the epochs before {epoch}, for build {next} to match"
        ),
        Some(Handover::Trial { previous, digests }) => format!(
            "build {current} is on trial, and must give the last {} digests of build {previous}",
            digests.len()
        ),
    };
    Some(builds.halting_failure().map(|failure| format!("{failure}; {step}")).unwrap_or(step))
}
