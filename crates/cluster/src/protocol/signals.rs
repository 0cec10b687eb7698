//! How fast a node is, in terms that the leader can compare with the others'.
//!
//! A slow machine is never silent, so failure detection cannot see it. The signals are chosen not to
//! depend on where the job's hot keys happen to be: moving those would cure nothing.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::Topology;

use crate::timing::ROUND_TRIP_JITTER;

/// How many times worse than the others a node must be to stand out. It lies between the tenfold
/// faults that must be caught and the ordinary spread between machines.
const FACTOR: u32 = 3;
/// With fewer workers than this, one hot worker looks just like a slow machine.
const FEWEST_WORKERS_TO_JUDGE: u32 = 3;
/// Processors that run at under this part of the others' speed stand out too.
const SLOWEST_PROCESSORS: f64 = 0.6;

/// What a node says of its speed in each heartbeat.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Signals {
    /// The usual round trip to other nodes. Zero while it is not known.
    pub round_trip_micros: u64,
    /// How long a good share of its round trips have lately been, which is what queues add.
    pub queued_micros: u64,
    /// The usual share of its workers that are running, or waiting for a thread.
    pub load_percent: u64,
    /// How many workers it has.
    pub workers: u32,
    /// The share of the processor time that it wants which goes to other tenants of its host.
    pub stolen_percent: u64,
}

/// The way in which a node stands out from the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Symptom {
    #[error("its round trips take {} ms longer", .0.as_millis())]
    SlowNetwork(Duration),
    #[error("{0}% of its workers are busy")]
    BusyWorkers(u64),
    #[error("other tenants take {0}% of its processor time")]
    StolenTime(u64),
}

impl Signals {
    /// The median of each signal.
    pub fn median(all: &[Signals]) -> Signals {
        Signals::ranked(all, |count| count / 2)
    }

    /// The worst of each signal, once the worst eighth of the nodes are left out. No more than those
    /// could be relieved, so whatever more nodes share is load, and nobody's fault.
    pub fn baseline(all: &[Signals]) -> Signals {
        Signals::ranked(all, |count| count.saturating_sub(count.div_ceil(8) + 1))
    }

    fn ranked(all: &[Signals], rank: fn(usize) -> usize) -> Signals {
        // An idle machine looks better than it would at work, and most of a large cluster may be idle.
        let working = Vec::from_iter(all.iter().copied().filter(|it| it.workers > 0));
        let all = if Topology::of(working.len()).has_spares() { &working } else { all };
        let pick = |mut values: Vec<u64>| {
            values.sort_unstable();
            values.get(rank(values.len())).copied().unwrap_or(0)
        };
        let known = all.iter().map(|it| it.round_trip_micros).filter(|&micros| micros > 0);
        let workers = all.iter().map(|it| u64::from(it.workers)).filter(|&count| count > 0);
        Signals {
            round_trip_micros: pick(known.collect()),
            queued_micros: pick(all.iter().map(|it| it.queued_micros).collect()),
            load_percent: pick(all.iter().map(|it| it.load_percent).collect()),
            workers: pick(workers.collect()) as u32,
            stolen_percent: pick(all.iter().map(|it| it.stolen_percent).collect()),
        }
    }

    /// How this node stands out from `others`, if it is both far worse and bad enough to matter.
    pub fn symptom(self, others: Signals) -> Option<Symptom> {
        // Workers share their machine, so with more of them each is busy for longer.
        let their_workers =
            u64::from(if others.workers > 0 { others.workers } else { self.workers });
        let dealt = u64::from(self.workers).max(their_workers);
        let most_load = u64::from(FACTOR) * others.load_percent * dealt / their_workers.max(1);
        if self.is_far(others, ROUND_TRIP_JITTER) {
            Some(Symptom::SlowNetwork(self.round_trip() - others.round_trip()))
        } else if self.workers >= FEWEST_WORKERS_TO_JUDGE && self.load_percent > most_load.max(50) {
            Some(Symptom::BusyWorkers(self.load_percent))
        } else {
            (self.speed(others) < SLOWEST_PROCESSORS)
                .then_some(Symptom::StolenTime(self.stolen_percent))
        }
    }

    /// Whether its round trips are several times those of `others`, with `margin` to spare.
    pub fn is_far(self, others: Signals, margin: Duration) -> bool {
        others.round_trip_micros > 0 && self.round_trip() > FACTOR * others.round_trip() + margin
    }

    /// How fast its processors run, as a fraction of those of `others`.
    pub fn speed(self, others: Signals) -> f64 {
        let kept = |signals: Signals| (100 - signals.stolen_percent.min(99)) as f64;
        kept(self) / kept(others)
    }

    /// How long a sound node might go unheard, behind such queues. The worst is far above the usual.
    pub fn innocent_silence(self) -> Duration {
        20 * Duration::from_micros(self.queued_micros)
    }

    fn round_trip(self) -> Duration {
        Duration::from_micros(self.round_trip_micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 64 nodes stand out, if so many have round trips of 50 ms and the rest of 1 ms.
    fn outliers(slow: u64) -> usize {
        let signals = |node| {
            let round_trip_micros = if node < slow { 50_000 } else { 1000 };
            Signals { round_trip_micros, ..Signals::default() }
        };
        let all = Vec::from_iter((0..64).map(signals));
        all.iter().filter_map(|it| it.symptom(Signals::baseline(&all))).count()
    }

    #[test]
    fn members_are_not_held_against_a_majority_of_idle_spares() {
        let mut all = [Signals::default(); 250];
        all[..64].fill(Signals { workers: 8, stolen_percent: 30, ..Signals::default() });
        assert_eq!(all[0].speed(Signals::median(&all)), 1.0);
    }

    #[test]
    fn slowness_that_over_an_eighth_of_the_nodes_share_is_nobodys_fault() {
        assert_eq!([0, 1, 8, 9, 64].map(outliers), [0, 1, 8, 0, 0]);
    }
}
