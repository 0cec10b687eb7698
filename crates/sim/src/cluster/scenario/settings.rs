//! Settings that no seed draws unless it is asked to, so that every seed still stands for its run.

use std::time::Duration;

use tidewater_cluster::{CheckpointPolicy, Config, NodeId};

use super::Scenario;
use crate::cluster::random::{Random, millis, seconds};

/// The longest time that a configuration may give.
const LONGEST_SETTING: Duration = seconds(3600);

impl Scenario {
    /// Gives each disk so little room that a few epochs' input fills it.
    pub(in crate::cluster) fn tighten_disks(&mut self) {
        let room = Random::new(self.seed, "tight disks").u64(3 << 20..=8 << 20);
        self.hardware.disk_room = Some(room);
        // The state is now too large for the smallest chunks and the slowest pace.
        let CheckpointPolicy { chunk_bytes, bytes_per_second, .. } = CheckpointPolicy::default();
        let policy = &mut self.config.checkpoints;
        (policy.chunk_bytes, policy.bytes_per_second) = (chunk_bytes, bytes_per_second);
    }

    /// Draws the three times of a configuration from all that it allows. A run lasts as long as its
    /// timeouts, so few have the longest.
    pub(in crate::cluster) fn draw_timings(&mut self) {
        let (mut random, config) = (Random::new(self.seed, "timings"), &mut self.config);
        let is_extreme = config.ledger.nodes <= 5 && random.one_in(20);
        let longest = if is_extreme { LONGEST_SETTING } else { seconds(20) };
        let election = random.spread(config.ledger.election_timeout, longest / 2);
        config.ledger.election_timeout = election;
        config.failure_timeout =
            if random.one_in(3) { 2 * election } else { random.spread(2 * election, longest) };
        config.latency_target = random.spread(millis(10), LONGEST_SETTING);
    }

    /// What longer timeouts add to the deadline, and so to any wait that has a recovery in it.
    pub(in crate::cluster) fn extra_time(&self) -> Duration {
        self.deadline() - seconds(30)
    }

    /// The fifth promise: how long anything may take once faults have stopped. That is 30 s with the
    /// timeouts that ship, and longer in proportion with longer ones.
    pub(in crate::cluster) fn deadline(&self) -> Duration {
        let ours = |config: &Config| [config.failure_timeout, config.ledger.election_timeout];
        let times = ours(&self.config).into_iter().zip(ours(&Config::new(NodeId(0), 1, 1)));
        let percent = times.map(|(ours, usual)| 100 * ours.as_millis() / usual.as_millis());
        seconds(30) * percent.fold(100, u128::max) as u32 / 100
    }
}
