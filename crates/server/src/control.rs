//! The control thread: it alone owns the [`Node`], gives it events, and carries out its effects.
//!
//! ```text
//! transport ─┐                      ┌─▶ transport
//! disk ──────┼─▶ events ─▶ Node ────┼─▶ disk
//! threads ───┤                      ├─▶ threads
//! HTTP ──────┘                      └─▶ HTTP (answers, and the View)
//! ```
//!
//! It never waits for anything but the next event, and does no work that grows with a payload.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use bytes::Bytes;
use tidewater_cluster::{
    Availability, CutDecision, Effect, EngineHandle, GenerationStatus, Message, Node, NodeId,
    NotServing, Resource, Task, Ticket, Unready, Urgency,
};
use tidewater_progress::Generation;
use tidewater_trace::{self as trace, Kind};
use tokio::sync::{oneshot, watch};
use tracing::{debug, error, info, warn};

use crate::archive::Sharing;
use crate::build::BuildLog;
use crate::control_trace::ControlTrace;
use crate::cpu_watch::CpuWatch;
use crate::disk::{Disk, Staged};
use crate::engine_runner::EngineRunner;
use crate::events::{Answer, Event, Events, Inspection};
use crate::gateway::{Health, View};
use crate::metrics::{Metrics, Readings};
use crate::os::{MemoryGauge, SnapshotWatch, Used, overflowed_generation, thread_cpu_micros};
use crate::quick_reads::QuickReads;
use crate::refusal_log::RefusalLog;
use crate::saturation::Saturation;
use crate::threads::ThreadPool;
use crate::timings::{COUNT_PACKETS_EVERY, MEASURE_MACHINE_EVERY, MEASURE_MEMORY_EVERY};
use crate::transport::{HeldConnections, Transport};
use tidewater_cluster::Lane;

/// More bytes than this are encoded and written off this thread.
const SMALL_MESSAGE_BYTES: usize = 64 << 10;
/// Events that arrive together share one step, and so one sync, but timers must get their turn.
const MAX_BURST: usize = 1024;
/// A node that loses so much of its processor time tells producers that it is slow.
const SLOW_FROM_PERCENT: u8 = 30;

/// The node, and everything that its effects act on.
pub(crate) struct Control {
    pub(crate) node: Node,
    /// The node's clock reads zero here.
    pub(crate) started: Instant,
    pub(crate) events: Events,
    pub(crate) transport: Arc<Transport>,
    pub(crate) runner: EngineRunner,
    pub(crate) urgent: ThreadPool,
    pub(crate) background: ThreadPool,
    pub(crate) reads: ThreadPool,
    pub(crate) quick_reads: Arc<QuickReads>,
    pub(crate) state: ThreadPool,
    pub(crate) disk: Disk,
    pub(crate) staged: Arc<Staged>,
    pub(crate) sharing: Arc<Sharing>,
    pub(crate) gauge: MemoryGauge,
    pub(crate) cpu: CpuWatch,
    pub(crate) snapshots: SnapshotWatch,
    pub(crate) saturation: Saturation,
    /// How many cores this node has to itself.
    pub(crate) cores: u32,
    pub(crate) view: watch::Sender<View>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) waiting: HashMap<Ticket, oneshot::Sender<Answer>>,
    pub(crate) held: HeldConnections,
    pub(crate) build_log: BuildLog,
    pub(crate) refusal_log: RefusalLog,
    /// When the node last knew that it had all the news.
    pub(crate) current_at: Duration,
    pub(crate) logged_generation: Option<Generation>,
    pub(crate) trace: ControlTrace,
}

impl Control {
    /// Runs until told to stop, or until the node finds that it must.
    pub(crate) fn run(&mut self, events: &Receiver<(Instant, Event)>) -> Result<()> {
        let (mut inspections, mut measure_machine_at) = (Vec::<Inspection>::new(), Duration::ZERO);
        let (mut measure_memory_at, mut count_packets_at) = (Duration::ZERO, Duration::ZERO);
        let recorder = self.trace.recorder.clone();
        let mut turn = recorder.begin(Kind::Turn, "turn");
        loop {
            if self.now() >= count_packets_at {
                count_packets_at = self.now() + COUNT_PACKETS_EVERY;
                for (peer, (sent, lost)) in self.transport.take_packets() {
                    self.node.count_packets(peer, sent, lost);
                    if lost > 0 {
                        let event = recorder.begin(Kind::Machine, "packets lost");
                        recorder.add(trace::Event { peer: peer.0.into(), count: lost, ..event });
                    }
                }
            }
            if self.now() >= measure_memory_at {
                measure_memory_at = self.now() + MEASURE_MEMORY_EVERY;
                self.trace.measure_machine();
                self.node.set_stolen_time(self.cpu.latest().stolen_percent);
                self.node.set_cold_bytes(self.disk.cold.moved_bytes());
                if let Some(Used { bytes, program }) = self.gauge.used() {
                    self.node.set_used_memory(bytes, program);
                }
                self.disk.cold.set_least_free(self.node.disk_kept_from_cold_state());
            }
            if self.now() >= measure_machine_at {
                measure_machine_at = self.now() + MEASURE_MACHINE_EVERY;
                self.node.set_free_disk(self.disk.room_bytes());
                self.node.set_idle_threads_answer(self.runner.idle_threads_answer());
                self.node.set_has_quarantine(self.disk.quarantined_copies() > 0);
                self.transport.note_removals(|node| self.node.ledger().has_left(node));
                self.measure_saturation();
                self.patrol(None);
            }
            for urgency in [Urgency::Urgent, Urgency::Bulk] {
                if self.disk.take_progress(urgency) {
                    self.node.disk_progressed(urgency, self.now());
                }
            }
            self.node.set_has_damaged_log(self.disk.has_damaged_log());
            self.node.set_clock(SystemTime::now().into(), self.now());
            self.report_overflow()?;
            self.step()?;
            inspections.drain(..).for_each(|inspection| self.answer(inspection));
            recorder.end(trace::Event { cpu: thread_cpu_micros() - turn.cpu, ..turn });
            if self.node.may_stop() {
                return Ok(());
            }

            let timeout = self.node.wake_at().saturating_sub(self.now());
            let first = events.recv_timeout(timeout.min(MEASURE_MACHINE_EVERY)).ok();
            turn = trace::Event { cpu: thread_cpu_micros(), ..recorder.begin(Kind::Turn, "turn") };
            if let Some((sent_at, _)) = &first {
                turn.waited = turn.at.saturating_sub(recorder.time_of(*sent_at));
                self.metrics.control_delay.observe(sent_at.elapsed().as_secs_f64());
            }
            let mut has_hang_ups = false;
            for (_, event) in first.into_iter().chain(events.try_iter().take(MAX_BURST)) {
                turn.count += 1;
                let now = self.now();
                match event {
                    Event::Message(from, message, _room) => match message.for_restore() {
                        Some(letter) => self.sharing.receive(from, letter),
                        None => self.node.receive(from, message, now),
                    },
                    Event::Arriving(from, answer) => {
                        self.node.answer_is_arriving(from, answer, now)
                    }
                    Event::BackedUp(node) => self.node.link_is_backed_up(node, now),
                    Event::Refused(node) => self.node.refused(node),
                    Event::Outdated(why) => bail!(why),
                    Event::Form(folders, reply) => _ = reply.send(self.node.form(folders)),
                    Event::Hello(peer, reply) => _ = reply.send(self.node.ledger().hello(peer)),
                    Event::Connected { peer, hello, follows_a_failure, open } => {
                        let connection = self.held.add(peer, follows_a_failure, open);
                        self.node.connected(connection, &hello, now);
                    }
                    Event::Disk(id, result) => {
                        self.trace.disk_answered(id);
                        self.node.disk_done(id, result, now);
                    }
                    Event::DiskAltered => self.node.suspect_disk(),
                    Event::Patrol(reply) => self.patrol(Some(reply)),
                    Event::LateUpload(bytes) => self.node.upload_is_late(bytes, now),
                    Event::Task(done) => self.node.task_done(done, now),
                    Event::Hold(epoch) => {
                        self.node.hold(epoch, now);
                        self.node.ask_ledger(|ledger, now| ledger.hold(epoch, now), now);
                    }
                    Event::Completed => {}
                    Event::Request(request, reply) => {
                        self.waiting.insert(request(&mut self.node, now), reply);
                    }
                    Event::HungUp => has_hang_ups = true,
                    Event::Inspect(inspection) => inspections.push(inspection),
                    Event::PrepareToStop => self.node.prepare_to_stop(now),
                    Event::Stop => return Ok(()),
                }
            }
            if has_hang_ups {
                self.withdraw_abandoned();
            }
        }
    }

    /// A node that has lost a thread must stop, but not before the ledger has acted on the reason.
    fn report_overflow(&self) -> Result<()> {
        let Some(generation) = overflowed_generation() else { return Ok(()) };
        let state = self.node.ledger().state();
        // Then it needs no thread. And if the fault is in a restore, each start would repeat it.
        let has_nothing_to_compute = state.builds().is_fenced(state.first_epoch());
        // It will stop soon enough, and must first reply to the command that has replaced its build.
        let is_refused = matches!(self.node.serving(), Err(NotServing::WrongBuild(_)));
        match self.runner.engine().filter(|it| it.setup().generation == generation) {
            Some(engine) => {
                engine.fail("it overflowed its stack, or touched memory that is not its own".into())
            }
            None if has_nothing_to_compute || is_refused => {}
            None => {
                bail!("the job overflowed its stack, which cost this node a thread; start it again")
            }
        }
        Ok(())
    }

    fn withdraw_abandoned(&mut self) {
        let now = self.now();
        for (ticket, _) in self.waiting.extract_if(|_, reply| reply.is_closed()) {
            self.node.withdraw(ticket, now);
        }
    }

    fn measure_saturation(&mut self) {
        self.saturation.sample(self.now(), |resource| match resource {
            Resource::Network => self.transport.time_limited_by_network(),
            Resource::Disk => self.metrics.syncs.fragment_time(),
            Resource::Cpu => self.cpu.latest().demand / self.cores,
        });
        self.node.set_saturated(self.saturation.saturated());
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Whoever waits for the `reply` is answered by its being dropped, once both looks have ended.
    fn patrol(&self, reply: Option<oneshot::Sender<()>>) {
        let (events, reply) = (self.events.clone(), reply.map(Arc::new));
        reply.iter().for_each(|reply| self.disk.scrub_log(reply.clone()));
        self.disk.patrol(move |is_altered| {
            if is_altered {
                events.send(Event::DiskAltered);
            }
            drop(reply);
        });
    }

    /// Stops the node in such a way that its next start keeps its log and rejoins without it.
    fn quarantine(&self, why: &str) -> Result<()> {
        match self.disk.disown(why) {
            Ok(()) => bail!(
                "{why}; delete nothing and start it again: it will keep its data in `quarantine` \
                 in its folder, and rejoin as a lost disk"
            ),
            Err(error) => bail!(
                "{why}, and its folder cannot be changed ({error}); keep that folder, and start \
                 the node on a new one"
            ),
        }
    }

    fn step(&mut self) -> Result<()> {
        let mut effects = self.node.poll(self.now());
        // After the poll: a snapshot that is taken from here on can only repeat these very effects.
        if self.snapshots.may_have_gone_back() {
            self.disk.mark_as_copy();
            bail!(
                "this machine may have been loaded from a snapshot; start the node again, and it \
                 will rejoin as one whose data folder was copied"
            );
        }
        self.staged.check(self.node.ledger().chosen_cluster())?;
        self.trace.follow(self.node.ledger());
        self.transport.note_format(self.node.ledger().state().format());
        self.forget_timings_of_old_news(&mut effects);
        self.quick_reads.follow(&self.node);
        self.publish(&effects);
        if self.node.ledger().incarnation().is_some() {
            self.build_log.follow(self.node.ledger().state().builds());
            self.log_generations();
            self.log_cut_decision();
        }
        let mut peers = BTreeSet::new();
        for effect in effects {
            match effect {
                Effect::Send { to, message, urgency } => {
                    peers.extend(self.queue(to, message, urgency));
                }
                Effect::Open(connection) => self.held.open(connection),
                Effect::DropQueued => self.transport.drop_queued(),
                Effect::Disk { id, request } => {
                    self.trace.disk_asked(id, &request);
                    self.disk.submit(id, request);
                }
                Effect::Run(task) => self.start(task),
                Effect::Answer { ticket, result } => {
                    // The client may have hung up.
                    self.waiting.remove(&ticket).map(|reply| reply.send(result));
                }
                Effect::Announce { announcement, timing } => {
                    if let Some(timing) = timing {
                        debug!(epoch = announcement.epoch.0, ?timing, "announced");
                        self.metrics.announced(&announcement, &timing);
                    }
                }
                Effect::Engine(handle) => self.run_engine(handle),
                Effect::Stop(why) => bail!(why),
                Effect::Quarantine(why) => return self.quarantine(&why),
            }
        }
        peers.into_iter().for_each(|peer| self.transport.flush(peer));
        Ok(())
    }

    /// Returns the peer if it now has something queued, to be flushed at the end of the step.
    fn queue(&self, to: NodeId, message: Message, urgency: Urgency) -> Option<NodeId> {
        let (lane, transport) = (message.lane(urgency), self.transport.clone());
        let bytes = message.size();
        let is_large = bytes - message.tail().map_or(0, Bytes::len) > SMALL_MESSAGE_BYTES;
        if is_large || transport.encoder.is_busy(to, lane) {
            let times_deposed = transport.times_deposed();
            let task = self.transport.encoder.add((to, lane), move || {
                let parts = message.encode();
                // A leader's entries are urgent, and must not outlast its time in office.
                if lane == Lane::Bulk || transport.times_deposed() == times_deposed {
                    transport.queue_parts(to, lane, parts, message.label());
                    transport.flush(to);
                }
            });
            task.into_iter().for_each(|task| self.pool(urgency).add(task));
            return None;
        }
        transport.queue_parts(to, lane, message.encode(), message.label());
        if lane != Lane::Bulk && bytes <= SMALL_MESSAGE_BYTES {
            return Some(to);
        }
        self.pool(urgency).add(move || transport.flush(to));
        None
    }

    fn start(&self, task: Task) {
        let events = self.events.clone();
        let pool = if task.is_read() {
            &self.reads
        } else if task.handles_state() {
            &self.state
        } else {
            self.pool(task.urgency())
        };
        let (recorder, queued_at) = (self.trace.recorder.clone(), self.trace.recorder.now());
        let guard = self.runner.guard.clone();
        pool.add(move || {
            let (event, before) = (recorder.begin(Kind::Task, task.label()), thread_cpu_micros());
            let done = match task.restored_engine() {
                Some(engine) => guard.restore(&engine, || task.run()),
                None => task.run(),
            };
            let (waited, cpu) = (event.at - queued_at, thread_cpu_micros() - before);
            recorder.end(trace::Event { waited, cpu, ..event });
            events.send(Event::Task(done));
        });
    }

    fn pool(&self, urgency: Urgency) -> &ThreadPool {
        match urgency {
            Urgency::Urgent => &self.urgent,
            Urgency::Bulk => &self.background,
        }
    }

    /// Every node logs why each generation was started, whether or not it is a member.
    fn log_generations(&mut self) {
        for new in self.node.generations_after(self.logged_generation) {
            let GenerationStatus { replica, generation, nodes, reason, .. } = new;
            info!(
                replica,
                generation = generation.0,
                nodes = nodes.len(),
                reason,
                "new generation"
            );
            self.logged_generation = Some(generation);
        }
    }

    fn log_cut_decision(&mut self) {
        match self.node.take_cut_decision() {
            Some(CutDecision { text, is_routine: true }) => debug!("{text}"),
            Some(CutDecision { text, .. }) => info!("{text}"),
            None => {}
        }
    }

    fn run_engine(&self, handle: Option<EngineHandle>) {
        match &handle {
            Some(EngineHandle { generation, nodes, .. }) => {
                info!(generation = generation.0, nodes = nodes.len(), "joined a generation");
                self.metrics.generations.inc();
            }
            None => info!("left the generation"),
        }
        // Freeing an engine's state can take seconds.
        let old = self.runner.replace(handle);
        self.state.add(move || drop(old));
    }

    /// A node that is catching up hears of a close and its announcement together, which is no latency.
    fn forget_timings_of_old_news(&mut self, effects: &mut [Effect]) {
        if self.view.borrow().health.doubt.is_none() && self.node.serving().is_ok() {
            self.current_at = self.now();
        }
        for effect in effects {
            if let Effect::Announce { timing, .. } = effect {
                timing.take_if(|it| it.closed_at > self.current_at);
            }
        }
    }

    /// Shows a step's health and its announcements together. A handler that saw the node ready, but
    /// not yet the announcements that made it so, would take an old epoch for the latest.
    fn publish(&mut self, effects: &[Effect]) {
        let ledger = self.node.ledger();
        let builds = ledger.state().builds();
        let health = Health {
            cluster: ledger.cluster(),
            membership: ledger.state().membership().version(),
            history_since: builds.feed_since,
            folder: ledger.folder(),
            secret: ledger.incarnation().map(|_| ledger.state().secret()),
            doubt: self.node.serving().err(),
            stands_aside: self.node.stands_aside(),
            unready: self.node.ready(self.now()).err(),
            verdict: self.node.verdict(),
            is_copying: ledger.state().backups().is_any_running(),
            refusal: self.node.refusal(),
            may_lack_memory: self.node.may_lack_memory(crate::gateway::MAX_BODY_BYTES as u64),
        };
        let before = self.view.borrow().health;
        self.view.send_if_modified(|view| {
            let mut changed = std::mem::replace(&mut view.health, health) != health;
            let open = ledger.state().open_epoch();
            changed |= std::mem::replace(&mut view.open_epoch, open) != open;
            self.node.bottlenecks().clone_into(&mut view.bottlenecks);
            view.is_slow = self.cpu.latest().stolen_percent >= SLOW_FROM_PERCENT
                || self.node.has_idler_peers();
            view.format = ledger.state().format();
            view.horizons = self.node.horizons();
            view.follow_tokens(ledger.state().access().tokens());
            let is_awaited = ledger.state().unannounced() < ledger.state().open_epoch();
            view.rhythm.follow(is_awaited, Instant::now());
            for effect in effects {
                if let Effect::Announce { announcement, timing } = effect {
                    let latency = timing.map(|it| it.announced_at.saturating_sub(it.closed_at));
                    let is_loading = ledger.state().bookmarks().was_loading(announcement.epoch);
                    let closed_at = ledger.state().closed_at(announcement.epoch);
                    view.announce(*announcement, latency, is_loading, closed_at);
                    changed = true;
                }
            }
            changed
        });
        match health.doubt {
            doubt if doubt == before.doubt => {}
            Some(why @ NotServing::Ledger(Availability::DisksLost { .. })) => {
                error!(%why, "disks are lost")
            }
            Some(
                why @ NotServing::Ledger(
                    Availability::Copied | Availability::StalledLog | Availability::TwoHistories,
                ),
            ) => {
                warn!(%why, "not serving")
            }
            Some(doubt) if before.doubt.is_none() => warn!(why = %doubt, "no longer serving"),
            Some(doubt) => info!(why = %doubt, "not serving"),
            None => info!(cluster = health.cluster.map(tracing::field::display), "serving"),
        }
        match health.unready {
            why if why == before.unready => {}
            Some(why @ Unready::Unreadable) => error!(%why, "data may be lost"),
            Some(
                why @ (Unready::Rebuilding
                | Unready::ReplicaBehind
                | Unready::OnTrial
                | Unready::Replaying { .. }),
            ) => {
                info!(%why, "not ready")
            }
            Some(why @ (Unready::DamagedLog | Unready::HungDisk)) => warn!(%why, "not ready"),
            Some(Unready::NotServing(_)) => {}
            None => info!("ready"),
        }
        self.refusal_log.follow(health.refusal, self.now());
    }

    /// Whoever asked may have hung up.
    fn answer(&self, inspection: Inspection) {
        match inspection {
            Inspection::Readings(reply) => drop(reply.send(self.readings())),
            Inspection::Engine(reply) => drop(reply.send(self.runner.engine())),
            Inspection::Read(read) => read(&self.node),
        }
    }

    fn readings(&self) -> Readings {
        Readings {
            status: self.node.status(),
            next_node_id: self.node.ledger().state().membership().ids(),
            ledger: self.node.ledger().statistics(),
            saturated: self.saturation.saturated(),
            connected_peers: self.transport.connected_peers(),
            room_bytes: self.disk.room_bytes(),
            quarantined_copies: self.disk.quarantined_copies(),
            fragment_bytes: self.disk.fragment_bytes(),
            engine: self.runner.engine().map(|engine| engine.traffic()).unwrap_or_default(),
        }
    }
}
