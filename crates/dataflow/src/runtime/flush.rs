//! Deciding what to send now, and when to look again.
//!
//! A rank has five [duties](Duty), and for each one function says when it is next due. A flush does
//! those that are due, and then asks all five again, to learn when to come back. Nothing rests on
//! their order: if one makes another due that has had its turn, the flush asks to be repeated at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_progress::{Generation, Rank};

use super::pacing::Pacing;
use super::packet_cost::PacketCost;
use super::progress::Progress;
use super::schedule::Schedule;
use super::signals::{Reason, Signals};
use crate::exchange::Exchange;
use crate::{Setup, Wire, encode};

/// More packets than a grid needs are sent only when they are full, and to rest for those gains nothing.
const MOST_RESTED_FOR: u32 = 32;

/// What [`Engine::flush`](crate::Engine::flush) wants done.
#[derive(Debug, Default)]
pub struct Flush {
    /// Packets for other ranks' [`Engine::receive`](crate::Engine::receive).
    pub packets: Vec<(Rank, Bytes)>,
    /// When to flush again even if not woken, on the same clock as `now`. It replaces any earlier
    /// request.
    pub again: Option<Duration>,
}

/// What a rank has sent so far, acknowledgements and resends included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Packets of the progress protocol.
    pub progress_packets: u64,
    /// Their bytes.
    pub progress_bytes: u64,
    /// Packets of records, relayed ones included.
    pub data_packets: u64,
    /// Their bytes.
    pub data_bytes: u64,
}

/// Something that a rank does at a time of its own choosing.
#[derive(Clone, Copy)]
enum Duty {
    /// Wake the workers whose mail has been gathered.
    Mail,
    /// Send the frames that are queued for other ranks.
    Frames,
    /// Report the sum up the tree.
    Report,
    /// Pass new frontiers down the tree.
    Advance,
    /// Acknowledge packets, and look for lost ones.
    Tick,
}

/// In the order in which one tends to lead to the next, which saves a flush.
const DUTIES: [Duty; 5] = [Duty::Frames, Duty::Report, Duty::Advance, Duty::Tick, Duty::Mail];

/// The state that an engine's steps and its flushes share.
pub(super) struct Core {
    pub progress: Mutex<Progress>,
    pub schedule: Arc<Mutex<Schedule>>,
    pub exchange: Exchange,
    pub signals: Arc<Signals>,
}

#[derive(Default)]
struct Timers {
    mail_released_at: Duration,
    frames_sent_at: Duration,
    /// How long to wait after that before sending more.
    rest: Duration,
    next_report: Duration,
    next_advance: Duration,
    sum_held_since: Option<Duration>,
    next_tick: Option<Duration>,
}

pub(super) struct Flusher {
    pacing: Pacing,
    generation: Generation,
    is_root: bool,
    timers: Timers,
    traffic: Traffic,
    pub cost: PacketCost,
}

impl Flusher {
    pub fn new(setup: &Setup, pacing: Pacing) -> Self {
        let (timers, traffic, cost) = Default::default();
        let (generation, is_root) = (setup.generation, setup.rank == Rank(0));
        Self { pacing, generation, is_root, timers, traffic, cost }
    }

    pub fn flush(&mut self, core: &Core, now: Duration) -> Flush {
        core.signals.muted_during(|| {
            for duty in DUTIES {
                if self.due(duty, core, now).is_some_and(|due| due <= now) {
                    self.perform(duty, core, now);
                }
            }
        });
        core.progress.lock().date_milestones(now);
        let packets = self.take_packets(core);
        let again = DUTIES.into_iter().filter_map(|duty| self.due(duty, core, now)).min();
        Flush { packets, again: again.map(|due| due.max(now)) }
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// When `duty` is next due, if at all. It mutes the reasons that could not make that sooner.
    fn due(&mut self, duty: Duty, core: &Core, now: Duration) -> Option<Duration> {
        match duty {
            Duty::Mail => {
                if !core.schedule.lock().has_gathered() {
                    return None;
                }
                core.signals.mute(Reason::Mail);
                let (workers, is_starting) =
                    (core.exchange.local_workers().len(), core.progress.lock().is_awaited());
                Some(self.timers.mail_released_at + self.pacing.gathering(workers, is_starting))
            }
            Duty::Frames => self.frames_due(core, now),
            Duty::Report => self.report_due(core, now),
            Duty::Advance => {
                core.progress.lock().protocol().has_advance().then_some(self.timers.next_advance)
            }
            Duty::Tick => self.tick_due(core, now),
        }
    }

    fn frames_due(&self, core: &Core, now: Duration) -> Option<Duration> {
        if !core.exchange.has_frames() {
            return None;
        }
        core.signals.mute(Reason::Frames);
        let progress = core.progress.lock();
        let mut rested_at = self.rested_at(&progress);
        if !progress.is_urgent() && !core.exchange.frames_fill_packets() {
            rested_at = rested_at
                .max(self.timers.frames_sent_at + self.pacing.gathering(0, progress.is_awaited()));
        }
        drop(progress);
        if now < rested_at || !self.cost.is_high() || core.schedule.lock().is_idle() {
            return Some(rested_at);
        }
        // Sending would take the core from workers that are about to fill the same packets.
        Some((now + 2 * self.cost.rest()).min(rested_at + self.pacing.longest_rest))
    }

    /// How many times longer than the shortest this rank's rests are.
    fn costliness(&self) -> u32 {
        (self.cost.rest().as_micros() / self.pacing.rest_per_packet.as_micros().max(1)).max(1)
            as u32
    }

    /// When the rest after the last frames ends.
    fn rested_at(&self, progress: &Progress) -> Duration {
        let slowdown = if progress.is_urgent() { 1 } else { self.pacing.background_factor };
        self.timers.frames_sent_at + self.timers.rest * slowdown
    }

    fn report_due(&mut self, core: &Core, now: Duration) -> Option<Duration> {
        let progress = core.progress.lock();
        if !progress.is_awaited() {
            // This rank's own open inputs pin every frontier, so no sum could move one.
            core.signals.mute(Reason::Sum);
            core.signals.mute(Reason::Idle);
            self.timers.sum_held_since = None;
            return None;
        }
        let schedule = core.schedule.lock();
        if !schedule.has_sum() && !progress.protocol().has_sum() {
            self.timers.sum_held_since = None;
            return None;
        }
        let held_since = *self.timers.sum_held_since.get_or_insert(now);
        let latest = held_since + self.pacing.longest_hold * self.costliness();
        // No frontier can pass frames that have yet to leave, or have only just left.
        let held_until = match schedule.is_idle() && !schedule.has_gathered() {
            true if self.is_root => now,
            true if !core.exchange.has_frames() => self.rested_at(&progress).min(latest),
            _ => latest,
        };
        core.signals.mute(Reason::Sum);
        if held_until <= self.timers.next_report {
            core.signals.mute(Reason::Idle);
        }
        Some(held_until.max(self.timers.next_report))
    }

    fn tick_due(&mut self, core: &Core, now: Duration) -> Option<Duration> {
        let is_quiet = || core.exchange.is_quiet() && core.progress.lock().protocol().is_quiet();
        if self.timers.next_tick.is_none() && !is_quiet() {
            self.timers.next_tick = Some(now + self.pacing.tick);
        }
        self.timers.next_tick.inspect(|_| core.signals.mute(Reason::Tick))
    }

    fn perform(&mut self, duty: Duty, core: &Core, now: Duration) {
        let report_gap = self.pacing.report_gap * self.costliness();
        let (pacing, timers) = (&self.pacing, &mut self.timers);
        match duty {
            Duty::Mail => {
                timers.mail_released_at = now;
                let woken = core.schedule.lock().release();
                core.signals.work(woken);
            }
            Duty::Frames => {
                let packets = core
                    .exchange
                    .send(pacing.most_direct, self.cost.is_high())
                    .min(MOST_RESTED_FOR);
                let rest = self.cost.rest().max(pacing.rest_per_packet) * packets;
                (timers.frames_sent_at, timers.rest) = (now, rest.min(pacing.longest_rest));
                let resumed = core.schedule.lock().resume_if(|| core.exchange.has_room());
                core.signals.work(resumed);
            }
            Duty::Report => {
                core.progress.lock().send_up();
                timers.sum_held_since = None;
                timers.next_report = if self.is_root { now } else { now + report_gap };
            }
            // Only the root waits: a branch is sent advances no faster than it may pass them on.
            Duty::Advance => {
                core.progress.lock().send_down();
                timers.next_advance = if self.is_root { now + pacing.advance_gap } else { now };
            }
            Duty::Tick => {
                core.exchange.tick(self.cost.is_high());
                core.progress.lock().tick();
                timers.next_tick = None;
            }
        }
    }

    fn take_packets(&mut self, core: &Core) -> Vec<(Rank, Bytes)> {
        let progress = core.progress.lock().take_messages().into_iter();
        let progress = progress.map(|(to, message)| (to, Wire::Progress(message)));
        let frames = core.exchange.take_packets().into_iter();
        let frames = frames.map(|(to, packet)| (to, Wire::Frames(self.generation, packet)));
        let traffic = &mut self.traffic;
        let encoded = progress.chain(frames).map(|(to, wire)| {
            let mut bytes = Vec::with_capacity(borsh::object_length(&wire).unwrap_or(0));
            encode(&wire, &mut bytes);
            let (packets, total) = match wire {
                Wire::Progress(_) => (&mut traffic.progress_packets, &mut traffic.progress_bytes),
                Wire::Frames(..) => (&mut traffic.data_packets, &mut traffic.data_bytes),
            };
            *packets += 1;
            *total += bytes.len() as u64;
            (to, bytes.into())
        });
        encoded.collect()
    }
}
