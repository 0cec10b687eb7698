//! The one rule for background bytes: **start only what the other nodes will have finished before it
//! is in anyone's way,** going by how fast they have lately finished the rest.
//!
//! The caller says how much time there is, which is usually until the next close is due. No speed is
//! assumed. A budget starts small and grows with what has been finished, as TCP's window does.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::Ticket;

use crate::timing::SPEED_REMEMBERED;

/// The smallest chunk, since each is a fragment for every node.
pub(super) const LEAST_BYTES: usize = 64 << 10;
/// What a budget starts from while input waits for the room. On slow disks each doubling takes a commit
/// of many seconds, and there are no batches whose way it could be in.
const HEAD_START_BYTES: usize = 1 << 20;
/// How much of the past each finished transfer keeps: about the last ten count.
const KEPT: f64 = 0.9;
/// A budget is at most this many times what has lately been finished, so that one burst that a
/// link has let through cannot mislead it by much.
const GROWTH: f64 = 4.0;

/// One member's transfers for one restore, or for saves that follow each other closely.
#[derive(Default)]
pub(crate) struct Budget {
    /// The size of each transfer that is under way, and when it began.
    in_flight: BTreeMap<Ticket, (usize, Duration)>,
    /// The bytes that have lately been finished, and the time in which any were under way.
    finished_bytes: f64,
    busy: Duration,
    counted_until: Duration,
    /// The least that a transfer has taken. That much is round trips and syncs, and not a queue.
    quickest: Option<Duration>,
    /// Whether input waits for the room that the transfers will free.
    pub has_head_start: bool,
}

impl Budget {
    /// The budget for the next save. It starts afresh after a rest, in which a link may have changed.
    pub fn carried_over(self, now: Duration) -> Budget {
        match now < self.counted_until + SPEED_REMEMBERED {
            true => Budget { in_flight: BTreeMap::new(), ..self },
            false => Budget::default(),
        }
    }

    pub fn start(&mut self, ticket: Ticket, bytes: usize, now: Duration) {
        if self.in_flight.is_empty() {
            self.counted_until = now;
        }
        self.in_flight.insert(ticket, (bytes, now));
    }

    /// A transfer has ended, having moved so many bytes, or none if it failed.
    pub fn finish(&mut self, ticket: Ticket, bytes: Option<usize>, now: Duration) {
        let Some((_, began_at)) = self.in_flight.remove(&ticket) else { return };
        let elapsed = now - std::mem::replace(&mut self.counted_until, now);
        if let Some(bytes) = bytes {
            self.finished_bytes = KEPT * self.finished_bytes + bytes as f64;
            self.busy = self.busy.mul_f64(KEPT) + elapsed;
            self.quickest = Some(self.quickest.unwrap_or(Duration::MAX).min(now - began_at));
        }
    }

    /// Unknown until a transfer has taken some time. Never zero.
    pub fn bytes_per_second(&self) -> Option<u64> {
        (!self.busy.is_zero()).then(|| (self.finished_bytes / self.busy.as_secs_f64()) as u64 + 1)
    }

    /// The bytes that may be under way at once, if their queues must be gone `within` this time.
    pub fn allowance(&self, within: Duration) -> usize {
        let time = within + self.quickest.unwrap_or_default();
        let earned = (self.bytes_per_second().unwrap_or(u64::MAX) as f64 * time.as_secs_f64())
            .min(GROWTH * self.finished_bytes) as usize;
        if self.has_head_start { earned.max(HEAD_START_BYTES) } else { earned }
    }

    /// How long it should take to finish so many more bytes, behind those that are under way.
    pub fn time_to_finish(&self, bytes: usize) -> Option<Duration> {
        let bytes = (self.bytes_in_flight() + bytes) as f64;
        self.bytes_per_second().map(|rate| Duration::from_secs_f64(bytes / rate as f64))
    }

    fn bytes_in_flight(&self) -> usize {
        self.in_flight.values().map(|&(bytes, _)| bytes).sum()
    }

    /// Whether so many more bytes may be started now. The `least` may always be under way.
    pub fn has_room(&self, bytes: usize, within: Duration, least: usize) -> bool {
        self.bytes_in_flight() == 0 || self.has_room_with(bytes, within, (least, 0))
    }

    /// Whether they fit even so, if some are `waiting` elsewhere than in a queue that they have made.
    pub fn has_room_with(
        &self,
        bytes: usize,
        within: Duration,
        (least, waiting): (usize, usize),
    ) -> bool {
        self.bytes_in_flight() + bytes <= self.allowance(within).max(least) + waiting
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Sends as much as a budget with 200 ms allows for a minute, over a link with such a speed and
    /// delay. Returns the share of the link that was used at the end, and its longest queue in ms.
    fn saturate(bytes_per_second: f64, delay: Duration) -> (f64, u128) {
        let (mut budget, within) = (Budget::default(), Duration::from_millis(200));
        let (mut arrivals, mut idle_at, mut longest) =
            (VecDeque::<(Duration, _, _)>::new(), Duration::ZERO, Duration::ZERO);
        let mut tickets = (0..).map(Ticket);
        for now in (0..60_000).map(Duration::from_millis) {
            while let Some((_, ticket, bytes)) = arrivals.pop_front_if(|(at, ..)| *at <= now) {
                budget.finish(ticket, Some(bytes), now);
            }
            let bytes = (budget.allowance(within) / 3).max(LEAST_BYTES);
            if budget.has_room(bytes, within, 2 * LEAST_BYTES) {
                let ticket = tickets.next().unwrap();
                budget.start(ticket, bytes, now);
                idle_at =
                    idle_at.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_second);
                arrivals.push_back((idle_at + delay, ticket, bytes));
                longest = longest.max(idle_at - now);
            }
        }
        (budget.bytes_per_second().unwrap() as f64 / bytes_per_second, longest.as_millis())
    }

    #[test]
    fn a_link_of_any_speed_is_filled_and_its_queue_stays_short() {
        for (bytes_per_second, millis) in [(1e6, 5), (12e6, 5), (12e6, 100), (1e9, 20)] {
            let (used, longest) = saturate(bytes_per_second, Duration::from_millis(millis));
            assert!(used > 0.9 && longest < 400, "{used} and {longest} ms at {bytes_per_second}");
        }
    }
}
