//! Checkpoints that release 0.5 saved of random graphs, under limits so low that they have all that a block can
//! hold. `experiments/released-chains.patch` writes them, and `RINGS_CHAINS` may name a larger file.

use std::collections::BTreeMap;

use fastrand::Rng;
use futures_util::{FutureExt, TryStreamExt};
use tidewater_dataflow::{Epoch, SegmentSet, TestCluster, TestSnapshot, WorkerId};
use tidewater_rings::{self as rings, Change, LINKS, Limits};
use tidewater_workload::oracle::{Graph, Rings};

/// Each epoch's changes, the last one's digest, the number of workers, the secret and the chunks.
type Story = (Vec<Vec<Change>>, u64, u32, u64, Vec<(u32, Vec<u8>, SegmentSet)>);

type Sums = BTreeMap<(u64, u64), i64>;

fn stories() -> Vec<Story> {
    let pinned = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/algorithm/released-chains.bin");
    let path = std::env::var("RINGS_CHAINS").unwrap_or(pinned.into());
    borsh::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// The job as it has restored a story, and the right rings and sums of each epoch.
struct Sequel {
    run: TestCluster,
    graph: Graph,
    expected: Vec<(Rings, Sums)>,
}

impl Sequel {
    fn new((epochs, digest, workers, secret, chunks): Story, random: &mut Rng) -> Self {
        let limits = if random.u8(..4) == 0 { Limits::default() } else { Limits::tiny(random) };
        let job = move |scope: &_| rings::dataflow_within(scope, limits);
        let mut run = TestCluster::new(job, random.u32(1..=3), workers, random.u64(..)).unwrap();
        let chunks = chunks.into_iter().map(|it| (WorkerId(it.0), it.1, it.2)).collect();
        run.restore(secret, (Epoch(epochs.len() as u64 - 1), digest), chunks);
        let mut sequel = Self { run, graph: Graph::default(), expected: Vec::new() };
        epochs.iter().for_each(|it| sequel.expect(it));
        sequel
    }

    fn expect(&mut self, changes: &[Change]) {
        let mut sums = self.expected.last().map(|it| it.1.clone()).unwrap_or_default();
        for &Change { from, to, delta } in changes {
            self.graph.apply([tidewater_workload::Change { from, to, delta }]);
            *sums.entry((from.min(to), from.max(to))).or_default() += i64::from(delta);
        }
        sums.retain(|(from, to), sum| from != to && *sum != 0);
        self.expected.push((self.graph.rings(), sums));
    }

    /// Checks the digest, every ring, every sum and the feed.
    fn check(&self, epoch: usize) {
        let (job, (right, sums)) =
            (TestSnapshot(&self.run, Epoch(epoch as u64)), &self.expected[epoch]);
        assert_eq!(self.run.digest(job.1), right.digest());
        let right = BTreeMap::from_iter(right.iter());
        let rows = rings::all_rings(job).try_concat().now_or_never().unwrap().unwrap();
        assert_eq!(BTreeMap::from_iter(rows), right);
        let links = rings::all_links(job).try_concat().now_or_never().unwrap().unwrap();
        assert_eq!(&BTreeMap::from_iter(links.into_iter().map(|it| ((it.0, it.1), it.2))), sums);

        let parts: Vec<_> = rings::feed(job).try_collect().now_or_never().unwrap().unwrap();
        let before = epoch.checked_sub(1).into_iter().flat_map(|it| self.expected[it].0.iter());
        let mut folded = BTreeMap::from_iter(before);
        let renames = BTreeMap::from_iter(parts[0].renames.iter().copied());
        renames.keys().for_each(|&old| _ = folded.entry(old).or_insert(old));
        folded.values_mut().for_each(|ring| *ring = *renames.get(ring).unwrap_or(ring));
        folded.extend(parts.into_iter().flat_map(|it| it.moves));
        folded.retain(|account, ring| account != ring);
        assert_eq!(folded, right, "the feed of epoch {epoch}");
    }
}

#[test]
fn a_released_checkpoint_is_converted_whole_and_its_epoch_can_be_read_whenever_a_fault_comes() {
    for (seed, story) in (0..).zip(stories()) {
        println!("story {seed}");
        let (random, saved) = (&mut Rng::with_seed(seed), story.0.len() - 1);
        let mut sequel = Sequel::new(story, random);
        assert!(!sequel.run.is_ready_for_questions());
        (0..random.u8(..3)).for_each(|_| _ = sequel.run.fail());
        if random.bool() {
            sequel.run.cut_off();
            assert!(sequel.run.is_ready_for_questions());
            sequel.check(saved);
        }
        for _ in 0..4 {
            let sums = sequel.expected.last().unwrap().1.keys();
            let change = |&(from, to)| Change { from, to, delta: [-1, -1, 1][random.usize(..3)] };
            let mut changes = Vec::from_iter(sums.map(change));
            changes.retain(|_| random.u8(..3) == 0);
            sequel.run.feed(LINKS, &changes);
            sequel.expect(&changes);
            match random.u8(..4) {
                0 => _ = sequel.run.close(),
                1 => _ = sequel.run.finish_epoch_and_restart(),
                2 => _ = (sequel.run.close(), sequel.run.fail()),
                _ => _ = sequel.run.finish_epoch(),
            }
        }
        sequel.run.cut_off();
        (saved..saved + 5).for_each(|epoch| sequel.check(epoch));
        let earlier = saved.checked_sub(1).map(|it| TestSnapshot(&sequel.run, Epoch(it as u64)));
        assert!(earlier.is_none_or(|it| rings::ring_of(&it, 0).now_or_never().unwrap().is_err()));
    }
}

#[test]
fn a_conversion_that_changes_the_digest_fails() {
    // Without one worker's blocks, the others' rings are not what they say.
    let failure = |mut story: Story| {
        story.4.retain(|chunk| chunk.0 != 0);
        let convert = || Sequel::new(story, &mut Rng::with_seed(0)).run.finish_epoch();
        std::panic::catch_unwind(convert).err()?.downcast::<String>().ok()
    };
    assert!(stories().into_iter().filter_map(failure).any(|it| it.contains("its conversion has")));
}
