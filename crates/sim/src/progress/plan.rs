//! Random dataflows, described in plain data so that they can be both built and reasoned about.
//!
//! A plan has a *spine*: a chain of operators that goes in and out of loops, each loop closed by a
//! feedback edge. Random edges then add short cuts, inner cycles, side entrances and early exits.
//!
//! ```text
//!              ┌───────────────────────────────┐
//!              │        ┌───────────┐          │
//!  input ─▶ ●──┼─▶ ● ───┼─▶ ● ─▶ ● ─┼─▶ ● ─────┼─▶ ●
//!           │  │   ▲    │   ▲─+1─┘  │   │      │   ▲
//!           │  │   │    └───────────┘   │      │   │
//!           │  │   └────────── +1 ──────┘      │   │
//!           │  └───────────────────────────────┘   │
//!           └──────────────────────────────────────┘
//! ```

use fastrand::Rng;
use tidewater_dataflow::Watch;

const DEEPEST: usize = 3;

/// Operators and the edges between them. Everything is named by its index.
#[derive(Debug)]
pub struct Plan {
    /// The parent of each scope. Scope 0 is the top, and stands as its own.
    pub parents: Vec<usize>,
    pub operators: Vec<Operator>,
    pub edges: Vec<Edge>,
}

#[derive(Debug)]
pub struct Operator {
    pub scope: usize,
    pub depth: usize,
    pub behaviour: Behaviour,
    pub watch: Watch,
    /// The edges that leave it.
    pub outputs: Vec<usize>,
}

/// What an operator does with a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Sends it on at once.
    Immediate,
    /// Keeps the capability for some steps, and sends a little at each.
    Delaying,
    /// Sends nothing until its frontiers have passed the batch's time.
    Waiting,
    /// Keeps the capability as long as a patient operator does, but sends a little at each run.
    Leaky,
}

#[derive(Debug)]
pub struct Edge {
    pub from: Source,
    pub to: usize,
    pub crossing: Crossing,
    pub route: Route,
    /// Whether it is part of the chain, or closes one of the chain's loops.
    pub on_spine: bool,
    /// Whether its frontier is of no interest, even to an operator that watches its other inputs.
    ignored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The dataflow's input.
    Input,
    /// One record on every worker as each epoch closes.
    Clock,
    /// An operator with no inputs, which can never send.
    Silence,
    Operator(usize),
}

/// What an edge does to a record's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crossing {
    Stay,
    Feedback(u32),
    Enter,
    Leave,
}

/// Which workers an edge takes a record to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Local,
    Exchange,
    Broadcast,
}

impl Plan {
    /// The edges from [`Source::Input`] and [`Source::Clock`].
    pub const INPUT: usize = 0;
    pub const CLOCK: usize = 1;

    /// A random plan with at least one loop. Only a small cluster can afford to `broadcast`.
    pub fn random(random: &mut Rng, broadcast: bool) -> Self {
        let mut plan = Self::beginning();
        plan.extend_spine(0, true, random);
        for _ in 0..random.usize(..2 * plan.operators.len()) {
            plan.add_random_edge(random);
        }
        if random.u8(..8) == 0 {
            let to = random.usize(..plan.operators.len());
            plan.connect(Source::Silence, to, Crossing::Stay, false);
        }
        for edge in &mut plan.edges {
            edge.route = if random.u8(..3) == 0 { Route::Local } else { Route::Exchange };
            edge.ignored = random.u8(..4) == 0;
        }
        if let Some(edge) = plan.edges.iter_mut().find(|edge| broadcast && !edge.on_spine) {
            edge.route = Route::Broadcast;
        }
        plan.operators.iter_mut().for_each(|operator| operator.choose_habit(random));
        plan
    }

    /// One loop in which every iteration is an exchange and then a barrier across all workers.
    /// Nothing asks more of progress tracking.
    pub fn lock_step() -> Self {
        let mut plan = Self::beginning();
        plan.parents.push(0);
        let body = plan.add_to_spine(1);
        plan.connect(Source::Operator(body), body, Crossing::Feedback(1), true).route =
            Route::Exchange;
        (plan.operators[body].behaviour, plan.operators[body].watch) =
            (Behaviour::Waiting, Watch::Exact);
        plan.add_to_spine(0);
        plan
    }

    /// The edges whose frontier is watched, in the order in which their watches are made.
    pub fn watched_edges(&self) -> Vec<usize> {
        (0..self.edges.len()).filter(|edge| self.watch(*edge) != Watch::Nothing).collect()
    }

    /// How the operator at the end of `edge` watches it.
    pub fn watch(&self, edge: usize) -> Watch {
        let Edge { to, ignored, .. } = self.edges[edge];
        if ignored { Watch::Nothing } else { self.operators[to].watch }
    }

    fn beginning() -> Self {
        let mut plan = Self { parents: vec![0], operators: Vec::new(), edges: Vec::new() };
        let first = plan.add_operator(0);
        plan.connect(Source::Input, first, Crossing::Stay, true);
        plan.connect(Source::Clock, first, Crossing::Stay, true);
        plan
    }

    /// Carries on from the last operator, which is in `scope`, and ends in `scope` again.
    fn extend_spine(&mut self, scope: usize, mut must_loop: bool, random: &mut Rng) {
        for _ in 0..random.usize(usize::from(must_loop)..=2) {
            if self.depth(scope) < DEEPEST && (std::mem::take(&mut must_loop) || random.bool()) {
                self.parents.push(scope);
                let inner = self.parents.len() - 1;
                let first = self.add_to_spine(inner);
                self.extend_spine(inner, false, random);
                let last = Source::Operator(self.operators.len() - 1);
                self.connect(last, first, Crossing::Feedback(1), true);
            }
            self.add_to_spine(scope);
        }
    }

    fn add_to_spine(&mut self, scope: usize) -> usize {
        let new = self.add_operator(scope);
        let crossing = self.crossing(new - 1, new).expect("the spine crosses one loop at a time");
        self.connect(Source::Operator(new - 1), new, crossing, true);
        new
    }

    /// Only feedback edges lead backwards, so every cycle advances time.
    fn add_random_edge(&mut self, random: &mut Rng) {
        let [from, to] = [(); 2].map(|()| random.usize(..self.operators.len()));
        let in_loop = self.operators[from].depth > 0;
        let crossing = match self.crossing(from, to) {
            Some(Crossing::Stay) if in_loop && (to <= from || random.u8(..4) == 0) => {
                Crossing::Feedback(random.u32(1..=3))
            }
            Some(crossing) if from < to => crossing,
            _ => return,
        };
        self.connect(Source::Operator(from), to, crossing, false);
    }

    fn crossing(&self, from: usize, to: usize) -> Option<Crossing> {
        match (self.operators[from].scope, self.operators[to].scope) {
            (from, to) if from == to => Some(Crossing::Stay),
            (from, to) if self.parents[to] == from => Some(Crossing::Enter),
            (from, to) if self.parents[from] == to => Some(Crossing::Leave),
            _ => None,
        }
    }

    fn add_operator(&mut self, scope: usize) -> usize {
        let (depth, behaviour, watch) = (self.depth(scope), Behaviour::Immediate, Watch::Nothing);
        self.operators.push(Operator { scope, depth, behaviour, watch, outputs: Vec::new() });
        self.operators.len() - 1
    }

    fn connect(
        &mut self,
        from: Source,
        to: usize,
        crossing: Crossing,
        on_spine: bool,
    ) -> &mut Edge {
        if let Source::Operator(from) = from {
            self.operators[from].outputs.push(self.edges.len());
        }
        self.edges.push_mut(Edge {
            from,
            to,
            crossing,
            route: Route::Local,
            on_spine,
            ignored: false,
        })
    }

    fn depth(&self, scope: usize) -> usize {
        if scope == 0 { 0 } else { 1 + self.depth(self.parents[scope]) }
    }
}

impl Operator {
    fn choose_habit(&mut self, random: &mut Rng) {
        use Behaviour::{Delaying, Immediate, Leaky, Waiting};
        self.behaviour =
            [Immediate, Immediate, Delaying, Delaying, Waiting, Leaky][random.usize(..6)];
        // Inside a loop, an operator that waited for its own epoch would wait for itself.
        let waits = matches!(self.behaviour, Waiting | Leaky);
        let coarsest = if waits { self.depth.min(1) } else { 0 };
        self.watch = match random.u8(..3) {
            0 if !waits => Watch::Nothing,
            1 => Watch::Depth(random.usize(coarsest..=self.depth)),
            _ => Watch::Exact,
        };
    }
}
