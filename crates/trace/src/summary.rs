//! Many epochs together: where each one's time went, and how long each sort of event takes.

use std::collections::BTreeMap;
use std::fmt;

use crate::event::{Event, Kind};
use crate::merged::Merged;
use crate::phases::Phases;
use crate::report::{Breakdown, Report, STAGES, ms, write_breakdown};

const NODES_SHOWN: usize = 12;

/// The figures of some epochs.
#[derive(Default)]
pub struct Summary {
    epochs: Vec<(u64, Breakdown, String)>,
    /// By what was measured and then by label: microseconds, each with its node.
    samples: BTreeMap<(&'static str, String), Vec<(u64, u64)>>,
    traces: usize,
    /// For how long each node has been on the critical paths.
    by_node: BTreeMap<u64, u64>,
    messages: usize,
    phases: Phases,
}

impl Summary {
    /// Takes in one more epoch.
    pub fn add(&mut self, merged: &Merged, report: &Report) {
        self.epochs.push((merged.epoch, report.breakdown(), report.longest_link()));
        report
            .time_by_node()
            .for_each(|(node, micros)| *self.by_node.entry(node).or_default() += micros);
        self.messages += report.messages();
        if report.length() > 0 {
            self.phases.add(merged, report.start);
        }
        self.traces += merged.events.len();
        let mut samples = BTreeMap::<_, Vec<_>>::new();
        for (node, event) in merged.all() {
            let mut add = |what, label, micros| {
                samples.entry((what, label)).or_default().push((micros, node))
            };
            let Event { label, took, waited, cpu, .. } = *event;
            match event.kind {
                Kind::Received => {
                    let what =
                        if event.lane == Event::BULK_LANE { "bulk message" } else { "message" };
                    let sent = merged.sending_of(node, event);
                    sent.into_iter()
                        .for_each(|it| add(what, label, event.at.saturating_sub(it.at)));
                }
                Kind::Turn | Kind::Flush => {
                    let thread = if event.kind == Kind::Turn { "control" } else { "flush" };
                    add("queued", thread, waited);
                    add("running", thread, took);
                }
                Kind::Step | Kind::Task => {
                    add("queued", label, waited);
                    add("running", label, took);
                    add("descheduled", label, took.saturating_sub(cpu));
                }
                Kind::Written if event.lane != Event::BULK_LANE => add("queued", "socket", waited),
                Kind::Machine if waited > 0 => add("queued", label, waited),
                Kind::Machine if label == "stolen" => {
                    add("stolen", "in 100 ms", cpu.saturating_mul(100_000) / took.max(1));
                }
                Kind::Disk => add("disk", label, took),
                Kind::Request if took > 0 => add("request", label, took),
                _ => {}
            }
        }
        for ((what, label), more) in samples {
            self.samples.entry((what, label.to_owned())).or_default().extend(more);
        }
    }

    fn write_samples(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let heads = ["p50", "p90", "p99", "worst"].map(|it| format!("{it:>8}")).concat();
        writeln!(f, "{:28}{:>10}{heads}", "all events, in ms", "per trace")?;
        for ((what, label), samples) in &self.samples {
            let mut samples = samples.clone();
            samples.sort_unstable();
            let percentile = |percent: usize| samples[(samples.len() - 1) * percent / 100];
            let cells = [50, 90, 99, 100].map(|it| format!("{:>8}", ms(percentile(it).0))).concat();
            let (name, each) =
                (format!("{what}: {label}"), samples.len() as f64 / self.traces as f64);
            writeln!(f, "{name:28}{each:>10.1}{cells} (node {})", percentile(100).1)?;
        }
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let heads = STAGES.map(|it| format!("{it:>10}")).concat();
        writeln!(f, "{:>7}{:>10}{heads}  longest stretch", "epoch", "ms")?;
        let mut sums = Breakdown::default();
        for (epoch, breakdown, longest) in &self.epochs {
            let stages = breakdown.map(|it| it.iter().sum::<u64>());
            let cells = stages.map(|it| format!("{:>10}", ms(it))).concat();
            writeln!(f, "{epoch:>7}{:>10}{cells}  {longest}", ms(stages.iter().sum()))?;
            let cells = sums.as_flattened_mut().iter_mut().zip(breakdown.as_flattened());
            cells.for_each(|(sum, more)| *sum += more);
        }
        writeln!(f)?;
        let count = self.epochs.len().max(1) as u64;
        write_breakdown(f, "mean ms", sums.map(|stage| stage.map(|sum| sum / count)))?;
        writeln!(f, "\nmessages on the path (mean): {}", self.messages as u64 / count)?;
        let mut nodes = Vec::from_iter(&self.by_node);
        nodes.sort_by_key(|it| std::cmp::Reverse(it.1));
        let nodes = nodes
            .iter()
            .take(NODES_SHOWN)
            .map(|&(node, sum)| format!("{node} ({})", ms(sum / count)));
        writeln!(f, "nodes longest on the path (mean ms): {}\n", Vec::from_iter(nodes).join(", "))?;
        writeln!(f, "{}", self.phases)?;
        self.write_samples(f)
    }
}
