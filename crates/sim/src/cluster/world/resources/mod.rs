//! Finite bandwidth, disk speed and processor time, and the queues that form in front of them.
//!
//! ```text
//!  a packet:    lanes ─▶ sender's uplink ─▶ receiver's downlink ─▶ receiver's processor
//!  a batch:                                            downlink ─▶ processor
//!  a disk request:   its thread's queue ─▶ disk
//!  a task, or the workers' steps:                                  processor
//! ```
//!
//! In a timed run a packet takes a shorter way, through the [`network_core`] at each of its ends.
//!
//! This module only delays things, and counts them. It never loses or reorders what one lane, or
//! one thread, was given, unless a machine crashes. Latency and faults are added afterwards, as
//! they are in a run without finite resources.

mod connection;
mod disk_thread;
mod fair_queue;
mod network_core;

use std::time::Duration;

use tidewater_cluster::{DiskId, DiskRequest, Lane, NodeId};

use self::connection::{Connections, Frame};
use self::disk_thread::{DiskThread, Role};
use self::fair_queue::{FairQueue, Flow};
use self::network_core::{NetworkCore, Transit};
use crate::cluster::scenario::{NANOS_PER_RECORD_BYTE, Prices, Speeds};
use crate::event_queue::EventQueue;

/// What TCP, TLS and the frame's header add to each message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;

/// What a sync writes beyond its data.
const SYNC_OVERHEAD_BYTES: u64 = 4 << 10;

/// The server tells the node of each such part of a body that has been arriving for this long.
const BODY_PART_BYTES: u64 = 1 << 10;
const LATE_UPLOAD: Duration = Duration::from_millis(250);

/// What things cost a processor at full speed, in nanoseconds. A frame's cost is that of both ends.
const NANOS_PER_FRAME: u64 = 5000;
const NANOS_PER_FRAME_BYTE: u64 = 1;
const NANOS_PER_TASK_BYTE: u64 = 2;
const NANOS_PER_PARSED_BYTE: u64 = 5;

/// The threads that compete for a processor.
#[derive(Clone, Copy)]
pub enum Thread {
    Transport,
    Http,
    Workers,
    UrgentTasks,
    BackgroundTasks,
}

impl From<Thread> for Flow {
    fn from(thread: Thread) -> Flow {
        let weight = if matches!(thread, Thread::BackgroundTasks) { 1 } else { 3 };
        Flow { weight, ..Flow::new(thread as u32) }
    }
}

#[derive(Clone, Copy, Debug)]
enum Device {
    Uplink,
    Downlink,
    Disk,
    Processor,
}

/// The event that ends a slice of one device's time. Pass it to [`Resources::end_slice`].
#[derive(Clone, Copy, Debug)]
pub struct SliceEnd(NodeId, Device);

/// Something that has had all the service that it needed.
pub enum Served<Packet, Input> {
    /// A frame, with the packet that it ends, if any, and whether it shows that the link is backed up.
    Frame {
        from: NodeId,
        to: NodeId,
        packet: Option<Packet>,
        is_late: bool,
    },
    Input(NodeId, Input),
    Disk(NodeId, Vec<DiskId>),
    PartOfAWrite(NodeId, tidewater_cluster::Urgency),
    /// So many bytes of an upload that is late.
    LateUpload(NodeId, usize),
}

enum Message<Packet> {
    Packet(Packet),
    /// Only these are given a way back to queue for, since only their time of arrival matters.
    LateEcho,
}

enum Job<Packet, Input> {
    /// With its sender and its receiver.
    Frame(NodeId, NodeId, Frame<Message<Packet>>),
    /// A whole message of a timed run.
    Transit(Transit, Box<Packet>),
    /// With the bytes that are still to be parsed.
    Input(Input, u64),
    /// With the time at which its upload began.
    PartOfABody(Duration),
    DiskSlice(Role),
}

struct Machine<Packet, Input> {
    /// By [`Device`].
    devices: [FairQueue<Job<Packet, Input>>; 4],
    connections: Connections<Message<Packet>>,
    network_core: NetworkCore,
    /// By [`Role`].
    disk_threads: [DiskThread; 5],
}

/// What all machines together have asked of their links and disks, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The nodes' own messages: fragments, the log and heartbeats.
    pub messages: u64,
    /// The engines' packets: records and progress.
    pub records: u64,
    /// Fragments given to disks.
    pub written: u64,
}

/// Every machine's devices. A `Packet` goes between machines, and an `Input` is for one of them.
pub struct Resources<Packet, Input> {
    machines: Vec<Machine<Packet, Input>>,
    usage: Usage,
    /// The devices that may have a slice to begin.
    touched: Vec<SliceEnd>,
    now: Duration,
    /// Whether the messages of a timed run take their turns on the processor.
    has_one_core: bool,
}

impl<Packet, Input> Resources<Packet, Input> {
    pub fn new(count: usize, has_one_core: bool) -> Self {
        let Speeds { link, disk, processor } = Speeds::UNCAPPED;
        let machine = |_| Machine {
            devices: [link, link, disk, processor].map(FairQueue::new),
            connections: Connections::new(count),
            network_core: NetworkCore::default(),
            disk_threads: Default::default(),
        };
        let (usage, touched, now) = Default::default();
        Resources { machines: (0..count).map(machine).collect(), usage, touched, now, has_one_core }
    }

    /// Call it before every event.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn set_speeds(&mut self, id: NodeId, Speeds { link, disk, processor }: Speeds) {
        let devices = self.machines[id.index()].devices.iter_mut();
        devices.zip([link, link, disk, processor]).for_each(|(device, speed)| device.speed = speed);
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, lane: Lane, bytes: usize, packet: Packet) {
        let Usage { messages, records, .. } = &mut self.usage;
        *if lane == Lane::Dataflow { records } else { messages } += bytes as u64;
        self.machines[from.index()].connections.push(
            to,
            lane,
            bytes as u64 + MESSAGE_OVERHEAD_BYTES,
            Message::Packet(packet),
        );
        self.send_frames(from, to);
    }

    /// Like [`send`](Self::send), in a timed run.
    pub fn carry(&mut self, from: NodeId, to: NodeId, lane: Lane, bytes: u64, packet: Packet) {
        self.enter_network_core(from, Transit { from, to, lane, bytes }, Box::new(packet));
    }

    fn enter_network_core(&mut self, id: NodeId, transit: Transit, packet: Box<Packet>) {
        let (flow, work) = self.machines[id.index()].network_core.enter(transit);
        let (device, work) = match self.has_one_core {
            true => (Device::Processor, work * Prices::NANOS_PER_BYTE),
            false => (Device::Uplink, work),
        };
        self.push(id, device, flow, work, Job::Transit(transit, packet));
    }

    /// A client sends a body of this size on a connection of its own, and the server parses it.
    pub fn upload(&mut self, client: usize, to: NodeId, bytes: u64, input: Input) {
        let flow = Flow::new((self.machines.len() + client) as u32);
        for _ in 0..bytes / BODY_PART_BYTES {
            self.push(to, Device::Downlink, flow, BODY_PART_BYTES, Job::PartOfABody(self.now));
        }
        self.push(to, Device::Downlink, flow, bytes % BODY_PART_BYTES, Job::Input(input, bytes));
    }

    /// Runs a task that touches this many bytes.
    pub fn run_task(&mut self, id: NodeId, thread: Thread, bytes: usize, input: Input) {
        self.compute(id, thread, bytes as u64 * NANOS_PER_TASK_BYTE, input);
    }

    /// Keeps the workers busy with records of this many bytes.
    pub fn handle_records(&mut self, id: NodeId, bytes: u64, input: Input) {
        self.compute(id, Thread::Workers, bytes * NANOS_PER_RECORD_BYTE, input);
    }

    /// Queues a request that reads or writes this many bytes.
    pub fn use_disk(&mut self, id: NodeId, (disk_id, request): (DiskId, &DiskRequest), bytes: u64) {
        let role = Role::of(request);
        if role.fragments_written().is_some() {
            self.usage.written += bytes;
        }
        self.machines[id.index()].disk_threads[role as usize].push(disk_id, bytes);
        self.start_disk_slice(id, role);
    }

    /// Drops what a machine's process had queued, and what its peers had queued for it.
    pub fn crash(&mut self, id: NodeId) {
        let machine = &mut self.machines[id.index()];
        machine.devices.iter_mut().for_each(|it| it.retain(|job| matches!(job, Job::Frame(..))));
        machine.disk_threads = Default::default();
        for peer in (0..self.machines.len() as u32).map(NodeId) {
            self.machines[id.index()].connections.reset(peer);
            self.machines[peer.index()].connections.reset(id);
        }
    }

    /// Sets idle devices to work on what they have been given. Call it after every event.
    pub fn start_slices(&mut self, events: &mut EventQueue<impl From<SliceEnd>>) {
        for end @ SliceEnd(id, device) in self.touched.drain(..) {
            if let Some(takes) = self.machines[id.index()].devices[device as usize].start_slice() {
                events.after(takes, end.into());
            }
        }
    }

    /// Moves a job that has finished on to its next device, or returns it if that was its last.
    pub fn end_slice(&mut self, end: SliceEnd) -> Option<Served<Packet, Input>> {
        let SliceEnd(id, device) = end;
        self.touched.push(end);
        match (device, self.machines[id.index()].devices[device as usize].end_slice()?) {
            (_, Job::Transit(transit @ Transit { from, to, .. }, packet)) => {
                self.machines[id.index()].network_core.leave(transit);
                if id == to {
                    return Some(Served::Frame { from, to, packet: Some(*packet), is_late: false });
                }
                self.enter_network_core(to, transit, packet);
                None
            }
            (Device::Uplink, Job::Frame(from, to, frame)) => {
                let flow = Flow::new(from.0);
                self.push(to, Device::Downlink, flow, frame.bytes, Job::Frame(from, to, frame));
                None
            }
            (Device::Downlink, Job::Frame(from, to, frame)) => {
                let nanos = NANOS_PER_FRAME + frame.bytes * NANOS_PER_FRAME_BYTE;
                let job = Job::Frame(from, to, frame);
                self.push(to, Device::Processor, Thread::Transport.into(), nanos, job);
                None
            }
            (_, Job::Frame(from, to, frame)) => {
                self.machines[from.index()].connections.acknowledge(to, &frame, self.now);
                self.send_frames(from, to);
                if frame.is_echo_late(self.now) {
                    let back = &mut self.machines[to.index()].connections;
                    back.push(from, Lane::Control, MESSAGE_OVERHEAD_BYTES, Message::LateEcho);
                    self.send_frames(to, from);
                }
                let is_late = frame.is_seen_to_be_late(self.now);
                let (packet, is_late) = match frame.message {
                    Some(Message::Packet(packet)) => (Some(packet), is_late),
                    Some(Message::LateEcho) => (None, true),
                    None => (None, is_late),
                };
                Some(Served::Frame { from, to, packet, is_late })
            }
            (Device::Downlink, Job::Input(input, bytes)) => {
                self.compute(id, Thread::Http, bytes * NANOS_PER_PARSED_BYTE, input);
                None
            }
            (_, Job::PartOfABody(began)) => (self.now > began + LATE_UPLOAD)
                .then_some(Served::LateUpload(id, BODY_PART_BYTES as usize)),
            (_, Job::Input(input, _)) => Some(Served::Input(id, input)),
            (_, Job::DiskSlice(role)) => {
                let done = self.machines[id.index()].disk_threads[role as usize].finish_slice();
                self.start_disk_slice(id, role);
                let progress = role.fragments_written().map(|it| Served::PartOfAWrite(id, it));
                done.map(|requests| Served::Disk(id, requests)).or(progress)
            }
        }
    }

    /// Begins to count usage and busy time afresh.
    pub fn reset_counts(&mut self) {
        self.usage = Usage::default();
        self.take_busiest_time();
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// For each machine, the bytes that wait in its lanes and for its disk, apart from records.
    pub fn queued_bytes(&self) -> impl Iterator<Item = u64> {
        self.machines.iter().map(|machine| {
            // A read holds no memory until it is done.
            let writers = &machine.disk_threads[..Role::Reads as usize];
            let for_disk: u64 = writers.iter().map(DiskThread::queued_bytes).sum();
            machine.connections.queued_message_bytes() + for_disk
        })
    }

    /// For how long the busiest device of any machine has worked since this was last called.
    pub fn take_busiest_time(&mut self) -> Duration {
        self.take_busy_times().max().unwrap_or_default()
    }

    /// The same for each machine.
    pub fn take_busy_times(&mut self) -> impl Iterator<Item = Duration> {
        let machines = self.machines.iter_mut();
        machines.filter_map(|it| it.devices.iter_mut().map(FairQueue::take_busy_time).max())
    }

    fn send_frames(&mut self, from: NodeId, to: NodeId) {
        while let Some(frame) = self.machines[from.index()].connections.next_frame(to, self.now) {
            let flow = Flow::new(to.0);
            self.push(from, Device::Uplink, flow, frame.bytes, Job::Frame(from, to, frame));
        }
    }

    fn start_disk_slice(&mut self, id: NodeId, role: Role) {
        let thread = &mut self.machines[id.index()].disk_threads[role as usize];
        let Some(bytes) = thread.next_slice() else { return };
        // Writes share one queue. Reads take their share of the device's time without joining it.
        let flow = match role {
            Role::Reads => Flow::new(1),
            Role::Checks => Flow { is_routine: true, ..Flow::new(2) },
            _ => Flow::new(0),
        };
        self.push(id, Device::Disk, flow, bytes + SYNC_OVERHEAD_BYTES, Job::DiskSlice(role));
    }

    /// Keeps a thread busy for so long at full speed.
    pub fn compute(&mut self, id: NodeId, thread: Thread, nanos: u64, input: Input) {
        self.push(id, Device::Processor, thread.into(), nanos, Job::Input(input, 0));
    }

    fn push(&mut self, id: NodeId, device: Device, flow: Flow, work: u64, job: Job<Packet, Input>) {
        self.machines[id.index()].devices[device as usize].push(flow, work, job);
        self.touched.push(SliceEnd(id, device));
    }
}
