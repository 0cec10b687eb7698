//! Takes each change to the one shard that keeps its link: the home of its *key* end.
//!
//! A hub is never the key unless both ends are hubs, so a hub's links lie with its neighbours. Each account's *owner*,
//! found by hash, knows its home. A new account takes the home of its first neighbour, and keeps it while it has links.

use crate::table::{Table, mix};
use crate::wire::{Kind, NOWHERE, Packet, Row};

const AHEAD: usize = 16;

#[derive(Clone, Copy, Default, PartialEq)]
struct Entry {
    /// One more than the home.
    home: u8,
    /// The last epoch in which a row was told of that home.
    epoch: u8,
}

pub struct Router {
    pub me: u8,
    shards: usize,
    pub epoch: u64,
    directory: Table<Entry>,
    /// Every hub, with one more than its home. Every shard has them all, and none is ever dropped.
    pub hubs: Table<u8>,
}

pub fn owner(account: u64, shards: usize) -> usize {
    (mix(account) as u32 as usize * shards) >> 32
}

impl Router {
    pub fn new(me: u8, shards: usize) -> Self {
        Self { me, shards, epoch: 0, directory: Table::default(), hubs: Table::default() }
    }

    pub fn bytes(&self) -> usize {
        self.directory.bytes() + self.hubs.bytes()
    }

    pub fn fit(&mut self) {
        self.directory.fit();
    }

    /// The row for a change, as far as this shard knows the hubs.
    pub fn row(&self, a: u64, b: u64, delta: i8) -> Row {
        let order = |end: u64, far: u64| (self.hubs.get(end), mix(end ^ mix(far)), end);
        let (of_a, of_b) = (order(a, b), order(b, a));
        let a_is_key = (of_a.0 != 0, of_a.1, a) < (of_b.0 != 0, of_b.1, b);
        let (key, far, hub) = if a_is_key { (a, b, of_b.0) } else { (b, a, of_a.0) };
        Row { key, far, delta, home: hub.wrapping_sub(1) }
    }

    /// Only an addition can make a ghost, and so needs the far end's home.
    pub fn send(&self, row: Row, out: &mut [Packet]) {
        if row.delta > 0 && row.home == NOWHERE {
            out[owner(row.far, self.shards)].push(Kind::AskFar, row);
        } else {
            out[owner(row.key, self.shards)].push(Kind::AskKey, row);
        }
    }

    /// An account's home, which becomes `otherwise` if it has none.
    pub fn home(&mut self, account: u64, otherwise: impl FnOnce(&Self) -> u8) -> u8 {
        let home =
            self.directory.get(account).home.checked_sub(1).unwrap_or_else(|| otherwise(self));
        if home != NOWHERE {
            self.directory.set(account, Entry { home: home + 1, epoch: self.epoch as u8 });
        }
        home
    }

    pub fn receive(&mut self, inbox: &Packet, out: &mut [Packet]) {
        for (account, home) in inbox.read::<(u64, u8)>(Kind::Hub) {
            self.hubs.set(account, home + 1);
        }
        let moved = inbox.read::<(u64, u8)>(Kind::Moved);
        for (at, &(account, home)) in moved.iter().enumerate() {
            moved.get(at + AHEAD).inspect(|it| self.directory.prefetch(it.0));
            self.directory.set(account, Entry { home: home + 1, epoch: self.epoch as u8 });
        }
        let freed = inbox.read::<u64>(Kind::Free);
        for (at, &account) in freed.iter().enumerate() {
            freed.get(at + AHEAD).inspect(|&&it| self.directory.prefetch(it));
            // Otherwise a row may be on its way to the old home.
            if self.directory.get(account).epoch != self.epoch as u8 {
                self.directory.remove(account);
            }
        }
        let rows = inbox.read::<Row>(Kind::AskFar);
        for (at, &row) in rows.iter().enumerate() {
            rows.get(at + AHEAD).inspect(|it| self.directory.prefetch(it.far));
            let told = Row { home: self.home(row.far, |_| row.home), ..row };
            match row.home {
                NOWHERE => out[owner(row.key, self.shards)].push(Kind::AskKey, told),
                home => out[home as usize].push(Kind::Apply, told),
            }
        }
        let rows = inbox.read::<Row>(Kind::AskKey);
        for (at, &row) in rows.iter().enumerate() {
            rows.get(at + AHEAD).inspect(|it| self.directory.prefetch(it.key));
            let home = self.home(row.key, |it| it.first_home(row));
            if row.delta > 0 && row.home == NOWHERE {
                out[owner(row.far, self.shards)].push(Kind::AskFar, Row { home, ..row });
            } else {
                out[home as usize].push(Kind::Apply, row);
            }
        }
    }

    /// Pairs of new accounts all go to one shard in an epoch, so that a knot of them is not scattered.
    fn first_home(&self, row: Row) -> u8 {
        match row.home {
            _ if row.delta < 0 || self.hubs.get(row.far) != 0 => self.me,
            NOWHERE => (self.epoch % self.shards as u64) as u8,
            home => home,
        }
    }
}
