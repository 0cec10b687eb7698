//! The staged accounts once all their ends have arrived: a vertex for each, which one cache miss finds.

use std::ops::{Index, IndexMut};

use tidewater_dataflow::prefetch;

use super::dealer::ACCOUNT;
use super::owner::Owner;
use super::staging::{BUCKETS, Keys, Staging, bucket_of};
use crate::ids::Home;

/// So many look-ups are fetched together.
pub const GROUP: usize = 32;

/// A vertex, by its bucket and its place there.
#[derive(Clone, Copy)]
pub struct Id(pub u32, pub u32);

/// What the search has learnt of a link.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// It leads to a hub, or its sum is zero.
    Ignored,
    Unheard,
    /// The far vertex has another parent, and waits to hear from this one.
    Offered,
    /// The far account is in another piece, and waits for nothing.
    Apart,
    Parent,
    Child,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub struct End {
    pub far: u64,
    pub held: i8,
    pub role: Role,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    /// This place has no vertex.
    #[default]
    Empty,
    Unreached,
    /// It has a parent, or has started a search.
    Offering,
    Waiting,
    Finished,
    /// It is the root of a piece that waits for the [second search](super::pieces), or another vertex of one.
    LightRoot,
    Light,
    Placed,
}

#[derive(Clone, Copy, Default)]
pub struct Vertex {
    pub account: u64,
    first_end: u32,
    /// With that of its children.
    pub weight: u32,
    degree: u16,
    /// How many of its ends are unheard, and how many have had their turn to carry an offer.
    pub awaited: u16,
    pub offered: u16,
    /// Until it is placed, the home of an old account that it or one of its children is linked to.
    pub home: Option<Home>,
    /// The exclusive or of a hash of each link that was offered both ways, here or at its children. A link with both
    /// ends in the piece cancels, so a whole ring has 0.
    pub border: u16,
    pub stage: Stage,
}

const _: () = assert!(size_of::<Vertex>() == 32);

impl Vertex {
    /// The root of its piece, if that is light and the vertex has been told.
    #[inline]
    pub fn root(&self) -> Option<u64> {
        let low = u32::from(self.awaited) << 16 | u32::from(self.offered);
        match self.stage {
            Stage::LightRoot => Some(self.account),
            Stage::Light => Some(u64::from(self.weight) << 32 | u64::from(low)),
            _ => None,
        }
    }

    /// A vertex that has echoed needs neither its weight nor its counts, so the root takes their room.
    #[inline]
    pub fn set_root(&mut self, root: u64) {
        (self.weight, self.awaited) = ((root >> 32) as u32, (root >> 16) as u16);
        (self.offered, self.stage) = (root as u16, Stage::Light);
    }
}

#[derive(Default)]
pub struct Bucket {
    /// In the order of their keys. Each is at the place that its key suggests, or soon after.
    pub vertices: Vec<Vertex>,
    /// How many places keys can suggest.
    room: usize,
    ends: Vec<End>,
}

#[derive(Default)]
pub struct Staged {
    pub keys: Keys,
    pub buckets: Vec<Bucket>,
}

impl Bucket {
    #[inline]
    fn suggested(&self, key: u64) -> usize {
        ((u128::from(key << BUCKETS.ilog2()) * self.room as u128) >> 64) as usize
    }

    /// They are in the order of their far accounts.
    #[inline]
    pub fn ends(&self, vertex: &Vertex) -> &[End] {
        &self.ends[vertex.first_end as usize..][..vertex.degree.into()]
    }
}

impl Staged {
    /// Takes the next bucket from `staging`. Every hub must be known. Returns the weight that it adds.
    pub fn add_bucket(&mut self, staging: &mut Staging, owner: &impl Owner) -> u64 {
        self.keys = staging.keys;
        let arrivals = staging.take(self.buckets.len());
        let lists = Vec::from_iter(arrivals.chunk_by(|a, b| a.key == b.key));
        let room = lists.len() + lists.len() / 4;
        let (vertices, ends) = (Vec::with_capacity(room + 16), Vec::with_capacity(arrivals.len()));
        let (mut bucket, mut total) = (Bucket { vertices, room, ends }, 0);
        for lists in lists.chunks(GROUP) {
            let accounts = Vec::from_iter(lists.iter().map(|it| self.keys.account(it[0].key)));
            owner.prefetch(&accounts);
            for (&list, account) in lists.iter().zip(accounts) {
                // Rows that cancel might leave it with a home and no vertex.
                if owner.home(account).is_some() || list.iter().all(|it| it.total == 0) {
                    staging.set_aside(list);
                    continue;
                }
                let first_end = u32::try_from(bucket.ends.len()).expect("a bucket has few ends");
                let (mut awaited, mut weight) = (0, ACCOUNT);
                for it in list {
                    let is_searched = it.total != 0 && !owner.is_hub(it.far);
                    let role = if is_searched { Role::Unheard } else { Role::Ignored };
                    bucket.ends.push(End { far: it.far, held: it.held, role });
                    // Both ends of a link to a hub will lie here.
                    (awaited, weight) =
                        (awaited + u16::from(is_searched), weight + 2 - u32::from(is_searched));
                }
                let at = bucket.suggested(list[0].key).max(bucket.vertices.len());
                bucket.vertices.resize(at, Vertex::default());
                let degree = u16::try_from(list.len()).expect("with more it would be a hub");
                let stage = Stage::Unreached;
                let rest = Vertex::default();
                let vertex = Vertex { account, first_end, weight, degree, awaited, stage, ..rest };
                bucket.vertices.push(vertex);
                total += u64::from(weight);
            }
        }
        bucket.vertices.shrink_to_fit();
        self.buckets.push(bucket);
        total
    }

    /// The vertex of each of up to [`GROUP`] accounts, found with all their cache misses overlapping.
    pub fn find(&self, accounts: impl Iterator<Item = u64> + Clone) -> [Option<Id>; GROUP] {
        let mut ids = [None; GROUP];
        for (id, key) in ids.iter_mut().zip(accounts.clone().map(|it| self.keys.key(it))) {
            let at = self.buckets.get(bucket_of(key)).map(|it| it.suggested(key));
            *id = at.map(|at| Id(bucket_of(key) as u32, at as u32));
        }
        let from = |Id(bucket, at): Id| {
            self.buckets[bucket as usize].vertices.get(at as usize..).unwrap_or_default()
        };
        prefetch(ids.iter().flatten().map(|&id| from(id)).map(|it| &it[..it.len().min(4)]));
        for (id, account) in ids.iter_mut().zip(accounts) {
            *id = id.and_then(|start| {
                let mut run = from(start).iter().take_while(|it| it.stage != Stage::Empty);
                Some(Id(start.0, start.1 + run.position(|it| it.account == account)? as u32))
            });
        }
        self.prefetch_ends(ids.iter().flatten().copied());
        ids
    }

    #[inline]
    pub fn prefetch_ends(&self, ids: impl Iterator<Item = Id>) {
        prefetch(ids.map(|id| self.ends(id)).map(|it| &it[..it.len().min(16)]));
    }

    #[inline]
    pub fn ends(&self, id: Id) -> &[End] {
        self.buckets[id.0 as usize].ends(&self[id])
    }

    #[inline]
    pub fn ends_mut(&mut self, id: Id) -> &mut [End] {
        let Vertex { first_end, degree, .. } = self[id];
        &mut self.buckets[id.0 as usize].ends[first_end as usize..][..degree.into()]
    }

    /// A vertex's end of its link to `far`.
    #[inline]
    pub fn end_to(&mut self, id: Id, far: u64) -> Option<&mut End> {
        let ends = self.ends_mut(id);
        ends.binary_search_by_key(&far, |it| it.far).ok().map(|at| &mut ends[at])
    }
}

impl Index<Id> for Staged {
    type Output = Vertex;

    #[inline]
    fn index(&self, Id(bucket, at): Id) -> &Vertex {
        &self.buckets[bucket as usize].vertices[at as usize]
    }
}

impl IndexMut<Id> for Staged {
    #[inline]
    fn index_mut(&mut self, Id(bucket, at): Id) -> &mut Vertex {
        &mut self.buckets[bucket as usize].vertices[at as usize]
    }
}
