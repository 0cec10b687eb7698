//! The accounts with many links, and the rule that says at which end a link is kept.
//!
//! A link lies at the home of its *key* end. A *hub* is the key only of links to other hubs, so its links lie with its
//! neighbours, and no flood of changes to one account falls on one worker. Every worker has the whole list. A new hub
//! is known everywhere by the end of the turn that named it.

use tidewater_dataflow::{Locked, Scope, State};

use crate::change::mix;
use crate::ids::Home;
use crate::message::Row;

#[derive(Clone)]
pub struct SavedHubs(State<u64, Home>);

pub struct Hubs<'a>(Locked<'a, u64, Home>);

impl SavedHubs {
    pub fn new(scope: &Scope) -> Self {
        Self(scope.local("hubs"))
    }

    pub fn lock(&self) -> Hubs<'_> {
        Hubs(self.0.lock())
    }
}

impl Hubs<'_> {
    /// The account's home, if it is a hub. A hub never moves.
    #[inline]
    pub fn home(&self, account: u64) -> Option<Home> {
        if self.0.is_empty() { None } else { self.0.get(&account).copied() }
    }

    #[cfg(test)]
    pub fn iter(&self) -> impl Iterator<Item = (u64, Home)> {
        self.0.iter().map(|(&account, &home)| (account, home))
    }

    pub fn set(&mut self, account: u64, home: Option<Home>) {
        match home {
            Some(home) => self.0.insert(account, home),
            None => self.0.remove(&account),
        };
    }

    /// The end at whose home the link lies.
    #[inline]
    pub fn key_of(&self, a: u64, b: u64) -> u64 {
        self.row(a, b, 0).key
    }

    /// The row for a change, with the far end's home if that is a hub.
    #[inline]
    pub fn row(&self, a: u64, b: u64, delta: i64) -> Row {
        let homes = [self.home(a), self.home(b)];
        let order =
            |end: u64, far: u64, home: Option<_>| (home.is_some(), mix(end ^ mix(far)), end);
        let (key, far, home) = match order(a, b, homes[0]) < order(b, a, homes[1]) {
            true => (a, b, homes[1]),
            false => (b, a, homes[0]),
        };
        Row { key, far, delta, home, is_move: false }
    }
}
