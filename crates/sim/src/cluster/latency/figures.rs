//! What a timed run found.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_dataflow::{Epoch, Milestone, Rank};

use crate::cluster::scenario::Prices;
use crate::cluster::stopwatch::Splits;
use crate::cluster::world::{Kinds, Meter, World};

/// The phase in which the main job solves.
const SOLVE: u32 = 5;

/// A part of an epoch's way from being due to being announced, in the replica that was first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Until the last batch is on enough disks.
    Store,
    /// Until half of the members have closed the epoch in their engines.
    Close,
    /// Until all have, which some can only do once they have read the last batches.
    Read,
    /// Until the changes are applied.
    Apply,
    /// Until the root finds the epoch complete.
    Solve,
    /// Until every producer has heard the announcement.
    Announce,
}

impl Step {
    /// All of them, in order.
    pub const ALL: [Step; 6] =
        [Step::Store, Step::Close, Step::Read, Step::Apply, Step::Solve, Step::Announce];
}

/// How one epoch went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochFigures {
    epoch: Epoch,
    /// How long each [`Step`] took.
    steps: [Duration; 6],
    /// The root of the replica that was first, unless that has been replaced.
    root: Option<NodeId>,
    /// How many epochs had fallen due since a checkpoint was sealed.
    checkpoint_age: u64,
}

impl EpochFigures {
    /// `None` if the generation that computed it has been replaced.
    pub(super) fn of(
        (epoch, due, checkpoint_age): (Epoch, Duration, u64),
        splits: &Splits,
        world: &World,
        listeners: &[NodeId],
    ) -> Option<EpochFigures> {
        let engines = world.machines.iter().filter_map(|it| it.process.as_ref()?.engine.as_ref());
        let roots = engines.filter(|handle| handle.engine.setup().rank == Rank(0));
        let finishes = roots.filter_map(|handle| {
            let (closed_at, timeline) =
                (*splits.fed_at.get(&handle.nodes[0])?, handle.engine.timeline(epoch));
            let at = |milestone| Some(closed_at + timeline.iter().find(|it| it.0 >= milestone)?.1);
            Some((at(Milestone::Complete)?, at(Milestone::Reached(SOLVE))?, &handle.nodes))
        });
        let (solved_at, applied_at, members) = finishes.min()?;
        let mut fed =
            Vec::from_iter(members.iter().filter_map(|it| splits.fed_at.get(it).copied()));
        fed.sort_unstable();
        let heard_at = listeners.iter().map(|it| splits.announced_at[it]).max()? + Prices::HOP.0;
        let ends =
            [splits.stored_at, fed[fed.len() / 2], *fed.last()?, applied_at, solved_at, heard_at];
        let mut reached = due;
        let steps = ends.map(|end| {
            // The replica that was first may have been replaced since.
            let took = end.min(heard_at).saturating_sub(reached);
            reached += took;
            took
        });
        Some(EpochFigures { epoch, steps, root: Some(members[0]), checkpoint_age })
    }

    /// For an epoch whose generation has been replaced. All that followed its storing counts as solving.
    pub(super) fn undivided(
        (epoch, due, checkpoint_age): (Epoch, Duration, u64),
        splits: &Splits,
        listeners: &[NodeId],
    ) -> Option<EpochFigures> {
        let heard_at = listeners.iter().map(|it| splits.announced_at[it]).max()? + Prices::HOP.0;
        let (mut steps, stored_at) = ([Duration::ZERO; 6], splits.stored_at.clamp(due, heard_at));
        (steps[Step::Store as usize], steps[Step::Solve as usize]) =
            (stored_at - due, heard_at - stored_at);
        Some(EpochFigures { epoch, steps, root: None, checkpoint_age })
    }

    fn took(&self, steps: &[Step]) -> Duration {
        steps.iter().map(|&step| self.steps[step as usize]).sum()
    }
}

/// What one machine did in a second, on average.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct MachineFigures {
    pub node: NodeId,
    /// Its rank, unless it has no workers.
    pub rank: Option<Rank>,
    /// The messages that it sent and received.
    pub kinds: Kinds,
    /// How many others it talked to in the whole run.
    pub peers: usize,
    /// For how long its busiest device worked.
    pub busy: Duration,
}

impl MachineFigures {
    /// Begins to count afresh.
    pub fn start(world: &mut World) {
        world.meter = Some(Meter::new(world.scenario.machines()));
        world.resources().reset_counts();
    }

    /// Those of every machine since then, in order of their messages.
    pub fn read(world: &mut World, periods: u64) -> Vec<MachineFigures> {
        let meter = world.meter.take().expect("it is set before the first timed epoch");
        let busy = Vec::from_iter(world.resources().take_busy_times());
        let tallies = world.scenario.nodes().zip(meter.messages());
        let mut machines = Vec::from_iter(tallies.map(|(node, (mut kinds, peers))| {
            kinds.values_mut().for_each(|count| *count /= periods);
            let rank = world.process(node).engine.as_ref().map(|it| it.engine.setup().rank);
            MachineFigures { node, rank, kinds, peers, busy: busy[node.index()] / periods as u32 }
        }));
        machines.sort_by_key(MachineFigures::messages);
        machines
    }

    pub fn messages(&self) -> u64 {
        self.kinds.values().sum()
    }
}

impl fmt::Display for MachineFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let MachineFigures { node, rank, kinds, peers, busy } = self;
        write!(f, "node {node}")?;
        rank.iter().try_for_each(|rank| write!(f, ", rank {rank}"))?;
        let (percent, messages) = (busy.as_millis() / 10, self.messages());
        write!(f, ": {percent}% busy, {peers} peers, {messages} messages a second")?;
        let mut kinds = Vec::from_iter(kinds.iter().filter(|it| *it.1 > 0));
        kinds.sort_by_key(|it| Reverse(it.1));
        kinds.into_iter().enumerate().try_for_each(|(index, (&(is_bulk, label), count))| {
            let (gap, lane) =
                (if index == 0 { "\n   " } else { "," }, if is_bulk { "bulk " } else { "" });
            write!(f, "{gap} {count} {lane}{label}")
        })
    }
}

/// What the loss of one member cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LossFigures {
    /// The longest that any epoch took after it.
    pub worst: Duration,
    /// How many generations began.
    pub generations: u64,
    /// How many epochs passed before its replica had caught up.
    pub epochs_away: u64,
}

/// How long things took after the return of frozen machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReturnFigures {
    /// The longest time with no announcement.
    pub longest_wait: Duration,
    /// Until epochs were on time, and stayed so.
    pub on_time: Duration,
    /// Until all those machines served.
    pub serving: Duration,
    /// Until all were ready.
    pub ready: Duration,
}

/// What a timed run found. Its alternate form, `{:#}`, shows every epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Figures {
    pub(super) epochs: Vec<EpochFigures>,
    /// The machine with the most messages is last.
    pub(super) machines: Vec<MachineFigures>,
    pub(super) takers: Vec<NodeId>,
    pub(super) leader: Option<NodeId>,
    /// How many terms began after the load.
    pub elections: u64,
    /// How many generations began after the load, and before any fault.
    pub generations: u64,
    /// How many checkpoints were sealed during the timed epochs.
    pub saves: u64,
    /// The epochs whose input had to wait for a save, and for how long.
    pub waits: BTreeMap<Epoch, Duration>,
    /// The longest that any one batch waited.
    pub longest_wait: Duration,
    /// What followed the loss of a member, if the run had one.
    pub loss: Option<LossFigures>,
    /// How long a backlog took to clear, if the run had one.
    pub catching_up: Option<Duration>,
    /// From the freezing of a minority to the next announcement, if the run had one.
    pub stall: Option<Duration>,
    /// What followed their return, if they had one.
    pub thaw: Option<ReturnFigures>,
}

impl Figures {
    /// How long these steps took together, in the median epoch.
    pub fn median(&self, steps: &[Step]) -> Duration {
        self.sorted(steps)[self.epochs.len() / 2]
    }

    /// The same on average.
    pub fn mean(&self, steps: &[Step]) -> Duration {
        self.sorted(steps).iter().sum::<Duration>() / self.epochs.len() as u32
    }

    /// The same in the worst epoch.
    pub fn worst(&self, steps: &[Step]) -> Duration {
        self.sorted(steps)[self.epochs.len() - 1]
    }

    /// The most epochs that passed with no checkpoint sealed. A failure replays up to twice as many.
    pub fn checkpoint_age(&self) -> u64 {
        self.epochs.iter().map(|it| it.checkpoint_age).max().unwrap_or(0)
    }

    /// Those of the epochs from the `first` timed one on, counting from 0.
    pub fn since(&self, first: usize) -> Figures {
        Figures { epochs: self.epochs[first..].to_vec(), ..self.clone() }
    }

    /// The most packets that any machine sent and received in a second, on average.
    pub fn busiest_packets(&self) -> u64 {
        self.machines.last().map_or(0, MachineFigures::messages)
    }

    /// The same for the median machine.
    pub fn median_packets(&self) -> u64 {
        self.machines[self.machines.len() / 2].messages()
    }

    fn sorted(&self, steps: &[Step]) -> Vec<Duration> {
        let mut times = Vec::from_iter(self.epochs.iter().map(|it| it.took(steps)));
        times.sort_unstable();
        times
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        let shown = if f.alternate() { &self.epochs[..] } else { &[] };
        for it @ EpochFigures { epoch, steps, root, checkpoint_age } in shown {
            let (all, steps) = (ms(it.took(&Step::ALL)), steps.map(ms));
            let root = root.map_or("gone".to_owned(), |it| it.to_string());
            writeln!(
                f,
                "epoch {epoch}: {all:.0} ms {steps:.0?}, root {root}, {checkpoint_age} unsaved"
            )?;
        }
        for (epoch, time) in &self.waits {
            writeln!(f, "the input of epoch {epoch} waited {time:?} for a save")?;
        }
        if !self.longest_wait.is_zero() {
            let (in_all, longest) = (self.waits.values().sum::<Duration>(), self.longest_wait);
            writeln!(f, "Input waited {in_all:?} in all, and no batch over {longest:?}.")?;
        }
        let sum = |steps: &[Step]| ms(self.sorted(steps).into_iter().sum());
        let mut row = |name: &str, steps: &[Step]| {
            let (median, worst) = (ms(self.median(steps)), ms(self.worst(steps)));
            let (mean, share) = (ms(self.mean(steps)), 100.0 * sum(steps) / sum(&Step::ALL));
            writeln!(
                f,
                "{name:9}{median:7.1} ms median{mean:7.1} mean{worst:7.1} worst{share:5.0}%"
            )
        };
        Step::ALL.into_iter().try_for_each(|step| row(&format!("{step:?}"), &[step]))?;
        row("In all", &Step::ALL)?;
        writeln!(
            f,
            "The last checkpoint was sealed at most {} epochs before.",
            self.checkpoint_age()
        )?;
        let mut show = |which: &str, percent: usize, is_one: &dyn Fn(&MachineFigures) -> bool| {
            let all = Vec::from_iter(self.machines.iter().filter(|it| is_one(it)));
            let chosen = all.get(all.len().saturating_sub(1) * percent / 100);
            chosen.iter().try_for_each(|it| writeln!(f, "The {which} is {it}"))
        };
        show("busiest machine", 100, &|_| true)?;
        show("median member", 50, &|it| it.rank.is_some())?;
        show("busiest spare", 100, &|it| it.rank.is_none())?;
        show("median spare", 50, &|it| it.rank.is_none())?;
        show("median taker", 50, &|it| self.takers.contains(&it.node))?;
        show("leader", 50, &|it| Some(it.node) == self.leader)?;
        let Figures { saves, elections, generations, .. } = self;
        writeln!(
            f,
            "There were {saves} saves, {elections} elections and {generations} new generations."
        )?;
        if let Some(LossFigures { worst, generations, epochs_away }) = self.loss {
            writeln!(
                f,
                "Losing a member began {generations} generations. Its replica was away for {epochs_away} \
                 epochs, and the worst epoch took {worst:.0?}."
            )?;
        }
        if let Some(ReturnFigures { longest_wait, on_time, serving, ready }) = self.thaw {
            writeln!(
                f,
                "The machines that returned served after {serving:.1?}, and were ready after {ready:.1?}. Epochs \
                 were at most {longest_wait:.1?} apart, and on time after {on_time:.1?}."
            )?;
        }
        self.catching_up
            .iter()
            .try_for_each(|it| writeln!(f, "The backlog took {it:.1?} to clear."))?;
        self.stall.iter().try_for_each(|it| writeln!(f, "Freezing a minority cost {it:.1?}."))
    }
}
