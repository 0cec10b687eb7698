//! The job reserves for no less than real nodes were seen to take.
//!
//! The figures are bytes for each link, of `experiments/memory-prices/measure.py` with `LINKS=2000000`, under its names.
//! Change one only after running that.

use tidewater::{Ids, Record, RowCounts, TestCluster, Timestamp};
use tidewater_fraud::{FLAGS, HUB_LIMITS, KEYED_LINKS, KeyedLink, Op, SIGHTINGS};
use tidewater_rings::LINKS;

use crate::reserves::{DAY, LINKED, after, awaited, reserved, reserved_once_fed, with_ids};

/// The least that a node's own forecast allowed for its buffers in those runs.
const BUFFERS: u64 = 49;

/// The node had grown by `open` before the close, which its forecast multiplies, and by `peak` at most.
fn check(case: &str, [open, peak]: [u64; 2], reserved: u64) {
    let forecast = reserved / LINKED + open * 7 / 4 + BUFFERS;
    println!("{case}: {peak} of {forecast}");
    assert!(forecast >= peak, "`{case}` took {peak}, and has a forecast of {forecast}");
    assert!(forecast <= 4 * peak, "`{case}` took only {peak}, and has a forecast of {forecast}");
}

fn links(pair: impl Fn(u64) -> (u64, u64), delta: i8) -> Vec<(u64, u64, i8)> {
    (0..LINKED).map(pair).map(|(from, to)| (from, to, delta)).collect()
}

fn pair(it: u64) -> (u64, u64) {
    (2 * it, 2 * it + 1)
}

fn leaf(it: u64) -> (u64, u64) {
    (2 * it + 1_000_000_000, 2 * it + 1)
}

/// Flags the second account of each link, if it `is_flagged`.
fn flag(run: &mut TestCluster, links: &[(u64, u64, i8)], is_flagged: bool) {
    let mut flags = Vec::from_iter(links.iter().filter(|_| is_flagged).map(|it| (it.1, true)));
    flags.dedup();
    run.feed(FLAGS, &flags);
}

fn holding(links: &[(u64, u64, i8)], is_flagged: bool, most: u64) -> TestCluster {
    after(|run| {
        run.feed(LINKS, links);
        run.feed(HUB_LIMITS, &limit(most)[..usize::from(most > 0)]);
        flag(run, links, is_flagged);
    })
}

fn limit(links: u64) -> [(String, u64); 1] {
    [("*".to_owned(), links)]
}

fn as_text(links: &[(u64, u64, i8)]) -> Vec<(String, String, i8)> {
    links.iter().map(|it| (it.0.to_string(), it.1.to_string(), it.2)).collect()
}

#[test]
fn links_that_come_or_go_fit_their_forecast() {
    let other = |it| (leaf(it).0, leaf(it).0 + 1);
    for (case, measured, rows, is_flagged) in [
        ("add others", [74, 304], links(other, 1), false),
        ("add leaves", [40, 337], links(leaf, 1), false),
        ("add leaves, flagged", [98, 1198], links(leaf, 1), true),
        ("remove pairs", [102, 417], links(pair, -1), false),
        ("remove pairs, flagged", [260, 1620], links(pair, -1), true),
    ] {
        check(case, measured, reserved_once_fed(holding(&links(pair, 1), is_flagged, 0), &rows));
    }
    let pairs = as_text(&links(pair, 1));
    let run = with_ids(Ids::Text { kinds: Vec::new() }, |run| run.feed(LINKS, &pairs));
    check("text add leaves", [172, 878], reserved_once_fed(run, &as_text(&links(leaf, 1))));
    let run = with_ids(Ids::Text { kinds: Vec::new() }, |run| run.feed(LINKS, &pairs));
    check("text remove pairs", [101, 722], reserved_once_fed(run, &as_text(&links(pair, -1))));
    let merchants = as_text(&links(|it| (2 * it, it % 100 * 2 + 1), 1));
    let run = with_ids(Ids::Text { kinds: Vec::new() }, |run| run.feed(LINKS, &merchants[..100]));
    check("text add merchants", [145, 285], reserved_once_fed(run, &merchants));
}

#[test]
fn links_that_a_limit_cuts_or_releases_fit_their_forecast() {
    let devices = links(|it| (2 * it, 2 * (it - it % 3) + 1), 1);
    let star = links(|it| (2 * it, 1), 1);
    let chain = [links(pair, 1), links(|it| (2 * it + 2, 2 * it + 1), 1)].concat();
    for (case, peak, links, is_flagged, [old, new]) in [
        ("cut devices", 443, &devices, false, [0, 2]),
        ("cut devices, flagged", 1290, &devices, true, [0, 2]),
        ("cut star", 345, &star, false, [0, 2]),
        ("cut star, flagged", 607, &star, true, [0, 2]),
        ("cut chain", 1171, &chain, false, [0, 1]),
        ("release devices", 378, &devices, false, [2, 0]),
        ("release devices, flagged", 552, &devices, true, [2, 0]),
        ("release chain", 866, &chain, false, [1, 0]),
    ] {
        check(case, [0, peak], reserved(&holding(links, is_flagged, old), HUB_LIMITS, &limit(new)));
    }
}

#[test]
fn sightings_that_lapse_fit_their_forecast() {
    fn sighted<A: Clone>(links: &[(A, A, i8)]) -> Vec<(A, A, Timestamp)> {
        links.iter().cloned().map(|it| (it.0, it.1, Timestamp(DAY))).collect()
    }
    let at_rest = |run: TestCluster| run.reserve(&awaited(&RowCounts::new())).own;
    let (pairs, star) = (links(pair, 1), links(|it| (2 * it, 1), 1));
    for (case, peak, links, is_flagged) in [
        ("lapse pairs", 300, &pairs, false),
        ("lapse pairs, flagged", 1648, &pairs, true),
        ("lapse star", 157, &star, false),
    ] {
        let run = after(|run| {
            run.feed(SIGHTINGS, &sighted(links));
            flag(run, links, is_flagged);
        });
        check(case, [0, peak], at_rest(run));
    }
    let rows = sighted(&as_text(&pairs));
    let run = with_ids(Ids::Text { kinds: Vec::new() }, |run| run.feed(SIGHTINGS, &rows));
    check("text lapse pairs", [0, 972], at_rest(run));
    let run = with_ids(Ids::Text { kinds: Vec::new() }, |run| {
        run.feed(SIGHTINGS, &sighted(&as_text(&star)))
    });
    check("text lapse star", [0, 400], at_rest(run));
    // What the sightings keep, and then their lapse.
    let run = with_ids(Ids::Text { kinds: Vec::new() }, |_| {});
    check("text sight pairs", [219, 435 + 734], reserved(&run, SIGHTINGS, &rows));
    check("sight pairs", [57, 314 + 304], reserved(&after(|_| {}), SIGHTINGS, &sighted(&pairs)));
}

#[test]
fn keyed_rows_and_floors_fit_their_forecast() {
    fn keyed<A: Record>(links: &[(A, A, i8)]) -> Vec<KeyedLink<A>> {
        let op = |(key, (from, to, delta)): (u64, (A, A, i8))| match (key.to_string().into(), delta)
        {
            (key, 1) => Op::Link { key, pair: (from, to), until: None },
            (key, _) => Op::Delete { key, until: None },
        };
        let row = |op| KeyedLink { source: "t".into(), version: 1, op };
        (0..).zip(links.iter().cloned()).map(op).map(row).collect()
    }
    fn floor<A: Record>(ids: Ids, links: &[(A, A, i8)]) -> u64 {
        let run = with_ids(ids, |run| run.feed(KEYED_LINKS, &keyed(links)));
        reserved(
            &run,
            KEYED_LINKS,
            &[KeyedLink::<A> { source: "t".into(), version: 2, op: Op::Floor }],
        )
    }
    let pairs = links(pair, 1);
    check("key pairs", [123, 611], reserved(&after(|_| {}), KEYED_LINKS, &keyed(&pairs)));
    let run = after(|run| run.feed(KEYED_LINKS, &keyed(&pairs)));
    check("delete pairs", [139, 807], reserved(&run, KEYED_LINKS, &keyed(&links(pair, -1))));
    check("floor pairs", [0, 391], floor(Ids::Numbers, &pairs));
    check("floor star", [0, 217], floor(Ids::Numbers, &links(|it| (2 * it, 1), 1)));
    check("text floor pairs", [0, 883], floor(Ids::Text { kinds: Vec::new() }, &as_text(&pairs)));
}
