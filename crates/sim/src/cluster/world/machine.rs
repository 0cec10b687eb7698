//! One machine, and the process on it: a node, its engine, and what a server would keep for them.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::io::{Cursor, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidewater_cluster::ledger::{Hello, NewConnection};
use tidewater_cluster::{
    BuildEngine, Config, DiskId, EngineHandle, Lane, Message, Node, NodeId, StartError, Task,
    Ticket,
};
use tidewater_dataflow::{Dataflow, Engine, Epoch, Generation, Rank, Scratch, Wake, Wire};

use super::clock::Clock;
use super::disk::Disk;
use crate::cluster::bugs::Bug;
use crate::cluster::history::Call;
use crate::cluster::job::{self, Release};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::{Prices, Scenario};

/// What one machine sends to another.
#[derive(Clone)]
pub enum Packet {
    Control(Message),
    Dataflow(Bytes),
}

impl Packet {
    pub fn size(&self) -> usize {
        match self {
            Packet::Control(message) => message.size(),
            Packet::Dataflow(bytes) => bytes.len(),
        }
    }

    /// What a trace would call it.
    pub fn label(&self) -> &'static str {
        match self {
            Packet::Control(message) => message.label().0,
            Packet::Dataflow(bytes) => Wire::label(bytes),
        }
    }

    /// The size that it stands for in a timed run.
    pub fn real_size(&self, lane: Lane, prices: &Prices) -> u64 {
        let size = self.size() as u64;
        match self {
            Packet::Control(message) => {
                let lengths = message.fragment_lengths().into_iter();
                size + lengths
                    .map(|it| prices.extra_fragment_bytes(it as u64, lane.urgency()))
                    .sum::<u64>()
            }
            Packet::Dataflow(_) => size,
        }
    }
}

/// A packet may hold megabytes, so a trace shows its size and how it begins.
impl fmt::Debug for Packet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut beginning = Cursor::new([0; 400]);
        // Writing fails, and so stops, once the buffer is full.
        _ = match self {
            Packet::Control(message) => write!(beginning, "{message:?}"),
            Packet::Dataflow(bytes) => write!(beginning, "Dataflow({bytes:?})"),
        };
        let beginning = &beginning.get_ref()[..beginning.position() as usize];
        write!(f, "{} bytes: {}", self.size(), String::from_utf8_lossy(beginning))
    }
}

/// Something for a process to handle.
#[derive(Debug)]
pub enum Input {
    Packet(NodeId, Packet),
    Connected(NewConnection, Box<Hello>),
    Disk(DiskId),
    /// The disk has finished part of a long write.
    DiskProgress(tidewater_cluster::Urgency),
    /// So many bytes have come of a batch that is taking long to arrive.
    LateUpload(usize),
    /// Bytes have come from that peer, after long in the network's queues.
    BackedUp(NodeId),
    Task(Box<Task>),
    /// The processor has done the work of the workers' last steps.
    WorkersFree,
    Call(Call),
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub process: Option<Process>,
    /// How many processes it has started.
    pub starts: u32,
    pub down_until: Duration,
    pub paused_until: Duration,
    pub slow_until: Duration,
    /// Until when a fault of any kind has this machine as its victim.
    pub faulty_until: Duration,
    /// Whether its process was put back from a snapshot, and has yet to find that out.
    pub is_resumed: bool,
}

pub struct Process {
    pub node: Node,
    pub clock: Clock,
    pub engine: Option<EngineHandle>,
    /// The clients' requests that await an answer.
    pub calls: BTreeMap<Ticket, Call>,
    /// What came while the process was paused, or its disk hung.
    pub deferred: Vec<Input>,
    /// The true time of the step that is scheduled, for news and for timers.
    pub next_step: Option<Duration>,
    pub next_alarm: Option<Duration>,
    /// Whether the node has been given something since its last poll.
    pub has_news: bool,
    /// How many polls in a row have asked for another at once.
    pub spins: u32,
    /// The epoch after the last that this process announced.
    pub unannounced: Option<Epoch>,
    /// Until it first serves: how many epochs clients had been told of when it started.
    pub must_know: Option<Epoch>,
    /// Whether the workers are waiting for the processor to do the work of their last steps.
    pub are_workers_busy: bool,
    /// The same in a timed run, where what those steps have sent waits too.
    pub is_in_steps: bool,
    handled_bytes: Arc<AtomicU64>,
    /// The engine's packets that have arrived, and the size of its queues at which they are left
    /// unread. Only [`Bug::StopReadingWhenFull`] sets such a size.
    unread: VecDeque<(Rank, Bytes)>,
    stop_reading_at: usize,
    wakeups: Arc<Wakeups>,
    flush_at: Option<Duration>,
    scratch: Scratch,
}

/// What the engine has asked for. It gets nothing that it did not ask for, so a lost wake-up stalls.
#[derive(Default)]
struct Wakeups {
    work: AtomicBool,
    flush: AtomicBool,
    completed: AtomicBool,
}

impl Wake for Wakeups {
    fn work(&self) {
        self.work.store(true, Ordering::Relaxed);
    }

    fn flush(&self) {
        self.flush.store(true, Ordering::Relaxed);
    }

    fn completed(&self) {
        self.completed.store(true, Ordering::Relaxed);
    }
}

fn take(flag: &AtomicBool) -> bool {
    flag.swap(false, Ordering::Relaxed)
}

impl Process {
    pub fn start(
        (scenario, config, release): (&Scenario, Config, Option<Release>),
        disk: &Disk,
        now: Duration,
        random: &mut Random,
    ) -> Result<Process, StartError> {
        let wakeups = Arc::<Wakeups>::default();
        let origin = if random.bool() { Duration::ZERO } else { random.up_to(seconds(1_000_000)) };
        let variant = scenario.job();
        let handled_bytes = variant.handled_bytes.clone();
        let dataflow = match scenario.prices {
            Some(_) => job::main_job(),
            None => job::dataflow(variant, release),
        };
        let build = engine_builder(dataflow, scenario, wakeups.clone());
        Ok(Process {
            node: Node::new(config, disk.stored(), build, random.u64(..), origin)?,
            clock: Clock::new(now, origin),
            engine: None,
            calls: BTreeMap::new(),
            deferred: Vec::new(),
            next_step: None,
            next_alarm: None,
            has_news: true,
            spins: 0,
            unannounced: None,
            must_know: None,
            are_workers_busy: false,
            is_in_steps: false,
            handled_bytes,
            unread: VecDeque::new(),
            stop_reading_at: match scenario.bug {
                Some(Bug::StopReadingWhenFull) => {
                    scenario.pacing()(scenario.machines()).queue_bytes
                }
                _ => usize::MAX,
            },
            wakeups,
            flush_at: None,
            scratch: Scratch::default(),
        })
    }

    pub fn set_engine(&mut self, engine: Option<EngineHandle>) {
        self.engine = engine;
        self.unread.clear();
        self.wakeups.work();
        self.wakeups.flush();
    }

    pub fn receive(&mut self, from: NodeId, packet: Packet, now: Duration) {
        match packet {
            Packet::Control(message) => {
                self.node.receive(from, message, now);
                self.has_news = true;
            }
            Packet::Dataflow(bytes) => {
                if let Some(handle) = &self.engine
                    && let Some(accepted) = handle.accept(from, bytes)
                {
                    self.unread.push_back(accepted);
                    self.read_packets();
                }
            }
        }
    }

    fn read_packets(&mut self) {
        while let Some(EngineHandle { engine, .. }) = &self.engine
            && let Some((rank, bytes)) =
                self.unread.pop_front_if(|_| engine.queued_bytes() < self.stop_reading_at)
        {
            engine.receive(rank, bytes);
        }
    }

    /// Runs up to `steps` of the workers' steps, and returns the packets that are then due.
    pub fn run_engine(&mut self, steps: u32, now: Duration) -> Vec<(NodeId, Packet)> {
        self.read_packets();
        let must_work = !self.are_workers_busy && take(&self.wakeups.work);
        let Some(handle) = &self.engine else {
            (self.flush_at, _) = (None, take(&self.wakeups.flush));
            return Vec::new();
        };
        if must_work && (0..steps).all(|_| handle.engine.work(&mut self.scratch)) {
            self.wakeups.work();
        }
        if !take(&self.wakeups.flush) && self.flush_at.is_none_or(|due| now < due) {
            return Vec::new();
        }
        let flush = handle.engine.flush(now);
        self.flush_at = flush.again;
        let address = |(rank, bytes): (Rank, Bytes)| {
            (handle.node_of(rank), Packet::Dataflow([bytes, handle.trailer()].concat().into()))
        };
        flush.packets.into_iter().map(address).collect()
    }

    /// In a timed run, runs a step on each core, and returns the nanoseconds of them all. The engine
    /// must then be left alone for that long, or it would send their records too soon.
    pub fn begin_steps(&mut self, prices: &Prices) -> Option<u64> {
        let handle = self.engine.as_ref().filter(|_| take(&self.wakeups.work))?;
        let workers = handle.engine.setup().placement.len() as u64;
        let step = |_| {
            let has_worked = handle.engine.work(&mut self.scratch);
            has_worked.then(|| prices.step(self.scratch.take_record_counts(), workers))
        };
        let nanos = (0..prices.cores).map_while(step).reduce(|sum, it| sum + it)?;
        self.wakeups.work();
        self.wakeups.flush();
        (self.is_in_steps, self.flush_at) = (true, None);
        Some(nanos)
    }

    /// The processor has done the work of the workers' last steps.
    pub fn free_workers(&mut self) {
        (self.are_workers_busy, self.is_in_steps) = (false, false);
    }

    /// The bytes of records that the workers have handled since this was last called, if any.
    pub fn take_handled_bytes(&mut self) -> Option<u64> {
        Some(self.handled_bytes.swap(0, Ordering::Relaxed)).filter(|&bytes| bytes > 0)
    }

    /// Whether the node is to be polled now. Asking clears the reasons.
    pub fn wants_poll(&mut self, now: Duration) -> bool {
        take(&self.wakeups.completed) | std::mem::take(&mut self.has_news)
            || now >= self.node.wake_at()
    }

    pub fn is_busy(&self) -> bool {
        let Wakeups { work, flush, completed } = &*self.wakeups;
        let is_set = |flag: &AtomicBool| flag.load(Ordering::Relaxed);
        self.has_news
            || (is_set(flush) && !self.is_in_steps)
            || is_set(completed)
            || (is_set(work) && !self.are_workers_busy && !self.is_in_steps)
    }

    /// The true time of its next timer.
    pub fn wake_at(&self) -> Duration {
        self.clock.when(self.node.wake_at().min(self.flush_at.unwrap_or(Duration::MAX)))
    }
}

fn engine_builder(dataflow: Dataflow, scenario: &Scenario, wakeups: Arc<Wakeups>) -> BuildEngine {
    let (bug, pacing) = (scenario.bug, scenario.pacing());
    Box::new(move |mut setup| {
        if bug == Some(Bug::StaleGeneration) {
            setup.generation = Generation(0);
        }
        let pacing = pacing(setup.ranks);
        let engine = Engine::with_pacing(&dataflow, setup, pacing, wakeups.clone());
        #[cfg(feature = "planted-bugs")]
        engine.iter().for_each(|engine| match bug {
            Some(Bug::IgnoredPause) => engine.ignore_pauses(),
            Some(Bug::LostRemovals) => engine.lose_removals(),
            Some(Bug::SkippedOperations) => engine.skip_operations(),
            Some(Bug::KeptAddedKeys) => engine.keep_added_keys(),
            _ => {}
        });
        engine.map_err(|error| error.to_string())
    })
}
