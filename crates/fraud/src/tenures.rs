//! By code, the latest id that has had it as its first choice, and the last epoch of that tenure.
//!
//! An id takes 24 bytes here, since its text is in a [page](crate::text_pages). Rows are matched by a hash of the text,
//! and so never wait for the disk. Format 18 had the texts here. A sweep moves those out, and until then a code is
//! in one of two tables.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, Footprint, Locked, Scope, SegmentSet, State};

use crate::text_pages::{FoundText, PAGE_BITS, SavedTexts, Texts};

/// The last epoch of a tenure that has not ended.
pub const FOR_NOW: Epoch = Epoch(u64::MAX);
/// Beside a page's number, the values from this one up stand for that, and each says a [`Start`]. At 100 epochs a
/// second, it would be reached in 21 years.
const PACKED_FOR_NOW: u64 = (1 << (64 - PAGE_BITS)) - 2 * STARTS_TOLD_APART;
/// It is part of what is stored.
const STARTS_TOLD_APART: u64 = 1 << 16;
/// What an id takes in the table, with its part of the index.
const RESIDENT_BYTES: usize = 32;

/// Which of its row's ids an id is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    First,
    Second,
}

/// The epoch in which a tenure began, and its id's earliest place in that epoch's rows.
pub type Start = (Epoch, Place);

/// A tenure with its text.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Tenure {
    pub text: Box<str>,
    pub last: Epoch,
}

/// A tenure whose text is in a page.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Paged {
    check: u64,
    last_and_page: u64,
}

#[derive(Clone, Copy)]
pub enum Found<'a> {
    Paged(Paged),
    Whole(&'a Tenure),
}

#[derive(Clone)]
pub struct SavedTenures {
    paged: State<u64, Paged>,
    whole: State<u64, Tenure>,
    texts: SavedTexts,
}

pub struct Tenures<'a> {
    paged: Locked<'a, u64, Paged>,
    whole: Locked<'a, u64, Tenure>,
    texts: Texts<'a>,
}

impl Paged {
    fn new(check: u64, page: u32) -> Self {
        Self { check, last_and_page: u64::MAX << PAGE_BITS }.in_page(page)
    }

    fn in_page(self, page: u32) -> Self {
        Self {
            last_and_page: self.last_and_page >> PAGE_BITS << PAGE_BITS | u64::from(page),
            ..self
        }
    }

    fn with(self, last: u64) -> Self {
        Self { last_and_page: last << PAGE_BITS, ..self }.in_page(self.page())
    }

    fn ending(self, last: Epoch) -> Self {
        assert!(last == FOR_NOW || last.0 < PACKED_FOR_NOW, "epochs are not so many");
        self.with(last.0)
    }

    fn starting(self, (epoch, place): Start) -> Self {
        self.with(PACKED_FOR_NOW + 2 * (epoch.0 % STARTS_TOLD_APART) + place as u64)
    }

    fn last(self) -> Epoch {
        Some(self.last_and_page >> PAGE_BITS)
            .filter(|&it| it < PACKED_FOR_NOW)
            .map_or(FOR_NOW, Epoch)
    }

    fn page(self) -> u32 {
        (self.last_and_page % (1 << PAGE_BITS)) as u32
    }
}

impl Found<'_> {
    pub fn last(self) -> Epoch {
        match self {
            Self::Paged(it) => it.last(),
            Self::Whole(it) => it.last,
        }
    }

    /// Its id's place, if it began in `epoch`. A few that are far older seem to have, too.
    pub fn place_in(self, epoch: Epoch) -> Option<Place> {
        let Self::Paged(it) = self else { return None };
        let is_its = |&place: &Place| it.starting((epoch, place)).last_and_page == it.last_and_page;
        [Place::First, Place::Second].into_iter().find(is_its)
    }
}

impl SavedTenures {
    pub fn new(scope: &Scope) -> Self {
        let texts = SavedTexts::new(scope);
        Self { paged: scope.local("paged text ids"), whole: scope.local("text ids"), texts }
    }

    pub fn lock(&self) -> Tenures<'_> {
        Tenures { paged: self.paged.lock(), whole: self.whole.lock(), texts: self.texts.lock() }
    }
}

impl Tenures<'_> {
    pub fn len(&self) -> usize {
        self.paged.len() + self.whole.len()
    }

    pub fn prefetch(&self, codes: &[u64]) {
        self.paged.prefetch(codes);
    }

    pub fn get(&self, code: u64) -> Option<Found<'_>> {
        let whole = || (!self.whole.is_empty()).then(|| self.whole.get(&code))?;
        self.paged.get(&code).copied().map(Found::Paged).or_else(|| whole().map(Found::Whole))
    }

    /// Whether that is the tenure of the id with this `text`.
    pub fn is_of(&self, tenure: Found, text: &str) -> bool {
        match tenure {
            Found::Paged(it) => it.check == self.texts.check_of(text),
            Found::Whole(it) => *it.text == *text,
        }
    }

    pub fn text(&self, code: u64) -> Option<FoundText> {
        Some(match self.get(code)? {
            Found::Paged(it) => self.texts.get(it.page(), (code, it.check)),
            Found::Whole(it) => FoundText::from(&*it.text),
        })
    }

    /// Gives a code to the id with this `text`. Returns the tenure that it follows, if that was another id's.
    pub fn begin(&mut self, code: u64, text: &str, start: Start) -> Option<Tenure> {
        let mut followed = None;
        if let Some(former) = self.get(code) {
            if !self.is_of(former, text) {
                followed = Some(Tenure { last: former.last(), text: self.text(code)?.read() });
            } else if let Some(it) = self.paged.get_mut(&code) {
                *it = it.starting(start);
                return None;
            }
            self.remove(code);
        }
        self.add(code, text, |it| it.starting(start));
        followed
    }

    /// Ends a code's tenure with this epoch, unless it has ended already.
    pub fn end(&mut self, code: u64, epoch: Epoch) {
        if let Some(it) = self.paged.get_mut(&code) {
            *it = it.ending(it.last().min(epoch));
        } else if let Some(it) = self.whole.get_mut(&code) {
            it.last = it.last.min(epoch);
        }
    }

    /// About what the tenures take that have ended, but not before the `oldest` epoch, going by one part.
    pub fn weigh_ended(&self, part: usize, oldest: Epoch) -> Footprint {
        let sample = self.paged.part(part).filter(|it| (oldest..FOR_NOW).contains(&it.1.last()));
        let ids = sample.count() * SegmentSet::COUNT;
        let saved = size_of::<(u64, Paged)>() + self.texts.usual_bytes(self.paged.len());
        Footprint { resident: ids * RESIDENT_BYTES, saved: ids * saved }
    }

    /// Drops one part's tenures that ended before the `oldest` epoch, and tidies one part of the pages.
    pub fn sweep(&mut self, part: usize, oldest: Epoch) {
        for code in Vec::from_iter(self.whole.part(part).map(|it| *it.0)) {
            let Tenure { text, last } = self.whole.remove(&code).expect("it was listed");
            if last >= oldest {
                self.add(code, &text, |it| it.ending(last));
            }
        }
        let over = self.paged.part(part).filter(|it| it.1.last() < oldest);
        Vec::from_iter(over.map(|it| *it.0)).into_iter().for_each(|code| self.remove(code));
        self.texts.empty_the_sparse(part, |texts, page, code, text| {
            let is_its_own = |it: &Paged| it.page() == page && it.check == texts.check_of(text);
            if let Some(old) = self.paged.get(&code).copied().filter(is_its_own) {
                self.paged.insert(code, old.in_page(texts.add(code, text)));
            }
        });
    }

    fn add(&mut self, code: u64, text: &str, dated: impl FnOnce(Paged) -> Paged) {
        let page = self.texts.add(code, text);
        self.paged.insert(code, dated(Paged::new(self.texts.check_of(text), page)));
    }

    pub fn remove(&mut self, code: u64) {
        match self.paged.remove(&code) {
            Some(tenure) => self.texts.drop_from(tenure.page()),
            None => drop(self.whole.remove(&code)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater::TestCluster;

    use super::*;

    const CODES: u64 = 600;

    /// Two ids want each code. It begins with the table of format 18, and in the end few ids are left.
    fn churn(tenures: &mut Tenures, random: &mut fastrand::Rng) {
        let mut model = BTreeMap::<u64, (String, Epoch)>::new();
        for code in (0..CODES).step_by(3) {
            let (text, last) = model.entry(code).or_insert((format!("{code}-0"), FOR_NOW));
            tenures.whole.insert(code, Tenure { text: text[..].into(), last: *last });
        }
        for epoch in (0..1200).map(Epoch) {
            let code = random.u64(..CODES);
            if epoch < Epoch(700) && tenures.get(code).is_none_or(|it| it.last() < epoch) {
                let (text, was_kept) =
                    (format!("{code}-{}", random.u8(..2)), tenures.get(code).is_some());
                let former = model.insert(code, (text.clone(), FOR_NOW));
                let former = former.filter(|it| was_kept && it.0 != text);
                let followed = tenures.begin(code, &text, (epoch, Place::Second));
                assert_eq!(followed.map(|it| (it.text.into(), it.last)), former);
            }
            let code = if epoch < Epoch(600) { random.u64(..CODES) } else { epoch.0 - 600 };
            if let Some((_, last)) = model.get_mut(&code).filter(|_| code % 8 > 0) {
                *last = epoch.min(*last);
                tenures.end(code, epoch);
            }
            let oldest = Epoch(epoch.0.saturating_sub(20));
            tenures.sweep(epoch.0 as usize % SegmentSet::COUNT, oldest);
            for (&code, (text, last)) in
                model.iter().filter(|it| it.1.1 >= oldest && random.u8(..) < 8)
            {
                let found = tenures.get(code).unwrap();
                assert!(found.last() == *last && tenures.is_of(found, text));
                assert_eq!(*tenures.text(code).unwrap().read(), *text);
            }
        }
        (0..3 * SegmentSet::COUNT)
            .for_each(|it| tenures.sweep(it % SegmentSet::COUNT, Epoch(1200)));
        model.retain(|_, it| it.1 == FOR_NOW);
        assert!(model.iter().all(|(&code, it)| *tenures.text(code).unwrap().read() == it.0));
        assert_eq!((tenures.paged.len(), tenures.whole.len()), (model.len(), 0));
        assert!(tenures.texts.pages() <= model.len() / 2, "a page has at least two of its four");
    }

    #[test]
    fn a_tenure_that_a_release_has_saved_reads_the_same_in_every_build() {
        let saved = Paged { check: 0, last_and_page: 0xF_FFFE_00C9 << PAGE_BITS | 7 };
        assert_eq!((saved.last(), saved.page()), (FOR_NOW, 7));
        assert!(Found::Paged(saved).place_in(Epoch(100)) == Some(Place::Second));
    }

    #[test]
    fn texts_stay_readable_as_their_pages_thin_out_and_no_page_stays_nearly_empty() {
        for seed in 0..10 {
            let job = move |scope: &Scope| {
                churn(&mut SavedTenures::new(scope).lock(), &mut fastrand::Rng::with_seed(seed));
            };
            TestCluster::new(job, 1, 1, seed).unwrap();
        }
    }
}
