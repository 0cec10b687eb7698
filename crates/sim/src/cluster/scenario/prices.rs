//! What things cost in a timed run, whose machines resemble those that the main job was measured on.
//!
//! The job is too large to simulate. So it runs on a small graph, and each record and each byte of
//! data is charged as though it were [many](Prices::weight).

use std::time::Duration;

use tidewater_cluster::{NodeId, Urgency};

use super::overload::Speeds;
use crate::cluster::random::{micros, millis};

const LINK_BYTES_PER_SECOND: u64 = 200_000_000;

/// What a worker's step costs, and what each record adds, in nanoseconds. About half of that stands
/// for the record's bytes on the network. With one core, where bytes cost more, it is doubled.
const NANOS_PER_STEP: u64 = 10_000;
const NANOS_PER_RECORD: u64 = 2500;

/// How busy real machines of one core were with the same work, in percent of the median, by sixteenths.
const SMALL_MACHINES: [u64; 16] =
    [65, 78, 82, 85, 88, 91, 95, 98, 102, 106, 110, 115, 120, 128, 140, 175];

/// A fragment's checksum, and its padding on average.
const FRAGMENT_OVERHEAD: u64 = 40;

#[derive(Clone, Copy, Debug)]
pub struct Prices {
    /// How many real records each simulated one stands for.
    pub weight: u64,
    /// The real size of a fragment of the latest batches. A simulated one is nearly all padding.
    pub batch_fragment_bytes: u64,
    /// Each machine's cores. A machine with only one handles its packets on that too.
    pub cores: u64,
}

impl Prices {
    /// What holds while a cluster forms and loads its graph. That is not timed, and at full price it
    /// would take minutes. Packets are then free too.
    pub fn while_loading(self) -> Prices {
        Prices { weight: 1, ..self }
    }

    /// What a byte takes of a machine's only core. A packet then costs each end 350 µs.
    pub const NANOS_PER_BYTE: u64 = 22;
    /// A packet costs each of its ends 80 µs, which is as long as this many bytes take.
    pub const PACKET_COST_IN_BYTES: u64 = LINK_BYTES_PER_SECOND * 80 / 1_000_000;
    pub const LARGEST_PACKET_BYTES: u64 = 64 << 10;

    /// A hop takes this, and up to so much more.
    pub const HOP: (Duration, Duration) = (micros(1100), micros(200));
    /// The same for a sync.
    pub const SYNC: (Duration, Duration) = (micros(2500), millis(1));

    /// The part of a packet's cost that its sender can measure.
    pub fn write(&self) -> Duration {
        micros(if self.cores == 1 { 150 } else { 25 })
    }

    pub fn are_packets_free(&self) -> bool {
        self.weight == self.while_loading().weight
    }

    /// The speeds of a machine that takes so many times as long as usual.
    pub fn speeds(&self, node: NodeId, slowdown: u64) -> Speeds {
        let Speeds { disk, processor, .. } = Speeds::UNCAPPED;
        Speeds {
            link: LINK_BYTES_PER_SECOND / slowdown,
            disk: disk / slowdown,
            processor: processor * self.cores * 100 / (slowdown * self.slowness(node)),
        }
    }

    /// How long a machine takes over any work, in percent of what the median machine does.
    fn slowness(&self, node: NodeId) -> u64 {
        let place = node.0.wrapping_mul(0x9E37_79B9) as u64 * SMALL_MACHINES.len() as u64;
        if self.cores == 1 { SMALL_MACHINES[(place >> 32) as usize] } else { 100 }
    }

    /// While packets are free they still take each end's time, so that round trips show which machines are slow.
    pub fn delay_of_free_packet(&self, ends: [NodeId; 2]) -> Duration {
        let usual = Self::PACKET_COST_IN_BYTES * Self::NANOS_PER_BYTE * u64::from(self.cores == 1);
        ends.into_iter().map(|it| Duration::from_nanos(usual * self.slowness(it) / 100)).sum()
    }

    /// The nanoseconds of a step that received and sent so many simulated records. It is charged for
    /// those that it passes on. To hear from every worker, or to tell each something, is no more work
    /// in a larger graph, and so must not be weighted.
    pub fn step(&self, (received, sent): (u64, u64), workers: u64) -> u64 {
        let sent = sent.checked_sub(workers).unwrap_or(sent);
        let each = if self.cores == 1 { 2 * NANOS_PER_RECORD } else { NANOS_PER_RECORD };
        NANOS_PER_STEP + self.weight * received.min(sent) * each
    }

    /// The real bytes that a fragment stands for, beyond its own.
    pub fn extra_fragment_bytes(&self, bytes: u64, urgency: Urgency) -> u64 {
        let beyond = |overhead| bytes.saturating_sub(overhead) * (self.weight - 1);
        match urgency {
            // It may be a whole payload.
            Urgency::Urgent => {
                self.batch_fragment_bytes.saturating_sub(bytes).max(beyond(2 * FRAGMENT_OVERHEAD))
            }
            Urgency::Bulk => beyond(FRAGMENT_OVERHEAD),
        }
    }
}
