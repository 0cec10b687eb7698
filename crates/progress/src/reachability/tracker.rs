//! Turns counts of pointstamps into frontiers, doing work only for what changed.
//!
//! Only a location's earliest times matter, so only changes to those are passed on. They go
//! straight to whatever observes them in the same scope: watches, exits, and the entrances of inner
//! loops. One sweep outwards tells each parent what may yet leave its loops; one sweep inwards tells
//! each loop what may yet enter. There is no fixed point to find, so propagation always ends.

use std::sync::Arc;

use super::counts::Counts;
use super::paths::Observer;
use crate::{Antichain, Epoch, Location, Paths, Pointstamp, Time, WatchId};

/// The frontiers implied by a set of counts.
///
/// ```
/// use std::sync::Arc;
/// use tidewater_progress::*;
///
/// let mut graph = Graph::default();
/// let body = graph.add_loop(Graph::TOP, "loop");
/// let step = graph.add_location(body, "step", Holds::Records);
/// let sink = graph.add_location(Graph::TOP, "sink", Holds::Records);
/// graph.connect(step, step, Summary(1));
/// graph.leave(step, sink);
/// let watch = graph.watch(sink, 0);
///
/// let mut tracker = Tracker::new(Arc::new(Paths::new(graph)?));
/// tracker.update(step, Time::at(Epoch(7), [30]), 1);
/// tracker.propagate();
/// assert_eq!(tracker.frontier(watch).times(), [Time::new(Epoch(7))]);
/// # Ok::<(), StuckCycle>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tracker {
    paths: Arc<Paths>,
    /// The counts that were reported, by location.
    reported: Vec<Counts>,
    implied: Implied,
    /// Exits, innermost first.
    outwards: Vec<usize>,
    /// Entrances, outermost first.
    inwards: Vec<usize>,
}

/// For each observer, how many earliest times elsewhere could lead to each time there.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Implied {
    watches: Vec<Counts>,
    entrances: Vec<Counts>,
    exits: Vec<Counts>,
}

/// Whether the work behind a time is inside the scope, or has yet to enter it.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Inside,
    Outside,
}

impl Tracker {
    /// A tracker with every count at zero.
    pub fn new(paths: Arc<Paths>) -> Self {
        let graph = paths.graph();
        let zeros = |length| vec![Counts::default(); length];
        let mut outwards: Vec<_> = (0..graph.exits.len()).collect();
        outwards.sort_by_key(|&exit| std::cmp::Reverse(graph.depth(graph.exits[exit].from)));
        let mut inwards: Vec<_> = (0..graph.entrances.len()).collect();
        inwards.sort_by_key(|&entrance| graph.depth(graph.entrances[entrance].from));
        let implied = Implied {
            watches: zeros(graph.watches.len()),
            entrances: zeros(graph.entrances.len()),
            exits: zeros(graph.exits.len()),
        };
        Self { reported: zeros(graph.locations().len()), implied, outwards, inwards, paths }
    }

    /// Changes a count. No frontier moves until [`Tracker::propagate`], so a batch applies whole.
    pub fn update(&mut self, location: Location, time: Time, delta: i64) {
        assert_eq!(time.depth(), self.paths.graph().depth(location), "{time} at {location:?}");
        self.reported[location.index()].update(time, delta);
    }

    /// Brings every frontier up to date, and returns the watches whose frontier changed.
    pub fn propagate(&mut self) -> Vec<WatchId> {
        let (paths, graph, implied) = (&*self.paths, self.paths.graph(), &mut self.implied);
        for (location, counts) in graph.locations().zip(&mut self.reported) {
            implied.spread(paths, location, counts.settle(), Origin::Inside);
        }
        for &exit in &self.outwards {
            let changes = implied.exits[exit].settle();
            implied.spread(paths, graph.exits[exit].to, changes, Origin::Inside);
        }
        for &entrance in &self.inwards {
            let changes = implied.entrances[entrance].settle();
            implied.spread(paths, graph.entrances[entrance].to, changes, Origin::Outside);
        }
        let watches = graph.watches().map(|(watch, ..)| watch);
        watches.filter(|watch| !implied.watches[watch.index()].settle().is_empty()).collect()
    }

    /// The earliest times that may still occur at a watched location.
    pub fn frontier(&self, watch: WatchId) -> &Antichain {
        self.implied.watches[watch.index()].frontier()
    }

    /// The oldest epoch that has work anywhere. Every epoch before it is complete.
    pub fn oldest_epoch(&self) -> Option<Epoch> {
        let earliest = self.reported.iter().filter_map(|counts| counts.frontier().times().first());
        earliest.map(Time::epoch).min()
    }

    /// Every pointstamp with a positive count.
    pub fn outstanding(&self) -> impl Iterator<Item = (Pointstamp, i64)> {
        self.paths.graph().locations().flat_map(|location| {
            let positive = self.reported[location.index()].positive();
            positive.map(move |(time, count)| (Pointstamp { location, time: time.clone() }, count))
        })
    }
}

impl Implied {
    /// Tells every observer that `from` can reach about changes to the earliest times there.
    fn spread(&mut self, paths: &Paths, from: Location, changes: Vec<(Time, i64)>, origin: Origin) {
        for (time, delta) in changes {
            for &(observer, summary) in paths.observers(from) {
                let time = time.advanced(summary);
                match observer {
                    Observer::Watch(watch) => {
                        let depth = paths.graph().watches[watch].1;
                        self.watches[watch].update(time.truncated(depth), delta);
                    }
                    Observer::Entrance(entrance) => {
                        self.entrances[entrance].update(time.entered(), delta);
                    }
                    Observer::Exit(exit) if origin == Origin::Inside => {
                        self.exits[exit].update(time.truncated(time.depth() - 1), delta);
                    }
                    // The parent's own summaries already run through this loop. Telling it again
                    // would let a time circle between the scopes and hold itself up for ever.
                    Observer::Exit(_) => {}
                }
            }
        }
    }
}
