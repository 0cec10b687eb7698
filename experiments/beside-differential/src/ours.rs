//! The jobs on Tidewater's collections.

use std::time::Instant;

use tidewater_dataflow::{Epoch, Limit, Scope, Watch, digest_of_change};
use tidewater_incremental::{Collection, graph};
use tidewater_pool::Standalone;

use crate::workload::{Edge, Workload};
use crate::{Outcome, PAGERANK_ITERATIONS};

fn job(name: &str, edges: &Collection<Edge>) -> Collection<(u64, u64)> {
    match name {
        "distances" => {
            let roots = edges.map(|it| it.0).filter(|it| *it < 10);
            graph::distances(edges, &roots).map(|(node, hops)| (node, hops.into()))
        }
        "components" => graph::components(edges),
        "cycles" => graph::strongly_connected(edges),
        "join" => {
            let step = |ends: Collection<Edge>| ends.join_map(edges, |_, &start, &to| (to, start));
            let ends = step(step(edges.map(|(from, to)| (to, from))));
            ends.map(|(end, start)| (start, end as i64 % 100 + 1))
                .sum()
                .map(|it| (it.0, it.1 as u64))
        }
        _ => pagerank(edges),
    }
}

fn pagerank(edges: &Collection<Edge>) -> Collection<(u64, u64)> {
    let degrees = edges.map(|it| it.0).count();
    let reset = degrees.map(|it| (it.0, 1000));
    let ranks = reset.iterate("pagerank", Limit::Unlimited, |ranks| {
        let shares = ranks.join_map(&degrees, |&node, rank, degree| (node, rank * 5 / 6 / degree));
        let given = shares.consolidate().join_map(edges, |_, &share, &to| (to, share));
        let early = given.changes().unary("stop", Watch::Nothing, |input, output, _| {
            let early = input.filter(|it| it.0.time().iteration() < PAGERANK_ITERATIONS);
            early.for_each(|(capability, changes)| output.send(&capability, changes));
        });
        Collection::new(&early).concat(&reset).sum()
    });
    ranks.map(|(node, rank)| (node, rank as u64))
}

/// The job, with no output but the digest.
pub fn dataflow(name: &str, edges: &Collection<Edge>) {
    job(name, edges).changes().unary::<()>("digest", Watch::Nothing, |input, _, step| {
        for (capability, changes) in input {
            let terms = changes.iter().map(|(row, delta)| digest_of_change(row, *delta));
            step.add_to_digest(&capability, terms.fold(0, u64::wrapping_add));
        }
    });
}

/// Runs it in one process, with nothing durable.
pub fn run(name: String, threads: usize, workload: Workload) -> Outcome {
    let build = move |scope: &Scope| dataflow(&name, &Collection::new(&scope.input("edges")));
    let run = Standalone::start(build, threads as u32, threads).unwrap();
    let time = |epoch: Epoch| {
        let changes = if epoch.0 == 0 { workload.load(0, 1) } else { workload.epoch(epoch.0) };
        let start = Instant::now();
        changes.chunks(50_000).for_each(|batch| run.feed("edges", epoch, batch));
        drop(changes);
        run.engine().close(epoch, false);
        let digest = run.wait_for(epoch).digest_change;
        (start.elapsed(), digest)
    };
    (0..=workload.epochs).map(Epoch).map(time).collect()
}
