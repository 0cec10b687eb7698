//! Which tree has each of a worker's ports, and which ports of each [class](crate::middles) are free.

use tidewater_dataflow::Array;

use super::verdicts::Verdicts;
use crate::fetch::prefetch;
use crate::forest::{Forest, Tier};
use crate::ids::{FIRST_PORT, Port};
use crate::middles::Middles;
use crate::numbering::{Tags, WRAPPED};

/// Ports are sparse while fewer than one in so many are in use.
const SPARSE: u32 = 4;

pub struct Ports {
    middles: Middles,
    /// By port, its tree as [`code`] gives it, or 0.
    trees: Array<u32>,
    /// By class. Every port that `trees` has is in use or is here.
    free: Vec<Vec<Port>>,
    in_use: u32,
}

fn code((tier, tree): (Tier, u32)) -> u32 {
    tree.strict_mul(2) | u32::from(tier == Tier::Upper)
}

impl Ports {
    /// Between epochs, when every label has a verdict.
    pub fn of(forest: &Forest, verdicts: &Verdicts, tags: Tags, middles: Middles) -> Self {
        let (mut trees, mut in_use) = (Array::zeros(FIRST_PORT.index()), 0);
        for tier in [Tier::Lower, Tier::Upper] {
            for (tree, number) in forest.trees(tier).iter().zip(0..).filter(|it| it.0.label != 0) {
                let port = tags.port(tree);
                assert!((FIRST_PORT.0..verdicts.ports()).contains(&port.0), "{WRAPPED}");
                trees.grow_to(port.index() + 1);
                assert!(trees[port.index()] == 0, "{WRAPPED}");
                trees[port.index()] = code((tier, number));
                in_use += 1;
            }
        }
        let free = vec![Vec::new(); middles.classes() as usize];
        let mut ports = Self { middles, trees, free, in_use };
        for port in (FIRST_PORT.0..ports.len()).rev().map(Port) {
            if ports.tree(port).is_none() {
                ports.list_as_free(port);
            }
        }
        ports
    }

    /// No later port is in use.
    pub fn len(&self) -> u32 {
        u32::try_from(self.trees.len()).expect("a worker has fewer than 2^32 ports")
    }

    #[inline]
    pub fn prefetch(&self, port: Port) {
        prefetch(&self.trees, port.index());
    }

    #[inline]
    pub fn tree(&self, port: Port) -> Option<(Tier, u32)> {
        let code = self.trees.get(port.index()).filter(|&&it| it != 0)?;
        Some((if code % 2 == 0 { Tier::Lower } else { Tier::Upper }, code / 2))
    }

    /// A port of that class, as a rule. Each port takes memory, so trees that all wish for one class do not all get it.
    #[inline]
    pub fn take(&mut self, class: u32, tree: (Tier, u32)) -> Port {
        loop {
            if let Some(port) = self.free[class as usize].pop().or_else(|| self.instead(class)) {
                let old = std::mem::replace(&mut self.trees[port.index()], code(tree));
                assert!(old == 0, "no two trees have one port");
                self.in_use += 1;
                return port;
            }
            let port = Port(self.len());
            self.trees.grow_to(port.index() + 1);
            self.list_as_free(port);
        }
    }

    /// A free port of another class, if there are many. The class of heavy trees is no mere wish.
    fn instead(&mut self, class: u32) -> Option<Port> {
        let Middles { count, sparse_ports, .. } = self.middles;
        let is_sparse = self.len() >= sparse_ports && self.in_use < self.len() / SPARSE;
        if !is_sparse || class >= count {
            return None;
        }
        self.free[..count as usize].iter_mut().find_map(Vec::pop)
    }

    #[inline]
    pub fn give_back(&mut self, port: Port, tree: (Tier, u32)) {
        let old = std::mem::take(&mut self.trees[port.index()]);
        assert!(old == code(tree), "a tree gives back its own port");
        self.in_use -= 1;
        self.list_as_free(port);
    }

    #[inline]
    fn list_as_free(&mut self, port: Port) {
        let class = port.index() % self.free.len();
        self.free[class].push(port);
    }
}
