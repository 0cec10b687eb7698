//! Reads and changes links. No element is written unless it changes, since each one written is saved.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::{Cells, Column, Scope};

use super::lists::{self, FreeLists, SCANNED, position, start};
use super::sums::{Row, Sums};
use super::vertex::Vertex;
use crate::fetch::prefetch;

#[derive(Clone)]
pub struct SavedGraph {
    vertices: Column<Vertex>,
    lists: Column<u32>,
    sums: Column<Row>,
    cache: Arc<Mutex<Cache>>,
}

/// What follows from the columns.
#[derive(Default)]
struct Cache {
    generation: Option<u64>,
    free: FreeLists,
    sums: Sums,
    scratch: Vec<u32>,
}

pub struct Graph<'a> {
    vertices: Cells<'a, Vertex>,
    lists: Cells<'a, u32>,
    sums: Cells<'a, Row>,
    cache: MutexGuard<'a, Cache>,
}

impl SavedGraph {
    pub fn new(scope: &Scope, name: &str) -> Self {
        Self {
            vertices: scope.column(&format!("{name} vertices")),
            lists: scope.column(&format!("{name} lists")),
            sums: scope.column(&format!("{name} sums")),
            cache: Arc::default(),
        }
    }

    pub fn lock(&self) -> Graph<'_> {
        let mut cache = self.cache.lock();
        let (vertices, lists, sums) = (self.vertices.lock(), self.lists.lock(), self.sums.lock());
        let generation = Some(vertices.generation() + lists.generation() + sums.generation());
        if cache.generation != generation {
            let free = FreeLists::between(&vertices, lists.len());
            *cache = Cache { generation, free, sums: Sums::of(&sums), scratch: Vec::new() };
        }
        Graph { vertices, lists, sums, cache }
    }
}

impl Graph<'_> {
    /// Another after a restore or a rollback.
    pub fn generation(&self) -> u64 {
        self.cache.generation.expect("locking has set it")
    }

    /// Every vertex, by slot. Even slot 0 is absent until another is pushed.
    #[inline]
    pub fn vertices(&self) -> &[Vertex] {
        &self.vertices
    }

    #[inline]
    pub fn len(&self) -> u32 {
        self.vertices.len() as u32
    }

    pub fn push(&mut self, vertex: Vertex) -> u32 {
        if self.vertices.is_empty() {
            self.vertices.push(Vertex::default());
        }
        self.vertices.push(vertex)
    }

    #[inline]
    pub fn at(&self, slot: u32) -> &Vertex {
        &self.vertices[slot as usize]
    }

    #[inline]
    pub fn at_mut(&mut self, slot: u32) -> &mut Vertex {
        self.vertices.at_mut(slot)
    }

    /// A vertex's neighbours, among zeros.
    #[inline]
    pub fn list(&self, slot: u32) -> &[u32] {
        let it = self.at(slot);
        match it.class() {
            0 => &it.ends,
            class => &self.lists[it.ends[0] as usize..][..1 << class],
        }
    }

    /// The far ends of a vertex's live links.
    #[inline]
    pub fn neighbours(&self, slot: u32) -> impl Iterator<Item = u32> {
        self.list(slot).iter().copied().filter(|&it| it != 0)
    }

    /// The far end and the sum of each of a vertex's links, also of those whose sum is below zero.
    pub fn ends(&self, slot: u32) -> impl Iterator<Item = (u32, i64)> {
        let debts = self.at(slot).owes().then(|| self.cache.sums.debts(slot));
        let debts = debts.into_iter().flatten().map(move |far| (far, self.sum(slot, far)));
        self.neighbours(slot).map(move |far| (far, self.live_sum(slot, far))).chain(debts)
    }

    #[inline]
    pub fn prefetch_vertex(&self, slot: u32) {
        prefetch(&self.vertices, slot as usize);
    }

    #[inline]
    pub fn prefetch_to_write(&self, slot: u32) {
        self.vertices.prefetch_to_write(slot);
    }

    /// Fetches the part of a vertex's list that would have `far`.
    #[inline]
    pub fn prefetch_list(&self, slot: u32, far: u32) {
        let it = self.at(slot);
        if it.class() > 0 {
            let room = 1 << it.class();
            let offset = if room > SCANNED { start(far, room) } else { 0 };
            self.lists.prefetch_to_write(it.ends[0] + offset as u32);
        }
    }

    #[inline]
    pub fn prefetch_neighbours(&self, slot: u32) {
        self.list(slot).iter().take(16).for_each(|&it| self.prefetch_vertex(it));
    }

    /// Whether the link is live.
    #[inline]
    pub fn has_link(&self, a: u32, b: u32) -> bool {
        let (near, far) = if self.at(a).class() <= self.at(b).class() { (a, b) } else { (b, a) };
        position(self.list(near), far, far).is_some()
    }

    #[inline]
    pub fn sum(&self, a: u32, b: u32) -> i64 {
        if self.has_link(a, b) {
            self.live_sum(a, b)
        } else if self.at(a).owes() && self.at(b).owes() {
            self.cache.sums.get(&self.sums, a, b).unwrap_or(0)
        } else {
            0
        }
    }

    #[inline]
    fn live_sum(&self, a: u32, b: u32) -> i64 {
        let may_repeat = self.at(a).may_repeat() && self.at(b).may_repeat();
        may_repeat.then(|| self.cache.sums.get(&self.sums, a, b)).flatten().unwrap_or(1)
    }

    /// Changes a link's sum, which is `old`.
    #[inline]
    pub fn set_sum(&mut self, a: u32, b: u32, old: i64, new: i64) {
        debug_assert!(a != b && a != 0 && b != 0 && old == self.sum(a, b));
        if !matches!((old, new), (0 | 1, 0 | 1)) {
            self.set_row(a, b, old, new);
        }
        for (near, far) in [(a, b), (b, a)] {
            match (old > 0, new > 0) {
                (false, true) => self.add_end(near, far),
                (true, false) => self.remove_end(near, far),
                _ => {}
            }
        }
    }

    fn set_row(&mut self, a: u32, b: u32, old: i64, new: i64) {
        self.cache.sums.set(&mut self.sums, a, b, old, new);
        for slot in [a, b] {
            let mut it = *self.at(slot);
            if new > 1 {
                it.set_may_repeat();
            }
            if (old < 0) != (new < 0) {
                it.set_owes(new < 0 || self.cache.sums.debts(slot).next().is_some());
            }
            if it != *self.at(slot) {
                *self.at_mut(slot) = it;
            }
        }
    }

    #[inline]
    fn add_end(&mut self, slot: u32, far: u32) {
        let room = self.list(slot).len();
        if self.at(slot).degree() as usize == if room > SCANNED { room / 4 * 3 } else { room } {
            self.resize(slot, 2 * room);
        }
        let at = position(self.list(slot), far, 0).expect("the list has room");
        let it = self.vertices.at_mut(slot);
        if it.class() == 0 {
            it.ends[at] = far;
        } else {
            *self.lists.at_mut(it.ends[0] + at as u32) = far;
            it.ends[1] += 1;
        }
    }

    #[inline]
    fn remove_end(&mut self, slot: u32, far: u32) {
        let it = self.vertices.at_mut(slot);
        if it.class() == 0 {
            it.ends[usize::from(it.ends[0] != far)] = 0;
            return;
        }
        let room = 1 << it.class();
        lists::remove(&mut self.lists, it.ends[0], room, far);
        it.ends[1] -= 1;
        if it.ends[1] <= room / 4 {
            self.resize(slot, room as usize / 2);
        }
    }

    fn resize(&mut self, slot: u32, room: usize) {
        let (mut list, old) = (std::mem::take(&mut self.cache.scratch), *self.at(slot));
        list.clear();
        list.resize(room, 0);
        for (index, far) in self.neighbours(slot).enumerate() {
            let at = if room > SCANNED { position(&list, far, 0) } else { Some(index) };
            list[at.expect("the list has room")] = far;
        }
        if old.class() > 0 {
            self.cache.free.give(old.ends[0], old.class());
        }
        if let [a, b] = list[..] {
            self.at_mut(slot).set_list(0, [a, b]);
        } else {
            let first = self.store(&list);
            self.at_mut(slot).set_list(room.ilog2() as u8, [first, old.degree()]);
        }
        self.cache.scratch = list;
    }

    fn store(&mut self, list: &[u32]) -> u32 {
        let class = list.len().ilog2() as u8;
        self.cache.free.upcoming(class).inspect(|&it| prefetch(&self.lists, it as usize));
        let Some(first) = self.cache.free.take(class) else {
            let first = self.lists.len() as u32;
            list.iter().for_each(|&far| _ = self.lists.push(far));
            return first;
        };
        for (at, &far) in (first..).zip(list) {
            if self.lists[at as usize] != far {
                *self.lists.at_mut(at) = far;
            }
        }
        first
    }
}
