//! The replies that a relay holds for one origin, and when it sends them on.
//!
//! An origin can do nothing with fewer replies than its quorum, and has little use for more. So a relay
//! sends a packet when its group has given its share of that quorum, another a little later in case
//! other groups are slow, and a last one for the rest. That is three packets, however large the group.
//!
//! On a sparse grid the origin has so many relays that their packets are what it waits for. So while nearly
//! all nodes are up, a relay there is *thrifty*: it sends only the second packet, and the rest of the replies
//! ride on its next.

use std::mem;
use std::time::Duration;

use crate::NodeId;
use crate::message::{Envelope, Subject};
use crate::timing::{RELAY_AWAITS, RELAY_GATHER, SPARSE_RELAY_GATHER, THRIFTY_RELAY_GATHER};

/// How soon a relay sends replies on.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Pace {
    #[default]
    Quick,
    Sparse,
    Thrifty,
}

#[derive(Default)]
pub(super) struct Gathering {
    /// Oldest first. An origin often spreads again before the last replies are in.
    questions: Vec<Question>,
    replies: Vec<(NodeId, Envelope)>,
    due: Option<Duration>,
    pace: Pace,
}

/// Envelopes on one subject that a relay has passed on together.
struct Question {
    subject: Subject,
    /// The numbers of awaited nodes at which it sends what it has.
    sends_at: Vec<usize>,
    awaited: Vec<NodeId>,
    expires_at: Duration,
}

impl Gathering {
    pub fn expect(&mut self, subject: Subject, awaited: Vec<NodeId>, pace: Pace, now: Duration) {
        // Nothing tells one heartbeat's replies from the last one's.
        self.questions.retain(|it| it.subject != subject);
        let twelfths: &[usize] = match (subject, pace == Pace::Thrifty) {
            (Subject::Entry(_) | Subject::Probe(_), false) => &[6, 8, 12],
            (Subject::Entry(_) | Subject::Probe(_), true) => &[8],
            (Subject::Blob(_), false) => &[9, 10, 12],
            (Subject::Blob(_), true) => &[11],
            (Subject::Heartbeat, _) => &[12],
        };
        self.pace = pace;
        let left = |share| awaited.len().saturating_sub(awaited.len() * share / 12 + 1);
        let sends_at = twelfths.iter().map(left).collect();
        self.questions.push(Question {
            subject,
            sends_at,
            awaited,
            expires_at: now + RELAY_AWAITS,
        });
    }

    pub fn add(&mut self, from: NodeId, reply: Envelope, now: Duration) {
        let patience = match self.pace {
            Pace::Quick => RELAY_GATHER,
            Pace::Sparse => SPARSE_RELAY_GATHER,
            Pace::Thrifty => THRIFTY_RELAY_GATHER,
        };
        let due = self.due.get_or_insert(now + patience);
        let subject = reply.subject();
        if let Some(question) = self.questions.iter_mut().find(|it| Some(it.subject) == subject) {
            question.awaited.retain(|&node| node != from);
            *due = if question.sends_at.contains(&question.awaited.len()) { now } else { *due };
        }
        self.replies.push((from, reply));
    }

    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    pub fn take_if_due(&mut self, now: Duration) -> Option<Vec<(NodeId, Envelope)>> {
        self.questions.retain(|it| now < it.expires_at && !it.awaited.is_empty());
        self.due.take_if(|due| *due <= now).map(|_| mem::take(&mut self.replies))
    }

    pub fn is_over(&self) -> bool {
        self.due.is_none() && self.questions.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Kind, RaftMessage};

    fn expecting(subjects: &[Subject]) -> Gathering {
        let mut gathering = Gathering::default();
        for &subject in subjects {
            gathering.expect(subject, (1..=32).map(NodeId).collect(), Pace::Quick, Duration::ZERO);
        }
        gathering
    }

    /// Has so many nodes reply in turn, and returns those that make the relay send a packet.
    fn packets(gathering: &mut Gathering, kind: Kind, nodes: u32) -> Vec<u32> {
        let reply = Envelope::Raft(RaftMessage { term: 1, kind });
        Vec::from_iter((1..=nodes).filter(|&node| {
            gathering.add(NodeId(node), reply.clone(), Duration::ZERO);
            gathering.take_if_due(Duration::ZERO).is_some()
        }))
    }

    #[test]
    fn an_entry_is_answered_with_three_packets_and_a_heartbeat_that_overtakes_it_with_one() {
        let mut gathering = expecting(&[Subject::Entry(7), Subject::Entry(8), Subject::Heartbeat]);
        assert_eq!(packets(&mut gathering, Kind::HeartbeatReply(None), 32), [32]);
        for index in [7, 8] {
            assert_eq!(packets(&mut gathering, Kind::Appended { index }, 32), [17, 22, 32]);
        }
        assert!(gathering.is_over());
    }

    #[test]
    fn a_thrifty_relay_sends_one_packet_for_each_entry() {
        let mut gathering = Gathering::default();
        for index in [7, 8] {
            let nodes = (1..=32).map(NodeId).collect();
            gathering.expect(Subject::Entry(index), nodes, Pace::Thrifty, Duration::ZERO);
            assert_eq!(packets(&mut gathering, Kind::Appended { index }, 32), [22]);
        }
        assert_eq!(gathering.take_if_due(THRIFTY_RELAY_GATHER).map(|it| it.len()), Some(10));
    }

    #[test]
    fn a_reply_that_was_lost_is_not_awaited_for_ever() {
        let mut gathering = expecting(&[Subject::Entry(7)]);
        assert_eq!(packets(&mut gathering, Kind::Appended { index: 7 }, 31), [17, 22]);
        assert_eq!(gathering.take_if_due(RELAY_GATHER).map(|it| it.len()), Some(9));
        assert!(gathering.take_if_due(RELAY_AWAITS).is_none() && gathering.is_over());
    }
}
