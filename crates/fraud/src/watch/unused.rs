//! Finds the text ids that an epoch leaves *unused*, and has their codes released.
//!
//! An id is in use while it has a flag, is ignored, or has a link end, which any sum or sighting gives it.
//! A dormant row keeps it in use too.
//! Every other id must be found in this very epoch, or the codes would depend on more than the input.
//!
//! ```text
//!  its last end has gone ─▶ its home ─▶ owner ─────────────▶ registrar
//!  new, or a mark cleared ────────────▶ owner ─▶ its home ─▶ registrar
//! ```

use std::ops::Range;

use tidewater::{Epoch, Scope, SegmentSet, Timestamp};
use tidewater_rings::Present;

use super::message::{Check, Message};
use crate::dated::Dated;
use crate::dormant_ends::DormantEnds;
use crate::names::{Registrar, Unsettled};

/// How many of the registrar's candidates are sent on at a time.
const AT_A_TIME: usize = 1024;
/// How many ids are fetched from memory together.
const RELEASED_AT_A_TIME: usize = 64;

pub struct Unused {
    registrar: Registrar,
    marks: [Dated<u64, ()>; 2],
    dormant: DormantEnds,
    closed_at: Box<dyn Fn(Epoch) -> Option<i64> + Send>,
    now: Option<Timestamp>,
    /// What the round has yet to get through.
    emptied: Range<u32>,
    /// The codes that are to be released together.
    passed: Vec<u64>,
}

impl Unused {
    pub fn new(
        scope: &Scope,
        registrar: Registrar,
        marks: [Dated<u64, ()>; 2],
        dormant: DormantEnds,
    ) -> Self {
        let closed_at = Box::new(scope.closed_at());
        Self { registrar, marks, dormant, closed_at, now: None, emptied: 0..0, passed: Vec::new() }
    }

    /// So many epochs have just `given_way` for want of memory. The register is swept as if they had passed.
    pub fn begin_epoch(&mut self, epoch: Epoch, given_way: usize) {
        for turn in (epoch.0..).take(SegmentSet::COUNT.min(1 + given_way)) {
            self.registrar.register.lock().sweep(turn);
        }
    }

    /// About what the ids take that only past epochs have.
    pub fn released_bytes(&self, epoch: Epoch) -> tidewater::Footprint {
        self.registrar.register.lock().released_bytes(epoch.0)
    }

    pub fn start(&mut self, graph: &Present) {
        (self.emptied, self.now) =
            (graph.pages_of_emptied(), (self.closed_at)(graph.epoch()).map(Timestamp));
        self.registrar.unsettled().rows = Default::default();
    }

    /// Sends some accounts to be checked, and returns how many, unless all is done.
    pub fn work(&mut self, graph: &mut Present, out: &mut Vec<Message>) -> Option<usize> {
        if let Some(page) = self.emptied.next() {
            graph.emptied(page, |account| out.push(Message::Unused(account, Check::Marks(true))));
            return Some(AT_A_TIME);
        }
        let Unsettled { newcomers, candidates, .. } = &mut *self.registrar.unsettled();
        let check = |code| Message::Unused(code, Check::Marks(false));
        // A sighting that is in force has given it an end.
        let doubtful = |(code, until)| self.now.is_none_or(|now| until <= now).then(|| check(code));
        let taken = newcomers.take_some().map(|it| out.extend(it.into_iter().filter_map(doubtful)));
        taken.map(|()| AT_A_TIME).or_else(|| {
            let rest = candidates.len().checked_sub(1)?.saturating_sub(AT_A_TIME);
            out.extend(candidates.drain(rest..).map(check));
            candidates.shrink_to(2 * rest);
            Some(AT_A_TIME)
        })
    }

    /// Releases the codes that have passed since it was last called.
    pub fn release(&mut self, epoch: Epoch) {
        for some in std::mem::take(&mut self.passed).chunks(RELEASED_AT_A_TIME) {
            let mut register = self.registrar.register.lock();
            register.prefetch(some.iter().copied());
            some.iter().for_each(|&code| register.release(code, epoch));
        }
    }

    pub fn handle(&mut self, account: u64, check: Check, graph: &Present, out: &mut Vec<Message>) {
        let is_marked = || {
            self.marks.iter().any(|it| it.now().contains_key(&account)) || self.dormant.has(account)
        };
        let next = match check {
            Check::Marks(_) if is_marked() => return,
            Check::Marks(true) => Check::Passed,
            Check::Marks(false) => graph.home_of(account).map_or(Check::Passed, Check::Ends),
            Check::Ends(_) if graph.has_ends(account) => return,
            Check::Ends(_) => Check::Passed,
            Check::Passed => return self.passed.push(account),
        };
        out.push(Message::Unused(account, next));
    }
}
