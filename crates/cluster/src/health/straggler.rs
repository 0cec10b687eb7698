//! Decides whether a slow node is worth a new generation to be rid of. That is called *relieving* it.
//!
//! A member that [stands out](crate::protocol::Signals::symptom) from the other nodes is charged for
//! all the time in which its replica is [late](Announcer::is_late). **It is relieved once that
//! lateness exceeds what moving the workers would cost,** as in renting skis until the rent would have
//! bought them. So the lateness that is charged, and the move, come to about twice the cost of moving.
//!
//! A move costs clients nothing while another replica keeps up. So there it is enough that the member's
//! replica [is losing the race](super::race), if that replica can go on without it.
//!
//! A relief causes a restore, whose traffic makes other nodes look slow. Three guards keep that from
//! feeding on itself:
//!
//! - nobody is charged under *shared load*, which is a recovery or a surge of input, nor while a backlog
//!   is shrinking;
//! - the only one of several replicas that keeps up, or the furthest if none does, is never restarted;
//! - no relief follows another until that one has been seen to help, or its back-off is over.
//!
//! Lateness that is not charged has no bound. A node that is slow in a way that no signal shows is
//! never relieved, and nor is any node under a load that never lets up. `journal/straggler-rule.md`
//! has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{GenerationRecord, NodeId};
use tidewater_progress::Generation;

use super::race::{Race, is_ahead};
use super::{FailureDetector, FlapDamping};
use crate::announce::Announcer;
use crate::checkpoint::cost;
use crate::context::Context;
use crate::placement::can_lose_a_member;
use crate::protocol::Symptom;
use crate::timing::{RELIEF_PROOF, SIGNALS_REMEMBERED, lateness_forgotten};

/// The leader's score for each member that stands out.
pub(crate) struct Stragglers {
    scores: BTreeMap<NodeId, Score>,
    /// The fewest closed epochs that each generation has had left to complete, since it recovered.
    least_backlog: BTreeMap<Generation, u64>,
    /// Until when the last shared load may show in the signals.
    loaded_until: Duration,
    /// The last time that any replica was late or recovering, and that none had been for a while.
    troubled_at: Duration,
    well_at: Duration,
    ticked_at: Duration,
}

struct Score {
    symptom: Symptom,
    /// Since when the node has stood out without a break.
    since: Duration,
    /// For how long its replica has been late meanwhile, and when it last was.
    lateness: Duration,
    late_at: Duration,
}

/// A node that should be relieved.
pub(crate) struct Straggler {
    pub node: NodeId,
    /// Why, for people.
    pub evidence: String,
}

impl Stragglers {
    pub fn new(now: Duration) -> Stragglers {
        let (scores, least_backlog, loaded_until, well_at) = Default::default();
        Stragglers {
            scores,
            least_backlog,
            loaded_until,
            troubled_at: now,
            well_at,
            ticked_at: now,
        }
    }

    /// Brings the scores up to date.
    pub fn tick(&mut self, cx: &Context, announcer: &Announcer, detector: &FailureDetector) {
        // The time in which the leader itself was held up is nobody's.
        let elapsed = (cx.now - self.ticked_at).min(cx.config.heartbeat_interval);
        self.ticked_at = cx.now;
        if detector.is_any_recovering(cx)
            || announcer.has_surge(cx)
            || cx.state().unsaved_bulk_load().is_some()
            || detector.heartbeats().any(|(_, heartbeat)| heartbeat.is_flooded)
        {
            self.loaded_until = cx.now + SIGNALS_REMEMBERED;
        }
        if self.is_under_shared_load(cx.now) {
            self.scores.clear();
            self.least_backlog.clear();
            self.troubled_at = cx.now;
            return;
        }
        for record in cx.generations() {
            let backlog =
                cx.state().open_epoch().0.saturating_sub(announcer.unfinished_in(record).0);
            self.note_backlog(record.generation, backlog);
        }
        let mut before = std::mem::take(&mut self.scores);
        for record in cx.generations() {
            let is_late = announcer.is_late(cx, record);
            self.troubled_at = if is_late { cx.now } else { self.troubled_at };
            for node in record.members.iter().map(|member| member.node) {
                let Some(symptom) = detector.symptom(node) else { continue };
                let new =
                    Score { symptom, since: cx.now, lateness: Duration::ZERO, late_at: cx.now };
                let mut score = before.remove(&node).map_or(new, |old| Score { symptom, ..old });
                if is_late {
                    (score.lateness, score.late_at) = (score.lateness + elapsed, cx.now);
                } else if cx.now > score.late_at + lateness_forgotten(announcer.idle.period()) {
                    score.lateness = Duration::ZERO;
                }
                self.scores.insert(node, score);
            }
        }
        if cx.now >= self.troubled_at + RELIEF_PROOF {
            self.well_at = cx.now;
        }
    }

    /// Whether there may be long queues anywhere, so that they accuse nobody.
    pub fn is_under_shared_load(&self, now: Duration) -> bool {
        now < self.loaded_until
    }

    /// Starts every score afresh if a generation has just gained on the backlog that its recovery left.
    fn note_backlog(&mut self, generation: Generation, backlog: u64) {
        let least = self.least_backlog.entry(generation).or_insert(backlog);
        if backlog < *least {
            *least = backlog;
            self.scores.clear();
        }
    }

    /// The node to relieve now, if there is one.
    pub fn find(
        &self,
        cx: &Context,
        announcer: &Announcer,
        detector: &FailureDetector,
        damping: &FlapDamping,
        race: &Race,
    ) -> Option<Straggler> {
        if self.scores.is_empty() || !damping.allows_relief(self.well_at, cx.now) {
            return None;
        }
        let is_needed = |record: &GenerationRecord| {
            cx.generations().count() > 1
                && (announcer.keeps_up(cx, record) || is_ahead(cx, announcer, record))
                && !announcer.is_covered(cx, record.generation)
        };
        cx.generations().filter(|record| !is_needed(record)).find_map(|record| {
            let is_serving = !announcer.is_covered(cx, record.generation);
            let (lateness, node, score) = (record.members.iter())
                .filter_map(|member| Some((member.node, self.scores.get(&member.node)?)))
                .filter(|(_, score)| cx.now >= score.since + cx.config.failure_timeout)
                .map(|(node, score)| (score.total(is_serving), node, score))
                .max_by_key(|&(lateness, ..)| lateness)?;
            // A slow replica is a better standby than none.
            if race.is_losing(record.generation)
                && !is_serving
                && can_lose_a_member(record.members.len() as u32, cx.voters(), &cx.config)
            {
                let evidence = format!("{}, and its replica keeps being late", score.symptom);
                return Some(Straggler { node, evidence });
            }
            // A move that ends within the latency target makes nobody late.
            let cost = cost::recovery_time(cx, announcer, record, detector.bytes_per_second())
                .saturating_sub(cx.config.latency_target);
            (lateness > cost).then(|| Straggler {
                node,
                evidence: format!(
                    "{}, which has cost {} ms, while moving should cost {} ms",
                    score.symptom,
                    lateness.as_millis(),
                    cost.as_millis()
                ),
            })
        })
    }
}

impl Score {
    /// A slow network also delays every request that a serving replica answers, with or without epochs.
    fn total(&self, is_serving: bool) -> Duration {
        match self.symptom {
            Symptom::SlowNetwork(delay) if is_serving => self.lateness + delay,
            _ => self.lateness,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest age, in milliseconds, that a node's score reaches in twenty seconds. Its generation
    /// starts so many epochs `behind`, one more closes each second, and each takes `each_millis`.
    fn oldest_score(behind: u64, each_millis: u64) -> u128 {
        let mut stragglers = Stragglers::new(Duration::ZERO);
        let (mut backlog, mut worked, mut oldest) = (behind, 0, Duration::ZERO);
        for millis in 0..=20_000 {
            let now = Duration::from_millis(millis);
            stragglers.note_backlog(Generation(1), backlog);
            let symptom = Symptom::StolenTime(70);
            let new = Score { symptom, since: now, lateness: Duration::ZERO, late_at: now };
            oldest = oldest.max(now - stragglers.scores.entry(NodeId(0)).or_insert(new).since);
            backlog += u64::from(millis % 1000 == 999);
            worked += u64::from(backlog > 0);
            if worked == each_millis {
                (backlog, worked) = (backlog - 1, 0);
            }
        }
        oldest.as_millis()
    }

    #[test]
    fn a_recovery_is_slow_only_if_it_loses_ground() {
        assert!(oldest_score(40, 400) < 1000, "it gains in every period");
        assert_eq!(oldest_score(40, 1100), 20_000, "it loses ground");
        assert_eq!(oldest_score(0, 400), 20_000, "it is late, and has nothing to gain on");
    }
}
