//! Makes this node's folder for a restored cluster, beside its empty one.
//!
//! `form --from` repeats one request until every node has a folder for the same cluster. Nothing is
//! decided here: a node that fails or is killed is still empty, and the request can be made again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_cluster::{Lane, Message};
use tidewater_ledger::{self as ledger, BlobId, CloseAt, Restore, Timestamp};
use tokio::sync::watch;
use utoipa::ToSchema;

use super::layout::{self, CLUSTER, SETTINGS, SegmentInput, blob_name};
use super::search::{Found, find};
use super::sharing::Sharing;
use super::store::Store;
use crate::config::{Inherited, StoreUrl};
use crate::disk::Staged;
use crate::gateway::View;
use crate::job::Job;
use crate::timings::ASK_FOR_FRAGMENTS_EVERY;
use crate::transport::Transport;

/// How many bytes of fragments share one sync.
const GROUP_BYTES: usize = 16 << 20;

/// What to restore.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// A store, one cluster's folder in it, or one manifest.
    #[schema(value_type = String)]
    pub from: StoreUrl,
    /// Restore the last epoch that closed by this time, and not the latest.
    pub at: Option<String>,
    /// A build that has been found to give this one's results. A job with collections restores only that
    /// build's backups, and its own.
    pub same_as: Option<String>,
    /// Read no later entry of an archive than this, so as to agree with a node that has read it earlier.
    pub through: Option<u64>,
    /// The `empty_folder` of every node, in order.
    pub folders: Vec<String>,
    /// Any number. A restore that has failed is tried again only under another.
    pub attempt: u32,
}

/// How far a node has come with it.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct RestoreProgress {
    /// Null until the node has found the epoch.
    pub point: Option<RestorePoint>,
    /// The old cluster's settings, once the node has found the epoch.
    #[serde(default)]
    pub settings: Inherited,
    /// Of how many files it has its fragments.
    pub files_read: usize,
    /// How many there are.
    pub files: usize,
    /// The id of the new cluster, once this node's folder for it is whole.
    pub cluster: Option<String>,
}

/// The epoch that a restore ends with.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RestorePoint {
    /// Its number.
    pub epoch: u64,
    /// Its digest, in 16 hex digits.
    pub digest: String,
    /// When it closed.
    pub closed_at: Option<String>,
    /// The manifest that the restore starts from.
    #[schema(value_type = String)]
    pub backup: StoreUrl,
    /// The last entry of the old cluster's log that it reads.
    pub through: u64,
}

pub(crate) struct Restorer {
    job: Job,
    /// The job's name, as backups give it.
    name: String,
    workers: u32,
    settings: ledger::Config,
    staged: Arc<Staged>,
    pub(crate) sharing: Arc<Sharing>,
    /// Replacing this abandons the restore that is under way.
    wanted: watch::Sender<Option<Arc<Attempt>>>,
}

struct Attempt {
    request: RestoreRequest,
    outcome: Mutex<Outcome>,
}

struct Outcome {
    progress: Result<RestoreProgress, String>,
    /// The `attempt` of the latest request that was told of it.
    told: u32,
}

impl Restorer {
    pub(crate) fn new(
        job: Job,
        name: String,
        workers: u32,
        settings: ledger::Config,
        staged: Arc<Staged>,
        transport: Arc<Transport>,
    ) -> Self {
        let send = move |to, bytes| {
            let message = Message::of_restore(bytes);
            transport.queue_parts(to, Lane::Bulk, message.encode(), message.label());
            transport.flush(to);
        };
        let place = (settings.node, settings.nodes as usize);
        let sharing = Arc::new(Sharing::new(place, ASK_FOR_FRAGMENTS_EVERY, send));
        Restorer { job, name, workers, settings, staged, sharing, wanted: Default::default() }
    }

    /// Begins that restore unless it has begun, and says how far it has come, or why it has failed.
    pub(crate) fn ask(&self, request: RestoreRequest) -> Result<RestoreProgress, String> {
        let (told, request) = (request.attempt, RestoreRequest { attempt: 0, ..request });
        if let Some(same) = self.wanted.borrow().as_ref().filter(|it| it.request == request) {
            let mut outcome = same.outcome.lock();
            if std::mem::replace(&mut outcome.told, told) == told || outcome.progress.is_ok() {
                return outcome.progress.clone();
            }
        }
        let outcome = Outcome { progress: Ok(RestoreProgress::default()), told }.into();
        self.wanted.send_replace(Some(Arc::new(Attempt { request, outcome })));
        Ok(RestoreProgress::default())
    }

    /// Has the node move to its folder for `cluster`. Returns whether it has one.
    pub(crate) fn take_up(&self, cluster: &str) -> bool {
        self.staged.order(cluster)
    }

    /// Carries out the latest request, until the node has a cluster.
    pub(super) async fn serve(self: Arc<Self>, mut view: watch::Receiver<View>) {
        let mut wanted = self.wanted.subscribe();
        let serve = async {
            loop {
                let attempt = wanted.borrow_and_update().clone();
                let carry_out = async {
                    if let Some(attempt) = attempt
                        && let Err(error) = self.restore(&attempt).await
                    {
                        attempt.outcome.lock().progress = Err(format!("{error:#}"));
                    }
                    std::future::pending().await
                };
                tokio::select! { () = carry_out => {}, _ = wanted.changed() => {} }
            }
        };
        tokio::select! {
            () = serve => {}
            Ok(_) = view.wait_for(|it| it.health.cluster.is_some()) => {}
        }
        self.staged.discard().ok();
    }

    async fn restore(&self, Attempt { request, outcome }: &Attempt) -> Result<()> {
        let at = request.at.as_deref().map(parse_time).transpose()?;
        let Found { store, backup, job, replay, blobs, inputs, .. } =
            find(&request.from, at, request.through, self.settings.build).await?;
        ensure!(job == self.name, "it is a backup of the job `{job}`, and this is `{}`", self.name);
        let build = replay.builds().current;
        let has_others_state = build != self.settings.build && self.job.keeps_derived_state().await;
        ensure!(
            !has_others_state || request.same_as == Some(build.to_string()),
            "it is a backup of build {build}, and its collections hold what that build's functions made; \
             restore with that build, or add `--same-as` and its program to have the two compared"
        );
        if let Some(workers) = replay.workers().filter(|&it| it != self.workers) {
            anyhow::bail!(
                "it was saved by {workers} workers, and this cluster has {}; run `init` again with \
                 `--workers {workers}`, or see docs/backups.md for how to change the number",
                self.workers
            );
        }
        let recorded = match layout::read_if_present(&store, SETTINGS).await {
            // That is refused next, with advice, since no earlier backup would do better.
            Err(error) if error.is::<super::store::Unsound>() => Some(String::new()),
            recorded => recorded?,
        };
        let settings =
            Inherited::of_old_cluster(recorded.as_deref(), store.url_of(SETTINGS), replay.state())?;
        let mut restore =
            Restore::begin(replay, self.settings.clone(), request.folders.concat().as_bytes())?;
        // A cluster's folder has its id for a name, unless it is a copy.
        let mut old = store.folder_name();
        if !layout::is_cluster_id(&old) {
            old = layout::read_if_present(&store, CLUSTER).await?.unwrap_or(old);
        }
        restore.descend_from(&old);
        if has_others_state {
            restore.answer_only_after_checkpoint();
        }
        let latest = restore.state().announcements().latest().expect("a restore has an epoch");
        let point = RestorePoint {
            epoch: latest.epoch.0,
            digest: format!("{:016x}", latest.digest),
            closed_at: restore.state().closed_at(latest.epoch).map(|it| it.to_string()),
            backup: store.url_of(&backup.to_string()).parse().map_err(anyhow::Error::msg)?,
            through: restore.state().applied(),
        };
        let files = blobs.into_iter().map(File::Blob).chain(inputs.into_iter().map(File::Input));
        let (files, cluster) = (Vec::from_iter(files), restore.cluster());
        let progress = RestoreProgress {
            point: Some(point),
            settings,
            files: files.len(),
            ..Default::default()
        };
        let show = |files_read, cluster| {
            outcome.lock().progress =
                Ok(RestoreProgress { files_read, cluster, ..progress.clone() });
        };
        show(0, None);
        // Node 0 may have formed that very cluster since, and counts on this folder.
        let is_whole = self.staged.cluster() == Some(cluster);
        self.sharing.begin(cluster, if is_whole { 0..0 } else { 0..files.len() });
        if !is_whole {
            self.write_folder(restore, &store, files, |files_read| show(files_read, None)).await?;
        }
        show(progress.files, Some(cluster.to_string()));
        Ok(())
    }

    async fn write_folder(
        &self,
        restore: Restore,
        store: &Store,
        files: Vec<File>,
        show: impl Fn(usize),
    ) -> Result<()> {
        const CANNOT_WRITE: &str = "cannot write to this node's data folder";
        let mut folder = self.staged.begin().context(CANNOT_WRITE)?;
        let (blobs, from_store) = (restore.state().blobs_to_recover(), AtomicUsize::new(0));
        let restore = Mutex::new(restore);
        let read = async |file: File| {
            let mut parts = Vec::from_iter((0..self.settings.nodes).map(|_| Vec::new()));
            for (blob, payload) in
                file.read(store).await?.into_iter().filter(|it| blobs.contains(&it.0))
            {
                let fragments = restore.lock().code(blob, payload);
                parts.iter_mut().zip(fragments).for_each(|(part, fragment)| part.push(fragment));
            }
            from_store.fetch_add(1, Ordering::Relaxed);
            parts.into_iter().map(|part| Ok(Bytes::from(borsh::to_vec(&part)?))).collect()
        };
        let parts = stream::iter(files).enumerate().map(|(n, it)| self.sharing.part(n, read(it)));
        let mut parts = parts.buffered(self.sharing.window());
        let (mut needed, mut files_read, mut unwritten) = (blobs.clone(), 0, 0);
        while let Some(part) = parts.try_next().await? {
            for fragment in borsh::from_slice::<Vec<_>>(&part)? {
                let (blob, fragment) = restore.lock().add(fragment);
                if needed.remove(&blob) {
                    unwritten += fragment.len();
                    folder.add(blob, fragment);
                }
            }
            if unwritten >= GROUP_BYTES {
                folder.flush().context(CANNOT_WRITE)?;
                unwritten = 0;
            }
            files_read += 1;
            show(files_read);
        }
        if let Some(&blob) = needed.first() {
            return Err(store.missing(&blob_name(blob)));
        }
        drop(parts);
        tracing::info!(files = files_read, from_store = from_store.into_inner(), "restored");
        let restore = restore.into_inner();
        let cluster = restore.cluster();
        folder
            .finish(restore.finish())
            .and_then(|()| self.staged.finish(cluster))
            .context(CANNOT_WRITE)
    }
}

enum File {
    Blob(BlobId),
    Input(String),
}

impl File {
    async fn read(self, store: &Store) -> Result<SegmentInput> {
        match self {
            File::Blob(blob) => Ok(vec![(blob, store.get(&blob_name(blob)).await?)]),
            File::Input(name) => layout::read(store, &name).await,
        }
    }
}

/// `now` would be another time on each node.
fn parse_time(text: &str) -> Result<Timestamp> {
    match text.parse() {
        Ok(CloseAt::Time(time)) => Ok(time),
        _ => anyhow::bail!("`{text}` is not a time like 2026-03-01T12:00:00Z"),
    }
}
