//! Joins light pieces, by a second search in which each is a vertex.
//!
//! A search advances a few links in a round, so on a deep graph it meets another while it is still light. To let it run
//! further would cost a hop for each link. Two searches give the square of the size, for twice the hops.

use super::message::Message;
use super::owner::Owner;
use super::search::Search;
use super::staged::{GROUP, Id, Role, Stage};
use super::staging::{Keys, Staging};

/// The light pieces whose roots are this owner's, and the links between pieces. A piece goes by its root's account.
#[derive(Default)]
pub struct Pieces {
    pub staging: Staging,
    pub search: Search,
}

impl Pieces {
    pub fn new(keys: Keys) -> Self {
        Self { staging: Staging::new(keys), search: Search::default() }
    }

    /// Has the vertices of some of the `light` pieces told their root. Returns of how many.
    pub fn name(first: &mut Search, light: &[Id], out: &mut Vec<Message>) -> usize {
        light.iter().for_each(|&id| name_children(first, id, out));
        light.len()
    }

    /// Tells the far ends of one bucket's links which piece the near end is in. Returns how many places it has looked at.
    pub fn introduce(first: &Search, bucket: usize, out: &mut Vec<Message>) -> usize {
        let bucket = &first.staged.buckets[bucket];
        for (vertex, root) in bucket.vertices.iter().filter_map(|it| Some((it, it.root()?))) {
            let ends = bucket.ends(vertex).iter();
            let once = ends.filter(|it| it.role == Role::Offered && vertex.account < it.far);
            out.extend(once.map(|it| Message::Beside { to: it.far, root }));
        }
        bucket.vertices.len()
    }

    /// Takes up to [`GROUP`] messages of those two rounds.
    pub fn handle(
        &mut self,
        first: &mut Search,
        messages: &[Message],
        owner: &mut impl Owner,
        out: &mut Vec<Message>,
    ) {
        let ids = first.staged.find(messages.iter().map(Message::account));
        for (&message, id) in messages.iter().zip(ids) {
            let id = id.expect("it has taken part in the search");
            match message {
                Message::Name { root, .. } => {
                    first.staged[id].set_root(root);
                    name_children(first, id, out);
                }
                Message::Beside { root, .. } => {
                    if let Some(own) = first.staged[id].root().filter(|&it| it != root) {
                        let both = [(own, root), (root, own)];
                        out.extend(both.map(|(to, far)| Message::Border { to, far }));
                    }
                }
                Message::Border { to, far } => {
                    if let Some(bucket) = self.staging.add(to, far, 0, 1) {
                        self.sort(bucket, owner);
                    }
                }
                _ => unreachable!("the first search is over"),
            }
        }
    }

    /// Adds up a bucket's links, and returns how many it had. No light piece has enough of them to be made a hub.
    pub fn sort(&mut self, bucket: usize, owner: &mut impl Owner) -> usize {
        self.staging.sort(bucket, u32::MAX, &mut self.search.dealer, owner)
    }

    /// Makes vertices of the next bucket, with the weights and wishes of their pieces. Returns the cost.
    pub fn add_bucket(&mut self, first: &Search, owner: &impl Owner) -> usize {
        let cost = self.search.staged.add_bucket(&mut self.staging, owner) as usize;
        self.search.find_leaves();
        let bucket = self.search.staged.buckets.last_mut().expect("one has been added");
        for vertices in bucket.vertices.chunks_mut(GROUP) {
            let ids = first.staged.find(vertices.iter().map(|it| it.account));
            for (vertex, id) in vertices.iter_mut().zip(ids).filter(|it| it.0.stage != Stage::Empty)
            {
                let root = &first.staged[id.expect("a piece goes by its root")];
                (vertex.weight, vertex.home) = (root.weight, root.home);
            }
        }
        cost
    }

    /// Places up to [`GROUP`] `light` pieces where the second search has put them, or else by themselves.
    pub fn place(&self, first: &mut Search, light: &[Id], out: &mut Vec<Message>) -> usize {
        let joined = self.search.staged.find(light.iter().map(|&it| first.staged[it].account));
        for (&id, joined) in light.iter().zip(joined) {
            match joined.and_then(|it| self.search.staged[it].home) {
                Some(home) => first.place(id, home, out),
                None => first.deal(id, out),
            }
        }
        light.len()
    }
}

fn name_children(first: &Search, id: Id, out: &mut Vec<Message>) {
    let root = first.staged[id].root().expect("its piece is light");
    let children = first.staged.ends(id).iter().filter(|it| it.role == Role::Child);
    out.extend(children.map(|it| Message::Name { to: it.far, root }));
}
