//! The time of day that a leader puts in its entries: the latest that a majority's clocks have reached.
//!
//! Followers give their clocks in their replies to heartbeats, so it costs no message and no round. Any
//! majority has a node outside a given minority, so no minority can advance it, even with the leader.
//!
//! A time can still be too early: the first majority to reply may include a slow clock, and after a pause
//! all readings are old. So where the readings differ, the leader has no time until the other nodes have had
//! a chance to reply. If the time falls behind the leader's own clock, it starts again with new readings.
//! A leader that has just started waits for them too, since one of them may know what time to expect.
//!
//! If that time has leapt ahead or fallen behind, the cluster keeps its *own time*: what a majority expects by
//! their monotonic clocks. No minority can advance that either.

use std::collections::BTreeMap;
use std::time::Duration;

use super::clock_watch::{ClockWatch, Reading};
use crate::message::ClockReport;
use crate::node_set::NodeSet;
use crate::time::{ClockDoubt, Timestamp};
use crate::timing::{
    CLOCK_RACES_WITHIN, CLOCK_RUNS_ON_FOR, CLOCKS_AGREE_WITHIN, CLOCKS_DOUBTED_BEYOND,
    HEARTBEATS_TO_HEAR_ALL_CLOCKS,
};
use crate::{Config, Membership, NodeId};

#[derive(Default)]
pub(super) struct Clocks {
    readings: BTreeMap<NodeId, Reading>,
    /// What those nodes expect, if they know.
    expectations: BTreeMap<NodeId, Reading>,
    /// By how much each of those clocks has lately been set back, if it has.
    set_back: BTreeMap<NodeId, Duration>,
    agreed: Option<Agreement>,
    /// When the other nodes will have had a chance to reply, once a majority has.
    all_heard_at: Option<Duration>,
    /// When the leader's own clock last ran ahead of recent readings.
    outrun_at: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Agreement {
    reading: Reading,
    /// The fewest milliseconds by which it has been behind the leader's own clock.
    least_lag: i64,
    usable_from: Duration,
    is_shared: bool,
    /// How much later it would be, had no clock been set back.
    set_back: Duration,
}

impl Clocks {
    pub fn hear(&mut self, node: NodeId, report: ClockReport, now: Duration) {
        self.readings.insert(node, Reading { time: report.time, taken: now });
        match report.expected {
            Some(time) => self.expectations.insert(node, Reading { time, taken: now }),
            None => self.expectations.remove(&node),
        };
        match report.set_back_from {
            Some(from) => self.set_back.insert(node, from.since(report.time)),
            None => self.set_back.remove(&node),
        };
    }

    /// Works the time out afresh, if it is due, from the latest readings and the leader's `own`.
    pub fn agree(
        &mut self,
        own: Reading,
        watch: &mut ClockWatch,
        membership: &Membership,
        config: &Config,
        now: Duration,
    ) {
        let lag = |time: Timestamp| own.at(now).0.saturating_sub(time.0);
        let has_fallen_behind = |it: &Agreement| {
            lag(it.reading.at(now)).saturating_sub(it.least_lag)
                > CLOCKS_AGREE_WITHIN.as_millis() as i64
        };
        let is_recent = |it: &Agreement| now < it.reading.taken + CLOCK_RUNS_ON_FOR / 4;
        if self.agreed.is_some_and(|it| is_recent(&it) && !has_fallen_behind(&it)) {
            return;
        }
        self.hear(config.node, watch.report(own, now), now);
        let earlier = self.agreed.take();
        let shown = self.readings.iter().map(|(&node, it)| (it.at(now), node));
        let Some(time) = reached_by_majority(shown.clone(), membership) else { return };
        let step_of = |node| self.set_back.get(&node).copied().unwrap_or_default();
        let steady = shown.map(|(time, node)| (time + step_of(node), node));
        let wait = HEARTBEATS_TO_HEAR_ALL_CLOCKS * config.heartbeat;
        let all_heard_at = *self.all_heard_at.get_or_insert(now + wait);
        let usable_from = earlier.map_or(all_heard_at, |it| it.usable_from);
        let is_disputed = self.readings.values().any(|it| it.at(now) > time + CLOCKS_AGREE_WITHIN);
        let agreement = Agreement {
            reading: Reading { time, taken: now },
            least_lag: earlier.map_or(i64::MAX, |it| it.least_lag).min(lag(time)),
            usable_from: if is_disputed || watch.needs_witness(time, now) {
                usable_from
            } else {
                now
            },
            is_shared: membership.is_quorum(&self.nodes_near(time, now)),
            set_back: reached_by_majority(steady, membership).unwrap_or(time).since(time),
        };
        match has_fallen_behind(&agreement) {
            true => self.start_again(
                earlier.is_some_and(|it| now < it.reading.taken + CLOCK_RUNS_ON_FOR),
                now,
            ),
            false => self.agreed = Some(agreement),
        }
    }

    /// If the leader's clock `has_outrun` recent readings, its machine may have been frozen. But a clock that
    /// keeps doing so is racing, and to wait for all nodes each time would be to wait for ever.
    fn start_again(&mut self, has_outrun: bool, now: Duration) {
        let is_racing = has_outrun
            && self.outrun_at.replace(now).is_some_and(|last| now < last + CLOCK_RACES_WITHIN);
        self.all_heard_at.take_if(|_| !is_racing);
        self.readings.clear();
    }

    fn nodes_near(&self, time: Timestamp, now: Duration) -> NodeSet {
        let near = self.readings.iter().filter(|(_, it)| is_near(it.at(now), time));
        near.map(|(&node, _)| node).collect()
    }

    /// Whether a majority's clocks show about that time. If not, some that have reached it are well beyond.
    pub fn is_shared(&self) -> bool {
        self.agreed.is_some_and(|it| it.is_shared)
    }

    /// Why no epoch may close by the agreed time.
    pub fn doubt(&self, watch: &ClockWatch, now: Duration) -> Option<ClockDoubt> {
        let (time, Agreement { is_shared, set_back, .. }) = (self.time(now)?, self.agreed?);
        let of_step =
            (set_back > CLOCKS_AGREE_WITHIN).then(|| ClockDoubt::SetBack(time + set_back));
        watch.doubt(time, is_shared, now).or(of_step)
    }

    /// The time to close epochs by in spite of this `doubt`, if a majority agrees on one.
    pub fn own_time(
        &self,
        doubt: ClockDoubt,
        watch: &ClockWatch,
        membership: &Membership,
        now: Duration,
    ) -> Option<Timestamp> {
        let (mut votes, mut abstaining) = (Vec::new(), NodeSet::default());
        for (&node, reading) in &self.readings {
            match (doubt, self.expectations.get(&node)) {
                // A step back is believed in the end, so that an operator can set the time back to it.
                (ClockDoubt::SetBack(_), _) | (ClockDoubt::Leapt(_), None) => {}
                (_, Some(expected)) => votes.push((expected.at(now), node)),
                // It has restarted. A wrong time then needs its clock and the voters' to be wrong, a majority.
                (_, None) if watch.is_surely_slow(reading.at(now)) => abstaining.insert(node),
                (_, None) => votes.push((reading.at(now), node)),
            }
        }
        let latest = votes.iter().map(|it| it.0).max()?;
        votes.extend(abstaining.iter().map(|node| (latest, node)));
        let time = reached_by_majority(votes.iter().copied(), membership)?;
        let agreeing = votes.iter().filter(|it| is_near(it.0, time)).map(|it| it.1).collect();
        // The nodes may have come to expect what slow clocks showed. To leap from that is to be set right.
        let is_set_right = watch.is_surely_slow(time) || watch.undoes_a_step(self.time(now)?, now);
        (membership.is_quorum(&agreeing) && !is_set_right).then_some(time)
    }

    /// There is none until a majority has been heard from, or while it may be too early.
    pub fn time(&self, now: Duration) -> Option<Timestamp> {
        self.agreed.filter(|it| it.reading.taken >= it.usable_from).map(|it| it.reading.at(now))
    }
}

fn is_near(one: Timestamp, other: Timestamp) -> bool {
    one.min(other) + CLOCKS_DOUBTED_BEYOND / 2 >= one.max(other)
}

/// The latest of these `times` that a majority has reached.
fn reached_by_majority(
    times: impl Iterator<Item = (Timestamp, NodeId)>,
    membership: &Membership,
) -> Option<Timestamp> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    let mut reached = NodeSet::default();
    times.into_iter().rev().find_map(|(time, node)| {
        reached.insert(node);
        membership.is_quorum(&reached).then_some(time)
    })
}
