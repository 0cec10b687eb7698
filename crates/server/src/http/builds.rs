//! Reading which build the cluster runs, and handing over to another.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_cluster::ledger::{self, Build, NewBuild, OLDEST_SPOKEN_FORMAT};
use tidewater_cluster::{Failure, Node, NotServing, RolloutStatus, Status};
use tidewater_progress::Epoch;
use utoipa::ToSchema;

use super::api::Api;
use crate::problem::Problem;

/// The build that may run, and whatever is stopping it or replacing it.
#[derive(Serialize, ToSchema)]
pub(super) struct Builds {
    /// The build that announces, as a hash of the executable.
    build: String,
    /// The first epoch after the last job change or upgrade. Only the rings job answers look-ups of earlier ones.
    pub(super) job_since: u64,
    /// Null unless a failure has halted the job.
    job_failure: Option<JobFailure>,
    /// The build that is about to take over.
    next_build: Option<String>,
    /// The first epoch that a failure or a handover holds back.
    fenced_epoch: Option<u64>,
    /// What that epoch is waiting for.
    fence_reason: Option<String>,
    /// Why the last upgrade was undone, until another build is asked for.
    upgrade_undone: Option<String>,
    /// The format in which the cluster stores data. The next build must be able to open it.
    disk_format: u32,
    /// Null unless a rolling upgrade is under way, or is being undone.
    rollout: Option<Rollout>,
}

#[derive(Serialize, ToSchema)]
struct Rollout {
    /// The build that every node is to run. It has taken over once it is the cluster's `build`.
    to: String,
    /// The nodes that do not run it yet. Restart them in this order.
    nodes_to_restart: Vec<u32>,
    /// How far it has got, in words.
    step: String,
}

#[derive(Serialize, ToSchema)]
struct JobFailure {
    /// Null if the failure was outside any operator, as in loading a checkpoint.
    operator: Option<String>,
    epoch: u64,
    message: String,
}

/// A request for another build.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Handover {
    /// In hex.
    build: String,
    /// The name of that build's job, and a format of data folders that it opens. If given, they must be
    /// the cluster's, or that build could not start.
    job: Option<String>,
    disk_format: Option<u32>,
    /// True for an upgrade, whose digests are compared. False for a job change.
    equal_answers: bool,
    /// A build that has been found to give the new one's results. It must be the cluster's. Without this, a
    /// handover is refused if the running job's collections keep state.
    same_as: Option<String>,
    /// Makes an upgrade a rolling one, in which the nodes are restarted one at a time.
    #[serde(default)]
    rolling: bool,
    /// If the new build must replay announced epochs, and gives other digests, it begins a new history and does
    /// not halt. To let one that has halted go on, name it again with this, and resume.
    #[serde(default)]
    allow_new_history: bool,
    /// A closed epoch that the old build will never finish.
    give_up: Option<u64>,
    /// What `GET /v1/build/resume` said before the first attempt. Any later resume or handover
    /// then calls this off.
    resumes: Option<u64>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Resumes {
    /// How often an operator has resumed or asked for a handover. A resume that names an earlier count
    /// is called off.
    resumes: Option<u64>,
}

impl From<&Status> for Builds {
    fn from(Status { builds, rollout, format, .. }: &Status) -> Builds {
        let status = builds.clone();
        let failure = |ledger::JobFailure { operator, epoch, message, .. }| JobFailure {
            operator,
            epoch: epoch.0,
            message,
        };
        Builds {
            build: status.build.to_string(),
            job_since: status.job_since.0,
            job_failure: status.failure.map(failure),
            next_build: status.next.map(|build| build.to_string()),
            fenced_epoch: status.fence.map(|epoch| epoch.0),
            fence_reason: status.waiting_for,
            upgrade_undone: status.rejection,
            disk_format: OLDEST_SPOKEN_FORMAT.max(*format),
            rollout: rollout.clone().map(|RolloutStatus { to, nodes_to_restart, step }| Rollout {
                to: to.to_string(),
                nodes_to_restart: nodes_to_restart.iter().map(|node| node.0).collect(),
                step,
            }),
        }
    }
}

/// Read which build the cluster runs
///
/// `/v1/status` has the same fields. This also answers when the node has just been refused
/// for its own build.
#[utoipa::path(
    get, path = "/v1/build", operation_id = "get_build",
    responses(
        (status = 200, body = Builds),
        (status = 503, body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn read(State(api): State<Arc<Api>>) -> Result<Json<Builds>, Problem> {
    let status = api.gateway.events.readings().await.ok_or_else(Problem::stopping)?.status;
    match status.not_serving {
        Some(doubt @ NotServing::Ledger(_)) => Err(Problem::unavailable(doubt.to_string())),
        _ => Ok(Json(Builds::from(&status))),
    }
}

/// Hand over to another build
///
/// Safe to repeat. The commands `change-job` and `upgrade` call this.
#[utoipa::path(
    post, path = "/v1/build", operation_id = "change_build", request_body = Handover,
    responses(
        (status = 200, body = Builds),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn change(
    State(api): State<Arc<Api>>,
    body: Bytes,
) -> Result<Json<Builds>, Problem> {
    let Handover {
        build,
        job,
        disk_format,
        equal_answers,
        same_as,
        rolling,
        allow_new_history,
        give_up,
        resumes,
    } = serde_json::from_slice(&body)
        .map_err(|error| Problem::bad_request(format!("this is not a handover: {error}")))?;
    let status = api.gateway.events.readings().await.ok_or_else(Problem::stopping)?.status;
    let format = Builds::from(&status).disk_format;
    if job.is_some_and(|it| it != api.job.name)
        || disk_format.is_some_and(|it| it != format && it != status.format)
    {
        return Err(Problem::conflict(format!(
            "only a build of the job `{}` with disk format {format} can open this cluster's \
             folders; any other needs a new cluster",
            api.job.name
        )));
    }
    let (build, give_up) = (build.parse().map_err(Problem::bad_request)?, give_up.map(Epoch));
    let new = NewBuild { build, gives_equal_answers: equal_answers, give_up };
    let current = status.builds.build;
    if let Some(other) =
        same_as.as_ref().filter(|&it| *it != current.to_string() && build != current)
    {
        return Err(Problem::conflict(format!(
            "the program that was compared is build {other}, but this cluster runs build {current}; name that one"
        )));
    }
    if same_as.is_none() {
        refuse_stale_collections(&api, build).await?;
    }
    if rolling {
        return roll_out(api, new, resumes.unwrap_or(status.builds.resumes)).await;
    }
    if status.format >= ledger::ORDERS_SINCE_FORMAT && (allow_new_history || build != current) {
        api.gateway.request(Node::refresh).await?;
        let allow = move |ledger: &mut ledger::Ledger, now| {
            let resumes = resumes.unwrap_or(ledger.state().builds().resumes);
            ledger.allow_new_history(allow_new_history.then_some(build), resumes, now)
        };
        api.gateway.request(move |node, now| node.ask_ledger(allow, now)).await?;
    }
    change_build(api, Some(new), resumes).await
}

async fn roll_out(api: Arc<Api>, new: NewBuild, resumes: u64) -> Result<Json<Builds>, Problem> {
    let NewBuild { build, gives_equal_answers: true, give_up: None } = new else {
        return Err(Problem::bad_request("`rolling` needs `equal_answers`, and no `give_up`"));
    };
    let ask = move |node: &mut Node, now| node.roll_out(build, resumes, now);
    match api.gateway.events.request(ask).await.ok_or_else(Problem::stopping)? {
        Err(Failure::Ledger(why @ ledger::Failure::CalledOff)) => {
            Err(Problem::conflict(why.to_string()))
        }
        Err(failure) => Err(failure.into()),
        Ok(_) => read(State(api)).await,
    }
}

/// Refuses a handover that would give the `new` build collections that this one's functions made.
/// It would add its own results to those, and get answers that neither build gives from scratch.
async fn refuse_stale_collections(api: &Api, new: Build) -> Result<(), Problem> {
    if !api.job.keeps_derived_state().await {
        return Ok(());
    }
    api.gateway.request(Node::refresh).await?;
    let status = api.gateway.events.readings().await.ok_or_else(Problem::stopping)?.status;
    // To repeat a handover that has ended changes nothing. In format 15, no collection has been saved.
    if status.builds.build == new || status.format < 16 {
        return Ok(());
    }
    Err(Problem::conflict(
        "this job's collections hold what its functions made of earlier rows, and a new build does \
         not rebuild them, so nothing was changed. If the logic has changed, load the input into a \
         new cluster. If the new build gives the same results as the old, as one that only \
         mends a failure does, run `upgrade --same-as OLD_PROGRAM`",
    ))
}

async fn change_build(
    api: Arc<Api>,
    new: Option<NewBuild>,
    resumes: Option<u64>,
) -> Result<Json<Builds>, Problem> {
    let answer = api.gateway.events.request(move |node, now| match resumes {
        Some(resumes) => node.change_build_as_of(resumes, new, now),
        None => node.change_build(new, now),
    });
    match answer.await.ok_or_else(Problem::stopping)? {
        // No other node would do better, and the operator must act.
        Err(Failure::Ledger(unreadable @ ledger::Failure::Unreadable)) => {
            let what = if new.is_some() { "begin" } else { "be called off" };
            return Err(Problem::conflict(format!("no handover can {what}: {unreadable}")));
        }
        // A count that is the node's own may only be lagging, so another attempt may do better.
        Err(Failure::Ledger(called_off @ ledger::Failure::CalledOff)) if resumes.is_some() => {
            return Err(Problem::conflict(called_off.to_string()));
        }
        answer => answer?,
    };
    read(State(api)).await
}

/// Count the resumes and handovers so far
///
/// Unlike `/v1/status`, this also answers while the job is failing.
#[utoipa::path(
    get, path = "/v1/build/resume", operation_id = "count_resumes",
    responses(
        (status = 200, body = Resumes),
        (status = 503, body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn count_resumes(State(api): State<Arc<Api>>) -> Result<Json<Resumes>, Problem> {
    api.gateway.request(Node::refresh).await?;
    let status = api.gateway.events.readings().await.ok_or_else(Problem::stopping)?.status;
    Ok(Json(Resumes { resumes: Some(status.builds.resumes) }))
}

/// Call off a handover, and try a failed epoch again
#[utoipa::path(
    post, path = "/v1/build/resume", operation_id = "resume_build", request_body = Option<Resumes>,
    responses(
        (status = 200, body = Builds),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn resume(
    State(api): State<Arc<Api>>,
    body: Bytes,
) -> Result<Json<Builds>, Problem> {
    let Resumes { resumes } = serde_json::from_slice(if body.is_empty() { b"{}" } else { &body })
        .map_err(|error| {
        Problem::bad_request(format!("this is not a count of resumes: {error}"))
    })?;
    change_build(api, None, resumes).await
}
