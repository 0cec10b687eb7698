//! Which workers hold each giant's alias by way of this middle, and so must hear of its ring. It is not saved.

use smallvec::SmallVec;

use crate::fetch::BURST;
use crate::ids::Home;
use crate::look_up::Ring;
use crate::map::Map;
use crate::top::{FromTop, Giant};

#[derive(Clone, Copy)]
struct Holder {
    worker: Home,
    has_heard: bool,
    labels: u32,
}

#[derive(Default)]
pub struct Holders {
    /// By alias, in order of worker.
    holders: Map<u32, SmallVec<[Holder; 4]>>,
    /// The aliases that may have gained or lost a holder, and what the top has said of giants, in this epoch.
    changed: Vec<u32>,
    news: Map<u32, Giant>,
    /// The latest calls of [`Self::count`]. They are seen to together, so that their cache misses overlap.
    uncounted: Vec<(u32, Home, i32)>,
}

impl Holders {
    /// Counts one of a worker's labels in or out.
    #[inline]
    pub fn count(&mut self, alias: u32, worker: Home, delta: i32) {
        self.uncounted.push((alias, worker, delta));
        if self.uncounted.len() == BURST {
            self.catch_up();
        }
    }

    #[inline(never)]
    fn catch_up(&mut self) {
        let mut uncounted = std::mem::take(&mut self.uncounted);
        let aliases = uncounted.chunk_by(|a, b| a.0 == b.0).map(|it| it[0].0);
        tidewater_dataflow::prefetch(aliases.filter_map(|it| Some(&self.holders.get(&it)?[..])));
        uncounted.drain(..).for_each(|it| self.count_now(it));
        self.uncounted = uncounted;
    }

    #[inline]
    fn count_now(&mut self, (alias, worker, delta): (u32, Home, i32)) {
        let holders = self.holders.entry(alias).or_default();
        let at = holders.binary_search_by_key(&worker, |it| it.worker).unwrap_or_else(|at| {
            holders.insert(at, Holder { worker, has_heard: false, labels: 0 });
            at
        });
        let old = holders[at].labels;
        holders[at].labels = old.strict_add_signed(delta);
        if (old == 0 || holders[at].labels == 0) && self.changed.last() != Some(&alias) {
            self.changed.push(alias);
        }
    }

    pub fn hear(&mut self, giant: Giant) {
        self.changed.push(giant.alias);
        self.news.insert(giant.alias, giant);
    }

    /// Tells the holders what they do not know, once the top has said all that it will in this epoch.
    pub fn tell(
        &mut self,
        ring_of: impl Fn(u32) -> Option<Ring>,
        mut out: impl FnMut(Home, FromTop),
    ) {
        self.catch_up();
        self.changed.sort_unstable();
        self.changed.dedup();
        for alias in self.changed.drain(..) {
            let Some(holders) = self.holders.get_mut(&alias) else { continue };
            let news = self.news.get(&alias).copied();
            let as_it_was = || {
                let ring = ring_of(alias).expect("the top has told of each alias that is held");
                Giant { alias, ring, continues: Some(ring.id) }
            };
            holders.retain_mut(|it| {
                if it.labels == 0 {
                    it.has_heard.then(|| out(it.worker, FromTop::Forget { alias }));
                } else if !std::mem::replace(&mut it.has_heard, true) || news.is_some() {
                    out(it.worker, FromTop::Giant(news.unwrap_or_else(as_it_was)));
                }
                it.labels > 0
            });
            if holders.is_empty() {
                self.holders.remove(&alias);
            }
        }
        self.news.clear();
    }
}
