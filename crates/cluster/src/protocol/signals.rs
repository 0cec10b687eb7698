//! How fast this node is, in terms that the leader can compare with the others'.
//!
//! A slow machine is never silent, so failure detection cannot see it. The measures are chosen
//! not to depend on where the job's hot keys happen to be: moving those would cure nothing.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// The speeds below which a machine is given fewer workers, and below which it may lose them all.
const STARVED_BELOW: f64 = 0.8;
const CRIPPLED_BELOW: f64 = 0.6;

/// What a node reports of its speed.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    /// The usual round trip to other nodes. Zero until it is known.
    pub round_trip_micros: u64,
    /// How long a good share of its round trips have lately been, which is what queues add.
    pub queued_micros: u64,
    /// The usual share of its workers that are running, or waiting for a thread.
    pub load_percent: u64,
    /// The share of the processor time that it wants which goes to other tenants of its host.
    pub stolen_percent: u8,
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
            stolen_percent: of(|it| it.stolen_percent.into()) as u8,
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
        self.is_far(typical) || self.load_percent > (3 * typical.load_percent).max(50)
    }

    /// Whether its round trips are several times what is `typical`.
    pub fn is_far(self, typical: Pace) -> bool {
        typical.round_trip_micros > 0
            && self.round_trip_micros > 3 * typical.round_trip_micros + 3000
    }

    /// Whether they are longer still, by more than a busy machine's jitter.
    pub fn is_very_far(self, typical: Pace) -> bool {
        self.is_far(typical) && self.round_trip_micros > 3 * typical.round_trip_micros + 8000
    }

    /// Whether other tenants slow it by more than machines usually differ.
    pub fn is_starved(self, typical: Pace) -> bool {
        self.speed(typical) < STARVED_BELOW
    }

    /// Whether they slow it so much that slow epochs may be blamed on it.
    pub fn is_crippled(self, typical: Pace) -> bool {
        self.speed(typical) < CRIPPLED_BELOW
    }

    /// How fast its processors run, as a fraction of what is `typical`.
    pub fn speed(self, typical: Pace) -> f64 {
        let kept = |pace: Pace| f64::from(100 - pace.stolen_percent.min(99));
        kept(self) / kept(typical)
    }
}

fn median(mut values: Vec<u64>) -> u64 {
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
