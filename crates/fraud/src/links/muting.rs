//! Which of one owner's accounts are *muted*: ignored, or with more links than their limit.
//!
//! Links are counted only while some limit is set.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use tidewater::{Epoch, Locked, Placement, Retention, Scope, SecretHasher, State};

use crate::code::kind_of;
use crate::dated::Dated;
use crate::inputs::{HubLimit, limits_by_kind};
use crate::packing::packing;
use crate::reserve::{OverLimits, Tally};
use crate::tables::{CUT_LINKS, IGNORED_ACCOUNTS, LIMITS, MUTED};

/// What an epoch does about the counts of links. It is the same on every worker.
#[derive(Clone, Copy, PartialEq)]
pub enum Counting {
    Off,
    /// The first limit has just been set, so every link is counted.
    Afresh,
    Changes,
}

/// What a link may be.
#[derive(Clone, Copy, PartialEq)]
pub enum Cut {
    AtAll,
    /// It will go with its sighting and its keys.
    AndPassing,
}

/// How many accounts' counts are fetched from memory together.
const AT_A_TIME: usize = 64;

pub struct Muting {
    kinds: Vec<String>,
    pub ignored: Dated<u64, ()>,
    pub muted: Dated<u64, ()>,
    limits: Dated<String, u64>,
    cut_links: Dated<u64, u64>,
    /// The accounts whose counts of those this epoch has changed.
    recounted: HashSet<u64, SecretHasher>,
    /// What has yet to be added to those, and to `over_limits`.
    unnoted: Vec<(u64, Cut, i64)>,
    /// None of them is zero.
    degrees: State<u64, u64>,
    /// What has yet to be added to those.
    uncounted: Vec<(u64, i64)>,
    /// Of `degrees`. It is not stored, but made when first asked for.
    tally: Option<Tally>,
    /// Nor is this. It is counted afresh after a start, and after any change of the limits.
    pub over_limits: Option<OverLimits>,
    /// In this epoch, by the place of a kind.
    limit_of_kind: [u64; 16],
    /// The accounts for which this epoch may change the answer, some more than once.
    candidates: Vec<u64>,
    limits_changed: bool,
    /// Whether a limit was set when the last epoch ended.
    is_counting: bool,
}

impl Muting {
    pub fn new(scope: &Scope, retention: &Retention, kinds: &[String]) -> Self {
        Self {
            kinds: kinds.to_vec(),
            ignored: IGNORED_ACCOUNTS.open(scope, retention),
            muted: MUTED.open(scope, retention),
            limits: LIMITS.open(scope, retention),
            cut_links: CUT_LINKS.open(scope, retention),
            recounted: HashSet::with_hasher(scope.hasher()),
            degrees: scope.keyed_with("counts of links", Placement::ByKey, packing()),
            uncounted: Vec::new(),
            unnoted: Vec::new(),
            tally: None,
            over_limits: None,
            limit_of_kind: [u64::MAX; 16],
            candidates: Vec::new(),
            limits_changed: false,
            is_counting: false,
        }
    }

    /// Forgets old epochs, and returns whether anybody is or may become muted.
    pub fn begin_epoch(&mut self) -> bool {
        debug_assert!(self.unnoted.is_empty(), "the last epoch has counted all its cuts");
        self.recounted = HashSet::with_hasher(*self.recounted.hasher());
        [&self.ignored, &self.muted].into_iter().for_each(Dated::expire);
        self.limits.expire();
        self.cut_links.expire();
        let limits = self.limits.now();
        self.limit_of_kind = limits_by_kind(&self.kinds, |kind| limits.get(kind).copied());
        self.is_counting = !limits.is_empty();
        !self.ignored.now().is_empty() || self.is_counting
    }

    /// Whether links are counted ahead of the close.
    pub fn is_counting(&self) -> bool {
        self.is_counting
    }

    /// Takes the epoch's rows.
    pub fn apply(
        &mut self,
        epoch: Epoch,
        marks: Vec<(u64, bool)>,
        rows: Vec<HubLimit>,
    ) -> Counting {
        self.count_links();
        self.candidates.extend(self.ignored.write(epoch).mark(marks).iter().map(|it| it.0));
        let mut greatest = HubLimit::winners(rows);
        let mut limits = self.limits.write(epoch);
        let had_none = limits.present.is_empty();
        greatest.retain(|it| limits.set(it.kind.clone(), Some(it.max_degree).filter(|&it| it > 0)));
        self.limits_changed = !greatest.is_empty();
        self.over_limits.take_if(|_| self.limits_changed);
        self.limit_of_kind = limits_by_kind(&self.kinds, |kind| limits.present.get(kind).copied());
        match (had_none, limits.present.is_empty()) {
            (_, true) => Counting::Off,
            (true, false) => Counting::Afresh,
            (false, false) => Counting::Changes,
        }
    }

    pub fn limits(&self) -> BTreeMap<String, u64> {
        self.limits.now().iter().map(|(kind, &limit)| (kind.clone(), limit)).collect()
    }

    /// By the place of a kind.
    pub fn limit_of_kind(&self) -> &[u64; 16] {
        &self.limit_of_kind
    }

    /// While some limit is set.
    pub fn degree(&self, account: u64) -> u64 {
        self.degrees.lock().get(&account).copied().unwrap_or(0)
    }

    pub fn muted(&self) -> Locked<'_, u64, ()> {
        self.muted.now()
    }

    pub fn is_muted(&self, account: u64) -> bool {
        self.muted.now().contains_key(&account)
    }

    pub fn add_links_ahead(&mut self, account: u64, more: i64) {
        if self.is_counting {
            self.add_links(account, more);
        }
    }

    pub fn add_links(&mut self, account: u64, more: i64) {
        self.uncounted.push((account, more));
        if self.uncounted.len() == AT_A_TIME {
            self.count_links();
        }
    }

    fn count_links(&mut self) {
        let mut degrees = self.degrees.lock();
        degrees.prefetch(&Vec::from_iter(self.uncounted.iter().map(|it| it.0)));
        for (account, more) in self.uncounted.drain(..) {
            let degree = degrees.get_or_insert_with(account, || 0);
            let (before, limit) = (*degree, self.limit_of_kind[kind_of(account)]);
            *degree = before.checked_add_signed(more).expect("only a link that was counted can go");
            if let Some(tally) = &mut self.tally {
                tally.shift(kind_of(account), before, *degree);
            }
            if let Some(over_limits) = &mut self.over_limits {
                over_limits.shift(account, limit, before, *degree);
            }
            if (before > limit) != (*degree > limit) {
                self.candidates.push(account);
            }
            if *degree == 0 {
                degrees.remove(&account);
            }
        }
    }

    pub fn tally(&mut self) -> &Tally {
        self.tally.get_or_insert_with(|| {
            let mut tally = Tally::default();
            for (&account, &degree) in self.degrees.lock().iter() {
                tally.shift(kind_of(account), 0, degree);
            }
            tally
        })
    }

    /// Returns whether the passing links are to be counted afresh, which is the same on every worker.
    pub fn begin_recount(&mut self) -> bool {
        let is_due = self.over_limits.is_none() && !self.limits.now().is_empty();
        if is_due {
            self.over_limits = Some(OverLimits::new(*self.recounted.hasher()));
        }
        is_due
    }

    /// Only sightings hold so many `more` of an account's cut links.
    pub fn add_passing(&mut self, account: u64, more: i64) {
        if let Some(over_limits) = &mut self.over_limits {
            let degree = self.degrees.lock().get(&account).copied().unwrap_or(0);
            over_limits.add_passing(account, self.limit_of_kind[kind_of(account)], degree, more);
        }
    }

    pub fn accounts_with_cut_links(&self) -> u64 {
        self.cut_links.now().len() as u64
    }

    /// One of an account's links has become `so`, or has ceased to be.
    pub fn note(&mut self, epoch: Epoch, account: u64, so: Cut, is_so: bool) {
        self.unnoted.push((account, so, if is_so { 1 } else { -1 }));
        if self.unnoted.len() == AT_A_TIME {
            self.count_cuts(epoch);
        }
    }

    /// Takes in all that has been [noted](Self::note).
    pub fn count_cuts(&mut self, epoch: Epoch) {
        if self.unnoted.is_empty() {
            return;
        }
        let accounts = Vec::from_iter(self.unnoted.iter().map(|it| it.0));
        let (degrees, mut counts) = (self.degrees.lock(), self.cut_links.write(epoch));
        degrees.prefetch(&accounts);
        counts.present.prefetch(&accounts);
        for (account, so, more) in self.unnoted.drain(..) {
            if so == Cut::AndPassing {
                let degree = degrees.get(&account).copied().unwrap_or(0);
                let limit = self.limit_of_kind[kind_of(account)];
                self.over_limits
                    .iter_mut()
                    .for_each(|it| it.add_passing(account, limit, degree, more));
                continue;
            }
            let count = counts.present.get(&account).copied().unwrap_or(0).strict_add_signed(more);
            match self.recounted.insert(account) {
                true => _ = counts.set(account, (count > 0).then_some(count)),
                false => _ = counts.set_again(account, (count > 0).then_some(count)),
            }
        }
    }

    /// Whether [`Self::decide`] has anything to do.
    pub fn is_undecided(&self) -> bool {
        self.limits_changed || !self.candidates.is_empty() || !self.uncounted.is_empty()
    }

    /// Once the links have been counted: mutes and unmutes accounts, and returns them.
    pub fn decide(&mut self, epoch: Epoch) -> Vec<u64> {
        self.count_links();
        let (mut accounts, mut degrees) =
            (std::mem::take(&mut self.candidates), self.degrees.lock());
        let (ignored, mut muted) = (self.ignored.now(), self.muted.write(epoch));
        let is_over = |account: u64, degree: u64| degree > self.limit_of_kind[kind_of(account)];
        if std::mem::take(&mut self.limits_changed) {
            accounts.extend(muted.present.iter().map(|it| it.0));
            accounts.extend(degrees.iter().filter(|it| is_over(*it.0, *it.1)).map(|it| it.0));
            if self.limits.now().is_empty() {
                let counted = Vec::from_iter(degrees.iter().map(|it| *it.0));
                counted.iter().for_each(|account| _ = degrees.remove(account));
                self.tally = None;
            }
        }
        accounts.retain(|&account| {
            let is_hub = degrees.get(&account).is_some_and(|&degree| is_over(account, degree));
            muted.set(account, (is_hub || ignored.contains_key(&account)).then_some(()))
        });
        accounts
    }
}
