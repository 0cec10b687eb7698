//! An operator who adds and removes machines in the middle of the storm, and so who counts as part
//! of the cluster.
//!
//! While a change is under way there are two sets of nodes. The promises hold if failed nodes are
//! a minority of each, so the nemesis keeps to that, and a bare majority of each is healed.

use std::collections::BTreeSet;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::{KnownCommit, Membership, Resize, Stage};

use super::Scenario;
use super::dice::{Dice, seconds};
use super::world::{Event, World};

/// The fewest nodes that are left in the cluster.
const MIN_NODES: usize = 3;

pub(super) fn majority_of(set: &[NodeId]) -> usize {
    set.len() / 2 + 1
}

/// Growth past this size once had to retire an initial node, and in older editions it still does.
fn outgrows_initial_nodes(target: &[NodeId], scenario: &Scenario) -> bool {
    let initial = scenario.machines();
    let most = if initial == 1 { 1 } else { 2 * initial };
    target.len() as u32 > most && (0..initial).all(|id| target.contains(&NodeId(id)))
}

pub(super) struct Operator {
    /// The nodes that the cluster relies on, by the furthest ledger.
    pub voters: Vec<NodeId>,
    /// Those that there will be, until the ledger says that there are.
    target: Option<Vec<NodeId>>,
    /// Those that there were, until then.
    former: Option<Vec<NodeId>>,
    /// The latest change that was asked for.
    pub change: Resize,
    pub removed: BTreeSet<NodeId>,
    /// What the configuration that was handed out after the latest change says has committed.
    pub committed: Option<KnownCommit>,
    /// How many machines have been put to use.
    pub used: u32,
    dice: Dice,
}

impl Operator {
    pub fn new(scenario: &Scenario) -> Operator {
        Operator {
            voters: (0..scenario.machines()).map(NodeId).collect(),
            target: None,
            former: None,
            change: Resize::default(),
            removed: BTreeSet::new(),
            committed: None,
            used: scenario.machines(),
            dice: Dice::new(scenario.seed, "operator"),
        }
    }

    pub fn is_changing(&self) -> bool {
        self.target.is_some()
    }

    /// The sets of which a majority may be needed. A node that has not heard of the handover still
    /// asks the old set, so that counts until the change has ended.
    pub fn sets(&self) -> impl Iterator<Item = &[NodeId]> {
        self.keepers().chain(self.former.as_deref())
    }

    /// The sets that keep the data.
    pub fn keepers(&self) -> impl Iterator<Item = &[NodeId]> {
        [self.voters.as_slice()].into_iter().chain(self.target.as_deref())
    }

    /// Every node of those sets, in order.
    pub fn members(&self) -> Vec<NodeId> {
        BTreeSet::from_iter(self.sets().flatten().copied()).into_iter().collect()
    }

    pub fn minority(&self) -> usize {
        self.voters.len() - majority_of(&self.voters)
    }

    /// Whether the nodes that have `failed` leave a majority of every set.
    pub fn can_spare(&self, failed: impl Fn(NodeId) -> bool) -> bool {
        self.sets().all(|set| set.iter().filter(|&&node| !failed(node)).count() >= majority_of(set))
    }

    /// Takes in the furthest ledger's membership. Returns whether the change has just ended.
    pub fn follow(&mut self, membership: &Membership) -> bool {
        self.voters = membership.nodes().filter(|&node| membership.is_voter(node)).collect();
        let is_reached = |target: &mut Vec<NodeId>| *target == self.voters;
        let has_ended =
            membership.stage() == Stage::Stable && self.target.take_if(is_reached).is_some();
        self.former.take_if(|_| has_ended);
        has_ended
    }

    /// Nodes that were added last time stay, so that a late copy of that request changes nothing.
    fn draw_change(&mut self, scenario: &Scenario) -> Resize {
        let machines = scenario.nodes().len() as u32;
        let count = self.dice.u32(..=(machines - self.used).min(4));
        let add = (self.used..self.used + count).map(|id| (NodeId(id), format!("host-{id}")));
        let is_new = |node: &NodeId| self.change.add.iter().any(|(added, _)| added == node);
        let mut remove: Vec<NodeId> =
            self.voters.iter().copied().filter(|it| !is_new(it)).collect();
        self.dice.shuffle(&mut remove);
        let most = (self.voters.len() + count as usize).saturating_sub(MIN_NODES);
        remove.truncate(self.dice.usize(..=most));
        let mut change = Resize { add: add.collect(), remove };
        if scenario.edition < 8 && outgrows_initial_nodes(&self.target_of(&change), scenario) {
            change.remove.push(NodeId(0));
        }
        change
    }

    fn target_of(&self, change: &Resize) -> Vec<NodeId> {
        let staying = self.voters.iter().copied().filter(|it| !change.remove.contains(it));
        staying.chain(change.add.iter().map(|&(node, _)| node)).collect()
    }
}

impl World {
    /// Now and then begins a change. Returns whether one is to be asked for, or asked for again.
    pub(super) fn wants_resize(&mut self) -> bool {
        if self.is_storming() && !self.operator.is_changing() && self.operator.dice.one_in(20) {
            let change = self.operator.draw_change(&self.scenario);
            self.begin_change(change);
        }
        self.operator.is_changing()
    }

    fn begin_change(&mut self, change: Resize) {
        let target = self.operator.target_of(&change);
        if target == self.operator.voters {
            return;
        }
        self.operator.target = Some(target);
        if !self.is_within_promises(None) {
            self.operator.target = None;
            return;
        }
        self.tell(format_args!("RESIZE {change:?}"));
        for &(node, _) in &change.add {
            self.agenda.after(self.dice.up_to(seconds(2)), Event::Boot(node));
        }
        self.operator.former = Some(self.operator.voters.clone());
        self.operator.used += change.add.len() as u32;
        self.operator.removed.extend(&change.remove);
        self.operator.change = change;
    }

    pub(super) fn end_change(&mut self, seen_by: NodeId) {
        self.operator.committed = self.process(seen_by).node.ledger().known_commit();
        self.coverage.count("resizes finished");
        self.tell(format_args!("the nodes are now {:?}", self.operator.voters));
        self.plot_against_initial_nodes();
    }

    /// How many ids the configuration lists that a machine is given.
    pub fn ids_known_to(&self, node: NodeId) -> u32 {
        if node.0 < self.scenario.machines() {
            self.scenario.machines()
        } else {
            self.operator.used
        }
    }
}
