//! Times an epoch's last batch and its close, on a network where packets are dear. The ledger's
//! benchmark runs this at larger sizes.
//!
//! Sixteen producers each send ten batches a second, while every node saves checkpoint chunks. A
//! hop takes 1.2 ms, a packet takes 60 µs at each end, and a sync 0.5 to 2 ms. Payloads are tiny and
//! bandwidth is not modelled, so this counts hops and packets only.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::world::*;

const PRODUCERS: usize = 16;
const EPOCHS: u64 = 10;

/// About what a node manages with chunks of 4 MiB.
const CHUNKS_PER_SECOND: f64 = 4.0;

struct Run {
    world: World,
    serial: u64,
    cut: Option<Cut>,
}

impl Run {
    fn new(nodes: usize, is_saving: bool, relays: bool) -> Self {
        let mut world = World::with(nodes, 1, |config| {
            config.snapshot_every = 4096;
            config.relay_from = if relays { 16 } else { u32::MAX };
        });
        (world.hop, world.packet_cost) = (Duration::from_micros(1200), Duration::from_micros(60));
        let incarnation = world.ledger(0).incarnation().expect("the cluster has formed");
        let members = vec![Member { node: NodeId(0), incarnation }];
        let new = NewGeneration { replica: 0, replaces: None, members, plan: Bytes::new() };
        let cut = Cut { generation: Generation(1), epoch: Epoch(0) };
        world.call(0, |ledger, now| ledger.start_generation(new, now)).unwrap();
        world.call(0, |ledger, now| ledger.plan_checkpoint(cut.generation, now)).unwrap();
        world.close(0, 0).unwrap();
        Self { world, serial: 0, cut: is_saving.then_some(cut) }
    }

    fn node_of(&self, producer: usize) -> usize {
        producer * self.world.machines.len() / PRODUCERS
    }

    /// Lets a millisecond pass, in which some nodes save a chunk.
    fn idle(&mut self) {
        for node in 0..self.world.machines.len() {
            if let Some(cut) = self.cut.filter(|_| self.world.rng.gen_bool(CHUNKS_PER_SECOND / 1e3))
            {
                self.serial += 1;
                let (worker, index) = (WorkerId(0), self.serial as u32);
                let chunk = NewChunk {
                    worker,
                    index,
                    last: false,
                    segments: SegmentSet::ALL,
                    change_bytes: 0,
                    bytes: Bytes::new(),
                };
                self.world.ask(node, |ledger, now| ledger.save_chunks(cut, vec![chunk], now));
            }
        }
        self.world.run_for(millis(1));
    }

    fn send_batches(&mut self) -> Vec<(usize, Asked)> {
        let send = |producer| {
            self.serial += 1;
            let (node, batch) = (
                self.node_of(producer),
                NewBatch { producer: producer.to_string(), ..batch(self.serial, None) },
            );
            (producer, self.world.ask(node, |ledger, now| ledger.submit(batch, now)))
        };
        (0..PRODUCERS).map(send).collect()
    }

    fn vote(&mut self, epoch: Epoch, producer: usize) {
        let after = Some(After::new("links", &producer.to_string(), 10));
        let vote = after.map_or(Vote::Now, Vote::After);
        let part = Some(Part { index: producer as u32, of: PRODUCERS as u32, vote });
        self.world.ask(self.node_of(producer), |ledger, now| ledger.close(epoch, part, now));
    }

    /// The milliseconds from the last batches until every node knows of the close.
    fn epoch(&mut self, epoch: Epoch, votes_early: bool) -> u32 {
        for _ in 0..9 {
            self.send_batches();
            (0..100).for_each(|_| self.idle());
        }
        let (mut waiting, mut closed) = (self.send_batches(), 0);
        let is_open = |it: &Machine| it.ledger.as_ref().unwrap().state().open_epoch() == epoch;
        while self.world.machines.iter().any(is_open) {
            let may_vote = |(_, batch): &mut (usize, Asked)| votes_early || !self.world.owes(batch);
            for (producer, _) in waiting.extract_if(.., may_vote).collect::<Vec<_>>() {
                self.vote(epoch, producer);
            }
            self.idle();
            closed += 1;
            assert!(closed < 5000, "epoch {epoch} does not close");
        }
        (closed..100).for_each(|_| self.idle());
        closed
    }
}

/// The times from the last batches to the close, and what each second costs.
#[derive(Debug)]
pub struct Figures {
    pub median_millis: u32,
    pub worst_millis: u32,
    pub entries: u64,
    pub leaders_packets: u64,
}

pub fn measure(nodes: usize, is_saving: bool, relays: bool, votes_early: bool) -> Figures {
    let mut run = Run::new(nodes, is_saving, relays);
    let leader = run.world.leader_first()[0];
    let count =
        |it: &World| (it.ledger(leader).state().applied(), it.machines[leader].packets_sent);
    let before = count(&run.world);
    let mut times: Vec<_> = (1..=EPOCHS).map(|it| run.epoch(Epoch(it), votes_early)).collect();
    let after = count(&run.world);
    times.sort_unstable();
    Figures {
        median_millis: times[times.len() / 2],
        worst_millis: times[times.len() - 1],
        entries: (after.0 - before.0) / EPOCHS,
        leaders_packets: (after.1 - before.1) / EPOCHS,
    }
}

#[test]
fn a_vote_that_leaves_with_the_last_batch_closes_the_epoch_sooner() {
    for relays in [false, true] {
        let [late, early] = [false, true].map(|votes_early| measure(17, true, relays, votes_early));
        assert!(early.median_millis < late.median_millis, "{early:?} against {late:?}");
        assert!(early.worst_millis < 100 && early.entries > 0 && early.leaders_packets > 0);
    }
}
