//! Which workers hold each giant's alias by way of this middle, and so must hear of its ring. It is not saved.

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
    holders: Map<u32, Vec<Holder>>,
    /// The aliases that may have gained or lost a holder, and what the top has said of giants, in this epoch.
    changed: Vec<u32>,
    news: Map<u32, Giant>,
}

impl Holders {
    /// Counts one of a worker's labels in or out.
    #[inline]
    pub fn count(&mut self, alias: u32, worker: Home, delta: i32) {
        let holders = self.holders.entry(alias).or_default();
        let at = holders.binary_search_by_key(&worker, |it| it.worker).unwrap_or_else(|at| {
            holders.insert(at, Holder { worker, has_heard: false, labels: 0 });
            at
        });
        let old = holders[at].labels;
        holders[at].labels = old.strict_add_signed(delta);
        if old == 0 || holders[at].labels == 0 {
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
