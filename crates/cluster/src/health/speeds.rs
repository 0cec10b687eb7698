//! The leader's estimate of how quick each machine is, for choosing among many spares.
//!
//! Small virtual machines of one type differ by a factor of two or more, and an idle one has no time stolen
//! to show it. But most of a round trip is the handling of packets at its ends. Work only lengthens
//! that, so a node's shortest round trips measure its machine, whether it has workers or not.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::protocol::Signals;
use crate::timing::ROUND_TRIP_REMEMBERED;

/// No node counts as slower than this, in percent. One that has timed no round trip yet counts as this.
const MOST_SLOWNESS: f64 = 100.0;
/// A round trip must be so many microseconds longer to count at all.
const NOISE_MICROS: f64 = 100.0;

#[derive(Default)]
pub(super) struct Speeds {
    /// Each node's usual round trip at its recent best, and the least of those, in microseconds.
    best: BTreeMap<NodeId, f64>,
    quickest: f64,
}

impl Speeds {
    /// `signals` are those of the nodes that are there.
    pub fn tick(&mut self, elapsed: Duration, signals: &[(NodeId, Signals)]) {
        let forgotten = elapsed.div_duration_f64(ROUND_TRIP_REMEMBERED).min(1.0);
        self.quickest = f64::MAX;
        for (node, signals) in signals.iter().filter(|it| it.1.round_trip_micros > 0) {
            let latest = signals.round_trip_micros as f64;
            let best = self.best.entry(*node).or_insert(latest);
            *best = latest.min(*best + (latest - *best) * forgotten);
            self.quickest = self.quickest.min(*best);
        }
    }

    /// How much longer than the quickest node's its round trips are, in percent.
    pub fn slowness(&self, node: NodeId) -> u32 {
        let percent = |best| 100.0 * (best - self.quickest - NOISE_MICROS) / self.quickest;
        self.best.get(&node).map_or(MOST_SLOWNESS, percent).min(MOST_SLOWNESS) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spell_of_work_does_not_make_a_quick_machine_seem_slow() {
        let mut speeds = Speeds::default();
        for round_trips in [[2000, 2000, 2700, 0], [2000, 9000, 2700, 0]] {
            let signals = |round_trip_micros| Signals { round_trip_micros, ..Signals::default() };
            let all = Vec::from_iter((0..).map(NodeId).zip(round_trips.map(signals)));
            speeds.tick(Duration::from_secs(6), &all);
        }
        assert_eq!([0, 1, 2, 3].map(|node| speeds.slowness(NodeId(node))), [0, 0, 30, 100]);
    }
}
