//! All that history remembers of a shard's forests and verdicts.
//!
//! A slot holds a [`Member`]. From its tree, a chain of [`Node`]s leads to its ring:
//!
//! ```text
//! tree ─▶ upper slot ─▶ upper tree ─▶ port ─▶ alias ─▶ ring
//! ```
//!
//! The chain leaves out the nodes that a tree does not have. A giant that gains an account thus changes one node.

use crate::forest::{Tier, Tree};
use crate::graph::Vertex;
use crate::ids::{Port, Slot};
use crate::look_up::Ring;
use crate::numbering::Tags;
use crate::shard::Shard;
use crate::top::Verdict;

/// What a slot holds.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Member {
    pub id: u64,
    /// 0 for a ghost, and for an account that is alone.
    pub tree: u32,
    /// One of the constants, or more if it is at home and has ghosts.
    pub role: u32,
}

impl Member {
    const NOBODY: u32 = 0;
    const GHOST: u32 = 1;
    const WHOLE: u32 = 2;

    /// Its slot must not be blank.
    #[inline]
    pub fn of(vertex: &Vertex) -> Self {
        if vertex.is(Vertex::FREE) {
            Self::default()
        } else if vertex.home().is_some() {
            Self { id: vertex.id, tree: 0, role: Self::GHOST }
        } else {
            let ghosts = 2 * u32::from(vertex.ghosts()) + u32::from(vertex.is(Vertex::SPARE));
            Self { id: vertex.id, tree: vertex.tree, role: Self::WHOLE + ghosts }
        }
    }

    /// The id counts only if the role is that of an account.
    #[inline]
    pub fn with(id: u64, tree: u32, role: u32) -> Self {
        Self { id: id * u64::from(role != Self::NOBODY), tree, role }
    }

    #[inline]
    pub fn now(shard: &Shard, slot: Slot) -> Self {
        let graph = shard.forest.graph();
        if slot == 0 || graph.is_blank(slot) { Self::default() } else { Self::of(graph.at(slot)) }
    }

    #[inline]
    pub fn account(&self) -> Option<u64> {
        (self.role != Self::NOBODY).then_some(self.id)
    }

    #[inline]
    pub fn is_at_home(&self) -> bool {
        self.role >= Self::WHOLE
    }

    /// Whether other workers may have some of the account's links.
    #[inline]
    pub fn is_split(&self) -> bool {
        self.role == Self::GHOST || self.role > Self::WHOLE
    }

    /// At its home: on how many other workers the account has ends, if that is known.
    pub fn ghosts(&self) -> Option<u32> {
        self.role.is_multiple_of(2).then(|| (self.role - Self::WHOLE) / 2)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Tree = 1,
    UpperSlot,
    UpperTree,
    Port,
    Alias,
}

/// A kind and an index, in one number that is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(pub u32);

impl Node {
    pub const KINDS: u32 = 8;

    #[inline]
    pub fn new(kind: Kind, index: u32) -> Self {
        Self(index.strict_mul(Self::KINDS) + kind as u32)
    }

    #[inline]
    pub fn tree(tier: Tier, tree: u32) -> Self {
        Self::new(if tier == Tier::Lower { Kind::Tree } else { Kind::UpperTree }, tree)
    }

    #[inline]
    pub fn kind(self) -> Kind {
        use Kind::{Alias, Port, Tree, UpperSlot, UpperTree};
        [Tree, UpperSlot, UpperTree, Port, Alias][(self.0 % Self::KINDS) as usize - 1]
    }

    #[inline]
    pub fn index(self) -> u32 {
        self.0 / Self::KINDS
    }

    #[inline]
    pub fn prefetch(self, shard: &Shard) {
        let (forest, index) = (&shard.forest, self.index());
        match self.kind() {
            Kind::Tree => forest.prefetch_tree(Tier::Lower, index),
            Kind::UpperSlot => forest.graph_of(Tier::Upper).prefetch_vertex(index),
            Kind::UpperTree => forest.prefetch_tree(Tier::Upper, index),
            Kind::Port => shard.prefetch_verdict(Port(index)),
            Kind::Alias => {}
        }
    }
}

/// Where a node leads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Next {
    /// It is not in use.
    Nothing,
    Node(Node),
    Ring(Ring),
}

impl Next {
    #[inline]
    pub fn of_tree(tree: &Tree, tags: Tags) -> Self {
        if tree.size == 0 {
            Self::Nothing
        } else if tree.upper != 0 {
            Self::Node(Node::new(Kind::UpperSlot, tree.upper))
        } else if tree.label != 0 {
            Self::Node(Node::new(Kind::Port, tags.port(tree).0))
        } else {
            Self::Ring(tree.ring())
        }
    }

    #[inline]
    pub fn of_upper_slot(vertex: &Vertex) -> Self {
        match vertex.tree {
            0 => Self::Nothing,
            tree => Self::Node(Node::new(Kind::UpperTree, tree)),
        }
    }

    #[inline]
    pub fn of_verdict(verdict: Option<Verdict>) -> Self {
        match verdict {
            None => Self::Nothing,
            Some(Verdict::Ring(ring)) => Self::Ring(ring),
            Some(Verdict::Giant(alias)) => Self::Node(Node::new(Kind::Alias, alias)),
        }
    }

    #[inline]
    pub fn now(shard: &Shard, node: Node) -> Self {
        let (forest, index) = (&shard.forest, node.index());
        let of_tree = |tier| Self::of_tree(forest.tree(tier, index), shard.tags());
        match node.kind() {
            Kind::Tree => of_tree(Tier::Lower),
            Kind::UpperSlot => Self::of_upper_slot(forest.vertex(Tier::Upper, index)),
            Kind::UpperTree => of_tree(Tier::Upper),
            Kind::Port => Self::of_verdict(shard.verdict(Port(index))),
            Kind::Alias => shard.giant(index).map_or(Self::Nothing, Self::Ring),
        }
    }

    /// As two numbers, of which the second is 0 unless it is a ring.
    pub fn encode(self) -> [u64; 2] {
        match self {
            Self::Nothing => [0, 0],
            Self::Node(node) => [node.0.into(), 0],
            Self::Ring(ring) => [ring.id, ring.size],
        }
    }

    pub fn decode(numbers: [u64; 2]) -> Self {
        match numbers {
            [0, 0] => Self::Nothing,
            [node, 0] => Self::Node(Node(node as u32)),
            [id, size] => Self::Ring(Ring { id, size }),
        }
    }
}
