//! The rings on differential-dataflow, with its own `propagate_at`, which lets small labels in first.
//! It runs `--threads N` workers in one process. They spin while an epoch lasts, and that counts as CPU.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Barrier, RwLock};
use std::{cell::Cell, rc::Rc};

use differential_dataflow::algorithms::graphs::propagate::propagate_at;
use differential_dataflow::{input::Input, operators::ThresholdTotal};
use peers::{Row, Workload, option, report, term, timed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let threads = option("--threads", 1);
    let (barrier, digest) = (Barrier::new(threads), AtomicU64::new(0));
    let epoch_rows = RwLock::new(None::<Vec<Row>>);
    let workers = timely::execute(timely::Config::process(threads), move |worker| {
        let (index, probe) = (worker.index(), timely::dataflow::ProbeHandle::new());
        let change = Rc::new(Cell::new(0u64));
        let mut input = worker.dataflow::<u32, _, _>(|scope| {
            let (input, deltas) = scope.new_collection::<(u64, u64), i32>();
            let links = deltas.threshold_total(|_, sum| i32::from(*sum > 0));
            // Only a link's smaller end can name a ring.
            let names = links.clone().map(|(smaller, _)| (smaller, smaller));
            let change = change.clone();
            propagate_at(links.flat_map(|(a, b)| [(a, b), (b, a)]), names, |name| *name)
                .inspect(move |&((account, ring), _, count)| {
                    let part = term(account, ring).wrapping_mul(count as u64);
                    change.set(change.get().wrapping_add(part));
                })
                .probe_with(&probe);
            input
        });
        let mut workload = (index == 0).then(Workload::from_stdin);
        for epoch in 0u32.. {
            if let Some(workload) = &mut workload {
                *epoch_rows.write().expect("no panic") = workload.next_epoch().map(Vec::from_iter);
            }
            barrier.wait();
            if epoch_rows.read().expect("no panic").is_none() {
                break;
            }
            let result = timed(|| {
                for rows in epoch_rows.read().expect("no panic").iter() {
                    let share = rows.len() * index / threads..rows.len() * (index + 1) / threads;
                    rows[share].iter().for_each(|row| input.update((row.from, row.to), row.delta));
                }
                input.advance_to(epoch + 1);
                input.flush();
                worker.step_while(|| probe.less_equal(&epoch));
                digest.fetch_add(change.take(), Relaxed);
                barrier.wait();
                digest.load(Relaxed)
            });
            if index == 0 {
                report(epoch as usize, result);
            }
        }
    });
    workers.expect("threads");
}
