//! Which worker may hold which keys of a keyed state.
//!
//! An entry on the wrong worker is never found again, which would change answers without a sign.
//! So a key is checked whenever it comes into a map, be it from an operator or from a checkpoint.

use borsh::BorshSerialize;
use tidewater_progress::WorkerId;

use crate::Router;

/// Says which worker each key of a keyed state belongs to; see
/// [`Scope::keyed_with`](crate::Scope::keyed_with).
pub enum Placement<K> {
    /// The worker that [`Stream::exchange`](crate::Stream::exchange) sends the key to.
    ByKey,
    /// The worker that this function names. Pages that lie with their account, for example, are
    /// placed by `|router, (account, _page)| router.worker_for(account)`.
    By(fn(&Router, &K) -> WorkerId),
    /// Each worker has a map of its own, and may hold any key.
    Local,
}

/// A [`Placement`] as one worker applies it to one state.
pub(crate) struct Ownership<K> {
    /// The state's name.
    pub name: String,
    pub placement: Placement<K>,
    pub router: Router,
    pub worker: WorkerId,
}

impl<K: BorshSerialize> Ownership<K> {
    /// The worker that `key` belongs to, unless that is this one.
    #[inline]
    pub fn other_owner(&self, key: &K) -> Option<WorkerId> {
        let owner = match self.placement {
            Placement::ByKey => self.router.worker_for(key),
            Placement::By(owner) => owner(&self.router, key),
            Placement::Local => self.worker,
        };
        (owner != self.worker).then_some(owner)
    }

    /// Stops a job at its first misplaced key, long before a restore would refuse its checkpoint.
    #[inline]
    pub fn assert_owns(&self, key: &K) {
        if let Some(owner) = self.other_owner(key) {
            panic!(
                "worker {} put a key into state `{}` that belongs to worker {owner}: `exchange` \
                 records by that key first, or make the state with `scope.local` or \
                 `scope.keyed_with`",
                self.worker, self.name,
            );
        }
    }
}
