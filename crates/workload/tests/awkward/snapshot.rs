//! Plain measurements of a generated graph, taken from its rows alone.

use hashbrown::{HashMap, HashSet};
use tidewater_workload::oracle::{Graph, Rings};
use tidewater_workload::{Change, Part, Recipe, Shape, Workload};

/// How many accounts the measured graphs have.
pub const ACCOUNTS: usize = 40_000;
/// How many links an ordinary epoch of that size adds.
pub const RATE: usize = 100;

/// The graph at the end of one epoch.
pub struct Snapshot {
    pub changes: Vec<Change>,
    pub links: HashSet<(u64, u64)>,
    pub rings: Rings,
    /// The sizes of the rings of two or more, largest first.
    pub sizes: Vec<usize>,
    neighbours: HashMap<u64, Vec<u64>>,
}

pub fn workload(shape: Shape) -> Workload {
    Workload::new(Recipe::new(shape, 0.0001, 5)).unwrap()
}

/// Epochs `0..N` of a shape.
pub fn epochs<const N: usize>(shape: Shape) -> [Snapshot; N] {
    let (workload, mut graph) = (workload(shape), Graph::default());
    std::array::from_fn(|epoch| {
        let changes = workload.changes(epoch as u64, Part::WHOLE);
        graph.apply(changes.iter().copied());
        Snapshot::new(&graph, changes)
    })
}

impl Snapshot {
    fn new(graph: &Graph, changes: Vec<Change>) -> Self {
        let rings = graph.rings();
        let mut sizes = HashMap::<u64, usize>::new();
        rings.iter().for_each(|(_, ring)| *sizes.entry(ring).or_insert(1) += 1);
        let mut sizes: Vec<usize> = sizes.into_values().collect();
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let mut neighbours = HashMap::<u64, Vec<u64>>::new();
        for (from, to) in graph.links() {
            neighbours.entry(from).or_default().push(to);
            neighbours.entry(to).or_default().push(from);
        }
        Self { changes, links: graph.links().collect(), rings, sizes, neighbours }
    }

    /// How many links an account has.
    pub fn degree(&self, account: u64) -> usize {
        self.neighbours.get(&account).map_or(0, Vec::len)
    }

    /// The accounts that have at least `links` links.
    pub fn with_degree(&self, links: usize) -> HashSet<u64> {
        self.neighbours.keys().copied().filter(|&account| self.degree(account) >= links).collect()
    }

    /// How many links could go without splitting a ring. A forest has none.
    pub fn spare_links(&self) -> usize {
        self.links.len() + self.sizes.len() - self.neighbours.len()
    }

    /// How many accounts have another ring than they had in `before`.
    pub fn moved_since(&self, before: &Self) -> usize {
        let linked: HashSet<_> = self.neighbours.keys().chain(before.neighbours.keys()).collect();
        linked.into_iter().filter(|&&it| self.rings.ring(it) != before.rings.ring(it)).count()
    }

    /// The length of a long shortest path in the largest ring. In a tree it is the longest.
    pub fn depth(&self) -> usize {
        let mut sizes = HashMap::<u64, usize>::new();
        self.rings.iter().for_each(|(_, ring)| *sizes.entry(ring).or_default() += 1);
        let largest = sizes.into_iter().max_by_key(|&(ring, size)| (size, ring)).unwrap().0;
        let farthest = self.levels(largest).pop().unwrap().into_iter().min().unwrap();
        self.levels(farthest).len() - 1
    }

    /// The accounts at each distance from `start`.
    fn levels(&self, start: u64) -> Vec<Vec<u64>> {
        let mut seen = HashSet::<u64>::from([start]);
        let next = |level: &Vec<u64>| {
            let reached = level.iter().flat_map(|account| &self.neighbours[account]).copied();
            let new: Vec<u64> = reached.filter(|&account| seen.insert(account)).collect();
            (!new.is_empty()).then_some(new)
        };
        std::iter::successors(Some(vec![start]), next).collect()
    }
}

/// The rings that some links form.
pub fn rings_of<'a>(links: impl IntoIterator<Item = &'a (u64, u64)>) -> Snapshot {
    let mut graph = Graph::default();
    graph.apply(links.into_iter().map(|&(from, to)| Change { from, to, delta: 1 }));
    Snapshot::new(&graph, Vec::new())
}
