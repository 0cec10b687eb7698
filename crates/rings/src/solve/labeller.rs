//! Finds, on one worker, which sets the probes that were sent ahead connect.
//!
//! That takes two hops however long a chain of sets is. It is affordable because the labeller knows sets
//! only by their [numbers](super::edges): an edge is six bytes, and the union-find is one array.
//!
//! Each component gets a *label*, which is the number of one of its sets. No answer depends on labels
//! being complete, only on each joining sets that are truly connected.

use tidewater::WorkerId;

use super::edges::{Edges, Labels, Number};
use super::message::Message;

/// The most sets whose totals meet at one root of the forest. A larger component is coordinated.
const MOST_AT_A_ROOT: u32 = 128;

/// Added to the size of a component, in place of its root's parent.
const ROOT: u32 = 1 << 31;

#[derive(Default)]
pub struct Labeller {
    received: Vec<(WorkerId, Edges)>,
    parents: Vec<u32>,
}

impl Labeller {
    /// Takes a worker's edges. Once all workers' are in, it sends the labels.
    pub fn receive(&mut self, from: WorkerId, edges: Edges, workers: u32, out: &mut Vec<Message>) {
        self.received.push((from, edges));
        if self.received.len() < workers as usize {
            return;
        }
        let mut all = std::mem::take(&mut self.received);
        all.sort_unstable_by_key(|it| it.0);
        let (mut firsts, mut numbers) = (Vec::new(), Vec::new());
        for (worker, edges) in &all {
            firsts.push(numbers.len());
            numbers.extend((0..edges.sets).map(|index| Number::new(*worker, index)));
        }
        self.parents.clear();
        self.parents.resize(numbers.len(), ROOT + 1);
        for ((_, edges), &first) in all.iter().zip(&firsts) {
            for &(own, far) in &edges.pairs {
                let far = firsts[far.worker().index()] + usize::from(far.index);
                self.unite(far, first + usize::from(own));
            }
            for &own in &edges.coordinated {
                let (root, size) = self.root(first + usize::from(own));
                self.parents[root] = ROOT + size.max(MOST_AT_A_ROOT + 1);
            }
        }
        for ((worker, edges), &first) in all.iter().zip(&firsts).filter(|it| it.0.1.sets > 0) {
            let mut labels = Labels::default();
            for index in 0..edges.sets {
                match self.root(first + usize::from(index)) {
                    (_, 1) => {}
                    (root, ..=MOST_AT_A_ROOT) => labels.small.push((index, numbers[root])),
                    (root, _) => labels.large.push((index, numbers[root])),
                }
            }
            out.push(Message::Labels(*worker, labels.into()));
        }
    }

    /// A tie goes to `far`, which is on a random worker, so labels are spread evenly.
    fn unite(&mut self, far: usize, own: usize) {
        let (far, own) = (self.root(far), self.root(own));
        if far.0 != own.0 {
            let (root, child) = if far.1 >= own.1 { (far.0, own.0) } else { (own.0, far.0) };
            (self.parents[root], self.parents[child]) = (ROOT + far.1 + own.1, root as u32);
        }
    }

    /// A set's root, and the size of its component.
    #[inline]
    fn root(&mut self, mut at: usize) -> (usize, u32) {
        let mut root = at;
        while self.parents[root] < ROOT {
            root = self.parents[root] as usize;
        }
        while at != root {
            at = std::mem::replace(&mut self.parents[at], root as u32) as usize;
        }
        (root, self.parents[root] - ROOT)
    }
}
