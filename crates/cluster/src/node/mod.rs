//! The node itself: the parts, and what a client may ask of them.

mod events;
mod steps;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{
    Availability, BuildStep, FolderId, FormError, Ledger, NewBatch, NewBuild, NodeId, Part, Resize,
    StartError, Stored, Ticket,
};
use tidewater_progress::{Epoch, Generation};

use crate::admission::door::Door;
use crate::announce::announcer::Announcer;
use crate::builds::Refusal;
use crate::context::{Context, Waiter};
use crate::execution::runtime::Tenure;
use crate::health::damping::Reputation;
use crate::health::links::Prober;
use crate::health::meter::Stopwatch;
use crate::health::readiness::{Readiness, Unready};
use crate::leader::Leader;
use crate::overlay::Overlay;
use crate::overlay::aggregator::Courier;
use crate::query::{Answerer, Asker};
use crate::{
    Announcements, Ask, Backpressure, Blocker, BuildEngine, BuildStatus, CheckpointStatus, Config,
    Failure, GenerationStatus, NodeStatus, NotServing, Shortage, Status, WrongBuild,
};

/// One node's logic, as a single-threaded state machine.
///
/// Events and requests only record. After each, or after a burst of them, the driver calls
/// [`poll`](Node::poll) and carries out the effects; and it polls by [`wake_at`](Node::wake_at)
/// in any case. Every request is answered exactly once, by a timeout if need be.
pub struct Node {
    cx: Context,
    build: BuildEngine,
    announcer: Announcer,
    asker: Asker,
    answerer: Answerer,
    prober: Prober,
    stopwatch: Stopwatch,
    courier: Courier,
    overlay: Overlay,
    door: Door,
    reputation: Reputation,
    readiness: Readiness,
    refusal: Refusal,
    /// Present while this node holds a seat.
    tenure: Option<Tenure>,
    /// The newest generation that it has joined. None is joined twice.
    joined: Option<Generation>,
    /// Present while this node leads the ledger.
    leader: Option<Leader>,
    /// The last leader that this node followed, or was.
    last_leader: Option<NodeId>,
    /// When each node last refused a connection, in case this one comes to lead.
    refusals: BTreeMap<NodeId, Duration>,
    /// The epoch that was open when this start was recorded. Any earlier one may have been
    /// announced to a client before then, by this node or another.
    open_at_start: Option<Epoch>,
    /// When this node last had no backlog of announcements.
    kept_up_at: Duration,
    free_disk: u64,
    has_quarantine: bool,
    next_ticket: u64,
    next_tick: Duration,
    next_report: Duration,
}

impl Node {
    /// Starts a node from what its disk holds. `seed` must be fresh randomness at every start.
    pub fn new(
        mut config: Config,
        stored: Stored,
        build: BuildEngine,
        seed: u64,
        now: Duration,
    ) -> Result<Node, StartError> {
        assert!(config.workers > 0, "a job needs a worker");
        assert!((1..=config.ledger.nodes).contains(&config.replicas), "a replica needs a node");
        config.ledger.bulk_bytes_per_node = config.checkpoints.every_bytes_per_node;
        let ledger = Ledger::new(config.ledger.clone(), stored, seed, now)?;
        Ok(Node {
            overlay: Overlay::new(config.ledger.node, seed),
            cx: Context::new(config, ledger, now),
            build,
            announcer: Announcer::default(),
            asker: Asker::new(seed.wrapping_mul(0x9E37_79B9_7F4A_7C15)),
            answerer: Answerer::default(),
            prober: Prober::default(),
            stopwatch: Stopwatch::default(),
            courier: Courier::default(),
            door: Door::default(),
            reputation: Reputation::default(),
            readiness: Readiness::default(),
            refusal: Refusal::default(),
            tenure: None,
            joined: None,
            leader: None,
            last_leader: None,
            refusals: BTreeMap::new(),
            open_at_start: None,
            kept_up_at: now,
            free_disk: u64::MAX,
            has_quarantine: false,
            next_ticket: 0,
            next_tick: now,
            next_report: now,
        })
    }

    /// Forms a cluster, as [`Ledger::form`] does. The outcome is known at once.
    pub fn form(&mut self, folders: Vec<FolderId>) -> Result<(), FormError> {
        self.cx.ledger.form(folders)
    }

    /// Offers a batch. The answer is [`Reply::Acknowledged`](crate::Reply::Acknowledged).
    pub fn submit(&mut self, batch: NewBatch, now: Duration) -> Ticket {
        let ticket = self.begin_request(now);
        // Another build may encode the same rows differently.
        let wrong_build = WrongBuild::of(&self.cx).map(Failure::WrongBuild);
        match wrong_build.map_or_else(|| self.admission().map_err(Failure::Backpressure), Err) {
            Ok(()) => {
                self.cx.request(Waiter::Submit(ticket), |ledger, now| ledger.submit(batch, now));
            }
            Err(failure) => self.cx.answer(ticket, Err(failure)),
        }
        ticket
    }

    /// Closes an epoch, or votes to. The answer is [`Reply::Closed`](crate::Reply::Closed).
    pub fn close(&mut self, epoch: Epoch, part: Option<Part>, now: Duration) -> Ticket {
        let ticket = self.begin_request(now);
        self.cx.request(Waiter::Close(ticket, epoch), |ledger, now| ledger.close(epoch, part, now));
        ticket
    }

    /// Begins to add or remove nodes. The answer is [`Reply::Resizing`](crate::Reply::Resizing).
    pub fn resize(&mut self, resize: Resize, now: Duration) -> Ticket {
        let ticket = self.begin_request(now);
        self.cx.request(Waiter::Resize(ticket), |ledger, now| ledger.resize(resize, now));
        ticket
    }

    /// Begins a handover to another build. With `None`, calls off any, and has the job try a failed
    /// epoch again. The answer is [`Reply::Recorded`](crate::Reply::Recorded).
    pub fn change_build(&mut self, new: Option<NewBuild>, now: Duration) -> Ticket {
        let (ticket, step) =
            (self.begin_request(now), new.map_or(BuildStep::Resume, BuildStep::Request));
        self.cx.request(Waiter::Build(ticket), |ledger, now| ledger.take_build_step(step, now));
        ticket
    }

    /// Starts a look-up, which waits for a closed epoch to complete, and through a recovery.
    /// The answer is [`Reply::Answers`](crate::Reply::Answers). Retention is the job's to check.
    pub fn ask(&mut self, ask: Ask, now: Duration) -> Ticket {
        let ticket = self.begin_request(now);
        self.asker.ask(&mut self.cx, &self.announcer, ticket, ask);
        ticket
    }

    fn begin_request(&mut self, now: Duration) -> Ticket {
        self.cx.now = now;
        self.next_ticket += 1;
        Ticket(self.next_ticket)
    }

    /// Tells the node how many more bytes its fragment store can take. Unlimited until called.
    pub fn set_free_disk(&mut self, bytes: u64) {
        self.free_disk = bytes;
    }

    /// Tells the node whether its disk has a [quarantined](crate::Effect::Quarantine) copy, so that
    /// every node's status can name it.
    pub fn set_has_quarantine(&mut self, has_quarantine: bool) {
        self.has_quarantine = has_quarantine;
    }

    /// Tells the node how much memory its process takes. A driver that sets a budget must
    /// call this before the first poll, and about ten times a second from then on.
    pub fn set_used_memory(&mut self, bytes: u64) {
        self.cx.memory.set_used(bytes);
        self.forecast_memory();
    }

    /// Tells the node what share of the processor time that its machine wants goes to other
    /// tenants, in percent. A machine that loses much is given fewer workers.
    pub fn set_stolen_time(&mut self, percent: u8) {
        self.stopwatch.stolen_percent = percent;
    }

    /// The node's copy of the ledger.
    pub fn ledger(&self) -> &Ledger {
        &self.cx.ledger
    }

    /// The announcements that this node retains.
    pub fn announcements(&self) -> &Announcements {
        self.announcer.retained()
    }

    /// Whether this node may tell a client which epoch is the latest.
    pub fn serving(&self) -> Result<(), NotServing> {
        if let Some(epoch) = self.announcer.mismatch.or(self.announcer.mismatch_elsewhere) {
            return Err(NotServing::Mismatch(epoch));
        }
        if let Some(wrong) = WrongBuild::of(&self.cx) {
            return Err(NotServing::WrongBuild(wrong));
        }
        // No client was told of an epoch behind a proven fence, however long ago it closed.
        let fence = self.cx.state().builds().proven_fence();
        let owed = self.open_at_start.map(|open| open.min(fence.unwrap_or(open)));
        match (self.cx.ledger.availability(), owed) {
            (Availability::Ready, Some(open)) if self.announcements().unannounced() >= open => {
                Ok(())
            }
            (Availability::Ready, Some(open)) => {
                Err(NotServing::Replaying { until: Epoch(open.0 - 1) })
            }
            (Availability::Ready, None) => Err(NotServing::Ledger(Availability::CatchingUp)),
            (standing, _) => Err(NotServing::Ledger(standing)),
        }
    }

    /// Whether this node serves and its own log and fragments are whole. One that has not been
    /// polled lately, as after a pause, cannot know, and so is not.
    pub fn ready(&self, now: Duration) -> Result<(), Unready> {
        self.readiness.judge(self.serving(), &self.cx.ledger, now)
    }

    /// Whether the door is open to input, so that a server can refuse before reading a body.
    pub fn admission(&self) -> Result<(), Backpressure> {
        let cx = &self.cx;
        let behind = cx.state().open_epoch().0.saturating_sub(self.announcements().unannounced().0);
        let is_congested = self.tenure.as_ref().is_some_and(|tenure| tenure.is_congested(cx));
        if cx.ledger.availability() != Availability::Ready || cx.state().unreadable_blobs() > 0 {
            // The ledger will refuse, and with the better reason.
            Ok(())
        } else if let Some(shortage) = Shortage::among(&[(cx.node(), cx.memory_status())]) {
            Err(Backpressure::Memory(shortage))
        } else if behind > cx.config.max_unannounced_epochs {
            Err(Backpressure::Unannounced(behind))
        } else if is_congested && cx.generations().count() == 1 {
            Err(Backpressure::Backlog(cx.node()))
        } else {
            self.door.bulletin().door.map_or(Ok(()), Err)
        }
    }

    /// This node's view of the cluster.
    pub fn status(&self) -> Status {
        let (state, tenure) = (self.cx.state(), self.tenure.as_ref());
        let unannounced = self.announcements().unannounced();
        let nodes = NodeStatus::all(&self.cx);
        let is_waiting = unannounced < state.open_epoch();
        let is_computed = |epoch: &Epoch| {
            self.cx.generations().any(|record| self.announcer.unfinished_in(record) > *epoch)
        };
        let saving = state.unsaved_bulk_load().filter(is_computed).map(|epoch| Blocker {
            epoch,
            reason: "saving the checkpoint of a bulk load".to_owned(),
            nodes: Vec::new(),
        });
        let at_work = || self.door.bulletin().holdup.clone().or(tenure.map(Tenure::holdup));
        let builds = BuildStatus::of(state.builds());
        let fenced = (builds.waiting_for.clone().filter(|_| state.builds().is_fenced(unannounced)))
            .map(|reason| Blocker { epoch: unannounced, reason, nodes: Vec::new() });
        Status {
            not_serving: self.serving().err(),
            unready: self.ready(self.cx.now).err(),
            unreadable_blobs: state.unreadable_blobs() as u64,
            backpressure: self.admission().err(),
            // An announcement from another node can outrun this node's copy of the ledger.
            open_epoch: state.open_epoch().max(unannounced),
            announced_epoch: self.announcements().latest().map(|latest| latest.epoch),
            announced_chain: self.announcements().latest().map(|latest| latest.chain),
            leader: self.cx.ledger.leader(),
            generations: self.cx.generations().map(GenerationStatus::of).collect(),
            checkpoint: (state.checkpoint()).map(|sealed| CheckpointStatus {
                epoch: sealed.cut().epoch,
                bytes: sealed.bytes(),
            }),
            checkpointing: state.pending_checkpoint().map(|pending| pending.cut().epoch),
            cannot_checkpoint: self.door.bulletin().cannot_checkpoint,
            quarantined: self.door.bulletin().quarantined.clone(),
            holding_back: is_waiting.then(|| {
                fenced
                    .unwrap_or_else(|| Blocker::find(unannounced, &nodes, saving.or_else(at_work)))
            }),
            builds,
            backlog_bytes: tenure.map_or(0, |tenure| tenure.seated.engine.backlog_bytes() as u64),
            retained_batch_bytes: state.retained_batch_bytes(),
            memory: self.cx.memory_status(),
            resizing: crate::status::resizing(state, &nodes),
            nodes,
        }
    }
}
