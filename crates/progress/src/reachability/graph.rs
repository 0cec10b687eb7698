//! The shape of a dataflow, as far as progress is concerned.
//!
//! The graph is logical: an operator is one location however many workers run it, so nothing here
//! grows with the cluster. Locations belong to scopes, and each loop is a scope inside another.
//!
//! ```text
//!             ┌─ loop ───────────────────────────┐
//!   ●──enter──┼─▶ ● ───▶ ● ───▶ ● ──────leave────┼─▶ ●
//!  (7)        │ (7,0)    ▲      │ (7,3)          │  (7)
//!             │          └─ +1 ─┘                │
//!             └──────────────────────────────────┘
//! ```

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Summary;

/// A place where work can be outstanding.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Location(pub u32);

/// The top level of a dataflow, or a loop in it. A scope's number is greater than its parent's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScopeId(pub(crate) usize);

/// A frontier that somebody has asked for. They are numbered from 0 as they are added.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct WatchId(pub u32);

/// What the counts at a location stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holds {
    /// Records on their way. One worker counts them up and another counts them down.
    Records,
    /// Capabilities. The worker that counts one up is the one that counts it down.
    Capabilities,
    /// The capabilities of an input. Every rank starts with one, at the first epoch.
    Input,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Scope {
    pub name: String,
    pub parent: Option<ScopeId>,
    pub depth: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Place {
    name: String,
    scope: ScopeId,
    holds: Holds,
}

/// An edge into a loop or out of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Crossing {
    pub from: Location,
    pub to: Location,
}

/// Scopes, locations, and the edges along which work at one location can cause work at another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Graph {
    places: Vec<Place>,
    pub(crate) scopes: Vec<Scope>,
    pub(crate) edges: Vec<(Location, Location, Summary)>,
    pub(crate) entrances: Vec<Crossing>,
    pub(crate) exits: Vec<Crossing>,
    /// For each watch, its location and how many loop coordinates it cares about.
    pub(crate) watches: Vec<(Location, usize)>,
}

impl Location {
    /// The number, for indexing.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl WatchId {
    /// The number, for indexing.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Default for Graph {
    fn default() -> Self {
        Self {
            places: Vec::new(),
            scopes: vec![Scope { name: "dataflow".into(), parent: None, depth: 0 }],
            edges: Vec::new(),
            entrances: Vec::new(),
            exits: Vec::new(),
            watches: Vec::new(),
        }
    }
}

impl Graph {
    /// The scope outside every loop, where a time is just an epoch.
    pub const TOP: ScopeId = ScopeId(0);

    /// Adds a loop inside `parent`. Its times have one more coordinate.
    pub fn add_loop(&mut self, parent: ScopeId, name: &str) -> ScopeId {
        let depth = self.scope_depth(parent) + 1;
        self.scopes.push(Scope { name: name.into(), parent: Some(parent), depth });
        ScopeId(self.scopes.len() - 1)
    }

    /// Adds a location, named after the operator that it belongs to.
    pub fn add_location(&mut self, scope: ScopeId, name: &str, holds: Holds) -> Location {
        assert!(holds != Holds::Input || scope == Self::TOP, "input `{name}` is inside a loop");
        self.places.push(Place { name: name.into(), scope, holds });
        Location(self.places.len() as u32 - 1)
    }

    /// Says that work at `from` can cause work at `to`, in the same scope, at least `summary`
    /// iterations later. The top scope has no iterations, so no edge there advances time.
    pub fn connect(&mut self, from: Location, to: Location, summary: Summary) {
        assert!(
            self.scope(from) == self.scope(to),
            "`{}` and `{}` are in different scopes: use `enter` or `leave` between them",
            self.name(from),
            self.name(to),
        );
        let summary = if self.depth(from) == 0 { Summary::SAME } else { summary };
        self.edges.push((from, to, summary));
    }

    /// Says that work at `from` can enter a loop at `to`, at iteration 0.
    pub fn enter(&mut self, from: Location, to: Location) {
        self.assert_directly_inside(to, from);
        self.entrances.push(Crossing { from, to });
    }

    /// Says that work at `from`, at any iteration, can leave its loop for `to`.
    pub fn leave(&mut self, from: Location, to: Location) {
        self.assert_directly_inside(from, to);
        self.exits.push(Crossing { from, to });
    }

    /// Asks for the frontier at `location`, with times cut to their outermost `depth` loops.
    /// The coarser a watch, the less often it changes, and only changes cost messages.
    pub fn watch(&mut self, location: Location, depth: usize) -> WatchId {
        self.watches.push((location, depth.min(self.depth(location))));
        WatchId(self.watches.len() as u32 - 1)
    }

    /// Every watch, with its location and depth.
    pub fn watches(&self) -> impl ExactSizeIterator<Item = (WatchId, Location, usize)> {
        let numbered = self.watches.iter().enumerate();
        numbered.map(|(number, &(location, depth))| (WatchId(number as u32), location, depth))
    }

    /// Every location.
    pub fn locations(&self) -> impl ExactSizeIterator<Item = Location> + use<> {
        (0..self.places.len() as u32).map(Location)
    }

    /// Every edge, those that enter and leave loops included. The ends' depths tell which is which.
    pub fn edges(&self) -> impl Iterator<Item = (Location, Location, Summary)> {
        let crossings = self.entrances.iter().chain(&self.exits);
        let crossings = crossings.map(|crossing| (crossing.from, crossing.to, Summary::SAME));
        self.edges.iter().copied().chain(crossings)
    }

    /// The operator that `location` belongs to.
    pub fn name(&self, location: Location) -> &str {
        &self.places[location.index()].name
    }

    /// What the counts at `location` stand for.
    pub fn holds(&self, location: Location) -> Holds {
        self.places[location.index()].holds
    }

    /// The scope that `location` is in.
    pub fn scope(&self, location: Location) -> ScopeId {
        self.places[location.index()].scope
    }

    /// How many loops enclose `location`.
    pub fn depth(&self, location: Location) -> usize {
        self.scope_depth(self.scope(location))
    }

    /// The name of the loop that `scope` is, unless it is the top.
    pub fn loop_name(&self, scope: ScopeId) -> Option<&str> {
        self.parent(scope).map(|_| self.scopes[scope.0].name.as_str())
    }

    /// The scope directly around `scope`, unless that is the top.
    pub fn parent(&self, scope: ScopeId) -> Option<ScopeId> {
        self.scopes[scope.0].parent
    }

    fn scope_depth(&self, scope: ScopeId) -> usize {
        self.scopes[scope.0].depth
    }

    fn assert_directly_inside(&self, inner: Location, outer: Location) {
        assert!(
            self.parent(self.scope(inner)) == Some(self.scope(outer)),
            "`{}` is not in a loop directly inside the scope of `{}`: cross one loop at a time",
            self.name(inner),
            self.name(outer),
        );
    }
}
