//! Takes the rows of all inputs to the rings and their stages.
//!
//! ```text
//!  inputs ─▶ gather ─ facts ─▶ (naming) ─▶ sort ─▶ changes, the links stage's rows, flags
//!               └──── rows without accounts ───▲
//! ```
//!
//! Every operator costs every worker something in every step, whether its input is used or not. So there are two.

use tidewater::{Capability, Epoch, Input, Output, Record, Scope, Stream, Watch, WorkerId};
use tidewater_rings::{Change, Routed};

use crate::inputs::{
    FLAGS, Fact, HUB_LIMITS, HubLimit, IGNORED, Mark, SIGHTINGS, Says, Sighting, UNLINKS, Unlink,
};
use crate::keyed::{self, KEYED_LINKS};
use crate::links::{Row, Sums};
use crate::pair_changes::{PAIR_CHANGES, PairChange};
use crate::reserve::MOST_MARKS_HEARD;

/// Rows and flags are on the workers that are to have them.
pub struct Sorted {
    pub changes: Stream<Change>,
    pub rows: Stream<Row>,
    pub flags: Stream<Fact<u64>>,
}

/// The rows that name accounts, and those that do not. It reads every input but `links`.
pub fn gather<A: Record>(
    scope: &Scope,
    links: Option<Stream<Fact<A>>>,
) -> (Stream<Fact<A>>, Stream<Row>) {
    // A step runs operators in the order of their making, so these come first.
    let (sightings, unlinks) = (scope.input(SIGHTINGS), scope.input(UNLINKS));
    let (keyed, mixed) = (scope.input(KEYED_LINKS), scope.input(PAIR_CHANGES));
    let (marks, limits) = ([FLAGS, IGNORED].map(|it| scope.input(it)), scope.input(HUB_LIMITS));

    let (mut operator, workers) = (scope.operator("gather rows"), scope.workers());
    let mut links = links.map(|it| operator.input(&it, Watch::Nothing));
    let mut sightings = operator.input::<Sighting<A>>(&sightings, Watch::Nothing);
    let mut unlinks = operator.input::<Unlink<A>>(&unlinks, Watch::Nothing);
    let mut keyed = operator.input(&keyed, Watch::Nothing);
    let mut mixed = operator.input(&mixed, Watch::Nothing);
    let mut marks = marks.map(|it| operator.input::<Mark<A>>(&it, Watch::Nothing));
    let mut limits = operator.input::<HubLimit>(&limits, Watch::Nothing);
    let ((mut facts, with_accounts), (mut rows, without)) = (operator.output(), operator.output());
    operator.build(move |_| {
        links.iter_mut().for_each(|links| pass(links, &mut facts, |it| it));
        pass(&mut sightings, &mut facts, |it| Fact::of_pair(it.from, it.to, Says::Until(it.until)));
        pass(&mut unlinks, &mut facts, |it| Fact::of_pair(it.from, it.to, Says::Unlink));
        pass(&mut mixed, &mut facts, PairChange::into_fact);
        for (marks, says) in marks.iter_mut().zip([Says::Flag, Says::Ignore]) {
            let fact = |Mark { account, value }| Fact { account, other: None, says: says(value) };
            pass(marks, &mut facts, fact);
        }
        for (capability, batch) in keyed.by_ref() {
            let (links, others) = keyed::split(batch, workers);
            let says = others.into_iter().map(|it| Says::Keyed(it.into()));
            let others = says.map(|says| Row::Fact(Fact { account: 0, other: None, says }));
            facts.send(&capability, links);
            rows.send(&capability, others.collect());
        }
        for (capability, batch) in limits.by_ref() {
            let (count, winners) = (batch.len() as u32, HubLimit::winners(batch));
            let copy = |to| Row::Limits(WorkerId(to), count, winners[..].into());
            rows.send(&capability, (0..workers).map(copy).collect());
        }
    });
    (with_accounts, without)
}

fn pass<T, U: Clone>(input: &mut Input<T>, output: &mut Output<U>, map: impl Fn(T) -> U) {
    for (capability, batch) in input {
        output.send(&capability, batch.into_iter().map(&map).collect());
    }
}

/// Sends each row on its way.
pub fn sort(
    links: Option<Stream<Change>>,
    facts: &[Stream<Fact<u64>>],
    others: &Stream<Row>,
    sums: Sums,
) -> Sorted {
    let (scope, router) = (others.scope(), others.scope().router());
    let mut operator = scope.operator("sort rows");
    let mut links = links.map(|it| operator.input(&it, Watch::Nothing));
    let mut facts = Vec::from_iter(facts.iter().map(|it| operator.input(it, Watch::Nothing)));
    let mut others = operator.input(others, Watch::Nothing);
    let ((mut to_rings, changes), (mut to_links, rows), (mut to_watch, flags)) =
        (operator.output(), operator.output(), operator.output());
    let mut marks_copied = (Epoch(0), 0);
    // The first epoch in which this worker has met a row of `links`.
    let mut first_sum = None::<Epoch>;
    let mut send_changes = move |at: &Capability, changes: Vec<_>, to_links: &mut Output<Row>| {
        if !changes.is_empty() && first_sum.is_none_or(|first| at.epoch() < first) {
            first_sum = Some(at.epoch());
            let told = if sums.are_known() { 0 } else { router.workers() };
            to_links.send(at, (0..told).map(WorkerId).map(Row::Sum).collect());
        }
        to_rings.send(at, changes);
    };
    operator.build(move |_| {
        links
            .iter_mut()
            .flatten()
            .for_each(|(capability, it)| send_changes(&capability, it, &mut to_links));
        others.by_ref().for_each(|(capability, it)| to_links.send(&capability, it));
        for (capability, batch) in facts.iter_mut().flatten() {
            marks_copied = marks_copied.max((capability.epoch(), 0));
            let (mut changes, mut rows, mut flags, mut marks): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
                Default::default();
            for fact @ Fact { account, other, .. } in batch {
                match fact.says {
                    Says::Delta(delta) => {
                        changes.extend(other.map(|to| Change { from: account, to, delta }));
                    }
                    ref says if matches!(says.meant(), Says::Flag(_)) => flags.push(fact),
                    Says::Ignore(value) if marks_copied.1 < MOST_MARKS_HEARD => {
                        marks_copied.1 += 1;
                        marks.push((account, value));
                        rows.push(Row::Fact(fact));
                    }
                    _ => rows.push(Row::Fact(fact)),
                }
            }
            if !marks.is_empty() {
                rows.extend(
                    (0..router.workers()).map(|to| Row::Marked(WorkerId(to), marks[..].into())),
                );
            }
            send_changes(&capability, changes, &mut to_links);
            to_links.send(&capability, rows);
            to_watch.send(&capability, flags);
        }
    });
    let rows = rows.send_to(move |it: &Row| it.worker(&router));
    Sorted { changes, rows, flags: flags.exchange(|it: &Fact<u64>| it.account) }
}
