//! What the stage after solving is told of an epoch, against the oracle's rings before it and after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use tidewater_dataflow::{Epoch, Scope, TestCluster, WorkerId};
use tidewater_rings::{self as rings, LINKS, Limits, Present, Reading, Ring, Settled, Stage};
use tidewater_workload::Change;
use tidewater_workload::oracle::{Graph, Rings};

/// By epoch and worker, each part with its members.
type Seen = Arc<Mutex<BTreeMap<(Epoch, WorkerId), Vec<(Settled, Vec<u64>)>>>>;

/// With nowhere to record parts, it never runs.
struct Recorder(Option<Seen>);

impl Stage for Recorder {
    type Row = ();
    type Message = WorkerId;
    type Note = WorkerId;

    fn begin_epoch(&mut self, _: Epoch) -> bool {
        self.0.is_some()
    }

    fn start(&mut self, _: Vec<()>, graph: &mut Present, _: &mut Vec<WorkerId>) {
        let mut parts = Vec::new();
        for part in graph.take_settled(None) {
            let members = graph.members(part.id);
            assert!(members.iter().all(|&it| graph.part_of(it) == Ok(part.id)));
            parts.push((part, members));
        }
        self.0.as_ref().unwrap().lock().unwrap().insert((graph.epoch(), graph.worker()), parts);
    }

    fn begin(&mut self, _: u32, _: &mut Present, _: &mut Vec<WorkerId>) {}

    fn work(&mut self, _: &mut Present, _: &mut Vec<WorkerId>) -> Option<usize> {
        None
    }

    fn reads(_: &WorkerId) -> Option<Reading> {
        None
    }

    fn handle(&mut self, _: WorkerId, _: &mut Present, _: &mut Vec<WorkerId>) {}

    fn needs_next_round(&self) -> bool {
        false
    }
}

/// `count` changes that keep a sparse graph of so many accounts merging and splitting.
pub fn churn(graph: &Graph, accounts: u64, count: usize, random: &mut Rng) -> Vec<Change> {
    let mut links = Vec::from_iter(graph.links());
    links.sort_unstable();
    let change = |_| match random.choice(&links) {
        Some(&(from, to)) if random.u64(..2 * accounts) < links.len() as u64 => {
            Change { from, to, delta: -1 }
        }
        _ => {
            let (from, to) = (random.u64(..accounts), random.u64(..accounts) >> random.u32(..3));
            Change { from, to, delta: if random.u8(..20) == 0 { -1 } else { 1 } }
        }
    };
    (0..count).map(change).collect()
}

pub fn rows(changes: &[Change]) -> Vec<rings::Change> {
    changes.iter().map(|it| rings::Change { from: it.from, to: it.to, delta: it.delta }).collect()
}

/// The ring of each account below `accounts`.
pub fn by_account(rings: &Rings, accounts: u64) -> Vec<Ring> {
    let mut sizes = vec![0; accounts as usize];
    (0..accounts).for_each(|it| sizes[rings.ring(it) as usize] += 1);
    (0..accounts).map(|it| rings.ring(it)).map(|id| Ring { id, size: sizes[id as usize] }).collect()
}

#[test]
fn each_account_whose_ring_has_changed_is_in_one_part_that_tells_its_old_ring_and_its_new() {
    for seed in 0..150 {
        println!("seed {seed}");
        let (mut random, mut graph, seen) =
            (Rng::with_seed(seed), Graph::default(), Seen::default());
        let (limits, accounts, shared) =
            (Limits::tiny(&mut random), random.u64(8..150), seen.clone());
        let job = move |scope: &Scope| {
            let stages = |_: &_| ((Recorder(None), None), (Recorder(Some(shared.clone())), None));
            rings::dataflow_with_stages(scope, limits, scope.input(LINKS), stages);
        };
        let mut run = TestCluster::new(job, random.u32(1..4), random.u32(1..10), seed).unwrap();
        let mut old = by_account(&graph.rings(), accounts);
        for _ in 0..16 {
            let count = random.usize(..=accounts as usize) >> random.u32(..4);
            let changes = churn(&graph, accounts, count, &mut random);
            graph.apply(changes.iter().copied());
            run.feed(LINKS, &rows(&changes));
            let done = match random.u8(..6) {
                0 => run.finish_epoch_and_restart(),
                _ => run.finish_epoch(),
            };
            let (new, seen) = (by_account(&graph.rings(), accounts), seen.lock().unwrap());
            let parts = run.workers().flat_map(|worker| &seen[&(done.epoch, worker)]);
            check(parts, [&old, &new], limits.giant.into());
            old = new;
        }
    }
}

fn check<'a>(
    parts: impl Iterator<Item = &'a (Settled, Vec<u64>)>,
    [old, new]: [&[Ring]; 2],
    giant: u64,
) {
    let (mut listed, mut stays, mut heirs) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    for (part, members) in parts {
        let least = *members.iter().min().unwrap();
        assert_eq!(part.accounts, members.len() as u64, "{part:?}");
        assert!(part.least == least || part.least < least && part.ring.size >= giant, "{part:?}");
        for &account in members {
            let was = part.old.unwrap_or(Ring { id: account, size: 1 });
            assert_eq!((was, part.ring), (old[account as usize], new[account as usize]));
            assert!(listed.insert(account), "{account} is in two parts");
        }
        if let Some(old) = part.old {
            assert_eq!(*stays.entry((old.id, part.ring.id)).or_insert(part.stays), part.stays);
            assert!(!part.stays || *heirs.entry(old.id).or_insert(part.ring) == part.ring);
        }
    }
    let mut changed = (0..old.len()).filter(|&it| old[it] != new[it]);
    assert_eq!(changed.find(|&it| !listed.contains(&(it as u64))), None);
}
