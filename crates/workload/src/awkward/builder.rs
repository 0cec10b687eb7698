//! The parts from which awkward shapes are put together. Each adds windows to a graph.
//!
//! A part is given a function from an item's number, and that item's own generator, to its links. The
//! function keeps no state, so a removed link is always the one that was added.

use std::ops::Range;

use crate::Recipe;
use crate::accounts::Accounts;
use crate::rng::Rng;
use crate::window::{Traffic, Window};

/// Two accounts, by their numbers.
pub(super) type Link = (u64, u64);

/// The number of accounts is a multiple of this, so that it divides evenly into the usual groups.
const ROUNDING: u64 = 800;

pub(super) struct Builder {
    /// The shape's accounts are numbered `0..accounts`. There are at least 4,000.
    pub accounts: u64,
    /// The links that an ordinary epoch adds, which is also how many it removes: 1M at scale 1.
    pub rate: u64,
    /// The hot account, which is not among the others.
    pub hot: u64,
    /// How many links the hot account has, in a shape that has one: 5M at scale 1.
    pub hot_links: u64,
    /// How many more accounts, numbered from `accounts`, each epoch brings into use.
    pub opened_per_epoch: u64,
    rng: Rng,
    windows: Vec<Window>,
}

/// A random order of some numbers, repeated for ever.
#[derive(Clone, Copy)]
pub(super) struct Order {
    rng: Rng,
    count: u64,
}

impl Order {
    pub fn at(self, place: u64) -> u64 {
        self.rng.permute(place % self.count, self.count)
    }
}

impl Builder {
    pub fn new(recipe: Recipe, numbering: Accounts) -> Self {
        let accounts = numbering.population / ROUNDING * ROUNDING;
        Self {
            accounts,
            rate: ((accounts / 400) as f64 * recipe.rate).ceil() as u64,
            hot: numbering.hot(),
            hot_links: (((accounts / 80) as f64 * recipe.hot_size) as u64).min(accounts / 2),
            opened_per_epoch: 0,
            rng: Rng::new(recipe.seed).named(recipe.shape.name()),
            windows: Vec::new(),
        }
    }

    pub fn finish(self) -> Traffic {
        let Self { windows, opened_per_epoch, .. } = self;
        Traffic { windows, newcomers: Box::new(move |epoch| opened_per_epoch * epoch) }
    }

    /// Rng that nothing else uses.
    pub fn rng(&mut self) -> Rng {
        Rng::new(self.rng.roll())
    }

    /// A new random order of `0..count`.
    pub fn order(&mut self, count: u64) -> Order {
        Order { rng: self.rng(), count }
    }

    /// Items that exist while `live(epoch)` holds them. Neither of its ends may ever move back.
    pub fn window<Links: IntoIterator<Item = Link>>(
        &mut self,
        live: impl Fn(u64) -> Range<u64> + Send + Sync + 'static,
        links: impl Fn(u64, Rng) -> Links + Send + Sync + 'static,
    ) -> &mut Window {
        let rng = self.rng();
        let live = move |epoch| {
            let Range { start, end } = live(epoch);
            start as i64..end as i64
        };
        self.windows.push_mut(Window::over(live, move |item, emit| {
            let links = links(item as u64, rng.numbered(item));
            links.into_iter().for_each(|(from, to)| emit(from, to));
        }))
    }

    /// `live` items at all times, from item 0. Each epoch adds `rate` and removes the oldest `rate`.
    pub fn sliding<Links: IntoIterator<Item = Link>>(
        &mut self,
        live: u64,
        rate: u64,
        links: impl Fn(u64, Rng) -> Links + Send + Sync + 'static,
    ) {
        self.window(move |epoch| epoch * rate..epoch * rate + live, links);
    }

    /// Items `0..count`, which never change.
    pub fn fixed<Links: IntoIterator<Item = Link>>(
        &mut self,
        count: u64,
        links: impl Fn(u64, Rng) -> Links + Send + Sync + 'static,
    ) {
        self.sliding(count, 0, links);
    }

    /// `count` items, all new in every epoch. So an item's epoch is its number divided by `count`.
    pub fn fleeting<Links: IntoIterator<Item = Link>>(
        &mut self,
        count: u64,
        links: impl Fn(u64, Rng) -> Links + Send + Sync + 'static,
    ) {
        self.sliding(count, count, links);
    }

    /// Items `0..count`, of which `missing` are absent at any time. Each epoch removes `rate` at
    /// random, and brings back those that have been absent longest.
    pub fn flickering<Links: IntoIterator<Item = Link>>(
        &mut self,
        count: u64,
        missing: u64,
        rate: u64,
        links: impl Fn(u64) -> Links + Send + Sync + 'static,
    ) {
        let order = self.order(count);
        self.sliding(count - missing, rate, move |item, _| links(order.at(item)));
    }

    /// `count` items that come together and go together. They exist in the epochs `present` of
    /// every `period`, which may run on into the next period. Each visit has the next `count` items.
    pub fn periodic<Links: IntoIterator<Item = Link>>(
        &mut self,
        count: u64,
        period: u64,
        present: Range<u64>,
        links: impl Fn(u64, Rng) -> Links + Send + Sync + 'static,
    ) {
        let passed = move |epoch, phase| (epoch + 2 * period - phase) / period * count;
        self.window(move |epoch| passed(epoch, present.end)..passed(epoch, present.start), links);
    }

    /// Divides `0..accounts` into paths of `length`, which never change.
    pub fn paths(&mut self, accounts: u64, length: u64) {
        self.fixed(accounts, move |account, _| {
            (!account.is_multiple_of(length)).then(|| (account, account - 1))
        });
    }

    /// `live` links between any two accounts, of which each epoch replaces `rate`.
    pub fn random(&mut self, live: u64, rate: u64) {
        let accounts = self.accounts;
        self.sliding(live, rate, move |_, mut rng| [(rng.below(accounts), rng.below(accounts))]);
    }

    /// Divides the accounts into random trees of `size`. In each epoch `rate` accounts take a new
    /// parent as they lose the old one, so a tree is never in pieces.
    pub fn trees(&mut self, size: u64, rate: u64) {
        let order = self.order(self.accounts);
        self.sliding(self.accounts, rate, move |item, mut rng| {
            let account = order.at(item);
            let earlier = account % size;
            (earlier > 0).then(|| (account, account - 1 - rng.below(earlier)))
        });
    }

    /// Divides the accounts into groups of `size` that are always connected, with two links an
    /// account. Each epoch replaces `rate` of the links.
    pub fn groups(&mut self, size: u64, rate: u64) {
        let accounts = self.accounts;
        self.trees(size, rate / 2);
        self.sliding(accounts, rate.div_ceil(2), move |_, mut rng| {
            let account = rng.below(accounts);
            let first = account - account % size;
            [(account, first + rng.below(size.min(accounts - first)))]
        });
    }
}
