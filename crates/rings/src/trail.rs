//! Finds the workers that have accounts of a ring, once an epoch is solved.
//!
//! ```text
//!  the owner of its name ─▶ that account's home ─┬─ a ring that is whole there
//!                                                ├─▶ middles, and the top ─▶ the workers of its labels
//!                                                └─▶ every worker, for a ring as large as a worker
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Router, WorkerId};

use crate::forest::Tier;
use crate::ids::{Home, Label, Slot, TOP, worker};
use crate::look_up::Ring;
use crate::message::Routed;
use crate::middles::Middles;
use crate::phase::Context;
use crate::shard::Shard;

/// For a giant of one in so many of a worker's slots, scans on all workers are quicker than a search at the top.
const SCANNED_ONE_IN: u64 = 8;

/// A step on the way to a ring's accounts.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    to: Home,
    step: Step,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Step {
    Name,
    Middle(Label),
    Top(Label),
    /// The ring's labels of one level of middles that have yet to be expanded, and those of the level below so far.
    Gather(Box<(Vec<Label>, Vec<Label>)>),
    Labels(Box<[Label]>),
    Scan,
}

/// Where a ring's accounts are on one worker.
pub enum End {
    Trees(Vec<(Tier, u32)>),
    Anywhere,
}

impl Routed for Trail {
    fn worker(&self, _: &Router) -> WorkerId {
        worker(self.to)
    }
}

impl Trail {
    pub(crate) fn to_home(to: Home) -> Self {
        Self { to, step: Step::Name }
    }

    /// Goes to one middle of a `level` after another, so that each worker is then sent all its labels at once.
    fn gather(
        level: Middles,
        (above, mut labels): (Vec<Label>, Vec<Label>),
        cx: &Context,
        mut onward: impl FnMut(Self),
    ) {
        if let Some(next) = above.last() {
            let to = level.worker(next.worker());
            return onward(Self { to, step: Step::Gather(Box::new((above, labels))) });
        }
        if let Some(below) = level.below(cx.middles) {
            labels.sort_unstable_by_key(|it| it.worker());
            return Self::gather(below, (labels, Vec::new()), cx, onward);
        }
        labels.sort_unstable_by_key(|it| it.worker());
        for some in labels.chunk_by(|a, b| a.worker() == b.worker()) {
            onward(Self { to: some[0].worker(), step: Step::Labels(some.into()) });
        }
    }

    pub(crate) fn follow(
        self,
        ring: Ring,
        cx: &Context,
        mut onward: impl FnMut(Self),
    ) -> Option<End> {
        let (shard, forest, workers) = (&cx.shard, &cx.shard.forest, cx.router.workers());
        match self.step {
            Step::Name => {
                let slot = shard.slot_of(ring.id).expect("the account has links");
                let (tier, tree) = forest.ring_tree(forest.graph().at(slot).tree);
                let whole = forest.tree(tier, tree);
                let large =
                    (forest.graph().len() as u64 / SCANNED_ONE_IN).max(cx.limits.giant.into());
                if ring.size >= large {
                    (0..workers).for_each(|to| onward(Self { to: to as Home, step: Step::Scan }));
                } else if whole.accounts == ring.size {
                    return Some(End::Trees(vec![(tier, tree)]));
                } else {
                    let label = shard.tags().label(shard.tags().port(whole));
                    let to = cx.middles.worker(cx.middles.home_of(label));
                    onward(Self { to, step: Step::Middle(label) });
                }
                None
            }
            Step::Middle(label) => {
                let (middle, mut labels) = (cx.middle.as_ref().expect("it was sent there"), vec![]);
                let (level, next) = (middle.level(), middle.level().above());
                match middle.follow(label, &mut labels) {
                    Some(it) if level.is_last() => onward(Self { to: TOP, step: Step::Top(it) }),
                    Some(it) => {
                        onward(Self { to: next.worker(next.home_of(it)), step: Step::Middle(it) })
                    }
                    None => Self::gather(level, (Vec::new(), labels), cx, onward),
                }
                None
            }
            Step::Top(label) => {
                let (top, mut above) = (cx.top.as_ref().expect("it was sent there"), Vec::new());
                top.labels_with(label, |it| above.push(it));
                above.sort_unstable_by_key(|it| it.worker());
                Self::gather(cx.middles.last(), (above, Vec::new()), cx, onward);
                None
            }
            Step::Gather(lists) => {
                let (middle, (mut above, mut labels)) =
                    (cx.middle.as_ref().expect("it was sent there"), *lists);
                let level = middle.level();
                let own = above.last().map(|it| it.worker());
                while let Some(label) = above.pop_if(|it| Some(it.worker()) == own) {
                    middle.expand(label, &mut labels);
                }
                Self::gather(level, (above, labels), cx, onward);
                None
            }
            Step::Labels(labels) => {
                let trees = labels.iter().filter_map(|&it| shard.tree_of_port(it.port()));
                // A tree with seams is found by the label of its upper tree.
                Some(End::Trees(trees.filter(|it| forest.tree(it.0, it.1).upper == 0).collect()))
            }
            Step::Scan => Some(End::Anywhere),
        }
    }
}

impl End {
    /// Those of the ring's accounts that are at home here.
    pub fn slots(self, ring: Ring, shard: &Shard) -> Vec<Slot> {
        let (graph, mut slots) = (shard.forest.graph(), Vec::new());
        let Self::Trees(trees) = self else {
            let all = 1..graph.len() as Slot;
            return all.filter(|&it| ring_at_home(it, shard) == Some(ring.id)).collect();
        };
        let mut members = Vec::new();
        for (tier, tree) in trees {
            shard.forest.ring_members(tier, tree, &mut members);
            slots.extend(members.iter().filter(|&&it| graph.at(it).home().is_none()));
        }
        slots
    }
}

/// The name of a slot's ring, if it is in a tree and its account is at home here.
pub fn ring_at_home(slot: Slot, shard: &Shard) -> Option<u64> {
    let vertex = shard.forest.graph().at(slot);
    (vertex.home().is_none() && vertex.tree != 0).then(|| shard.ring_of(slot).id)
}
