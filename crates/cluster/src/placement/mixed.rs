//! Which nodes each replica should have while a rollout has nodes of two builds.
//!
//! A generation is of one build, so homes are no guide. Instead, every generation that works is left
//! alone, and the other nodes make up what they can: first a replica of the current build, then the new
//! build's trial, and then more replicas. That copes with restarts in any order.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_ledger::NodeId;

/// What the planner needs to know of a rollout.
#[derive(Clone, Debug)]
pub(crate) struct Mixed {
    /// The nodes whose build is not the current one.
    pub aside: BTreeSet<NodeId>,
    /// The replicas whose generations are of that build.
    pub shadows: BTreeSet<usize>,
    /// Whether that build is to be tried. Otherwise it is on its way out.
    pub wants_trial: bool,
    /// How many replicas the current build may have. With one, the trial has a place beside it.
    pub replicas: usize,
    /// The most nodes that a replica takes, and the fewest that it should run on.
    pub share: usize,
    pub fewest: usize,
    /// The fewest that could hold the state, as it is now.
    pub fewest_that_fit: usize,
}

/// A node that could be given workers.
#[derive(Clone, Copy)]
pub(super) struct Fit {
    pub node: NodeId,
    /// The replica that lists it now, even if that is broken.
    pub replica: Option<usize>,
    /// The replica that it is to be in when the rollout is over.
    pub home: usize,
    /// Whether it has been sound for long enough, and whether for long enough to stand by.
    pub is_trusted: bool,
    pub may_stand_by: bool,
}

impl Mixed {
    /// `sound` has each replica's members, or none if it cannot go on as it is.
    pub(super) fn layout(
        &self,
        sound: Vec<BTreeSet<NodeId>>,
        fit: &[Fit],
    ) -> Vec<BTreeSet<NodeId>> {
        let mut layout = sound;
        // A lone replica of the current build goes on taking nodes in, as it always does.
        for (replica, nodes) in layout.iter_mut().enumerate() {
            if !self.shadows.contains(&replica) && (nodes.len() < self.fewest || self.replicas == 1)
            {
                nodes.clear();
            }
        }
        let [is_served, is_tried] = [false, true].map(|is_shadow| {
            (0..layout.len())
                .any(|it| !layout[it].is_empty() && self.shadows.contains(&it) == is_shadow)
        });
        let steady =
            Vec::from_iter(fit.iter().copied().filter(|it| it.is_trusted || it.may_stand_by));
        if !is_served {
            self.fill(&mut layout, fit, false, self.fewest_that_fit);
        }
        if self.wants_trial && !is_tried {
            match layout.iter().all(BTreeSet::is_empty) {
                true => self.fill(&mut layout, fit, true, self.fewest_that_fit),
                false => self.fill(&mut layout, &steady, true, self.fewest),
            };
        }
        while self.fill(&mut layout, &steady, false, self.fewest).is_some() {}
        layout
    }

    /// Gives an empty place to those of the `nodes` that are of one build and have none, if they are at `least` so many.
    fn fill(
        &self,
        layout: &mut [BTreeSet<NodeId>],
        nodes: &[Fit],
        is_aside: bool,
        least: usize,
    ) -> Option<()> {
        let mut free = Vec::from_iter(nodes.iter().filter(|it| {
            self.aside.contains(&it.node) == is_aside
                && !layout.iter().any(|all| all.contains(&it.node))
        }));
        (free.len() >= least).then_some(())?;
        let places = if is_aside && self.replicas == 1 { 1..2 } else { 0..self.replicas };
        let is_home = |it: &Fit, place| it.home % self.replicas == place;
        let place = places.filter(|&it| layout[it].is_empty()).min_by_key(|&place| {
            let members = free.iter().filter(|it| it.replica == Some(place)).count();
            Reverse((members, free.iter().filter(|it| is_home(it, place)).count()))
        })?;
        free.sort_by_key(|it| (!it.is_trusted, it.replica != Some(place), !is_home(it, place)));
        let trusted = free.iter().filter(|it| it.is_trusted).count();
        layout[place] =
            free.iter().take(trusted.min(self.share).max(self.fewest)).map(|it| it.node).collect();
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_build_gets_workers_on_any_majority_if_half_of_it_can_hold_the_state() {
        for majority in 2..8u32 {
            let fit =
                |node| Fit { node, replica: None, home: 0, is_trusted: true, may_stand_by: true };
            let fit = Vec::from_iter((0..majority).map(NodeId).map(fit));
            for upgraded in 0..=majority {
                let mixed = Mixed {
                    aside: (0..upgraded).map(NodeId).collect(),
                    shadows: BTreeSet::new(),
                    wants_trial: true,
                    replicas: 1,
                    share: 2 * fit.len() - 1,
                    fewest: fit.len(),
                    fewest_that_fit: fit.len().div_ceil(2),
                };
                let layout = mixed.layout(vec![BTreeSet::new(); 2], &fit);
                let is_placed = layout.iter().any(|it| it.len() >= mixed.fewest_that_fit);
                assert!(is_placed, "{upgraded} of {majority}");
            }
        }
    }
}
