//! What a shard tells other workers about its open trees.
//!
//! A ghost tells its home the label of its tree. The home tells the top whether two labels share any account, and each
//! open tree's totals. The invariant: once no message is on its way, and every shard has published, the top has an edge
//! between the labels of each ghost and its home, and no other edges but those that lift a tree to its upper tree.
//!
//! A tree that has [asked](super::wishes) for its class is open and has no label, until the answer is published.
//!
//! Nothing here is saved. When an epoch has ended, all that was told is what the forest and the ghosts' labels say.

use smallvec::SmallVec;
use tidewater_dataflow::Array;

use super::edges::Edges;
use super::ghost_labels::GhostLabels;
use super::ports::Ports;
use super::verdicts::Verdicts;
use super::wishes::{ByTree, Wish, Wishes, unlabelled_tree, wish_of};
use crate::fetch::{BURST, GROUP, prefetch};
use crate::forest::{Forest, Tier, Totals, Witness};
use crate::graph::Vertex;
use crate::ids::{ABSENT, FIRST_PORT, Home, IN_NO_TREE, Label, Port, Slot};
use crate::map::Map;
use crate::middles::Middles;
use crate::numbering::Tags;
use crate::top::ToTop;

pub struct Sharing {
    me: Home,
    tags: Tags,
    middles: Middles,
    giant: u64,
    /// By slot, the port that others know for it.
    told: Array<Port>,
    /// The vertices whose port may have changed, besides those that the forest knows of.
    doubted: Vec<Slot>,
    /// By vertex of the upper forest: the ports of its tree and of its upper tree, if the top has that edge.
    lifted: Vec<[Port; 2]>,
    ports: Ports,
    edges: Edges,
    pub wishes: Wishes,
    /// Ghosts' messages that have overtaken others: the new ports, by slot and old label.
    early: Map<(Slot, Label), SmallVec<[Port; 2]>>,
}

impl Sharing {
    pub fn of(
        forest: &Forest,
        (ghosts, verdicts): (&GhostLabels, &Verdicts),
        me: Home,
        middles: Middles,
        giant: u64,
    ) -> Self {
        let (told, doubted, lifted, early, wishes) = Default::default();
        let tags = middles.numbering().tags(me);
        let ports = Ports::of(forest, verdicts, tags, middles);
        let edges = Edges::new(middles.numbering());
        let mut it =
            Self { me, tags, middles, giant, told, doubted, lifted, ports, edges, early, wishes };
        (0..forest.graph().len()).for_each(|slot| *it.told(slot) = it.port_of(forest, slot));
        for (&port, slot) in it.told.iter().zip(0..) {
            ghosts.of(slot).for_each(|ghost| it.edges.count(port, ghost, 1));
        }
        (1..forest.graph_of(Tier::Upper).len()).for_each(|slot| it.lift(forest, slot));
        it.edges.settle(|_, _, _| {});
        it
    }

    #[cfg(test)]
    pub fn check_against(&self, rebuilt: &Self) {
        let told = |it: &Self, slot: u32| it.told.get(slot as usize).copied().unwrap_or(ABSENT);
        assert!((0..rebuilt.told.len() as u32).all(|it| told(self, it) == told(rebuilt, it)));
        assert!(
            (0..self.ports()).map(Port).all(|it| self.tree_of_port(it) == rebuilt.tree_of_port(it))
        );
        assert!(self.edges.is_like(&rebuilt.edges));
    }

    /// Any messages that are left over lead in a circle, back to the label that each ghost has.
    pub fn begin_epoch(&mut self) {
        self.early = Map::default();
    }

    pub fn release_zeros(&mut self) {
        self.told.release_zeros();
    }

    pub fn tree_of_port(&self, port: Port) -> Option<(Tier, u32)> {
        self.ports.tree(port)
    }

    #[inline]
    pub fn prefetch_port(&self, port: Port) {
        self.ports.prefetch(port);
    }

    pub fn ports(&self) -> u32 {
        self.ports.len()
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(&self.told, slot as usize);
    }

    /// Fetches all that is needed to tell of some vertices, or to hear of their ghosts.
    #[inline]
    pub fn prefetch_all(
        &self,
        forest: &Forest,
        ghosts: &GhostLabels,
        slots: impl Iterator<Item = Slot> + Clone,
    ) {
        for slot in slots.clone() {
            forest.graph().prefetch_vertex(slot);
            self.prefetch(slot);
            ghosts.prefetch(slot);
        }
        slots.for_each(|it| forest.prefetch_tree_of(it));
    }

    /// Notes a ghost that may have gained its first link or lost its last, though it is in no tree.
    #[inline]
    pub fn doubt(&mut self, slot: Slot) {
        self.doubted.push(slot);
    }

    /// Takes back what a ghost has told its home, until the next repair. Returns its old label, if it had told any.
    #[inline]
    pub fn withdraw(&mut self, slot: Slot) -> Option<Label> {
        let old = Some(std::mem::take(self.told(slot))).filter(|&it| it != ABSENT)?;
        self.doubt(slot);
        Some(self.label(old))
    }

    pub fn has_news(&self) -> bool {
        !(self.doubted.is_empty() && self.wishes.answers.is_empty() && self.edges.is_settled())
    }

    #[inline]
    fn told(&mut self, slot: Slot) -> &mut Port {
        const { assert!(ABSENT.0 == 0) };
        self.told.grow_to(slot as usize + 1);
        &mut self.told[slot as usize]
    }

    #[inline]
    fn label(&self, port: Port) -> Label {
        self.tags.label(port)
    }

    /// The port that others should know for a vertex.
    #[inline]
    fn port_of(&self, forest: &Forest, slot: Slot) -> Port {
        let vertex = forest.graph().at(slot);
        match vertex.tree {
            0 if vertex.home().is_some() && vertex.has_ends() => IN_NO_TREE,
            tree if tree != 0 && vertex.is_shared() => {
                self.tags.port(forest.tree(Tier::Lower, tree))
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
        ghosts.of(slot).for_each(|it| self.edges.count(port, it, -1));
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
        (mut old, mut port): (Label, Port),
        witness: &mut impl Witness,
    ) {
        let (own, vertex) = (*self.told(slot), forest.graph().at(slot));
        let (first, had) = (old.port(), (vertex.ghosts(), vertex.is(Vertex::SPARE)));
        loop {
            let new = old.with(port);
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
            IN_NO_TREE => ghosts.count(slot) > usize::from(in_trees),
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
    fn take_early(&mut self, slot: Slot, old: Label) -> Option<Port> {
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

    /// Sends all that a finished repair has changed for other workers. `out` is given each ghost that has another label:
    /// its home, slot and id, its old label and its new port.
    pub fn publish(
        &mut self,
        (forest, ghosts): (&mut Forest, &GhostLabels),
        witness: &mut impl Witness,
        (out, top): (&mut impl FnMut(Home, Slot, u64, Label, Port), &mut Vec<ToTop>),
    ) {
        let (mut moved, mut lifts) =
            (forest.take_moved(Tier::Lower), forest.take_moved(Tier::Upper));
        let answered = self.take_answered(forest);
        let wishes = self.wishes((forest, ghosts), &answered, &moved);
        for tier in [Tier::Lower, Tier::Upper] {
            let mut touched = forest.take_touched(tier);
            if tier == Tier::Lower {
                touched.extend(answered.iter().map(|it| (it.0, Totals::NONE)));
            }
            for (at, &(number, told)) in touched.iter().enumerate() {
                if at.is_multiple_of(BURST) {
                    self.prefetch_trees(
                        forest,
                        tier,
                        touched[at..].iter().take(BURST).map(|it| it.0),
                    );
                }
                let wish = || wishes.of(number).filter(|_| tier == Tier::Lower);
                if self.publish_totals(forest, (tier, number), (told, wish), witness, top) {
                    let mut members = Vec::new();
                    forest.walk(tier, number, &mut members);
                    moved.extend(members.iter().filter(|&&it| forest.graph().at(it).is_shared()));
                    lifts.extend(Some(forest.tree(tier, number).upper).filter(|&it| it != 0));
                }
            }
        }
        lifts.into_iter().for_each(|slot| self.lift(forest, slot));
        moved.append(&mut self.doubted);
        for group in moved.chunks(GROUP) {
            self.prefetch_all(forest, ghosts, group.iter().copied());
            group.iter().for_each(|&slot| self.publish_port(forest, ghosts, slot, out));
        }
        let tags = self.tags;
        self.edges.settle(|port, b, delta| top.push(ToTop::Edge { a: tags.label(port), b, delta }));
    }

    #[inline]
    fn prefetch_trees(
        &self,
        forest: &Forest,
        tier: Tier,
        trees: impl Iterator<Item = u32> + Clone,
    ) {
        trees.clone().for_each(|it| forest.prefetch_tree(tier, it));
        trees.for_each(|it| self.ports.prefetch(self.tags.port(forest.tree(tier, it))));
    }

    /// The wishes of the trees that have been `answered`, and of those that these vertices have `moved` to.
    fn wishes(
        &mut self,
        (forest, ghosts): (&Forest, &GhostLabels),
        answered: &[(u32, u32)],
        moved: &[Slot],
    ) -> ByTree {
        let (middles, mut wishes) = (self.middles, ByTree::default());
        let may_ask = moved.len() >= self.wishes.asks_from;
        answered.iter().for_each(|&(tree, class)| wishes.add(tree, Wish::Class(class)));
        for group in moved.chunks(GROUP).take_while(|_| middles.count > 1) {
            self.prefetch_all(forest, ghosts, group.iter().copied());
            for &slot in group {
                let Some(tree) = unlabelled_tree(forest, slot) else { continue };
                let labels = (self.tags.label(*self.told(slot)), || ghosts.of(slot).next());
                let wish = wish_of((forest, slot), labels, middles, may_ask);
                wish.inspect(|&it| wishes.add(tree, it));
            }
        }
        wishes.sort();
        wishes
    }

    /// The trees that still wait for the answers that have come, each with its class. Their ghosts have yet to speak.
    fn take_answered(&mut self, forest: &Forest) -> Vec<(u32, u32)> {
        let mut answered = Vec::with_capacity(self.wishes.answers.len());
        for group in self.wishes.answers.chunks(GROUP) {
            group.iter().for_each(|it| forest.graph().prefetch_vertex(it.0));
            group.iter().for_each(|it| forest.prefetch_tree_of(it.0));
            answered
                .extend(group.iter().filter_map(|it| Some((unlabelled_tree(forest, it.0)?, it.1))));
        }
        self.doubted.extend(self.wishes.answers.drain(..).map(|it| it.0));
        answered
    }

    /// For some vertices at home, or 0 for one that is not here yet: the class that a ghost's new label should have.
    pub fn classes_beside(&self, forest: &Forest, slots: &[Slot]) -> impl Iterator<Item = u32> {
        let known = slots.iter().copied().filter(|&it| it != 0);
        known.clone().for_each(|it| forest.graph().prefetch_vertex(it));
        known.for_each(|it| forest.prefetch_tree_of(it));
        slots.iter().map(|&slot| {
            let tree = || forest.tree(Tier::Lower, forest.graph().at(slot).tree);
            match if slot == 0 { ABSENT } else { self.tags.port(tree()) } {
                ABSENT => self.middles.usual_class(self.me),
                port => self.middles.home_of(self.label(port)).into(),
            }
        })
    }

    /// Gives a tree a label or takes it away, and sends its totals unless they are those `told`. Returns whether it has
    /// become heavy, so that all its shared vertices have another label.
    #[inline]
    fn publish_totals(
        &mut self,
        forest: &mut Forest,
        (tier, number): (Tier, u32),
        (told, wish): (Totals, impl FnOnce() -> Option<Wish>),
        witness: &mut impl Witness,
        top: &mut Vec<ToTop>,
    ) -> bool {
        let tree = forest.tree(tier, number);
        let (old, totals, is_open) =
            (self.tags.port(tree), tree.own_totals(), forest.is_open(tree));
        let heavy = self.middles.heavy_class(tree.shared).filter(|_| tier == Tier::Lower);
        let becomes_heavy =
            old != ABSENT && heavy.is_some() && self.middles.class_of(self.label(old)).is_some();
        let mut port = old;
        if old != ABSENT && (becomes_heavy || !is_open) {
            self.ports.give_back(old, (tier, number));
            // A giant's label is kept even with no edge.
            if told.accounts >= self.giant {
                top.push(ToTop::Totals { label: self.label(old), totals: Totals::NONE });
            }
            port = ABSENT;
        }
        if is_open && port == ABSENT {
            let class = match heavy.map(Wish::Class).or_else(wish) {
                Some(Wish::Class(class)) => class,
                None => self.middles.usual_class(self.me),
                Some(Wish::Ask(ghost)) => {
                    self.wishes.questions.push(ghost);
                    return false;
                }
            };
            port = self.ports.take(class, (tier, number));
        }
        if port != old {
            forest.set_label(tier, number, if is_open { self.tags.tag(port) } else { 0 }, witness);
        }
        if is_open && (port != old || totals != told) {
            top.push(ToTop::Totals { label: self.label(port), totals });
        }
        becomes_heavy
    }

    /// An open tree with seams keeps its label, so that its ghosts need not speak again. The top is given an edge from
    /// that to the label of its upper tree, which has the totals.
    fn lift(&mut self, forest: &Forest, slot: Slot) {
        let vertex = forest.vertex(Tier::Upper, slot);
        let ports = || {
            let lower = forest.tree(Tier::Lower, forest.tree_of_upper(slot));
            [lower, forest.tree(Tier::Upper, vertex.tree)].map(|it| self.tags.port(it))
        };
        let new = if vertex.is_shared() { ports() } else { [ABSENT; 2] };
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
        out: &mut impl FnMut(Home, Slot, u64, Label, Port),
    ) {
        let (vertex, new) = (forest.graph().at(slot), self.port_of(forest, slot));
        let old = std::mem::replace(self.told(slot), new);
        if old == new {
        } else if let Some(to) = vertex.home() {
            out(to, slot, vertex.id, self.label(old), new);
        } else {
            for ghost in ghosts.of(slot) {
                self.edges.count(old, ghost, -1);
                self.edges.count(new, ghost, 1);
            }
        }
    }
}
