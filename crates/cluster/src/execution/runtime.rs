//! This node's part in one generation, from restoring its workers until it is replaced.
//!
//! A seat belongs to one run of one process. It is never resumed or repaired: a node that restarts
//! has a new incarnation, which no existing generation names.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_dataflow::{Saved, Setup};
use tidewater_ledger::{self as ledger, Cut, GenerationRecord, NodeId, Ticket};
use tidewater_progress::{Epoch, Rank, WorkerId};

use crate::announce::announcer::Announcer;
use crate::announce::idle::{CATCH_UP_FIRST_FOR, Lull};
use crate::checkpoint::restorer::Restorer;
use crate::checkpoint::saver::Saver;
use crate::context::Context;
use crate::execution::cutoff::LastCall;
use crate::execution::feeder::{Closed, Feeder};
use crate::execution::tardiness::{Lap, Tardiness};
use crate::execution::verdict::Verdict;
use crate::memory::{Activity, Holding};
use crate::overlay::neighbourhood::Neighbourhood;
use crate::placement::plan::{Plan, first_epoch, placement};
use crate::protocol::announcements::summary_of;
use crate::protocol::heartbeat::SeatReport;
use crate::protocol::message::{Body, Completed};
use crate::{Announcement, Blocker, BuildEngine, Chain, EngineHandle};

/// The checkpoint that follows a longer replay than this is saved at full speed.
const REPLAY_WORTH_HURRYING: Duration = Duration::from_secs(8);
/// A seat that has waited this long for one read tells the leader that it cannot read.
const STUCK_READ: Duration = Duration::from_secs(8);

/// One node's time in one seat.
pub(crate) struct Tenure {
    pub seated: EngineHandle,
    pub workers: Vec<WorkerId>,
    seat: Rank,
    /// When the engine started.
    started_at: Duration,
    /// How long its replay took, until a checkpoint is on its way to cover that.
    replayed_for: Duration,
    /// Present until the engine has started.
    restorer: Option<Restorer>,
    feeder: Feeder,
    last_call: LastCall,
    saver: Option<Saver>,
    /// The epochs that this seat has closed in its engine, and that are not complete.
    closed: VecDeque<Closed>,
    /// The first epoch that is not complete.
    unfinished: Epoch,
    /// Complete epochs that nobody has been told of, since they are behind an unsaved bulk load.
    /// Every announcement starts at a seat, and a seat has always seen the close that marked the
    /// load, so this is the one place where they need to be held back.
    withheld: Vec<Announcement>,
    /// The output's digest before that epoch, and the chain.
    digest: u64,
    chain: Chain,
    /// The last time that this seat had nothing to wait for, or completed an epoch.
    progressed_at: Duration,
    /// The last time that a read succeeded.
    read_at: Duration,
    /// The read that the seat needs next, and since when it has waited for that one.
    awaited_read: (Option<Ticket>, Duration),
    tardiness: Tardiness,
    verdict: Verdict,
    /// Another replica's checkpoint trimmed something that this seat still needed.
    overtaken: bool,
}

impl Tenure {
    pub fn begin(
        cx: &mut Context,
        record: &GenerationRecord,
        seat: Rank,
        build: &mut BuildEngine,
    ) -> Result<Tenure, String> {
        let nodes: Arc<[NodeId]> = record.members.iter().map(|member| member.node).collect();
        let seats = nodes.len();
        let first_epoch = first_epoch(record);
        let placement = placement(record, cx.config.workers);
        let dealt = (0..).map(WorkerId).zip(&placement);
        let workers: Vec<_> = dealt.filter(|&(_, &it)| it == seat).map(|(it, _)| it).collect();
        let mut engine = build(Setup {
            generation: record.generation,
            ranks: seats as u32,
            rank: seat,
            placement,
            secret: cx.state().secret(),
            first_epoch,
        })?;
        cx.ledger.read_last_from(Plan::of(record).laggards.iter().map(|it| it.node).collect());
        let sealed = cx.state().checkpoint();
        let restored = sealed.and_then(|base| summary_of(base).pop());
        Ok(Tenure {
            verdict: Verdict::watch(cx, &mut engine),
            seated: EngineHandle { engine: Arc::new(engine), generation: record.generation, nodes },
            restorer: Some(Restorer::new(sealed, &workers, cx.now)),
            feeder: Feeder::new(record, seat, first_epoch),
            last_call: LastCall::default(),
            started_at: cx.now,
            replayed_for: Duration::ZERO,
            saver: None,
            closed: VecDeque::new(),
            unfinished: first_epoch,
            withheld: Vec::new(),
            digest: restored.map_or(0, |last| last.digest),
            chain: restored.map_or(Chain::default(), |last| last.chain),
            progressed_at: cx.now,
            read_at: cx.now,
            awaited_read: (None, cx.now),
            tardiness: Tardiness::default(),
            overtaken: sealed.map(|base| base.cut()) != record.base,
            workers,
            seat,
        })
    }

    /// Does all that can be done now. `congested` says that some other seat is.
    pub fn advance(&mut self, cx: &mut Context, announcer: &mut Announcer, congested: bool) {
        if self.overtaken {
            return;
        }
        self.overtaken = self.feeder.read_ahead(cx).is_err();
        if self.restore(cx, announcer) {
            let completed = self.take_completed(cx, announcer);
            self.consider_hurrying(cx, announcer, &completed);
            self.announce(cx, announcer, completed);
            self.save(cx, announcer);
            self.feed(cx, announcer, congested);
        }
        let read =
            self.restorer.as_ref().map_or(self.feeder.awaited_read(), Restorer::awaited_read);
        if read != self.awaited_read.0 {
            self.awaited_read = (read, cx.now);
        }
        self.verdict.tell(cx, &self.seated, self.restorer.is_none().then_some(self.unfinished));
    }

    /// Returns whether the engine has started.
    fn restore(&mut self, cx: &mut Context, announcer: &Announcer) -> bool {
        if let Some(restorer) = &mut self.restorer
            && restorer.advance(cx, &self.seated, announcer)
        {
            self.restorer = None;
            self.started_at = cx.now;
            self.seated.engine.start();
        }
        self.restorer.is_none()
    }

    fn take_completed(&mut self, cx: &mut Context, announcer: &Announcer) -> Vec<Announcement> {
        if self.closed.is_empty() {
            self.progressed_at = cx.now;
            return Vec::new();
        }
        let mut list = Vec::new();
        for completion in self.seated.engine.take_completed() {
            let closed = self.closed.pop_front().filter(|closed| closed.epoch == completion.epoch);
            let Closed { epoch, batches, changes, batches_hash, is_cut, live_at } =
                closed.expect("epochs complete in order, and only once every seat has closed them");
            if is_cut && self.saver.is_none() {
                // The engine has only now made a cut that was dropped while it was on its way.
                self.seated.engine.abandon_checkpoint();
            }
            if let Some(closed_at) = live_at {
                self.time_live_epoch(cx, &announcer.lull, closed_at);
                cx.ledger.read_last_from(Vec::new());
            } else {
                self.replayed_for = cx.now - self.started_at;
            }
            self.digest = self.digest.wrapping_add(completion.digest_change);
            #[cfg(feature = "planted-bugs")]
            if cx.config.ledger.planted == Some(ledger::PlantedBug::ChainForgetsThePast) {
                self.chain = Chain::default();
            }
            self.chain = self.chain.extended(batches_hash, self.digest);
            self.unfinished = epoch.next();
            self.progressed_at = cx.now;
            let (digest, chain, iterations) = (self.digest, self.chain, completion.iterations);
            if self.verdict.accepts(cx, epoch, digest) {
                let open_epoch = cx.state().open_epoch();
                list.push(Announcement {
                    epoch,
                    digest,
                    chain,
                    batches,
                    changes,
                    iterations,
                    open_epoch,
                });
            }
        }
        list
    }

    /// Tells this node, and its audience, of what has just completed or may now be announced.
    fn announce(
        &mut self,
        cx: &mut Context,
        announcer: &mut Announcer,
        completed: Vec<Announcement>,
    ) {
        self.withheld.extend(&completed);
        self.withheld.iter_mut().for_each(|it| it.open_epoch = cx.state().open_epoch());
        let unsaved = cx.state().unsaved_bulk_load();
        let is_free = |it: &mut Announcement| unsaved.is_none_or(|load| it.epoch < load);
        let announcements: Vec<_> = self.withheld.extract_if(.., is_free).collect();
        if let Some(last) = completed.last().or(announcements.last()) {
            let (generation, unfinished) = (self.seated.generation, last.epoch.next());
            let news = Completed { generation, unfinished, announcements };
            announcer.completed(cx, &news);
            self.seated.engine.set_horizons(announcer.retained().horizons());
            for node in self.audience(cx) {
                cx.send(node, Body::Completed(news.clone()));
            }
        }
    }

    fn time_live_epoch(&mut self, cx: &Context, lull: &Lull, closed_at: Duration) {
        let lap = Lap { closed_at, free_at: self.progressed_at, completed_at: cx.now };
        self.tardiness.judge(&lap, cx.config.latency_target, lull.period());
        // Without a beat this may be a bulk load, which says nothing of the epochs to come.
        if lull.beat.forecast().is_some() {
            self.last_call.completed(cx.now - closed_at.max(lap.free_at));
        }
    }

    /// A paced checkpoint takes so long that failures could keep dropping it, while the replay grew
    /// without bound. So one that spares us a bulk load, or a replay found to be long, is hurried.
    /// Not so if that would only slow the backlog without ending in time, or slow another replica.
    fn consider_hurrying(&mut self, cx: &Context, announcer: &Announcer, done: &[Announcement]) {
        if let Some(saver) = &mut self.saver
            && done.iter().any(|announcement| announcement.epoch == saver.cut.epoch)
        {
            let replayed_for = std::mem::take(&mut self.replayed_for);
            if cx.state().unsaved_bulk_load() == Some(saver.cut.epoch) {
                saver.hurry_for_bulk_load(cx.now);
            } else if replayed_for > REPLAY_WORTH_HURRYING
                && saver.could_end_within(2 * replayed_for)
                && !announcer.is_covered(cx, self.seated.generation)
            {
                saver.hurry_until = cx.now + 2 * replayed_for;
                // A replica with the same replay ahead of it does better to start from here.
                saver.waits_until = cx.now;
            }
        }
    }

    /// The nodes outside the generation that hear of its completed epochs from this seat. It is
    /// worked out each time, since nodes may have been added since the generation began.
    fn audience(&self, cx: &Context) -> Vec<NodeId> {
        let mut seated = self.seated.nodes.to_vec();
        seated.sort_unstable();
        let outsiders =
            cx.state().membership().nodes().filter(|it| seated.binary_search(it).is_err());
        outsiders.skip(seated.len() - 1 - self.seat.index()).step_by(seated.len()).collect()
    }

    fn save(&mut self, cx: &mut Context, announcer: &Announcer) {
        let Some(saver) = &mut self.saver else { return };
        if cx.state().pending_checkpoint().map(|pending| pending.cut()) != Some(saver.cut) {
            // The engine need keep no old values for a checkpoint that is sealed or dropped. But a
            // bulk load that another replica is saving falls to this one if that replica fails.
            if cx.state().unsaved_bulk_load() != Some(saver.cut.epoch) {
                self.seated.engine.abandon_checkpoint();
                self.saver = None;
            }
        } else if self.unfinished > saver.cut.epoch {
            saver.watch_progress(cx);
            let is_catching_up = self.unfinished.next() < cx.state().open_epoch()
                && cx.now < self.started_at + CATCH_UP_FIRST_FOR;
            let is_allowed = announcer.lull.allows_saving(
                cx.now,
                saver.lateness(cx),
                self.seated.engine.has_early_inputs(),
                announcer.is_covered(cx, self.seated.generation),
            );
            if saver.is_hurrying(cx) || (is_allowed && !is_catching_up) {
                saver.advance(cx, &self.seated);
            }
            if self.seat == Rank(0) {
                saver.summarize(cx, announcer, &self.withheld);
            }
        }
    }

    fn feed(&mut self, cx: &mut Context, announcer: &mut Announcer, congested: bool) {
        let engine = Arc::clone(&self.seated.engine);
        while let Some(closed) = self.feeder.feed(cx, &engine, self.unfinished, congested) {
            announcer.fed(closed.epoch, cx.now);
            self.closed.push_back(closed);
            let is_newest = closed.epoch.next() == cx.state().open_epoch();
            self.last_call.moved_on(is_newest && engine.has_early_inputs());
            if closed.is_cut {
                let cut = Cut { generation: self.seated.generation, epoch: closed.epoch };
                let saver = self.saver.insert(Saver::new(cx, cut, &self.workers));
                if cx.state().builds().is_fenced(cut.epoch.next()) {
                    // There is no epoch for it to slow down, nor any for another replica to race
                    // to, and the next build is waiting for it.
                    (saver.hurry_until, saver.waits_until) = (Duration::MAX, cx.now);
                }
                // The cut may have been dropped already, and a later one be next in line.
                self.save(cx, announcer);
            }
        }
        // Behind a backlog, a second pass would only add to it.
        if self.last_call.take_due(cx.now, announcer.lull.beat.forecast()) && self.closed.len() <= 1
        {
            engine.cut_off();
        }
        self.overtaken |= self.feeder.read_ahead(cx).is_err();
    }

    /// When there is next something to do that no event will prompt.
    pub fn wake_at(&self) -> Option<Duration> {
        self.last_call.due_at().filter(|_| !self.overtaken)
    }

    /// Takes the answer to one of this seat's requests of the ledger.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        result: Result<ledger::Reply, ledger::Failure>,
    ) {
        match result {
            Ok(ledger::Reply::Bytes(bytes)) => {
                self.read_at = cx.now;
                if let Some(restorer) = &mut self.restorer {
                    restorer.read(cx, &self.seated, ticket, &bytes);
                }
                self.feeder.read(ticket, bytes);
            }
            Err(ledger::Failure::Trimmed) => self.overtaken = true,
            result => {
                if let Some(saver) = &mut self.saver {
                    saver.stored(cx, ticket, result.err());
                }
            }
        }
    }

    pub fn restored(&mut self) {
        self.restorer.as_mut().expect("the engine starts after its last chunk").restored();
    }

    pub fn saved(&mut self, cx: &mut Context, cut: Cut, worker: WorkerId, saved: Saved) {
        if let Some(saver) = self.saver.as_mut().filter(|saver| saver.cut == cut) {
            saver.saved(cx, worker, saved);
        }
    }

    /// Whether this seat's workers can answer as of `epoch`, and may.
    pub fn has_completed(&self, epoch: Epoch) -> bool {
        let is_sound = !self.overtaken && self.seated.engine.failure().is_none();
        let announced_before = self.withheld.first().map_or(self.unfinished, |first| first.epoch);
        self.restorer.is_none() && is_sound && epoch < announced_before
    }

    /// Whether an epoch is taking long enough to make it worth checking on the other seats.
    pub fn is_stalled(&self, cx: &Context) -> bool {
        cx.now - self.progressed_at > cx.config.failure_timeout / 5
    }

    /// The nodes that this seat may be waiting for: those late in acknowledging its packets, or,
    /// if its reads are getting nowhere, every node that fragments come from.
    pub fn awaited_nodes(&self, cx: &Context) -> Vec<NodeId> {
        let is_reading = self.restorer.is_some() || self.feeder.awaited_read().is_some();
        if is_reading && cx.now - self.read_at > cx.config.failure_timeout / 5 {
            return Neighbourhood::of(cx).direct_peers(&cx.ledger.reachable());
        }
        let seats = self.seated.engine.overdue_ranks();
        seats.into_iter().map(|seat| self.seated.node_of(seat)).collect()
    }

    /// How many workers are busy, and of how many.
    pub fn load(&self) -> (usize, usize) {
        (self.seated.engine.busy_workers(), self.workers.len())
    }

    /// What this seat holds, unless its share of the workers is too small to stand for the rest.
    pub fn holding(&self, cx: &Context, unannounced: Epoch) -> Option<Holding> {
        let (workers, all) = (self.workers.len() as u32, cx.config.workers);
        if workers < (all / self.seated.nodes.len() as u32).max(1) {
            return None;
        }
        let unfinished = self.unfinished.max(unannounced);
        let unread = self.feeder.unread_bytes(cx.state(), unfinished);
        let queued = self.feeder.queued_bytes() + self.seated.engine.backlog_bytes() as u64;
        let activity = if self.restorer.is_some() || self.feeder.is_replayed(self.unfinished) {
            Activity::Recovering
        } else if queued > 0 || self.seated.engine.busy_workers() > 0 {
            Activity::Computing
        } else {
            Activity::Idle
        };
        let uncomputed = unread / u64::from(all) + queued / u64::from(workers);
        Some(Holding { workers, unfinished, uncomputed, activity })
    }

    pub fn is_congested(&self, cx: &Context) -> bool {
        self.seated.engine.backlog_bytes() as u64 > cx.config.max_backlog_bytes
    }

    fn cannot_read(&self, cx: &Context) -> bool {
        let (read, since) = self.awaited_read;
        read.is_some() && cx.now > since + STUCK_READ + cx.ledger.backoff()
    }

    pub fn report(&self, cx: &Context) -> SeatReport {
        SeatReport {
            generation: self.seated.generation,
            congested: self.is_congested(cx),
            overtaken: self.overtaken,
            cannot_read: self.cannot_read(cx),
            cannot_save: self.saver.as_ref().is_some_and(|saver| saver.is_stuck(cx)),
            slow_epochs: self.tardiness.epochs,
            overrun_millis: self.tardiness.overrun.as_millis() as u64,
            holdup: (self.seat == Rank(0) && self.is_stalled(cx)).then(|| self.holdup()),
        }
    }

    /// What holds back this seat's oldest epoch. Only the root knows what other seats are doing.
    pub fn holdup(&self) -> Blocker {
        let (engine, here) = (&self.seated.engine, vec![self.seat]);
        let (reason, seats) = if let Some(failure) = engine.failure() {
            (failure.to_string(), here)
        } else if let Some(restorer) = &self.restorer {
            (format!("restoring the checkpoint: {} chunks to go", restorer.remaining()), here)
        } else if self.closed.is_empty() {
            ("reading and feeding the batches".to_owned(), here)
        } else if let Some(mut first) = engine.blockers().into_iter().next() {
            let seats = std::mem::take(&mut first.ranks);
            (first.to_string(), seats)
        } else {
            (
                format!("computing, with {} workers busy", engine.busy_workers()),
                engine.overdue_ranks(),
            )
        };
        let nodes = seats.into_iter().map(|seat| self.seated.node_of(seat)).collect();
        Blocker { epoch: self.unfinished, reason, nodes }
    }
}
