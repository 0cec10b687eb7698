//! Path summaries: worked out once from the graph, one scope at a time, innermost first.
//!
//! To its parent a loop is a single operator, which joins an entrance to an exit if any path
//! inside does. So every path considered here stays within one scope.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Graph, Location, ScopeId, Summary};

/// A cycle that a record could go round without its time advancing. No frontier could ever pass it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cycle {} does not advance time: close it with the feedback of a loop that encloses all of it",
    operators.join(" -> ")
)]
pub struct StuckCycle {
    /// The operators on the cycle, in order, ending where they began.
    pub operators: Vec<String>,
}

/// Something that needs the frontier at a location, by its index in the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Observer {
    Watch(usize),
    Entrance(usize),
    Exit(usize),
}

/// A graph whose cycles all advance time, with the summary of every path that matters.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Paths {
    graph: Graph,
    /// For each location, the observers in its scope that it can reach, and how soon.
    observers: Vec<Vec<(Observer, Summary)>>,
}

/// An edge within a scope. It may run through an inner loop.
#[derive(Clone, Copy)]
struct Edge {
    to: Location,
    summary: Summary,
    through: Option<ScopeId>,
}

impl Paths {
    /// Checks `graph` and summarises its paths.
    pub fn new(graph: Graph) -> Result<Self, StuckCycle> {
        let edges = edges_within_scopes(&graph);
        refuse_stuck_cycles(&graph, &edges)?;
        let observers = graph.locations().map(|from| observers(&graph, &edges, from)).collect();
        Ok(Self { graph, observers })
    }

    /// The graph that was summarised.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    pub(crate) fn observers(&self, from: Location) -> &[(Observer, Summary)] {
        &self.observers[from.index()]
    }
}

/// Each location's edges, with every loop standing as one operator in its parent.
fn edges_within_scopes(graph: &Graph) -> Vec<Vec<Edge>> {
    let mut edges = vec![Vec::new(); graph.locations().len()];
    for &(from, to, summary) in &graph.edges {
        edges[from.index()].push(Edge { to, summary, through: None });
    }
    let mut entrances = graph.entrances.clone();
    entrances.sort_by_key(|entrance| std::cmp::Reverse(graph.scope(entrance.to)));
    for entrance in entrances {
        let inside = least_summaries(&edges, entrance.to);
        let through = Some(graph.scope(entrance.to));
        for exit in graph.exits.iter().filter(|exit| inside.contains_key(&exit.from)) {
            let edge = Edge { to: exit.to, summary: Summary::SAME, through };
            edges[entrance.from.index()].push(edge);
        }
    }
    edges
}

/// Dijkstra's algorithm.
fn least_summaries(edges: &[Vec<Edge>], from: Location) -> BTreeMap<Location, Summary> {
    let mut least = BTreeMap::new();
    let mut nearest = BTreeSet::from([(Summary::SAME, from)]);
    while let Some((summary, location)) = nearest.pop_first() {
        if *least.entry(location).or_insert(summary) == summary {
            let onward =
                edges[location.index()].iter().filter(|edge| !least.contains_key(&edge.to));
            nearest.extend(onward.map(|edge| (summary.then(edge.summary), edge.to)));
        }
    }
    least
}

fn observers(graph: &Graph, edges: &[Vec<Edge>], from: Location) -> Vec<(Observer, Summary)> {
    let least = least_summaries(edges, from);
    let watches = graph.watches.iter().enumerate().map(|(i, watch)| (Observer::Watch(i), watch.0));
    let entrances =
        graph.entrances.iter().enumerate().map(|(i, e)| (Observer::Entrance(i), e.from));
    let exits = graph.exits.iter().enumerate().map(|(i, exit)| (Observer::Exit(i), exit.from));
    let all = watches.chain(entrances).chain(exits);
    all.filter_map(|(observer, at)| Some((observer, *least.get(&at)?))).collect()
}

fn refuse_stuck_cycles(graph: &Graph, edges: &[Vec<Edge>]) -> Result<(), StuckCycle> {
    for start in graph.locations() {
        let mut route = Vec::new();
        if returns_to(start, start, edges, &mut BTreeSet::new(), &mut route) {
            let mut operators = vec![graph.name(start).to_owned()];
            for edge in route.iter().rev() {
                operators.extend(edge.through.map(|scope| graph.scopes[scope.0].name.clone()));
                operators.push(graph.name(edge.to).to_owned());
            }
            // An operator has several locations; name it once.
            operators.dedup();
            return Err(StuckCycle { operators });
        }
    }
    Ok(())
}

/// Searches for a way from `at` to `goal` that leaves times unchanged, and records it backwards.
fn returns_to(
    goal: Location,
    at: Location,
    edges: &[Vec<Edge>],
    seen: &mut BTreeSet<Location>,
    route: &mut Vec<Edge>,
) -> bool {
    let mut level = edges[at.index()].iter().filter(|edge| edge.summary == Summary::SAME);
    let found = level.find(|edge| {
        edge.to == goal || seen.insert(edge.to) && returns_to(goal, edge.to, edges, seen, route)
    });
    route.extend(found);
    found.is_some()
}
