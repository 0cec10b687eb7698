//! Takes a node from one generation to the next, with as much of its workers' state as it can.

use tidewater_ledger::Member;
use tidewater_progress::{Generation, Rank, WorkerId};

use super::runtime::Runtime;
use crate::announce::Announcer;
use crate::checkpoint::{Standby, Survivors};
use crate::context::Context;
use crate::driver::{BuildEngine, Effect};

pub(crate) struct Succession {
    build: BuildEngine,
    /// The newest generation that this node has joined. None is joined twice.
    joined: Option<Generation>,
    pub survivors: Survivors,
    pub standby: Standby,
}

impl Succession {
    pub fn new(build: BuildEngine) -> Succession {
        Succession {
            build,
            joined: None,
            survivors: Survivors::default(),
            standby: Standby::default(),
        }
    }

    /// Leaves a generation that has been replaced, and joins one that names this run of the node.
    /// Meanwhile it fetches the `incoming` workers, and returns how many of those are prepared.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        runtime: &mut Option<Runtime>,
        mut incoming: Vec<WorkerId>,
        announcer: &Announcer,
    ) -> u32 {
        if let Some(old) = runtime.take_if(|old| cx.generation(old.handle.generation).is_none()) {
            self.leave(cx, old);
        }
        if runtime.is_none() {
            *runtime = self.join(cx);
        }
        let Self { build, survivors, standby, .. } = self;
        let given = runtime.as_ref().map_or(&[][..], |runtime| &runtime.workers);
        incoming.retain(|worker| !given.contains(worker) && cx.wrong_build().is_none());
        survivors.advance(cx, |worker| given.contains(&worker) || incoming.contains(&worker));
        standby.advance(cx, (&incoming, given), (survivors, build), announcer);
        runtime.iter_mut().for_each(|runtime| runtime.inherit(cx, survivors, standby));
        standby.prepared(&incoming)
    }

    fn leave(&mut self, cx: &mut Context, old: Runtime) {
        if old.may_hold_last_copy(cx) {
            cx.ledger.take_back_reads();
        }
        cx.effects.push(Effect::Engine(None));
        let whole = old.whole_workers(cx);
        self.survivors.keep(cx, (old.handle, old.base), whole, Default::default());
    }

    fn join(&mut self, cx: &mut Context) -> Option<Runtime> {
        let incarnation = cx.ledger.incarnation().filter(|_| cx.wrong_build().is_none())?;
        let us = Member { node: cx.node(), incarnation };
        let (record, rank) = (cx.generations_and_shadows())
            .filter(|it| cx.state().builds().build_of(it.generation) == cx.config.ledger.build)
            .filter(|record| Some(record.generation) > self.joined)
            .find_map(|record| Some((record, record.members.iter().position(|&it| it == us)?)))?;
        self.joined = Some(record.generation);
        let record = record.clone();
        match Runtime::begin(cx, &record, Rank(rank as u32), &mut self.build) {
            Ok(runtime) => {
                cx.effects.push(Effect::Engine(Some(runtime.handle.clone())));
                self.survivors
                    .free(cx, |it| runtime.base.is_none() || !runtime.workers.contains(&it));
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
