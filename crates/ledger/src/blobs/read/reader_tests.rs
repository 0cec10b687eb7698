//! Whom a read asks.

use super::*;
use crate::blobs::context::Outputs;
use crate::state::Storing;
use crate::{Config, DiskId, DiskRequest, Failure, Incarnation};

/// The holders that have been sent anything.
#[derive(Default)]
struct Asked(Vec<NodeId>);

impl Outputs for Asked {
    fn send(&mut self, to: NodeId, _: FragmentMessage) {
        self.0.push(to);
    }
    fn spread(&mut self, _: Vec<(NodeId, FragmentMessage)>, _: &NodeSet) {}
    fn reply(&mut self, _: NodeId, _: FragmentMessage) {}
    fn give_notice(&mut self, _: Storing) {}
    fn disk(&mut self, _: DiskRequest) -> DiskId {
        unreachable!("a reader uses no disk")
    }
    fn run(&mut self, _: Task) {}
    fn answer(&mut self, _: Ticket, _: Result<Reply, Failure>) {}
}

#[test]
fn a_holder_whose_answer_was_lost_in_an_election_is_asked_before_all_the_dead_ones_are() {
    let (config, state, now) = (&Config::new(NodeId(0), 99), &State::new(99), Duration::ZERO);
    let blob = BlobId { node: NodeId(0), incarnation: Incarnation(1), serial: 0, expires: 0 };
    let coding = Coding { len: 1, needed: 1, nodes: 99, digest: 0 };
    let (mut reader, mut asked) = (Reader::default(), Asked::default());
    reader.read((blob, coding, Urgency::Bulk), None, now);
    // No answer comes. The leader is back for the second of three fetches, and hears only node 0.
    for (serial, up) in [(1, None), (2, Some(NodeId(0))), (3, Some(NodeId(0)))] {
        let (reachable, out) = (&up.into_iter().collect(), &mut asked);
        let (backoff, slack, incarnation) = Default::default();
        let context =
            &mut Context { config, now, backoff, slack, state, incarnation, reachable, out };
        reader.advance(&Peers::default(), context);
        let holder = *reader.reads[&blob].fetches.keys().next().unwrap();
        reader.lost(holder, FetchId { blob, serial }, context);
    }
    assert_eq!([asked.0[0], asked.0[3]], [NodeId(0); 2]);
}
