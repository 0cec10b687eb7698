//! Gives the ids in rows their codes, as the rows arrive.
//!
//! ```text
//!  rows ─▶ the first id's registrar ─▶ the second id's registrar ─▶ rows with codes
//!                                        └─ changed codes ─▶ every worker ─▶ rows withdrawn, and sent again
//! ```
//!
//! No row waits, since a new id gets a [provisional code](crate::newcomers). The worker that finishes a row with such
//! a code keeps a copy for the epoch. A registrar at which two new ids want one code waits until all have come, and
//! then tells every worker which codes have changed. An epoch ends by releasing the codes of unused ids, so the
//! next one's rows wait for that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Capability, Epoch, Stream, Timestamp, Watch};

use crate::code::{first_choice, neighbourhood, registrar};
use crate::inputs::{Fact, Says};
use crate::names::{Registrar, Unsettled};
use crate::newcomers::{Mention, Place};
use crate::reserve::SharedExposure;
use crate::text::Text;

/// How many ids are fetched from memory together.
const AT_A_TIME: usize = 64;
const AT_NO_TIME: Timestamp = Timestamp(i64::MIN);

/// A row on its way to the registrar of `text`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Traveller<Other> {
    first_choice: u64,
    text: Text,
    other: Other,
    says: Says,
}

/// A code, and whether it is provisional.
type Named = (u64, bool);

/// By provisional code, the final one.
type Recoding = BTreeMap<u64, u64>;

/// The same rows, with codes, in several streams.
pub fn encode(
    facts: &Stream<Fact<Text>>,
    kinds: &[String],
    own: &Registrar,
    exposure: SharedExposure,
) -> [Stream<Fact<u64>>; 3] {
    let (scope, router) = (facts.scope(), facts.scope().router());
    scope.run_epochs_singly();
    let namer = Namer { own: own.clone(), kinds: kinds.to_vec(), exposure };

    let first = namer.clone();
    let rows =
        facts.map(move |Fact { account, other, says }| first.traveller(account, other, says));
    let rows = rows.send_to(move |it| registrar(&router, &it.first_choice));
    let (first, mut operator) = (namer.clone(), scope.operator("first ids"));
    let mut input = operator.input(&rows, Watch::Nothing);
    let ((mut onward, halves), (mut done, marks), (mut alarm, contests)) =
        (operator.output(), operator.output(), operator.output());
    operator.build(move |_| {
        for (capability, rows) in input.by_ref() {
            let (halves, facts, is_contested) = first.name_first(capability.epoch(), rows);
            onward.send(&capability, halves);
            done.send(&capability, facts);
            alarm.send(&capability, vec![(); is_contested.into()]);
        }
    });

    let halves = halves.send_to(move |it| registrar(&router, &it.first_choice));
    let mut operator = scope.operator("second ids");
    let mut input = operator.input(&halves, Watch::Exact);
    let mut contests = operator.input(&contests, Watch::Nothing);
    let ((mut done, pairs), (mut changed, recodings)) = (operator.output(), operator.output());
    let mut contested = None::<Capability>;
    operator.build(move |_| {
        contests.by_ref().for_each(|(capability, _)| contested = Some(capability));
        for (capability, rows) in input.by_ref() {
            let (facts, is_contested) = namer.name_second(capability.epoch(), rows);
            done.send(&capability, facts);
            if is_contested {
                contested = Some(capability);
            }
        }
        if let Some(capability) = contested.take_if(|it| input.frontier().has_passed(it.time())) {
            changed.send(&capability, vec![namer.settle_contest(capability.epoch())]);
        }
    });

    let own = own.clone();
    [marks, pairs, recodings.broadcast().flat_map(move |it| recode(&it, &mut own.unsettled().rows))]
}

#[derive(Clone)]
struct Namer {
    own: Registrar,
    kinds: Vec<String>,
    exposure: SharedExposure,
}

impl Namer {
    fn traveller<T>(&self, text: Text, other: T, says: Says) -> Traveller<T> {
        let first_choice = first_choice(text.as_str(), &self.kinds).expect("its batch was checked");
        Traveller { first_choice, text, other, says }
    }

    fn name_first(
        &self,
        epoch: Epoch,
        rows: Vec<Traveller<Option<Text>>>,
    ) -> (Vec<Traveller<Named>>, Vec<Fact<u64>>, bool) {
        let (mut halves, mut facts) = (Vec::with_capacity(rows.len()), Vec::new());
        let links = |it: &Traveller<Option<Text>>| it.other.as_ref() != Some(&it.text);
        let is_contested = self.name(
            epoch,
            Place::First,
            rows,
            links,
            |named, other, says, unsettled| match other {
                Some(text) => halves.push(self.traveller(text, named, says)),
                None => {
                    if matches!(says, Says::Flag(false) | Says::Ignore(false)) {
                        unsettled.candidates.push(named.0);
                    }
                    facts.push(
                        unsettled.finish(Fact { account: named.0, other: None, says }, named.1),
                    );
                }
            },
        );
        (halves, facts, is_contested)
    }

    fn name_second(&self, epoch: Epoch, rows: Vec<Traveller<Named>>) -> (Vec<Fact<u64>>, bool) {
        let mut facts = Vec::with_capacity(rows.len());
        // An id's choices all have one neighbourhood, so a first id from another is not this one.
        let links =
            |it: &Traveller<Named>| neighbourhood(it.other.0) != neighbourhood(it.first_choice);
        let is_contested =
            self.name(epoch, Place::Second, rows, links, |second, first, says, unsettled| {
                facts.push(
                    unsettled.finish(Fact::of_pair(first.0, second.0, says), first.1 || second.1),
                );
            });
        (facts, is_contested)
    }

    /// Shows `each` row with its id's code, and returns whether the epoch has a contest so far. A row surely `links`
    /// two accounts, or may name one twice.
    fn name<T>(
        &self,
        epoch: Epoch,
        place: Place,
        rows: Vec<Traveller<T>>,
        links: impl Fn(&Traveller<T>) -> bool,
        mut each: impl FnMut(Named, T, Says, &mut Unsettled),
    ) -> bool {
        let (mut unsettled, mut rows) = (self.own.unsettled(), rows.into_iter());
        let before = unsettled.newcomers.len();
        while rows.len() > 0 {
            let register = self.own.register.lock();
            let next = rows.as_slice().iter().take(AT_A_TIME).map(|it| it.first_choice);
            register.prefetch(next.clone());
            unsettled.newcomers.prefetch(next);
            for row in rows.by_ref().take(AT_A_TIME) {
                let until = match row.says {
                    Says::Until(until) if links(&row) => until,
                    _ => AT_NO_TIME,
                };
                let Traveller { first_choice, text, other, says } = row;
                let mention = Mention { first_choice, text: text.as_str(), place, until };
                let named = unsettled.newcomers.name(mention, &register, epoch);
                each(named, other, says, &mut unsettled);
            }
        }
        let ids = (unsettled.newcomers.len() - before) as u64;
        *self.exposure.lock().unnamed.entry(epoch).or_default() += ids;
        unsettled.newcomers.is_contested()
    }

    /// Gives all of this registrar's new ids their final codes.
    fn settle_contest(&self, epoch: Epoch) -> Recoding {
        let (Unsettled { newcomers, candidates, .. }, mut recoding) =
            (&mut *self.own.unsettled(), Recoding::new());
        let mut note = |provisional, code, _| {
            candidates.push(code);
            recoding.extend((code != provisional).then_some((provisional, code)));
        };
        while newcomers.enter_some(&self.own.register, epoch, &mut note).is_some() {}
        recoding
    }
}

/// Gives the copies of rows their final codes. Returns what withdraws each row that changes, and that row anew.
fn recode(recoding: &Recoding, rows: &mut [Fact<u64>]) -> Vec<Fact<u64>> {
    let (code, mut amends) = (|it: u64| recoding.get(&it).copied().unwrap_or(it), Vec::new());
    for row in rows {
        let accounts = (code(row.account), row.other.map(code));
        if accounts != (row.account, row.other) {
            amends.push(row.clone().withdrawal());
            (row.account, row.other) = accounts;
            amends.push(row.clone());
        }
    }
    amends
}
