//! For each phase of an epoch: when the nodes had finished it, what they did meanwhile, and why the last was last.
//!
//! The job's phases are the iterations of its outermost loop, on the replica that finished first. A node has
//! finished one when its last step in it has ended. The time from nine nodes in ten to the last is the tail.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use crate::activity::{Activity, Doing};
use crate::event::{Event, Kind};
use crate::merged::Merged;
use crate::report::ms;

/// The shares of the nodes, in percent, whose finishing is shown.
const SHARES: [usize; 3] = [50, 90, 100];
/// A trace ends after 10 s, so a longer span is an error in the clocks.
const LONGEST_MICROS: u64 = 20_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Fed,
    Iteration(u64),
    Complete,
    Announced,
}

/// Why a node was the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Why {
    /// Its host withheld a third of the time that it asked for.
    Stolen,
    /// It was computing for half of the time since the median node had finished.
    Work,
    /// It was on disk for half of that time.
    Disk,
    /// It lacked a core for half of that time.
    Crowded,
    /// None of those.
    Waiting,
}

/// The phases of some epochs.
#[derive(Default)]
pub(crate) struct Phases(BTreeMap<Phase, Figures>);

#[derive(Default)]
struct Figures {
    /// For each epoch, when each of [`SHARES`] had finished.
    finished: Vec<[u64; SHARES.len()]>,
    /// All nodes' microseconds, from when 90% had finished the phase before until 90% had finished this.
    spent: [u64; Doing::COLUMNS.len()],
    why: BTreeMap<Why, usize>,
}

impl Phases {
    /// Takes in an epoch, whose times count from `start`.
    pub fn add(&mut self, merged: &Merged, start: u64) {
        let phases = finishes(merged, start);
        let end = phases.values().flatten().map(|it| it.0).max().unwrap_or(start);
        let times = start..end.min(start.saturating_add(LONGEST_MICROS));
        let activity = |&node| (node, Activity::new(merged, node, times.clone()));
        let activities = BTreeMap::from_iter(merged.events.keys().map(activity));
        let mut began = start;
        for (phase, nodes) in phases {
            let [median, most, last] = SHARES.map(|it| nodes[(nodes.len() * it).div_ceil(100) - 1]);
            let figures = self.0.entry(phase).or_default();
            figures.finished.push([median, most, last].map(|it| it.0.saturating_sub(start)));
            for (sum, (doing, _)) in figures.spent.iter_mut().zip(Doing::COLUMNS) {
                *sum += nodes
                    .iter()
                    .map(|it| activities[&it.1].micros(began..most.0, doing))
                    .sum::<u64>();
            }
            let why = why(&merged.events[&last.1], &activities[&last.1], median.0..last.0);
            *figures.why.entry(why).or_default() += 1;
            began = began.max(most.0);
        }
    }
}

/// For each phase, when each node that took part finished it, earliest first.
fn finishes(merged: &Merged, start: u64) -> BTreeMap<Phase, Vec<(u64, u64)>> {
    let root_of = |node| merged.roots.get(&node);
    let winner = merged.marks("complete").first().map(|it| root_of(it.0));
    let mut phases = BTreeMap::<Phase, BTreeMap<u64, u64>>::new();
    for (node, event) in merged.all().filter(|it| it.1.epoch == merged.epoch) {
        let is_member = Some(root_of(node)) == winner;
        let phase = match (event.kind, event.label) {
            (Kind::Mark, "announced") => Phase::Announced,
            (Kind::Mark, "fed") if is_member => Phase::Fed,
            (Kind::Mark, "complete") if is_member => Phase::Complete,
            (Kind::Step, _) if is_member && event.end() > start => {
                Phase::Iteration(event.iteration)
            }
            _ => continue,
        };
        let time = phases.entry(phase).or_default().entry(node).or_default();
        *time = event.end().max(*time);
    }
    let in_order = |nodes: BTreeMap<u64, u64>| {
        let mut nodes = Vec::from_iter(nodes.into_iter().map(|(node, time)| (time, node)));
        nodes.sort_unstable();
        nodes
    };
    phases.into_iter().map(|(phase, nodes)| (phase, in_order(nodes))).collect()
}

fn why(events: &[Event], activity: &Activity, times: Range<u64>) -> Why {
    let counted = |label| -> u64 {
        let is_wanted = |it: &&Event| (it.kind, it.label) == (Kind::Machine, label);
        let overlaps = |it: &&Event| it.at <= times.end && times.start <= it.end();
        events
            .iter()
            .filter(is_wanted)
            .filter(overlaps)
            .fold(0, |sum, it| it.cpu.saturating_add(sum))
    };
    let is_mostly = |doing| activity.micros(times.clone(), doing) * 2 > times.end - times.start;
    let reasons = [
        (Why::Stolen, counted("stolen") > counted("busy") / 2),
        (Why::Work, is_mostly(Doing::Computing)),
        (Why::Disk, is_mostly(Doing::Syncing)),
        (Why::Crowded, is_mostly(Doing::AwaitingCore)),
    ];
    reasons.into_iter().find(|it| it.1).map_or(Why::Waiting, |it| it.0)
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let heads = Doing::COLUMNS.map(|it| format!("  {}", it.1)).concat();
        writeln!(
            f,
            "{:16}{:>9}{:>9}{:>9}{heads}  why the last was last",
            "phase, median ms", "50%", "90%", "all"
        )?;
        for (phase, Figures { finished, spent, why }) in &self.0 {
            let name = match phase {
                Phase::Iteration(number) => format!("iteration {number}"),
                _ => format!("{phase:?}").to_lowercase(),
            };
            write!(f, "{name:16}")?;
            for share in 0..SHARES.len() {
                let mut times = Vec::from_iter(finished.iter().map(|it| it[share]));
                times.sort_unstable();
                write!(f, "{:>9}", ms(times[times.len() / 2]))?;
            }
            let sum = spent.iter().sum::<u64>().max(1);
            for (micros, (_, head)) in spent.iter().zip(Doing::COLUMNS) {
                write!(f, "  {:>1$}%", (micros * 100 + sum / 2) / sum, head.len() - 1)?;
            }
            let reasons = why.iter().map(|(why, count)| format!("{why:?} {count}").to_lowercase());
            writeln!(f, "  {}", Vec::from_iter(reasons).join(", "))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trace;

    /// Nine nodes take a step of 10 ms. The tenth does what is given, and ends at 50 ms.
    fn row_with_a_straggler(straggler: &[Event]) -> String {
        let complete = Event { epoch: 7, ..Event::new(Kind::Mark, "complete", 60_000) };
        let trace = |node| {
            let events = if node == 9 { straggler } else { &[step(0, 10_000, 10_000)] };
            Trace::new(node, 7, vec![0], &[events, &[complete]].concat())
        };
        let (traces, mut phases) = (Vec::from_iter((0..10).map(trace)), Phases::default());
        phases.add(&Merged::new(7, &traces), 0);
        let table = phases.to_string();
        Vec::from_iter(table.lines().nth(1).unwrap().split_whitespace()).join(" ")
    }

    fn step(at: u64, took: u64, cpu: u64) -> Event<'static> {
        Event { took, cpu, epoch: 7, iteration: 3, ..Event::new(Kind::Step, "step", at) }
    }

    #[test]
    fn the_tail_is_shown_with_its_cause() {
        let row = row_with_a_straggler(&[step(0, 50_000, 50_000)]);
        assert_eq!(row, "iteration 3 10.0 10.0 50.0 100% 0% 0% 0% 0% 0% work 1");
        let row = row_with_a_straggler(&[step(49_000, 1_000, 1_000)]);
        assert_eq!(row, "iteration 3 10.0 10.0 50.0 90% 0% 0% 0% 0% 10% waiting 1");
        let slow = step(0, 50_000, 10_000);
        assert!(row_with_a_straggler(&[slow]).ends_with("crowded 1"));
        let stolen = Event { took: 50_000, cpu: 40_000, ..Event::new(Kind::Machine, "stolen", 0) };
        assert!(row_with_a_straggler(&[stolen, slow]).ends_with("stolen 1"));
    }
}
