//! The jobs on differential-dataflow, with its own graph algorithms where it has them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use differential_dataflow::algorithms::graphs::{bfs, propagate::propagate_at, scc};
use differential_dataflow::input::Input;
use differential_dataflow::operators::{CountTotal, Iterate};
use differential_dataflow::{AsCollection, VecCollection};
use tidewater_dataflow::digest_of_change;
use timely::dataflow::ProbeHandle;
use timely::dataflow::operators::vec::Filter;

use crate::{Edge, Outcome, PAGERANK_ITERATIONS, Workload};

type Rows<'scope> = VecCollection<'scope, u32, Edge>;

fn job<'scope>(name: &str, edges: Rows<'scope>) -> Rows<'scope> {
    let each = edges.clone();
    match name {
        "distances" => {
            let roots = each.map(|it| it.0).filter(|it| *it < 10);
            bfs::bfs(edges, roots).map(|(node, hops)| (node, hops.into()))
        }
        "components" => {
            let labels = each.map(|(from, to)| (from.min(to), from.min(to)));
            propagate_at(edges.flat_map(|(from, to)| [(from, to), (to, from)]), labels, |it| *it)
        }
        "cycles" => {
            let edges = scc::strongly_connected_at(edges.filter(|it| it.0 != it.1), |it| *it);
            propagate_at(edges.clone(), edges.map(|it| (it.1, it.1)), |it| *it)
        }
        "join" => {
            let index = edges.arrange_by_key();
            let step =
                |ends: Rows<'scope>| ends.join_core(index.clone(), |_, &start, &to| [(to, start)]);
            let ends = step(step(each.map(|(from, to)| (to, from))));
            let sums = ends.explode(|(end, start)| [(start, end as isize % 100 + 1)]).count_total();
            sums.map(|it| (it.0, it.1 as u64))
        }
        _ => pagerank(edges),
    }
}

fn pagerank(edges: Rows) -> Rows {
    let degrees = edges.clone().map(|it| it.0).count_total();
    let reset = degrees.clone().map(|it| (it.0, 1000isize));
    let (degrees, edges) = (degrees.arrange_by_key(), edges.arrange_by_key());
    let ranks = reset.clone().iterate(|inner, ranks| {
        let shares = ranks
            .join_core(degrees.enter(inner), |&node, rank, degree| [(node, rank * 5 / 6 / degree)]);
        let given = shares.join_core(edges.enter(inner), |_, &share, &to| [(to, share)]);
        let early = given.inner.filter(|it| it.1.inner < PAGERANK_ITERATIONS.into());
        early.as_collection().concat(reset.enter(inner)).explode(|it| [it]).count()
    });
    ranks.map(|(node, rank)| (node, rank as u64))
}

pub fn run(name: String, threads: usize, workload: Workload) -> Outcome {
    let workers = timely::execute(timely::Config::process(threads), move |worker| {
        let (probe, digest) = (ProbeHandle::new(), Rc::new(Cell::new(0u64)));
        let mut input = worker.dataflow(|scope| {
            let ((input, edges), digest) = (scope.new_collection(), digest.clone());
            let note = move |(row, _, delta): &(Edge, u32, isize)| {
                digest.update(|it| it.wrapping_add(digest_of_change(row, *delta as i64)));
            };
            job(&name, edges).inspect(note).probe_with(&probe);
            input
        });
        let time = |(next, changes): (u32, &Vec<(Edge, i64)>)| {
            let start = Instant::now();
            let share = changes.iter().skip(worker.index()).step_by(threads);
            share.for_each(|&(edge, delta)| input.update(edge, delta as isize));
            input.advance_to(next);
            input.flush();
            worker.step_or_park_while(None, || probe.less_than(&next));
            (start.elapsed(), digest.take())
        };
        Outcome::from_iter((1..).zip(&workload).map(time))
    });
    let add = |all: Outcome, more: Outcome| {
        all.iter().zip(more).map(|(first, it)| (first.0, first.1.wrapping_add(it.1))).collect()
    };
    workers.unwrap().join().into_iter().map(Result::unwrap).reduce(add).unwrap()
}
