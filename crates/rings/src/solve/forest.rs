//! One worker's part of a union-find over the open segments, which runs free, with no rounds.
//!
//! A *set* is a tree of segments that are known to be in one ring, and its root has their totals. A
//! root only ever takes a parent of higher rank, so no order of messages can make a cycle, and since
//! ranks are random, trees are of logarithmic depth.
//!
//! A root whose set has grown *heavy* outranks all that are light, and takes no parent. That bounds
//! the messages that meet at any one root. Heavy sets are few, and the coordinator unites them.

use smallvec::SmallVec;

use super::message::{Message, Name};
use super::totals::Totals;
use crate::block::Members;
use crate::ids::SegmentId;
use crate::map::Map;

pub struct Node {
    class: u8,
    parent: Option<Name>,
    /// At a root, those of its whole set, less what it has reported to the coordinator.
    pub totals: Totals,
    /// The segments whose totals came to rest here, and which hear its verdicts.
    pub children: SmallVec<[SegmentId; 2]>,
    /// The segment's own accounts.
    pub members: Members,
}

/// The most neighbours that a heavy set reports in a round. If one that was dropped was needed, the set
/// will not be a whole ring, and a search will find the link.
const MOST_ADJACENT: usize = 12;

#[derive(Default)]
pub struct Forest {
    nodes: Map<SegmentId, Node>,
    heavy: u64,
    salt: u64,
    /// For each local heavy set, some of the others that it is linked to.
    adjacent: Map<SegmentId, Vec<SegmentId>>,
    /// How many nodes the last epoch had.
    added: usize,
}

impl Forest {
    pub fn begin_epoch(&mut self, heavy: u32, salt: u64) {
        self.nodes.clear();
        self.nodes.shrink_to(2 * std::mem::take(&mut self.added));
        (self.heavy, self.salt) = (heavy.into(), salt);
    }

    pub fn add(&mut self, id: SegmentId, members: Members, totals: Totals) -> Name {
        let class =
            if totals.weight >= self.heavy { Name::HEAVY } else { totals.weight.ilog2() as u8 };
        let node = Node { class, parent: None, totals, children: SmallVec::new(), members };
        self.nodes.insert(id, node);
        self.added += 1;
        Name { id, class }
    }

    pub fn name(&self, id: SegmentId) -> Name {
        Name { id, class: self.nodes[&id].class }
    }

    pub fn node(&mut self, id: SegmentId) -> Option<&mut Node> {
        self.nodes.get_mut(&id)
    }

    pub fn remove(&mut self, id: SegmentId) -> Node {
        self.nodes.remove(&id).expect("a segment has one answer")
    }

    pub fn roots(&self) -> Vec<Name> {
        let roots = self.nodes.iter().filter(|(_, node)| node.parent.is_none());
        roots.map(|(&id, node)| Name { id, class: node.class }).collect()
    }

    /// A probe from `source` has reached the local segment `target`.
    pub fn probed(&mut self, source: Name, target: SegmentId, out: &mut Vec<Message>) {
        let (target, is_local_root) = self.climb(self.name(target));
        // What a heavy set finds goes back to it, so that one with few neighbours loses none of them.
        match (source.is_heavy(), target.is_heavy()) {
            (true, true) if source.id == target.id => {}
            (true, true) => out.push(Message::Adjacent(source.id, target.id)),
            (true, false) if !is_local_root => out.push(Message::Climb(source, target.id)),
            _ => self.unite(source, target, out),
        }
    }

    pub fn unite(&mut self, a: Name, b: Name, out: &mut Vec<Message>) {
        let (a, b) = (self.climb(a), self.climb(b));
        let is_ordered = a.0.rank(self.salt) < b.0.rank(self.salt);
        let ((low, is_local_root), (high, _)) = if is_ordered { (a, b) } else { (b, a) };
        if low.id == high.id {
            // They are already one set.
        } else if low.is_heavy() {
            // A segment that is heavy by itself has probes of its own to find its neighbours.
            let grown =
                [(low, high), (high, low)].into_iter().filter(|it| it.0.class == Name::GROWN);
            out.extend(grown.map(|(set, other)| Message::Adjacent(set.id, other.id)));
        } else if is_local_root {
            let node = self.nodes.get_mut(&low.id).expect("it is local");
            node.parent = Some(high);
            let totals = node.totals;
            self.join(high.id, low.id, &totals, out);
        } else {
            out.push(Message::Unite(low, high));
        }
    }

    pub fn join(
        &mut self,
        into: SegmentId,
        child: SegmentId,
        totals: &Totals,
        out: &mut Vec<Message>,
    ) {
        let (into, _) = self.climb(Name { id: into, class: 0 });
        let Some(root) = self.nodes.get_mut(&into.id) else {
            return out.push(Message::Join { into: into.id, child, totals: *totals });
        };
        root.totals.add(totals);
        root.children.push(child);
        if root.totals.weight >= self.heavy {
            root.class = root.class.max(Name::GROWN);
        }
    }

    pub fn note_adjacent(&mut self, own: SegmentId, other: SegmentId) {
        let adjacent = self.adjacent.entry(own).or_default();
        if adjacent.len() < MOST_ADJACENT && !adjacent.contains(&other) {
            adjacent.push(other);
        }
    }

    /// The links between heavy sets that this round has found.
    pub fn take_edges(&mut self) -> Vec<(SegmentId, Vec<SegmentId>)> {
        self.adjacent.drain().collect()
    }

    /// Follows parents for as long as they are local. Also says whether that ended at a root.
    #[inline]
    fn climb(&self, mut name: Name) -> (Name, bool) {
        while let Some(node) = self.nodes.get(&name.id) {
            match node.parent {
                Some(parent) => name = parent,
                None => return (Name { class: node.class, ..name }, true),
            }
        }
        (name, false)
    }
}
