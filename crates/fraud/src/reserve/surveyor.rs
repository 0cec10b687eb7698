//! Brings what the workers find as an epoch begins into each one's exposure.
//!
//! ```text
//!  keepers ─ Passing ─▶ owners                 every worker ─ Part ─▶ worker 0 ─ Sum ─▶ every worker
//!  any worker ─ Doubt ─▶ owner ─ Degree ─▶ back
//! ```
//!
//! A worker's own findings wait for that sum. So an epoch's rows stay awaited until all that they made is counted.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Keyed, Router, WorkerId};
use tidewater_rings::Routed;

use super::deadlines::{Deadlines, RecentMost};
use super::exposure::{Findings, SharedExposure};
use super::lapsing::{Excess, Lapsing};
use crate::key::{Entry, Key};
use crate::pair::{Pair, Record};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// While those are counted afresh: only sightings hold so many more of an account's cut links.
    Passing(u64, i64),
    /// That worker would like to know this hub's degree, and is told.
    Doubt(WorkerId, u64),
    Degree(WorkerId, u64, u64),
    Part(Box<Lapsing>),
    Sum(WorkerId, Box<Lapsing>),
}

pub struct Surveyor {
    exposure: SharedExposure,
    workers: u32,
    waiting: Option<Findings>,
    /// On worker 0, the sum so far, and how many parts it has.
    sum: (Lapsing, u32),
    /// By the last sum.
    all_timed: Option<u64>,
    most_timed: RecentMost,
}

impl Routed for Note {
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::Passing(account, _) | Self::Doubt(_, account) => router.worker_for(account),
            Self::Part(_) => WorkerId(0),
            Self::Sum(worker, _) | Self::Degree(worker, ..) => *worker,
        }
    }
}

impl Surveyor {
    pub fn new(exposure: SharedExposure, workers: u32) -> Self {
        Self {
            exposure,
            workers,
            waiting: None,
            sum: Default::default(),
            all_timed: None,
            most_timed: RecentMost::default(),
        }
    }

    /// Takes this worker's `findings`. They need no sum unless the cluster `may_have_sightings`.
    pub fn take(&mut self, findings: Findings, may_have_sightings: bool) {
        match may_have_sightings {
            true => self.waiting = Some(findings),
            false => self.exposure.lock().adopt(findings),
        }
    }

    pub fn hear_degree(&mut self, hub: u64, degree: u64) {
        let findings = self.waiting.as_mut().expect("the sum comes a round later");
        Arc::make_mut(&mut findings.groups).set_degree(hub, degree);
    }

    /// This worker's part of the sum. It keeps so many `upheld` pairs, and so many of them are `sighted`.
    pub fn part(
        &self,
        ([upheld, sighted], over_limits): ([u64; 2], BTreeMap<Excess, u64>),
        records: &Keyed<Pair, Record>,
        keys: &Keyed<Key, Entry>,
    ) -> Note {
        let found = self.waiting.as_ref().expect("the survey comes first");
        let (timed, turn) = (sighted + found.keys.timed, found.epoch.0);
        let all = self.all_timed.unwrap_or(timed * u64::from(self.workers));
        let mut deadlines = Deadlines::sample(records, |it| it.until(), [sighted, all], turn);
        let of_keys = Deadlines::sample(keys, |it| it.lapses_at(), [found.keys.timed, all], turn);
        deadlines.add(&of_keys);
        Note::Part(Box::new(Lapsing {
            upheld,
            timed,
            most_kept: [upheld, 0],
            deadlines,
            accounts: found.groups.accounts,
            watched: self.exposure.lock().watched,
            over_limits,
        }))
    }

    pub fn hear_part(&mut self, part: &Lapsing, out: &mut Vec<Note>) {
        self.sum.0.add(part);
        self.sum.1 += 1;
        if self.sum.1 == self.workers {
            let mut sum = Box::new(std::mem::take(&mut self.sum).0);
            let epoch = self.waiting.as_ref().expect("the sum has this worker's part").epoch;
            sum.deadlines.sum_up([sum.timed, self.most_timed.with(epoch, sum.timed)]);
            out.extend((0..self.workers).map(|it| Note::Sum(WorkerId(it), sum.clone())));
        }
    }

    pub fn hear_sum(&mut self, lapsing: Lapsing) {
        let findings = self.waiting.take().expect("the sum has this worker's part");
        self.all_timed = Some(lapsing.timed);
        self.exposure.lock().adopt(Findings { lapsing, ..findings });
    }
}
