//! Reads and changes links. No element is written unless it changes, since each one written is saved.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::{Cells, Column, Scope};

use super::lists::{self, FreeLists, SCANNED};
use super::sums::{Row, Sums};
use super::vertex::Vertex;
use crate::fetch::{BURST, prefetch, push_if};
use crate::smallest::Smallest;
use crate::tally;

/// So many of a vertex's neighbours are fetched before any is looked at.
const FETCHED_NEIGHBOURS: u32 = 16;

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
        tally::count();
        &self.vertices[slot as usize]
    }

    /// Whether a slot is not in use.
    #[inline]
    pub fn is_free(&self, slot: u32) -> bool {
        self.at(slot).is(Vertex::FREE) || self.is_blank(slot)
    }

    /// Whether a slot has given up its bytes. Account 0's vertex can be all zeros too, but there is only one of it. So
    /// slots are blanked in pairs, and never the first pair.
    #[inline]
    pub fn is_blank(&self, slot: u32) -> bool {
        let is_zero = |slot: u32| self.vertices.get(slot as usize) == Some(&Vertex::default());
        is_zero(slot) && slot > 1 && is_zero(slot ^ 1)
    }

    /// Blanks the whole pairs among some free slots.
    pub fn blank(&mut self, slots: Range<u32>) {
        assert!(slots.clone().all(|it| self.is_free(it)));
        self.vertices.zero(slots.start.next_multiple_of(2)..slots.end & !1);
    }

    /// Must come before a free slot is used again.
    #[inline]
    pub fn unblank(&mut self, slot: u32) {
        if self.is_blank(slot) {
            [slot, slot ^ 1].into_iter().for_each(|it| self.at_mut(it).set(Vertex::FREE, true));
        }
    }

    /// Joins the unused lists that adjoin, and returns the places of those with room for at least `least` neighbours.
    pub fn join_unused_lists(&mut self, least: u32) -> Vec<Range<u32>> {
        self.cache.free = FreeLists::between(&self.vertices, self.lists.len());
        self.cache.free.rooms().filter(|it| it.len() >= least as usize).collect()
    }

    /// No vertex may have its list there.
    pub fn blank_lists(&mut self, places: Range<u32>) {
        self.lists.zero(places);
    }

    pub fn release_zeros(&mut self) {
        self.vertices.release_zeros();
        self.lists.release_zeros();
    }

    #[inline]
    pub fn at_mut(&mut self, slot: u32) -> &mut Vertex {
        self.vertices.at_mut(slot)
    }

    /// A vertex's neighbours, among zeros if they are many.
    #[inline(always)]
    pub fn list(&self, slot: u32) -> &[u32] {
        let it = self.at(slot);
        if it.class() > SCANNED {
            return self.room(it);
        }
        let (inline, apart) = ((&it.ends[..], 0), (&self.lists[..], it.ends[0]));
        let (all, first) = std::hint::select_unpredictable(it.class() == 0, inline, apart);
        &all[first as usize..][..it.degree() as usize]
    }

    /// All the room of a list in the column.
    #[inline]
    fn room(&self, it: &Vertex) -> &[u32] {
        &self.lists[it.ends[0] as usize..][..1 << it.class()]
    }

    /// Where a vertex's list has `far`.
    #[inline(always)]
    fn find(&self, it: &Vertex, far: u32) -> Option<u32> {
        match it.class() {
            0 => {
                ((it.ends[0] == far) | (it.ends[1] == far)).then_some(u32::from(it.ends[0] != far))
            }
            1..=SCANNED => Some(lists::scan(self.room(it), far)).filter(|&at| at < it.ends[1]),
            class => {
                let table = self.room(it);
                Some(lists::probe(table, far, class)).filter(|&at| table[at as usize] != 0)
            }
        }
    }

    /// The far ends of a vertex's live links.
    #[inline]
    pub fn neighbours(&self, slot: u32) -> impl Iterator<Item = u32> {
        self.list(slot).iter().copied().filter(|&it| it != 0)
    }

    /// The far ends of a vertex's links whose sums are below zero, in ascending order from `first` on.
    pub fn debts(&self, slot: u32, first: u32) -> impl Iterator<Item = u32> {
        self.at(slot).owes().then(|| self.cache.sums.debts(slot, first)).into_iter().flatten()
    }

    /// The far end and the sum of each of a vertex's links, also of those whose sum is below zero.
    ///
    /// They never come in the order of a hash table. Links that were removed in that order would leave all the others
    /// at one end of it, in one run that every search must walk.
    pub fn ends(&self, slot: u32) -> impl Iterator<Item = (u32, i64)> {
        let (short, mut long) = match self.at(slot).class() {
            ..=SCANNED => (self.list(slot), Vec::new()),
            _ => (&[][..], Vec::from_iter(self.neighbours(slot))),
        };
        long.sort_unstable();
        let live =
            short.iter().copied().chain(long).map(move |far| (far, self.live_sum(slot, far)));
        live.chain(self.debts(slot, 0).map(move |far| (far, self.sum(slot, far))))
    }

    /// Tells of the ends whose far slots are the `most` lowest from `first` on, in no order. Returns the far slot of the
    /// next, if there is one.
    #[inline]
    pub fn some_ends(
        &self,
        slot: u32,
        (first, most): (u32, usize),
        mut each: impl FnMut(u32, i64),
    ) -> Option<u32> {
        let (it, live) = (self.at(slot), self.neighbours(slot).filter(|&far| far >= first));
        if it.degree() as usize <= most && !it.owes() {
            live.for_each(|far| each(far, self.live_sum(slot, far)));
            return None;
        }
        let mut lowest = Smallest::new(most + 1);
        lowest.extend(self.debts(slot, first).take(most + 1).map(|far| (far, false)));
        lowest.extend(live.map(|far| (far, true)));
        let lowest = lowest.sorted();
        for &(far, is_live) in lowest.iter().take(most) {
            each(far, if is_live { self.live_sum(slot, far) } else { self.sum(slot, far) });
        }
        lowest.get(most).map(|it| it.0)
    }

    #[inline]
    pub fn prefetch_vertex(&self, slot: u32) {
        prefetch(&self.vertices, slot as usize);
    }

    /// Fetches what a change to a link needs besides its two vertices.
    #[inline(always)]
    pub fn prefetch_link(&self, a: u32, b: u32) {
        self.prefetch_list(a, b);
        self.prefetch_list(b, a);
        if self.at(a).may_share_row(self.at(b)) {
            self.cache.sums.prefetch(a, b);
        }
    }

    /// Fetches the part of a vertex's list that would have `far`.
    #[inline]
    pub fn prefetch_list(&self, slot: u32, far: u32) {
        let it = self.at(slot);
        let is_table = it.class() > SCANNED;
        let start = lists::start(far, it.class().max(1));
        let offsets = std::hint::select_unpredictable(is_table, [start; 2], [0, it.ends[1]]);
        for offset in offsets {
            prefetch(
                &self.lists,
                (it.ends[0] as usize + offset as usize) * usize::from(it.class() > 0),
            );
        }
    }

    #[inline(always)]
    pub fn prefetch_neighbours(&self, slot: u32) {
        self.list(slot)
            .iter()
            .take(FETCHED_NEIGHBOURS as usize)
            .for_each(|&it| self.prefetch_vertex(it));
    }

    /// Fetches up to [`BURST`] vertices, their lists and their first neighbours. Only fetches that are a few
    /// instructions apart overlap, so the lists in the column have loops of their own.
    #[inline(always)]
    pub fn prefetch_around(&self, slots: impl Iterator<Item = u32> + Clone) {
        // Along a path they come two at a time, and to clear room for a whole burst would cost more than the rest.
        match slots.size_hint() {
            (_, Some(..=4)) => self.prefetch_around_up_to::<4>(slots),
            _ => self.prefetch_around_up_to::<BURST>(slots),
        }
    }

    #[inline(always)]
    fn prefetch_around_up_to<const MOST: usize>(&self, slots: impl Iterator<Item = u32> + Clone) {
        let (vertices, lists) = (&self.vertices[..], &self.lists[..]);
        slots.clone().for_each(|it| prefetch(vertices, it as usize));
        let (mut apart, mut count) = ([[0; 2]; MOST], 0);
        for it in slots.map(|it| &vertices[it as usize]) {
            let inline = std::hint::select_unpredictable(it.class() == 0, it.ends, [0; 2]);
            inline.into_iter().for_each(|it| prefetch(vertices, it as usize));
            apart[count % MOST] = [it.ends[0], it.ends[1].min(FETCHED_NEIGHBOURS)];
            count += usize::from(it.class() > 0);
        }
        let apart =
            apart.iter().take(count).map(|&[first, len]| &lists[first as usize..][..len as usize]);
        for list in apart.clone() {
            prefetch(list, 0);
            prefetch(list, list.len() - 1);
        }
        apart.for_each(|list| list.iter().for_each(|&it| prefetch(vertices, it as usize)));
    }

    /// Whether the link is live.
    #[inline]
    pub fn has_link(&self, a: u32, b: u32) -> bool {
        let (near, far) = if self.at(a).class() <= self.at(b).class() { (a, b) } else { (b, a) };
        self.find(self.at(near), far).is_some()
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

    /// Adds to a link's sum, and returns what that was.
    #[inline(always)]
    pub fn add(&mut self, a: u32, b: u32, delta: i64) -> i64 {
        assert!(a != b && a != 0 && b != 0);
        let is_shorter = self.at(a).class() <= self.at(b).class();
        let (near, far) = std::hint::select_unpredictable(is_shorter, (a, b), (b, a));
        let place = self.find(self.at(near), far);
        let has_row = self.at(a).may_share_row(self.at(b));
        let row = if has_row { self.cache.sums.get(&self.sums, a, b) } else { None };
        let old = row.unwrap_or(place.is_some().into());
        let new = old + delta;
        if (old | new) as u64 > 1 {
            self.set_row(a, b, old, new);
        }
        match (place, new > 0) {
            (None, true) => {
                self.add_end(near, far);
                self.add_end(far, near);
            }
            (Some(place), false) => {
                self.remove_end(near, place);
                self.remove_end(far, self.find(self.at(far), near).expect("the link is live"));
            }
            _ => {}
        }
        old
    }

    #[inline(never)]
    fn set_row(&mut self, a: u32, b: u32, old: i64, new: i64) {
        self.cache.sums.set(&mut self.sums, a, b, old, new);
        for slot in [a, b] {
            let mut it = *self.at(slot);
            if new > 1 {
                it.set_may_repeat();
            }
            if (old < 0) != (new < 0) {
                it.set_owes(new < 0 || self.cache.sums.debts(slot, 0).next().is_some());
            }
            if it != *self.at(slot) {
                *self.at_mut(slot) = it;
            }
        }
    }

    #[inline(always)]
    fn add_end(&mut self, slot: u32, far: u32) {
        let it = self.vertices.at_mut(slot);
        match (it.class(), it.ends) {
            (0, [first, 0]) => it.ends = [far, first],
            (class @ 1..=SCANNED, [first, degree]) if degree < 1 << class => {
                *self.lists.at_mut(first + degree) = far;
                it.ends[1] += 1;
            }
            (class, [first, degree]) if class > SCANNED && degree < 3 << (class - 2) => {
                it.ends[1] += 1;
                let at = lists::probe(&self.lists[first as usize..][..1 << class], far, class);
                *self.lists.at_mut(first + at) = far;
            }
            (class, _) => self.resize(slot, class.max(1) + 1, Some(far)),
        }
    }

    #[inline(always)]
    fn remove_end(&mut self, slot: u32, place: u32) {
        let it = self.vertices.at_mut(slot);
        let (class, [first, degree]) = (it.class(), it.ends);
        if class == 0 {
            it.ends = [it.ends[usize::from(place == 0)], 0];
            return;
        }
        it.ends[1] -= 1;
        if class > SCANNED {
            lists::vacate(&mut self.lists, first, class, place);
        } else if place + 1 < degree {
            *self.lists.at_mut(first + place) = self.lists[(first + degree - 1) as usize];
        }
        if degree - 1 <= 1 << (class - 2) {
            self.resize(slot, class - 1, None);
        }
    }

    /// Gives a vertex a list with room for `1 << class`, and perhaps one more neighbour.
    #[inline(never)]
    fn resize(&mut self, slot: u32, class: u8, more: Option<u32>) {
        let (mut list, old) = (std::mem::take(&mut self.cache.scratch), *self.at(slot));
        list.clear();
        if class > SCANNED {
            list.resize(1 << class, 0);
            for far in self.neighbours(slot).chain(more) {
                let at = lists::probe(&list, far, class);
                list[at as usize] = far;
            }
        } else {
            self.list(slot).iter().for_each(|&far| push_if(&mut list, far != 0, far));
            push_if(&mut list, more.is_some(), more.unwrap_or(0));
        }
        if old.class() > 0 {
            self.cache.free.give(old.ends[0], old.class());
        }
        if class == 1 {
            self.at_mut(slot).set_list(0, [list[0], 0]);
        } else {
            let ends = [self.store(&list, class), old.degree() + u32::from(more.is_some())];
            self.at_mut(slot).set_list(class, ends);
        }
        self.cache.scratch = list;
    }

    fn store(&mut self, list: &[u32], class: u8) -> u32 {
        self.cache.free.upcoming(class).iter().for_each(|&it| self.lists.prefetch_to_write(it));
        let first =
            self.cache.free.take(class).unwrap_or_else(|| self.lists.push_zeros(1 << class));
        for (at, &far) in (first..).zip(list) {
            if class <= SCANNED || self.lists[at as usize] != far {
                *self.lists.at_mut(at) = far;
            }
        }
        first
    }
}
