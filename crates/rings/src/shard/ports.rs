//! Which tree has each of a worker's ports, and which ports of each [class](crate::middles) are free.

use tidewater_dataflow::Array;

use crate::fetch::prefetch;
use crate::forest::{Forest, Tier};
use crate::ids::FIRST_PORT;
use crate::middles::Middles;

pub struct Ports {
    /// By port, its tree as [`code`] gives it, or 0.
    trees: Array<u32>,
    /// By class. Every port that `trees` has is in use or is here.
    free: Vec<Vec<u32>>,
}

fn code((tier, tree): (Tier, u32)) -> u32 {
    tree.strict_mul(2) | u32::from(tier == Tier::Upper)
}

impl Ports {
    pub fn of(forest: &Forest, middles: Middles) -> Self {
        let mut trees = Array::zeros(FIRST_PORT as usize);
        for tier in [Tier::Lower, Tier::Upper] {
            for (tree, number) in forest.trees(tier).iter().zip(0..).filter(|it| it.0.label != 0) {
                let port = (tree.label / middles.workers) as usize;
                trees.grow_to(port + 1);
                trees[port] = code((tier, number));
            }
        }
        let mut ports = Self { trees, free: vec![Vec::new(); middles.classes() as usize] };
        for port in (FIRST_PORT..ports.len()).rev() {
            if ports.tree(port).is_none() {
                ports.give_back(port);
            }
        }
        ports
    }

    /// No later port is in use.
    pub fn len(&self) -> u32 {
        self.trees.len() as u32
    }

    #[inline]
    pub fn prefetch(&self, port: u32) {
        prefetch(&self.trees, port as usize);
    }

    #[inline]
    pub fn tree(&self, port: u32) -> Option<(Tier, u32)> {
        let code = self.trees.get(port as usize).filter(|&&it| it != 0)?;
        Some((if code % 2 == 0 { Tier::Lower } else { Tier::Upper }, code / 2))
    }

    #[inline]
    pub fn take(&mut self, class: u32, tree: (Tier, u32)) -> u32 {
        loop {
            if let Some(port) = self.free[class as usize].pop() {
                self.trees[port as usize] = code(tree);
                return port;
            }
            self.trees.grow_to(self.trees.len() + 1);
            self.give_back(self.len() - 1);
        }
    }

    #[inline]
    pub fn give_back(&mut self, port: u32) {
        self.trees[port as usize] = 0;
        let class = port as usize % self.free.len();
        self.free[class].push(port);
    }
}
