//! One registrar's texts of ids, in [cold](Cold) pages that are written once.
//!
//! A page is a list of codes, each with its text. It goes once none of those is wanted. If few are, they are
//! copied to the open page. So the invariant is that **a page is kept while anything refers to it.**

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Cold, ColdStorage, Fetch, Locked, Scope, SecretHasher, State, Tuning};

/// With its length, a page fills one block of the disk. Tests take less, so that they have many pages.
const PAGE_BYTES: Tuning<usize> = Tuning::new(4092, 64);
/// What a text takes in a page besides its own bytes: its code and its length.
const ENTRY_BYTES: usize = 9;
/// Pages are numbered round and round, in so many bits.
pub const PAGE_BITS: u32 = 28;
/// Alerts name the same ids in every epoch, so this many of those that were read last are cached.
const MOST_CACHED: usize = 4096;

/// At most so many sparse pages are on their way from the disk.
const MOST_FETCHED: usize = 1024;

/// A text's code, and its check.
type Key = (u64, u64);
type Cache = Arc<Mutex<foldhash::HashMap<Key, Box<str>>>>;

#[derive(Clone)]
pub struct SavedTexts {
    open: State<(), OpenPage>,
    pages: State<u32, Cold<Vec<u8>>>,
    /// They are apart from the pages, which would otherwise be saved again at each change.
    uses: State<u32, Use>,
    storage: ColdStorage,
    checker: SecretHasher,
    cache: Cache,
    /// The sparse pages that have been asked for, by number. It is not saved.
    fetched: Arc<Mutex<BTreeMap<u32, Fetch<Vec<u8>>>>>,
}

pub struct Texts<'a> {
    saved: &'a SavedTexts,
    open: Locked<'a, (), OpenPage>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct OpenPage {
    number: u32,
    bytes: Vec<u8>,
    used: Use,
}

/// How many of a page's texts are wanted.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Use {
    wanted: u16,
    all: u16,
    /// Whether under half were at the last sweep. Most such pages are empty by the next, and need not be read.
    was_sparse: bool,
}

/// A text that has been found. It can be read once no state is locked.
pub struct FoundText(Source);

enum Source {
    Whole(Box<str>),
    Page(InPage),
}

struct InPage {
    page: Cold<Vec<u8>>,
    key: Key,
    checker: SecretHasher,
    cache: Cache,
}

/// Whether texts are likely to be read again.
#[derive(Clone, Copy, PartialEq)]
pub enum Again {
    Soon,
    Never,
}

impl SavedTexts {
    pub fn new(scope: &Scope) -> Self {
        Self {
            open: scope.local("open page of texts"),
            pages: scope.local("pages of texts").with_cold_values(scope.cold_storage()),
            uses: scope.local("uses of pages of texts"),
            storage: scope.cold_storage(),
            checker: scope.hasher(),
            cache: Cache::default(),
            fetched: Arc::default(),
        }
    }

    pub fn lock(&self) -> Texts<'_> {
        Texts { saved: self, open: self.open.lock() }
    }
}

impl Texts<'_> {
    /// A 64-bit hash that tells apart texts with one first choice. The cluster's secret keys it, so nobody can
    /// search for two that share both.
    pub fn check_of(&self, text: &str) -> u64 {
        self.saved.checker.stable_hash(text)
    }

    /// Returns the page that has it, until it is [dropped](Self::drop_from) from there.
    pub fn add(&mut self, code: u64, text: &str) -> u32 {
        let open = self.open.get_or_insert_with((), OpenPage::default);
        if open.bytes.len() + ENTRY_BYTES + text.len() > PAGE_BYTES.get() {
            let mut uses = self.saved.uses.lock();
            if open.used.wanted > 0 {
                uses.insert(open.number, open.used);
                self.saved.pages.lock().insert(open.number, self.saved.storage.put(&open.bytes));
            }
            let mut later = (1..1 << PAGE_BITS).map(|it| (open.number + it) % (1 << PAGE_BITS));
            open.number = later.find(|it| !uses.contains_key(it)).expect("they would take 1 TB");
            open.bytes.clear();
            open.used = Use::default();
        }
        open.bytes.extend(code.to_le_bytes());
        open.bytes.push(u8::try_from(text.len()).expect("its batch was checked"));
        open.bytes.extend(text.as_bytes());
        (open.used.wanted, open.used.all) = (open.used.wanted + 1, open.used.all + 1);
        open.number
    }

    /// Notes that one text fewer is wanted from a page.
    pub fn drop_from(&mut self, page: u32) {
        if self.open_if(page).is_some() {
            return self.open.get_mut(&()).expect("it was just seen").used.wanted -= 1;
        }
        let mut uses = self.saved.uses.lock();
        let used = uses.get_mut(&page).expect("a page is kept while it is wanted");
        used.wanted -= 1;
        if used.wanted == 0 {
            uses.remove(&page);
            self.saved.pages.lock().remove(&page);
        }
    }

    /// The text with this code and check, which the page must have.
    pub fn get(&self, page: u32, key: Key) -> FoundText {
        let SavedTexts { pages, checker, cache, .. } = self.saved;
        if let Some(open) = self.open_if(page) {
            return FoundText::from(search(&open.bytes, key, checker));
        }
        let page = pages.lock().get(&page).expect("a page is kept while it is wanted").clone();
        FoundText(Source::Page(InPage { page, key, checker: *checker, cache: cache.clone() }))
    }

    /// What a wanted text takes in the pages, on average.
    pub fn usual_bytes(&self, wanted: usize) -> usize {
        self.saved.uses.lock().len() * PAGE_BYTES.get() / wanted.max(1)
    }

    /// Takes out the pages of one part that have long been under half full. Shows `each` every text of those, with
    /// its page and its code. It must add again the ones that are wanted.
    ///
    /// It never waits for the disk. A page that is there is left to the first call after it has been read.
    pub fn empty_the_sparse(
        &mut self,
        part: usize,
        mut each: impl FnMut(&mut Self, u32, u64, &str),
    ) {
        let is_sparse = |it: &(&u32, &Use)| 2 * it.1.wanted < it.1.all;
        let SavedTexts { uses, pages, storage, fetched, .. } = self.saved;
        let mut fetched = fetched.lock().expect("nothing panics there");
        let sparse =
            Vec::from_iter(uses.lock().part(part).filter(is_sparse).map(|it| (*it.0, *it.1)));
        for (number, used) in sparse {
            if !used.was_sparse {
                uses.lock().insert(number, Use { was_sparse: true, ..used });
            } else if fetched.len() < MOST_FETCHED {
                let page = pages.lock().get(&number).expect("it has a use").clone();
                fetched.entry(number).or_insert_with(|| storage.fetch(&page));
            }
        }
        fetched.retain(|&number, fetch| {
            let Some(page) = fetch.get_if_ready() else { return true };
            // The page may have gone meanwhile, and another may have its number.
            if pages.lock().get(&number).is_some_and(|it| fetch.is_of(it)) {
                pages.lock().remove(&number);
                entries(&page).for_each(|(code, text)| each(self, number, code, as_text(text)));
                // Until now, that kept its number from being given out.
                uses.lock().remove(&number);
            }
            false
        });
    }

    fn open_if(&self, page: u32) -> Option<&OpenPage> {
        self.open.get(&()).filter(|it| it.number == page)
    }

    #[cfg(test)]
    pub fn pages(&self) -> usize {
        self.saved.pages.lock().len()
    }
}

impl FoundText {
    /// It may wait for the disk.
    pub fn read(self) -> Box<str> {
        Self::read_all(vec![Some(self)], Again::Soon).remove(0).expect("it was found")
    }

    /// The same for many. It reads each page once.
    pub fn read_all(found: Vec<Option<FoundText>>, again: Again) -> Vec<Option<Box<str>>> {
        let mut unread = Vec::new();
        let at_hand = |(place, found): (usize, Option<FoundText>)| match found?.0 {
            Source::Whole(text) => Some(text),
            Source::Page(it) => {
                let cached = (again == Again::Soon).then(|| it.cached()).flatten();
                unread.extend(cached.is_none().then_some((place, it)));
                cached
            }
        };
        let mut texts = Vec::from_iter(found.into_iter().enumerate().map(at_hand));
        unread.sort_unstable_by_key(|it| (it.1.page.identity(), it.1.key.0));
        for wanted in unread.chunk_by(|a, b| a.1.page.identity() == b.1.page.identity()) {
            let (page, mut left) = (wanted[0].1.page.bytes(), wanted.len());
            let sieve = wanted.iter().fold(0u64, |sieve, it| sieve | 1 << (it.1.key.0 % 64));
            for (code, text) in entries(&page).filter(|it| sieve >> (it.0 % 64) & 1 == 1) {
                let first = wanted.partition_point(|it| it.1.key.0 < code);
                for (place, it) in wanted[first..].iter().take_while(|it| it.1.key.0 == code) {
                    let text = as_text(text);
                    if texts[*place].is_none() && it.checker.stable_hash(text) == it.key.1 {
                        (texts[*place], left) = (Some(text.into()), left - 1);
                        (again == Again::Soon).then(|| it.cache(text));
                    }
                }
                if left == 0 {
                    break;
                }
            }
            assert_eq!(left, 0, "a text is in its page");
        }
        texts
    }
}

impl InPage {
    fn cached(&self) -> Option<Box<str>> {
        self.cache.lock().expect("nothing panics there").get(&self.key).cloned()
    }

    fn cache(&self, text: &str) {
        let mut cache = self.cache.lock().expect("nothing panics there");
        if cache.len() == MOST_CACHED {
            cache.clear();
        }
        cache.insert(self.key, text.into());
    }
}

impl From<&str> for FoundText {
    fn from(text: &str) -> Self {
        Self(Source::Whole(text.into()))
    }
}

fn search<'a>(page: &'a [u8], (code, check): Key, checker: &SecretHasher) -> &'a str {
    let mut with_code = entries(page).filter(|it| it.0 == code).map(|it| as_text(it.1));
    with_code.find(|text| checker.stable_hash(text) == check).expect("a text is in its page")
}

fn entries(mut page: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || {
        let ((code, rest), text);
        (code, rest) = page.split_first_chunk()?;
        (text, page) = rest[1..].split_at(rest[0].into());
        Some((u64::from_le_bytes(*code), text))
    })
}

fn as_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("it was text when it was added")
}

#[cfg(test)]
mod tests {
    use tidewater::{SegmentSet, TestCluster, TestDisk};

    use super::*;

    #[test]
    fn sparse_pages_are_emptied_without_a_wait_for_the_disk() {
        let job = |scope: &Scope| {
            let disk = Arc::new(TestDisk::slow());
            let storage = ColdStorage::new(disk.clone());
            let saved = SavedTexts { storage, ..SavedTexts::new(scope) };
            let (mut texts, mut moved) = (saved.lock(), Vec::new());
            let pages = Vec::from_iter((0..2000).map(|code| texts.add(code, "id")));
            let is_wanted = |code: u64| code.is_multiple_of(5);
            (0..2000)
                .filter(|&it| !is_wanted(it))
                .for_each(|it| texts.drop_from(pages[it as usize]));
            let mut sweep = |texts: &mut Texts, part| {
                texts.empty_the_sparse(part, |_, _, code, _| moved.push(code));
            };
            let before = texts.pages();
            (0..3 * SegmentSet::COUNT).for_each(|it| sweep(&mut texts, it % SegmentSet::COUNT));
            assert_eq!((disk.take_reads(), texts.pages()), (0, before));
            assert_eq!(disk.catch_up(), before);
            sweep(&mut texts, 0);
            assert_eq!((disk.take_reads(), texts.pages()), (before, 0));
            moved.sort_unstable();
            let closed = (0..2000).filter(|&it| pages[it as usize] != pages[1999]);
            assert_eq!(moved, Vec::from_iter(closed));
        };
        TestCluster::new(job, 1, 1, 0).unwrap();
    }
}
