//! What a shard tells other ranks about its open trees.
//!
//! An open tree has a *label*, which is `port * shards + shard`. Port 0 means no tree. Once no message is on its way,
//! the top has an edge between the labels of each ghost and its home, and each label's totals.

use foldhash::HashMap;

use crate::forest::Forest;
use crate::graph::Vertex;
use crate::memory::prefetch;
use crate::wire::{Kind, Packet};

#[derive(Clone, Copy, Default)]
struct Told {
    /// The label that others know for this vertex, or 0.
    own: u32,
    /// The label of its ghost, if it has just one.
    ghost: u32,
}

pub struct Sharing {
    me: u32,
    shards: u32,
    told: Vec<Told>,
    /// The labels of the ghosts of vertices that have several.
    several: HashMap<u32, Vec<u32>>,
    /// For each vertex of the upper forest: the labels of its tree and of the upper tree, if the top has that edge.
    lifted: Vec<(u32, u32)>,
    ports: u32,
    free_labels: Vec<u32>,
    /// The changes to edges that have not been sent. Most of those between large trees cancel or add up here.
    edges: HashMap<(u32, u32), i64>,
    /// How many accounts each two labels share. The top is told only whether that is zero.
    counts: HashMap<(u32, u32), u32>,
    scratch: Vec<u32>,
}

impl Sharing {
    pub fn new(me: u8, shards: usize) -> Self {
        let (several, lifted, ports, free_labels, edges, counts, scratch) = Default::default();
        let (me, shards, told) = (me.into(), shards as u32, vec![Told::default()]);
        Self { me, shards, told, several, lifted, ports, free_labels, edges, counts, scratch }
    }

    pub fn bytes(&self) -> usize {
        let lists = self.several.values().map(|it| 16 + 4 * it.capacity());
        let counts = 15 * self.counts.capacity();
        counts + 8 * self.told.len() + 38 * self.several.capacity() + lists.sum::<usize>()
    }

    pub fn add_vertex(&mut self) {
        self.told.push(Told::default());
    }

    pub fn prefetch(&self, number: u32) {
        prefetch(&self.told, number as usize);
    }

    fn count(edges: &mut HashMap<(u32, u32), i64>, own: u32, ghost: u32, delta: i64) {
        if own != 0 {
            *edges.entry((own, ghost)).or_default() += delta;
        }
    }

    fn ghost_labels<'a>(
        told: &'a Told,
        several: &'a HashMap<u32, Vec<u32>>,
        vertex: &Vertex,
        number: u32,
    ) -> &'a [u32] {
        match vertex.ghosts {
            0 => &[],
            1 => std::slice::from_ref(&told.ghost),
            _ => &several[&number],
        }
    }

    pub fn ghost_shards(&self, vertex: &Vertex, number: u32) -> impl Iterator<Item = u8> {
        let labels = Self::ghost_labels(&self.told[number as usize], &self.several, vertex, number);
        labels.iter().map(|it| (it % self.shards) as u8)
    }

    /// Every copy of an account that moves forgets what it has told and heard, and starts again.
    pub fn rehome(&mut self, forest: &mut Forest, number: u32, home: u8) {
        let (told, vertex) =
            (std::mem::take(&mut self.told[number as usize]), forest.graph.at(number));
        for &ghost in Self::ghost_labels(&told, &self.several, vertex, number) {
            Self::count(&mut self.edges, told.own, ghost, -1);
        }
        if vertex.ghosts > 1 {
            self.several.remove(&number);
        }
        let shared = Vertex::SHARED * u8::from(u32::from(home) != self.me);
        forest.update(number, |forest| {
            let it = forest.graph.at_mut(number);
            (it.home, it.ghosts, it.flags) = (home, 0, it.flags & !Vertex::SHARED | shared);
        });
        forest.moved.push(number);
    }

    pub fn hear_from_ghost(&mut self, forest: &mut Forest, number: u32, label: u32) {
        let (told, had) = (&mut self.told[number as usize], forest.graph.at(number).ghosts);
        self.scratch.clear();
        self.scratch.extend((had == 1).then_some(told.ghost));
        let labels = match had {
            0 | 1 => &mut self.scratch,
            _ => self.several.get_mut(&number).expect("its ghosts are listed"),
        };
        if let Some(at) = labels.iter().position(|it| it % self.shards == label % self.shards) {
            Self::count(&mut self.edges, told.own, labels.swap_remove(at), -1);
        }
        if label >= self.shards {
            Self::count(&mut self.edges, told.own, label, 1);
            labels.push(label);
        }
        let has = labels.len() as u8;
        told.ghost = labels.first().copied().unwrap_or(0);
        match (had, has) {
            (1, 2) => drop(self.several.insert(number, self.scratch.clone())),
            (2, 1) => drop(self.several.remove(&number)),
            _ => {}
        }
        if has != had {
            forest.update(number, |forest| {
                let it = forest.graph.at_mut(number);
                it.ghosts = has;
                it.flags = it.flags & !Vertex::SHARED | (Vertex::SHARED * u8::from(has > 0));
            });
            forest.moved.push(number);
        }
    }

    fn publish_totals(&mut self, forest: &mut Forest, top: &mut Packet) {
        for (number, totals) in forest.touched.drain(..) {
            let tree = &mut forest.trees[number as usize];
            if tree.shared == 0 {
                self.free_labels
                    .extend(Some(std::mem::take(&mut tree.label)).filter(|&it| it != 0));
            } else if tree.label == 0 || totals != tree.totals() {
                if tree.label == 0 {
                    tree.label = self.free_labels.pop().unwrap_or_else(|| {
                        self.ports += 1;
                        self.ports * self.shards + self.me
                    });
                }
                top.push(Kind::Totals, (tree.label, tree.totals()));
            }
        }
    }

    /// An open tree with seams keeps its label, so that its ghosts need not speak again. The top is given an edge from
    /// that to the label of its upper tree, which has the totals.
    fn publish_seams(&mut self, forest: &mut Forest, top: &mut Packet) {
        let Some(upper) = &mut forest.upper else { return };
        self.publish_totals(&mut upper.forest, top);
        self.lifted.resize(upper.trees.len(), (0, 0));
        for number in upper.forest.moved.drain(..) {
            let (it, tree) = (upper.forest.graph.at(number), upper.trees[number as usize]);
            let labels =
                (forest.trees[tree as usize].label, upper.forest.trees[it.tree as usize].label);
            let new = if it.is(Vertex::SHARED) { labels } else { (0, 0) };
            let old = std::mem::replace(&mut self.lifted[number as usize], new);
            Self::count(&mut self.edges, old.0, old.1, -1);
            Self::count(&mut self.edges, new.0, new.1, 1);
        }
    }

    pub fn publish(&mut self, forest: &mut Forest, out: &mut [Packet]) {
        let (top, shards) = out.split_last_mut().expect("the top has a packet");
        self.publish_totals(forest, top);
        self.publish_seams(forest, top);
        for (at, &number) in forest.moved.iter().enumerate() {
            forest.moved.get(at + 8).inspect(|&&it| self.prefetch(it));
            let (it, told) = (forest.graph.at(number), &mut self.told[number as usize]);
            let new = if it.is(Vertex::SHARED) { forest.trees[it.tree as usize].label } else { 0 };
            let old = std::mem::replace(&mut told.own, new);
            if old == new {
            } else if u32::from(it.home) != self.me {
                shards[it.home as usize].push(Kind::Ghost, (it.id, new.max(self.me)));
            } else {
                let labels = Self::ghost_labels(told, &self.several, it, number);
                for &ghost in labels {
                    Self::count(&mut self.edges, old, ghost, -1);
                    Self::count(&mut self.edges, new, ghost, 1);
                }
            }
        }
        forest.moved.clear();
        let used = self.edges.len();
        for (labels, delta) in self.edges.drain().filter(|it| it.1 != 0) {
            let count = self.counts.entry(labels).or_default();
            let old = std::mem::replace(count, count.strict_add_signed(delta as i32));
            if *count == 0 {
                self.counts.remove(&labels);
                top.push(Kind::Edge, (labels, -1i8));
            } else if old == 0 {
                top.push(Kind::Edge, (labels, 1i8));
            }
        }
        self.edges.shrink_to(4 * used + 1024);
    }
}
