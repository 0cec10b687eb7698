//! A few nodes on a tidy network with a steady clock, for telling one story at a time.
//! Disorder is the simulator's business.

#[path = "../../../tidewater/tests/watched/unplanted.rs"]
mod unplanted;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_cluster::*;
use tidewater_dataflow::{Dataflow, Engine, Polled, Scratch};
use tidewater_progress::{Epoch, Generation};

use crate::half_working::{Connection, Flaw, SEGMENT_BYTES, STEP};
use crate::job;

pub const WORKERS: u32 = 10;
/// How much of a capped link's queue has left the process, so that urgent messages cannot overtake it.
const SOCKET_BUFFER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub enum Packet {
    Control(Message, Urgency),
    Dataflow(Bytes),
}

impl Packet {
    fn lane(&self) -> Lane {
        match self {
            Packet::Control(message, urgency) => message.lane(*urgency),
            Packet::Dataflow(_) => Lane::Dataflow,
        }
    }

    fn size(&self) -> usize {
        match self {
            Packet::Control(message, _) => message.size(),
            Packet::Dataflow(bytes) => bytes.len(),
        }
    }
}

#[derive(Default)]
struct Machine {
    disk: MemoryDisk,
    node: Option<Node>,
    handle: Option<EngineHandle>,
    inbox: VecDeque<(NodeId, Packet)>,
    answers: BTreeMap<Ticket, Result<Reply, Failure>>,
    /// See [`World::hold_answers`].
    held_answers: Option<Vec<Task>>,
    paused: bool,
    /// See [`World::resume`].
    is_resumed: bool,
    /// Its epochs are then taken to hold no keys, so that every digest must be 0.
    is_on_a_timer: bool,
    /// The most bytes of fragments that its disk holds.
    capacity: Option<usize>,
    /// Whether that is a quota, which the count of free space does not show.
    hides_capacity: bool,
    /// The blobs of which any disk has lost a fragment, and see [`World::lose_for_good`].
    lost: BTreeSet<ledger::BlobId>,
    loses_for_good: bool,
    /// See [`World::hang`].
    hangs_on: Option<fn(&DiskRequest) -> bool>,
    /// See [`World::slow_syncs`].
    sync_takes: Duration,
    /// Each with the time at which it is done.
    syncs: VecDeque<(Duration, ledger::DiskId, DiskRequest)>,
    /// See [`World::slow_checks`].
    check_takes: Duration,
    /// See [`World::slow_down`].
    computes_every: u64,
    listens_every: u64,
    /// See [`World::share_one_core`].
    has_one_core: bool,
    /// See [`World::hang_saves`]. It counts them.
    hung_saves: Option<usize>,
    /// See [`World::hang_coding`].
    has_hung_coding: bool,
    /// See [`World::slow_saves`].
    chunk_takes: Duration,
    /// Each with the time at which it is done.
    chunks: VecDeque<(Duration, Task)>,
    /// See [`World::slow_reads`].
    read_takes: Duration,
    /// Each with the time at which it is done.
    reads: VecDeque<(Duration, Task)>,
    reads_begun: usize,
    chunks_loaded: usize,
    /// See [`World::cap_link`].
    uplink: Option<Uplink>,
    /// See [`World::cap_downlink`]. Each packet has its sender.
    downlink: Option<Connection<(NodeId, Packet)>>,
}

/// A machine's way out, where that has a finite speed.
#[derive(Clone, Copy)]
struct Uplink {
    bytes_per_second: f64,
    /// When it will have sent all that it has been given.
    idle_at: Duration,
}

impl Uplink {
    /// Queues a packet, and returns when it will have left. Urgent ones overtake most of the queue.
    fn send(&mut self, packet: &Packet, now: Duration) -> Duration {
        let (bytes, queued) = match packet {
            Packet::Control(message, Urgency::Bulk) => (message.size(), Duration::MAX),
            Packet::Control(message, Urgency::Urgent) => (message.size(), SOCKET_BUFFER),
            Packet::Dataflow(bytes) => (bytes.len(), SOCKET_BUFFER),
        };
        let time = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.idle_at = self.idle_at.max(now) + time;
        now + (self.idle_at - now).min(queued)
    }
}

pub struct World {
    pub now: Duration,
    /// Messages from the first node to the second are lost.
    pub cuts: BTreeSet<(u32, u32)>,
    /// Every generation that any node has joined.
    pub generations: BTreeSet<Generation>,
    /// The memory that a process is said to take for each worker that it holds.
    pub worker_bytes: u64,
    /// And what it takes without any.
    pub process_bytes: u64,
    /// While present, it gets every packet that is sent, with its sender and receiver.
    pub overheard: Option<Vec<(u32, u32, Packet)>>,
    /// While present, it gets the answers to look-ups, and their receivers do not.
    pub withheld: Option<Vec<(u32, u32, Packet)>>,
    /// Decides which packets are lost on the links that are spoilt from now on.
    pub loss_seed: u64,
    /// The build, and its latest format, of the nodes that are started from now on.
    pub build: (ledger::Build, u32),
    machines: Vec<Machine>,
    /// Packets with their senders and receivers, by when they arrive.
    in_flight: BTreeMap<Duration, Vec<(u32, u32, Packet)>>,
    /// By sender and receiver. See [`World::spoil_link`].
    spoilt: BTreeMap<(u32, u32), Connection<Packet>>,
    job: Dataflow,
    tune: fn(&mut Config),
    initial_nodes: u32,
    starts: u64,
    /// The digest that each closed epoch must have.
    expected: Vec<u64>,
    /// Whether it is only there to mislead another, so that its digests do not matter.
    is_rival: bool,
}

impl World {
    pub fn new(nodes: u32, tune: fn(&mut Config)) -> World {
        World::running(job::counting_by(1), nodes, tune)
    }

    pub fn running(job: Dataflow, nodes: u32, tune: fn(&mut Config)) -> World {
        World::switched_off(job, nodes, tune).formed()
    }

    /// A cluster of a release whose latest format is an earlier one.
    pub fn of_format(format: u32, nodes: u32, tune: fn(&mut Config)) -> World {
        let world = World::switched_off(job::counting_by(1), nodes, tune);
        World { build: (ledger::Build(0), format), ..world }.formed()
    }

    /// Another cluster of as many nodes, whose job gives other digests.
    pub fn rival(&self) -> World {
        let world = World::switched_off(job::counting_by(2), self.initial_nodes, self.tune);
        World { starts: 1 << 32, is_rival: true, ..world }.formed()
    }

    /// Another history of this cluster, which copies of these nodes' disks begin by themselves.
    pub fn fork(&self, nodes: &[u32]) -> World {
        let world = World::switched_off(job::counting_by(2), self.initial_nodes, self.tune);
        let mut world = World { starts: 1 << 32, is_rival: true, ..world };
        for &node in nodes {
            world.machines[node as usize].disk = self.machines[node as usize].disk.clone();
            world.start(node);
        }
        world
    }

    fn switched_off(job: Dataflow, nodes: u32, tune: fn(&mut Config)) -> World {
        World {
            overheard: None,
            withheld: None,
            loss_seed: 0,
            build: (ledger::Build(0), ledger::FORMAT),
            is_rival: false,
            now: Duration::ZERO,
            cuts: BTreeSet::new(),
            generations: BTreeSet::new(),
            worker_bytes: 0,
            process_bytes: 0,
            in_flight: BTreeMap::new(),
            spoilt: BTreeMap::new(),
            machines: (0..nodes).map(|_| Machine::default()).collect(),
            job,
            tune,
            initial_nodes: nodes,
            starts: 0,
            expected: Vec::new(),
        }
    }

    fn formed(self) -> World {
        let (nodes, mut world) = (self.initial_nodes, self);
        (0..nodes).for_each(|node| world.start(node));
        let folder = |world: &World, node| world.node(node).ledger().folder()?.if_empty();
        world.run_until(|world| (0..nodes).all(|node| folder(world, node).is_some()));
        let folders = (0..nodes).flat_map(|node| folder(&world, node)).collect();
        world.machines[0].node.as_mut().unwrap().form(folders).unwrap();
        // The leader of a large cluster is a spare, and so is any node beyond three replicas of eight.
        let mut config = Config::new(NodeId(0), nodes, WORKERS);
        (world.tune)(&mut config);
        let spares =
            if config.replicas == 3 && nodes >= 36 { nodes - 24 } else { (nodes >= 24).into() };
        let idle = |world: &World| world.machines.iter().filter(|it| it.handle.is_none()).count();
        world.run_until(|world| idle(world) <= spares as usize);
        world.run_until(|world| (0..nodes).all(|node| world.node(node).serving().is_ok()));
        world
    }

    pub fn start(&mut self, node: u32) {
        self.start_running(node, self.job.clone());
    }

    pub fn start_running(&mut self, node: u32, dataflow: Dataflow) {
        let mut config = Config::new(NodeId(node), self.machines.len() as u32, WORKERS);
        config.checkpoints.chunk_bytes = 256;
        config.ledger.initial_nodes = self.initial_nodes;
        (config.ledger.build, config.ledger.format) = self.build;
        (self.tune)(&mut config);
        let build: BuildEngine = Box::new(move |setup| {
            Engine::new(&dataflow, setup, Arc::new(Polled)).map_err(|it| it.to_string())
        });
        self.starts += 1;
        let machine = &mut self.machines[node as usize];
        let stored = machine.disk.stored();
        machine.is_on_a_timer = config.ledger.epoch_every.is_some();
        machine.node = Some(Node::new(config, stored, build, self.starts, self.now).unwrap());
    }

    /// Starts a machine that the cluster has never heard of.
    pub fn add_machine(&mut self) -> (NodeId, String) {
        let node = self.machines.len() as u32;
        self.machines.push(Machine::default());
        self.start(node);
        (NodeId(node), format!("host-{node}"))
    }

    pub fn kill(&mut self, node: u32) {
        let machine = &mut self.machines[node as usize];
        let Machine { disk, lost, loses_for_good, .. } = std::mem::take(machine);
        *machine = Machine { disk, lost, loses_for_good, ..Machine::default() };
    }

    /// Kills a node whose machine stays up, and so turns the others' calls away.
    pub fn kill_process(&mut self, node: u32) {
        self.kill(node);
        self.step();
        let others = self.machines.iter_mut().flat_map(|machine| &mut machine.node);
        others.for_each(|other| other.refused(NodeId(node)));
    }

    /// Kills a node, and gives it an empty disk.
    pub fn wipe(&mut self, node: u32) {
        self.machines[node as usize] = Machine::default();
    }

    /// Stops a node as an operator would.
    pub fn stop(&mut self, node: u32) {
        self.act(node, Node::prepare_to_stop);
        self.run_until(|world| world.node(node).may_stop());
        self.kill_process(node);
    }

    /// Puts a machine back, with its memory, to what it is in a `twin` of this world that was stopped earlier.
    pub fn resume(&mut self, node: u32, mut twin: World) {
        let machine = twin.machines.swap_remove(node as usize);
        self.machines[node as usize] = Machine { is_resumed: true, ..machine };
    }

    /// Whether a machine that was put back has found that out, and stopped.
    pub fn is_exposed(&self, node: u32) -> bool {
        let machine = &self.machines[node as usize];
        machine.is_resumed && machine.node.is_none()
    }

    /// The answer that a request has had so far.
    pub fn answer(&self, node: u32, ticket: Ticket) -> Option<&Result<Reply, Failure>> {
        self.machines[node as usize].answers.get(&ticket)
    }

    /// Tells a node that its connection to `peer` has broken, and been replaced.
    pub fn reconnect(&mut self, node: u32, peer: u32) {
        let hello = self.node(peer).ledger().hello(NodeId(node));
        let serial = self.now.as_millis() as u64;
        let connection =
            ledger::NewConnection { peer: NodeId(peer), serial, follows_a_failure: true };
        self.act(node, |node, now| node.connected(connection, &hello, now));
    }

    /// Hands a packet to a node, as if over a connection from `from`.
    pub fn deliver(&mut self, from: u32, to: u32, packet: Packet) {
        self.machines[to as usize].inbox.push_back((NodeId(from), packet));
    }

    /// Shows a node the start of a message, as a transport does while the rest is on its way.
    pub fn begin_to_deliver(&mut self, from: u32, to: u32, packet: &Packet) {
        let Packet::Control(message, _) = packet else { panic!("{packet:?} is not for a node") };
        let answer = ArrivingAnswer::beginning(&message.encode()[0][..64]).unwrap();
        let node = self.machines[to as usize].node.as_mut().unwrap();
        node.answer_is_arriving(NodeId(from), answer, self.now);
    }

    /// Lets time pass while a node works on the answers that it is now asked for.
    pub fn hold_answers(&mut self, node: u32, time: Duration) {
        self.machines[node as usize].held_answers = Some(Vec::new());
        self.run_for(time);
        let machine = &mut self.machines[node as usize];
        for task in machine.held_answers.take().unwrap() {
            machine.node.as_mut().unwrap().task_done(task.run(), self.now);
        }
    }

    /// Starts a look-up. [`World::request`] can wait for its ticket later.
    pub fn begin_look_up(&mut self, node: u32, ask: Ask) -> Ticket {
        self.machines[node as usize].node.as_mut().unwrap().ask(ask, self.now)
    }

    pub fn limit_disk(&mut self, node: u32, bytes: usize) {
        self.machines[node as usize].capacity = Some(bytes);
    }

    /// Has a node's disk hold so many bytes more than it does now.
    pub fn leave_room(&mut self, node: u32, bytes: usize) {
        let fragments = self.machines[node as usize].disk.fragments.values();
        self.limit_disk(node, fragments.map(Bytes::len).sum::<usize>() + bytes);
    }

    pub fn disk_room(&self, node: u32) -> usize {
        let machine = &self.machines[node as usize];
        room_on(&machine.disk, machine.capacity)
    }

    pub fn limit_disks(&mut self, bytes: usize) {
        self.machines.iter_mut().for_each(|machine| machine.capacity = Some(bytes));
    }

    /// The same, by a limit that a node learns of only when a write fails.
    pub fn set_quotas(&mut self, bytes: usize) {
        self.limit_disks(bytes);
        self.machines.iter_mut().for_each(|machine| machine.hides_capacity = true);
    }

    pub fn log_bytes(&self, node: u32) -> usize {
        self.machines[node as usize].disk.log.values().map(Bytes::len).sum()
    }

    /// Has every write take this long. As in the simulator, all waits may then be 60 syncs longer.
    pub fn slow_syncs(&mut self, each: Duration) {
        self.machines.iter_mut().for_each(|machine| machine.sync_takes = each);
    }

    /// Has it take this long to read a fragment back.
    pub fn slow_checks(&mut self, each: Duration) {
        self.machines.iter_mut().for_each(|machine| machine.check_takes = each);
    }

    /// Deletes a running node's fragments, which it notices.
    pub fn delete_fragments(&mut self, node: u32) {
        self.lose_fragments_unseen(node);
        self.machines[node as usize].node.as_mut().unwrap().suspect_disk();
    }

    /// The same, but the node finds out only when it reads one.
    pub fn lose_fragments_unseen(&mut self, node: u32) {
        let lost = std::mem::take(&mut self.machines[node as usize].disk.fragments);
        self.machines.iter_mut().for_each(|machine| machine.lost.extend(lost.keys()));
    }

    /// Has every disk also lose what is written from now on of a blob that one of them has lost. So no
    /// node can store it again from its memory, and only a checkpoint saves it.
    pub fn lose_for_good(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.loses_for_good = true);
    }

    /// Deletes every node's fragments but those of the `kept` blobs, and has the nodes look.
    pub fn delete_all_fragments_but(&mut self, kept: &[ledger::BlobId]) {
        let all = self.machines.iter().flat_map(|it| it.disk.fragments.keys().copied());
        let lost = Vec::from_iter(all.filter(|blob| !kept.contains(blob)));
        for machine in &mut self.machines {
            machine.lost.extend(&lost);
            machine.disk.fragments.retain(|blob, _| kept.contains(blob));
            machine.node.as_mut().unwrap().suspect_disk();
        }
    }

    /// Returns what puts back the fragments that the disks have now, of the blobs that it is given.
    pub fn back_up_fragments(&self) -> impl Fn(&mut World, &[ledger::BlobId]) + use<> {
        let copies = Vec::from_iter(self.machines.iter().map(|it| it.disk.fragments.clone()));
        move |world, blobs| {
            for (machine, copy) in world.machines.iter_mut().zip(copies.clone()) {
                machine.disk.fragments.extend(copy.into_iter().filter(|it| blobs.contains(&it.0)));
                machine.node.as_mut().unwrap().suspect_disk();
            }
        }
    }

    /// Has the next such request to a node's disk never end. All others go on as before.
    pub fn hang(&mut self, node: u32, which: fn(&DiskRequest) -> bool) {
        self.machines[node as usize].hangs_on = Some(which);
    }

    /// Has a node's workers never give the chunks that they are asked for, or give them again.
    pub fn hang_saves(&mut self, node: u32, hangs: bool) {
        self.machines[node as usize].hung_saves = hangs.then_some(0);
    }

    /// Whether they have been asked for one since.
    pub fn has_hung_save(&self, node: u32) -> bool {
        self.machines[node as usize].hung_saves > Some(0)
    }

    /// Has a node never finish coding a blob.
    pub fn hang_coding(&mut self, node: u32) {
        self.machines[node as usize].has_hung_coding = true;
    }

    /// Has a node's workers give one chunk at a time, each in this long.
    pub fn slow_saves(&mut self, node: u32, each: Duration) {
        self.machines[node as usize].chunk_takes = each;
    }

    pub fn pause(&mut self, node: u32, paused: bool) {
        self.machines[node as usize].paused = paused;
    }

    /// Has a node's workers run, and its packets arrive, only once in so many steps.
    pub fn slow_down(&mut self, node: u32, computes_every: u64, listens_every: u64) {
        let machine = &mut self.machines[node as usize];
        (machine.computes_every, machine.listens_every) = (computes_every, listens_every);
    }

    /// Has all of a node's workers take turns, at one step of theirs in so many of the world's.
    pub fn share_one_core(&mut self, node: u32, computes_every: u64) {
        let machine = &mut self.machines[node as usize];
        (machine.computes_every, machine.has_one_core) = (computes_every, true);
    }

    /// Has a node answer one question at a time, each in this long.
    pub fn slow_reads(&mut self, node: u32, each: Duration) {
        self.machines[node as usize].read_takes = each;
    }

    /// How many questions a node has set to work on since then.
    pub fn reads_begun(&self, node: u32) -> usize {
        self.machines[node as usize].reads_begun
    }

    /// How many chunks of checkpoints a node has loaded.
    pub fn chunks_loaded(&self, node: u32) -> usize {
        self.machines[node as usize].chunks_loaded
    }

    /// Does something to a node, and waits for nothing.
    pub fn act<T>(&mut self, node: u32, act: impl FnOnce(&mut Node, Duration) -> T) -> T {
        act(self.machines[node as usize].node.as_mut().unwrap(), self.now)
    }

    /// Lets a node send only so many megabits a second.
    pub fn cap_link(&mut self, node: u32, megabits: u32) {
        let bytes_per_second = f64::from(megabits) * 1e6 / 8.0;
        self.machines[node as usize].uplink = Some(Uplink { bytes_per_second, idle_at: self.now });
    }

    /// Lets a node receive only so many megabits a second, of which the most urgent come first.
    pub fn cap_downlink(&mut self, node: u32, megabits: u64) {
        self.machines[node as usize].downlink = Some(Connection::new(Flaw::Carries(megabits), 0));
    }

    /// Has the link between two nodes only half work, in both directions.
    pub fn spoil_link(&mut self, one: u32, other: u32, flaw: Flaw) {
        for (from, to) in [(one, other), (other, one)].into_iter().filter(|_| one != other) {
            let seed = self.loss_seed << 32 | u64::from(from << 16 | to);
            self.spoilt.insert((from, to), Connection::new(flaw, seed));
        }
    }

    pub fn mend_links(&mut self) {
        self.spoilt.clear();
    }

    /// Tells a node that so many more bytes have come from a client whose upload is slow.
    pub fn trickle_upload(&mut self, node: u32, bytes: usize) {
        self.machines[node as usize].node.as_mut().unwrap().upload_is_late(bytes, self.now);
    }

    /// Has a node's machine say that it loses this much of its processor time.
    pub fn steal_from(&mut self, node: u32, percent: u8) {
        self.machines[node as usize].node.as_mut().unwrap().set_stolen_time(percent);
    }

    /// Fails the node's engine, as a driver does that finds no room for its workers.
    pub fn run_out_of_memory(&mut self, node: u32) {
        let message = out_of_memory(NodeId(node), self.node(node).status().memory.budget);
        self.machines[node as usize].handle.iter().for_each(|it| it.engine.fail(message.clone()));
    }

    pub fn node(&self, node: u32) -> &Node {
        self.machines[node as usize].node.as_ref().expect("the node is running")
    }

    pub fn is_running(&self, node: u32) -> bool {
        self.machines[node as usize].node.is_some()
    }

    pub fn leader(&self, according_to: u32) -> u32 {
        self.node(according_to).status().leader.expect("there is a leader").0
    }

    /// The nodes that hold workers.
    pub fn members(&self, according_to: u32) -> Vec<u32> {
        let nodes = self.node(according_to).status().nodes;
        nodes.iter().filter(|it| it.replica.is_some()).map(|it| it.node.0).collect()
    }

    /// The workers that a node holds.
    pub fn workers_of(&self, node: u32) -> BTreeSet<usize> {
        let setups = self.machines[node as usize].handle.iter().map(|it| it.engine.setup());
        setups
            .flat_map(|it| (0..it.placement.len()).filter(|&i| it.placement[i] == it.rank))
            .collect()
    }

    /// Makes a request, and waits for its answer.
    pub fn request(
        &mut self,
        node: u32,
        request: impl FnOnce(&mut Node, Duration) -> Ticket,
    ) -> Result<Reply, Failure> {
        let index = node as usize;
        let ticket = request(self.machines[index].node.as_mut().unwrap(), self.now);
        self.run_until(|world| world.machines[index].answers.contains_key(&ticket));
        self.machines[index].answers.remove(&ticket).unwrap()
    }

    /// Offers each node its batch at the same moment, and waits for all the answers.
    pub fn submit_at_once(&mut self, offers: Vec<(u32, NewBatch)>) -> Vec<Result<Reply, Failure>> {
        let submit = |(node, batch)| {
            let machine = &mut self.machines[node as usize];
            (node, machine.node.as_mut().unwrap().submit(batch, self.now))
        };
        let tickets = Vec::from_iter(offers.into_iter().map(submit));
        tickets.into_iter().map(|(node, ticket)| self.request(node, |_, _| ticket)).collect()
    }

    /// Sends the next epoch's batches to `node`, and closes it.
    pub fn send_epoch(&mut self, node: u32) -> Epoch {
        let epoch = self.send_rows(node);
        self.close(node, epoch);
        epoch
    }

    /// Sends the next epoch's batches to `node`, and leaves it open.
    pub fn send_rows(&mut self, node: u32) -> Epoch {
        let (epoch, began) = (Epoch(self.expected.len() as u64), self.now);
        for batch in job::batches(epoch) {
            while let Err(error) = self.request(node, |node, now| node.submit(batch.clone(), now)) {
                assert!(self.now < began + Duration::from_secs(30), "{error}");
                self.run_for(Duration::from_millis(100));
            }
        }
        self.expected.push(job::digest(epoch));
        epoch
    }

    pub fn close(&mut self, node: u32, epoch: Epoch) {
        while self.request(node, |node, now| node.close(epoch, None, now)).is_err() {
            self.run_for(Duration::from_millis(100));
        }
    }

    /// Closes that many epochs of a job that has had no input.
    pub fn close_empty_epochs(&mut self, node: u32, count: u64) {
        for epoch in (0..count).map(Epoch) {
            self.expected.push(0);
            self.close(node, epoch);
        }
    }

    /// Closes the next epoch of a job that is sent no keys.
    pub fn close_empty_epoch(&mut self, node: u32) {
        self.expected.push(0);
        self.close(node, Epoch(self.expected.len() as u64 - 1));
    }

    /// Sends that many epochs, each once `node` has announced the last.
    pub fn finish_epochs(&mut self, node: u32, count: usize) {
        for _ in 0..count {
            let epoch = self.send_epoch(node);
            self.run_until(|world| world.node(node).announcements().get(epoch).is_some());
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step();
        }
    }

    /// Nothing may take longer than the promised 30 seconds.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&World) -> bool) {
        let deadline = self.now + Duration::from_secs(30) + 60 * self.machines[0].sync_takes;
        while !done(self) {
            let statuses = || self.machines.iter().flat_map(|it| &it.node).map(Node::status);
            assert!(self.now < deadline, "still waiting: {:#?}", statuses().collect::<Vec<_>>());
            self.step();
        }
    }

    fn step(&mut self) {
        // An engine catches any panic, and the cluster would recover from it.
        thread_local!(static CAUGHT: Cell<Option<String>> = const { Cell::new(None) });
        unplanted::on_panic(|panic| CAUGHT.set(Some(panic)));
        assert_eq!(CAUGHT.take(), None, "a node has panicked");
        self.now += STEP;
        job::OWED.set(job::OWED.get().saturating_sub(STEP));
        for (from, machine) in (0..).zip(&mut self.machines) {
            machine.measure_memory(self.process_bytes, self.worker_bytes);
            let expected = (!self.is_rival).then_some(&self.expected[..]);
            for (to, packet) in machine.step(self.now, expected) {
                self.overheard.iter_mut().for_each(|it| it.push((from, to.0, packet.clone())));
                if let Some(withheld) = &mut self.withheld
                    && format!("{packet:?}").contains("Answer(Answer")
                {
                    withheld.push((from, to.0, packet));
                    continue;
                }
                let at = machine.uplink.as_mut().map_or(self.now, |it| it.send(&packet, self.now));
                self.in_flight.entry(at).or_default().push((from, to.0, packet));
            }
            self.generations.extend(machine.handle.as_ref().map(|handle| handle.generation));
        }
        let later = self.in_flight.split_off(&(self.now + STEP));
        for (from, to, packet) in
            std::mem::replace(&mut self.in_flight, later).into_values().flatten()
        {
            match self.spoilt.get_mut(&(from, to)) {
                Some(connection) => connection.send(packet.lane(), packet.size(), packet),
                None if self.cuts.contains(&(from, to)) => {}
                None => {
                    self.count_packets(from, to, packet.size().div_ceil(SEGMENT_BYTES) as u64, 0);
                    self.arrive(from, to, packet);
                }
            }
        }
        self.step_spoilt_links();
    }

    fn arrive(&mut self, from: u32, to: u32, packet: Packet) {
        let machine = &mut self.machines[to as usize];
        if machine.node.is_some() && !self.cuts.contains(&(from, to)) {
            match &mut machine.downlink {
                Some(link) => link.send(packet.lane(), packet.size(), (NodeId(from), packet)),
                None => machine.inbox.push_back((NodeId(from), packet)),
            }
        }
    }

    fn count_packets(&mut self, from: u32, to: u32, sent: u64, lost: u64) {
        let is_connected =
            self.machines[to as usize].node.is_some() && !self.cuts.contains(&(from, to));
        if is_connected && let Some(sender) = &mut self.machines[from as usize].node {
            sender.count_packets(NodeId(to), sent, lost);
        }
    }

    fn step_spoilt_links(&mut self) {
        let steps = self.spoilt.iter_mut().map(|(&link, it)| (link, it.step(self.now)));
        for ((from, to), step) in Vec::from_iter(steps) {
            step.arrived.into_iter().for_each(|packet| self.arrive(from, to, packet));
            self.count_packets(from, to, step.sent, step.lost);
            for (node, peer) in [(from, to), (to, from)].into_iter().filter(|_| step.has_broken) {
                self.reconnect(node, peer);
            }
        }
    }
}

fn room_on(disk: &MemoryDisk, capacity: Option<usize>) -> usize {
    let used = || disk.fragments.values().map(Bytes::len).sum();
    capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(used()))
}

impl Machine {
    fn measure_memory(&mut self, process_bytes: u64, worker_bytes: u64) {
        let setup = self.handle.as_ref().map(|handle| handle.engine.setup());
        let held =
            setup.map_or(0, |it| it.placement.iter().filter(|&&rank| rank == it.rank).count());
        let used = process_bytes + held as u64 * worker_bytes;
        self.node.iter_mut().for_each(|node| node.set_used_memory(used, 0));
    }

    fn step(&mut self, now: Duration, expected: Option<&[u64]>) -> Vec<(NodeId, Packet)> {
        let mut sent = Vec::new();
        self.inbox.extend(self.downlink.iter_mut().flat_map(|link| link.step(now).arrived));
        let Some(node) = self.node.as_mut().filter(|_| !self.paused) else { return sent };
        let is_turn =
            |every: u64| ((now.as_millis() / STEP.as_millis()) as u64).is_multiple_of(every.max(1));
        let arrived = if is_turn(self.listens_every) { self.inbox.len() } else { 0 };
        for (from, packet) in self.inbox.drain(..arrived) {
            match (packet, &self.handle) {
                (Packet::Control(message, _), _) => node.receive(from, message, now),
                (Packet::Dataflow(bytes), Some(handle)) => {
                    if let Some((rank, bytes)) = handle.accept(from, bytes) {
                        handle.engine.receive(rank, bytes);
                    }
                }
                (Packet::Dataflow(_), None) => {}
            }
        }
        if let Some(handle) = &self.handle {
            while is_turn(self.computes_every)
                && handle.engine.work(&mut Scratch::default())
                && !self.has_one_core
            {}
        }
        if let Some(handle) = self.handle.as_ref().filter(|_| job::OWED.get().is_zero()) {
            for (rank, bytes) in handle.engine.flush(now).packets {
                let packet = Packet::Dataflow([bytes, handle.trailer()].concat().into());
                sent.push((handle.node_of(rank), packet));
            }
        }
        let room = room_on(&self.disk, self.capacity);
        let visible_room = if self.hides_capacity { usize::MAX } else { room };
        node.set_free_disk(visible_room as u64);
        for tasks in [&mut self.reads, &mut self.chunks] {
            while let Some((_, task)) = tasks.pop_front_if(|(done_at, _)| *done_at <= now) {
                node.task_done(task.run(), now);
            }
        }
        while let Some((_, id, request)) = self.syncs.pop_front_if(|it| it.0 <= now) {
            node.disk_done(id, self.disk.apply(request), now);
        }
        for effect in node.poll(now) {
            match effect {
                Effect::Run(task)
                    if self.held_answers.is_some()
                        && format!("{task:?}").starts_with("Task(Answer") =>
                {
                    self.held_answers.get_or_insert_default().push(task);
                }
                Effect::Run(task)
                    if self.hung_saves.is_some()
                        && format!("{task:?}").starts_with("Task(Save") =>
                {
                    *self.hung_saves.get_or_insert(0) += 1;
                }
                Effect::Run(task)
                    if !self.chunk_takes.is_zero()
                        && format!("{task:?}").starts_with("Task(Save") =>
                {
                    let begins_at = self.chunks.back().map_or(now, |(done_at, _)| *done_at);
                    self.chunks.push_back((begins_at + self.chunk_takes, task));
                }
                Effect::Run(task)
                    if self.has_hung_coding && format!("{task:?}").contains("Encode") => {}
                Effect::Send { to, message, urgency } => {
                    sent.push((to, Packet::Control(message, urgency)))
                }
                Effect::Disk { id, request: DiskRequest::PutFragment { bytes, reserve, .. } }
                    if bytes.len() > room || reserve as usize > visible_room =>
                {
                    node.disk_done(id, Err(DiskError::Full), now);
                }
                Effect::Disk { id, request: DiskRequest::PutFragment { blob, .. } }
                    if self.loses_for_good && self.lost.contains(&blob) =>
                {
                    node.disk_done(id, Ok(None), now);
                }
                Effect::Disk { request, .. }
                    if self.hangs_on.take_if(|it| it(&request)).is_some() => {}
                Effect::Disk {
                    id,
                    request: request @ (DiskRequest::WriteLog(_) | DiskRequest::PutFragment { .. }),
                } if !self.sync_takes.is_zero() => {
                    self.syncs.push_back((now + self.sync_takes, id, request));
                }
                Effect::Disk {
                    id,
                    request: request @ DiskRequest::GetFragment { is_check: true, .. },
                } if !self.check_takes.is_zero() => {
                    self.syncs.push_back((now + self.check_takes, id, request));
                }
                Effect::Disk { id, request } => node.disk_done(id, self.disk.apply(request), now),
                Effect::Run(task) if task.is_read() && !self.read_takes.is_zero() => {
                    let begins_at = self.reads.back().map_or(now, |(done_at, _)| *done_at);
                    self.reads.push_back((begins_at + self.read_takes, task));
                    self.reads_begun += 1;
                }
                Effect::Run(task) => {
                    self.chunks_loaded += usize::from(task.restored_engine().is_some());
                    node.task_done(task.run(), now);
                }
                Effect::Answer { ticket, result } => drop(self.answers.insert(ticket, result)),
                Effect::Announce { announcement: Announcement { epoch, digest, .. }, .. } => {
                    let of_epoch =
                        |it: &[u64]| if self.is_on_a_timer { 0 } else { it[epoch.index()] };
                    let expected = expected.map_or(digest, of_epoch);
                    assert_eq!(digest, expected, "the digest of epoch {epoch}");
                }
                Effect::Engine(handle) => {
                    job::OWED.take();
                    self.handle = handle;
                }
                Effect::Stop(why) if why.contains("removed") || why.contains("upgraded beyond") => {
                    (self.node, self.handle) = (None, None);
                    return sent;
                }
                Effect::Quarantine(_) if self.is_resumed => {
                    (self.node, self.handle) = (None, None);
                    return sent;
                }
                Effect::Open(_) | Effect::DropQueued => {}
                Effect::Stop(why) | Effect::Quarantine(why) => panic!("{why}"),
            }
        }
        sent
    }
}
