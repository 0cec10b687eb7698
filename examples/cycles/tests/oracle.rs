//! The job against a library's strongly connected components: under shuffled schedules, and on a
//! cluster that is hurt.

#[path = "../../killed_mid_loop.rs"]
mod killed_mid_loop;

use std::collections::BTreeMap;

use cycles::Payment;
use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;
use tidewater::testing::Script;

/// Makes random changes, and knows the right answer after them.
struct World {
    random: fastrand::Rng,
    accounts: u64,
    sums: BTreeMap<(u64, u64), i64>,
}

impl World {
    fn new(seed: u64, accounts: u64) -> Self {
        Self { random: fastrand::Rng::with_seed(seed), accounts, sums: BTreeMap::new() }
    }

    /// Cuts some links, and adds a cycle of `length` with a few stray payments. Cycles that lead
    /// into each other are what takes several rounds.
    fn change(&mut self, length: usize) -> Vec<Payment> {
        let (random, accounts) = (&mut self.random, self.accounts);
        let cut = random.choose_multiple(self.sums.keys(), 3).into_iter();
        let mut payments: Vec<_> = cut.map(|&(from, to)| Payment { from, to, delta: -1 }).collect();
        let mut account = || random.u64(..accounts);
        let cycle: Vec<u64> = (0..length).map(|_| account()).collect();
        let round = (0..length).map(|place| (cycle[place], cycle[(place + 1) % length]));
        let stray = (0..3).map(|_| (account(), account()));
        payments.extend(round.chain(stray).map(|(from, to)| Payment { from, to, delta: 1 }));
        for it in &payments {
            *self.sums.entry((it.from, it.to)).or_default() += i64::from(it.delta);
        }
        payments
    }

    fn cycles(&self) -> Vec<(u64, u64)> {
        let links = self.sums.iter().filter(|(_, sum)| **sum > 0).map(|(&link, _)| link);
        let mut rows = Vec::new();
        for component in kosaraju_scc(&DiGraphMap::<u64, ()>::from_edges(links)) {
            let name = *component.iter().min().unwrap();
            rows.extend(component.iter().filter(|_| component.len() > 1).map(|&it| (it, name)));
        }
        rows.sort_unstable();
        rows
    }
}

#[test]
fn a_cycle_between_two_smaller_ones_is_found_in_a_later_round_and_lost_when_cut() {
    let links = [(1, 2), (2, 1), (2, 7), (7, 8), (8, 9), (9, 7), (9, 3), (3, 4), (4, 3), (5, 5)];
    let script = Script::default()
        .feed("payments", links.map(|(from, to)| Payment { from, to, delta: 1 }))
        .close()
        .close()
        .feed("payments", [Payment { from: 9, to: 7, delta: -1 }])
        .close();
    let all = [(1, 1), (2, 1), (3, 3), (4, 3), (7, 7), (8, 7), (9, 7)];
    assert_eq!(script.check::<(u64, u64)>(cycles::dataflow).unwrap(), [&all[..], &all, &all[..4]]);
}

#[test]
fn random_payments_match_the_library_under_every_strain() {
    for seed in 0..12 {
        let (mut world, mut script) = (World::new(seed, 6 + 5 * seed), Script::default().seeds(2));
        let mut expected = Vec::new();
        for epoch in 0..10 {
            script = script.feed("payments", world.change(2 + epoch % 3)).close();
            expected.push(world.cycles());
        }
        assert_eq!(script.check::<(u64, u64)>(cycles::dataflow).unwrap(), expected, "seed {seed}");
    }
}

#[test]
fn a_node_killed_in_the_middle_of_an_inner_loop_changes_no_answer() {
    let mut world = World::new(1, 1_000_000);
    let epochs = (0..20).map(|_| {
        let payments = [400, 5, 3, 2].into_iter().flat_map(|length| world.change(length));
        let rows: String =
            payments.map(|it| format!("{},{},{}\n", it.from, it.to, it.delta)).collect();
        let bodies = vec![("payments", format!("from,to,delta\n{rows}"))];
        killed_mid_loop::Epoch { bodies, expected: world.cycles() }
    });
    killed_mid_loop::check(env!("CARGO_BIN_EXE_trapped-cycles"), 2, epochs);
}
