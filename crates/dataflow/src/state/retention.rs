//! How long a job must be able to answer about past epochs.
//!
//! Clients are promised a number of epochs before the latest *announced* one, and more after a
//! backlog. A worker cannot work that out from the epoch that it is computing, which may be any
//! distance ahead. So whoever announces tells the engine the [`Horizons`], and a job forgets an epoch
//! only when its [`Retention`] says so.
//!
//! Beyond those promised epochs, a job that counts the bytes of its history keeps as many more as the
//! operator wants and allows memory for, and those that long reads are still using.
//!
//! The invariant is that [`Retention::keeps`] is true exactly for the epochs that the job has not
//! been told to forget, across checkpoints too.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Epoch, Footprint, State};

/// Workers keep this many epochs more than they must, for requests that are on their way and for
/// nodes that have not yet heard the latest announcement.
const MARGIN: u64 = 20;
/// A history that is not counted is weighed once in so many epochs, unless memory is short.
const WEIGHED_EVERY: u64 = 16;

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
pub struct Horizons {
    promised: [Epoch; 2],
    /// The oldest epoch that is kept if it fits, and how many bytes one worker's history may then have.
    pub wanted: Option<(Epoch, u64)>,
    /// The oldest and the newest epoch that long reads are using, and the same limit for those.
    pub held: Option<((Epoch, Epoch), u64)>,
    /// Present if memory stays short though the counted history has given way. It is how many bytes one
    /// worker may then keep in a history that is not counted.
    pub last_resort: Option<u64>,
    /// How many bytes such a history may have in one worker's checkpoint, wherever they are now.
    pub most_saved: Option<u64>,
}

impl Horizons {
    /// The horizons that `oldest` gives.
    pub fn new(oldest: impl Fn(Reads) -> Epoch) -> Horizons {
        Horizons { promised: [Reads::LookUps, Reads::Feeds].map(oldest), ..Horizons::default() }
    }

    /// The horizons when `latest` has been announced, and no epoch was ever late.
    pub fn behind(latest: Epoch) -> Horizons {
        Horizons::new(|reads| Epoch(latest.0.saturating_sub(reads.promised_epochs())))
    }

    /// The oldest epoch that is promised for those reads.
    pub fn of(self, reads: Reads) -> Epoch {
        self.promised[reads as usize]
    }

    /// The oldest epoch for those reads, if the workers have room for all that is wanted or held.
    pub fn at_best(self, reads: Reads) -> Epoch {
        let beyond = [self.wanted.map(|it| it.0), self.held.map(|it| it.0.0)];
        beyond.into_iter().flatten().fold(self.of(reads), Epoch::min)
    }

    /// What workers keep. In a replay the announcements are ahead of them, and count for nothing.
    pub(crate) fn for_workers(self, unfinished: Epoch) -> Horizons {
        let earlier = |epoch: Epoch| Epoch(epoch.min(unfinished).0.saturating_sub(MARGIN));
        let wanted = self.wanted.map(|(epoch, bytes)| (earlier(epoch), bytes));
        Horizons { promised: self.promised.map(earlier), wanted, ..self }
    }

    /// Whether a worker keeps `epoch`, if that takes so many `bytes` of history.
    fn allow(self, epoch: Epoch, bytes: u64) -> bool {
        self.wanted.is_some_and(|(oldest, most)| epoch >= oldest && bytes <= most)
            || self.held.is_some_and(|((oldest, newest), most)| {
                (oldest..=newest).contains(&epoch) && bytes <= most
            })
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
    /// By epoch, the bytes that have been counted, until it expires. Under `None` is their sum.
    sizes: Option<State<Option<Epoch>, u64>>,
    /// Its place among the worker's histories.
    place: (Histories, usize),
}

/// The bytes in each of one worker's histories, which have one allowance between them.
#[derive(Clone, Default)]
pub(crate) struct Histories(Arc<Mutex<Vec<u64>>>);

impl Histories {
    /// Notes that one has so many `bytes`, and returns what all would have if none had more. So the
    /// largest give way first, and a quiet one leaves its share to the others.
    fn weigh(&self, place: usize, bytes: u64) -> u64 {
        let mut all = self.0.lock();
        all[place] = bytes;
        all.iter().map(|&other| other.min(bytes)).sum()
    }
}

impl Retention {
    /// The question to which a worker with a longer history of look-ups answers with its oldest epoch.
    pub const OLDEST: &str = "oldest epoch";

    pub(crate) fn new(
        reads: Reads,
        horizons: Arc<Mutex<Horizons>>,
        oldest: State<(), Epoch>,
    ) -> Self {
        Self { reads, horizons, oldest, sizes: None, place: Default::default() }
    }

    /// Has it count its bytes in `sizes`. If it is of look-ups, this also returns their oldest epoch.
    pub(crate) fn count_in(
        &mut self,
        sizes: State<Option<Epoch>, u64>,
        histories: &Histories,
    ) -> Option<State<(), Epoch>> {
        let mut all = histories.0.lock();
        self.place = (histories.clone(), all.len());
        all.push(0);
        self.sizes = Some(sizes);
        (self.reads == Reads::LookUps).then(|| self.oldest.clone())
    }

    /// Notes that so many more `bytes` will be freed when `epoch` expires.
    pub fn count(&self, epoch: Epoch, bytes: usize) {
        if let Some(sizes) = self.sizes.as_ref().filter(|_| self.keeps(epoch)) {
            let mut sizes = sizes.lock();
            [Some(epoch), None]
                .into_iter()
                .for_each(|key| *sizes.get_or_insert_with(key, || 0) += bytes as u64);
        }
    }

    /// The epochs that have expired since the cut-off, oldest first: often one, but none while
    /// announcements lag and then many. Forget them all. Like any change to keyed state, this needs
    /// a capability to be held.
    #[must_use = "each epoch is returned only once"]
    pub fn expire(&self) -> impl Iterator<Item = Epoch> + use<> {
        self.expire_before(Epoch(u64::MAX))
    }

    /// The same, but it also keeps all that `other` does.
    #[must_use = "each epoch is returned only once"]
    pub fn expire_after(&self, other: &Retention) -> impl Iterator<Item = Epoch> + use<> {
        let end = other.oldest.lock().get(&()).copied().unwrap_or_default();
        self.expire_before(end)
    }

    /// For a history that counts no bytes, so that it outlasts the others: further epochs to forget, if it is
    /// too large for a checkpoint, or for memory that stays short. That is the older half of those that are not
    /// promised or held.
    #[must_use = "each epoch is returned only once"]
    pub fn give_way(&self, size: impl FnOnce() -> Footprint) -> Vec<Epoch> {
        let horizons = *self.horizons.lock();
        // To weigh a long history takes a while, and it grows slowly.
        let is_turn = horizons.of(self.reads).0.is_multiple_of(WEIGHED_EVERY);
        let limits = [horizons.last_resort, horizons.most_saved.filter(|_| is_turn)];
        let Footprint { resident, saved } =
            if limits == [None; 2] { Footprint::default() } else { size() };
        let fits = |bytes, limit: Option<u64>| limit.is_none_or(|most| bytes as u64 <= most);
        if fits(resident, limits[0]) && fits(saved, limits[1]) {
            return Vec::new();
        }
        let mut oldest = self.oldest.lock();
        let first = oldest.get(&()).map_or(0, |it| it.0);
        let needed = Horizons { wanted: None, ..horizons }.at_best(self.reads).0;
        let end = first + needed.saturating_sub(first).div_ceil(2);
        oldest.insert((), Epoch(end));
        (first..end).map(Epoch).collect()
    }

    fn expire_before(&self, end: Epoch) -> impl Iterator<Item = Epoch> + use<> {
        let (horizons, mut oldest) = (*self.horizons.lock(), self.oldest.lock());
        let first = oldest.get(&()).copied().unwrap_or_default();
        let mut horizon = horizons.of(self.reads).min(end);
        if let Some(sizes) = &self.sizes {
            let mut sizes = sizes.lock();
            let weigh = |total| self.place.0.weigh(self.place.1, total);
            let unpromised = (first.0..horizon.0).map(Epoch);
            for epoch in unpromised {
                let total = sizes.get(&None).copied().unwrap_or(0);
                if horizons.allow(epoch, weigh(total)) {
                    horizon = epoch;
                    break;
                }
                let freed = sizes.remove(&Some(epoch)).unwrap_or(0);
                sizes.insert(None, total - freed);
            }
        }
        if horizon > first {
            oldest.insert((), horizon);
        }
        (first.0..horizon.0).map(Epoch)
    }

    /// Whether `epoch` has not expired. Ask while holding the lock on the state that the answer
    /// comes from, and if it has, answer that it is forgotten.
    pub fn keeps(&self, epoch: Epoch) -> bool {
        epoch >= self.oldest()
    }

    /// The first epoch that it [keeps](Self::keeps).
    pub fn oldest(&self) -> Epoch {
        self.oldest.lock().get(&()).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Scope, TestCluster};

    #[test]
    fn an_uncounted_history_gives_way_only_as_a_last_resort_and_keeps_what_is_promised() {
        let job = |resident, saved| {
            move |scope: &Scope| {
                let retention =
                    scope.with_longer_history(scope.retention("a", Reads::Feeds), "sizes");
                let oldest_with = |last_resort, resident, saved| {
                    let (wanted, most_saved) = (Some((Epoch(0), 0)), Some(1 << 30));
                    *retention.horizons.lock() = Horizons {
                        wanted,
                        last_resort,
                        most_saved,
                        ..Horizons::behind(Epoch(1900))
                    };
                    let bytes = Footprint { resident, saved };
                    for _ in 0..20 {
                        retention.expire().chain(retention.give_way(|| bytes)).for_each(drop);
                    }
                    (0..).find(|&at| retention.keeps(Epoch(at)))
                };
                assert_eq!(oldest_with(None, 1 << 30, 1 << 30), Some(0));
                assert_eq!(oldest_with(Some(1000), 1000, 1 << 30), Some(0));
                assert_eq!(oldest_with(Some(1000), resident, saved), Some(1600));
            }
        };
        TestCluster::new(job(1001, 0), 1, 1, 0).unwrap();
        TestCluster::new(job(0, 2 << 30), 1, 1, 0).unwrap();
    }

    #[test]
    fn a_workers_histories_share_one_allowance_and_the_largest_give_way() {
        let job = |scope: &Scope| {
            let histories = [("a", 100), ("b", 100), ("quiet", 1)].map(|(name, bytes)| {
                let retention = scope.retention(name, Reads::Feeds);
                (scope.with_longer_history(retention, &format!("sizes of {name}")), bytes)
            });
            for epoch in (0..2000).map(Epoch) {
                let wanted = Some((Epoch(0), 100_000));
                *histories[0].0.horizons.lock() = Horizons { wanted, ..Horizons::behind(epoch) };
                for (retention, bytes) in &histories {
                    retention.count(epoch, *bytes);
                    retention.expire().for_each(drop);
                }
            }
            let kept = histories.map(|it| (0..2000).filter(|&at| it.0.keeps(Epoch(at))).count());
            assert_eq!(kept, [490, 490, 2000]);
        };
        TestCluster::new(job, 1, 1, 0).unwrap();
    }
}
