//! The job against a breadth-first search: under shuffled schedules, and on a cluster that is hurt.

#[path = "../../killed_mid_loop.rs"]
mod killed_mid_loop;

use std::collections::BTreeMap;

use hops::{Flag, Payment};
use tidewater::testing::Script;

/// Makes random changes, and knows the right answer after them.
struct World {
    random: fastrand::Rng,
    accounts: u64,
    payments: BTreeMap<(u64, u64), i64>,
    flags: BTreeMap<u64, i64>,
}

impl World {
    fn new(seed: u64, accounts: u64) -> Self {
        let (payments, flags) = Default::default();
        Self { random: fastrand::Rng::with_seed(seed), accounts, payments, flags }
    }

    /// Removes about a quarter of what there is, some of it twice over, and adds more.
    fn change(&mut self) -> (Vec<Payment>, Vec<Flag>) {
        let (random, accounts) = (&mut self.random, self.accounts);
        let mut payments = Vec::new();
        for (&(from, to), _) in self.payments.iter().filter(|(_, sum)| **sum > 0) {
            let times = [0, 0, 0, 0, 0, 0, 1, 2][random.usize(..8)];
            payments.extend(vec![Payment { from, to, delta: -1 }; times]);
        }
        let new =
            |_| Payment { from: random.u64(..accounts), to: random.u64(..accounts), delta: 1 };
        payments.extend((0..accounts).map(new));
        let old = self.flags.keys().filter(|_| random.bool());
        let mut flags: Vec<_> = old.map(|&account| Flag { account, delta: -1 }).collect();
        let new = |_| Flag { account: random.u64(..accounts), delta: 1 };
        flags.extend((0..1 + accounts / 1000).map(new));

        for it in &payments {
            *self.payments.entry((it.from, it.to)).or_default() += i64::from(it.delta);
        }
        flags
            .iter()
            .for_each(|it| *self.flags.entry(it.account).or_default() += i64::from(it.delta));
        (payments, flags)
    }

    fn hops(&self) -> Vec<(u64, u8)> {
        let mut reached = BTreeMap::new();
        let mut edge = Vec::from_iter(self.flags.iter().filter(|it| *it.1 > 0).map(|it| *it.0));
        for hops in 0..=10 {
            edge.retain(|&account| *reached.entry(account).or_insert(hops) == hops);
            let paid = edge.iter().flat_map(|&it| self.payments.range((it, 0)..=(it, u64::MAX)));
            edge = paid.filter(|(_, sum)| **sum > 0).map(|(&(_, to), _)| to).collect();
        }
        reached.into_iter().collect()
    }
}

#[test]
fn a_flag_that_is_lifted_takes_its_hops_with_it() {
    let pays = |from, to| Payment { from, to, delta: 1 };
    let script = Script::default()
        .feed("payments", [pays(1, 2), pays(2, 3), pays(3, 2)])
        .feed("flags", [Flag { account: 1, delta: 1 }])
        .close()
        .feed("flags", [Flag { account: 1, delta: -1 }])
        .close();
    let outputs = script.check::<(u64, u8)>(hops::dataflow).unwrap();
    assert_eq!(outputs, [vec![(1, 0), (2, 1), (3, 2)], vec![]]);
}

#[test]
fn random_payments_match_the_search_under_every_strain() {
    for seed in 0..12 {
        let (mut world, mut script) = (World::new(seed, 5 + 8 * seed), Script::default().seeds(2));
        let mut expected = Vec::new();
        for _ in 0..6 {
            let (payments, flags) = world.change();
            script = script.feed("payments", payments).feed("flags", flags).close();
            expected.push(world.hops());
        }
        assert_eq!(script.check::<(u64, u8)>(hops::dataflow).unwrap(), expected, "seed {seed}");
    }
}

#[test]
fn a_node_killed_in_the_middle_of_the_loop_changes_no_answer() {
    let mut world = World::new(1, 60_000);
    let epochs = (0..20).map(|_| {
        let (payments, flags) = world.change();
        let payments = payments.iter().map(|it| format!("{},{},{}\n", it.from, it.to, it.delta));
        let flags = flags.iter().map(|it| format!("{},{}\n", it.account, it.delta));
        let bodies = vec![
            ("payments", format!("from,to,delta\n{}", String::from_iter(payments))),
            ("flags", format!("account,delta\n{}", String::from_iter(flags))),
        ];
        let expected = world.hops().into_iter().map(|(account, hops)| (account, hops.into()));
        killed_mid_loop::Epoch { bodies, expected: expected.collect() }
    });
    killed_mid_loop::check(env!("CARGO_BIN_EXE_trapped-hops"), 1, epochs);
}
