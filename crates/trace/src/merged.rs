//! All nodes' traces of one epoch, on one clock, with both ends of each message matched.

use std::collections::{BTreeMap, HashMap};

use crate::clocks::{self, Quickest};
use crate::event::{Event, Kind};
use crate::trace::Trace;

/// A message's sender, receiver, lane and serial.
type MessageId = [u64; 4];

/// What a cluster did around one epoch.
pub struct Merged<'a> {
    /// The epoch.
    pub epoch: u64,
    /// Each node's events, oldest first. A received message has the label and the size of the sent one.
    pub events: BTreeMap<u64, Vec<Event<'a>>>,
    /// For each node that has workers, the root of its replica.
    pub roots: BTreeMap<u64, u64>,
    /// Where each message is among its sender's events.
    sent: HashMap<MessageId, usize>,
}

impl<'a> Merged<'a> {
    /// Merges those of `traces` that are of `epoch`.
    pub fn new(epoch: u64, traces: &'a [Trace]) -> Self {
        let traces = || traces.iter().filter(|it| it.epoch == epoch);
        let mut merged = Merged {
            epoch,
            events: traces().map(|it| (it.node, it.events())).collect(),
            roots: traces().filter_map(|it| Some((it.node, *it.members.first()?))).collect(),
            sent: HashMap::new(),
        };
        for (node, offset) in clocks::offsets(&merged.match_messages()) {
            let events = merged.events.entry(node).or_default();
            events.iter_mut().for_each(|it| it.at = it.at.saturating_sub_signed(offset));
        }
        merged
    }

    fn match_messages(&mut self) -> Quickest {
        let (mut quickest, mut messages) = (Quickest::new(), HashMap::new());
        for (&node, events) in &self.events {
            for (place, it) in events.iter().enumerate().filter(|it| it.1.kind == Kind::Sent) {
                self.sent.insert([node, it.peer, it.lane, it.serial], place);
                messages.insert([node, it.peer, it.lane, it.serial], *it);
            }
        }
        for (&node, events) in &mut self.events {
            for it in events.iter_mut().filter(|it| it.kind == Kind::Received) {
                let Some(sent) = messages.get(&[it.peer, node, it.lane, it.serial]) else {
                    continue;
                };
                (it.label, it.index, it.bytes) = (sent.label, sent.index, sent.bytes);
                let least = quickest.entry((it.peer, node)).or_insert(i64::MAX);
                *least = (it.at.wrapping_sub(sent.at) as i64).min(*least);
            }
        }
        quickest
    }

    /// The sending of a message that `node` has received, if the sender's trace has it.
    pub fn sending_of(&self, node: u64, received: &Event) -> Option<&Event<'a>> {
        let place = self.sent.get(&[received.peer, node, received.lane, received.serial])?;
        Some(&self.events[&received.peer][*place]).filter(|_| received.kind == Kind::Received)
    }

    /// Every event, with its node.
    pub fn all(&self) -> impl Iterator<Item = (u64, &Event<'a>)> {
        self.events.iter().flat_map(|(&node, events)| events.iter().map(move |it| (node, it)))
    }

    /// A node's events that began by `time`, newest first.
    pub(crate) fn before(&self, node: u64, time: u64) -> impl Iterator<Item = &Event<'a>> {
        let events = &self.events[&node];
        events[..events.partition_point(|it| it.at <= time)].iter().rev()
    }

    /// Each node's first mark of this epoch with such a label, earliest first.
    pub(crate) fn marks(&self, label: &str) -> Vec<(u64, &Event<'a>)> {
        let is_wanted =
            |it: &&Event| (it.kind, it.label, it.epoch) == (Kind::Mark, label, self.epoch);
        let nodes = self.events.iter();
        let mut marks = Vec::from_iter(
            nodes.filter_map(|(&node, all)| Some((node, all.iter().find(is_wanted)?))),
        );
        marks.sort_by_key(|it| it.1.at);
        marks
    }
}
