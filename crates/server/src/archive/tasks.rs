//! The threads and tasks that a node has for backups.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_ledger::NodeId;
use tidewater_pool::chore;
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;

use super::copier::Copier;
use super::restore::Restorer;
use super::tail::Tail;
use super::{attendance, audit, backup, keeper, offer, segments, uncovered};
use crate::config::Config;
use crate::events::Events;
use crate::gateway::View;
use crate::os::Priority;

/// Dropping it ends them, without waiting for a store that may have hung.
pub(crate) struct ArchiveTasks {
    pub(crate) copier: Arc<Copier>,
    runtime: Option<Runtime>,
}

impl ArchiveTasks {
    pub(crate) fn start(
        (node, job): (NodeId, &str),
        (config, memory_budget): (&Config, u64),
        restorer: Arc<Restorer>,
        (events, view): (Events, watch::Receiver<View>),
    ) -> Result<ArchiveTasks> {
        let mut builder = runtime::Builder::new_multi_thread();
        builder.thread_name("archive").worker_threads(1).enable_all();
        builder.on_thread_start(|| Priority::Background.adopt()).on_thread_park(chore::do_if_asked);
        let runtime = builder.build().context("cannot start the thread for backups")?;
        runtime.spawn(restorer.serve(view.clone()));
        let (job, handle, stores) = (job.to_owned(), runtime.handle().clone(), Default::default());
        let settings = config.inherited();
        let copier =
            Arc::new(Copier { node, job, settings, events, view, runtime: handle, stores });
        let configured = config.archive.as_ref().map(|it| it.url.to_string());
        runtime.spawn(attendance::sign_stores(copier.clone(), configured));
        runtime.spawn(backup::copy_shares(copier.clone()));
        runtime.spawn(backup::finish_kept_backups(copier.clone()));
        runtime.spawn(offer::adopt_backups(copier.clone()));
        runtime.spawn(segments::copy_segments(copier.clone()));
        let tail = Tail::within(memory_budget);
        runtime.spawn(keeper::keep_archive(copier.clone(), config.archive.clone(), tail));
        if let Some(settings) = config.archive.clone() {
            runtime.spawn(uncovered::count_gaps(copier.clone(), settings));
        }
        runtime.spawn(audit::audit_archive(copier.clone()));
        runtime.spawn(keeper::guard_disks(copier.clone()));
        Ok(ArchiveTasks { copier, runtime: Some(runtime) })
    }
}

impl Drop for ArchiveTasks {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
