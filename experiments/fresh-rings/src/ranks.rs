//! The shards and the top, which work and exchange packets in beats, as in the simulator's `lockstep`.

use std::mem::take;

use crate::forest::Bounds;
use crate::shard::Shard;
use crate::top::Top;
use crate::wire::{KINDS, Packet};

/// The shards lie on so many machines, and the top has one more.
pub const MACHINES: usize = 15;
/// What a packet's header and each section's length would take.
const PACKET_BYTES: u64 = 24;
const SECTION_BYTES: u64 = 3;

/// What some beats add up to. Times are a thread's CPU-seconds.
#[derive(Clone, Default)]
pub struct Tally {
    pub hops: u64,
    pub wide_hops: u64,
    /// Bytes between machines: all, by kind, and to the busiest machine of each beat.
    pub bytes: u64,
    pub bytes_by_kind: [u64; KINDS.len()],
    pub busiest_bytes: u64,
    /// The time of each shard, with the top's last, and of the slowest rank of each beat.
    pub seconds: Vec<f64>,
    pub path_seconds: f64,
}

pub struct Ranks {
    pub shards: Vec<Shard>,
    pub top: Top,
    /// A load repairs only once, at its end, and so does a change of homes.
    pub defers_repairs: bool,
    pub tally: Tally,
    inboxes: Vec<Packet>,
    batches: Vec<Vec<(u64, u64, i8)>>,
    fed: usize,
}

fn cpu_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn timed(work: impl FnOnce()) -> f64 {
    let start = cpu_seconds();
    work();
    cpu_seconds() - start
}

impl Ranks {
    pub fn new(shards: usize, bounds: Bounds, top: Bounds) -> Self {
        Self {
            shards: (0..shards).map(|it| Shard::new(it as u8, shards, bounds)).collect(),
            top: Top::new(top),
            defers_repairs: true,
            tally: Tally { seconds: vec![0.0; shards + 1], ..Tally::default() },
            inboxes: vec![Packet::default(); shards + 1],
            batches: vec![Vec::new(); shards],
            fed: 0,
        }
    }

    pub fn take_tally(&mut self) -> Tally {
        let seconds = vec![0.0; self.inboxes.len()];
        std::mem::replace(&mut self.tally, Tally { seconds, ..Tally::default() })
    }

    pub fn digest(&self) -> u64 {
        self.shards
            .iter()
            .map(|it| it.forest.digest())
            .fold(self.top.forest.digest(), u64::wrapping_add)
    }

    /// How many vertices each rank has placed.
    pub fn placed(&self) -> Vec<u64> {
        self.shards
            .iter()
            .map(|it| &it.forest)
            .chain([&self.top.forest])
            .map(|it| it.placed())
            .collect()
    }

    /// Gives one of the shards a batch, for the next beat.
    pub fn feed(&mut self, batch: impl Iterator<Item = (u64, u64, i8)>) {
        self.fed += 1;
        self.batches[7 * self.fed % self.shards.len()].extend(batch);
    }

    /// Opens an epoch. Moves put a barrier before its first row.
    pub fn begin(&mut self, epoch: u64, sweep: usize) {
        self.on_each(|shard| shard.begin(epoch));
        if sweep > 0 {
            self.on_each(|shard| shard.choose_moves(sweep));
            self.tally.seconds[self.shards.len()] +=
                timed(|| self.top.forest.close_seams(sweep, epoch));
            self.defers_repairs = true;
            self.settle(false);
            self.defers_repairs = false;
            self.on_each(Shard::send_moved_links);
        }
    }

    fn on_each(&mut self, work: impl Fn(&mut Shard)) {
        for (shard, seconds) in self.shards.iter_mut().zip(&mut self.tally.seconds) {
            *seconds += timed(|| work(shard));
        }
    }

    /// Runs beats until no message is on its way. Only then does the top repair its forest.
    pub fn settle(&mut self, has_closed: bool) {
        while self.beat() {}
        if !self.defers_repairs {
            let seconds = timed(|| self.top.repair(has_closed));
            self.tally.seconds[self.shards.len()] += seconds;
            self.tally.path_seconds += seconds;
        }
    }

    /// Returns whether anything was sent.
    fn beat(&mut self) -> bool {
        let (top, mut slowest) = (self.shards.len(), 0f64);
        for (rank, inbox) in self.inboxes.iter_mut().enumerate() {
            let seconds = timed(|| match self.shards.get_mut(rank) {
                None => self.top.receive(inbox),
                Some(shard) => {
                    shard.receive(inbox);
                    shard.feed(&take(&mut self.batches[rank]));
                    if !self.defers_repairs {
                        shard.repair();
                    }
                }
            });
            inbox.0.iter_mut().for_each(Vec::clear);
            self.tally.seconds[rank] += seconds;
            slowest = slowest.max(seconds);
        }
        self.tally.path_seconds += slowest;
        let machine = |rank| if rank == top { MACHINES } else { rank % MACHINES };
        let mut sections = [[[0; KINDS.len()]; MACHINES + 1]; MACHINES];
        for (from, shard) in self.shards.iter_mut().enumerate() {
            for (to, packet) in shard.out.iter_mut().enumerate() {
                for (kind, bytes) in packet.0.iter_mut().enumerate() {
                    sections[machine(from)][machine(to)][kind] += bytes.len() as u64;
                    self.inboxes[to].0[kind].append(bytes);
                }
            }
        }
        let mut received = [0; MACHINES + 1];
        for (from, packets) in sections.iter().enumerate() {
            for (to, sizes) in packets.iter().enumerate().filter(|it| it.0 != from) {
                let used = sizes.iter().filter(|&&it| it > 0);
                let bytes: u64 = used.map(|it| it + SECTION_BYTES).sum();
                received[to] += bytes + if bytes > 0 { PACKET_BYTES } else { 0 };
                self.tally.bytes_by_kind.iter_mut().zip(sizes).for_each(|(sum, it)| *sum += it);
            }
        }
        let has_sent = !self.inboxes.iter().all(Packet::is_empty);
        self.tally.bytes += received.iter().sum::<u64>();
        self.tally.busiest_bytes += received.iter().max().unwrap_or(&0);
        self.tally.hops += u64::from(has_sent);
        self.tally.wide_hops += u64::from(received.iter().filter(|&&it| it > 0).count() >= 4);
        has_sent
    }
}
