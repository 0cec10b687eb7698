//! One rank's part in the distributed protocol.
//!
//! A rank adds its workers' reports to its children's, and sends the sum to its parent. Because
//! reports are added whole and channels deliver in order, exactly once, the root has always applied
//! **a prefix of every worker's steps**. That is all that safety needs, so the caller may hold a
//! sum for as long as it likes: when to call [`Protocol::send_up`] is a matter of speed alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::root::Root;
use crate::reliable::{Content, Endpoint, Packet};
use crate::{Advance, Aggregate, Epoch, Generation, Outstanding, Paths, Rank, Report, Tree};

/// What one rank sends to its parent or to a child.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Message<A> {
    /// The generation that it belongs to. Any other ignores it.
    pub generation: Generation,
    /// The channel's packet.
    pub packet: Packet<Body<A>>,
}

/// The payload of a [`Message`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Body<A> {
    /// From a child.
    Report(Report<A>),
    /// From the parent.
    Advance(Advance<A>),
}

/// A message that no correct rank of this generation would send. It is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("rank {0} sent progress that does not fit this dataflow: run one build on every node")]
pub struct Malformed(pub Rank);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role<A> {
    Root(Box<Root<A>>),
    Branch { parent: Rank, sum: Report<A> },
}

/// One rank's state in the protocol. Reports and messages go in; messages and advances come out.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Protocol<A> {
    paths: Arc<Paths>,
    generation: Generation,
    rank: Rank,
    tree: Tree,
    role: Role<A>,
    endpoints: BTreeMap<Rank, Endpoint<Body<A>>>,
    for_workers: Advance<A>,
    for_children: Advance<A>,
    outgoing: Vec<(Rank, Packet<Body<A>>)>,
}

impl<A: Aggregate> Protocol<A> {
    /// The state of `rank` as `generation` begins, with `first` as its first epoch.
    pub fn new(
        paths: Arc<Paths>,
        generation: Generation,
        tree: Tree,
        rank: Rank,
        first: Epoch,
    ) -> Self {
        let role = match tree.parent(rank) {
            Some(parent) => Role::Branch { parent, sum: Report::default() },
            None => Role::Root(Box::new(Root::new(paths.clone(), tree, first))),
        };
        let neighbours = tree.children(rank).chain(tree.parent(rank));
        let endpoints = neighbours.map(|neighbour| (neighbour, Endpoint::default())).collect();
        let (for_workers, for_children, outgoing) = Default::default();
        let mut protocol = Self {
            paths,
            generation,
            rank,
            tree,
            role,
            endpoints,
            for_workers,
            for_children,
            outgoing,
        };
        if let Role::Root(root) = &mut protocol.role {
            let opening = root.opening();
            protocol.pass_down(opening);
        }
        protocol
    }

    /// Takes in one or more whole steps of a local worker. A worker's steps must come in order.
    pub fn report(&mut self, report: Report<A>) {
        self.add(self.rank, report);
    }

    /// Takes in a message from another rank.
    pub fn receive(&mut self, from: Rank, message: Message<A>) -> Result<(), Malformed> {
        if message.generation != self.generation {
            return Ok(());
        }
        if matches!(&message.packet.content, Content::Payload(_, body) if !self.fits(from, body)) {
            return Err(Malformed(from));
        }
        let received =
            self.endpoints.get_mut(&from).ok_or(Malformed(from))?.receive(message.packet);
        self.outgoing.extend(received.replies.into_iter().map(|reply| (from, reply)));
        for body in received.delivered {
            match body {
                Body::Report(report) => self.add(from, report),
                Body::Advance(advance) => self.pass_down(advance),
            }
        }
        Ok(())
    }

    /// Whether a sum is waiting for [`Protocol::send_up`].
    pub fn has_sum(&self) -> bool {
        matches!(&self.role, Role::Branch { sum, .. } if !sum.is_empty())
    }

    /// Sends the parent everything heard since last time, as one sum.
    pub fn send_up(&mut self) {
        if let Role::Branch { parent, sum } = &mut self.role
            && !sum.is_empty()
        {
            let (parent, sum) = (*parent, std::mem::take(sum));
            self.send(parent, Body::Report(sum));
        }
    }

    /// Whether an advance is waiting for [`Protocol::send_down`].
    pub fn has_advance(&self) -> bool {
        !self.for_children.is_empty()
    }

    /// Sends each child the advances that have piled up since last time, as one.
    pub fn send_down(&mut self) {
        let advance = std::mem::take(&mut self.for_children);
        if !advance.is_empty() {
            for child in self.tree.children(self.rank) {
                self.send(child, Body::Advance(advance.clone()));
            }
        }
    }

    /// To be called at a steady pace while the protocol is not quiet, to repair lost messages.
    pub fn tick(&mut self) {
        for (neighbour, endpoint) in &mut self.endpoints {
            self.outgoing.extend(endpoint.tick().map(|packet| (*neighbour, packet)));
        }
    }

    /// Whether every message to and from this rank has been acknowledged.
    pub fn is_quiet(&self) -> bool {
        self.endpoints.values().all(Endpoint::is_quiet)
    }

    /// The neighbours that are late in acknowledging.
    pub fn overdue(&self) -> impl Iterator<Item = Rank> {
        self.endpoints.iter().filter(|(_, endpoint)| endpoint.is_overdue()).map(|(rank, _)| *rank)
    }

    /// Whether there is an advance to send down, or a message to take.
    pub fn has_messages(&self) -> bool {
        !self.outgoing.is_empty() || self.has_advance()
    }

    /// The messages to send.
    pub fn take_messages(&mut self) -> Vec<(Rank, Message<A>)> {
        let generation = self.generation;
        self.outgoing.drain(..).map(|(to, packet)| (to, Message { generation, packet })).collect()
    }

    /// What this rank's workers may now be told.
    pub fn take_advance(&mut self) -> Advance<A> {
        std::mem::take(&mut self.for_workers)
    }

    /// What keeps the oldest unfinished epoch from completing. Only the root knows.
    pub fn outstanding(&self) -> Vec<Outstanding> {
        match &self.role {
            Role::Root(root) => root.outstanding(),
            Role::Branch { .. } => Vec::new(),
        }
    }

    fn add(&mut self, from: Rank, report: Report<A>) {
        match &mut self.role {
            Role::Root(root) => root.apply(from, report),
            Role::Branch { sum, .. } => sum.merge(report),
        }
        self.conclude();
    }

    fn conclude(&mut self) {
        if let Role::Root(root) = &mut self.role {
            let advance = root.conclude();
            self.pass_down(advance);
        }
    }

    fn pass_down(&mut self, advance: Advance<A>) {
        if self.tree.children(self.rank).len() > 0 {
            self.for_children.merge(advance.clone());
        }
        self.for_workers.merge(advance);
    }

    fn send(&mut self, to: Rank, body: Body<A>) {
        let endpoint = self.endpoints.get_mut(&to).expect("a rank has a channel to each neighbour");
        self.outgoing.push((to, endpoint.send(body)));
    }

    /// Whether `body` is going the right way, and names only things that this graph has.
    fn fits(&self, from: Rank, body: &Body<A>) -> bool {
        let graph = self.paths.graph();
        match body {
            Body::Report(report) => {
                self.tree.parent(from) == Some(self.rank)
                    && report.deltas.iter().all(|(at, _)| {
                        at.location.index() < graph.locations().len()
                            && at.time.depth() == graph.depth(at.location)
                    })
            }
            Body::Advance(advance) => {
                self.tree.parent(self.rank) == Some(from)
                    && advance.frontiers.keys().all(|watch| watch.index() < graph.watches().len())
            }
        }
    }
}
