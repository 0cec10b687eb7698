//! Checks the invariants that `docs/rings.md` relies on, in the state itself.
//!
//! A broken invariant gives a wrong answer only if later changes happen to lean on it. Here it is
//! caught in the epoch that broke it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use tidewater::{Scope, Stream, TestCluster, Watch};

use super::account::{Handle, Link, Place, Weight};
use super::message::Message;
use super::operator::propagate;
use super::tables::{Store, Tables};
use super::{Limits, connect};
use crate::{Change, LINKS};

/// The state of every worker, put together.
#[derive(Default)]
struct Whole {
    places: BTreeMap<u64, Place>,
    links: BTreeMap<(u64, u64), Link>,
    /// By member, its ring's name.
    small: BTreeMap<u64, u64>,
    small_links: Vec<(u64, u64)>,
    /// By member, the ring whose share it is in.
    shared: BTreeMap<u64, Handle>,
    weights: BTreeMap<Handle, Weight>,
    large_rings: usize,
    /// Those of large rings, including any that have just lost their last member.
    records: usize,
    pages_and_shortcuts: usize,
}

impl Whole {
    fn add(&mut self, tables: &Tables<'_>) {
        for (&id, account) in tables.accounts.iter() {
            let twin = self.places.insert(id, account.place).map(|place| format!("{place:?}"));
            assert!(twin.is_none_or(
                |twin| twin == format!("{:?}", account.place) && tables.hubs.contains_key(&id)
            ));
            let links = account.links.starting_at(id, tables.link_pages, 0);
            self.links.extend(links.map(|(neighbour, link)| ((id, neighbour), link)));
        }
        for (&name, ring) in tables.small_rings.iter() {
            assert!(ring.members.iter().all(|&id| self.small.insert(id, name).is_none()));
            let id = |position: u8| ring.members[usize::from(position)];
            self.small_links.extend(ring.links.iter().map(|&(a, b)| (id(a), id(b))));
        }
        for (&ring, share) in tables.shares.iter() {
            assert_eq!(*self.weights.entry(ring).or_insert(share.weight), share.weight);
            let mut members = share.members.starting_at(ring.0, tables.member_pages, 0);
            assert!(members.all(|(id, _)| self.shared.insert(id, ring).is_none()));
        }
        self.large_rings +=
            tables.large_rings.iter().filter(|(_, ring)| ring.summary.size > 0).count();
        self.records += tables.large_rings.len();
        self.pages_and_shortcuts += tables.link_pages.len()
            + tables.member_pages.len()
            + tables.shortcuts.len()
            + tables.hubs.len();
    }

    fn exists(&self, from: u64, to: u64) -> bool {
        self.links.get(&(from, to)).is_some_and(|link| link.exists())
    }

    fn check_places(&self) {
        let mut anchors = Vec::new();
        for (&id, &place) in &self.places {
            let books = (self.small.get(&id).copied(), self.shared.get(&id).copied());
            match place {
                Place::Alone => assert_eq!(books, (None, None)),
                Place::Small(name) => assert_eq!(books, (Some(name), None)),
                Place::Held(hold) => {
                    assert_eq!((books, hold.flooding), ((None, Some(hold.ring)), None));
                    let is_parent = |(&(_, neighbour), link): (&(u64, u64), &Link)| {
                        let is_lower = matches!(self.places.get(&neighbour), Some(Place::Held(theirs)) if theirs.rank < hold.rank);
                        link.exists() && hold.hangs_from(neighbour) && is_lower
                    };
                    let is_sound = self.links.range((id, 0)..=(id, u64::MAX)).any(is_parent);
                    assert!(is_sound || hold.is_anchor(), "{id} has no way to its anchor");
                    anchors.extend(hold.is_anchor().then_some(hold.ring));
                }
                _ => panic!("{id} ended an epoch {place:?}"),
            }
        }
        anchors.sort();
        assert!(anchors.iter().eq(self.weights.keys()), "each large ring has one anchor");
        assert_eq!(anchors.len(), self.large_rings);
    }

    fn check_links(&mut self) {
        let mut small_links = Vec::new();
        for (&(id, neighbour), link) in self.links.iter().filter(|(_, link)| link.exists()) {
            assert!(self.exists(neighbour, id), "the ends of {id}-{neighbour} disagree");
            let (mine, theirs) = (self.places[&id], self.places[&neighbour]);
            assert_eq!(mine.label(id), theirs.label(neighbour));
            match (link.rank(), theirs) {
                (None, _) => {}
                (Some(noted), Place::Held(hold)) if noted >= hold.rank => {}
                (Some(noted), _) => panic!("{id} has rank {noted} for {neighbour}: {theirs:?}"),
            }
            small_links.extend((mine.is_small() && id < neighbour).then_some((id, neighbour)));
        }
        self.small_links.sort_unstable();
        assert_eq!(small_links, self.small_links);
    }
}

/// Lets messages overtake each other far more than any network would.
fn disorder(messages: &Stream<Message>, mut random: Rng) -> Stream<Message> {
    let mut held = Vec::new();
    messages.unary("disorder", Watch::Nothing, move |input, output, step| {
        for (capability, batch) in input {
            held.extend(batch.into_iter().map(|message| (capability.clone(), message)));
        }
        random.shuffle(&mut held);
        for (capability, message) in held.split_off(random.usize(..=held.len())) {
            output.send(&capability, vec![message]);
        }
        step.run_again();
    })
}

/// Churns a small graph and then takes it away, with an audit after every epoch.
fn churn(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let (limits, stores) = (Limits::tiny(&mut random), Arc::new(Mutex::new(Vec::new())));
    let known = stores.clone();
    let job = move |scope: &Scope| {
        let store = Store::new(scope);
        known.lock().unwrap().push(store.clone());
        let random = Rng::with_seed(seed + u64::from(scope.worker().0));
        connect(scope, |messages| propagate(&disorder(messages, random), store, limits));
    };
    let mut run = TestCluster::new(job, random.u32(1..4), random.u32(1..7), seed).unwrap();
    let mut epoch = |changes: &[Change]| {
        run.feed(LINKS, changes);
        run.finish_epoch();
        let mut whole = Whole::default();
        stores.lock().unwrap().iter().for_each(|store| store.with(|tables| whole.add(&tables)));
        whole.check_places();
        whole.check_links();
        whole
    };

    let (accounts, reach) = (random.u64(4..80), random.choice([2, 3, 80]).unwrap());
    let (target, mut live) = (random.usize(1..2 * accounts as usize), Vec::new());
    for _ in 0..20 {
        let mut changes = Vec::new();
        for _ in 0..random.usize(..=target) {
            if live.len() >= target {
                changes.push(Change { delta: -1, ..live.swap_remove(random.usize(..target)) });
            }
            let from = random.u64(..accounts);
            live.push(Change { from, to: (from + random.u64(..reach)) % accounts, delta: 1 });
            changes.extend(live.last());
        }
        random.shuffle(&mut changes);
        epoch(&changes);
    }
    epoch(&live.iter().map(|&link| Change { delta: -1, ..link }).collect::<Vec<_>>());
    // A hub that was spread takes one epoch to be gathered, and another to be dissolved.
    epoch(&[]);
    let left = epoch(&[]);
    assert_eq!((left.places.len(), left.large_rings, left.pages_and_shortcuts), (0, 0, 0));
    assert_eq!(epoch(&[]).records, 0);
}

#[test]
fn every_invariant_holds_after_every_epoch_and_nothing_is_left_behind() {
    for seed in 0..std::env::var("RINGS_SEEDS").map_or(600, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        churn(seed);
    }
}
