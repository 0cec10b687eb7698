//! How eagerly a rank sends, and how much it queues. Every duration of the engine is here, and
//! none of them affects safety.

use std::time::Duration;

use tidewater_progress::{Rank, Tree};

use crate::exchange::grid_neighbours;

/// The windows of all of a rank's peers share this, so its mailboxes do not grow with the cluster.
const ALL_WINDOWS_BYTES: usize = 32 << 20;

/// A window holds at least two full packets, so that one can travel while the other is handled.
const LEAST_WINDOW_BYTES: usize = 512 << 10;
const MOST_WINDOW_BYTES: usize = 8 << 20;

/// The work with which an epoch starts is a chain of hops, and must end well before even a short epoch does.
const QUICKER_AT_THE_START: u32 = 4;

/// The engine's trade-offs between waiting and sending many packets.
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    /// Small frames for more ranks than this are relayed over a grid, not sent straight to each.
    /// At 0 everything is, which also bounds the number of connections. If it is under the number
    /// of other ranks, a rank whose packets are very costly relays all its small frames.
    pub most_direct: u32,
    /// The most children that a rank has in the progress tree.
    pub fan_in: u32,
    /// After sending frames, a rank rests at least this long for each packet, and longer if packets
    /// [prove costly](crate::Engine::sent). A lone record then travels at once, while
    /// a flood is gathered into fewer, fuller packets.
    pub rest_per_packet: Duration,
    /// The longest such rest.
    pub longest_rest: Duration,
    /// How many times longer those rests are while no closed epoch is unfinished. Early work then
    /// takes fewer packets, and leaves the network to the ledger.
    pub background_factor: u32,
    /// While no closed epoch is unfinished, a rank gathers small packets for so long, and its workers' small
    /// deliveries too. So what it spends on an open epoch follows the records, and not the peers or workers.
    pub gather: Duration,
    /// A rank with many workers gathers their deliveries for so long for each, if that is longer.
    pub gather_per_worker: Duration,
    /// The least time between two reports, so that a parent can keep up with all its children.
    /// It grows as the rests do where packets are costly.
    pub report_gap: Duration,
    /// The least time between two advances, so that a rank's work in passing them down does not
    /// grow with the number of its children. One that follows a pause goes at once.
    pub advance_gap: Duration,
    /// The longest that a sum is held because local workers are still busy, or frames are leaving.
    /// It grows as the rests do where packets are costly.
    pub longest_hold: Duration,
    /// How often a rank acknowledges packets, and looks for lost ones.
    pub tick: Duration,
    /// Long work pauses while a rank of up to 16 workers has this many bytes of frames queued.
    /// It is several times what an epoch of the main job queues, so that never pauses.
    pub queue_bytes: usize,
    /// The most bytes that a peer may have been sent, and not have finished with.
    pub window_bytes: usize,
}

impl Pacing {
    /// For how long a rank gathers what is small, for so many of its own `workers`.
    pub(super) fn gathering(&self, workers: usize, is_starting: bool) -> Duration {
        let longest = self.longest_rest * self.background_factor;
        let time = self.gather.max(self.gather_per_worker * workers as u32).min(longest);
        if is_starting { time / QUICKER_AT_THE_START } else { time }
    }

    /// What suits a generation of this size.
    pub fn for_ranks(ranks: u32) -> Self {
        let children = Tree::new(ranks).children(Rank(0)).len() as u32;
        let (most_direct, peers) = match ranks {
            ..=32 => (ranks, ranks),
            33..=128 => (grid_neighbours(ranks) / 2, ranks),
            _ => (0, grid_neighbours(ranks)),
        };
        Self {
            most_direct,
            fan_in: Tree::MAX_FAN_IN,
            rest_per_packet: Duration::from_micros(60),
            longest_rest: Duration::from_millis(20),
            background_factor: 3,
            gather: Duration::from_millis(8),
            gather_per_worker: Duration::from_micros(250),
            report_gap: Duration::from_micros(48) * children,
            advance_gap: Duration::from_micros(if children + 1 < ranks { 40 } else { 0 })
                * children,
            longest_hold: Duration::from_millis(5),
            tick: Duration::from_millis(200),
            queue_bytes: 16 << 20,
            window_bytes: (ALL_WINDOWS_BYTES / peers as usize)
                .clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES),
        }
    }
}
