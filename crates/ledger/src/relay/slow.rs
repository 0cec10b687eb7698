//! Finds the relays that answer this node much later than the others do.
//!
//! A slow relay delays its whole group's news of every close and announcement, even if the slow machine
//! has no workers. So it is passed over for a while. A wrong judgement costs only time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::NodeId;
use crate::message::Topic;
use crate::timing::{RELAY_SHUNNED_FOR, RELAY_TIMED_FOR, SLOW_RELAY_MARGIN};

/// A relay is judged by the mean of so many answers, so that one hiccup does not decide.
const ANSWERS_PER_VERDICT: u32 = 16;

#[derive(Default)]
struct Record {
    /// When each spread that it has yet to answer was sent.
    unanswered: VecDeque<Duration>,
    /// How many it has answered since the last verdict, and how long those took together.
    answers: (u32, Duration),
    /// Its mean at the last verdict, and when that was.
    verdict: Option<(Duration, Duration)>,
    is_slow: bool,
}

#[derive(Default)]
pub(crate) struct SlowRelays {
    records: BTreeMap<(Topic, NodeId), Record>,
    /// The spreads since the time was last given.
    undated: Vec<(Topic, NodeId)>,
    now: Duration,
}

impl SlowRelays {
    /// How long a relay took, if that was lately found to be slow. Any other relay is to be preferred.
    pub fn slowness(&self, topic: Topic, relay: NodeId) -> Option<Duration> {
        self.records
            .get(&(topic, relay))
            .filter(|it| it.is_slow)
            .and_then(|it| self.recent_mean(it))
    }

    fn recent_mean(&self, record: &Record) -> Option<Duration> {
        record.verdict.filter(|&(_, at)| self.now < at + RELAY_SHUNNED_FOR).map(|(mean, _)| mean)
    }

    pub fn asked(&mut self, topic: Topic, relay: NodeId) {
        self.undated.push((topic, relay));
    }

    /// To be called as the spreads leave.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
        for key in std::mem::take(&mut self.undated) {
            let unanswered = &mut self.records.entry(key).or_default().unanswered;
            unanswered.retain(|&sent_at| now < sent_at + RELAY_TIMED_FOR);
            unanswered.push_back(now);
        }
    }

    /// A relay has passed on a reply of its own.
    pub fn answered(&mut self, topic: Topic, relay: NodeId, now: Duration) {
        let record = self.records.entry((topic, relay)).or_default();
        let Some(sent_at) = record.unanswered.pop_front() else { return };
        record.answers = (record.answers.0 + 1, record.answers.1 + now.saturating_sub(sent_at));
        if record.answers.0 < ANSWERS_PER_VERDICT {
            return;
        }
        let mean = record.answers.1 / ANSWERS_PER_VERDICT;
        let others = self.records.iter().filter(|(key, _)| key.0 == topic && key.1 != relay);
        let mut means = Vec::from_iter(others.filter_map(|(_, it)| self.recent_mean(it)));
        means.sort_unstable();
        // Those that have been passed over count too, and on crowded hosts they soon are most.
        let quick = means.get(means.len() / 4);
        let is_slow = quick.is_some_and(|&quick| mean > quick * 3 / 2 + SLOW_RELAY_MARGIN);
        // Starting afresh also ends the error that a lost reply brings, of matching each to the spread before.
        let verdict = Some((mean, now));
        self.records.insert((topic, relay), Record { verdict, is_slow, ..Record::default() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_that_were_passed_over_do_not_excuse_the_next_slow_one() {
        let (mut relays, mut now) = (SlowRelays::default(), Duration::ZERO);
        let times = [10, 11, 12, 25, 26, 27, 28, 24, 15];
        let mut is_slow = |(relay, ms)| {
            for _ in 0..ANSWERS_PER_VERDICT {
                relays.asked(Topic::Fragment, relay);
                relays.set_time(now);
                now += Duration::from_millis(ms);
                relays.answered(Topic::Fragment, relay, now);
            }
            relays.slowness(Topic::Fragment, relay).is_some()
        };
        let slow = Vec::from_iter((0..).map(NodeId).zip(times).filter(|&it| is_slow(it)));
        assert_eq!(Vec::from_iter(slow.iter().map(|it| it.1)), [25, 26, 27, 28, 24]);
    }
}
