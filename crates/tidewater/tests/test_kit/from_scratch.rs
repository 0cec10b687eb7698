//! After any additions and removals, a job must say what it would say of their sum. The kit catches
//! those that do not, and `reduce` and `join` pass it.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};

use tidewater::testing::{Script, Strain};
use tidewater::{Epoch, Limit, Notificator, Scope, Stream, TestCluster, Watch, ZSet};

tidewater::row! { struct Link { from: u8, to: u8, delta: i8 } }

type Pair = (u8, u8);
type Changes<T> = Stream<(T, i64)>;

/// `(is a link, neighbour or label)`: what an account has been told.
type Fact = (bool, u8);
/// `(whom to tell, (account, label))`. With nobody to tell, it is a row of the output.
type Conclusion = (Option<u8>, Pair);

/// Links 1-2, 2-3, 3-4 and 4-2, and then the removal of 1-2.
fn a_cycle_loses_its_smallest_account() -> Script {
    let links = [(1, 2), (2, 3), (3, 4), (4, 2)].map(|(from, to)| Link { from, to, delta: 1 });
    let removal = Link { from: 1, to: 2, delta: -1 };
    Script::default().feed("links", links).close().feed("links", [removal]).close()
}

fn links(scope: &Scope, input: &str) -> Changes<Pair> {
    scope.input::<Link>(input).map(|it| ((it.from, it.to), it.delta.into()))
}

/// The account's label (`None`), and its offer of that label to each neighbour.
fn conclude(&account: &u8, facts: &ZSet<Fact>) -> Vec<Conclusion> {
    let told = |is_link| facts.present().filter(move |it| it.0 == is_link).map(|it| it.1);
    let label = told(false).fold(account, u8::min);
    let own = told(true).next().map(|_| None);
    told(true).map(Some).chain(own).map(|to| (to, (account, label))).collect()
}

/// Connected components, with `step` to keep each account's conclusions up to date.
fn components(scope: &Scope, step: fn(&Changes<(u8, Fact)>) -> Changes<Conclusion>) {
    let both_ways = |((a, b), delta)| [((a, (true, b)), delta), ((b, (true, a)), delta)];
    let facts = links(scope, "links").flat_map(both_ways);
    let labels = facts.repeat("spread", Limit::AtMost(100), |facts| {
        step(facts).map(|((to, (account, label)), delta)| match to {
            None => Break(((account, label), delta)),
            Some(to) => Continue(((to, (false, label)), delta)),
        })
    });
    labels.output();
}

/// Takes back what an account concluded before the news, and says what it concludes after.
fn learn(account: &u8, facts: &mut ZSet<Fact>, news: Vec<(Fact, i64)>) -> ZSet<Conclusion> {
    let mut changes = ZSet::from_iter(conclude(account, facts).into_iter().map(|it| (it, -1)));
    facts.extend(news);
    changes.extend(conclude(account, facts).into_iter().map(|it| (it, 1)));
    changes
}

#[test]
fn labels_that_support_each_other_after_a_removal_are_caught() {
    // This is `by_key`, written out: one state for all iterations.
    let step = |facts: &Changes<(u8, Fact)>| {
        let known = facts.scope().keyed::<u8, ZSet<Fact>>("facts");
        let mut waiting = Notificator::<BTreeMap<u8, Vec<(Fact, i64)>>>::default();
        facts.exchange(|it| it.0.0).unary("learn", Watch::Exact, move |input, output, _| {
            for (capability, batch) in input.by_ref() {
                let news = waiting.at(capability);
                for ((account, fact), delta) in batch {
                    news.entry(account).or_default().push((fact, delta));
                }
            }
            while let Some((capability, news)) = waiting.next_in_order(&input.frontier()) {
                let mut known = known.lock();
                let changes = news.into_iter().flat_map(|(account, news)| {
                    learn(&account, known.get_or_insert_with(account, ZSet::default), news)
                });
                output.send(&capability, changes.collect());
            }
        })
    };
    let (script, job) = (a_cycle_loses_its_smallest_account(), move |it: &_| components(it, step));
    for divergence in
        [script.check::<Pair>(job).unwrap_err(), script.check_digests(job).unwrap_err()]
    {
        assert_eq!((divergence.epoch, divergence.strain), (Epoch(1), Strain::FromScratch));
    }
    let report = script.check::<Pair>(job).unwrap_err().to_string();
    assert!(report.contains("+1 (3, 1)") && report.contains("+1 (3, 2)"), "{report}");
}

#[test]
fn by_key_with_state_inside_a_loop_is_refused() {
    let step = |facts: &Changes<(u8, Fact)>| {
        facts.map(|((account, fact), delta)| (account, (fact, delta))).by_key("facts", learn)
    };
    let refusal = TestCluster::new(move |scope| components(scope, step), 1, 1, 0).err().unwrap();
    assert!(refusal.to_string().contains("`facts` is a `by_key` that keeps state inside a loop"));
}

#[test]
fn components_written_with_reduce_are_right_after_a_removal() {
    let job = |scope: &Scope| components(scope, |facts| facts.reduce("facts", conclude));
    let outputs = a_cycle_loses_its_smallest_account().check::<Pair>(job).unwrap();
    assert_eq!(outputs, [vec![(1, 1), (2, 1), (3, 1), (4, 1)], vec![(2, 2), (3, 2), (4, 2)]]);
}

#[test]
fn a_join_remembers_earlier_epochs_and_one_that_forgets_them_is_caught() {
    let link = |to, delta| [Link { from: 1, to, delta }];
    let script = Script::default().feed("left", link(2, 1)).close();
    let script = script.feed("right", link(3, 1)).close().feed("left", link(2, -1)).close();
    let outputs = script.check::<(u8, Pair)>(|scope| {
        links(scope, "left").join(&links(scope, "right"), "pairs").output();
    });
    assert_eq!(outputs.unwrap(), [vec![], vec![(1, (2, 3))], vec![]]);

    let forgetful = script.check::<(u8, Pair)>(|scope| {
        let [left, right] = ["left", "right"].map(|input| links(scope, input).map(|it| it.0));
        let pair = |&key: &u8, (): &mut (), values: Vec<u8>| match values[..] {
            [left, right] => Some(((key, (left, right)), 1)),
            _ => None,
        };
        left.concat(&right).by_key("pairs", pair).output();
    });
    assert_eq!(forgetful.unwrap_err().strain, Strain::FromScratch);
}

#[test]
fn the_run_from_scratch_never_sees_a_row_that_was_removed() {
    let ignores_removals = a_cycle_loses_its_smallest_account()
        .check::<Pair>(|scope| links(scope, "links").filter(|(_, delta)| *delta > 0).output());
    assert_eq!(ignores_removals.unwrap_err().strain, Strain::FromScratch);
}

fn distinct(pairs: &Changes<Pair>, name: &str) -> Changes<Pair> {
    let pairs = pairs.map(|(pair, delta)| ((pair, ()), delta));
    pairs.reduce(name, |&pair, sums| sums.present().next().map(|()| pair))
}

/// `(a, c)` for each `(a, b)` of `first` and `(b, c)` of `second`.
fn compose(first: &Changes<Pair>, second: &Changes<Pair>, name: &str) -> Changes<Pair> {
    let backwards = first.map(|((a, b), delta)| ((b, a), delta));
    backwards.join(second, name).map(|((_, pair), delta)| (pair, delta))
}

/// Who reaches whom. The inner loop follows red links, and the outer one a blue link at a time.
fn reach(scope: &Scope) {
    let [red, blue] = ["red", "blue"].map(|input| distinct(&links(scope, input), input));
    let reached = red.concat(&blue).repeat("outer", Limit::AtMost(100), |pairs| {
        let [red, blue] = [red, blue].map(|links| links.enter(pairs.scope()));
        let reached = pairs.repeat("inner", Limit::AtMost(100), |pairs| {
            let pairs = distinct(pairs, "pairs");
            let further = compose(&pairs, &red.enter(pairs.scope()), "by red");
            pairs.map(Break).concat(&further.map(Continue))
        });
        reached.map(Break).concat(&compose(&reached, &blue, "by blue").map(Continue))
    });
    reached.output();
}

#[test]
fn reduce_and_join_in_nested_loops_match_a_plain_closure_under_every_strain() {
    for seed in 0..20 {
        let (mut random, mut script) = (fastrand::Rng::with_seed(seed), Script::default().seeds(1));
        let (mut sums, mut expected) = (ZSet::<(&str, Pair)>::default(), Vec::new());
        for _ in 0..8 {
            let removed = sums.present().filter(|_| random.u8(..4) == 0);
            let mut changes = Vec::from_iter(removed.map(|&link| (link, -1)));
            for _ in 0..5 {
                let link = (["red", "blue"][random.usize(..2)], (random.u8(..8), random.u8(..8)));
                changes.push((link, [1, 1, 2, -1][random.usize(..4)]));
            }
            for ((input, (from, to)), delta) in changes {
                script = script.feed(input, [Link { from, to, delta }]);
                sums.add((input, (from, to)), delta.into());
            }
            script = script.close();

            let mut reaches = [[false; 8]; 8];
            sums.present().for_each(|&(_, (a, b))| reaches[usize::from(a)][usize::from(b)] = true);
            let pairs = || (0..8).flat_map(|a| (0..8).map(move |b| (a, b)));
            for via in 0..8 {
                pairs().for_each(|(a, b)| reaches[a][b] |= reaches[a][via] && reaches[via][b]);
            }
            let reached = pairs().filter(|&(a, b)| reaches[a][b]).map(|(a, b)| (a as u8, b as u8));
            expected.push(Vec::from_iter(reached));
        }
        assert_eq!(script.check::<Pair>(reach).unwrap(), expected, "seed {seed}");
    }
}
