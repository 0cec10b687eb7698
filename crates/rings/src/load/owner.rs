//! What a load needs from the worker that it runs on.

use crate::ids::Home;

/// A worker, as the owner of the accounts that hash to it.
pub trait Owner {
    /// Makes it quicker to ask about up to 32 accounts next.
    fn prefetch(&self, accounts: &[u64]);

    fn home(&self, account: u64) -> Option<Home>;

    /// For an account that has no home.
    fn set_home(&mut self, account: u64, home: Home);

    /// Like [`Self::set_home`], and tells every worker that the account is a hub.
    fn make_hub(&mut self, account: u64, home: Home);

    /// For any account, and not only this owner's.
    fn is_hub(&self, account: u64) -> bool;

    /// Sends a change on its usual way. Each end comes with its home, if that is known.
    fn send(&mut self, ends: [(u64, Option<Home>); 2], delta: i64);
}
