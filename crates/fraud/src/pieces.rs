//! The pieces that a ring would fall into without some of its accounts.
//!
//! Each piece has a neighbour of one of those. So a search begins at every neighbour, and searches that meet
//! become one. The largest waits for the others. Once it alone is unfinished, it is all the rest of the ring,
//! which is counted by subtraction. So a giant ring is read only until the searches in it have met.

use tidewater::AsOf;
use tidewater_rings::{self as rings, EndFilter};

use crate::reads::flagged_among;
use crate::standing::Counts;

/// A turn costs round trips however few links it reads, so a long chain meets the limit too.
const LEAST_COST: usize = 256;
/// The accounts that are asked about together, which bounds the size of the answers.
const ACCOUNTS_AT_A_TIME: usize = 1 << 12;

pub struct Pieces {
    /// By account, the place of its piece, unless that is the rest. The hash has a random seed.
    places: foldhash::HashMap<u64, usize>,
    finished: Vec<Counts>,
    rest: Counts,
}

#[derive(Default)]
struct Search {
    reached: Vec<u64>,
    /// Those of them whose links have yet to be read.
    unread: Vec<u64>,
}

#[derive(Default)]
struct Searches {
    all: Vec<Search>,
    /// By account, the place of the search that has reached it.
    places: foldhash::HashMap<u64, usize>,
}

impl Pieces {
    /// Those of the `whole` without the single accounts that are `gone`, which are in ascending order and not all
    /// of it. The links that it reads are taken from `most_links`, and it gives up if those are too few.
    pub async fn find<J: AsOf>(
        job: &J,
        whole: Counts,
        gone: &[Counts],
        most_links: &mut usize,
    ) -> Result<Option<Self>, J::Error> {
        let ids = Vec::from_iter(gone.iter().map(|it| it.ring.id));
        let Some(searches) = Searches::run(job, &ids, most_links).await? else { return Ok(None) };
        let mut this =
            Self { places: Default::default(), finished: Vec::new(), rest: whole.clone() };
        let finished = searches.all.iter().filter(|it| it.unread.is_empty());
        for members in finished.map(|it| &it.reached).filter(|it| !it.is_empty()) {
            this.places.extend(members.iter().map(|&it| (it, this.finished.len())));
            this.finished.push(Counts::of(members, 0, whole.kinds.len()));
        }
        if whole.flagged > 0 {
            for some in Vec::from_iter(this.places.keys().copied()).chunks(ACCOUNTS_AT_A_TIME) {
                for account in flagged_among(job, some).await? {
                    this.finished[this.places[&account]].flagged += 1;
                }
            }
        }
        this.finished.iter().chain(gone).for_each(|part| this.rest -= part);
        let has_left = |it: &u64| this.places.contains_key(it) || ids.binary_search(it).is_ok();
        while this.rest.ring.size > 0 && has_left(&this.rest.ring.id) {
            let after = Some(this.rest.ring.id);
            let next = rings::members(job, whole.ring, after, ACCOUNTS_AT_A_TIME).await?;
            let name = next.iter().find(|it| !has_left(it)).or(next.last());
            this.rest.ring.id = *name.expect("the rest has a member");
        }
        Ok(Some(this))
    }

    /// The piece of a member that is not gone.
    pub fn of(&self, account: u64) -> &Counts {
        self.places.get(&account).map_or(&self.rest, |&place| &self.finished[place])
    }
}

impl Searches {
    /// Searches from the neighbours of the accounts that are `gone`, until at most one search is unfinished.
    async fn run<J: AsOf>(
        job: &J,
        gone: &[u64],
        most_links: &mut usize,
    ) -> Result<Option<Self>, J::Error> {
        let (mut this, mut next) = (Self::default(), gone.to_vec());
        while !next.is_empty() {
            for some in next.chunks(ACCOUNTS_AT_A_TIME) {
                let links = rings::links_from(job, some, EndFilter::Live, None, *most_links + 1);
                let links = links.await?;
                let Some(left) = most_links.checked_sub(links.len().max(LEAST_COST)) else {
                    return Ok(None);
                };
                *most_links = left;
                let onward = links.into_iter().filter(|it| gone.binary_search(&it.1).is_err());
                onward.for_each(|(near, far, _)| this.follow(near, far));
            }
            next = this.take_unread();
        }
        Ok(Some(this))
    }

    fn follow(&mut self, near: u64, far: u64) {
        match [near, far].map(|it| self.places.get(&it).copied()) {
            [place, None] => {
                let place = place.unwrap_or(self.all.len());
                self.all.resize_with(self.all.len().max(place + 1), Search::default);
                self.all[place].reached.push(far);
                self.all[place].unread.push(far);
                self.places.insert(far, place);
            }
            [Some(one), Some(other)] if one != other => {
                let mut both = [one, other];
                both.sort_by_key(|&it| self.all[it].reached.len());
                let (smaller, larger) = (std::mem::take(&mut self.all[both[0]]), both[1]);
                self.places.extend(smaller.reached.iter().map(|&it| (it, larger)));
                self.all[larger].reached.extend(smaller.reached);
                self.all[larger].unread.extend(smaller.unread);
            }
            _ => {}
        }
    }

    /// The accounts that all the unfinished searches but the largest are to read next, in ascending order.
    fn take_unread(&mut self) -> Vec<u64> {
        let mut unfinished = Vec::from_iter(self.all.iter_mut().filter(|it| !it.unread.is_empty()));
        unfinished.sort_by_key(|it| it.reached.len());
        unfinished.pop();
        let mut unread = Vec::from_iter(unfinished.into_iter().flat_map(|it| it.unread.drain(..)));
        unread.sort_unstable();
        unread
    }
}
