//! Fetches the workers that a planned change is to give this node, while their generation runs on.
//!
//! Each *round* restores them from the sealed checkpoint, into an engine that is never started, and then
//! leaves them with the [`Survivors`]. After a later seal, the next round or generation takes them from
//! there, and so fetches only the increments since.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_dataflow::Setup;
use tidewater_ledger::{self as ledger, BlobId, Chunk, Cut, Ticket};
use tidewater_progress::{Generation, Rank, WorkerId};

use super::restorer::{Haste, Restorer};
use super::survivors::Survivors;
use crate::announce::Announcer;
use crate::context::Context;
use crate::driver::{BuildEngine, EngineHandle};
use crate::timing::LONGEST_QUEUE;

#[derive(Default)]
pub(crate) struct Standby {
    round: Option<Round>,
    rounds: u64,
    /// The workers that the last round fetched whole.
    fetched: Vec<WorkerId>,
    /// A checkpoint that this build could not load.
    failed_at: Option<Cut>,
}

struct Round {
    handle: EngineHandle,
    cut: Cut,
    blobs: BTreeSet<BlobId>,
    workers: Vec<WorkerId>,
    restorer: Restorer,
    /// When it last read or loaded a chunk, and when its workers were last all expected here.
    progressed_at: Duration,
    wanted_at: Duration,
}

impl Standby {
    /// Keeps the `incoming` workers up to date. Those that this node has been `given` meanwhile are awaited.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (incoming, given): (&[WorkerId], &[WorkerId]),
        (survivors, build): (&mut Survivors, &mut BuildEngine),
        announcer: &Announcer,
    ) {
        if self.round.is_none() {
            self.round = self.begin(cx, incoming, survivors, build);
        }
        let Some(round) = &mut self.round else { return };
        let are_all_in = |list: &[WorkerId]| round.workers.iter().all(|it| list.contains(it));
        let is_awaited = round.workers.iter().any(|it| given.contains(it));
        if are_all_in(incoming) {
            round.wanted_at = cx.now;
        }
        // A generation does not wait for others' workers, and only its own reads can be reported as stuck.
        let since = if is_awaited { round.progressed_at } else { round.wanted_at };
        // At a standstill, the workers that the leader names now are the ones that clients will wait for.
        let is_pressing = !incoming.is_empty() && cx.is_at_a_standstill();
        let is_useless = cx.now > since + cx.config.failure_timeout
            || if is_awaited { !are_all_in(given) } else { is_pressing && !are_all_in(incoming) };
        round.restorer.inherit(cx, &round.handle, survivors, &[]);
        if round.handle.engine.failure().is_some() {
            self.failed_at = Some(round.cut);
        } else if !is_useless && !round.restorer.is_done() {
            let haste = match is_awaited {
                true => Haste::Awaited(LONGEST_QUEUE),
                // The leader waits for a member whose heartbeats are late, so this must not delay them.
                false if is_pressing => Haste::Awaited(cx.config.heartbeat_interval / 2),
                false => Haste::Background(None),
            };
            return round.restorer.advance(cx, &round.handle, announcer, haste);
        }
        let Round { handle, cut, blobs, mut workers, restorer, .. } =
            self.round.take().expect("it is there");
        workers.retain(|&worker| restorer.is_whole(worker));
        self.fetched.clone_from(&workers);
        survivors.keep(cx, (handle, Some(cut)), workers, blobs.into());
    }

    fn begin(
        &mut self,
        cx: &Context,
        incoming: &[WorkerId],
        survivors: &Survivors,
        build: &mut BuildEngine,
    ) -> Option<Round> {
        self.fetched.retain(|&worker| survivors.base_of(worker).is_some());
        let sealed = cx.state().checkpoint().filter(|it| Some(it.cut()) != self.failed_at)?;
        let cut = sealed.cut();
        if incoming
            .iter()
            .all(|it| self.fetched.contains(it) && survivors.base_of(*it) == Some(cut))
        {
            return None;
        }
        // Reads and tasks go by generation. Rounds count down from the top, where no real one gets to.
        self.rounds += 1;
        let (generation, rank) = (Generation(u64::MAX - self.rounds), Rank(0));
        let rank_of = |worker| Rank((!incoming.contains(&WorkerId(worker))).into());
        let placement = (0..cx.config.workers).map(rank_of).collect();
        let (secret, first_epoch) = (cx.state().secret(), cut.epoch.next());
        let engine = build(Setup { generation, ranks: 2, rank, placement, secret, first_epoch });
        let engine = Arc::new(engine.inspect_err(|_| self.failed_at = Some(cut)).ok()?);
        Some(Round {
            handle: EngineHandle { engine, generation, nodes: [].into(), nonces: [].into() },
            restorer: Restorer::new(cx, Some(sealed), incoming),
            workers: incoming.into(),
            blobs: incoming.iter().flat_map(|&it| sealed.chunks(it)).map(|it| it.blob).collect(),
            progressed_at: cx.now,
            wanted_at: cx.now,
            cut,
        })
    }

    /// The workers that it is loading just now.
    pub fn workers(&self) -> &[WorkerId] {
        self.round.as_ref().map_or(&[], |round| &round.workers)
    }

    /// How many of the `incoming` workers lack at most the latest increments.
    pub fn prepared(&self, incoming: &[WorkerId]) -> u32 {
        incoming.iter().filter(|it| self.fetched.contains(it)).count() as u32
    }

    /// Takes the answer to a read, if that was made for this round.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        (generation, ticket): (Generation, Ticket),
        result: Result<ledger::Reply, ledger::Failure>,
    ) {
        let Some(Round { restorer, handle, .. }) = self.progressed(cx, generation) else { return };
        match result {
            Ok(ledger::Reply::Bytes(bytes)) => restorer.read(cx, handle, ticket, &bytes),
            Err(ledger::Failure::Trimmed) => restorer.skip(cx, handle, ticket),
            other => unreachable!("a read was answered with {other:?}"),
        }
    }

    pub fn restored(
        &mut self,
        cx: &mut Context,
        (generation, worker): (Generation, WorkerId),
        chunk: Chunk,
    ) {
        if let Some(Round { restorer, handle, .. }) = self.progressed(cx, generation) {
            restorer.loaded(cx, handle, worker, chunk);
        }
    }

    fn progressed(&mut self, cx: &Context, generation: Generation) -> Option<&mut Round> {
        let round = self.round.as_mut().filter(|round| round.handle.generation == generation)?;
        round.progressed_at = cx.now;
        Some(round)
    }
}
