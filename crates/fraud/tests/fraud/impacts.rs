//! Each row tells any node whether it adds, lapses, reworks or only frees.

use tidewater::{Impact, Row, Timestamp};
use tidewater_fraud::{
    KeyedLink, Mark, NumberChange, Op, PairChange, PairOp, Sighting, TextChange, Unlink,
};
use tidewater_rings::Change;

#[test]
fn only_rows_that_take_links_away_free_memory_and_only_floors_rework_it() {
    let (from, to, until) = (1u64, 2u64, Timestamp(9));
    let number = |delta| NumberChange(Change { from, to, delta }).impact();
    let text = |delta| TextChange { from: "a".into(), to: "b".into(), delta }.impact();
    let mixed = |op| PairChange { from, to, op }.impact();
    let keyed = |op| KeyedLink { source: "t".into(), version: 1, op }.impact();
    let link = |until| keyed(Op::Link { key: "k".into(), pair: (from, to), until });

    let mark = Mark { account: from, value: true }.impact();
    assert_eq!([number(1), text(1), mixed(PairOp::Delta(1)), link(None), mark], [Impact::ADDS; 5]);
    let sighting = Sighting { from, to, until }.impact();
    assert_eq!([sighting, mixed(PairOp::Sight(until)), link(Some(until))], [Impact::LAPSES; 3]);
    let removals = [number(-1), text(-1), mixed(PairOp::Delta(-1)), mixed(PairOp::Unlink)];
    assert_eq!(removals, [Impact::FREES; 4]);
    let delete = keyed(Op::Delete { key: "k".into(), until: None });
    assert_eq!([Unlink { from, to }.impact(), delete, keyed(Op::Horizon)], [Impact::FREES; 3]);
    assert_eq!(keyed(Op::Floor), Impact { reworks: true, ..Impact::FREES });
}
