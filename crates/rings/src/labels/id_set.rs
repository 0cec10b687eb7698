//! A sorted set of ids, each with a small count, that never puts much under one key.
//!
//! Most sets hold a handful of ids and live inside their owner. One that outgrows a page becomes a
//! directory of pages, each under a key of its own. So changing one of a hub's five million links
//! moves less than a kilobyte, and a checkpoint under way has to copy no more than that.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::Keyed;

/// An id and its count, in nine bytes. There are two for every link, so padding would be dear.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    id: [u8; 8],
    /// Never zero, except in a directory, where `id` is the lowest that a page may hold.
    count: i8,
}

/// The pages of many sets, by the set's owner and the lowest id that the page may hold.
pub type Pages = Keyed<(u64, u64), Box<[Entry]>>;

/// Either the entries themselves, or a directory whose first page starts at id 0.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct IdSet(Box<[Entry]>);

impl Entry {
    fn new(id: u64, count: i8) -> Self {
        Self { id: id.to_le_bytes(), count }
    }

    fn id(&self) -> u64 {
        u64::from_le_bytes(self.id)
    }
}

impl IdSet {
    /// Whether every id's count is zero.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many ids have a count: exact within one page, and a guess beyond.
    pub fn rough_len(&self, page_size: usize) -> usize {
        if self.is_paged() { self.0.len() * (page_size * 3 / 4) } else { self.0.len() }
    }

    /// Whether the count of `id` is above zero.
    pub fn contains(&self, owner: u64, pages: &Pages, id: u64) -> bool {
        self.starting_at(owner, pages, id).next() == Some(id)
    }

    /// The ids whose counts are above zero, in ascending order from `first`.
    pub fn starting_at<'a>(
        &'a self,
        owner: u64,
        pages: &'a Pages,
        first: u64,
    ) -> impl Iterator<Item = u64> + 'a {
        let (inline, directory) = if self.is_paged() {
            (&[][..], &self.0[self.page_of(first)..])
        } else {
            (&*self.0, &[][..])
        };
        let paged = directory.iter().flat_map(move |bound| {
            pages.get(&(owner, bound.id())).expect("a directory lists only pages that exist")
        });
        let entries = inline.iter().chain(paged);
        entries.filter(move |entry| entry.count > 0 && entry.id() >= first).map(Entry::id)
    }

    /// Replaces the count of `id` with what `change` makes of it.
    pub fn update(
        &mut self,
        owner: u64,
        pages: &mut Pages,
        page_size: usize,
        id: u64,
        change: impl FnOnce(i8) -> i8,
    ) {
        if !self.is_paged() {
            update_page(&mut self.0, id, change);
            if self.0.len() > page_size {
                pages.insert((owner, 0), std::mem::replace(&mut self.0, [Entry::new(0, 0)].into()));
                self.split_page(owner, pages, 0);
            }
            return;
        }
        let position = self.page_of(id);
        let key = (owner, self.0[position].id());
        let page = pages.get_mut(&key).expect("a directory lists only pages that exist");
        update_page(page, id, change);
        if page.len() > page_size {
            self.split_page(owner, pages, position);
        } else if page.is_empty() && position > 0 {
            pages.remove(&key);
            remove_at(&mut self.0, position);
            if self.0.len() == 1 {
                self.0 = pages.remove(&(owner, 0)).expect("the first page stays to the last");
            }
        }
    }

    fn is_paged(&self) -> bool {
        self.0.first().is_some_and(|entry| entry.count == 0)
    }

    fn page_of(&self, id: u64) -> usize {
        self.0.partition_point(|bound| bound.id() <= id) - 1
    }

    fn split_page(&mut self, owner: u64, pages: &mut Pages, position: usize) {
        let key = (owner, self.0[position].id());
        let page = pages.get_mut(&key).expect("a directory lists only pages that exist");
        let (lower, upper) = page.split_at(page.len() / 2);
        let (lower, upper): (Box<[Entry]>, Box<[Entry]>) = (lower.into(), upper.into());
        *page = lower;
        insert_at(&mut self.0, position + 1, Entry::new(upper[0].id(), 0));
        pages.insert((owner, upper[0].id()), upper);
    }
}

fn update_page(page: &mut Box<[Entry]>, id: u64, change: impl FnOnce(i8) -> i8) {
    // A scan beats a binary search here: its cache misses overlap instead of following each other.
    let position = page.iter().position(|entry| entry.id() >= id).unwrap_or(page.len());
    let old = page.get(position).filter(|entry| entry.id() == id).map_or(0, |entry| entry.count);
    match (old, change(old)) {
        (0, 0) => {}
        (0, count) => insert_at(page, position, Entry::new(id, count)),
        (_, 0) => remove_at(page, position),
        (_, count) => page[position].count = count,
    }
}

fn insert_at(entries: &mut Box<[Entry]>, position: usize, entry: Entry) {
    let mut grown = std::mem::take(entries).into_vec();
    grown.reserve_exact(1);
    grown.insert(position, entry);
    *entries = grown.into();
}

fn remove_at(entries: &mut Box<[Entry]>, position: usize) {
    let mut shrunk = std::mem::take(entries).into_vec();
    shrunk.remove(position);
    *entries = shrunk.into();
}
