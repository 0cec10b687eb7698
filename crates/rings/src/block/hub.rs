//! The parts that one account has in a block, sorted by their ranges.
//!
//! They lie in short *pages*, so a look-up reads a few adjacent cache lines, and a change moves few parts
//! however many the account has.

use smallvec::SmallVec;
use tidewater::prefetch;

use crate::ids::{Range, Slot};

/// The most parts in a page.
const PAGE: usize = 16;

/// The most pages whose list is prefetched. An account with more has so many changes that it stays cached.
const PREFETCHED_PAGES: usize = 16;

#[derive(Clone, Default)]
#[repr(align(64))]
pub struct Hub {
    pub account: u64,
    pages: SmallVec<[Page; 1]>,
}

#[derive(Clone)]
struct Page {
    /// That of its first part. No page is empty.
    low: u64,
    parts: Vec<(Range, Slot)>,
}

impl Hub {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// In the order of their ranges.
    pub fn parts(&self) -> impl Iterator<Item = Slot> {
        self.pages.iter().flat_map(|page| &page.parts).map(|&(_, slot)| slot)
    }

    /// The part whose range holds `key`.
    #[inline]
    pub fn part(&self, key: u64) -> Option<Slot> {
        let page = self.pages.get(self.page_for(key))?;
        let &(range, slot) = page.parts.get(page.position_for(key))?;
        (range.low <= key).then_some(slot)
    }

    /// Starts to fetch what [`Self::prefetch_page`] reads.
    #[inline]
    pub fn prefetch_pages(&self) {
        prefetch(&self.pages[..self.pages.len().min(PREFETCHED_PAGES)]);
    }

    /// Starts to fetch what [`Self::part`] reads.
    #[inline]
    pub fn prefetch_page(&self, key: u64) {
        prefetch(&*self.pages[self.page_for(key)].parts);
    }

    pub fn warm(&self) {
        self.pages.iter().for_each(|page| prefetch(&*page.parts));
    }

    pub fn insert(&mut self, range: Range, slot: Slot) {
        let number = self.page_for(range.low);
        let Some(page) = self.pages.get_mut(number) else {
            return self.pages.push(Page::of(vec![(range, slot)]));
        };
        page.parts.insert(page.position_for(range.low), (range, slot));
        page.low = page.parts[0].0.low;
        if page.parts.len() == PAGE {
            let upper = Page::of(page.parts.split_off(PAGE / 2));
            self.pages.insert(number + 1, upper);
        }
    }

    /// Removes the part whose range holds `key`.
    pub fn remove(&mut self, key: u64) {
        let number = self.page_for(key);
        let page = &mut self.pages[number];
        page.parts.remove(page.position_for(key));
        match page.parts.first() {
            Some((first, _)) => page.low = first.low,
            None => _ = self.pages.remove(number),
        }
    }

    /// Whether any part has a key in `range`.
    pub fn overlaps(&self, range: Range) -> bool {
        let parts = self.pages.get(self.page_for(range.high)).into_iter().flat_map(|it| &it.parts);
        parts.map(|part| part.0).any(|it| it.low <= range.high && range.low <= it.high)
    }

    #[inline]
    fn page_for(&self, key: u64) -> usize {
        self.pages.partition_point(|page| page.low <= key).saturating_sub(1)
    }
}

impl Page {
    fn of(parts: Vec<(Range, Slot)>) -> Self {
        Self { low: parts[0].0.low, parts }
    }

    #[inline]
    fn position_for(&self, key: u64) -> usize {
        self.parts.partition_point(|(range, _)| range.high < key)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn parts_are_found_as_in_a_sorted_set_while_pages_split_and_go() {
        let (mut hub, mut model) = (Hub::default(), BTreeSet::new());
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..12_000 {
            let slot = random.u32(..200);
            let range = Range { low: u64::from(slot) * 3, high: u64::from(slot) * 3 + 2 };
            assert_eq!(hub.part(random.u64(range.low..=range.high)), model.get(&slot).copied());
            let wide = Range { high: range.high + 12, ..range };
            assert_eq!(hub.overlaps(wide), model.range(slot..=slot + 4).next().is_some());
            let is_leaving = random.u32(..3) >= step / 2000 % 3;
            if is_leaving && model.remove(&slot) {
                hub.remove(range.low);
            } else if !is_leaving && model.insert(slot) {
                hub.insert(range, slot);
            }
            assert!(hub.parts().eq(model.iter().copied()));
        }
    }
}
