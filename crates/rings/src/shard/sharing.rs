//! What a shard tells other workers about its open trees.
//!
//! A ghost tells its home the label of its tree. The home tells the top whether two labels share any account, and each
//! open tree's totals. The invariant: once no message is on its way, and every shard has published, the top has an edge
//! between the labels of each ghost and its home, and no other edges but those that lift a tree to its upper tree.
//!
//! Nothing here is saved. When an epoch has ended, all that was told is what the forest and the ghosts' labels say.

use smallvec::SmallVec;

use super::edges::Edges;
use super::ghost_labels::GhostLabels;
use crate::fetch::{GROUP, prefetch};
use crate::forest::{Forest, Tier, Totals, Witness};
use crate::graph::Vertex;
use crate::ids::{ABSENT, FIRST_PORT, Home, IN_NO_TREE, Label, Slot};
use crate::map::Map;
use crate::message::Message;
use crate::top::ToTop;

pub struct Sharing {
    me: u32,
    workers: u32,
    giant: u64,
    /// By slot, the port that others know for it.
    told: Vec<u32>,
    /// The vertices whose port may have changed, besides those that the forest knows of.
    doubted: Vec<Slot>,
    /// By vertex of the upper forest: the ports of its tree and of its upper tree, if the top has that edge.
    lifted: Vec<[u32; 2]>,
    /// By port, its tree or 0.
    trees: Vec<(Tier, u32)>,
    free_ports: Vec<u32>,
    edges: Edges,
    /// Ghosts' messages that have overtaken others: the new ports, by slot and old label.
    early: Map<(Slot, Label), SmallVec<[u32; 2]>>,
}

impl Sharing {
    pub fn of(forest: &Forest, ghosts: &GhostLabels, me: Home, workers: u32, giant: u32) -> Self {
        let (told, doubted, lifted, free_ports, early) = Default::default();
        let edges = Edges::new(workers);
        let (me, trees) = (me.into(), vec![(Tier::Lower, 0); FIRST_PORT as usize]);
        let mut it = Self {
            me,
            workers,
            giant: giant.into(),
            told,
            doubted,
            lifted,
            trees,
            free_ports,
            edges,
            early,
        };
        for tier in [Tier::Lower, Tier::Upper] {
            for (tree, number) in forest.trees(tier).iter().zip(0..).filter(|it| it.0.label != 0) {
                let port = (tree.label / workers) as usize;
                it.trees.resize(it.trees.len().max(port + 1), (tier, 0));
                it.trees[port] = (tier, number);
            }
        }
        let ports = (FIRST_PORT..it.trees.len() as u32).rev();
        it.free_ports = ports.filter(|&port| it.trees[port as usize].1 == 0).collect();
        it.told = (0..forest.graph().len()).map(|slot| it.port_of(forest, slot)).collect();
        for (&port, slot) in it.told.iter().zip(0..) {
            ghosts.of(slot).iter().for_each(|&ghost| it.edges.count(port, ghost, 1));
        }
        (1..forest.graph_of(Tier::Upper).len()).for_each(|slot| it.lift(forest, slot));
        it.edges.settle(|_, _, _| {});
        it
    }

    #[cfg(test)]
    pub fn check_against(&self, rebuilt: &Self) {
        let told = |it: &Self, slot: u32| it.told.get(slot as usize).copied().unwrap_or(ABSENT);
        assert!((0..rebuilt.told.len() as u32).all(|it| told(self, it) == told(rebuilt, it)));
        assert!((0..self.ports()).all(|it| self.tree_of_port(it) == rebuilt.tree_of_port(it)));
        assert!(self.edges.is_like(&rebuilt.edges));
    }

    /// Any messages that are left over lead in a circle, back to the label that each ghost has.
    pub fn begin_epoch(&mut self) {
        self.early = Map::default();
    }

    pub fn tree_of_port(&self, port: u32) -> Option<(Tier, u32)> {
        self.trees.get(port as usize).copied().filter(|it| it.1 != 0)
    }

    pub fn ports(&self) -> u32 {
        self.trees.len() as u32
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(&self.told, slot as usize);
    }

    /// Notes a ghost that may have gained its first link or lost its last, though it is in no tree.
    #[inline]
    pub fn doubt(&mut self, slot: Slot) {
        self.doubted.push(slot);
    }

    pub fn has_news(&self) -> bool {
        !(self.doubted.is_empty() && self.edges.is_settled())
    }

    #[inline]
    fn told(&mut self, slot: Slot) -> &mut u32 {
        if self.told.len() <= slot as usize {
            self.told.resize(slot as usize + 1, ABSENT);
        }
        &mut self.told[slot as usize]
    }

    #[inline]
    fn label(&self, port: u32) -> Label {
        port * self.workers + self.me
    }

    /// The port that others should know for a vertex.
    #[inline]
    fn port_of(&self, forest: &Forest, slot: Slot) -> u32 {
        let vertex = forest.graph().at(slot);
        match vertex.tree {
            0 if vertex.home().is_some() && vertex.has_ends() => IN_NO_TREE,
            tree if tree != 0 && vertex.is_shared() => {
                forest.tree(Tier::Lower, tree).label / self.workers
            }
            _ => ABSENT,
        }
    }

    /// Every copy of an account that moves forgets what it has told and heard, and starts again.
    pub fn rehome(
        &mut self,
        (forest, ghosts): (&mut Forest, &mut GhostLabels),
        slot: Slot,
        home: Option<Home>,
        witness: &mut impl Witness,
    ) {
        let port = std::mem::take(self.told(slot));
        ghosts.of(slot).iter().for_each(|&it| self.edges.count(port, it, -1));
        ghosts.clear(slot);
        forest.update(slot, witness, |it| {
            it.set(Vertex::SPARE, false);
            it.set_home(home);
        });
        self.doubt(slot);
    }

    /// A ghost's messages form a trail from label to label. Whichever of them is followed from the label at hand, the
    /// trail can end only at the ghost's last label.
    pub fn hear_from_ghost(
        &mut self,
        (forest, ghosts): (&mut Forest, &mut GhostLabels),
        slot: Slot,
        (mut old, mut port): (Label, u32),
        witness: &mut impl Witness,
    ) {
        let (workers, own, vertex) = (self.workers, *self.told(slot), forest.graph().at(slot));
        let (first, had) = (old / workers, (vertex.ghosts(), vertex.is(Vertex::SPARE)));
        loop {
            let new = port * workers + old % workers;
            if !ghosts.replace(slot, old, new) {
                return self.early.entry((slot, old)).or_default().push(port);
            }
            self.edges.count(own, new, 1);
            self.edges.count(own, old, -1);
            old = new;
            match self.take_early(slot, old) {
                Some(next) => port = next,
                None => break,
            }
        }
        let in_trees = had.0 + u16::from(port >= FIRST_PORT) - u16::from(first >= FIRST_PORT);
        let is_any_in_no_tree = match first {
            IN_NO_TREE => ghosts.of(slot).len() > usize::from(in_trees),
            _ => had.1 || port == IN_NO_TREE,
        };
        if (in_trees, is_any_in_no_tree) != had {
            forest.update(slot, witness, |it| {
                it.set_ghosts(in_trees);
                it.set(Vertex::SPARE, is_any_in_no_tree);
            });
        }
    }

    #[inline]
    fn take_early(&mut self, slot: Slot, old: Label) -> Option<u32> {
        if self.early.is_empty() {
            return None;
        }
        let ports = self.early.get_mut(&(slot, old))?;
        let port = ports.remove(0);
        if ports.is_empty() {
            self.early.remove(&(slot, old));
        }
        Some(port)
    }

    /// Sends all that a finished repair has changed for other workers.
    pub fn publish(
        &mut self,
        (forest, ghosts): (&mut Forest, &GhostLabels),
        witness: &mut impl Witness,
        (out, top): (&mut Vec<Message>, &mut Vec<ToTop>),
    ) {
        self.publish_totals(forest, Tier::Lower, witness, top);
        self.publish_totals(forest, Tier::Upper, witness, top);
        forest.take_moved(Tier::Upper).into_iter().for_each(|slot| self.lift(forest, slot));
        let mut moved = forest.take_moved(Tier::Lower);
        moved.append(&mut self.doubted);
        for group in moved.chunks(GROUP) {
            for &slot in group {
                forest.graph().prefetch_vertex(slot);
                self.prefetch(slot);
                ghosts.prefetch(slot);
            }
            group.iter().for_each(|&it| forest.prefetch_tree_of(it));
            group.iter().for_each(|&slot| self.publish_port(forest, ghosts, slot, out));
        }
        let (me, workers) = (self.me, self.workers);
        self.edges
            .settle(|port, b, delta| top.push(ToTop::Edge { a: port * workers + me, b, delta }));
    }

    fn publish_totals(
        &mut self,
        forest: &mut Forest,
        tier: Tier,
        witness: &mut impl Witness,
        top: &mut Vec<ToTop>,
    ) {
        for (number, told) in forest.take_touched(tier) {
            let tree = forest.tree(tier, number);
            let (mut label, totals) = (tree.label, tree.own_totals());
            match (forest.is_open(tree), label) {
                (false, 0) => {}
                (false, _) => {
                    forest.set_label(tier, number, 0, witness);
                    self.trees[(label / self.workers) as usize].1 = 0;
                    self.free_ports.push(label / self.workers);
                    // The top keeps a giant's label even with no edge.
                    if told.accounts >= self.giant {
                        top.push(ToTop::Totals { label, totals: Totals::NONE });
                    }
                }
                (true, 1..) if totals == told => {}
                (true, _) => {
                    if label == 0 {
                        let port = self.free_ports.pop().unwrap_or(self.trees.len() as u32);
                        self.trees.resize(self.trees.len().max(port as usize + 1), (tier, 0));
                        (self.trees[port as usize], label) = ((tier, number), self.label(port));
                        forest.set_label(tier, number, label, witness);
                    }
                    top.push(ToTop::Totals { label, totals });
                }
            }
        }
    }

    /// An open tree with seams keeps its label, so that its ghosts need not speak again. The top is given an edge from
    /// that to the label of its upper tree, which has the totals.
    fn lift(&mut self, forest: &Forest, slot: Slot) {
        let vertex = forest.vertex(Tier::Upper, slot);
        let labels = || {
            let lower = forest.tree(Tier::Lower, forest.tree_of_upper(slot));
            [lower.label, forest.tree(Tier::Upper, vertex.tree).label]
        };
        let new =
            if vertex.is_shared() { labels().map(|it| it / self.workers) } else { [ABSENT; 2] };
        self.lifted.resize(self.lifted.len().max(slot as usize + 1), [ABSENT; 2]);
        let old = std::mem::replace(&mut self.lifted[slot as usize], new);
        if old != new {
            self.edges.count(old[0], self.label(old[1]), -1);
            self.edges.count(new[0], self.label(new[1]), 1);
        }
    }

    #[inline]
    fn publish_port(
        &mut self,
        forest: &Forest,
        ghosts: &GhostLabels,
        slot: Slot,
        out: &mut Vec<Message>,
    ) {
        let (vertex, new) = (forest.graph().at(slot), self.port_of(forest, slot));
        let old = std::mem::replace(self.told(slot), new);
        if old == new {
        } else if let Some(to) = vertex.home() {
            out.push(Message::Ghost { to, account: vertex.id, old: self.label(old), new });
        } else {
            for &ghost in ghosts.of(slot) {
                self.edges.count(old, ghost, -1);
                self.edges.count(new, ghost, 1);
            }
        }
    }
}
