//! Takes a node from one generation to the next, with as much of its workers' state as it can.

use tidewater_ledger::Member;
use tidewater_progress::{Generation, Rank};

use super::runtime::Runtime;
use crate::checkpoint::Survivors;
use crate::context::Context;
use crate::driver::{BuildEngine, Effect, Work};

pub(crate) struct Succession {
    build: BuildEngine,
    /// The newest generation that this node has joined. None is joined twice.
    joined: Option<Generation>,
    pub survivors: Survivors,
}

impl Succession {
    pub fn new(build: BuildEngine) -> Succession {
        Succession { build, joined: None, survivors: Survivors::default() }
    }

    /// Leaves a generation that has been replaced, and joins one that names this run of the node.
    pub fn follow(&mut self, cx: &mut Context, runtime: &mut Option<Runtime>) {
        if let Some(old) = runtime.take_if(|old| cx.generation(old.handle.generation).is_none()) {
            self.leave(cx, old);
        }
        self.survivors.advance(cx);
        if runtime.is_none() {
            *runtime = self.join(cx);
        }
        match runtime {
            Some(runtime) => runtime.inherit(cx, &mut self.survivors),
            None => {
                // When replicas merge, one is stopped a moment before the next generation starts.
                let oldest = cx.now.saturating_sub(cx.config.failure_timeout);
                self.survivors.free(cx, |_, ended_at| ended_at < oldest);
            }
        }
    }

    fn leave(&mut self, cx: &mut Context, old: Runtime) {
        if old.may_hold_last_copy(cx) {
            cx.ledger.take_back_reads();
        }
        cx.effects.push(Effect::Engine(None));
        let whole = old.whole_workers(cx);
        self.survivors.keep(cx, (&old.handle, old.base), whole);
        cx.run(Work::Free(Box::new(old.handle)));
    }

    fn join(&mut self, cx: &mut Context) -> Option<Runtime> {
        let incarnation = cx.ledger.incarnation().filter(|_| cx.wrong_build().is_none())?;
        let us = Member { node: cx.node(), incarnation };
        let (record, rank) = (cx.generations())
            .filter(|record| Some(record.generation) > self.joined)
            .find_map(|record| Some((record, record.members.iter().position(|&it| it == us)?)))?;
        self.joined = Some(record.generation);
        let record = record.clone();
        match Runtime::begin(cx, &record, Rank(rank as u32), &mut self.build) {
            Ok(runtime) => {
                cx.effects.push(Effect::Engine(Some(runtime.handle.clone())));
                self.survivors.free(cx, |worker, _| !runtime.workers.contains(&worker));
                Some(runtime)
            }
            Err(error) => {
                cx.effects
                    .push(Effect::Stop(format!("the job's dataflow cannot be built: {error}")));
                None
            }
        }
    }
}
