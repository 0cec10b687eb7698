//! Vertices by dense number, and the links between them with their positive sums. Number 0 is no vertex.

use foldhash::HashMap;

use crate::memory::prefetch;

/// Lists with more room than this are hash tables.
const SCANNED: usize = 32;

#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
pub struct Vertex {
    /// The smallest account id that it stands for.
    pub id: u64,
    /// Its tree in the forest, or 0, and its place there. Ranks rise from parent to child. While it is in no tree,
    /// `rank` is the tree that it left.
    pub tree: u32,
    pub parent: u32,
    pub rank: u32,
    /// The shard that is the account's home, and how many ghosts it has if that is this shard.
    pub home: u8,
    pub ghosts: u8,
    pub flags: u8,
    /// If 0, `ends` are its neighbours. Otherwise they are the start of a list of `1 << class`, and the degree.
    class: u8,
    ends: [u32; 2],
}

impl Vertex {
    /// Another shard has a copy of the account.
    pub const SHARED: u8 = 1;
    pub const HUB: u8 = 2;
    /// It has had a link with a sum above one, or below zero.
    pub const REPEATED: u8 = 4;
    pub const NEGATIVE: u8 = 8;
    pub const FREE: u8 = 16;
    /// A repair has placed it, and has yet to count its seams.
    pub const QUEUED: u8 = 32;

    pub fn new(id: u64, home: u8, flags: u8) -> Self {
        Self { id, home, flags, ..Self::default() }
    }

    pub fn is(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn degree(&self) -> u32 {
        let inline = || u32::from(self.ends[0] != 0) + u32::from(self.ends[1] != 0);
        if self.class == 0 { inline() } else { self.ends[1] }
    }

    /// Whether it belongs in the forest.
    pub fn is_linked(&self) -> bool {
        self.degree() > 0 || self.ghosts > 0
    }
}

#[derive(Default)]
pub struct Graph {
    pub vertices: Vec<Vertex>,
    arena: Vec<u32>,
    free_lists: [Vec<u32>; 32],
    /// The sums above one.
    repeats: HashMap<(u32, u32), i64>,
    scratch: Vec<u32>,
}

fn start(far: u32, room: usize) -> usize {
    (far.wrapping_mul(0x9E37_79B9) as usize * room) >> 32
}

/// Where the list has `wanted`, which is `far`, or 0 to find room for it.
fn position(list: &[u32], far: u32, wanted: u32) -> Option<usize> {
    if list.len() <= SCANNED {
        return list.iter().position(|&it| it == wanted);
    }
    let mut at = start(far, list.len());
    while list[at] != wanted {
        (list[at] != 0).then_some(())?;
        at = (at + 1) & (list.len() - 1);
    }
    Some(at)
}

impl Graph {
    pub fn bytes(&self) -> usize {
        32 * self.vertices.len() + 4 * self.arena.len() + 19 * self.repeats.capacity()
    }

    pub fn reserve(&mut self) {
        self.vertices.reserve(self.vertices.len());
        self.arena.reserve(self.arena.len());
    }

    pub fn at(&self, number: u32) -> &Vertex {
        &self.vertices[number as usize]
    }

    pub fn at_mut(&mut self, number: u32) -> &mut Vertex {
        &mut self.vertices[number as usize]
    }

    /// A vertex's neighbours, among zeros.
    pub fn list(&self, number: u32) -> &[u32] {
        let it = self.at(number);
        if it.class == 0 { &it.ends } else { &self.arena[it.ends[0] as usize..][..1 << it.class] }
    }

    fn list_mut(&mut self, number: u32) -> &mut [u32] {
        let it = &mut self.vertices[number as usize];
        match it.class {
            0 => &mut it.ends,
            class => &mut self.arena[it.ends[0] as usize..][..1 << class],
        }
    }

    pub fn neighbours(&self, number: u32) -> impl Iterator<Item = u32> {
        self.list(number).iter().copied().filter(|&it| it != 0)
    }

    pub fn prefetch_vertex(&self, number: u32) {
        prefetch(&self.vertices, number as usize);
    }

    /// Fetches the part of a vertex's list that would have `far`.
    pub fn prefetch_list(&self, number: u32, far: u32) {
        let list = self.list(number);
        prefetch(list, if list.len() > SCANNED { start(far, list.len()) } else { 0 });
    }

    pub fn prefetch_neighbours(&self, number: u32) {
        self.list(number).iter().take(16).for_each(|&it| self.prefetch_vertex(it));
    }

    pub fn has_link(&self, a: u32, b: u32) -> bool {
        let (near, far) = if self.at(a).class <= self.at(b).class { (a, b) } else { (b, a) };
        position(self.list(near), far, far).is_some()
    }

    pub fn sum(&self, a: u32, b: u32) -> i64 {
        match self.has_link(a, b) {
            true if self.at(a).is(Vertex::REPEATED) && self.at(b).is(Vertex::REPEATED) => {
                self.repeats.get(&(a.min(b), a.max(b))).copied().unwrap_or(1)
            }
            is_live => is_live.into(),
        }
    }

    pub fn set_sum(&mut self, a: u32, b: u32, old: i64, new: i64) {
        if new > 1 {
            self.repeats.insert((a.min(b), a.max(b)), new);
            [a, b].into_iter().for_each(|it| self.at_mut(it).flags |= Vertex::REPEATED);
        } else if old > 1 {
            self.repeats.remove(&(a.min(b), a.max(b)));
        }
        for (near, far) in [(a, b), (b, a)] {
            match (old > 0, new > 0) {
                (false, true) => self.add_end(near, far),
                (true, false) => self.remove_end(near, far),
                _ => {}
            }
        }
    }

    fn add_end(&mut self, number: u32, far: u32) {
        let room = self.list(number).len();
        if self.at(number).degree() as usize == if room > SCANNED { room / 4 * 3 } else { room } {
            self.resize(number, 2 * room);
        }
        let list = self.list_mut(number);
        list[position(list, far, 0).expect("the list has room")] = far;
        let it = self.at_mut(number);
        it.ends[1] += u32::from(it.class > 0);
    }

    fn remove_end(&mut self, number: u32, far: u32) {
        let list = self.list_mut(number);
        let (mut hole, room) = (position(list, far, far).expect("the link is live"), list.len());
        list[hole] = 0;
        if room > SCANNED {
            let behind = |at: usize, from: usize| at.wrapping_sub(from) & (room - 1);
            let mut at = (hole + 1) & (room - 1);
            while list[at] != 0 {
                if behind(at, start(list[at], room)) >= behind(at, hole) {
                    list.swap(std::mem::replace(&mut hole, at), at);
                }
                at = (at + 1) & (room - 1);
            }
        }
        let it = self.at_mut(number);
        it.ends[1] -= u32::from(it.class > 0);
        if it.class > 0 && it.degree() as usize <= (room / 4).max(2) {
            self.resize(number, room / 2);
        }
    }

    fn resize(&mut self, number: u32, room: usize) {
        let (mut ends, old) = (std::mem::take(&mut self.scratch), *self.at(number));
        ends.clear();
        ends.extend(self.neighbours(number));
        if old.class > 0 {
            self.free_lists[old.class as usize].push(old.ends[0]);
        }
        let class = if room > 2 { room.ilog2() as u8 } else { 0 };
        let place = if class > 0 { [self.new_list(class), ends.len() as u32] } else { [0; 2] };
        (self.at_mut(number).class, self.at_mut(number).ends) = (class, place);
        let list = self.list_mut(number);
        list.fill(0);
        ends.iter().for_each(|&it| list[position(list, it, 0).expect("the list has room")] = it);
        self.scratch = ends;
    }

    fn new_list(&mut self, class: u8) -> u32 {
        let free = &mut self.free_lists[class as usize];
        free.iter().rev().nth(4).inspect(|&&it| prefetch(&self.arena, it as usize));
        free.pop().unwrap_or_else(|| {
            self.arena.resize(self.arena.len() + (1 << class), 0);
            self.arena.len() as u32 - (1 << class)
        })
    }
}
