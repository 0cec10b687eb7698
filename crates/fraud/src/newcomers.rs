//! The text ids that are new in an epoch, and the rows that name them.
//!
//! New ids take their codes in an order that depends only on the input: first those that some row names first, and
//! among equals by their first choices and their texts. That order matters only if one of them finds its first choice
//! taken, which is a *contest*. So each enters the [register](crate::register) as it arrives, with a *provisional* code.
//! After a contest, the new ids of that neighbourhood leave the register, and enter it again in order.

use std::collections::{BTreeMap, BTreeSet};

use tidewater::{Epoch, Timestamp, Tuning};

use crate::code::neighbourhood;
use crate::inputs::Fact;
use crate::parcel::{Named, put, take};
use crate::register::{Age, Register};
use crate::tenures::Place;

/// Lists are kept in pieces of about these sizes, so that none is copied as it grows.
const IDS_TO_A_PIECE: usize = 1024;
const COPIED_BYTES_TO_A_PIECE: Tuning<usize> = Tuning::new(16 << 10, 64);

/// By provisional code, the final one.
pub type Recoding = BTreeMap<u64, u64>;

/// One row's use of an id.
pub struct Mention<'a> {
    pub first_choice: u64,
    pub text: &'a str,
    pub place: Place,
    /// The row keeps the id in use in an epoch that closes before this.
    pub until: Timestamp,
}

/// Those of one registrar.
#[derive(Default)]
pub struct Newcomers {
    /// Each one's code, and a time until which that is surely in use.
    pieces: Vec<Vec<(u64, Timestamp)>>,
    /// By code, the earliest place and the first choice of each that lacks its first choice.
    displaced: BTreeMap<u64, (Place, u64)>,
}

/// Copies of the rows that one worker has sent on with a provisional code.
#[derive(Default)]
pub struct Copies(Vec<Vec<u8>>);

impl Newcomers {
    pub fn len(&self) -> usize {
        self.pieces.last().map_or(0, |last| (self.pieces.len() - 1) * IDS_TO_A_PIECE + last.len())
    }

    /// Whether some provisional codes may not be final.
    pub fn is_contested(&self) -> bool {
        !self.displaced.is_empty()
    }

    #[inline]
    pub fn name(&mut self, mention: Mention, register: &mut Register, epoch: Epoch) -> Named {
        let Mention { first_choice, text, place, until } = mention;
        let (code, age) = register.enter(first_choice, text, (epoch, place));
        if age == Age::New {
            match self.pieces.last_mut().filter(|it| it.len() < IDS_TO_A_PIECE) {
                Some(last) => last.push((code, until)),
                None => self.pieces.push(vec![(code, until)]),
            }
        }
        if code != first_choice && age != Age::Old {
            let earliest = &mut self.displaced.entry(code).or_insert((place, first_choice)).0;
            *earliest = place.min(*earliest);
        }
        (code, age != Age::Old)
    }

    /// Once all of the epoch's ids have come: makes their codes final.
    pub fn settle(&mut self, register: &mut Register, epoch: Epoch) -> Recoding {
        let displaced = std::mem::take(&mut self.displaced);
        let contested = BTreeSet::from_iter(displaced.keys().map(|&it| neighbourhood(it)));
        let mut rivals = Vec::new();
        for it in
            self.pieces.iter_mut().flatten().filter(|it| contested.contains(&neighbourhood(it.0)))
        {
            let (text, place) = register.take_back(it.0, epoch);
            rivals.push((place.map_or_else(|| displaced[&it.0], |place| (place, it.0)), text, it));
        }
        rivals.sort_unstable();
        let mut recoding = Recoding::new();
        for ((place, first_choice), text, (provisional, _)) in rivals {
            let (code, _) = register.enter(first_choice, &text, (epoch, place));
            recoding.extend((code != *provisional).then_some((*provisional, code)));
            *provisional = code;
        }
        recoding
    }

    /// Once their codes are final: gives some up, until none is left.
    pub fn take_some(&mut self) -> Option<Vec<(u64, Timestamp)>> {
        self.pieces.pop()
    }
}

impl Copies {
    /// Returns the row.
    #[inline]
    pub fn copy_if(&mut self, is_provisional: bool, row: Fact<u64>) -> Fact<u64> {
        if is_provisional {
            match self.0.last_mut().filter(|it| it.len() + 32 <= COPIED_BYTES_TO_A_PIECE.get()) {
                Some(last) => put(&row, last),
                None => {
                    put(&row, self.0.push_mut(Vec::with_capacity(COPIED_BYTES_TO_A_PIECE.get())))
                }
            }
        }
        row
    }

    /// Gives them their final codes. Returns what withdraws each row that changes, and that row anew.
    pub fn recode(&mut self, recoding: &Recoding) -> Vec<Fact<u64>> {
        let (code, mut amends) = (|it: u64| recoding.get(&it).copied().unwrap_or(it), Vec::new());
        if recoding.is_empty() {
            return amends;
        }
        for piece in std::mem::take(&mut self.0) {
            let mut bytes = &piece[..];
            while !bytes.is_empty() {
                let old: Fact<u64> = take(&mut bytes);
                let (account, other) = (code(old.account), old.other.map(code));
                let new = self.copy_if(true, Fact { account, other, says: old.says.clone() });
                if new != old {
                    amends.extend([old.withdrawal(), new]);
                }
            }
        }
        amends
    }
}

#[cfg(test)]
mod tests {
    use tidewater::{Reads, Scope, TestCluster};

    use super::*;
    use crate::register::SavedRegister;
    use crate::text_pages::FoundText;

    /// Nine ids have three first choices, which follow each other. They are named in any order, and some often.
    fn contest(register: &mut Register, random: &mut fastrand::Rng) {
        let (mut codes, mut history) = (BTreeMap::<u64, u64>::new(), Vec::new());
        for epoch in (0..40).map(Epoch) {
            let (mut newcomers, mut named) = (Newcomers::default(), Vec::new());
            for _ in 0..random.u8(..8) {
                let (id, place) =
                    (random.u64(..9), [Place::First, Place::Second][random.usize(..2)]);
                let (text, until) = (&id.to_string(), Timestamp(0));
                let mention = Mention { first_choice: id % 3, text, place, until };
                named.push(((place, id % 3, id), newcomers.name(mention, register, epoch)));
            }
            let recoding = newcomers.settle(register, epoch);
            named.sort_unstable();
            let mut new = BTreeSet::new();
            for ((.., id), (code, is_provisional)) in named {
                let free = (id % 3..).find(|code| codes.values().all(|it| it != code)).unwrap();
                let right = *codes.entry(id).or_insert_with(|| (new.insert(free), free).1);
                let recoded = recoding.get(&code).filter(|_| is_provisional);
                assert_eq!(*recoded.unwrap_or(&code), right);
            }
            let listed = newcomers.take_some().into_iter().flatten().map(|it| it.0);
            assert_eq!(BTreeSet::from_iter(listed), new);
            history.push((epoch, codes.clone()));
            for (_, code) in codes.extract_if(.., |_, _| random.u8(..3) == 0) {
                register.release(code, epoch);
            }
        }
        for ((epoch, codes), id) in history.iter().flat_map(|it| (0..9).map(move |id| (it, id))) {
            let code = register.find(id % 3, &id.to_string(), *epoch);
            if let Some(&right) = codes.get(&id) {
                let holder = register.holder(right, *epoch).map(FoundText::read);
                assert_eq!((code, holder), (right, Some(id.to_string().into())));
            } else {
                assert!(codes.values().all(|&it| it != code));
            }
        }
    }

    #[test]
    fn rivals_get_the_codes_of_their_order_however_they_arrive_and_past_epochs_keep_theirs() {
        for seed in 0..500 {
            let job = move |scope: &Scope| {
                let register = SavedRegister::new(scope, &scope.retention("all", Reads::Feeds));
                contest(&mut register.lock(), &mut fastrand::Rng::with_seed(seed));
            };
            TestCluster::new(job, 1, 1, seed).unwrap();
        }
    }
}
