//! Has a long save, or batches that are late, do without a minority of holders that are far slower than the
//! rest, as if they were down.
//!
//! A chunk leaves only a sixteenth of the nodes free to be slow, and a batch a quarter. Coding it for fewer makes
//! every fragment larger, so that is done only where it is quicker all the same, and the disks have room.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::blobs::context::Context;
use crate::node_set::NodeSet;
use crate::placement::{fragments_needed, holders_required};
use crate::{Cut, NodeId, Urgency};

/// An ordinary increment is over by then, and is left alone.
const LONG_SAVE: Duration = Duration::from_secs(8);
/// A slow holder takes longer than this to confirm a fragment, and so many times as long as a majority.
const SLOW_CONFIRMATION: Duration = Duration::from_millis(300);
const SLOW_FACTOR: u32 = 3;
/// The same for a batch. Those come in bursts, which hold up now one holder and now another.
const SLOW_WITH_A_BATCH: Duration = Duration::from_secs(2);
const SLOW_FACTOR_WITH_A_BATCH: u32 = 10;
/// For how long a holder must have been that slow without a break. A burst has passed by then.
const LONGEST_BURST: Duration = Duration::from_secs(5);
/// For how long after a disk was full no fragment is made larger. It outlasts the next try at the save.
const FULL_DISK_REMEMBERED: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct SlowHolders {
    /// The latest save, and when its first chunk was placed.
    save: Option<(Cut, Duration)>,
    lacks_room_until: Duration,
    /// The voters that were slow with batches at the last heartbeat, and since when.
    late_with_batches: BTreeMap<NodeId, Duration>,
}

impl SlowHolders {
    pub fn note_chunk(&mut self, cut: Cut, now: Duration) {
        self.save = self.save.filter(|it| it.0 == cut).or(Some((cut, now)));
    }

    pub fn note_full_disk(&mut self, now: Duration) {
        self.lacks_room_until = now + FULL_DISK_REMEMBERED;
    }

    pub fn has_met_full_disk(&self, now: Duration) -> bool {
        now < self.lacks_room_until
    }

    /// `times` has how long each reachable voter takes to confirm a fragment of a batch.
    pub fn note_batch_times(&mut self, times: &[(NodeId, Duration)], context: &Context) {
        let voters = context.state.membership().voter_count();
        let limit =
            slowest_worth_awaiting(voters, times.iter().map(|it| it.1).collect(), Urgency::Urgent)
                .filter(|_| !self.has_met_full_disk(context.now));
        let late = times.iter().filter(|it| limit.is_some_and(|limit| it.1 > limit));
        let since = |node| self.late_with_batches.get(&node).copied().unwrap_or(context.now);
        self.late_with_batches = late.map(|it| (it.0, since(it.0))).collect();
    }

    pub fn is_late_with_batches(&self, node: NodeId, now: Duration) -> bool {
        self.late_with_batches.get(&node).is_some_and(|&since| now >= since + LONGEST_BURST)
    }

    /// Those of the `usable` nodes that the next chunk should be coded for, unless that is all of them.
    pub fn quick_majority(
        &self,
        usable: &NodeSet,
        confirms_in: impl Fn(NodeId) -> Duration,
        context: &Context,
    ) -> Option<NodeSet> {
        if context.now < (self.save?.1 + LONG_SAVE).max(self.lacks_room_until) {
            return None;
        }
        let membership = context.state.membership();
        let voters =
            || membership.nodes().filter(|&it| membership.is_voter(it) && usable.contains(it));
        let limit = slowest_worth_awaiting(
            membership.voter_count(),
            voters().map(&confirms_in).collect(),
            Urgency::Bulk,
        )?;
        Some(voters().filter(|&it| confirms_in(it) <= limit).collect())
            .filter(|it| membership.is_quorum(it))
    }
}

/// The longest confirmation that is worth waiting for, if the usable ones of so many `nodes` take these
/// `times`, and to do without the slower ones would more than repay the larger fragments.
fn slowest_worth_awaiting(
    nodes: u32,
    mut times: Vec<Duration>,
    urgency: Urgency,
) -> Option<Duration> {
    times.sort_unstable();
    let (factor, least) = match urgency {
        Urgency::Bulk => (SLOW_FACTOR, SLOW_CONFIRMATION),
        Urgency::Urgent => (SLOW_FACTOR_WITH_A_BATCH, SLOW_WITH_A_BATCH),
    };
    let limit = (*times.get(nodes as usize / 2)? * factor).max(least);
    let cost_among = |holders: usize| {
        let needed = fragments_needed(nodes, holders as u32, urgency)?;
        Some(*times.get(holders_required(nodes, needed) as usize - 1)? / needed)
    };
    let quick = times.partition_point(|&it| it <= limit);
    (3 * cost_among(quick)? < 2 * cost_among(times.len())?).then_some(limit)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn does_without(slow: usize, nodes: usize, slow_millis: u64) -> bool {
        let millis = (0..nodes).map(|node| if node < slow { slow_millis } else { 100 });
        slowest_worth_awaiting(
            nodes as u32,
            millis.map(Duration::from_millis).collect(),
            Urgency::Bulk,
        )
        .is_some()
    }

    #[test]
    fn only_a_minority_that_costs_more_than_larger_fragments_is_left_out() {
        assert!(does_without(2, 5, 1400) && does_without(20, 128, 1400));
        assert!(
            !does_without(1, 5, 1400) && !does_without(8, 128, 1400),
            "no chunk waits for them"
        );
        assert!(!does_without(3, 5, 1400), "they are a majority");
        assert!(!does_without(63, 128, 1400), "each fragment would be 57 times as large");
        assert!(!does_without(2, 5, 250));
    }
}
