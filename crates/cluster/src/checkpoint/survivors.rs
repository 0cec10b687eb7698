//! Keeps the workers of a generation that has ended, so that the next need not fetch them.
//!
//! A *survivor* is rolled back in memory to the cut that the next generation starts from. Two runs may
//! have different inner states at the same epoch, so the invariant is that **a survivor is used only if its
//! own generation made that very cut, or started from it.** Each node decides that alone, and any doubt
//! costs only a fetch.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_dataflow::Retired;
use tidewater_ledger::Cut;
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::config::planted;
use crate::context::Context;
use crate::driver::{EngineHandle, Work};
use crate::timing::LAST_STEP;

#[derive(Default)]
pub(crate) struct Survivors(BTreeMap<WorkerId, Survivor>);

struct Survivor {
    generation: Generation,
    base: Option<Cut>,
    ended_at: Duration,
    stage: Stage,
}

enum Stage {
    /// It has yet to finish its last step in this engine.
    Stopping(EngineHandle),
    Stopped(Retired),
    /// A task has it.
    RollingBack,
}

/// Where a worker's state is to come from.
pub(super) enum Source {
    Memory(Retired),
    Checkpoint,
}

impl Survivors {
    /// Takes over `workers`, which were whole, from a generation that started at `base`.
    pub fn keep(
        &mut self,
        cx: &mut Context,
        (handle, base): (&EngineHandle, Option<Cut>),
        workers: Vec<WorkerId>,
    ) {
        self.free(cx, |worker, _| workers.contains(&worker));
        for worker in workers {
            let (generation, stage) = (handle.generation, Stage::Stopping(handle.clone()));
            self.0.insert(worker, Survivor { generation, base, ended_at: cx.now, stage });
        }
        self.advance(cx);
    }

    /// Takes the state of each worker that has stopped, and gives up on those that have failed or hang.
    pub fn advance(&mut self, cx: &mut Context) {
        let mut lost = Vec::new();
        for (&worker, survivor) in &mut self.0 {
            let Stage::Stopping(handle) = &survivor.stage else { continue };
            let retired = handle.engine.retire(worker);
            let hangs = retired.is_none() && cx.now > survivor.ended_at + LAST_STEP;
            if hangs || handle.engine.failure().is_some() {
                lost.push(worker);
            } else if let Some(retired) = retired {
                std::mem::replace(&mut survivor.stage, Stage::Stopped(retired)).free(cx);
            }
        }
        self.free(cx, |worker, _| lost.contains(&worker));
    }

    /// Frees those that are `unwanted`, which is also told when each one's generation ended.
    pub fn free(&mut self, cx: &mut Context, unwanted: impl Fn(WorkerId, Duration) -> bool) {
        let freed = self.0.extract_if(.., |&worker, it| unwanted(worker, it.ended_at));
        freed.for_each(|(_, survivor)| survivor.stage.free(cx));
    }

    /// Where `worker` gets its state at `base`, once that is known. Ask until it is.
    pub(super) fn claim(
        &mut self,
        cx: &mut Context,
        worker: WorkerId,
        base: Cut,
    ) -> Option<Source> {
        let Some(mut survivor) = self.0.remove(&worker) else { return Some(Source::Checkpoint) };
        let descends = survivor.generation == base.generation || survivor.base == Some(base);
        // A job may fail because of what is in its memory, so it is tried again without that.
        if !descends || cx.state().builds().failure.is_some() {
            survivor.stage.free(cx);
            return Some(Source::Checkpoint);
        }
        if let Stage::Stopped(state) = survivor.stage {
            if state.cut().is_some_and(|at| at == base.epoch || planted!(cx, WrongCut)) {
                return Some(Source::Memory(state));
            }
            let mut epoch = base.epoch;
            if planted!(cx, WrongCut) {
                let mut later = (epoch.0..cx.state().open_epoch().0).map(Epoch);
                epoch = later.rfind(|&it| state.reaches(it)).unwrap_or(epoch);
            }
            cx.run(Work::RollBack { generation: survivor.generation, state, epoch });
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

impl Stage {
    fn free(self, cx: &mut Context) {
        match self {
            Stage::Stopping(handle) => cx.run(Work::Free(Box::new(handle))),
            Stage::Stopped(state) => cx.run(Work::Free(Box::new(state))),
            Stage::RollingBack => {}
        }
    }
}
