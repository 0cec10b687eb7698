//! One shard's links and their forest.
//!
//! Each link lies on one shard. If its far end has another home, the shard keeps a *ghost* of that account. A ghost
//! tells its home which tree it is in, and the home tells the top that the two trees share an account. A tree that
//! shares none is a whole ring, and nobody hears of it.

use std::collections::BTreeMap;
use std::mem::take;

use crate::forest::{Bounds, Forest};
use crate::graph::Vertex;
use crate::moves::Moves;
use crate::router::{Router, owner};
use crate::sharing::Sharing;
use crate::table::Table;
use crate::wire::{Kind, Packet, Row, deltas};

/// So many rows are prefetched together.
const GROUP: usize = 32;

pub struct Shard {
    me: u8,
    /// An account becomes a hub once it is the key of about so many links to ghosts.
    pub hub_links: u32,
    pub router: Router,
    pub forest: Forest,
    sharing: Sharing,
    pub moves: Moves,
    index: Table<u32>,
    /// The sums below zero, by the key's number and the far end's id.
    negatives: BTreeMap<(u32, u64), i64>,
    /// Vertices that may have become unused in this epoch, and numbers that are free.
    emptied: Vec<u32>,
    free: Vec<u32>,
    /// A packet for each shard, and one for the top.
    pub out: Vec<Packet>,
}

impl Shard {
    pub fn new(me: u8, shards: usize, bounds: Bounds) -> Self {
        let (index, negatives, emptied, free, moves) = Default::default();
        let (router, sharing) = (Router::new(me, shards), Sharing::new(me, shards));
        let (forest, out) = (Forest::new(bounds), vec![Packet::default(); shards + 1]);
        Self {
            me,
            hub_links: 16,
            router,
            forest,
            sharing,
            moves,
            index,
            negatives,
            emptied,
            free,
            out,
        }
    }

    pub fn bytes(&self) -> usize {
        self.router.bytes() + self.forest.bytes() + self.sharing.bytes() + self.index.bytes()
    }

    pub fn fit(&mut self) {
        self.router.fit();
        self.forest.fit();
        self.index.fit();
    }

    /// Frees the accounts that the last epoch left unused.
    pub fn begin(&mut self, epoch: u64) {
        self.router.epoch = epoch;
        let (graph, shards) = (&mut self.forest.graph, self.out.len() - 1);
        for group in take(&mut self.emptied).chunks(GROUP) {
            group.iter().for_each(|&it| graph.prefetch_vertex(it));
            group.iter().for_each(|&it| self.index.prefetch(graph.at(it).id));
            for &number in group {
                let it = graph.at_mut(number);
                let owes = it.is(Vertex::NEGATIVE)
                    && self.negatives.range((number, 0)..=(number, u64::MAX)).next().is_some();
                if !(it.is_linked() || it.is(Vertex::HUB | Vertex::FREE) || owes) {
                    it.flags |= Vertex::FREE;
                    self.index.remove(it.id);
                    self.free.push(number);
                    if it.home == self.me {
                        self.out[owner(it.id, shards)].push(Kind::Free, it.id);
                    }
                }
            }
        }
    }

    /// No row may be on its way from now until [`Self::send_moved_links`], and no repair may run.
    pub fn choose_moves(&mut self, sweep: usize) {
        self.forest.close_seams(sweep, self.router.epoch);
        self.moves.choose(sweep, &self.router, &mut self.forest, &mut self.sharing, &mut self.out);
    }

    pub fn send_moved_links(&mut self) {
        self.moves.send_links(&self.router, &mut self.forest, &mut self.emptied, &mut self.out);
    }

    pub fn feed(&mut self, changes: &[(u64, u64, i8)]) {
        for (at, &(a, b, delta)) in changes.iter().enumerate() {
            if let Some(&(a, b, _)) = changes.get(at + 8) {
                [a, b].into_iter().for_each(|it| self.router.hubs.prefetch(it));
            }
            if a != b {
                self.router.send(self.router.row(a, b, delta), &mut self.out);
            }
        }
    }

    pub fn receive(&mut self, inbox: &Packet) {
        self.router.receive(inbox, &mut self.out);
        for (account, home) in inbox.read::<(u64, u8)>(Kind::Rehome) {
            self.sharing.rehome(&mut self.forest, self.index.get(account), home);
        }
        let rows = inbox.read::<Row>(Kind::Apply);
        for (at, group) in rows.chunks(GROUP).enumerate() {
            // The next group's slots, and this group's too if it is the first.
            let next =
                rows.iter().take((at + 2) * GROUP).skip(if at == 0 { 0 } else { (at + 1) * GROUP });
            next.flat_map(|it| [it.key, it.far]).for_each(|it| self.index.prefetch(it));
            let mut ends = [(0, 0); GROUP];
            for (ends, row) in ends.iter_mut().zip(group) {
                let key = self.number(row.key, self.me);
                let is_added = row.delta > 0;
                *ends = (key, if is_added { self.number(row.far, row.home) } else { 0 });
            }
            for (ends, row) in ends.iter_mut().zip(group).filter(|it| it.1.delta < 0) {
                ends.1 = self.index.get(row.far);
                self.forest.graph.prefetch_vertex(ends.1);
            }
            for (near, far) in ends.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
                self.forest.graph.prefetch_list(near, far);
            }
            ends.into_iter().zip(group).for_each(|((key, far), &row)| self.apply(key, far, row));
        }
        for group in inbox.read::<(u64, u32)>(Kind::Ghost).chunks(GROUP) {
            group.iter().for_each(|it| self.index.prefetch(it.0));
            let mut numbers = [0; GROUP];
            for (number, it) in numbers.iter_mut().zip(group) {
                *number = self.number(it.0, self.me);
                self.sharing.prefetch(*number);
            }
            numbers.iter().for_each(|&it| self.forest.prefetch_tree(it));
            for (number, &(_, label)) in numbers.into_iter().zip(group) {
                self.sharing.hear_from_ghost(&mut self.forest, number, label);
                self.note_if_unused(number);
            }
        }
    }

    /// Mends the forest, and sends what that changes for other ranks.
    pub fn repair(&mut self) {
        self.forest.repair();
        self.sharing.publish(&mut self.forest, &mut self.out);
    }

    fn number(&mut self, id: u64, home: u8) -> u32 {
        let mut number = self.index.get(id);
        if number == 0 {
            let graph = &mut self.forest.graph;
            self.free.iter().rev().nth(8).inspect(|&&it| graph.prefetch_vertex(it));
            number = self.free.pop().unwrap_or_else(|| {
                graph.vertices.push(Vertex::default());
                self.sharing.add_vertex();
                graph.vertices.len() as u32 - 1
            });
            let is_hub = || self.router.hubs.get(id) != 0;
            let flags = if home != self.me { Vertex::SHARED } else { Vertex::HUB * is_hub() as u8 };
            *graph.at_mut(number) = Vertex::new(id, home, flags);
            self.forest.update(number, |_| ());
            self.index.set(id, number);
        }
        self.forest.graph.prefetch_vertex(number);
        number
    }

    fn note_if_unused(&mut self, number: u32) {
        if number != 0 && !self.forest.graph.at(number).is_linked() {
            self.emptied.push(number);
        }
    }

    /// `far` is 0 if the row removes a link to an account that is not here.
    fn apply(&mut self, key: u32, far: u32, row: Row) {
        let vertex = *self.forest.graph.at(key);
        let by_now = vertex.is(Vertex::HUB).then(|| self.router.row(row.key, row.far, row.delta));
        if let Some(row) = by_now.filter(|it| it.key != row.key) {
            self.router.send(row, &mut self.out);
        } else {
            let old = if far == 0 { 0 } else { self.forest.graph.sum(key, far) };
            let owed = vertex.is(Vertex::NEGATIVE).then(|| self.negatives.remove(&(key, row.far)));
            let new = old + owed.flatten().unwrap_or(0) + i64::from(row.delta);
            if new < 0 {
                self.negatives.insert((key, row.far), new);
                self.forest.graph.at_mut(key).flags |= Vertex::NEGATIVE;
            }
            self.forest.set_sum(key, far, old, new.max(0));
            let degree = self.forest.graph.at(key).degree();
            if old == 0 && degree >= self.hub_links && degree.is_power_of_two() {
                self.consider_hub(key);
            }
        }
        [key, far].into_iter().for_each(|it| self.note_if_unused(it));
    }

    /// A new hub sends its links away to their new keys. Sums add up, so changes may get there before them.
    fn consider_hub(&mut self, number: u32) {
        let (graph, id) = (&self.forest.graph, self.forest.graph.at(number).id);
        if graph.at(number).is(Vertex::HUB) {
            return;
        }
        let ghosts = graph.neighbours(number).filter(|&it| graph.at(it).home != self.me);
        let ghosts = Vec::from_iter(ghosts);
        if ghosts.iter().filter(|&&it| self.router.hubs.get(graph.at(it).id) == 0).count()
            < self.hub_links as usize * 3 / 4
        {
            return;
        }
        self.forest.graph.at_mut(number).flags |= Vertex::HUB;
        self.router.hubs.set(id, self.me + 1);
        self.out.iter_mut().rev().skip(1).for_each(|it| it.push(Kind::Hub, (id, self.me)));
        let owed = self.negatives.extract_if((number, 0)..=(number, u64::MAX), |_, _| true);
        let mut sums = Vec::from_iter(owed.map(|((_, far), sum)| (far, sum)));
        for ghost in ghosts {
            let (far, sum) = (self.forest.graph.at(ghost).id, self.forest.graph.sum(number, ghost));
            if self.router.row(id, far, 1).key != id {
                self.forest.set_sum(number, ghost, sum, 0);
                self.note_if_unused(ghost);
                sums.push((far, sum));
            }
        }
        for (far, sum) in sums {
            deltas(sum)
                .for_each(|it| self.router.send(self.router.row(id, far, it), &mut self.out));
        }
    }
}
