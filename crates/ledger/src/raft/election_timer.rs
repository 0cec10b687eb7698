//! When to stand for election.
//!
//! With uniformly random timeouts, many of a thousand voters wake within one round trip of the
//! first and split the vote. Ours are exponentially more likely to be late than early, so whatever
//! the cluster's size, one node is usually alone at the front. They are also seeded, so they replay.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use crate::Config;
use crate::timing::RETIREMENT_TIMEOUTS;

/// How many times running a node puts off its own turn for another's pre-vote.
const MAX_YIELDS: u32 = 2;

pub(super) struct ElectionTimer {
    rng: StdRng,
    timeout: Duration,
    steepness: f64,
    yields: u32,
    retired_until: Duration,
    /// Whether this node's turn is after every other's, since it would make a poor leader.
    pub stands_last: bool,
    pub due: Duration,
}

impl ElectionTimer {
    pub fn new(config: &Config, rng: StdRng, now: Duration) -> Self {
        let steepness = f64::from(config.nodes).ln() + 1.0;
        let mut timer = Self {
            rng,
            timeout: config.election_timeout,
            steepness,
            yields: 0,
            retired_until: now,
            stands_last: false,
            due: now,
        };
        timer.arm_soon(now);
        timer
    }

    /// Waits until the voters have given up on the leader, and then for this node's turn.
    pub fn arm(&mut self, now: Duration) {
        self.due = now.max(self.retired_until) + self.timeout.mul_f64(1.02 + self.turn());
        self.yields = 0;
    }

    /// Keeps out of the next few elections.
    pub fn retire(&mut self, now: Duration) {
        self.retired_until = now + RETIREMENT_TIMEOUTS * self.timeout;
        self.arm(now);
    }

    /// Lets another node try first, but not for ever: two that are cut off from the rest could take
    /// it in turns, and the one node that could win would never stand.
    pub fn yield_turn(&mut self, now: Duration) {
        let yields = self.yields + 1;
        if yields <= MAX_YIELDS {
            self.arm(now);
            self.yields = yields;
        }
    }

    /// For when there is no leader to give up on.
    pub fn arm_soon(&mut self, now: Duration) {
        self.due = now.max(self.retired_until) + self.timeout.mul_f64(0.01 + self.turn() / 4.0);
    }

    /// For a leader's successor, which waits only until the others have heard of the handover too.
    pub fn arm_first(&mut self, now: Duration) {
        self.due = now.max(self.retired_until) + self.timeout.mul_f64(0.005);
    }

    /// A number from 0 to 1, or from 1 to 2 for a node that stands last.
    fn turn(&mut self) -> f64 {
        let draw = (self.rng.gen_range(0.0..1.0) * self.steepness.exp_m1()).ln_1p();
        draw / self.steepness + f64::from(self.stands_last)
    }
}
