//! One epoch's story in words: its milestones, and its critical path.

use std::collections::BTreeMap;
use std::fmt;

use crate::event::{Event, Kind};
use crate::merged::Merged;
use crate::path::{Link, Spent, critical_path};

/// The parts into which a path is divided.
pub(crate) const STAGES: [&str; 4] = ["store", "close", "compute", "announce"];

/// Microseconds, by stage and then by how they were spent.
pub(crate) type Breakdown = [[u64; Spent::ALL.len()]; STAGES.len()];

/// Where one epoch's time went.
pub struct Report<'a> {
    merged: &'a Merged<'a>,
    path: Vec<Link<'a>>,
    pub(crate) start: u64,
}

/// Microseconds, shown as milliseconds.
pub(crate) fn ms(micros: u64) -> String {
    format!("{:.1}", micros as f64 / 1000.0)
}

impl<'a> Report<'a> {
    /// Finds the critical path.
    pub fn new(merged: &'a Merged<'a>) -> Self {
        let path = critical_path(merged);
        let start = path.first().map_or(0, |it| it.end - it.spent.iter().sum::<u64>());
        Report { merged, path, start }
    }

    /// The length of that path, in microseconds.
    pub fn length(&self) -> u64 {
        self.path.last().map_or(0, |it| it.end - self.start)
    }

    /// Whether the path leads through the epoch's completion. It cannot if the trace of that root is missing.
    pub fn is_whole(&self) -> bool {
        self.path
            .iter()
            .any(|it| (it.event.label, it.event.epoch) == ("complete", self.merged.epoch))
    }

    pub(crate) fn breakdown(&self) -> Breakdown {
        let (mut breakdown, mut stage) = (Breakdown::default(), 0);
        for Link { event, spent, .. } in &self.path {
            stage = stage.max(match event.label {
                "propose batch" | "propose close" | "append" | "log" => 1,
                "step" | "records" | "report" | "advance" => 2,
                _ => 0,
            });
            breakdown[stage].iter_mut().zip(spent).for_each(|(sum, more)| *sum += more);
            if (event.label, event.epoch) == ("complete", self.merged.epoch) {
                stage = 3;
            }
        }
        breakdown
    }

    /// How many messages are on that path.
    pub(crate) fn messages(&self) -> usize {
        self.path.iter().filter(|it| it.event.kind == Kind::Sent).count()
    }

    /// Each link's microseconds, with its node. A message's flight is shared between its two ends.
    pub(crate) fn time_by_node(&self) -> impl Iterator<Item = (u64, u64)> {
        self.path.iter().flat_map(|Link { node, event, spent, .. }| {
            let shared =
                if event.kind == Kind::Sent { spent[Spent::InFlight as usize] / 2 } else { 0 };
            [(*node, spent.iter().sum::<u64>() - shared), (event.peer, shared)]
        })
    }

    /// The link that took longest, in words.
    pub(crate) fn longest_link(&self) -> String {
        let spent =
            self.path.iter().flat_map(|it| Spent::ALL.map(|way| (it.spent[way as usize], way, it)));
        spent.max_by_key(|it| it.0).map_or(String::new(), |(micros, way, link)| {
            format!("{} {way}: node {}, {}", ms(micros), link.node, describe(&link.event))
        })
    }

    fn since_start(&self, time: u64) -> String {
        format!("{:.1}", (time as f64 - self.start as f64) / 1000.0)
    }

    fn write_milestones(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut milestones = BTreeMap::<String, Vec<(u64, u64)>>::new();
        for (node, event) in self.merged.all().filter(|it| it.1.epoch == self.merged.epoch) {
            let root = self.merged.roots.get(&node).unwrap_or(&node);
            let name = match (event.kind, event.label) {
                (Kind::Request, "close") => "close asked for".to_owned(),
                (Kind::Mark, label @ ("closed" | "announced")) => label.to_owned(),
                (Kind::Mark, "reached") => format!("iteration {} (root {root})", event.iteration),
                (Kind::Mark, label @ ("cut off" | "fed" | "complete")) => {
                    format!("{label} (root {root})")
                }
                _ => continue,
            };
            milestones.entry(name).or_default().push((event.at, node));
        }
        milestones.values_mut().for_each(|times| times.sort());
        let mut milestones = Vec::from_iter(milestones);
        milestones.sort_by_key(|(_, times)| times[times.len() / 2]);
        writeln!(f, "{:28}{:>11}{:>9}{:>9}", "milestone, in ms", "first node", "median", "last")?;
        for (name, times) in milestones {
            let ends = [0, times.len() / 2, times.len() - 1].map(|place| times[place]);
            let [first, median, last] = ends.map(|it| self.since_start(it.0));
            writeln!(f, "{name:28}{first:>11}{median:>9}{last:>9} (node {})", ends[2].1)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Merged { epoch, events, .. } = self.merged;
        writeln!(
            f,
            "epoch {epoch} took {} ms, by the traces of {} nodes\n",
            ms(self.length()),
            events.len()
        )?;
        self.write_milestones(f)?;
        writeln!(f, "\n{:>8}{:>6}  {:56}how the ms were spent", "until", "node", "critical path")?;
        for Link { node, event, end, spent } in &self.path {
            let ways = Spent::ALL.iter().zip(spent).filter(|it| *it.1 >= 50);
            let ways = Vec::from_iter(ways.map(|(way, &micros)| format!("{} {way}", ms(micros))));
            let line = format!(
                "{:>8}{node:>6}  {:55} {}",
                self.since_start(*end),
                describe(event),
                ways.join(", ")
            );
            writeln!(f, "{}", line.trim_end())?;
        }
        writeln!(f)?;
        write_breakdown(f, "ms of the path", self.breakdown())
    }
}

pub(crate) fn write_breakdown(
    f: &mut fmt::Formatter,
    title: &str,
    stages: Breakdown,
) -> fmt::Result {
    let mut row = |name: &str, sum: String, cells: [String; Spent::ALL.len()]| {
        writeln!(f, "{name:16}{sum:>8}{}", cells.map(|it| format!("{it:>13}")).concat())
    };
    row(title, "in all".to_owned(), Spent::ALL.map(|it| it.to_string()))?;
    let sums = Spent::ALL.map(|way| stages.iter().map(|it| it[way as usize]).sum());
    let mut rows = STAGES.into_iter().zip(stages).chain([("in all", sums)]);
    rows.try_for_each(|(name, spent)| row(name, ms(spent.iter().sum()), spent.map(ms)))
}

fn describe(event: &Event) -> String {
    let Event { label, peer, bytes, index, worker, epoch, iteration, round, count, sent, .. } =
        event;
    match event.kind {
        Kind::Sent if *index == 0 => format!("{label} to node {peer}, {bytes} bytes"),
        Kind::Sent => format!("{label} {index} to node {peer}, {bytes} bytes"),
        Kind::Step => {
            format!("worker {worker} at ({epoch}, {iteration}, {round}): {count} in, {sent} out")
        }
        Kind::Disk => format!("write to disk: {label}"),
        Kind::Request => format!("request: {label}"),
        _ => label.to_string(),
    }
}
