//! Starting and stopping one node.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_cluster::{Lane, Message, Node, NodeId, Stored, limit_of};
use tidewater_dataflow::Engine;
use tidewater_dataflow::Reads;
use tidewater_pool::chore;
use tidewater_trace::{Kind, Recorder};
use tokio::net::TcpListener;
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;

use crate::archive::{ArchiveTasks, Restorer};
use crate::control::Control;
use crate::control_trace::ControlTrace;
use crate::cpu_watch::CpuWatch;
use crate::disk::{ClockNote, Disk, MovesToRestored, Owner, Staged};
use crate::engine_runner::EngineRunner;
use crate::events::{Event, Events};
use crate::gateway::Gateway;
use crate::gateway::View;
use crate::http::{self, Api};
use crate::memory_guard::MemoryGuard;
use crate::metrics::Metrics;
use crate::os::MemoryGauge;
use crate::os::Priority;
use crate::quick_reads::{Links, QuickReads};
use crate::security::{AuditLog, Keyring, Tls, random_bytes};
use crate::strangers::StrangersRoom;
use crate::threads::{self, ThreadPool};
use crate::timings::SHORTEST_TRACED_WAIT;
use crate::transport::{self, Identity, Transport};
use crate::{Config, Job, NodeAddresses, os};

/// About the most bytes that one client's connection may have on their way to this node. Uploads share
/// its link with the peers' votes, and left to itself TCP fills that link's queue until it overflows.
const UPLOAD_WINDOW_BYTES: usize = 128 << 10;

/// What is particular to one node.
#[derive(Clone, Debug)]
pub struct Options {
    /// The node's place in the configuration, from 0.
    pub id: u32,
    /// The folder for its log and fragments.
    pub data: PathBuf,
    /// Threads for the dataflow. By default, the nodes on a machine share its cores equally.
    pub threads: Option<usize>,
    /// The most memory that the process may take, in bytes. By default, its cgroup's limit or its
    /// share of the machine.
    pub memory: Option<u64>,
    /// Whether to upgrade a cluster of another build, once a majority of its nodes runs this one.
    pub upgrades: bool,
}

impl Options {
    /// The most memory that the process may take, in bytes, whether or not that was given.
    pub fn memory_budget(&self, config: &Config) -> Result<u64> {
        match self.memory {
            Some(bytes) => Ok(bytes),
            None => Ok(MemoryGauge::new()?.default_budget(config, self.addresses(config)?)),
        }
    }

    fn addresses<'a>(&self, config: &'a Config) -> Result<&'a NodeAddresses> {
        let last = config.nodes.len() - 1;
        config.nodes.get(self.id as usize).with_context(|| format!("--id must be from 0 to {last}"))
    }
}

/// A running node. Dropping it stops the node at once, which is always safe.
pub struct Server {
    stopper: Stopper,
    view: watch::Receiver<View>,
    thread: Option<JoinHandle<Result<()>>>,
}

/// Asks a [`Server`] to stop, from any thread.
#[derive(Clone)]
pub struct Stopper {
    stopping: watch::Sender<bool>,
    events: Events,
}

impl Server {
    /// Opens the node's ports and data folder, and starts its threads. An error fits on one line.
    pub fn start(job: &Job, config: &Config, options: &Options) -> Result<Server> {
        let (events, queue) = mpsc::channel();
        let stopper = Stopper { stopping: watch::Sender::default(), events: Events(events) };
        let (job, config, options) = (job.for_ids(&config.ids)?, config.clone(), options.clone());
        let (started, outcome) = mpsc::channel();
        // The control thread builds and drops the runtimes, which the caller could not do in one.
        let handles = stopper.clone();
        let thread = threads::spawn("control", Priority::Prompt, move || {
            let view = watch::Sender::<View>::default();
            loop {
                let (job, config) = (job.clone(), config.clone());
                let mut parts = Parts::assemble(job, config, &options, handles.clone(), &view)?;
                started.send(view.subscribe()).ok();
                let outcome = parts.control.run(&queue);
                if crate::os::overflowed_generation().is_some() {
                    // To drop them would wait for ever for that thread.
                    std::mem::forget(parts);
                    return outcome;
                } else if !outcome.as_ref().is_err_and(anyhow::Error::is::<MovesToRestored>) {
                    return outcome;
                }
                drop(parts);
                Staged::decide(&options.data).context("cannot move to the restored folder")?;
                tracing::info!("moving to the restored folder");
                // All else that is queued was meant for the node that has stopped.
                if queue.try_iter().any(|(_, event)| matches!(event, Event::Stop)) {
                    return Ok(());
                }
            }
        });
        match outcome.recv() {
            Ok(view) => Ok(Server { stopper, view, thread: Some(thread) }),
            Err(_) => Err(join(thread).err().unwrap_or_else(|| anyhow!("the node did not start"))),
        }
    }

    /// For stopping the node while another thread [waits](Server::wait).
    pub fn stopper(&self) -> Stopper {
        self.stopper.clone()
    }

    /// A function that tells any thread whether input may be being refused for want of memory.
    pub fn may_lack_memory(&self) -> impl Fn() -> bool + Send + use<> {
        let view = self.view.clone();
        move || view.borrow().health.may_lack_memory
    }

    /// Whether [`Server::wait`] would return at once.
    pub fn has_stopped(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Waits for the node to stop. An error says why it could not go on.
    pub fn wait(mut self) -> Result<()> {
        join(self.thread.take().expect("only dropping or waiting takes the thread"))
    }
}

fn join(control: JoinHandle<Result<()>>) -> Result<()> {
    control.join().map_err(|_| anyhow!("the control thread panicked"))?
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stopper.events.send(Event::Stop);
        self.thread.take().map(JoinHandle::join);
    }
}

impl Stopper {
    /// Takes no more requests, gives those in hand a few seconds, and then stops the node.
    pub fn stop(&self) {
        self.stopping.send_replace(true);
    }
}

/// Everything that a node runs, in the order in which it is stopped.
struct Parts {
    _clients: Runtime,
    _archive: ArchiveTasks,
    _peers: Runtime,
    control: Control,
}

impl Parts {
    fn assemble(
        job: Job,
        config: Config,
        options: &Options,
        stopper: Stopper,
        view: &watch::Sender<View>,
    ) -> Result<Parts> {
        let (id, Stopper { stopping, events }) = (NodeId(options.id), stopper);
        let addresses = options.addresses(&config)?;
        ensure!(
            !addresses.removed,
            "this node has been removed from the cluster; delete its service"
        );
        let tls = credentials(&config, id)?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads =
            options.threads.unwrap_or(cores.div_ceil(config.neighbours(addresses))).max(1);
        // Before the folder is read, so that nothing which this process knows is older than the count.
        let snapshots = os::SnapshotWatch::new(config.is_loopback())?;
        let (gauge, memory) = (MemoryGauge::new()?, options.memory_budget(&config)?);

        let (metrics, fingerprint) = (Arc::new(Metrics::new()), config.fingerprint(&job.name));
        let owner =
            Owner { cluster: config.name.clone(), fingerprint, node: id, ids: config.ids.clone() };
        let reports = events.clone();
        let report = move |id, result| reports.send(Event::Disk(id, result));
        let staged =
            Staged::open(&options.data, &owner).context("cannot move to the restored folder")?;
        let staged = Arc::new(staged);
        let (disk, stored) = Disk::open(&options.data, &owner, &metrics.syncs, report)?;
        crate::disk::note_run(&options.data, &config.inherited().to_text());
        let (for_clients, for_peers) = (os::bind(&addresses.http)?, os::bind(&addresses.peer)?);
        socket2::SockRef::from(&for_clients).set_recv_buffer_size(UPLOAD_WINDOW_BYTES)?;

        let identity = Identity {
            node: id,
            fingerprint: config.peer_fingerprint(&job.name),
            tls: tls.clone(),
            format: 0.into(),
        };
        let peer_addresses = config.nodes.iter().map(|node| node.peer.clone()).collect();
        let recorder = Recorder::new(trace_bytes(memory));
        let transport = Transport::new(identity, peer_addresses, metrics.traffic.clone())
            .with_recorder(recorder.clone());
        let transport = Arc::new(transport.with_initial_nodes(config.initial_nodes()));
        let guard = MemoryGuard::new(id, memory);
        let mut settings = node_settings(&job, &config, options, memory, threads)?;
        let (quick_threads, seed) =
            (settings.quick_answers_at_once, u64::from_le_bytes(random_bytes()));
        let quick_reads = Arc::new(QuickReads::spawn(id, transport.clone(), quick_threads, seed));
        let runner = EngineRunner::spawn(
            threads,
            queue_bytes(memory),
            transport.clone(),
            events.clone(),
            guard,
            quick_reads.clone(),
        );
        let read_threads = settings.answers_at_once + settings.quick_answers_at_once;
        let restorer = Arc::new(Restorer::new(
            Job::clone(&job),
            config.ids.describe(&job.name),
            config.workers,
            settings.ledger.clone(),
            staged.clone(),
            transport.clone(),
        ));
        let started = Instant::now();
        let clock_note = ClockNote::new(&options.data, started);
        settings.ledger.clock_memory = clock_note.read();
        let control = Control {
            node: build_node(&job, settings, stored, &runner, &disk)?,
            started,
            events: events.clone(),
            transport: transport.clone(),
            runner,
            urgent: ThreadPool::spawn("urgent", threads.min(16) + 2, Priority::Prompt),
            background: ThreadPool::spawn("background", threads, Priority::Background),
            reads: ThreadPool::spawn("reads", read_threads, Priority::Prompt).watched(),
            quick_reads: quick_reads.clone(),
            state: ThreadPool::spawn("state", threads, Priority::Background),
            disk,
            staged,
            sharing: restorer.sharing.clone(),
            gauge,
            cpu: CpuWatch::spawn(),
            snapshots,
            saturation: Default::default(),
            cores: threads as u32,
            view: view.clone(),
            metrics: metrics.clone(),
            waiting: HashMap::new(),
            held: Default::default(),
            refusal_log: Default::default(),
            current_at: Default::default(),
            build_log: Default::default(),
            logged_generation: None,
            trace: ControlTrace::new(recorder.clone()),
        };

        let vmclock = control.snapshots.is_watching();
        tracing::info!(node = id.0, http = %addresses.http, threads, memory, tls = tls.is_some(), vmclock, "starting");
        if control.disk.quarantined_copies() > 0 {
            tracing::error!(
                "this node has given up a log that may hold the last copy of some data; read the \
                 `reason` under {}/quarantine, and see \"A quarantined copy\" in the runbook",
                options.data.display()
            );
        }
        let strangers_room = StrangersRoom::within(memory);
        let peers = runtime("peers", threads.div_ceil(8), &recorder)?;
        peers.spawn(transport::run(
            transport,
            register(for_peers, &peers)?,
            control.runner.inbox(),
            strangers_room,
        ));
        let clients = runtime("clients", threads.div_ceil(4).clamp(2, 8), &recorder)?;
        let mut gateway = Gateway::new(events.clone(), view.subscribe(), config.workers, memory);
        gateway.longer_history.clone_from(&job.longer_history);
        gateway.quick_reads = Some(quick_reads);
        let gateway = Arc::new(gateway);
        let stopping = stopping.subscribe();
        let (readiness_turn, trace_turn, batches_in_hand) = Default::default();
        let to_node = (events.clone(), view.subscribe());
        let archive = ArchiveTasks::start(
            (id, &config.ids.describe(&job.name)),
            (&config, memory),
            restorer.clone(),
            to_node,
        )?;
        let inputs = Vec::from_iter(job.inputs.keys().cloned());
        let keyring = (config.tokens.as_ref().zip(tls.as_ref()))
            .map(|(hashes, tls)| Keyring::new(hashes, &inputs, tls.authority, gateway.clone()));
        clients.spawn(crate::leaps::keep_note(clock_note, gateway.clone()));
        clients.spawn(crate::leaps::forget_when_short_of_memory(gateway.clone()));
        let api = Arc::new(Api {
            keyring: keyring.map(Arc::new),
            gauges: Default::default(),
            audit: AuditLog::new(gateway.clone()),
            copier: archive.copier.clone(),
            restorer,
            job,
            config,
            node: id,
            gateway,
            stopping,
            metrics,
            strangers_room,
            readiness_turn,
            trace_turn,
            recorder,
            batches_in_hand,
            known_ranks: Arc::default(),
        });
        let listener = register(for_clients, &clients)?;
        clients.spawn(async move {
            http::serve(listener, tls, api).await;
            events.send(Event::PrepareToStop);
        });
        Ok(Parts { _clients: clients, _archive: archive, _peers: peers, control })
    }
}

impl Links for Transport {
    fn is_up(&self, peer: NodeId) -> bool {
        Transport::is_up(self, peer)
    }

    fn send(&self, to: NodeId, message: Message) {
        self.queue_parts(to, Lane::Control, message.encode(), message.label());
        self.flush(to);
    }
}

/// The node's certificate and key, unless the cluster is one that may go without.
fn credentials(config: &Config, id: NodeId) -> Result<Option<Tls>> {
    if config.tokens.is_some() {
        return Tls::load(&config.dir, id).map(Some);
    }
    ensure!(
        config.insecure || config.is_loopback(),
        "this cluster reaches beyond loopback without TLS or tokens; make them with `init --hosts`, \
         or pass --insecure if everyone on the network may read and change its data"
    );
    Ok(None)
}

/// The bound on each of a node's three large queues: batches that are being stored, messages that
/// wait for the control thread, and fragments that wait for the disk. With the windows and the
/// cache, which are parts of it, they fit in the quarter of the budget that the job may not use.
fn queue_bytes(memory: u64) -> usize {
    (memory / 16).clamp(16 << 20, 256 << 20) as usize
}

/// What a node keeps of its trace. The most is about ten minutes' worth, in a busy cluster of 128.
/// A small machine can spare a smaller share.
fn trace_bytes(memory: u64) -> usize {
    (memory.saturating_sub(4 << 30) / 96).max(memory / 512).min(128 << 20) as usize
}

/// How much of the newest cold state stays in memory, for the readers that follow and for the next save.
fn resident_cold_bytes(memory: u64) -> usize {
    (memory / 256).min(32 << 20) as usize
}

fn node_settings(
    job: &Job,
    config: &Config,
    options: &Options,
    memory: u64,
    threads: usize,
) -> Result<tidewater_cluster::Config> {
    let mut settings = tidewater_cluster::Config::new(
        NodeId(options.id),
        config.nodes.len() as u32,
        config.workers,
    );
    settings.ledger.initial_nodes = config.initial_nodes();
    settings.ledger.removed =
        (0..).zip(&config.nodes).filter(|(_, it)| it.removed).map(|(id, _)| NodeId(id)).collect();
    settings.ledger.committed = config.committed.map(|it| it.0);
    settings.upgrades = options.upgrades;
    settings.answers_alike_since = job.answers_alike_since;
    settings.replicas = config.replicas;
    let zones = (0..).map(NodeId).zip(&config.nodes);
    settings.zones =
        zones.filter_map(|(id, it)| Some((id, it.zone.as_ref()?.to_string()))).collect();
    config.timing.apply_to(&mut settings);
    settings.memory_budget = memory;
    settings.reworking_inputs.clone_from(&job.reworking_inputs);
    // Some will be waiting for a worker's lock, so even one core gets several.
    settings.answers_at_once = threads.clamp(4, 8);
    // Each busy worker may hold up both steps of a look-up.
    settings.quick_answers_at_once = 2 * threads + 2;
    settings.max_unreceived_bytes = queue_bytes(memory) / 2;
    settings.ledger.max_pending_bytes = queue_bytes(memory);
    settings.ledger.fingerprint = config.fingerprint(&job.name);
    settings.ledger.build = job.build()?;
    settings.ledger.secret = Some(u64::from_le_bytes(random_bytes()));
    settings.ledger.epoch_every = config.epoch_every.0;
    settings.ledger.keep = config.keep.unwrap_or_default().0;
    settings.keep_bytes = config.keep_bytes;
    settings.ledger.retained_epochs =
        settings.ledger.retained_epochs.max(Reads::Feeds.promised_epochs() + 1);
    Ok(settings)
}

fn build_node(
    job: &Job,
    settings: tidewater_cluster::Config,
    stored: Stored,
    runner: &EngineRunner,
    disk: &Disk,
) -> Result<Node> {
    let (dataflow, wake) = (job.dataflow().clone(), runner.wake());
    let memory = settings.memory_budget;
    let cold_store = disk.cold_store(resident_cold_bytes(memory), limit_of(memory));
    let build = move |setup| {
        let engine = Engine::new(&dataflow, setup, wake.clone()).map_err(|it| it.to_string())?;
        engine.keep_cold_in(cold_store.clone());
        Ok(engine)
    };
    let seed = u64::from_le_bytes(random_bytes());
    Node::new(settings, stored, Box::new(build), seed, Default::default())
        .map_err(|it| anyhow!("{it}"))
}

fn runtime(name: &'static str, threads: usize, recorder: &Recorder) -> Result<Runtime> {
    let recorder = recorder.clone();
    // Without this, a trace could not tell a message that is read late from one that arrives late.
    let note_wait = move || {
        if let Some(wait) = os::take_wait_for_core().filter(|&it| it >= SHORTEST_TRACED_WAIT) {
            let waited = wait.as_micros() as u64;
            recorder.add(tidewater_trace::Event { waited, ..recorder.begin(Kind::Machine, name) });
        }
    };
    let mut builder = runtime::Builder::new_multi_thread();
    builder
        .thread_name(name)
        .worker_threads(threads)
        .on_thread_park(chore::do_if_asked)
        .on_thread_unpark(note_wait)
        .enable_all();
    builder.build().context("cannot start the network's threads")
}

fn register(listener: std::net::TcpListener, runtime: &Runtime) -> Result<TcpListener> {
    let _inside = runtime.enter();
    Ok(TcpListener::from_std(listener)?)
}
