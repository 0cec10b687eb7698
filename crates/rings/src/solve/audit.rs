//! Checks, as solving starts, that plans and probes are true to the segments as those now are.
//!
//! A stale probe gives a wrong answer only if it joins two rings, and a miscounted one only costs a search. So
//! the oracle seldom sees either.

use std::cell::RefCell;

use super::dispatch::{Dispatch, Ticket};
use super::message::Probe;
use super::plan::{Kind, Plan, all_far_ends, totals_of};
use crate::ids::SegmentId;
use crate::map::Map;
use crate::phase::Context;

thread_local! {
    /// By ticket, the plans that have it less the probes that wait with it. A test cluster has one thread.
    static BALANCES: RefCell<Map<Ticket, i32>> = RefCell::default();
}

pub fn check_plan(plan: &Plan, cx: &mut Context) {
    let SegmentId { block, label } = plan.name.id;
    let block = &mut cx.blocks[block];
    let [planned, actual] = [plan.totals, totals_of(block, label).0];
    assert_eq!((planned.members, planned.boundary), (actual.members, actual.boundary));
    let ends = all_far_ends(block, label);
    let is_out = |far| ends.binary_search(&far).is_ok();
    assert!(plan.links().all(|(far, _)| is_out(far)), "a probe follows no link out");
    assert_eq!(
        matches!(plan.kind, Kind::Leaf | Kind::ProbesAll),
        plan.direct_probes() == block.segment(label).links_out as usize,
        "a plan has miscounted its probes"
    );
}

pub fn note_planned_ahead(plan: &Plan) {
    plan.links().filter_map(|(_, ticket)| ticket).for_each(|ticket| add(ticket, 1));
}

pub fn note_waiting(dispatch: &Dispatch) {
    // A hub's proxy has no plan.
    if !matches!(dispatch.probe, Some(Probe::Indirect(_))) {
        add(dispatch.ticket, -1);
    }
}

/// Whether the probes that waited have been those of the plans, since this was last asked. A failure
/// can make it false, by striking when only some workers have begun to solve.
pub fn probes_matched_plans() -> bool {
    BALANCES.take().values().all(|&it| it == 0)
}

fn add(ticket: Ticket, change: i32) {
    BALANCES.with_borrow_mut(|it| *it.entry(ticket).or_default() += change);
}
