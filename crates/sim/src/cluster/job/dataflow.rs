//! The job as the engine runs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use tidewater_dataflow::{
    Dataflow, Epoch, Limit, Notificator, Packing, Placement, Scope, Stream, Watch,
};

use super::records::{Filler, Slot, Token, Totals};
use super::release::Release;
use crate::cluster::random::mix;

pub const INPUT: &str = "tokens";

/// The look-up that gives a [`Slot`]'s total as of an epoch.
pub const TOTAL: &str = "total";

/// Every time of a close that any worker has been given, whether or not that close became final.
pub type TimesSeen = Arc<Mutex<BTreeMap<Epoch, BTreeSet<Option<i64>>>>>;

/// What differs in the job from one run, or one process, to the next.
#[derive(Clone)]
pub struct Variant {
    pub cells: u32,
    pub has_early_input: bool,
    pub saves_loop_state: bool,
    /// Whether it has state that changes as each epoch starts.
    pub counts_starts: bool,
    /// Present if each worker adds the time of each close to the digest.
    pub times_seen: Option<TimesSeen>,
    /// How much a cell's state grows when a padded token first visits it.
    pub filler_bytes: u64,
    /// Counts the padding of the tokens that workers take in, which is what costs them time.
    pub handled_bytes: Arc<AtomicU64>,
}

pub fn dataflow(variant: Variant, release: Option<Release>) -> Dataflow {
    let Variant { cells, has_early_input, counts_starts, .. } = variant;
    let factor = release.as_ref().map_or(1, Release::factor);
    Arc::new(move |scope: &Scope| {
        let tokens = if has_early_input {
            let (early, late) = scope.input_in_two_parts::<Token>(INPUT);
            early.concat(&late)
        } else {
            scope.input(INPUT)
        };
        if counts_starts {
            count_starts(scope);
        }
        variant.times_seen.iter().for_each(|seen| add_times(scope, seen.clone()));
        let extra_rows = release.as_ref().map(|release| release.attach_to(&tokens));
        let hopped = tokens.iterate("hop", Limit::Unlimited, |tokens| {
            let travelling = tokens.filter(|token| token.hops_left > 0);
            visit(&travelling.exchange(move |token| token.cell(cells)), variant.clone(), factor)
        });
        let finished = hopped.filter(|token| token.hops_left == 0);
        let rows = finished.map(|token| ((token.id, token.value), 1));
        extra_rows
            .iter()
            .fold(rows, |rows, extra| rows.concat(&extra.map(|row| (row, 1))))
            .output();
    })
}

fn add_times(scope: &Scope, seen: TimesSeen) {
    let closed_at = scope.closed_at();
    scope.epochs().unary::<()>("add times", Watch::Nothing, move |input, _, step| {
        for (capability, _) in input {
            let time = closed_at(capability.epoch());
            seen.lock()
                .expect("no holder panics")
                .entry(capability.epoch())
                .or_default()
                .insert(time);
            step.add_to_digest(&capability, time.unwrap_or(0) as u64);
        }
    });
}

/// Leaves the digest alone, unless a checkpoint has missed an epoch's start, or holds that of a later one.
fn count_starts(scope: &Scope) {
    let (counts, worker) = (scope.keyed::<u32, u64>("starts"), scope.worker().0);
    let starts = scope.epoch_starts().map(move |()| worker).exchange(|worker| *worker);
    let mut waiting = Notificator::<Vec<u32>>::default();
    starts.unary::<()>("count starts", Watch::Exact, move |input, _, step| {
        input.by_ref().for_each(|(capability, workers)| waiting.at(capability).extend(workers));
        while let Some((capability, workers)) = waiting.next_passed(&[&input.frontier()]) {
            for worker in workers {
                let mut counts = counts.lock();
                let count = counts.get_or_insert_with(worker, || 0);
                step.add_to_digest(&capability, (*count != capability.epoch().0).into());
                *count += 1;
            }
        }
    });
}

fn visit(tokens: &Stream<Token>, variant: Variant, factor: u64) -> Stream<Token> {
    let Variant { cells, saves_loop_state, filler_bytes, handled_bytes, .. } = variant;
    let (scope, by_cell) = (tokens.scope(), || Placement::By(|it, (cell, _)| it.worker_for(cell)));
    let saved = scope.keyed_with::<Slot, Totals>("totals", by_cell(), Packing::plain());
    let saved = saved.with_operations(Totals::OPERATIONS);
    // The slots that have had an odd number of visits. The digest shows a removal that is lost.
    let odd = scope.keyed_with::<Slot, ()>("odd", by_cell(), Packing::plain());
    let fillers = (filler_bytes > 0).then(|| {
        let by_cell = Placement::By(|router, cell| router.worker_for(cell));
        scope.keyed_with::<u32, Filler>("fillers", by_cell, Packing::plain())
    });
    let mut unsaved = BTreeMap::<Slot, Totals>::new();
    let answers = saved.clone();
    tokens.scope().answer(TOTAL, move |epoch, slot: Slot| {
        answers.lock().get(&slot).map_or(0, |totals| totals.as_of(epoch).wrapping_mul(factor))
    });

    let mut waiting = Notificator::<BTreeMap<u32, Vec<Token>>>::default();
    tokens.unary("visit", Watch::Exact, move |input, output, step| {
        for (capability, tokens) in input.by_ref() {
            for token in tokens.iter().filter(|token| token.padding > 0) {
                handled_bytes.fetch_add(token.padding.into(), Ordering::Relaxed);
            }
            let by_cell = waiting.at(capability);
            tokens.into_iter().for_each(|it| by_cell.entry(it.cell(cells)).or_default().push(it));
        }
        while let Some((capability, by_cell)) = waiting.next_passed(&[&input.frontier()]) {
            let (epoch, iteration) = (capability.epoch(), capability.time().iteration());
            for (cell, tokens) in by_cell {
                if let Some(fillers) =
                    fillers.as_ref().filter(|_| tokens.iter().any(|it| it.padding > 0))
                {
                    let filler =
                        Filler { seed: mix(cell.into()), words: (filler_bytes / 8) as u32 };
                    fillers.lock().get_or_insert_with(cell, || filler);
                }
                let (slot, mut saved, mut odd) = ((cell, iteration), saved.lock(), odd.lock());
                let totals = saved.get_or_insert_with(slot, Totals::default);
                let was_odd = odd.remove(&slot).or_else(|| odd.insert(slot, ())).is_some();
                if was_odd == totals.visits().is_multiple_of(2) {
                    step.add_to_digest(&capability, 1);
                }
                let mut total = totals.add(epoch, &tokens);
                if !saves_loop_state {
                    total = unsaved.entry(slot).or_default().add(epoch, &tokens);
                }
                output.send(&capability, tokens.iter().map(|token| token.after(total)).collect());
            }
        }
    })
}
