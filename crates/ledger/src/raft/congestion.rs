//! How much longer than usual a node may be silent before it counts as gone: the *slack*.
//!
//! When a link's queue overflows, or the processors are overrun, messages that should come ten times
//! a second come in bursts with long gaps. Replacing the leader cures none of that, and adds to it.
//! So the leader measures the gaps between each follower's answers, and takes the slack from what
//! **most** followers have lately shown. It is zero on a healthy cluster, whatever a minority does,
//! so a real failure is noticed as soon as ever. Heartbeats carry it to every node.
//!
//! The first gap may itself outlast the timeout. So a gap counts before it has ended, if the transport
//! sees meanwhile that bytes are crossing the link, slowly.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::node_set::NodeSet;
use crate::timing::{GAP_MEMORY_HEARTBEATS, MOST_SLACK_TIMEOUTS, USUAL_GAP_HEARTBEATS};
use crate::{Config, NodeId};

/// The longest gap of any follower is several times that of the median one.
const SLACK_PER_GAP: u32 = 6;

struct Follower {
    heard_at: Duration,
    /// The longest gap between its answers, fading with age.
    longest_gap: Duration,
}

/// What a leader has heard from its followers.
#[derive(Default)]
pub(super) struct Congestion {
    followers: BTreeMap<NodeId, Follower>,
    slack: Duration,
}

impl Congestion {
    /// A new leader begins with the slack of the last, which fades unless it is borne out.
    pub fn new(slack: Duration) -> Self {
        Self { slack, ..Self::default() }
    }

    pub fn slack(&self) -> Duration {
        self.slack
    }

    /// A gap in which the follower counted as gone was an outage, and says nothing of congestion.
    pub fn hear(&mut self, node: NodeId, was_reachable: bool, now: Duration) {
        let first = Follower { heard_at: now, longest_gap: Duration::ZERO };
        let follower = self.followers.entry(node).or_insert(first);
        let gap = now - std::mem::replace(&mut follower.heard_at, now);
        if was_reachable {
            follower.longest_gap = follower.longest_gap.max(gap);
        }
    }

    /// The link to `node` is alive and has a long queue, which accounts for the gap so far.
    pub fn note_queue(&mut self, node: NodeId, now: Duration) {
        if let Some(follower) = self.followers.get_mut(&node) {
            follower.longest_gap = follower.longest_gap.max(now - follower.heard_at);
        }
    }

    pub fn on_heartbeat(&mut self, reachable: &NodeSet, config: &Config) {
        let fade = |time: Duration| time - time / GAP_MEMORY_HEARTBEATS;
        self.followers.values_mut().for_each(|it| it.longest_gap = fade(it.longest_gap));
        let heard = self.followers.iter().filter(|&(&node, _)| reachable.contains(node));
        let mut gaps: Vec<_> = heard.map(|(_, follower)| follower.longest_gap).collect();
        gaps.sort();
        let median = gaps.get(gaps.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let excess = median.saturating_sub(USUAL_GAP_HEARTBEATS * config.heartbeat);
        let most = MOST_SLACK_TIMEOUTS * config.election_timeout;
        // Whole milliseconds, so that it fades to nothing.
        let faded = Duration::from_millis(fade(self.slack).as_millis() as u64);
        // The longest gaps are rare, so it must not fade between them while the shorter ones go on.
        let kept = if excess.is_zero() { faded } else { self.slack };
        self.slack = (SLACK_PER_GAP * excess).min(most).max(kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slack after a minute in which four followers answer every so many heartbeats.
    fn slack_after(congestion: &mut Congestion, began: u32, gaps: [u32; 4]) -> Duration {
        let (config, followers) = (Config::new(NodeId(4), 5), (0..4).map(NodeId).collect());
        for beat in began..began + 600 {
            let answering = (0..).zip(gaps).filter(|(_, gap)| beat % gap == 0);
            answering
                .for_each(|(node, _)| congestion.hear(NodeId(node), true, beat * config.heartbeat));
            congestion.on_heartbeat(&followers, &config);
        }
        congestion.slack()
    }

    #[test]
    fn only_what_most_followers_suffer_gives_slack_and_only_while_it_lasts() {
        let mut congestion = Congestion::default();
        assert_eq!(slack_after(&mut congestion, 0, [1, 2, 9, 9]), Duration::ZERO);
        assert!(slack_after(&mut congestion, 600, [1, 7, 9, 9]) > Duration::from_secs(2));
        assert_eq!(slack_after(&mut congestion, 1200, [1; 4]), Duration::ZERO);
    }

    #[test]
    fn the_slack_of_a_long_gap_is_kept_until_the_shorter_gaps_end_too() {
        let mut congestion = Congestion::default();
        let after_long_gaps = slack_after(&mut congestion, 0, [9; 4]);
        assert_eq!(slack_after(&mut congestion, 600, [3; 4]), after_long_gaps);
        assert_eq!(slack_after(&mut congestion, 1200, [2; 4]), Duration::ZERO);
    }
}
