//! The leader's measure of how much less time each node has for the job than the median node.
//!
//! A node's *burden* is in percent of its processor time. The share that other tenants steal is measured.
//! Leading, taking input and being late with saves each count as a fixed share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord, NodeId, State, Topology};
use tidewater_progress::{Epoch, Generation, WorkerId};

use super::race::Race;
use crate::announce::Announcer;
use crate::checkpoint::cost::restore_time;
use crate::context::Context;
use crate::placement::{Threshold, placement};
use crate::protocol::Signals;
use crate::timing::{
    BURDEN_OF_SPARE_REMEMBERED, BURDEN_REMEMBERED, FIRST_SWAP_AFTER, LATE_WITH_SAVE, SWAP_AFTER,
    SWAP_ALONE_AFTER, SWAP_OF_LOSER_AFTER,
};

const LEADING: f64 = 70.0;
/// On a sparse grid, all that the leader says and hears passes through its row or its column.
const NEXT_TO_THE_LEADER: f64 = 10.0;
const TAKING_INPUT: f64 = 25.0;
const LATE_WITH_SAVES: f64 = 70.0;
/// If more than one node in so many takes input, each takes too little of it to count.
const TAKERS_ONE_IN: u32 = 6;
/// The burden that a swap must take off a replica. One that is losing the race need gain only half of that,
/// and one that runs alone must gain twice that.
const LEAST_GAIN: u32 = 30;
/// A replica that is first with under one epoch in so many is not missed while it starts again.
const SELDOM_FIRST_ONE_IN: usize = 4;
/// Any other is interrupted only for members that have lost half of their time.
const CRIPPLING_BURDEN: u32 = 50;
/// A replica that cannot roll back restores between the others' epochs, and must then catch up. That keeps it out of
/// the race for about ten times as long as a restore at full speed would take. So such swaps are so many restores
/// apart, and a member counts only if it has so much burden for each second of one.
const RESTORES_BETWEEN_SWAPS: u32 = 24;
const BURDEN_A_SECOND_OF_RESTORE: f64 = 5.0;

#[derive(Default)]
pub(super) struct Burdens {
    /// Each node's burden apart from leading, as a moving average. It is never less than what is being stolen.
    averages: BTreeMap<NodeId, f64>,
    typical: Signals,
    /// When this leader first saw input, and when it last measured.
    measured: Option<(Duration, Duration)>,
    /// When it first saw each running generation.
    seen_at: BTreeMap<Generation, Duration>,
    save: Option<Save>,
    /// The members that were late with the latest save, and with the one before. Once may be chance.
    late: [BTreeSet<NodeId>; 2],
}

struct Save {
    cut: Cut,
    began_at: Duration,
    /// From when a member is late, once half of the workers are saved.
    late_from: Option<Duration>,
    is_judged: bool,
}

impl Burdens {
    /// `signals` are those of the nodes that are there.
    pub fn tick(&mut self, cx: &Context, signals: &[(NodeId, Signals)]) {
        self.seen_at.retain(|&generation, _| cx.generation(generation).is_some());
        cx.generations().for_each(|it| _ = self.seen_at.entry(it.generation).or_insert(cx.now));
        if !Topology::of(cx.voters()).has_spares() {
            return self.averages.clear();
        }
        // An idle machine shows nothing.
        let mut takers = recent_takers(cx.state());
        self.measured = self.measured.or((!takers.is_empty()).then_some((cx.now, cx.now)));
        let Some((since, last_at)) = self.measured else { return };
        self.measured = Some((since, cx.now));
        if takers.len() as u32 > cx.voters() / TAKERS_ONE_IN {
            takers.clear();
        }
        self.follow_save(cx);
        self.typical = Signals::median(&Vec::from_iter(signals.iter().map(|it| it.1)));
        let members =
            BTreeSet::from_iter(cx.generations().flat_map(|it| &it.members).map(|it| it.node));
        for (node, signals) in signals {
            let stolen = f64::from(self.stolen(*signals));
            let burden = stolen
                + TAKING_INPUT * f64::from(takers.contains(node))
                + LATE_WITH_SAVES * f64::from(self.late.iter().all(|it| it.contains(node)));
            let average = self.averages.entry(*node).or_default();
            let window = match burden < *average && !members.contains(node) {
                true => BURDEN_OF_SPARE_REMEMBERED,
                false => (cx.now - since + cx.timings.tick).min(BURDEN_REMEMBERED),
            };
            *average += (burden - *average) * (cx.now - last_at).div_duration_f64(window).min(1.0);
            *average = average.max(stolen);
        }
    }

    /// A save ends with its slowest member, and the next is the larger for it. A member is late if it
    /// takes twice as long as the median.
    fn follow_save(&mut self, cx: &Context) {
        let cut = cx.state().checkpoints().closed_cut();
        if self.save.take_if(|save| Some(save.cut) != cut).is_some_and(|it| !it.is_judged) {
            self.late = Default::default();
        }
        let saver = cut.and_then(|cut| cx.generation(cut.generation));
        let pending = cx.state().pending_checkpoint().filter(|it| it.bytes() > 0);
        let Some((saver, pending)) = saver.zip(pending) else { return };
        let new = Save { cut: pending.cut(), began_at: cx.now, late_from: None, is_judged: false };
        let (save, workers) = (self.save.get_or_insert(new), cx.config.workers);
        let unsaved = || (0..workers).filter(|&worker| !pending.has_all_of(WorkerId(worker)));
        if save.late_from.is_none() && 2 * unsaved().count() <= workers as usize {
            save.late_from = Some(cx.now + (cx.now - save.began_at).max(LATE_WITH_SAVE));
        }
        if !save.is_judged && save.late_from.is_some_and(|from| cx.now >= from) {
            let ranks = placement(saver, workers);
            self.late.swap(0, 1);
            self.late[0] =
                unsaved().map(|it| saver.members[ranks[it as usize].index()].node).collect();
            save.is_judged = true;
        }
    }

    /// How much more is stolen from a node with these signals than from the median node.
    pub fn stolen(&self, signals: Signals) -> u32 {
        signals.stolen_percent.saturating_sub(self.typical.stolen_percent) as u32
    }

    pub fn of(&self, cx: &Context, node: NodeId) -> u32 {
        let average = self.averages.get(&node).copied().unwrap_or(0.0);
        let grid = cx.ledger.grid();
        let office = if node == cx.node() {
            LEADING
        } else if grid.is_sparse() && grid.corners(cx.node(), node).next().is_none() {
            NEXT_TO_THE_LEADER
        } else {
            0.0
        };
        (average + office) as u32
    }

    /// What a swap of members for spares must gain a generation to be worth making now. Members fetch so many
    /// `bytes_per_second`.
    pub fn threshold(
        &self,
        cx: &Context,
        (announcer, race): (&Announcer, &Race),
        record: &GenerationRecord,
        bytes_per_second: Option<u64>,
    ) -> Threshold {
        let threshold = self.threshold_of_quick_swap(cx, (announcer, race), record);
        if record.members.is_empty() || cx.state().checkpoints().is_owner(record.generation) {
            return threshold;
        }
        let is_behind = |it| announcer.unfinished_in(it).next() < cx.state().open_epoch();
        let in_the_way =
            cx.generations().filter(|it| it.generation == record.generation || is_behind(it));
        let started_at = in_the_way.map(|it| *self.seen_at.get(&it.generation).unwrap_or(&cx.now));
        let age = cx.now - started_at.max().unwrap_or(cx.now);
        with_restore(threshold, restore_time(cx, record, bytes_per_second), age)
    }

    fn threshold_of_quick_swap(
        &self,
        cx: &Context,
        (announcer, race): (&Announcer, &Race),
        record: &GenerationRecord,
    ) -> Threshold {
        let (state, generation) = (cx.state(), record.generation);
        let seen_at = self.seen_at.get(&generation).copied().unwrap_or(cx.now);
        let measured_since = self.measured.map_or(cx.now, |(since, _)| since);
        if race.is_losing(generation) && cx.now >= seen_at + SWAP_OF_LOSER_AFTER {
            let is_pressing = Topology::of(cx.voters()).has_spares();
            return Threshold { least_gain: LEAST_GAIN / 2, least_burden: 0, is_pressing };
        }
        let is_first = state.checkpoint().is_none() && seen_at <= measured_since;
        let (wait, least_gain) = if is_first {
            (FIRST_SWAP_AFTER, LEAST_GAIN)
        } else if cx.generations().count() == 1 {
            (SWAP_ALONE_AFTER, 2 * LEAST_GAIN)
        } else {
            (SWAP_AFTER, LEAST_GAIN)
        };
        // A replay would only add to the backlog of the replica that serves.
        let keeps_up = state.unannounced().next() >= state.open_epoch();
        if !keeps_up || cx.now < seen_at.max(measured_since) + wait {
            return Threshold::NEVER;
        }
        let all: usize = cx.generations().map(|it| announcer.recent_wins(it.generation)).sum();
        let is_free = is_first || SELDOM_FIRST_ONE_IN * announcer.recent_wins(generation) < all;
        let least_burden = if is_free { 0 } else { CRIPPLING_BURDEN };
        // A load may be over before many replicas have made their first swaps in turn.
        Threshold {
            least_gain,
            least_burden,
            is_pressing: is_first && state.open_epoch() == Epoch(0) && cx.config.replicas > 2,
        }
    }
}

/// The `threshold` of a generation whose successor must `restore` for so long. The `age` is its own, or that of a
/// younger one that has yet to catch up.
fn with_restore(threshold: Threshold, restore: Duration, age: Duration) -> Threshold {
    if age < (RESTORES_BETWEEN_SWAPS * restore).min(SWAP_ALONE_AFTER) {
        return Threshold::NEVER;
    }
    let burden = (BURDEN_A_SECOND_OF_RESTORE * restore.as_secs_f64()) as u32;
    Threshold {
        least_burden: threshold.least_burden.max(burden.min(CRIPPLING_BURDEN)),
        ..threshold
    }
}

/// The nodes that took the batches of the open epoch, and of the one before.
pub(crate) fn recent_takers(state: &State) -> BTreeSet<NodeId> {
    let open = state.open_epoch().0;
    let epochs = (open.saturating_sub(1)..=open).filter_map(|epoch| state.epoch(Epoch(epoch)));
    epochs.flat_map(|record| &record.batches).map(|batch| batch.blob.node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longer_its_restore_the_later_a_replica_swaps_and_for_the_worse_members_only() {
        let losing = Threshold { least_gain: 15, least_burden: 0, is_pressing: true };
        let least_burden = |(restore_ms, age_s)| {
            let (restore, age) = (Duration::from_millis(restore_ms), Duration::from_secs(age_s));
            let threshold = with_restore(losing, restore, age);
            (threshold.least_gain == 15).then_some(threshold.least_burden)
        };
        let cases = [(100, 10), (6000, 60), (6000, 144), (600_000, 300)];
        assert_eq!(cases.map(least_burden), [Some(0), None, Some(30), Some(CRIPPLING_BURDEN)]);
    }
}
