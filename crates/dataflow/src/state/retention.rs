//! How long a job must be able to answer about past epochs.
//!
//! Clients are promised a number of epochs before the latest *announced* one, and more after a
//! backlog. A worker cannot work that out from the epoch that it is computing, which may be any
//! distance ahead. So whoever announces tells the engine the [`Horizons`], and a job forgets an epoch
//! only when its [`Retention`] says so.
//!
//! The invariant is that [`Retention::keeps`] is true exactly for the epochs that the job has not
//! been told to forget, across checkpoints too.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Epoch, State};

/// Workers keep this many epochs more than they must, for requests that are on their way and for
/// nodes that have not yet heard the latest announcement.
const MARGIN: u64 = 20;

/// The kinds of read, which are promised for different lengths of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// The output as of an epoch.
    LookUps,
    /// What an epoch changed.
    Feeds,
}

impl Reads {
    /// For how many epochs before the latest announced they are promised, at least.
    pub const fn promised_epochs(self) -> u64 {
        match self {
            Reads::LookUps => 20,
            Reads::Feeds => 300,
        }
    }
}

/// The oldest epoch that clients may ask about, for each kind of read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizons([Epoch; 2]);

impl Horizons {
    /// The horizons that `oldest` gives.
    pub fn new(oldest: impl Fn(Reads) -> Epoch) -> Horizons {
        Horizons([Reads::LookUps, Reads::Feeds].map(oldest))
    }

    /// The horizons when `latest` has been announced, and no epoch was ever late.
    pub fn behind(latest: Epoch) -> Horizons {
        Horizons::new(|reads| Epoch(latest.0.saturating_sub(reads.promised_epochs())))
    }

    /// The oldest epoch for those reads.
    pub fn of(self, reads: Reads) -> Epoch {
        self.0[reads as usize]
    }

    /// What workers keep. In a replay the announcements are ahead of them, and count for nothing.
    pub(crate) fn for_workers(self, unfinished: Epoch) -> Horizons {
        Horizons::new(|reads| Epoch(self.of(reads).min(unfinished).0.saturating_sub(MARGIN)))
    }
}

/// Tells one worker which past epochs to forget; see
/// [`Scope::retention`](crate::Scope::retention). Clones share their state.
#[derive(Clone)]
pub struct Retention {
    reads: Reads,
    horizons: Arc<Mutex<Horizons>>,
    /// The first epoch that has not expired. It is keyed state, so it is saved with what it guards.
    oldest: State<(), Epoch>,
}

impl Retention {
    pub(crate) fn new(
        reads: Reads,
        horizons: Arc<Mutex<Horizons>>,
        oldest: State<(), Epoch>,
    ) -> Self {
        Self { reads, horizons, oldest }
    }

    /// The epochs that have expired since the cut-off, oldest first: often one, but none while
    /// announcements lag and then many. Forget them all. Like any change to keyed state, this needs
    /// a capability to be held.
    #[must_use = "each epoch is returned only once"]
    pub fn expire(&self) -> impl Iterator<Item = Epoch> + use<> {
        let (horizon, mut oldest) = (self.horizons.lock().of(self.reads), self.oldest.lock());
        let first = oldest.get(&()).copied().unwrap_or_default();
        if horizon > first {
            oldest.insert((), horizon);
        }
        (first.0..horizon.0).map(Epoch)
    }

    /// Whether `epoch` has not expired. Ask while holding the lock on the state that the answer
    /// comes from, and if it has, answer that it is forgotten.
    pub fn keeps(&self, epoch: Epoch) -> bool {
        self.oldest.lock().get(&()).is_none_or(|&oldest| epoch >= oldest)
    }
}
