//! Compares what one history costs when it is given through different inputs, with no ledger or network.
//!
//! `cargo run --release --example inputs -- LINKS THREADS [text] [sightings|keyed] [limit] [flags]`
//!
//! The graph has so many links between customers and devices, in small rings. In each epoch one link in 200
//! goes and another comes. A link that goes is a change, whether it is removed or lapses.

#[path = "../../rings/examples/cpu/mod.rs"]
mod cpu;

use std::error::Error;
use std::time::{Duration, Instant};

use tidewater::{Epoch, Ids, Record, Timestamp, encode_batch};
use tidewater_fraud::{FLAGS, HUB_LIMITS, KEYED_LINKS, KeyedLink, Op, SIGHTINGS, dataflow};
use tidewater_pool::Standalone;
use tidewater_rings::{LINKS, Limits, mix};

use self::cpu::cpu;

const LIFETIME: u64 = 200;
const TIMED_EPOCHS: u64 = 50;
const BATCH: usize = 8192;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [links, threads, uses @ ..] = &arguments[..] else {
        return Err("give LINKS THREADS".into());
    };
    let (links, threads) = (links.parse()?, threads.parse()?);
    let uses = |word: &str| uses.iter().any(|it| it == word);
    let kinds = ["customer", "device"].map(String::from);
    let ids = if uses("text") { Ids::Text { kinds: kinds.to_vec() } } else { Ids::Numbers };
    let job = move |scope: &_| dataflow(scope, &ids, Limits::default());
    let run = Standalone::start(job, threads as u32, threads)?;
    match uses("text") {
        true => measure(&run, links, uses, |it| format!("{}:{it:016x}", kinds[it as usize % 2])),
        false => measure(&run, links, uses, mix),
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|it| it.starts_with("VmRSS")).unwrap_or_default());
    Ok(())
}

fn measure<A: Record>(
    run: &Standalone,
    links: u64,
    uses: impl Fn(&str) -> bool,
    id: impl Fn(u64) -> A,
) {
    let each = links / LIFETIME;
    let pair = |link: u64| (id(mix(link) % (2 * links) * 2), id(mix(!link) % links * 2 + 1));
    let born_in = |epoch: u64| (epoch * each..(epoch + 1) * each).map(pair);
    if uses("limit") {
        run.feed(HUB_LIMITS, Epoch(0), &[("*".to_owned(), 100u64)]);
    }
    if uses("flags") {
        run.feed(FLAGS, Epoch(0), &Vec::from_iter((0..100_000).map(|it| (id(2 * it), true))));
    }
    let (mut latencies, mut spent) = (Vec::new(), Duration::ZERO);
    for epoch in 0..LIFETIME + TIMED_EPOCHS {
        let (input, batches) = if uses("sightings") {
            let until = Timestamp((epoch + LIFETIME) as i64);
            let rows = Vec::from_iter(born_in(epoch).map(|pair| (pair, until)));
            (SIGHTINGS, Vec::from_iter(rows.chunks(BATCH).map(encode_batch)))
        } else if uses("keyed") {
            let numbers = |epoch: u64| epoch * each..(epoch + 1) * each;
            let key = |link: u64| link.to_string().into();
            let come =
                numbers(epoch).map(|it| Op::Link { key: key(it), pair: pair(it), until: None });
            let gone = epoch.checked_sub(LIFETIME).into_iter().flat_map(numbers);
            let ops = come
                .chain(gone.map(|it| Op::Delete { key: key(it), until: None }))
                .chain([Op::Horizon]);
            let row = |op| KeyedLink { source: "links".into(), version: epoch.into(), op };
            let rows = Vec::from_iter(ops.map(row));
            (KEYED_LINKS, Vec::from_iter(rows.chunks(BATCH).map(encode_batch)))
        } else {
            let gone = epoch.checked_sub(LIFETIME).into_iter().flat_map(born_in).map(|it| (it, -1));
            let rows = Vec::from_iter(born_in(epoch).map(|pair| (pair, 1i8)).chain(gone));
            (LINKS, Vec::from_iter(rows.chunks(BATCH).map(encode_batch)))
        };
        let (before, began) = (cpu(), Instant::now());
        batches.into_iter().for_each(|batch| run.engine().feed(input, Epoch(epoch), batch));
        run.engine().set_closed_at(Epoch(epoch), epoch as i64);
        run.engine().close(Epoch(epoch), false);
        run.wait_for(Epoch(epoch));
        if epoch >= LIFETIME {
            latencies.push(began.elapsed());
            spent += cpu() - before;
        }
    }
    latencies.sort();
    let (cost, median) = (spent / (2 * each * TIMED_EPOCHS) as u32, latencies[latencies.len() / 2]);
    println!(
        "{cost:?} of CPU a change; an epoch takes {median:.1?}, and at worst {:.1?}",
        latencies[latencies.len() - 1]
    );
}
