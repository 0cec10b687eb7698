//! How long a follower waits for a silent leader before it helps to replace it: an *early election*.
//!
//! The election timeout must suit the worst machines, and on most it is far longer than any gap between a
//! live leader's messages. So a follower measures those gaps, and its own delays, and waits a few times as
//! long as the longest of late. An early election still begins with a pre-vote, so a majority must have run
//! out of patience.
//!
//! It changes who leads, and nothing else. Until the election timeout, nodes take requests and count the old
//! leader as reachable, just as they would have. So one that proves needless costs a few round trips.

use std::time::Duration;

use crate::timing::{EARLY_ELECTIONS_AFTER_TIMEOUTS, LATENESS_MEMORY_HEARTBEATS, least_patience};
use crate::{Config, NodeId};

/// The next gap may well be longer than any so far.
const PATIENCE_PER_LATENESS: u32 = 3;

#[derive(Default)]
pub(super) struct Patience {
    /// The latest leader and the one before it, each with the time at which it was last heard.
    leader: Option<(NodeId, Duration)>,
    former: Option<(NodeId, Duration)>,
    /// Since when that leader has been heard without an outage.
    steady_since: Duration,
    /// When its silence began, leaving out the time that is excused.
    silent_since: Duration,
    /// The most by which a leader's heartbeat or this node's own has been late, fading with age.
    lateness: Duration,
    ticked_at: Duration,
}

impl Patience {
    /// Takes a sign that the present `leader` is alive.
    pub fn hear(&mut self, leader: NodeId, config: &Config, now: Duration) {
        let last = self.leader.replace((leader, now));
        let is_same = last.is_some_and(|it| it.0 == leader);
        if !is_same {
            self.former = last;
        }
        if !last.is_some_and(|(_, at)| is_same && self.note_gap(now - at, config)) {
            self.steady_since = now;
        }
        self.silent_since = now;
    }

    /// Takes a message from a leader that has been replaced. If that was only late, more patience is called for.
    pub fn hear_deposed(&mut self, leader: NodeId, config: &Config, now: Duration) {
        if let Some((_, at)) = self.former.take_if(|it| it.0 == leader) {
            self.note_gap(now - at, config);
        }
    }

    /// Returns false for a gap that was an outage, which says nothing of how late a live node can be.
    fn note_gap(&mut self, gap: Duration, config: &Config) -> bool {
        let is_lateness = gap < config.election_timeout;
        if is_lateness {
            self.lateness = self.lateness.max(gap.saturating_sub(config.heartbeat));
        }
        is_lateness
    }

    /// The leader's silence so far is explained.
    pub fn excuse(&mut self, now: Duration) {
        self.silent_since = now;
    }

    /// The work of each heartbeat. While this node was held up, the leader's messages may have been waiting.
    pub fn on_heartbeat(&mut self, config: &Config, now: Duration) {
        let gap = now - std::mem::replace(&mut self.ticked_at, now);
        self.lateness -= self.lateness / LATENESS_MEMORY_HEARTBEATS;
        self.note_gap(gap, config);
        self.silent_since = now.min(self.silent_since + gap.saturating_sub(config.heartbeat));
    }

    /// How long it lasts, with so much `extra` time allowed, if that is less than the election timeout.
    pub fn length(&self, extra: Duration, config: &Config) -> Option<Duration> {
        let timeout = config.election_timeout;
        let length = least_patience(timeout) + PATIENCE_PER_LATENESS * self.lateness + extra;
        // On a sparse grid, a pre-vote takes hundreds of new connections.
        (length < timeout && !config.topology().is_sparse()).then_some(length)
    }

    /// When it runs out, if the leader has been heard for long enough to tell.
    pub fn ends_at(&self, extra: Duration, config: &Config) -> Option<Duration> {
        let steady_for = self.leader?.1.saturating_sub(self.steady_since);
        let is_measured = steady_for >= EARLY_ELECTIONS_AFTER_TIMEOUTS * config.election_timeout;
        self.length(extra, config).filter(|_| is_measured).map(|it| self.silent_since + it)
    }

    /// Whether it has run out, as far as this node has been awake to tell.
    pub fn has_ended(&self, extra: Duration, config: &Config, now: Duration) -> bool {
        let awake_until = now.min(self.ticked_at + config.heartbeat);
        self.ends_at(extra, config).is_some_and(|end| end <= awake_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: NodeId = NodeId(1);

    fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// How long a follower waits, once its leader's heartbeats have come with these gaps.
    fn wait_after(gaps: impl IntoIterator<Item = u64>) -> Option<u128> {
        let (config, mut patience, mut now) = (Config::new(NodeId(0), 3), Patience::default(), 0);
        for gap in gaps {
            (1..=gap / 100)
                .for_each(|beat| patience.on_heartbeat(&config, millis(now + 100 * beat)));
            now += gap;
            patience.hear(LEADER, &config, millis(now));
        }
        patience.ends_at(Duration::ZERO, &config).map(|end| (end - millis(now)).as_millis())
    }

    #[test]
    fn patience_follows_the_gaps_of_a_live_leader_and_not_its_outages() {
        let steady = |beats| std::iter::repeat_n(100, beats);
        assert_eq!(wait_after(steady(10)), None);
        assert_eq!(wait_after(steady(30)), Some(300));
        assert_eq!(wait_after(steady(30).chain([200])), Some(600));
        assert_eq!(wait_after(steady(30).chain([400])), None);
        assert_eq!(wait_after(steady(30).chain([400]).chain(steady(1000))), Some(300));
        assert_eq!(wait_after(steady(30).chain([5000]).chain(steady(30))), Some(300));
    }

    #[test]
    fn a_follower_does_not_hold_its_own_pause_against_the_leader() {
        let (config, mut patience) = (Config::new(NodeId(0), 3), Patience::default());
        for now in (0..=3000).step_by(100).map(millis) {
            patience.on_heartbeat(&config, now);
            patience.hear(LEADER, &config, now);
        }
        assert!(!patience.has_ended(Duration::ZERO, &config, millis(3500)));
        patience.on_heartbeat(&config, millis(3500));
        assert!(!patience.has_ended(Duration::ZERO, &config, millis(3500)));
    }
}
