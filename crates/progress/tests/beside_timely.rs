//! The tracker agrees with the `timely` crate, on random graphs and random updates.
//!
//! Ours is updated a batch at a time, with counts that go up, down and below zero. After each
//! batch, a timely dataflow of the same shape, with real nested scopes, is given a capability for
//! each positive count. Every frontier must then be equal.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use tidewater_progress::{
    Antichain, Epoch, Graph, Holds, Location, Paths, Pointstamp, ScopeId, Summary, Time, Tracker,
};
use timely::container::CapacityContainerBuilder;
use timely::dataflow::Scope;
use timely::dataflow::operators::generic::operator::source;
use timely::dataflow::operators::{Concatenate, ConnectLoop, Enter, Feedback, Leave, Probe};
use timely::order::Product;
use timely::progress::Timestamp;

const GRAPHS: u64 = 400;
const BATCHES: usize = 12;

#[test]
fn every_frontier_equals_timelys() {
    let (mut three_deep, mut several_times) = (0, 0);
    for seed in 0..GRAPHS {
        let random = &mut Rng::with_seed(seed);
        let graph = random_graph(random);
        let mut tracker = Tracker::new(Arc::new(Paths::new(graph.clone()).unwrap()));
        let mut counts = BTreeMap::new();
        for _ in 0..BATCHES {
            let frontiers = |tracker: &Tracker| -> Vec<Antichain> {
                graph.watches().map(|(watch, ..)| tracker.frontier(watch).clone()).collect()
            };
            let before = frontiers(&tracker);
            for _ in 0..random.u8(1..6) {
                let (at, delta) = random_update(&graph, &counts, random);
                tracker.update(at.location, at.time.clone(), delta);
                *counts.entry(at).or_default() += delta;
            }
            let (moved, theirs) = (tracker.propagate(), timely_frontiers(&graph, &counts));
            for ((watch, location, depth), ours) in graph.watches().zip(frontiers(&tracker)) {
                let theirs = coarsened(&theirs[&location], depth);
                assert_eq!(ours.times(), theirs, "seed {seed}: {location:?} at depth {depth}");
                assert_eq!(moved.contains(&watch), ours != before[watch.index()], "seed {seed}");
                three_deep += usize::from(depth == 3 && !theirs.is_empty());
                several_times += usize::from(theirs.len() > 1);
            }
        }
    }
    println!("{three_deep} frontiers were three loops deep, and {several_times} had several times");
    assert!(three_deep > 1000 && several_times > 1000, "the graphs are too dull to tell much");
}

/// Any edge may be tried, even one that leaves a loop and comes back; stuck cycles are left out.
fn random_graph(random: &mut Rng) -> Graph {
    let mut graph = Graph::default();
    let mut scopes = vec![(Graph::TOP, 0)];
    for _ in 0..random.u8(..8) {
        let (parent, depth) = scopes[random.usize(scopes.len() / 2..scopes.len())];
        scopes.extend((depth < 3).then(|| (graph.add_loop(parent, "loop"), depth + 1)));
    }
    for (scope, depth) in scopes {
        for _ in 0..random.u8(1..5) {
            let location = graph.add_location(scope, "place", Holds::Records);
            graph.watch(location, depth);
            graph.watch(location, random.usize(..=depth));
        }
    }
    let places = graph.locations().len() as u32;
    for _ in 0..random.u32(..places * places / 2 + 2) {
        let (from, to) = (Location(random.u32(..places)), Location(random.u32(..places)));
        let mut tried = graph.clone();
        match (graph.scope(from), graph.scope(to)) {
            (a, b) if a == b => tried.connect(from, to, Summary(random.u32(..3))),
            (a, b) if graph.parent(b) == Some(a) => tried.enter(from, to),
            (a, b) if graph.parent(a) == Some(b) => tried.leave(from, to),
            _ => continue,
        }
        if Paths::new(tried.clone()).is_ok() {
            graph = tried;
        }
    }
    graph
}

type Counts = BTreeMap<Pointstamp, i64>;

fn random_update(graph: &Graph, counts: &Counts, random: &mut Rng) -> (Pointstamp, i64) {
    match random.choice(counts) {
        Some((at, count)) if random.bool() => (at.clone(), random.i64(-1..=1) - count),
        _ => {
            let location = random.choice(graph.locations()).unwrap();
            let epoch = Epoch(random.u64(..4));
            let time = Time::at(epoch, (0..graph.depth(location)).map(|_| random.u32(..5)));
            (Pointstamp { location, time }, random.i64(-1..=3))
        }
    }
}

/// The least of `times` once they are cut to `depth`, sorted. Timely has no such watches.
fn coarsened(times: &[Time], depth: usize) -> Vec<Time> {
    let mut times = times.to_vec();
    if times.iter().any(|time| time.depth() > depth) {
        times.iter_mut().for_each(|time| *time = time.truncated(depth));
        return times.iter().collect::<Antichain>().times().to_vec();
    }
    times.sort();
    times
}

fn timely_frontiers(graph: &Graph, counts: &Counts) -> BTreeMap<Location, Vec<Time>> {
    let (graph, counts) = (graph.clone(), counts.clone());
    timely::execute_directly(move |worker| {
        let mut mirror = Mirror { graph, counts, probes: BTreeMap::new() };
        worker.dataflow::<u64, _, _>(|scope| {
            mirror.build::<_, RoomFor<RoomFor<RoomFor<()>>>>(scope, Graph::TOP, Vec::new());
        });
        // News crosses about one scope a step. Steps with nothing to do cost next to nothing.
        (0..200).for_each(|_| _ = worker.step());
        let frontiers = mirror.probes.iter().map(|(at, probe)| (*at, probe())).collect();
        worker.installed_dataflows().into_iter().for_each(|id| worker.drop_dataflow(id));
        frontiers
    })
}

type Stream<'scope, T> = timely::dataflow::Stream<'scope, T, Vec<()>>;

/// Streams that cross a loop's boundary, each with the location that it leads to.
type Crossings<'scope, T> = Vec<(Location, Stream<'scope, T>)>;

/// Builds a graph in timely. A location is a stream, joining its edges and its own capabilities.
struct Mirror {
    graph: Graph,
    counts: Counts,
    probes: BTreeMap<Location, Box<dyn Fn() -> Vec<Time>>>,
}

impl Mirror {
    /// Builds the scope `id` and those within it, and returns the streams that leave it.
    fn build<'scope, T: Stamp, R: Room>(
        &mut self,
        scope: Scope<'scope, T>,
        id: ScopeId,
        mut inflows: Crossings<'scope, T>,
    ) -> Crossings<'scope, T> {
        let graph = self.graph.clone();
        // Each edge that ends here is begun as a feedback, since it may come from anywhere.
        let mut loose_ends = BTreeMap::<_, Vec<_>>::new();
        for (from, to, summary) in graph.edges() {
            if graph.scope(to) == id && graph.depth(from) >= graph.depth(to) {
                let (handle, stream) = scope.feedback(T::summary(summary));
                loose_ends.entry(graph.scope(from)).or_default().push((from, handle));
                inflows.push((to, stream));
            }
        }
        let here = graph.locations().filter(|at| graph.scope(*at) == id);
        let streams: BTreeMap<_, _> =
            here.map(|at| (at, self.place(scope, at, &inflows))).collect();
        let bound_for = |other: ScopeId| -> Crossings<'scope, T> {
            let edges = graph.edges().filter(|(_, to, _)| graph.scope(*to) == other);
            edges.filter_map(|(from, to, _)| Some((to, streams.get(&from)?.clone()))).collect()
        };

        for (from, handle) in loose_ends.remove(&id).unwrap_or_default() {
            streams[&from].clone().connect_loop(handle);
        }
        let mut loops: Vec<_> = graph.locations().map(|at| graph.scope(at)).collect();
        loops.dedup();
        for inner in loops.into_iter().filter(|inner| graph.parent(*inner) == Some(id)) {
            // Both lists are in the order of the graph's edges.
            let exits = R::build_loop(self, scope, inner, bound_for(inner));
            let handles = loose_ends.remove(&inner).unwrap_or_default();
            exits.into_iter().zip(handles).for_each(|(exit, end)| exit.1.connect_loop(end.1));
        }
        graph.parent(id).map(bound_for).unwrap_or_default()
    }

    fn place<'scope, T: Stamp>(
        &mut self,
        scope: Scope<'scope, T>,
        location: Location,
        inflows: &Crossings<'scope, T>,
    ) -> Stream<'scope, T> {
        let live = self.counts.iter().filter(|(at, count)| at.location == location && **count > 0);
        let holder = source::<_, CapacityContainerBuilder<_>, _, _>(scope, "hold", |first, _| {
            let held: Vec<_> = live.map(|(at, _)| first.delayed(&T::of(&at.time))).collect();
            move |_| _ = held.len()
        });
        let edges = inflows.iter().filter(|(to, _)| *to == location).map(|edge| edge.1.clone());
        let (probe, stream) = scope.concatenate(edges.chain([holder])).probe();
        let read = move || probe.with_frontier(|times| times.iter().map(T::time).collect());
        self.probes.insert(location, Box::new(read));
        stream
    }
}

/// Timely's times are nested types, so how deep its loops may go has to be a type as well.
trait Room {
    fn build_loop<'scope, T: Stamp>(
        _: &mut Mirror,
        _: Scope<'scope, T>,
        _: ScopeId,
        _: Crossings<'scope, T>,
    ) -> Crossings<'scope, T> {
        unreachable!("no graph is this deep")
    }
}

struct RoomFor<R>(R);

impl Room for () {}

impl<R: Room> Room for RoomFor<R> {
    fn build_loop<'scope, T: Stamp>(
        mirror: &mut Mirror,
        outer: Scope<'scope, T>,
        id: ScopeId,
        entrances: Crossings<'scope, T>,
    ) -> Crossings<'scope, T> {
        outer.iterative::<u32, _, _>(|inner| {
            let entered = entrances.into_iter().map(|(to, stream)| (to, stream.enter(inner)));
            let exits = mirror.build::<_, R>(inner, id, entered.collect());
            exits.into_iter().map(|(to, stream)| (to, stream.leave(outer))).collect()
        })
    }
}

/// One of timely's times, and its counterpart in ours.
trait Stamp: Timestamp {
    fn of(time: &Time) -> Self;
    fn time(&self) -> Time;
    fn summary(summary: Summary) -> Self::Summary;
}

impl Stamp for u64 {
    fn of(time: &Time) -> Self {
        time.epoch().0
    }

    fn time(&self) -> Time {
        Epoch(*self).into()
    }

    fn summary(_: Summary) -> u64 {
        0
    }
}

impl<T: Stamp> Stamp for Product<T, u32> {
    fn of(time: &Time) -> Self {
        Product::new(T::of(&time.truncated(time.depth() - 1)), time.iteration())
    }

    fn time(&self) -> Time {
        let outer = self.outer.time();
        Time::at(outer.epoch(), outer.iterations().iter().copied().chain([self.inner]))
    }

    fn summary(summary: Summary) -> Self::Summary {
        Product::new(Default::default(), summary.0)
    }
}
