//! Gives the ids in rows their codes, as the rows arrive.
//!
//! ```text
//!  rows ─▶ the first id's registrar ─▶ the second id's registrar ─▶ rows with codes
//!                                        └─ changed codes ─▶ every worker ─▶ rows withdrawn, and sent again
//! ```
//!
//! No row waits, since a new id gets a [provisional code](crate::newcomers). The worker that finishes a row with such
//! a code keeps a copy for the epoch. A registrar at which a new id finds its first choice taken waits until all have come, and
//! then tells every worker which codes have changed. An epoch ends by releasing the codes of unused ids, so the
//! next one's rows wait for that.

use tidewater::{Capability, Epoch, Router, Stream, Timestamp, Watch};

use crate::code::{first_choice_of_checked, neighbourhood};
use crate::inputs::{Fact, Says};
use crate::names::{Registrar, Unsettled};
use crate::newcomers::{Mention, Recoding};
use crate::parcel::{Named, Packer, Parcel, Rest, Traveller};
use crate::reserve::SharedExposure;
use crate::tenures::Place;
use crate::text::Text;

/// How many ids are fetched from memory together.
const AT_A_TIME: usize = 64;
const AT_NO_TIME: Timestamp = Timestamp(i64::MIN);

/// The same rows, with codes, in several streams.
pub fn encode(
    facts: &Stream<Fact<Text>>,
    kinds: &[String],
    own: &Registrar,
    exposure: SharedExposure,
) -> [Stream<Fact<u64>>; 3] {
    let (scope, router) = (facts.scope(), facts.scope().router());
    scope.run_epochs_singly();
    let namer = Namer { own: own.clone(), kinds: kinds.to_vec(), router, exposure };

    let first = namer.clone();
    let mut operator = scope.operator("pack ids");
    let (mut input, (mut packed, rows)) =
        (operator.input(facts, Watch::Nothing), operator.output());
    operator.build(move |_| {
        input.by_ref().for_each(|(capability, it)| packed.send(&capability, first.pack(&it)));
    });

    let rows = rows.send_to(|it: &Parcel| it.to);
    let (first, mut operator) = (namer.clone(), scope.operator("first ids"));
    let mut input = operator.input(&rows, Watch::Nothing);
    let ((mut onward, halves), (mut done, marks), (mut alarm, contests)) =
        (operator.output(), operator.output(), operator.output());
    operator.build(move |_| {
        for (capability, rows) in input.by_ref() {
            let (halves, facts, is_contested) = first.name_first(capability.epoch(), &rows);
            onward.send(&capability, halves);
            done.send(&capability, facts);
            alarm.send(&capability, vec![(); is_contested.into()]);
        }
    });

    let halves = halves.send_to(|it: &Parcel| it.to);
    let mut operator = scope.operator("second ids");
    let mut input = operator.input(&halves, Watch::Exact);
    let mut contests = operator.input(&contests, Watch::Nothing);
    let ((mut done, pairs), (mut changed, recodings)) = (operator.output(), operator.output());
    let mut contested = None::<Capability>;
    operator.build(move |_| {
        contests.by_ref().for_each(|(capability, _)| contested = Some(capability));
        for (capability, rows) in input.by_ref() {
            let (facts, is_contested) = namer.name_second(capability.epoch(), &rows);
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
    [marks, pairs, recodings.broadcast().flat_map(move |it| own.unsettled().rows.recode(&it))]
}

#[derive(Clone)]
struct Namer {
    own: Registrar,
    kinds: Vec<String>,
    router: Router,
    exposure: SharedExposure,
}

impl Namer {
    fn pack(&self, facts: &[Fact<Text>]) -> Vec<Parcel> {
        let mut packer = Packer::new(self.router, facts.len());
        // The rows of one event begin with the same id.
        for facts in facts.chunk_by(|a, b| a.account == b.account) {
            let text = facts[0].account.as_bytes();
            let first_choice = first_choice_of_checked(text, &self.kinds);
            for Fact { other, says, .. } in facts {
                packer.add(first_choice, text, other.as_ref().map(Text::as_bytes), says);
            }
        }
        packer.finish()
    }

    fn name_first(&self, epoch: Epoch, rows: &[Parcel]) -> (Vec<Parcel>, Vec<Fact<u64>>, bool) {
        let (mut halves, mut facts) = (Packer::new(self.router, Parcel::rows_in(rows)), Vec::new());
        let links = |it: &Traveller<Option<&[u8]>>| it.rest != Some(it.text);
        let is_contested = self.name(epoch, Place::First, rows, links, |named, row, unsettled| {
            let Traveller { rest, says, .. } = row;
            if let Some(text) = rest {
                return halves.add(first_choice_of_checked(text, &self.kinds), text, named, &says);
            } else if matches!(says, Says::Flag(false) | Says::Ignore(false)) {
                unsettled.candidates.push(named.0);
            }
            facts.push(
                unsettled.rows.copy_if(named.1, Fact { account: named.0, other: None, says }),
            );
        });
        (halves.finish(), facts, is_contested)
    }

    fn name_second(&self, epoch: Epoch, rows: &[Parcel]) -> (Vec<Fact<u64>>, bool) {
        let mut facts = Vec::with_capacity(Parcel::rows_in(rows));
        // An id's choices all have one neighbourhood, so a first id from another is not this one.
        let links =
            |it: &Traveller<Named>| neighbourhood(it.rest.0) != neighbourhood(it.first_choice);
        let is_contested =
            self.name(epoch, Place::Second, rows, links, |second, row, unsettled| {
                let Traveller { rest: first, says, .. } = row;
                let fact = Fact::of_pair(first.0, second.0, says);
                facts.push(unsettled.rows.copy_if(first.1 || second.1, fact));
            });
        (facts, is_contested)
    }

    /// Shows `each` row with its id's code, and returns whether the epoch has a contest so far. A row surely `links`
    /// two accounts, or may name one twice.
    fn name<'a, R: Rest<'a>>(
        &self,
        epoch: Epoch,
        place: Place,
        parcels: &'a [Parcel],
        links: impl Fn(&Traveller<R>) -> bool,
        mut each: impl FnMut(Named, Traveller<R>, &mut Unsettled),
    ) -> bool {
        let mut unsettled = self.own.unsettled();
        let (before, mut rows) = (unsettled.newcomers.len(), parcels.iter().flat_map(Parcel::rows));
        let (mut some, mut last) = (Vec::with_capacity(AT_A_TIME), None::<(u64, &[u8], Named)>);
        loop {
            some.extend(rows.by_ref().take(AT_A_TIME));
            if some.is_empty() {
                break;
            }
            let mut register = self.own.register.lock();
            register.prefetch(some.iter().map(|it: &Traveller<R>| it.first_choice));
            for row @ Traveller { first_choice, text, .. } in some.drain(..) {
                let until = match row.says {
                    Says::Until(until) if links(&row) => until,
                    _ => AT_NO_TIME,
                };
                let named = match last {
                    Some((choice, its, named)) if choice == first_choice && its == text => named,
                    _ => {
                        let text = str::from_utf8(text).expect("its batch was checked");
                        let mention = Mention { first_choice, text, place, until };
                        unsettled.newcomers.name(mention, &mut register, epoch)
                    }
                };
                last = Some((first_choice, text, named));
                each(named, row, &mut unsettled);
            }
        }
        let ids = (unsettled.newcomers.len() - before) as u64;
        *self.exposure.lock().unnamed.entry(epoch).or_default() += ids;
        unsettled.newcomers.is_contested()
    }

    /// Gives all of this registrar's new ids their final codes.
    fn settle_contest(&self, epoch: Epoch) -> Recoding {
        self.own.unsettled().newcomers.settle(&mut self.own.register.lock(), epoch)
    }
}
