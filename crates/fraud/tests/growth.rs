//! What each input and each read costs beside one graph, and beside another that is 400 times as large.
//!
//! A test cluster runs on one thread, so the cost is that thread's CPU time, which no pass over the state can escape.
//! The least of several tries counts, and the bounds are far from both what is right and what is wrong.

use std::time::Duration;

use futures_util::{FutureExt, Stream, TryStreamExt};
use rustix::time::{ClockId, clock_gettime};
use tidewater::{Epoch, Forgotten, Ids, Record, TestCluster, TestSnapshot, Timestamp};
use tidewater_fraud::{
    self as fraud, HubLimit, KeyedLink, Mark, Op, PairChange, PairOp, Sighting, Unlink, reads,
};
use tidewater_rings::{self as rings, Limits};

/// How many households the small graph has, and how many times as many the large one.
const SMALL: u64 = 500;
const TIMES: u64 = 400;
/// How many households an input or a read touches.
const SOME: u64 = 10;
const TRIES: u64 = 5;
const FAR_OFF: Timestamp = Timestamp(1 << 50);

/// Member `it` of a household. The first three are in its ring, 3 is ignored, and the rest are spare.
fn account(household: u64, it: u64) -> u64 {
    household * 8 + it
}

fn keyed(version: u128, op: Op<u64>) -> KeyedLink<u64> {
    KeyedLink { source: "cards".into(), version, op }
}

fn card(household: u64, it: u64) -> Op<u64> {
    let pair = (account(household, 0), account(household, it));
    Op::Link { key: household.to_string().into(), pair, until: None }
}

fn sighting(household: u64, it: u64, until: Timestamp) -> Sighting<u64> {
    Sighting { from: account(household, 0), to: account(household, it), until }
}

fn mark(household: u64, it: u64, value: bool) -> Mark<u64> {
    Mark { account: account(household, it), value }
}

/// Households with every kind of row. Every second one is in one giant ring, as a binary tree.
struct Town {
    run: TestCluster,
    epoch: Epoch,
    /// The households that the next input touches.
    next: u64,
}

impl Town {
    fn new(households: u64) -> Self {
        let job = |scope: &_| fraud::dataflow(scope, &Ids::Numbers, Limits::default());
        let run = TestCluster::new(job, 1, 4, 0).unwrap();
        let mut town = Town { run, epoch: Epoch(0), next: 0 };
        let tree = (1..households / 2).map(|it| (account(it * 2, 0), account(it / 2 * 2, 0), 1i8));
        town.run.feed(rings::LINKS, &Vec::from_iter(tree));
        town.run.feed(fraud::HUB_LIMITS, &[HubLimit { kind: "*".into(), max_degree: 100 }]);
        let all = 0..households;
        town.feed(rings::LINKS, all.clone(), |it| (account(it, 0), account(it, 3), 1i8));
        town.feed(fraud::SIGHTINGS, all.clone(), |it| sighting(it, 1, FAR_OFF));
        town.feed(fraud::KEYED_LINKS, all.clone(), |it| keyed(10, card(it, 2)));
        // A debug assertion reads every flag of a giant that changes, so the watch's own tests count those.
        let flagged = all.clone().filter(|it| it % 2 == 1 || *it < SMALL);
        town.feed(fraud::FLAGS, flagged, |it| mark(it, 2, true));
        town.feed(fraud::IGNORED, all, |it| mark(it, 3, true));
        (0..10).for_each(|_| town.finish_epoch());
        town
    }

    fn feed<T: Record>(&mut self, input: &str, to: impl Iterator<Item = u64>, row: fn(u64) -> T) {
        self.run.feed(input, &Vec::from_iter(to.map(row)));
    }

    fn send<T: Record>(&mut self, input: &str, row: fn(u64) -> T) {
        self.feed(input, self.next..self.next + SOME, row);
    }

    fn finish_epoch(&mut self) {
        self.run.set_closed_at(self.epoch.0 as i64);
        self.epoch = self.run.close();
        self.run.wait_for(self.epoch);
        self.run.cut_off();
    }
}

fn cost(action: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    action();
    now() - start
}

/// Measures on the two towns in turn, so that a slow spell of the machine meets both.
fn growth(towns: &mut [Town; 2], measure: impl Fn(&mut Town) -> Duration) -> f64 {
    let tries = (0..TRIES).map(|_| towns.each_mut().map(&measure));
    let least = tries.reduce(|a, b| [a[0].min(b[0]), a[1].min(b[1])]).unwrap();
    least[1].div_duration_f64(least[0])
}

type Input = (&'static str, fn(&mut Town));

const INPUTS: [Input; 15] = [
    ("no row", |_| {}),
    ("links", |town| town.send(rings::LINKS, |it| (account(it, 0), account(it, 4), 1i8))),
    ("joins", |town| town.send(rings::LINKS, |it| (account(it, 0), account(it + 1, 1), 1i8))),
    ("removals", |town| town.send(rings::LINKS, |it| (account(it, 0), account(it, 3), -1i8))),
    ("sightings", |town| town.send(fraud::SIGHTINGS, |it| sighting(it, 4, FAR_OFF))),
    ("lapses", |town| {
        let until = Timestamp(town.epoch.0 as i64 + 1);
        let rows = (town.next..town.next + SOME).map(|it| sighting(it, 4, until));
        town.run.feed(fraud::SIGHTINGS, &Vec::from_iter(rows));
        town.finish_epoch();
    }),
    ("unlinks", |town| {
        town.send(fraud::UNLINKS, |it| Unlink { from: account(it, 0), to: account(it, 1) })
    }),
    ("pair_changes", |town| {
        let row = |it| PairChange { from: account(it, 0), to: account(it, 1), op: PairOp::Unlink };
        town.send(fraud::PAIR_CHANGES, row)
    }),
    ("moved keys", |town| town.send(fraud::KEYED_LINKS, |it| keyed(11, card(it, 4)))),
    ("deleted keys", |town| {
        let row = |it: u64| keyed(11, Op::Delete { key: it.to_string().into(), until: None });
        town.send(fraud::KEYED_LINKS, row)
    }),
    ("flags", |town| town.send(fraud::FLAGS, |it| mark(it, 1, true))),
    ("cleared flags", |town| town.send(fraud::FLAGS, |it| mark(it, 2, false))),
    ("ignored", |town| town.send(fraud::IGNORED, |it| mark(it, 1, true))),
    ("no longer ignored", |town| town.send(fraud::IGNORED, |it| mark(it, 3, false))),
    ("the same limit", |town| {
        town.run.feed(fraud::HUB_LIMITS, &[HubLimit { kind: "*".into(), max_degree: 100 }])
    }),
];

type Read = (&'static str, fn(TestSnapshot));

fn answer<T>(read: impl Future<Output = Result<T, Forgotten>>) -> T {
    read.now_or_never().unwrap().unwrap()
}

fn drain<T>(parts: impl Stream<Item = Result<T, Forgotten>>) {
    answer(parts.try_for_each(|_| async { Ok(()) }));
}

fn some_accounts() -> Vec<u64> {
    Vec::from_iter(0..account(SOME, 0))
}

fn small_ring(job: TestSnapshot) -> rings::Ring {
    answer(rings::ring_of(&job, account(SMALL - 1, 0)))
}

const SMALL_READS: [Read; 10] = [
    ("look-ups", |job| {
        let found = answer(rings::rings_of(&job, &some_accounts()));
        answer(fraud::standings_of(&job, &found, 0));
    }),
    ("assuming", |job| {
        let link = (account(SMALL - 1, 0), account(0, 0));
        answer(fraud::assuming(&job, &[], &some_accounts(), &[link], 1 << 20)).unwrap();
    }),
    ("an account's links", |job| _ = answer(reads::links_of(&job, 0, None, 100))),
    ("links among accounts", |job| _ = answer(rings::links_among(&job, &some_accounts()))),
    ("members", |job| _ = answer(rings::members(&job, small_ring(job), None, 100))),
    ("a ring's links", |job| _ = answer(rings::links_in(&job, small_ring(job), None, 100))),
    ("a path", |job| _ = answer(rings::shortest_path(&job, (0, account(8, 1)), 1 << 20))),
    ("a path to a flag", |job| _ = answer(reads::path_to_flagged(&job, 1, 1 << 20))),
    ("alerts", |job| {
        let wanted = fraud::Wanted { max_size: None, flagged: None };
        answer(fraud::alerts(&job, wanted, None, (100, 1 << 21)));
    }),
    ("the feed", |job| drain(rings::feed(job))),
];

const WHOLE_READS: [Read; 11] = [
    ("the census", |job| _ = answer(rings::census(&job))),
    ("the largest rings", |job| _ = answer(rings::largest_rings(&job, 2..=u64::MAX, None, 10))),
    ("flagged rings", |job| _ = answer(fraud::flagged_rings(&job, 1..=u64::MAX, None, 10))),
    ("hubs", |job| _ = answer(reads::hubs(&job, 10))),
    ("a giant's members", |job| {
        answer(rings::members(&job, answer(rings::ring_of(&job, 0)), None, 100));
    }),
    ("all rings", |job| drain(rings::all_rings(job))),
    ("all links", |job| drain(reads::all_links(job))),
    ("all sightings", |job| drain(reads::all_sightings(job))),
    ("all keys", |job| drain(reads::all_keyed(job))),
    ("all flags", |job| drain(reads::all_flagged(job))),
    ("all ignored", |job| drain(reads::all_ignored(job))),
];

#[test]
fn no_input_or_read_costs_more_beside_a_larger_graph_than_it_needs_to() {
    let mut towns = [SMALL, SMALL * TIMES].map(Town::new);
    let mut too_dear = Vec::new();
    let mut judge = |name: String, growth: f64, needed: u64| {
        eprintln!("{name}: {growth:.1} times");
        too_dear.extend((growth > 10.0 * needed as f64).then_some((name, growth)));
    };
    for (name, send) in INPUTS {
        let measure = |town: &mut Town| {
            town.next = (town.next + SOME) % (SMALL - SOME);
            cost(|| (send(town), town.finish_epoch()).0)
        };
        judge(name.into(), growth(&mut towns, measure), 1);
    }
    for (all, needed) in [(&SMALL_READS[..], 1), (&WHOLE_READS[..], TIMES)] {
        for ((name, read), age) in all.iter().flat_map(|it| [(it, 0), (it, 12)]) {
            let measure =
                |town: &mut Town| cost(|| read(TestSnapshot(&town.run, Epoch(town.epoch.0 - age))));
            judge(format!("{name}, {age} epochs ago"), growth(&mut towns, measure), needed);
        }
    }
    assert!(too_dear.is_empty(), "{too_dear:.1?}");
}
