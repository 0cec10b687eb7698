//! An operator who adds and removes nodes at random, whatever else is going on.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_ledger::*;

use crate::world::*;

pub struct Churn {
    /// The membership in the furthest state that any node has shown, and that state's index.
    latest: (u64, Membership),
    /// Every set that has had the vote since the membership was last stable.
    electorates: BTreeSet<Vec<usize>>,
    /// Nodes that were named for removal, whether or not that took effect.
    leaving: BTreeSet<usize>,
    pub finished: u64,
}

impl Churn {
    pub fn new(world: &World) -> Self {
        let latest = (0, world.ledger(0).state().membership().clone());
        Self { latest, electorates: BTreeSet::new(), leaving: BTreeSet::new(), finished: 0 }
    }

    fn nodes_where(&self, is_wanted: impl Fn(NodeId) -> bool) -> Vec<usize> {
        self.latest.1.nodes().filter(|&node| is_wanted(node)).map(NodeId::index).collect()
    }

    fn voters(&self) -> Vec<usize> {
        self.nodes_where(|node| self.latest.1.is_voter(node))
    }

    fn target(&self) -> Vec<usize> {
        self.nodes_where(|node| self.latest.1.role(node) != Some(Role::Leaving))
    }

    pub fn has_left(&self, node: usize) -> bool {
        node < self.latest.1.ids() as usize && !self.latest.1.contains(NodeId(node as u32))
    }

    pub fn observe(&mut self, world: &mut World) {
        let before = self.voters();
        for state in world.running().into_iter().map(|node| world.ledger(node).state()) {
            if state.applied() > self.latest.0 {
                self.latest = (state.applied(), state.membership().clone());
            }
        }
        self.finished += u64::from(self.voters() != before);
        if self.latest.1.stage() == Stage::Stable {
            self.electorates.clear();
        }
        self.electorates.insert(self.voters());
        // A node that has stopped may have seen its own removal before anyone else did.
        for (node, machine) in world.machines.iter_mut().enumerate() {
            let was_expected = self.leaving.contains(&node) || self.has_left(node);
            machine.stopped.take_if(|why| was_expected && why.contains("removed"));
        }
    }

    pub fn maybe_resize(&mut self, world: &mut World) {
        let is_awake = |&node: &usize| world.machines[node].paused_until <= world.now;
        let awake: Vec<_> = world.running().into_iter().filter(is_awake).collect();
        let Some(&via) = awake.choose(&mut world.rng) else { return };
        let chance = if self.latest.1.stage() == Stage::Stable { 0.1 } else { 0.005 };
        if !world.rng.gen_bool(chance) || world.ledger(via).availability() != Availability::Ready {
            return;
        }
        let mut staying = self.target();
        staying.retain(|node| !self.leaving.contains(node));
        let count = world.rng.gen_range(0..=staying.len().saturating_sub(3));
        let remove = staying.iter().copied().choose_multiple(&mut world.rng, count);
        let count = if staying.len() < 8 { world.rng.gen_range(0..4) } else { 0 };
        let add: Vec<_> = (0..count).map(|_| world.add_machine()).collect();
        self.leaving.extend(&remove);
        world.ask(via, |ledger, now| ledger.resize(resize(&add, &remove), now));
    }

    /// A bare majority of each set that matters, preferring those early in `sound`. The first is
    /// a node that will stay.
    pub fn survivors(&self, sound: &[usize]) -> Vec<usize> {
        let stays = |node: &&usize| self.target().contains(node) && !self.leaving.contains(node);
        let mut survivors = vec![*sound.iter().find(stays).expect("three nodes always stay")];
        for set in self.electorates.iter().chain([&self.target()]) {
            for &node in sound.iter().filter(|node| set.contains(node)) {
                let count = survivors.iter().filter(|node| set.contains(node)).count();
                if 2 * count <= set.len() && !survivors.contains(&node) {
                    survivors.push(node);
                }
            }
        }
        survivors
    }
}
