//! Keeps the workers that a node has in memory outside any generation, so that the next need not fetch them.
//!
//! A *survivor* comes from a generation that has ended, or was fetched ahead. Two runs may have different
//! inner states at the same epoch, so the invariant is that **a survivor is rolled back only to a sealed
//! cut that its own engine made, or started from.** If later increments have been sealed since, only those
//! are fetched. Each node decides this alone, and any doubt costs only a fetch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_dataflow::Retired;
use tidewater_ledger::{BlobId, Chunk, Cut};
use tidewater_progress::{Epoch, Generation, SegmentSet, WorkerId};

use crate::config::planted;
use crate::context::Context;
use crate::driver::{EngineHandle, Work};
use crate::timing::LAST_STEP;

#[derive(Default)]
pub(crate) struct Survivors(BTreeMap<WorkerId, Survivor>);

struct Survivor {
    generation: Generation,
    base: Option<Cut>,
    /// The blobs that its state at the base came from, if it was fetched ahead.
    base_blobs: Arc<BTreeSet<BlobId>>,
    /// When it last ran, or was expected to run again.
    wanted_at: Duration,
    stage: Stage,
    /// The cut that it has been given to a task for.
    prepared_for: Option<Cut>,
}

enum Stage {
    /// It has yet to finish its last step in this engine, and has until then.
    Stopping(EngineHandle, Duration),
    Stopped(Retired),
    /// A task has it.
    RollingBack,
}

/// Where a worker's state is to come from.
pub(super) enum Source {
    /// It lacks only the chunks that were saved after its [cut](Retired::cut).
    Memory(Retired),
    Checkpoint,
}

impl Survivors {
    /// Takes over `workers`, which were whole, from an engine that started at `base`, and frees the rest.
    pub fn keep(
        &mut self,
        cx: &mut Context,
        (handle, base): (EngineHandle, Option<Cut>),
        workers: Vec<WorkerId>,
        base_blobs: Arc<BTreeSet<BlobId>>,
    ) {
        self.free(cx, |worker| workers.contains(&worker));
        for worker in workers {
            let (generation, base_blobs, wanted_at) =
                (handle.generation, base_blobs.clone(), cx.now);
            let stage = Stage::Stopping(handle.clone(), cx.now + LAST_STEP);
            self.0.insert(
                worker,
                Survivor { generation, base, base_blobs, wanted_at, stage, prepared_for: None },
            );
        }
        self.advance(cx, |_| false);
        cx.run(Work::Free(Box::new(handle)));
    }

    /// Takes the state of each worker that has stopped. Gives up on those that have failed or hang, and
    /// on those that have not been `wanted` for a while. They are kept for that long because a node can be
    /// without a generation for a moment, as when replicas merge.
    pub fn advance(&mut self, cx: &mut Context, wanted: impl Fn(WorkerId) -> bool) {
        let mut lost = Vec::new();
        for (&worker, survivor) in &mut self.0 {
            if wanted(worker) {
                survivor.wanted_at = cx.now;
            } else if cx.now > survivor.wanted_at + cx.config.failure_timeout {
                lost.push(worker);
            }
            let Stage::Stopping(handle, deadline) = &survivor.stage else { continue };
            let retired = handle.engine.retire(worker);
            if (retired.is_none() && cx.now > *deadline) || handle.engine.failure().is_some() {
                lost.push(worker);
            } else if let Some(retired) = retired {
                std::mem::replace(&mut survivor.stage, Stage::Stopped(retired)).free(cx);
            }
        }
        self.free(cx, |worker| lost.contains(&worker));
    }

    pub fn free(&mut self, cx: &mut Context, unwanted: impl Fn(WorkerId) -> bool) {
        let freed = self.0.extract_if(.., |&worker, _| unwanted(worker));
        freed.for_each(|(_, survivor)| survivor.stage.free(cx));
    }

    /// The cut that a survivor's engine started from.
    pub(super) fn base_of(&self, worker: WorkerId) -> Option<Cut> {
        self.0.get(&worker)?.base
    }

    /// Where `worker` gets its state at the sealed `cut`, where it has these `chunks`. Ask until it is known.
    pub(super) fn claim(
        &mut self,
        cx: &mut Context,
        worker: WorkerId,
        (cut, chunks): (Cut, &[Chunk]),
    ) -> Option<Source> {
        let Some(mut survivor) = self.0.remove(&worker) else { return Some(Source::Checkpoint) };
        // A job may fail because of what is in its memory, so it is tried again without that.
        let way = survivor.way_to(cut, chunks).filter(|_| cx.state().builds().failure.is_none());
        let Some((mut epoch, mut replaced)) = way else {
            survivor.stage.free(cx);
            return Some(Source::Checkpoint);
        };
        if let Stage::Stopped(state) = survivor.stage {
            if survivor.prepared_for.replace(cut) == Some(cut) {
                return Some(Source::Memory(state));
            }
            if planted!(cx, WrongCut) {
                let mut later = (epoch.0..cx.state().open_epoch().0).map(Epoch);
                epoch = later.rfind(|&it| state.reaches(it)).unwrap_or(epoch);
            }
            if planted!(cx, KeepsReplacedSegments) {
                replaced = SegmentSet::NONE;
            }
            cx.run(Work::RollBack { generation: survivor.generation, state, epoch, replaced });
            survivor.stage = Stage::RollingBack;
        }
        self.0.insert(worker, survivor);
        None
    }

    /// A task has rolled back a worker of that generation, or has failed to.
    pub fn rolled_back(
        &mut self,
        cx: &mut Context,
        (generation, worker): (Generation, WorkerId),
        state: Option<Retired>,
    ) {
        match (self.0.get_mut(&worker).filter(|it| it.generation == generation), state) {
            (Some(survivor), Some(state)) => survivor.stage = Stage::Stopped(state),
            (Some(_), None) => _ = self.0.remove(&worker),
            (None, state) => state.into_iter().for_each(|it| Stage::Stopped(it).free(cx)),
        }
    }
}

impl Survivor {
    /// The epoch to roll back to on the way to `cut`, and the segments that images have replaced since.
    fn way_to(&self, cut: Cut, chunks: &[Chunk]) -> Option<(Epoch, SegmentSet)> {
        if self.generation == cut.generation || self.base == Some(cut) {
            return Some((cut.epoch, SegmentSet::NONE));
        }
        let base = self.base.filter(|base| base.epoch < cut.epoch)?;
        let shared = chunks.iter().filter(|chunk| chunk.epoch <= base.epoch);
        // Only a checkpoint that extends the base can have the base's own chunks.
        shared.clone().all(|chunk| self.base_blobs.contains(&chunk.blob)).then_some(())?;
        let kept = shared.map(|chunk| chunk.segments).reduce(SegmentSet::union)?;
        Some((base.epoch, SegmentSet::ALL.without(kept)))
    }
}

impl Stage {
    fn free(self, cx: &mut Context) {
        match self {
            Stage::Stopping(handle, _) => cx.run(Work::Free(Box::new(handle))),
            Stage::Stopped(state) => cx.run(Work::Free(Box::new(state))),
            Stage::RollingBack => {}
        }
    }
}
