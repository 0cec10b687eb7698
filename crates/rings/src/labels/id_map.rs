//! A sorted map from ids to a byte or two, that never puts much under one key of the state.
//!
//! Most maps hold a handful of ids and live inside their owner. One that outgrows a page becomes a
//! directory of pages, each under a key of its own. So changing one of a hub's five million links
//! moves less than a kilobyte, and a checkpoint under way has to copy no more than that.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Keyed, Record};

/// A value of an [`IdMap`]. The default stands for no entry, and takes no room.
pub trait Value: Record + Copy + Default + PartialEq {}

impl<V: Record + Copy + Default + PartialEq> Value for V {}

/// An id and its value. There are two for every link, so the id is in bytes to avoid padding.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Entry<V> {
    id: [u8; 8],
    /// The default only in a directory, where `id` is the lowest that a page may hold.
    pub value: V,
}

/// Entries in ascending order.
pub type Page<V> = super::page::Page<Entry<V>>;

/// The pages of many maps, by the map's owner and the lowest id that the page may hold.
pub type Pages<V> = Keyed<(u64, u64), Page<V>>;

/// Either the entries themselves, or a directory whose first page starts at id 0.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct IdMap<V: Copy + Default>(pub Page<V>);

impl<V: Value> Entry<V> {
    pub fn new(id: u64, value: V) -> Self {
        Self { id: id.to_le_bytes(), value }
    }

    pub fn id(&self) -> u64 {
        u64::from_le_bytes(self.id)
    }
}

impl<V: Value> IdMap<V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many entries there are: exact within one page, and a guess beyond.
    pub fn rough_len(&self, page_size: usize) -> usize {
        if self.is_paged() { self.0.len() * (page_size * 3 / 4) } else { self.0.len() }
    }

    /// The entries in ascending order, from the id `first`.
    pub fn starting_at<'a>(
        &'a self,
        owner: u64,
        pages: &'a Pages<V>,
        first: u64,
    ) -> impl Iterator<Item = (u64, V)> + 'a {
        let (inline, directory) = if self.is_paged() {
            (&[][..], &self.0[self.page_of(first)..])
        } else {
            (&*self.0, &[][..])
        };
        let paged = directory.iter().flat_map(move |bound| {
            pages.get(&(owner, bound.id())).expect("a directory lists only pages that exist").iter()
        });
        let entries = inline.iter().chain(paged).map(|entry| (entry.id(), entry.value));
        entries.filter(move |entry| entry.0 >= first)
    }

    /// Replaces the value of `id` with what `change` makes of it.
    pub fn update(
        &mut self,
        owner: u64,
        pages: &mut Pages<V>,
        page_size: usize,
        id: u64,
        change: impl FnOnce(V) -> V,
    ) {
        if !self.is_paged() {
            update_page(&mut self.0, id, change);
            if self.0.len() > page_size {
                let directory = [Entry::new(0, V::default())][..].into();
                pages.insert((owner, 0), std::mem::replace(&mut self.0, directory));
                self.split_page(owner, pages, 0, id);
            }
            return;
        }
        let position = self.page_of(id);
        let key = (owner, self.0[position].id());
        let page = pages.get_mut(&key).expect("a directory lists only pages that exist");
        update_page(page, id, change);
        if page.len() > page_size {
            self.split_page(owner, pages, position, id);
        } else if page.is_empty() && position > 0 {
            pages.remove(&key);
            self.0.remove(position);
            if self.0.len() == 1 {
                self.0 = pages.remove(&(owner, 0)).expect("the first page stays to the last");
            }
        }
    }

    /// Brings this much into the cache, without looking at what it finds.
    pub fn touch_head(&self) {
        std::hint::black_box(std::mem::discriminant(&self.0));
    }

    /// Brings the entries into the cache, unless they are a long directory.
    pub fn touch(&self) {
        touch(&self.0[..self.0.len().min(48)]);
    }

    /// The key of the page that would hold `id`, if there are pages.
    pub fn page_key(&self, owner: u64, id: u64) -> Option<(u64, u64)> {
        self.is_paged().then(|| (owner, self.0[self.page_of(id)].id()))
    }

    fn is_paged(&self) -> bool {
        self.0.first().is_some_and(|entry| entry.value == V::default())
    }

    fn page_of(&self, id: u64) -> usize {
        self.0.partition_point(|bound| bound.id() <= id) - 1
    }

    /// Ids that come in ascending order leave nearly full pages behind them, and not half empty
    /// ones. Quite full ones would each split at their next id, and a split shifts the directory.
    fn split_page(&mut self, owner: u64, pages: &mut Pages<V>, position: usize, added: u64) {
        let key = (owner, self.0[position].id());
        let page = pages.get_mut(&key).expect("a directory lists only pages that exist");
        let is_highest = position + 1 == self.0.len() && page[page.len() - 1].id() == added;
        let upper = page.split_off(if is_highest { page.len() * 7 / 8 } else { page.len() / 2 });
        self.0.insert(position + 1, Entry::new(upper[0].id(), V::default()));
        pages.insert((owner, upper[0].id()), upper);
    }
}

/// Reads one byte from each cache line.
pub fn touch<V>(entries: &[Entry<V>]) {
    let lines = entries.iter().step_by(64 / size_of::<Entry<V>>()).chain(entries.last());
    std::hint::black_box(lines.fold(0, |sum, entry| sum ^ entry.id[7]));
}

fn update_page<V: Value>(page: &mut Page<V>, id: u64, change: impl FnOnce(V) -> V) {
    // A scan beats a binary search here: its cache misses overlap instead of following each other.
    let position = page.iter().position(|entry| entry.id() >= id).unwrap_or(page.len());
    let old = page.get(position).filter(|entry| entry.id() == id).map(|entry| entry.value);
    let new = change(old.unwrap_or_default());
    match (old.is_some(), new != V::default()) {
        (false, false) => {}
        (false, true) => page.insert(position, Entry::new(id, new)),
        (true, false) => page.remove(position),
        (true, true) => page[position].value = new,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater::TestCluster;

    use super::*;

    proptest! {
        #[test]
        fn a_map_holds_what_a_plain_one_does_as_it_splits_and_shrinks(
            page_size in 2..40usize,
            changes in prop::collection::vec((0..150u64, 0..3u8), 0..600),
        ) {
            // Keyed state exists only inside a dataflow.
            let check = move |scope: &tidewater::Scope| {
                let pages = scope.local("pages");
                let (pages, mut map) = (&mut *pages.lock(), IdMap::default());
                let mut model = BTreeMap::new();
                let clear = changes.iter().map(|&(id, _)| (id, 0));
                for (id, value) in changes.iter().copied().chain(clear) {
                    let id = id.wrapping_sub(5);
                    let old = if value == 0 { model.remove(&id) } else { model.insert(id, value) };
                    map.update(7, pages, page_size, id, |seen| {
                        assert_eq!(seen, old.unwrap_or(0));
                        value
                    });
                    let expected = model.range(id / 2..).map(|(&id, &value)| (id, value));
                    assert!(map.starting_at(7, pages, id / 2).eq(expected));
                }
                assert!(map.is_empty() && pages.is_empty());
            };
            TestCluster::new(check, 1, 1, 0).unwrap();
        }
    }
}
