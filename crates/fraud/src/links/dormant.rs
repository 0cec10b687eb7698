//! The sightings that a leap of the clocks has lapsed, and that come back if the time is set back.
//!
//! A sighting is *dormant* while its `until` lies in the time that the leap has [skipped](Scope::skipped_time).
//! It links nothing, and no read shows it. Without a leap there are none.

use tidewater::{Epoch, Packing, Placement, Scope, State, Timestamp};

use super::message::Message;
use super::pairs::Cause;
use crate::names::Registrar;
use crate::pair::{Pair, keeper};

/// The skipped times. They begin after the first, and include the second.
type Skipped = Option<(i64, i64)>;

/// By account, how many dormant sightings name it. A text id keeps its code while any does.
pub type DormantEnds = State<u64, u64>;

pub struct Dormant {
    skipped_by: Box<dyn Fn(Epoch) -> Skipped + Send>,
    /// Each is at its pair's keeper.
    sightings: State<Pair, Timestamp>,
    /// Only with text ids. Each count is at its account's owner.
    ends: Option<(DormantEnds, Registrar)>,
    /// What was skipped when the sightings were last searched. It is not stored.
    searched_for: Option<Skipped>,
}

impl Dormant {
    pub fn new(scope: &Scope, registrar: Option<Registrar>) -> Self {
        Self {
            skipped_by: Box::new(scope.skipped_time()),
            sightings: scope.keyed_with(
                "dormant sightings",
                Placement::By(keeper),
                Packing::plain(),
            ),
            ends: registrar.map(|it| (scope.keyed("ends of dormant sightings"), it)),
            searched_for: None,
        }
    }

    pub fn ends(&self) -> Option<DormantEnds> {
        self.ends.as_ref().map(|it| it.0.clone())
    }

    pub fn is_empty(&self) -> bool {
        self.sightings.lock().is_empty()
    }

    /// Takes the `causes` of an `epoch` that closed `now`, unlinks first, and the sightings that were `in_force`
    /// before it. Returns the dormant ones that are in force again.
    pub fn follow<'a>(
        &mut self,
        (epoch, now): (Epoch, Timestamp),
        in_force: impl Iterator<Item = (Pair, Timestamp)>,
        causes: impl Iterator<Item = &'a (Pair, Cause)>,
        out: &mut Vec<Message>,
    ) -> Vec<(Pair, Cause)> {
        let skipped = (self.skipped_by)(epoch);
        let searched_for = self.searched_for.replace(skipped);
        if skipped.is_none() && self.is_empty() {
            return Vec::new();
        }
        let is_skipped =
            |Timestamp(it)| skipped.is_some_and(|(after, through)| after < it && it <= through);
        // Whatever is in force after a leap's first epoch lasts beyond it.
        let end = |it: Skipped| it.map(|it| it.1);
        if searched_for.map(end) != Some(end(skipped)) {
            let lapsed = in_force.filter(|it| is_skipped(it.1));
            lapsed.for_each(|(pair, until)| self.keep(pair, until, out));
        }
        for &(pair, cause) in causes {
            match cause {
                Cause::Unlinked => self.forget(pair, out),
                Cause::Sighted(until) if is_skipped(until) => self.keep(pair, until, out),
                Cause::Sighted(_) => {}
            }
        }
        if searched_for == Some(skipped) {
            return Vec::new();
        }
        let sightings = self.sightings.lock();
        let leaving = sightings.iter().filter(|it| !is_skipped(*it.1));
        let mut leaving = Vec::from_iter(leaving.map(|(&pair, &until)| (pair, until)));
        drop(sightings);
        leaving.iter().for_each(|&(pair, _)| self.forget(pair, out));
        leaving.retain(|it| it.1 > now);
        leaving.into_iter().map(|(pair, until)| (pair, Cause::Sighted(until))).collect()
    }

    /// One more dormant sighting names `account`, or one fewer.
    pub fn count_end(&self, account: u64, is_more: bool) {
        let (ends, registrar) = self.ends.as_ref().expect("only text ids are counted");
        let mut ends = ends.lock();
        let count = ends.get_or_insert_with(account, || 0);
        // An epoch's messages come in any order.
        *count = count.wrapping_add_signed(if is_more { 1 } else { -1 });
        if *count == 0 {
            ends.remove(&account);
            registrar.add_candidate(account);
        }
    }

    fn keep(&self, pair: Pair, until: Timestamp, out: &mut Vec<Message>) {
        let mut sightings = self.sightings.lock();
        let latest = sightings.get(&pair).map_or(until, |&it| it.max(until));
        if sightings.insert(pair, latest).is_none() {
            self.tell_owners(pair, true, out);
        }
    }

    fn forget(&self, pair: Pair, out: &mut Vec<Message>) {
        if self.sightings.lock().remove(&pair).is_some() {
            self.tell_owners(pair, false, out);
        }
    }

    fn tell_owners(&self, (from, to): Pair, is_more: bool, out: &mut Vec<Message>) {
        if self.ends.is_some() {
            out.extend([from, to].map(|account| Message::Dormant(account, is_more)));
        }
    }
}
