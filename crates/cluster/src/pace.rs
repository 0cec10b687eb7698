//! How fast this node is, in terms that the leader can compare with the others'.
//!
//! A slow machine is never silent, so failure detection cannot see it. Both measures are chosen
//! not to depend on where the job's hot keys happen to be: moving those would cure nothing.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// What a node reports of its speed.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    /// The usual round trip to other nodes. Zero until it is known.
    pub round_trip_micros: u64,
    /// How long a good share of its round trips have lately been, which is what queues add.
    pub queued_micros: u64,
    /// The usual share of its workers that are running, or waiting for a thread.
    pub load_percent: u64,
}

impl Pace {
    /// The median of each measure.
    pub fn typical(paces: impl Iterator<Item = Pace>) -> Pace {
        let paces: Vec<Pace> = paces.collect();
        let of = |measure: fn(&Pace) -> u64| median(paces.iter().map(measure).collect());
        Pace {
            round_trip_micros: of(|it| it.round_trip_micros),
            queued_micros: of(|it| it.queued_micros),
            load_percent: of(|it| it.load_percent),
        }
    }

    /// How long a sound node might go unheard, behind such queues. The worst is far above the usual.
    pub fn innocent_silence(self) -> Duration {
        20 * Duration::from_micros(self.queued_micros)
    }

    fn round_trip(self) -> Duration {
        Duration::from_micros(self.round_trip_micros)
    }

    /// Whether these round trips cost more than an election would, or a new generation.
    pub fn is_distant(self, typical: Pace) -> bool {
        typical.round_trip_micros > 0
            && self.round_trip() > 3 * typical.round_trip() + Duration::from_millis(50)
    }

    /// Whether this is both far worse than is `typical`, and bad enough to matter.
    pub fn lags(self, typical: Pace) -> bool {
        let is_far = typical.round_trip_micros > 0
            && self.round_trip_micros > 3 * typical.round_trip_micros + 3000;
        is_far || self.load_percent > (3 * typical.load_percent).max(50)
    }
}

fn median(mut values: Vec<u64>) -> u64 {
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
