//! The jobs on differential-dataflow, with its own graph algorithms where it has them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use differential_dataflow::algorithms::graphs::{bfs, propagate::propagate_at, scc};
use differential_dataflow::input::Input;
use differential_dataflow::operators::{CountTotal, Iterate};
use differential_dataflow::{AsCollection, VecCollection};
use tidewater_dataflow::digest_of_change;
use timely::dataflow::ProbeHandle;
use timely::dataflow::operators::vec::{Filter, ToStream};
use timely::dataflow::operators::{Exchange, Inspect, Probe};

use crate::workload::{Edge, Workload};
use crate::{Outcome, PAGERANK_ITERATIONS};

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

/// After the load comes a rest. Then each epoch follows the last at once, for at most so long.
#[derive(Clone, Copy)]
pub struct Pace {
    pub rest: Duration,
    pub longest: Duration,
}

/// Every worker feeds a share of the load, and the first feeds the rest. Only its process has an outcome.
pub fn run(name: String, config: timely::Config, workload: Workload, pace: Pace) -> Outcome {
    let workers = timely::execute(config, move |worker| {
        let digests = Rc::new(RefCell::new(vec![0u64; workload.epochs as usize + 1]));
        let probe = ProbeHandle::new();
        let mut input = worker.dataflow(|scope| {
            let ((input, edges), digests) = (scope.new_collection(), digests.clone());
            let note = move |(row, epoch, delta): &(Edge, u32, isize)| {
                let digest = &mut digests.borrow_mut()[*epoch as usize];
                *digest = digest.wrapping_add(digest_of_change(row, *delta as i64));
            };
            job(&name, edges).inspect(note).probe_with(&probe);
            input
        });
        let (mut times, mut began) = (Vec::new(), None);
        let mut changes = workload.load(worker.index() as u64, worker.peers() as u64);
        for next in 1.. {
            let start = Instant::now();
            changes.into_iter().for_each(|(edge, delta)| input.update(edge, delta as isize));
            if worker.index() > 0 {
                break;
            }
            input.advance_to(next);
            input.flush();
            worker.step_or_park_while(None, || probe.less_than(&next));
            times.push(start.elapsed());
            let began = *began.get_or_insert(Instant::now() + pace.rest);
            worker.step_or_park_while(Some(pace.rest / 100), || Instant::now() < began);
            if u64::from(next) > workload.epochs || began.elapsed() >= pace.longest {
                break;
            }
            changes = workload.epoch(next.into());
        }
        drop(input);
        worker.step_or_park_while(None, || !probe.done());

        // The digests are added up only now, so that no epoch pays for it.
        let (own, all) = (digests.replace_with(|it| vec![0; it.len()]), digests.clone());
        let add = move |more: &Vec<u64>| {
            all.borrow_mut()
                .iter_mut()
                .zip(more)
                .for_each(|(it, more)| *it = it.wrapping_add(*more))
        };
        worker.dataflow(|scope| {
            _ = [own].to_stream(scope).exchange(|_| 0).inspect(add).probe_with(&probe)
        });
        worker.step_or_park_while(None, || !probe.done());
        Outcome::from_iter(times.into_iter().zip(digests.take()))
    });
    workers.unwrap().join().into_iter().flat_map(Result::unwrap).collect()
}
