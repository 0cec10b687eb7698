//! All that a worker keeps from one epoch to the next.

use tidewater::{Epoch, Keyed, Scope, SecretHasher, State};

use super::account::{Account, Link, Opened, Pages};
use super::log::Log;

type LogState<T> = State<(Epoch, u32), Vec<T>>;

/// Handles on the [`Tables`].
#[derive(Clone)]
pub struct States {
    accounts: State<u64, Account>,
    pages: State<(u64, u32), Vec<Link>>,
    followers: State<u64, i64>,
    moves: LogState<(u64, u64)>,
    old_rings: LogState<(u64, u64)>,
    resizes: LogState<(u64, i64)>,
    current: State<(), Epoch>,
    hasher: SecretHasher,
}

/// One worker's keyed state, locked.
pub struct Tables<'a> {
    pub accounts: &'a mut Keyed<u64, Account>,
    pages: &'a mut Pages,
    /// By ring, how many members it has besides the one that it is named for.
    pub followers: &'a mut Keyed<u64, i64>,
    /// The accounts that changed ring in each epoch, and where they went.
    pub moves: &'a mut Log<(u64, u64)>,
    /// The same accounts, and where they came from.
    pub old_rings: &'a mut Log<(u64, u64)>,
    /// Each epoch's changes to `followers`.
    pub resizes: &'a mut Log<(u64, i64)>,
    /// The first epoch that this worker has not published.
    pub current: &'a mut Epoch,
    pub hasher: SecretHasher,
}

impl States {
    pub fn new(scope: &Scope) -> Self {
        Self {
            accounts: scope.keyed("accounts"),
            pages: scope.keyed("pages"),
            followers: scope.keyed("followers"),
            moves: scope.keyed("moves"),
            old_rings: scope.keyed("old rings"),
            resizes: scope.keyed("resizes"),
            current: scope.keyed("current"),
            hasher: scope.hasher(),
        }
    }

    /// Locks them all, always in one order, so that a look-up sees them in step with each other.
    pub fn with<R>(&self, work: impl FnOnce(&mut Tables) -> R) -> R {
        work(&mut Tables {
            accounts: &mut self.accounts.lock(),
            pages: &mut self.pages.lock(),
            followers: &mut self.followers.lock(),
            moves: &mut self.moves.lock(),
            old_rings: &mut self.old_rings.lock(),
            resizes: &mut self.resizes.lock(),
            current: self.current.lock().get_or_insert_with((), Epoch::default),
            hasher: self.hasher,
        })
    }
}

impl Tables<'_> {
    /// The account `id`, which is made if it is new.
    pub fn open(&mut self, id: u64) -> Opened<'_> {
        let account = self.accounts.get_or_insert_with(id, || Account::new(id));
        Opened { id, account, pages: self.pages, hasher: self.hasher }
    }
}
