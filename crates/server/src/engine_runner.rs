//! The engine that this node is running, and the threads that work it and flush it.
//!
//! Dataflow packets never touch the control thread. They go from the transport straight into the
//! engine, and from the flushing thread straight into the socket.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, RwLock};
use tidewater_cluster::{ArrivingAnswer, EngineHandle, Message, NodeId};
use tidewater_dataflow::{Engine, Note, Wake, Wire};
use tidewater_ledger::Hello;
use tidewater_pool::{Bell, Pool};
use tidewater_trace::{self as trace, Kind};
use tokio::sync::oneshot;

use crate::engine_trace::EngineTrace;
use crate::events::{Event, Events};
use crate::memory_guard::MemoryGuard;
use crate::metrics::Traffic;
use crate::os::Priority;
use crate::queue_room::QueueRoom;
use crate::quick_reads::QuickReads;
use crate::threads;
use crate::transport::{Inbox, Transport};
use tidewater_cluster::Lane;

/// Runs whichever engine the node has been given, if any.
pub(crate) struct EngineRunner {
    current: Arc<Current>,
    pool: Pool,
    /// The workers' steps wait for it, and so must whatever else adds to their state.
    pub(crate) guard: Arc<MemoryGuard>,
    flusher: Option<JoinHandle<()>>,
}

struct Current {
    handle: RwLock<Option<EngineHandle>>,
    signals: Arc<Signals>,
    queue_room: QueueRoom,
    quick_reads: Arc<QuickReads>,
    traffic: Traffic,
}

/// What an engine calls. It is apart from [`Current`], or the engine would keep itself alive.
struct Signals {
    bell: Bell,
    events: Events,
    flags: Mutex<Flags>,
    raised: Condvar,
    trace: EngineTrace,
}

#[derive(Default)]
struct Flags {
    /// Since when a flush has been wanted.
    flush: Option<Instant>,
    stop: bool,
}

impl EngineRunner {
    pub(crate) fn spawn(
        threads: usize,
        queue_bytes: usize,
        transport: Arc<Transport>,
        events: Events,
        guard: MemoryGuard,
        quick_reads: Arc<QuickReads>,
    ) -> EngineRunner {
        let guard = Arc::new(guard);
        let gate = guard.clone();
        let start = move || Pool::with_gate(threads, move |engine| gate.allows_a_step(engine));
        let pool = threads::spawn("pool", Priority::Normal, start).join();
        let (pool, (flags, raised)) = (pool.expect("a pool starts"), Default::default());
        let trace = EngineTrace::new(transport.recorder.clone());
        let signals = Arc::new(Signals { bell: pool.bell(), events, flags, raised, trace });
        let current = Arc::new(Current {
            handle: RwLock::default(),
            signals,
            queue_room: QueueRoom::new(queue_bytes),
            quick_reads,
            traffic: transport.traffic.clone(),
        });
        let flushed = current.clone();
        let flusher =
            threads::spawn("flush", Priority::Prompt, move || flushed.flush_all(&transport));
        EngineRunner { current, pool, guard, flusher: Some(flusher) }
    }

    /// For the engines that will be run here.
    pub(crate) fn wake(&self) -> Arc<dyn Wake> {
        self.current.signals.clone()
    }

    /// For the transport.
    pub(crate) fn inbox(&self) -> Arc<dyn Inbox> {
        self.current.clone()
    }

    /// What it is running.
    pub(crate) fn engine(&self) -> Option<Arc<Engine>> {
        self.current.handle().map(|handle| handle.engine)
    }

    /// Whether its threads have answered since this was last asked. Those that run an engine are not called.
    pub(crate) fn idle_threads_answer(&self) -> bool {
        self.engine().is_some() || self.pool.call_the_roll()
    }

    /// Runs `handle` from now on, and returns what it replaces.
    pub(crate) fn replace(&self, handle: Option<EngineHandle>) -> Option<EngineHandle> {
        let engine = handle.as_ref().map(|handle| handle.engine.clone());
        let old = std::mem::replace(&mut *self.current.handle.write(), handle);
        self.pool.run(engine);
        self.current.signals.flush();
        old
    }
}

impl Drop for EngineRunner {
    fn drop(&mut self) {
        self.current.signals.raise(|flags| flags.stop = true);
        self.flusher.take().map(JoinHandle::join);
    }
}

impl Current {
    /// Has a thread to itself because its waits are far shorter than an async timer's millisecond.
    fn flush_all(&self, transport: &Transport) {
        let (started, mut deadline) = (Instant::now(), None);
        while let Some(due) = self.signals.wait_for_flush(deadline) {
            let recorder = &transport.recorder;
            let event =
                recorder.begin(Kind::Flush, if Some(due) == deadline { "timer" } else { "call" });
            deadline = self.handle().and_then(|handle| {
                let now = started.elapsed();
                let flush = handle.engine.flush(now);
                let bytes = flush.packets.iter().map(|(_, packet)| packet.len()).sum();
                let trailer = handle.trailer();
                let queue = |(rank, packet): (_, Bytes)| {
                    let label = (Wire::label(&packet), 0);
                    let parts = [packet, trailer.clone()];
                    transport.queue_parts(handle.node_of(rank), Lane::Dataflow, parts, label);
                    handle.node_of(rank)
                };
                let peers: Vec<NodeId> = flush.packets.into_iter().map(queue).collect();
                peers.iter().for_each(|&peer| transport.flush(peer));
                if !peers.is_empty() {
                    handle.engine.sent(peers.len(), bytes, started.elapsed() - now);
                    let waited = event.at.saturating_sub(recorder.time_of(due));
                    recorder.end(trace::Event { waited, count: peers.len() as u64, ..event });
                }
                flush.again.map(|at| started + at)
            });
        }
    }

    fn handle(&self) -> Option<EngineHandle> {
        self.handle.read().clone()
    }
}

impl Inbox for Current {
    fn receive(&self, from: NodeId, lane: Lane, message: Bytes) -> io::Result<()> {
        if lane != Lane::Dataflow {
            // A message that finds the control thread's queue full is lost, as any message may be.
            let Some(room) = self.queue_room.take(message.len()) else {
                self.traffic.dropped(lane);
                return Ok(());
            };
            let message: Message = borsh::from_slice(&message)
                .inspect_err(|_| *self.traffic.undecodable.lock() = Some((from, Instant::now())))?;
            match message.for_round() {
                Some(letter) => self.quick_reads.receive(from, letter),
                None => self.signals.events.send(Event::Message(from, message, room)),
            }
        } else if let Some(handle) = self.handle()
            && let Some((rank, packet)) = handle.accept(from, message)
        {
            handle.engine.receive(rank, packet);
        }
        Ok(())
    }

    fn arriving(&self, from: NodeId, start: &[u8]) {
        if let Some(answer) = ArrivingAnswer::beginning(start) {
            self.signals.events.send(Event::Arriving(from, answer));
        }
    }

    fn backed_up(&self, peer: NodeId) {
        self.signals.events.send(Event::BackedUp(peer));
    }

    fn refused(&self, peer: NodeId) {
        self.signals.events.send(Event::Refused(peer));
    }

    fn outdated(&self, why: tidewater_ledger::Outdated) {
        self.signals.events.send(Event::Outdated(why));
    }

    fn hello(&self, peer: NodeId) -> oneshot::Receiver<Hello> {
        let (reply, hello) = oneshot::channel();
        self.signals.events.send(Event::Hello(peer, reply));
        hello
    }

    fn connected(
        &self,
        peer: NodeId,
        hello: Hello,
        follows_a_failure: bool,
    ) -> oneshot::Receiver<()> {
        let (open, opened) = oneshot::channel();
        self.signals.events.send(Event::Connected { peer, hello, follows_a_failure, open });
        opened
    }
}

impl Signals {
    fn raise(&self, set: impl FnOnce(&mut Flags)) {
        set(&mut self.flags.lock());
        self.raised.notify_one();
    }

    /// Returns since when the flush has been due, or `None` when it is time to stop.
    fn wait_for_flush(&self, deadline: Option<Instant>) -> Option<Instant> {
        let (mut flags, idle) =
            (self.flags.lock(), |flags: &mut Flags| flags.flush.is_none() && !flags.stop);
        match deadline {
            Some(deadline) => _ = self.raised.wait_while_until(&mut flags, idle, deadline),
            None => self.raised.wait_while(&mut flags, idle),
        }
        flags.flush.take().into_iter().chain(deadline).min().filter(|_| !flags.stop)
    }
}

impl Wake for Signals {
    fn work(&self) {
        self.trace.thread_called();
        self.bell.ring();
    }

    fn flush(&self) {
        self.raise(|flags| _ = flags.flush.get_or_insert_with(Instant::now));
    }

    fn completed(&self) {
        self.events.send(Event::Completed);
    }

    fn note(&self, note: Note) {
        self.trace.note(note);
    }
}
