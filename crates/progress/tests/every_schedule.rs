//! A model checker tries every schedule of a small cluster that runs the real [`Protocol`].
//!
//! Three ranks close epoch 0. Rank 2 keeps a capability, sends a record while it does, and drops
//! it. Rank 1 takes the record and sends it round the loop, and rank 2 retires it. So a retirement
//! can overtake its creation, and a creation can be alone in a report.
//!
//! ```text
//!   input ──enter──▶ holder ──▶ records ──┐
//!                                  ▲──+1──┘
//! ```
//!
//! Sums go up at any moment and messages arrive in any order. On top of that the network may have one
//! mishap to spend: it drops a message, repeats one, or stalls until a rank probes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stateright::{Checker, Model, Property};
use tidewater_progress::reliable::Content;
use tidewater_progress::{
    Aggregate, Antichain, Epoch, Generation, Graph, Holds, Location, Message, Paths, Protocol,
    Rank, Report, Summary, Time, Tree,
};

const INPUT: Location = Location(0);
const HOLDER: Location = Location(1);
const RECORDS: Location = Location(2);

/// A location, an epoch and, inside the loop, an iteration.
type Work = (Location, u64, u32);

/// One step of one rank's worker. It can be taken once the step that it comes `after` has been.
struct Step {
    rank: usize,
    after: Option<usize>,
    retires: Option<Work>,
    creates: &'static [Work],
}

const OPEN: Option<Work> = Some((INPUT, 0, 0));
const NEXT: Work = (INPUT, 1, 0);
const STEPS: [Step; 7] = [
    Step { rank: 0, after: None, retires: OPEN, creates: &[NEXT] },
    Step { rank: 1, after: None, retires: OPEN, creates: &[NEXT] },
    Step { rank: 2, after: None, retires: OPEN, creates: &[NEXT, (HOLDER, 0, 0)] },
    Step { rank: 2, after: Some(2), retires: None, creates: &[(RECORDS, 0, 0)] },
    Step { rank: 2, after: Some(3), retires: Some((HOLDER, 0, 0)), creates: &[] },
    Step { rank: 1, after: Some(3), retires: Some((RECORDS, 0, 0)), creates: &[(RECORDS, 0, 1)] },
    Step { rank: 2, after: Some(5), retires: Some((RECORDS, 0, 1)), creates: &[] },
];

/// Each step adds its own bit to the digest.
const COMPLETE: (Epoch, Sum) = (Epoch(0), Sum((1 << STEPS.len()) - 1));

/// Each step adds a bit of its own, so a total shows which steps it counts, and how often.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
struct Sum(u64);

impl Aggregate for Sum {
    fn merge(&mut self, other: Self) {
        self.0 += other.0;
    }
}

struct Cluster {
    /// 1 makes a chain, in which rank 1 sums for rank 2. 2 makes a star.
    fan_in: u32,
    mishaps: u8,
    /// The planted bug: each payload is given the next number when it arrives.
    reorders: bool,
}

/// A sender, a receiver, and an encoded [`Message`].
type Envelope = (usize, usize, Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    ranks: Vec<Protocol<Sum>>,
    frontiers: Vec<Antichain>,
    completions: Vec<Vec<(Epoch, Sum)>>,
    taken: [bool; STEPS.len()],
    network: BTreeSet<Envelope>,
    mishaps: u8,
    went_back: bool,
    /// With the planted bug, how many payloads have arrived on each link.
    arrivals: Option<BTreeMap<(usize, usize), u64>>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Take(usize),
    SendUp(usize),
    Deliver(Envelope),
    Drop(Envelope),
    Repeat(Envelope),
    Stall(usize),
}

fn time((location, epoch, iteration): Work) -> Time {
    Time::at(Epoch(epoch), (location != INPUT).then_some(iteration))
}

impl State {
    fn apply(&mut self, action: Action) {
        self.mishaps -=
            u8::from(matches!(action, Action::Drop(_) | Action::Repeat(_) | Action::Stall(_)));
        match action {
            Action::Take(step) => self.take(step),
            Action::SendUp(rank) => self.on(rank, Protocol::send_up),
            Action::Deliver(envelope) => {
                self.network.remove(&envelope);
                self.receive(envelope);
            }
            Action::Drop(envelope) => _ = self.network.remove(&envelope),
            Action::Repeat(envelope) => self.receive(envelope),
            Action::Stall(rank) => self.stall(rank),
        }
    }

    fn take(&mut self, number: usize) {
        let (step, mut report) = (&STEPS[number], Report::default());
        step.retires.into_iter().for_each(|work| report.deltas.add(work.0, time(work), -1));
        step.creates.iter().for_each(|&work| report.deltas.add(work.0, time(work), 1));
        report.totals.insert(Epoch(0), Sum(1 << number));
        self.taken[number] = true;
        self.on(step.rank, |protocol| protocol.report(report));
    }

    fn receive(&mut self, (from, to, bytes): Envelope) {
        let mut message: Message<Sum> = borsh::from_slice(&bytes).unwrap();
        if let Some(arrivals) = &mut self.arrivals
            && let Content::Payload(number, _) = &mut message.packet.content
        {
            let arrived = arrivals.entry((from, to)).or_default();
            (*number, *arrived) = (*arrived, *arrived + 1);
        }
        self.on(to, |protocol| protocol.receive(Rank(from as u32), message).unwrap());
    }

    /// Long enough for whatever is unacknowledged to be overdue.
    fn stall(&mut self, rank: usize) {
        self.on(rank, |protocol| (0..3).for_each(|_| protocol.tick()));
    }

    /// Does something to a rank, and then sends its messages and tells its worker the news.
    fn on(&mut self, rank: usize, act: impl FnOnce(&mut Protocol<Sum>)) {
        let protocol = &mut self.ranks[rank];
        act(protocol);
        protocol.send_down();
        for (to, message) in protocol.take_messages() {
            self.network.insert((rank, to.index(), borsh::to_vec(&message).unwrap()));
        }
        let advance = protocol.take_advance();
        self.completions[rank].extend(advance.completions);
        for frontier in advance.frontiers.into_values() {
            self.went_back |= !frontier.is_at_or_beyond(&self.frontiers[rank]);
            self.frontiers[rank] = frontier;
        }
    }

    /// The truth: the steps yet to be taken are all that can put a record anywhere.
    fn is_early(&self) -> bool {
        let to_come = STEPS.iter().zip(self.taken).filter(|(_, taken)| !taken);
        to_come.map(|(step, _)| step.retires.map_or(0, |work| work.2)).any(|iteration| {
            let record = time((RECORDS, 0, iteration));
            self.frontiers.iter().any(|frontier| frontier.has_passed(&record))
                || self.completions.iter().any(|completions| !completions.is_empty())
        })
    }

    /// Whether every rank learns the right end, if from here on nothing more goes wrong.
    fn can_finish(mut self) -> bool {
        while let Some(step) = self.taken.iter().position(|taken| !taken) {
            self.take(step);
        }
        let end = [time((RECORDS, 1, 0))];
        for _ in 0..8 {
            for rank in (0..self.ranks.len()).rev() {
                self.on(rank, Protocol::send_up);
                while let Some(envelope) = self.network.pop_first() {
                    self.receive(envelope);
                }
            }
            if self.completions.iter().all(|completions| completions == &[COMPLETE]) {
                return self.frontiers.iter().all(|frontier| frontier.times() == end);
            }
            (0..self.ranks.len()).for_each(|rank| self.stall(rank));
        }
        false
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (paths, tree) = (Arc::new(paths()), Tree::with_max_fan_in(3, self.fan_in));
        let rank = |rank| Protocol::new(paths.clone(), Generation(1), tree, Rank(rank), Epoch(0));
        let mut state = State {
            ranks: (0..3).map(rank).collect(),
            frontiers: vec![time((RECORDS, 0, 0)).into(); 3],
            completions: vec![Vec::new(); 3],
            taken: [false; STEPS.len()],
            network: BTreeSet::new(),
            mishaps: self.mishaps,
            went_back: false,
            arrivals: self.reorders.then(BTreeMap::new),
        };
        // The root closes first, and its opening advance is delivered. Both would only multiply
        // the states: the one can hold nothing else up, and the other says nothing new.
        state.take(0);
        while let Some(envelope) = state.network.pop_first() {
            state.receive(envelope);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let ready = |step: &usize| STEPS[*step].after.is_none_or(|cause| state.taken[cause]);
        let untaken = (0..STEPS.len()).filter(|step| !state.taken[*step]);
        actions.extend(untaken.filter(ready).map(Action::Take));
        actions.extend((0..3).filter(|rank| state.ranks[*rank].has_sum()).map(Action::SendUp));
        actions.extend(state.network.iter().cloned().map(Action::Deliver));
        if state.mishaps > 0 {
            actions.extend(state.network.iter().cloned().map(Action::Drop));
            actions.extend(state.network.iter().cloned().map(Action::Repeat));
            actions.extend((0..3).map(Action::Stall));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.apply(action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("never early", |_, state: &State| !state.is_early()),
            Property::always("never backwards", |_, state: &State| !state.went_back),
            Property::always("never stuck", |_, state: &State| state.clone().can_finish()),
        ]
    }
}

fn paths() -> Paths {
    let mut graph = Graph::default();
    let body = graph.add_loop(Graph::TOP, "loop");
    assert_eq!(graph.add_location(Graph::TOP, "input", Holds::Input), INPUT);
    assert_eq!(graph.add_location(body, "holder", Holds::Capabilities), HOLDER);
    assert_eq!(graph.add_location(body, "records", Holds::Records), RECORDS);
    graph.enter(INPUT, HOLDER);
    graph.connect(HOLDER, RECORDS, Summary::SAME);
    graph.connect(RECORDS, RECORDS, Summary(1));
    graph.watch(RECORDS, 1);
    Paths::new(graph).unwrap()
}

fn explore(cluster: Cluster) -> impl Checker<Cluster> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = cluster.checker().threads(threads).spawn_dfs().join();
    println!("{} states, {} moves deep", checker.unique_state_count(), checker.max_depth());
    checker
}

#[test]
#[ignore = "takes minutes"]
fn no_schedule_of_a_chain_with_a_mishap_breaks_a_promise() {
    explore(Cluster { fan_in: 1, mishaps: 1, reorders: false }).assert_properties();
}

#[test]
fn no_schedule_of_a_chain_breaks_a_promise() {
    explore(Cluster { fan_in: 1, mishaps: 0, reorders: false }).assert_properties();
}

#[test]
fn no_schedule_of_a_star_with_a_mishap_breaks_a_promise() {
    explore(Cluster { fan_in: 2, mishaps: 1, reorders: false }).assert_properties();
}

#[test]
fn the_model_checker_finds_that_reordering_reports_is_unsafe() {
    explore(Cluster { fan_in: 2, mishaps: 0, reorders: true }).assert_any_discovery("never early");
}
