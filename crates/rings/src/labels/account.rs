//! An account, and its half of each of its links.
//!
//! A value in keyed state should be small, but one account may have millions of links. So links
//! are hashed into pages. The first page is in the account itself, and for most that is all.

use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Keyed, SecretHasher};

/// The number of pages doubles when they hold more than this on average.
const LINKS_A_PAGE: u32 = 64;

/// An account that has a link whose sum is not zero.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// Its ring as of the last epoch that this worker published.
    pub ring: u64,
    /// The smallest account that it is known to be connected to.
    pub label: u64,
    /// 0 while the label is its own id, and otherwise above the rank of some supporter.
    pub rank: u64,
    /// How many of its links are marked as supporting it.
    pub supporters: u32,
    /// Whether it is new or lost, and has yet to tell its neighbours a label.
    pub silent: bool,
    /// Whether it is on the list of accounts to publish.
    pub listed: bool,
    links: u32,
    /// There are two to the power of this many pages.
    doublings: u8,
    first_page: Vec<Link>,
}

/// Sixteen bytes: there are two of these for every link in the graph.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub neighbour: u64,
    /// Twice the sum of the link's deltas, plus one if the neighbour is a supporter.
    packed: i64,
}

/// Pages after the first, by account and number. Each is sorted by neighbour.
pub type Pages = Keyed<(u64, u32), Vec<Link>>;

/// An account together with the way to all its links.
pub struct Opened<'a> {
    pub id: u64,
    pub account: &'a mut Account,
    pub pages: &'a mut Pages,
    pub hasher: SecretHasher,
}

impl Account {
    pub fn new(id: u64) -> Self {
        let (supporters, links, doublings, first_page) = Default::default();
        let (ring, label, rank, silent, listed) = (id, id, 0, true, false);
        Self { ring, label, rank, supporters, silent, listed, links, doublings, first_page }
    }

    /// Whether every sum is zero, so that there is nothing to remember.
    pub fn is_blank(&self) -> bool {
        self.links == 0
    }
}

impl Link {
    pub fn exists(self) -> bool {
        self.packed >> 1 > 0
    }

    pub fn supports(self) -> bool {
        self.packed & 1 == 1
    }

    /// Returns whether it did before.
    pub fn set_supports(&mut self, supports: bool) -> bool {
        let before = self.supports();
        self.packed = self.packed & !1 | i64::from(supports);
        before
    }
}

impl Opened<'_> {
    /// Changes a link's sum, and returns the link as it was and as it is.
    pub fn add(&mut self, neighbour: u64, delta: i8) -> (Link, Link) {
        let page = self.page(self.page_of(neighbour));
        let found = page.binary_search_by_key(&neighbour, |link| link.neighbour);
        let before = found.map_or(Link { neighbour, packed: 0 }, |place| page[place]);
        let mut after = Link { neighbour, packed: before.packed + 2 * i64::from(delta) };
        after.set_supports(before.supports() && after.exists());
        match found {
            Ok(place) if after.packed == 0 => {
                page.remove(place);
                self.shrink();
            }
            Ok(place) => page[place] = after,
            Err(place) => {
                if page.len() == page.capacity() {
                    page.reserve_exact(1 + page.len() / 4);
                }
                page.insert(place, after);
                self.grow();
            }
        }
        (before, after)
    }

    /// The link with `neighbour`, if it exists.
    pub fn link(&mut self, neighbour: u64) -> Option<&mut Link> {
        let page = self.page(self.page_of(neighbour));
        let place = page.binary_search_by_key(&neighbour, |link| link.neighbour).ok()?;
        Some(&mut page[place]).filter(|link| link.exists())
    }

    /// Visits every link that exists.
    pub fn for_each_link(&mut self, mut visit: impl FnMut(&mut Link)) {
        for number in 0..self.page_count() {
            self.page(number).iter_mut().filter(|link| link.exists()).for_each(&mut visit);
        }
    }

    fn page_count(&self) -> u32 {
        1 << self.account.doublings
    }

    fn page_of(&self, neighbour: u64) -> u32 {
        self.hasher.hash_one(neighbour) as u32 & (self.page_count() - 1)
    }

    fn page(&mut self, number: u32) -> &mut Vec<Link> {
        match number {
            0 => &mut self.account.first_page,
            _ => self.pages.get_or_insert_with((self.id, number), Vec::new),
        }
    }

    /// Counts a new link, and splits every page in two if they are full.
    fn grow(&mut self) {
        let (count, hasher) = (self.page_count(), self.hasher);
        self.account.links += 1;
        if self.account.links / count > LINKS_A_PAGE {
            self.account.doublings += 1;
            for number in 0..count {
                let stays = |link: &Link| hasher.hash_one(link.neighbour) as u32 & count == 0;
                let (lower, upper) = self.page(number).drain(..).partition(stays);
                *self.page(number) = lower;
                *self.page(number + count) = upper;
            }
        }
    }

    /// Counts a link gone, and gives up the pages with the last of them.
    fn shrink(&mut self) {
        self.account.links -= 1;
        if self.account.is_blank() {
            (1..self.page_count()).for_each(|number| _ = self.pages.remove(&(self.id, number)));
            self.account.doublings = 0;
        }
    }
}
