//! What every part of a node shares: its settings, the time, the ledger, memory and the way out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_dataflow::Horizons;
use tidewater_ledger::{GenerationRecord, Ledger, NodeId, Room, State, Ticket};
use tidewater_progress::{Epoch, Generation};

use crate::config::Config;
use crate::driver::{Effect, Task, Work};
use crate::history_share::HistoryShare;
use crate::holds::Holds;
use crate::memory::{Forecast, Memory};
use crate::placement::fewest_members;
use crate::protocol::{
    Body, Content, Failure, HeartbeatReply, MemoryStatus, Position, Reply, WrongBuild,
};
use crate::timing::Timings;

const USUAL_KEEP_BYTES: u64 = 1 << 30;
/// A recovery fetches the histories that are on the disks too. So those may be no larger than so many tenths of the
/// memory, which is about the most that a checkpoint has of other state.
const UNCOUNTED_TENTHS: u64 = 3;

/// Who is waiting for the answer to a request made of the ledger.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Waiter {
    /// A client's batch, with its size, the epoch that it names, and when it came.
    Submit { client: Ticket, bytes: usize, epoch: Option<Epoch>, at: Duration },
    /// A client's close.
    Close(Ticket, Epoch),
    /// A client's bookmark.
    Bookmark(Ticket),
    /// A request that the driver has made of the ledger itself.
    Driver(Ticket),
    /// An operator's change of nodes.
    Resize(Ticket),
    /// An operator's change of build.
    Build(Ticket),
    /// The read-back that such a change waits for, and that begins with an empty entry.
    ReadBack,
    /// A look-up, which wants to know whether its epoch has closed.
    Lookup(Ticket),
    /// A client that is about to be told which epoch is the latest.
    Refresh(Ticket),
    /// This node, which has been paused, at the time that it asked what it had missed.
    Woken(Duration),
    /// This node's runtime, if it still belongs to this generation.
    Runtime(Generation),
    /// The leader, which makes one proposal at a time.
    Leader,
    /// Nobody: the outcome will show in the ledger's state.
    Nobody,
}

pub(crate) struct Context {
    /// With `replicas` kept up to date.
    pub config: Config,
    pub timings: Timings,
    pub ledger: Ledger,
    pub memory: Memory,
    pub history: HistoryShare,
    pub holds: Holds,
    pub now: Duration,
    pub effects: Vec<Effect>,
    pub waiters: BTreeMap<Ticket, Waiter>,
    /// Messages from this node to itself, so that no part needs a special case for them.
    pub loopback: VecDeque<Body>,
    /// Whether the ledger has been given something since it was last polled.
    pub ledger_is_due: bool,
    /// Whether this node got stuck in a save, and has not stored all of its share of one since.
    pub has_failed_to_save: bool,
}

impl Context {
    pub fn new(config: Config, ledger: Ledger, now: Duration) -> Context {
        Context {
            memory: Memory::new(config.memory_budget, config.workers),
            timings: Timings::new(
                config.latency_target,
                config.failure_timeout,
                config.heartbeat_interval,
            ),
            config,
            ledger,
            now,
            history: HistoryShare::default(),
            holds: Holds::default(),
            effects: Vec::new(),
            waiters: BTreeMap::new(),
            loopback: VecDeque::new(),
            ledger_is_due: false,
            has_failed_to_save: false,
        }
    }

    pub fn node(&self) -> NodeId {
        self.config.ledger.node
    }

    /// The first epoch of which clients have not been told. The state may have yet to announce the last few.
    pub fn untold(&self) -> Epoch {
        let early = self.ledger.early_announcements().last();
        early.map_or(self.state().unannounced(), |it| it.epoch.next())
    }

    /// The oldest epochs that workers must keep.
    pub fn horizons(&self) -> Horizons {
        self.horizons_at(self.state().unannounced(), self.state().kept_from())
    }

    /// The oldest that clients may read. Those age by every announcement that clients have been told of.
    pub fn horizons_for_clients(&self) -> Horizons {
        let Some(early) = self.ledger.early_announcements().last() else { return self.horizons() };
        self.horizons_at(early.epoch.next(), self.state().kept_once_announced(early.epoch))
    }

    fn horizons_at(&self, unannounced: Epoch, kept_from: Option<Epoch>) -> Horizons {
        let (state, workers) = (self.state(), u64::from(self.config.workers));
        let nodes = (self.voters() / self.config.replicas).clamp(1, self.config.workers);
        let tenth = (self.config.memory_budget / 10).saturating_mul(nodes.into());
        let bytes = self.config.keep_bytes.unwrap_or(USUAL_KEEP_BYTES.min(tenth));
        let mut horizons = Horizons::new(|it| {
            state.announcements().horizon_before(unannounced, it.promised_epochs())
        });
        let on_disks = self.history.most_on_disks.unwrap_or(u64::MAX);
        let counted = self.history.of(bytes).min(on_disks);
        horizons.wanted = kept_from.map(|oldest| (oldest, counted / workers));
        let spans = self.holds.span(self.now).into_iter().chain(state.held());
        let held = spans.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        horizons.held = held.map(|it| (it, bytes.saturating_add(tenth) / workers));
        horizons.last_resort = self.history.last_resort(tenth / workers);
        let uncounted = bytes.max(tenth.saturating_mul(UNCOUNTED_TENTHS)).min(on_disks);
        horizons.most_saved = Some(uncounted / workers);
        horizons
    }

    pub fn state(&self) -> &State {
        self.ledger.state()
    }

    /// Every id that has been given out, for tables by node. Some of those nodes may have left.
    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.state().membership().ids()).map(NodeId)
    }

    /// How many nodes the cluster relies on now.
    pub fn voters(&self) -> u32 {
        self.state().membership().voter_count()
    }

    pub fn majority(&self) -> usize {
        self.voters() as usize / 2 + 1
    }

    /// The fewest nodes that may have to hold the job, now or once any change of nodes is over.
    pub fn fewest_nodes(&self) -> u32 {
        let voters = self.voters().min(self.state().membership().target_nodes().count() as u32);
        fewest_members(voters, &self.config)
    }

    /// The same, or those of a replica that still runs on fewer. Its workers move only some time after a change.
    pub fn fewest_holders(&self) -> u32 {
        let running = self.generations_and_shadows().map(|it| it.members.len() as u32);
        running.fold(self.fewest_nodes(), u32::min)
    }

    /// As this node tells it to others, and so without a mere guess.
    pub fn memory_status(&self) -> MemoryStatus {
        self.memory.status(self.memory.knows().then(|| self.forecast().strict()))
    }

    pub fn forecast(&self) -> Forecast {
        self.memory.forecast(self.state(), self.fewest_holders())
    }

    /// The node with the smallest budget, and that budget, given the leader's `news`.
    pub fn smallest_budget(&self, news: &HeartbeatReply) -> (NodeId, u64) {
        let own = (self.node(), self.memory.budget());
        news.smallest_budget.filter(|smallest| smallest.1 < own.1).unwrap_or(own)
    }

    /// The input that fits in memory by this node's forecast, unless there is no limit.
    pub fn own_room(&self, news: &HeartbeatReply) -> Option<Room> {
        let (_, budget) = self.smallest_budget(news);
        (budget < u64::MAX).then(|| self.state().room(self.forecast().room(budget)))
    }

    /// The part of that which other nodes may give to batches that they cannot price.
    pub fn room(&self, news: &HeartbeatReply) -> Option<Room> {
        self.own_room(news).map(|room| self.for_unread(room))
    }

    /// The part of `room` that batches may have which the job is not asked about.
    pub fn for_unread(&self, room: Room) -> Room {
        if self.may_take_any_row() {
            return room;
        }
        let unread = self.memory.unread_room.unwrap_or_else(|| self.state().room(0));
        std::cmp::min_by_key(room, unread, |&it| self.state().left_of(it))
    }

    /// Whether no row can need more memory than there is, unless its size shows that.
    pub fn may_take_any_row(&self) -> bool {
        self.config.reworking_inputs.is_empty()
            || self.memory.has_room_for_any_rework(self.state(), self.fewest_holders())
    }

    pub fn position(&self) -> Position {
        Position::of(self.state(), self.config.replicas.max(self.places_in_use()))
    }

    /// Present if the cluster refuses this node's build. Only a state that is as new as the node's
    /// own start can say so: an older one may not yet have the handover to this very build.
    pub fn wrong_build(&self) -> Option<WrongBuild> {
        let (ours, allowed) = (self.config.ledger.build, self.state().builds().current);
        let is_refused = !self.state().builds().allows(ours);
        self.ledger.incarnation().and(is_refused.then_some(WrongBuild { ours, allowed }))
    }

    /// Whether a rollout allows this node's build, but the other one is current.
    pub fn stands_aside(&self) -> bool {
        let (ours, builds) = (self.config.ledger.build, self.state().builds());
        ours != builds.current && builds.allows(ours)
    }

    /// Takes up the ledger's number of replicas.
    pub fn follow_arrangement(&mut self) {
        self.config.replicas =
            self.state().arrangement().replicas().unwrap_or(self.config.replicas);
    }

    /// How many generations may be running.
    pub fn places(&self) -> u32 {
        self.wanted_places().max(self.places_in_use())
    }

    /// How many should be. A rollout's trial needs a second.
    pub fn wanted_places(&self) -> u32 {
        self.config.replicas.max(1 + u32::from(self.state().builds().rollout.is_some()))
    }

    /// Once the number of replicas has changed, how many places have ever had a generation.
    pub fn places_in_use(&self) -> u32 {
        self.state().arrangement().replicas().map_or(0, |_| self.state().places_in_use())
    }

    /// The generation of each replica that is running the current build.
    pub fn generations(&self) -> impl Iterator<Item = &GenerationRecord> {
        self.generations_and_shadows().filter(|it| !self.state().builds().is_shadow(it.generation))
    }

    /// Those, and the [shadows](tidewater_ledger::Rollout), which compute but neither announce nor save.
    pub fn generations_and_shadows(&self) -> impl Iterator<Item = &GenerationRecord> {
        (0..self.places())
            .filter_map(|replica| self.state().generation(replica))
            .filter(|record| !record.members.is_empty())
    }

    /// That generation's record, unless it has been replaced.
    pub fn generation(&self, generation: Generation) -> Option<&GenerationRecord> {
        self.generations_and_shadows().find(|record| record.generation == generation)
    }

    /// Whether the ledger has ceased to hear one of a generation's members. During an election nothing is known.
    pub fn lacks_a_member(&self, record: &GenerationRecord) -> bool {
        self.ledger.leader().is_some()
            && record.members.iter().any(|member| !self.ledger.reaches(member.node))
    }

    /// Whether that is so for every generation, so that no epoch can be announced.
    pub fn is_at_a_standstill(&self) -> bool {
        self.generations().next().is_some() && self.generations().all(|it| self.lacks_a_member(it))
    }

    pub fn request(
        &mut self,
        waiter: Waiter,
        request: impl FnOnce(&mut Ledger, Duration) -> Ticket,
    ) -> Ticket {
        let ticket = request(&mut self.ledger, self.now);
        self.waiters.insert(ticket, waiter);
        self.ledger_is_due = true;
        ticket
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        if to == self.node() {
            self.loopback.push_back(body);
        } else {
            let body = body.in_format(self.ledger.state().format());
            let urgency = body.urgency();
            let message = Content::Node(self.ledger.credentials(), body.into()).into();
            self.effects.push(Effect::Send { to, message, urgency });
        }
    }

    pub fn run(&mut self, work: Work) {
        self.effects.push(Effect::Run(Task(work)));
    }

    pub fn answer(&mut self, ticket: Ticket, result: Result<Reply, Failure>) {
        self.effects.push(Effect::Answer { ticket, result });
    }
}
