//! Measures a generated graph, and prints its figures as they would be at scale 1.
//!
//! `cargo run --release -p tidewater-workload --example statistics -- identity 0.01 12`

use std::time::Instant;

use hashbrown::{HashMap, HashSet};
use tidewater_workload::oracle::{Graph, Rings};
use tidewater_workload::{Part, Recipe, Workload};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [shape, scale, epochs] = &arguments[..] else {
        return Err("give a shape, a scale and a number of epochs".into());
    };
    let scale: f64 = scale.parse()?;
    let workload = Workload::new(Recipe::new(shape.parse()?, scale, 1))?;
    let millions = |count: usize| format!("{:.3}M", count as f64 / scale / 1e6);

    let started = Instant::now();
    let initial = workload.changes(0, Part::WHOLE);
    let speed = initial.len() as f64 / started.elapsed().as_secs_f64() / 1e6;
    println!("epoch 0: {} rows, made at {speed:.0}M a second", millions(initial.len()));
    let mut graph = Graph::default();
    graph.apply(initial);
    let mut rings = graph.rings();
    describe_rings(&rings, millions);
    describe_links(&graph, workload.hot_account(), millions);

    for epoch in 1..epochs.parse()? {
        let changes = workload.changes(epoch, Part::WHOLE);
        let all = changes.len();
        let removes = changes.iter().filter(|change| change.delta < 0).count();
        let hot = changes.iter().filter(|change| change.to == workload.hot_account()).count();
        graph.apply(changes);
        let before = std::mem::replace(&mut rings, graph.rings());
        let [all, removes, hot, moved] =
            [all, removes, hot, relabelled(&before, &rings)].map(millions);
        let upheaval = workload.upheaval(epoch).map_or(String::new(), |kind| format!(", {kind:?}"));
        println!(
            "epoch {epoch}: {all} changes, {removes} removes, {hot} hot, {moved} relabelled{upheaval}"
        );
    }
    Ok(())
}

fn relabelled(before: &Rings, after: &Rings) -> usize {
    let moved = after.iter().filter(|&(account, ring)| before.ring(account) != ring).count();
    moved + before.iter().filter(|&(account, _)| after.ring(account) == account).count()
}

fn describe_rings(rings: &Rings, millions: impl Fn(usize) -> String) {
    let mut sizes = HashMap::<u64, usize>::new();
    rings.iter().for_each(|(_, ring)| *sizes.entry(ring).or_insert(1) += 1);
    let mut sizes: Vec<usize> = sizes.into_values().collect();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let [accounts, count, largest] = [sizes.iter().sum(), sizes.len(), sizes[0]].map(millions);
    println!("{accounts} linked accounts in {count} rings; the largest has {largest}");
    let above = [10, 100, 1000].map(|size| sizes.partition_point(|&other| other >= size));
    println!(
        "unscaled: next largest {:?}; rings of at least 10, 100, 1000: {above:?}",
        sizes.get(1..4)
    );
}

fn describe_links(graph: &Graph, hot: u64, millions: impl Fn(usize) -> String) {
    let mut neighbours = HashMap::<u64, Vec<u64>>::new();
    for (from, to) in graph.links() {
        neighbours.entry(from).or_default().push(to);
        neighbours.entry(to).or_default().push(from);
    }
    let others = neighbours.iter().filter(|&(&account, _)| account != hot);
    let busiest = others.map(|(_, linked)| linked.len()).max().unwrap_or(0);
    let [links, on_hot, busiest] =
        [graph.links().count(), neighbours[&hot].len(), busiest].map(millions);
    println!("{links} links; the hot account has {on_hot}, and the next busiest {busiest}");

    let (mut seen, mut level, mut widths) = (HashSet::<u64>::from([hot]), vec![hot], Vec::new());
    while !level.is_empty() {
        widths.push(level.len());
        let reached = level.iter().flat_map(|account| &neighbours[account]).copied();
        level = reached.filter(|&account| seen.insert(account)).collect();
    }
    println!("unscaled: accounts at each distance from the hot account: {widths:?}");
}
