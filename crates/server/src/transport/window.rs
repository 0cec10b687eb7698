//! Keeps the lanes from filling the queues of the kernel and the network.
//!
//! Lanes let a vote pass a fragment only until both have left this process. TCP then sends all that
//! the path will hold, which behind a slow link can be seconds' worth. So each lane of a connection
//! has a *congestion window*. Its bytes go in *stretches*, each ending in a mark that the peer
//! echoes, and only two stretches may be unanswered. The time that an echo takes beyond the quickest
//! shows how long the queues are. Stretches grow while that is nothing, and shrink while it is over
//! a target, as in TCP Vegas and LEDBAT. Control messages are never held back.
//!
//! An echo in a packet of its own costs as much as a message does. So unless the sender is about to wait
//! for it, an echo goes with the peer's next frame, and says for how long it was held.
//!
//! A node's connections share one link, so they also share a stretch that a lane may send however
//! its echoes fare, unless they come so late that heartbeats are in danger. That stretch grows with
//! what the [`Link`] has carried.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_cluster::Lane;

use super::link::Link;
use crate::timings::{
    BULK_QUEUE_TARGET, IN_FLIGHT_ON_A_CLEAR_LINK, LONGEST_QUEUE, MOST_PATH_GROWTH, PATH_MEMORY,
    QUEUE_PER_SENDER, URGENT_QUEUE_TARGET,
};

const MAX_UNANSWERED: usize = 2;
/// A shorter stretch would cost more in echoes than it saves in waiting.
const SHORTEST_STRETCH: usize = 4 << 10;
const FIRST_CEILING: usize = 8 << 10;
/// This is all that a peer with a thinner link than ours need fear from one lane.
const HIGHEST_CEILING: usize = 128 << 10;
const LONGEST_STRETCH: usize = 4 << 20;
/// Among hundreds of nodes, bulk has so many shared stretches: about one for each relay. Those machines are
/// small, so their echoes are late for want of processor time, and shorter stretches would take more of it.
const MANY_SHARES: usize = 13;

/// Counts the connections that have something to send in one lane. Each holds a clone while it does.
#[derive(Clone, Default)]
pub(super) struct Senders {
    count: Arc<()>,
    has_many_shares: bool,
    link: Arc<Link>,
}

impl Senders {
    pub(super) fn of_each_lane(nodes: u32) -> [Senders; Lane::ALL.len()] {
        let (link, is_sparse) = (Arc::default(), tidewater_ledger::Topology::of(nodes).is_sparse());
        Lane::ALL.map(|lane| Senders {
            count: Arc::default(),
            has_many_shares: lane == Lane::Bulk && is_sparse,
            link: Arc::clone(&link),
        })
    }
}

/// The quickest recent echo, which is what one takes when nothing is queued.
struct PathDelay {
    ever: Duration,
    /// In the last period, and in this one.
    recent: [Duration; 2],
    period_began: Option<Instant>,
}

impl PathDelay {
    /// A path can grow longer. But a queue that never empties looks the same, so only so much of
    /// that is believed.
    fn update(&mut self, took: Duration, now: Instant) -> Duration {
        if self.period_began.is_none_or(|began| now >= began + PATH_MEMORY) {
            (self.recent, self.period_began) = ([self.recent[1], took], Some(now));
        }
        (self.ever, self.recent[1]) = (self.ever.min(took), self.recent[1].min(took));
        self.recent[0].min(self.recent[1]).min(self.ever + MOST_PATH_GROWTH)
    }
}

pub(super) struct Window {
    target: Duration,
    /// How long a queue the lane risks on a link that has had none lately.
    risked: Duration,
    /// The least stretch that the node's busy connections may divide among themselves.
    shared_stretch: usize,
    /// The most of that which this connection has shown that it can carry without a long queue.
    ceiling: usize,
    /// The stretch that this connection's echoes have earned.
    own_stretch: usize,
    /// Present while the lane has something to send, or waits for an echo.
    senders: Option<Senders>,
    /// The bytes sent since the last mark.
    sent: usize,
    /// When each unanswered mark was sent, and how many connections were sending then.
    marks: VecDeque<(Instant, u32)>,
    path: PathDelay,
    /// Since when every echo has been late.
    late_since: Option<Instant>,
}

impl Window {
    /// Bulk traffic gives way first, to keep an epoch's many hops short.
    pub(super) fn of(lane: Lane) -> Window {
        let (shared_stretch, target, risked) = match lane {
            Lane::Control => (usize::MAX, Duration::ZERO, Duration::ZERO),
            Lane::Dataflow | Lane::Payload => {
                (128 << 10, URGENT_QUEUE_TARGET, IN_FLIGHT_ON_A_CLEAR_LINK)
            }
            Lane::Bulk => (32 << 10, BULK_QUEUE_TARGET, BULK_QUEUE_TARGET),
        };
        let path =
            PathDelay { ever: Duration::MAX, recent: [Duration::MAX; 2], period_began: None };
        let (senders, sent, marks, late_since) = Default::default();
        let own_stretch = SHORTEST_STRETCH;
        let ceiling = if lane == Lane::Control { usize::MAX } else { FIRST_CEILING };
        Window {
            target,
            risked,
            shared_stretch,
            ceiling,
            own_stretch,
            senders,
            sent,
            marks,
            path,
            late_since,
        }
    }

    /// Says that the lane has something to send.
    pub(super) fn join(&mut self, senders: &Senders) {
        self.senders.get_or_insert_with(|| senders.clone());
    }

    /// Says that it has nothing.
    pub(super) fn leave(&mut self) {
        self.senders.take_if(|_| self.marks.is_empty());
    }

    fn senders(&self) -> usize {
        self.senders.as_ref().map_or(1, |it| Arc::strong_count(&it.count) - 1).max(1)
    }

    fn stretch(&self) -> usize {
        let has_many = self.senders.as_ref().is_some_and(|it| it.has_many_shares);
        let shared = self.shared_stretch * if has_many { MANY_SHARES } else { 1 };
        let carried = self.link().map_or(0, |it| it.carries(self.target, self.risked));
        let least = (shared / self.senders()).min(self.shared_stretch);
        let share = least.max(carried / MAX_UNANSWERED / self.senders());
        self.own_stretch.max(self.ceiling.min(share))
    }

    fn link(&self) -> Option<&Link> {
        self.senders.as_ref().map(|it| &*it.link)
    }

    pub(super) fn is_open(&self) -> bool {
        self.marks.len() < MAX_UNANSWERED
    }

    /// The most bytes that the next frame should hold.
    pub(super) fn frame_bytes(&self) -> usize {
        self.stretch().saturating_sub(self.sent).max(SHORTEST_STRETCH)
    }

    /// Counts bytes that are being sent, and returns whether a mark must follow them.
    pub(super) fn count(&mut self, bytes: usize, now: impl FnOnce() -> Instant) -> bool {
        self.sent += bytes;
        self.link().inspect(|it| it.count(bytes));
        let is_due = self.sent >= self.stretch();
        if is_due {
            self.sent = 0;
            self.marks.push_back((now(), self.senders() as u32));
        }
        is_due
    }

    /// Whether the lane will have to wait for an echo, with so many bytes `queued`.
    pub(super) fn needs_echo(&self, queued: usize) -> bool {
        !self.is_open() || queued >= self.stretch()
    }

    /// Takes an echo that the peer has `held` for so long. Returns whether it shows a long queue.
    pub(super) fn echoed(&mut self, now: Instant, held: Duration, has_queued: bool) -> bool {
        let Some((sent_at, senders)) = self.marks.pop_front() else { return false };
        let took = (now - sent_at).saturating_sub(held);
        let was_full =
            self.marks.front().is_some_and(|next| has_queued || next.0 <= sent_at + took);
        let path = self.path.update(took, now);
        self.link().inspect(|it| it.echoed(took.saturating_sub(path), now));
        let target = self.target.max(QUEUE_PER_SENDER * senders);
        let allowed = path + path / 2 + target;
        if took > path + LONGEST_QUEUE {
            self.ceiling = self.stretch().min(self.ceiling) / 2;
        } else if was_full && took <= path + LONGEST_QUEUE / 2 {
            self.ceiling = (2 * self.ceiling.max(SHORTEST_STRETCH)).min(HIGHEST_CEILING);
        }
        if took <= allowed {
            self.late_since = None;
            if was_full && took <= allowed - target / 2 {
                self.own_stretch = (self.stretch() * 5 / 4).min(LONGEST_STRETCH);
            }
        } else if sent_at >= *self.late_since.get_or_insert(now) {
            // A busy processor makes an echo late now and then. Only a queue outlasts a round trip.
            let factor = allowed.div_duration_f64(took).clamp(0.25, 0.8);
            self.own_stretch = ((self.own_stretch as f64 * factor) as usize).max(SHORTEST_STRETCH);
            self.late_since = Some(now);
        }
        took > LONGEST_QUEUE
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Has so many connections send flat out for 20 s, over one link with an endless queue. Returns
    /// the share of the link that was used, and the longest that anything waited in the queue.
    fn saturate(
        (lane, connections): (Lane, usize),
        bytes_per_second: f64,
        round_trip: Duration,
    ) -> (f64, Duration) {
        saturate_with_overhead((lane, connections, 16), (bytes_per_second, 0), round_trip)
    }

    /// The same among so many nodes, where each frame takes as long as so many more bytes would.
    fn saturate_with_overhead(
        (lane, connections, nodes): (Lane, usize, u32),
        (bytes_per_second, overhead): (f64, usize),
        round_trip: Duration,
    ) -> (f64, Duration) {
        let (began, senders, mut echoes) =
            (Instant::now(), Senders::of_each_lane(nodes)[lane as usize].clone(), VecDeque::new());
        let mut windows: Vec<_> = (0..connections).map(|_| Window::of(lane)).collect();
        windows.iter_mut().for_each(|window| window.join(&senders));
        let (mut now, mut free_at, mut sent, mut longest) = (began, began, 0, Duration::ZERO);
        while now - began < Duration::from_secs(20) {
            for (index, window) in windows.iter_mut().enumerate() {
                while window.is_open() {
                    let frame = window.frame_bytes().min(32 << 10);
                    longest = longest.max(free_at - now);
                    free_at = free_at.max(now)
                        + Duration::from_secs_f64((frame + overhead) as f64 / bytes_per_second);
                    sent += frame;
                    echoes.extend(
                        window.count(frame, || now).then_some((free_at + round_trip, index)),
                    );
                }
            }
            let (at, index) = echoes.pop_front().unwrap();
            now = at;
            windows[index].echoed(now, Duration::ZERO, true);
        }
        (sent as f64 / bytes_per_second / (now - began).as_secs_f64(), longest)
    }

    /// The bytes a second that so many connections deliver over a link with room to spare, once they have had a few good
    /// seconds, if their machine then stands still for most of the time.
    fn delivered_while_stalling(lane: Lane, connections: usize) -> f64 {
        let senders = &Senders::default();
        let (began, at, mut echoes) = (Instant::now(), Duration::from_millis, BTreeSet::new());
        let mut windows: Vec<_> = (0..connections).map(|_| Window::of(lane)).collect();
        windows.iter_mut().for_each(|window| window.join(senders));
        let (mut now, mut free_at, mut sent, mut random) =
            (began, began, 0, fastrand::Rng::with_seed(1));
        while now < began + at(13_000) {
            let is_stalling = now > began + at(3_000);
            for (index, window) in windows.iter_mut().enumerate() {
                while window.is_open() {
                    let frame = window.frame_bytes();
                    free_at = free_at.max(now) + Duration::from_secs_f64(frame as f64 / 200e6);
                    sent += if is_stalling { frame } else { 0 };
                    let stall = if is_stalling { random.u64(0..120).saturating_sub(20) } else { 0 };
                    if window.count(frame, || now) {
                        let last =
                            echoes.iter().rev().find(|&&(_, of, _)| of == index).map(|it| it.0);
                        let due = (free_at + at(2 + stall)).max(last.unwrap_or(now));
                        echoes.insert((due, index, free_at));
                    }
                }
            }
            let (due, index, _) = echoes.pop_first().unwrap();
            now = due;
            windows[index].echoed(now, Duration::ZERO, true);
        }
        sent as f64 / 10.0
    }

    #[test]
    fn a_machine_that_often_stands_still_keeps_the_windows_that_its_link_has_earned() {
        let (records, to_delegates) =
            (delivered_while_stalling(Lane::Dataflow, 22), delivered_while_stalling(Lane::Bulk, 4));
        assert!(records > 50e6 && to_delegates > 10e6, "{records}, {to_delegates}");
    }

    #[test]
    fn slow_and_distant_links_are_kept_half_busy_with_short_queues() {
        for (bytes_per_second, millis) in [(200e6, 2), (2e6, 2), (20e6, 100)] {
            let (used, longest) =
                saturate((Lane::Bulk, 1), bytes_per_second, Duration::from_millis(millis));
            assert!(used > 0.5 && longest < Duration::from_millis(200), "{used}, {longest:?}");
        }
    }

    #[test]
    fn a_checkpoint_to_many_peers_is_not_cut_into_packets_that_cost_more_than_their_bytes() {
        let (used, longest) = saturate_with_overhead(
            (Lane::Bulk, 127, 128),
            (200e6, 16_000),
            Duration::from_millis(2),
        );
        assert!(used > 0.5 && longest < Duration::from_millis(100), "{used}, {longest:?}");
    }

    #[test]
    fn a_small_machine_among_hundreds_saves_in_large_packets_unless_its_link_is_thin() {
        let save =
            |link| saturate_with_overhead((Lane::Bulk, 16, 250), link, Duration::from_millis(3));
        let (used, longest) = save((45e6, 16_000));
        assert!(used > 0.6 && longest < Duration::from_millis(50), "{used}, {longest:?}");
        let (used, longest) = save((3e6, 0));
        assert!(used > 0.9 && longest < Duration::from_millis(400), "{used}, {longest:?}");
    }

    #[test]
    fn one_connection_on_a_very_slow_link_leaves_room_for_a_heartbeat() {
        let (used, longest) = saturate((Lane::Payload, 1), 200e3, Duration::from_millis(2));
        assert!(used > 0.9 && longest < Duration::from_millis(400), "{used}, {longest:?}");
    }

    #[test]
    fn many_connections_fill_their_one_link_and_leave_room_for_a_heartbeat() {
        for (connections, bytes_per_second) in [(15, 200e6), (15, 3e6), (63, 3e6), (127, 12e6)] {
            let (used, longest) =
                saturate((Lane::Payload, connections), bytes_per_second, Duration::from_millis(2));
            assert!(used > 0.9 && longest < Duration::from_millis(400), "{used}, {longest:?}");
        }
    }
}
