//! Two random edges for each node. Each epoch after that load replaces the oldest few.

pub type Edge = (u64, u64);
pub type Changes = Vec<(Edge, i64)>;

#[derive(Clone, Copy)]
pub struct Workload {
    pub nodes: u64,
    /// In each epoch after the load.
    pub changes: u64,
    pub epochs: u64,
}

impl Workload {
    /// One of so many equal parts of the load.
    pub fn load(&self, part: u64, parts: u64) -> Changes {
        let bound = |part| 2 * self.nodes * part / parts;
        (bound(part)..bound(part + 1)).map(|it| (self.edge(it), 1)).collect()
    }

    /// The changes of an epoch from 1 on.
    pub fn epoch(&self, epoch: u64) -> Changes {
        let oldest = (epoch - 1) * (self.changes / 2)..epoch * (self.changes / 2);
        oldest.flat_map(|it| [(self.edge(it), -1), (self.edge(2 * self.nodes + it), 1)]).collect()
    }

    fn edge(&self, number: u64) -> Edge {
        let mut random = fastrand::Rng::with_seed(number).fork();
        (random.u64(..self.nodes), random.u64(..self.nodes))
    }
}
