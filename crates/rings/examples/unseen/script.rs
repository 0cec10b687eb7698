//! A workload held whole in memory, the ways to write one, and its right digests.

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_workload::Change;

/// Two accounts, by their numbers. [`Script::id`] turns a number into an id.
pub type Link = (u32, u32);

pub struct Script {
    /// How many accounts the workload is sized for. It may use a few more.
    pub accounts: u32,
    pub random: Rng,
    pub id: fn(u32) -> u64,
    rows: Vec<Vec<(Link, i8)>>,
}

/// A link, and the epochs in which it exists.
type Span = (Link, std::ops::Range<u32>);

impl Script {
    /// Epoch 0 and `epochs` more, all empty, with ids that look random.
    pub fn new(accounts: u32, epochs: u32, seed: u64) -> Self {
        let rows = vec![Vec::new(); epochs as usize + 1];
        Self { accounts, random: Rng::with_seed(seed), id: |number| mix(number.into()), rows }
    }

    pub fn epochs(&self) -> std::ops::Range<u32> {
        0..self.rows.len() as u32
    }

    /// Links added, and links removed, in an ordinary epoch: a million for 400M accounts.
    pub fn rate(&self) -> u32 {
        self.accounts.div_ceil(400)
    }

    /// Does nothing beyond the last epoch.
    pub fn change(&mut self, epoch: u32, link: Link, delta: i8) {
        if let Some(rows) = self.rows.get_mut(epoch as usize) {
            rows.push((link, delta));
        }
    }

    /// A link that comes in one epoch and goes in another.
    pub fn span(&mut self, link: Link, comes: u32, goes: u32) {
        self.change(comes, link, 1);
        self.change(goes, link, -1);
    }

    /// `live` links at all times. Each epoch adds `rate` and removes the oldest.
    pub fn window(&mut self, live: u32, rate: u32, mut draw: impl FnMut(&mut Rng) -> Link) {
        for serial in 0..live + rate * (self.epochs().end - 1) {
            let comes = serial.checked_sub(live).map_or(0, |later| later / rate + 1);
            let link = draw(&mut self.random);
            self.span(link, comes, serial / rate + 1);
        }
    }

    /// All of `links` at first. Each epoch removes `rate` of them, for up to ten epochs.
    pub fn flicker(&mut self, links: &[Link], rate: u32) {
        links.iter().for_each(|&link| self.change(0, link, 1));
        for epoch in self.epochs().skip(1).flat_map(|epoch| (0..rate).map(move |_| epoch)) {
            let (link, gap) = (links[self.random.usize(..links.len())], self.random.u32(1..=10));
            self.change(epoch, link, -1);
            self.change(epoch + gap, link, 1);
        }
    }

    /// Puts an empty epoch in front.
    pub fn delay(&mut self) {
        self.rows.insert(0, Vec::new());
        self.rows.pop();
    }

    /// One epoch's changes, shuffled.
    pub fn changes(&self, epoch: u32) -> Vec<Change> {
        let change = |&((from, to), delta): &(Link, i8)| Change {
            from: (self.id)(from),
            to: (self.id)(to),
            delta,
        };
        let mut changes: Vec<_> = self.rows[epoch as usize].iter().map(change).collect();
        Rng::with_seed(epoch.into()).shuffle(&mut changes);
        changes
    }

    /// Every epoch's digest, by a union-find that starts from the links that never change.
    pub fn digests(&self) -> Vec<u64> {
        let (fixed, changing): (Vec<_>, Vec<_>) =
            self.spans().into_iter().partition(|span| span.1 == self.epochs());
        let highest = fixed.iter().chain(&changing).map(|span| span.0.1).max().unwrap_or(0);
        let mut base: Vec<u32> = (0..=highest).collect();
        fixed.iter().for_each(|span| self.join(&mut base, span.0));
        let digest = |epoch| {
            let mut parents = base.clone();
            let live = changing.iter().filter(|span| span.1.contains(&epoch));
            live.for_each(|span| self.join(&mut parents, span.0));
            let rings = (0..=highest).map(|account| (account, root(&mut parents, account)));
            let mixed = |number| mix((self.id)(number));
            let named = rings.filter(|(account, ring)| account != ring);
            let terms = named.map(|(account, ring)| mixed(account).wrapping_mul(mixed(ring) | 1));
            terms.fold(0, u64::wrapping_add)
        };
        self.epochs().into_par_iter().map(digest).collect()
    }

    fn spans(&self) -> Vec<Span> {
        let mut rows = Vec::new();
        for (epoch, of_epoch) in (0u32..).zip(&self.rows) {
            rows.extend(of_epoch.iter().map(|&((a, b), by)| ((a.min(b), a.max(b)), epoch, by)));
        }
        rows.par_sort_unstable();
        let mut spans = Vec::new();
        for history in rows.chunk_by(|one, other| one.0 == other.0) {
            let mut sum = 0;
            for (turn, &(link, epoch, delta)) in history.iter().enumerate() {
                sum += i64::from(delta);
                let until = history.get(turn + 1).map_or(self.epochs().end, |next| next.1);
                spans.extend((sum > 0 && until > epoch).then_some((link, epoch..until)));
            }
        }
        spans
    }

    fn join(&self, parents: &mut [u32], (a, b): Link) {
        let (a, b) = (root(parents, a), root(parents, b));
        let (name, other) = if (self.id)(a) < (self.id)(b) { (a, b) } else { (b, a) };
        parents[other as usize] = name;
    }
}

fn root(parents: &mut [u32], mut account: u32) -> u32 {
    while parents[account as usize] != account {
        parents[account as usize] = parents[parents[account as usize] as usize];
        account = parents[account as usize];
    }
    account
}

/// SplitMix64's step, which the digest is defined by.
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}
