//! Deciding what to send now, and when to look again.

use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidewater_progress::Rank;

use super::Engine;
use super::receive::Wire;
use crate::encode;

/// What [`Engine::flush`] wants done.
#[derive(Debug, Default)]
pub struct Flush {
    /// Packets for other ranks' [`Engine::receive`].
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

/// Why a flush is needed.
#[derive(Clone, Copy)]
pub(super) enum Reason {
    Now = 1,
    Frames = 2,
    Sum = 4,
    /// There is a sum, and no local worker is going to add to it.
    Idle = 8,
    Tick = 16,
    /// An input has ended, or the engine has started, so what was held may now be urgent.
    Closed = 32,
}

/// The reasons that a coming flush will already deal with, so that they need not wake anyone.
#[derive(Default)]
pub(super) struct Wanted(AtomicU8);

#[derive(Default)]
pub(super) struct Timers {
    frames_sent_at: Duration,
    rest: Duration,
    report_due: Duration,
    advance_due: Duration,
    sum_held_since: Option<Duration>,
    tick_due: Option<Duration>,
    traffic: Traffic,
}

impl Wanted {
    /// Returns whether this is news.
    fn add(&self, reason: Reason) -> bool {
        self.0.fetch_or(reason as u8, Ordering::SeqCst) & reason as u8 == 0
    }
}

impl Engine {
    /// Sends what is due. Call it when woken, and at the time that the cut-off asked for.
    pub fn flush(&self, now: Duration) -> Flush {
        let mut timers = self.timers.lock();
        // Cleared before looking, so that whatever is added from here on wakes the caller again.
        self.wanted.0.store(Reason::Now as u8 | Reason::Tick as u8, Ordering::SeqCst);
        let frames_due = self.flush_frames(&mut timers, now);
        let report_due = self.flush_sum(&mut timers, now);
        self.wanted.0.fetch_and(!(Reason::Now as u8 | Reason::Tick as u8), Ordering::SeqCst);
        self.progress.lock().timeline.date(now);
        let advance_due = self.flush_advance(&mut timers, now);
        let tick_due = self.tick_links(&mut timers, now);
        let again = [frames_due, report_due, advance_due, tick_due].into_iter().flatten().min();
        Flush { packets: self.take_packets(&mut timers.traffic), again }
    }

    /// What this rank has sent so far.
    pub fn traffic(&self) -> Traffic {
        self.timers.lock().traffic
    }

    pub(super) fn want_flush(&self, reason: Reason) {
        if self.wanted.add(reason) {
            self.wake.flush();
        }
    }

    fn flush_frames(&self, timers: &mut Timers, now: Duration) -> Option<Duration> {
        let slowdown =
            if self.progress.lock().is_awaited() { 1 } else { self.pacing.background_factor };
        let mut post = self.post.lock();
        if !post.has_frames() {
            return None;
        }
        let due = timers.frames_sent_at + timers.rest * slowdown;
        if now < due {
            self.wanted.add(Reason::Frames);
            return Some(due);
        }
        let rest = self.pacing.rest_per_packet * post.send_frames(self.pacing.most_direct);
        (timers.frames_sent_at, timers.rest) = (now, rest.min(self.pacing.longest_rest));
        None
    }

    fn flush_sum(&self, timers: &mut Timers, now: Duration) -> Option<Duration> {
        let mut progress = self.progress.lock();
        if !progress.is_awaited() {
            // This rank's own open inputs pin every frontier, so no sum could move one.
            self.wanted.add(Reason::Sum);
            self.wanted.add(Reason::Idle);
            timers.sum_held_since = None;
            return None;
        }
        let schedule = self.schedule.lock();
        let (has_sum, idle) = (schedule.has_sum(), schedule.is_idle());
        drop(schedule);
        if !has_sum && !progress.protocol.has_sum() {
            timers.sum_held_since = None;
            return None;
        }
        let held_since = *timers.sum_held_since.get_or_insert(now);
        let held_until = if idle { now } else { held_since + self.pacing.longest_hold };
        let due = held_until.max(timers.report_due);
        if now < due {
            self.wanted.add(Reason::Sum);
            if due == timers.report_due {
                self.wanted.add(Reason::Idle);
            }
            return Some(due);
        }
        self.settle(&mut progress);
        progress.protocol.send_up();
        timers.sum_held_since = None;
        timers.report_due = if self.is_root() { now } else { now + self.pacing.report_gap };
        None
    }

    /// Only the root waits: a branch is sent advances no faster than it may pass them on.
    fn flush_advance(&self, timers: &mut Timers, now: Duration) -> Option<Duration> {
        let protocol = &mut self.progress.lock().protocol;
        if protocol.has_advance() && now >= timers.advance_due {
            protocol.send_down();
            timers.advance_due = if self.is_root() { now + self.pacing.advance_gap } else { now };
        }
        protocol.has_advance().then_some(timers.advance_due)
    }

    fn tick_links(&self, timers: &mut Timers, now: Duration) -> Option<Duration> {
        if timers.tick_due.take_if(|due| *due <= now).is_some() {
            self.post.lock().tick();
            self.progress.lock().protocol.tick();
        }
        if timers.tick_due.is_none() && !self.is_quiet() {
            timers.tick_due = Some(now + self.pacing.tick);
        }
        timers.tick_due.inspect(|_| _ = self.wanted.add(Reason::Tick))
    }

    fn is_quiet(&self) -> bool {
        let post_is_quiet = self.post.lock().is_quiet();
        let protocol = &self.progress.lock().protocol;
        post_is_quiet && protocol.is_quiet() && !protocol.has_messages()
    }

    fn take_packets(&self, traffic: &mut Traffic) -> Vec<(Rank, Bytes)> {
        let progress = self.progress.lock().protocol.take_messages();
        let frames = self.post.lock().take_packets();
        let progress = progress.into_iter().map(|(to, message)| (to, Wire::Progress(message)));
        let generation = self.setup.generation;
        let frames = frames.into_iter().map(|(to, packet)| (to, Wire::Frames(generation, packet)));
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
