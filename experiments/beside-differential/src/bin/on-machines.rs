//! One machine's part in a comparison on many. `scripts/collections-bench.py` runs it.
//!
//! ```sh
//! cargo build --release --features machines
//! JOB=components on-machines init|node|form …                             # a Tidewater job
//! JOB=components on-machines feed HOSTS NODES CHANGES SECONDS               # its producer
//! JOB=components on-machines timely HOSTS NODES CHANGES SECONDS INDEX THREADS
//! ```
//!
//! The producer, and timely's first process, print each epoch's milliseconds and digest.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use arrow_array::{ArrayRef, Int8Array, RecordBatch, UInt64Array};
use beside_differential::theirs::Pace;
use beside_differential::workload::{Changes, Workload};
use beside_differential::{ours, theirs};
use tidewater::client::{Batch, Client};
use tidewater::{Collection, Job};
use tokio::task::JoinSet;

const PORT: usize = 7400;
/// Each of timely's processes has its own port from here on, so that they can share a machine.
const TIMELY_PORT: usize = 7500;
const ROWS_PER_BATCH: u64 = 250_000;
const MOST_EPOCHS: u64 = 1000;
const REST: Duration = Duration::from_secs(5);

tidewater::row! { struct Change { from: u64, to: u64, delta: i8 } }

fn main() -> ExitCode {
    let name = std::env::var("JOB").expect("JOB names the job");
    let arguments = Vec::from_iter(std::env::args().skip(1));
    if let [role, hosts, numbers @ ..] = &arguments[..]
        && (role == "feed" || role == "timely")
    {
        return tidewater::exit(play(name, &Vec::from_iter(hosts.split(',')), numbers));
    }
    let job = Job::new(&name.clone(), move |scope| {
        let change = |it: Change| ((it.from, it.to), it.delta);
        ours::dataflow(&name, &Collection::input(scope, "edges", change));
    });
    tidewater::main(job.input::<Change>("edges"))
}

fn play(name: String, hosts: &[&str], numbers: &[String]) -> Result<()> {
    let numbers: Vec<u64> = numbers.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    let (&[nodes, changes, seconds], process) = numbers.split_first_chunk().context("too few")?;
    let workload = Workload { nodes, changes, epochs: MOST_EPOCHS };
    let pace = Pace { rest: REST, longest: Duration::from_secs(seconds) };
    match *process {
        [] => tokio::runtime::Runtime::new()?.block_on(feed(hosts, workload, pace)),
        [index, threads] => {
            let (process, threads) = (index as usize, threads as usize);
            let host = |it| if it == process { "0.0.0.0" } else { hosts[it] };
            let addresses = (0..hosts.len()).map(|it| format!("{}:{}", host(it), TIMELY_PORT + it));
            let communication = timely::CommunicationConfig::Cluster {
                threads,
                process,
                addresses: addresses.collect(),
                report: false,
                zerocopy: false,
            };
            let config = timely::Config { communication, worker: Default::default() };
            let mut digest = 0u64;
            for (time, change) in theirs::run(name, config, workload, pace) {
                digest = digest.wrapping_add(change);
                print(time, &format!("{digest:016x}"));
            }
            Ok(())
        }
        _ => bail!("give INDEX and THREADS, or neither"),
    }
}

/// An epoch's time runs from before its changes are sent until its announcement has come.
async fn feed(hosts: &[&str], workload: Workload, pace: Pace) -> Result<()> {
    let client = Client::new(hosts.iter().map(|host| format!("{host}:{PORT}")))?;
    let (mut announcements, mut uploads) = (client.announcements(Some(0)), JoinSet::new());
    let (parts, start) = ((2 * workload.nodes).div_ceil(ROWS_PER_BATCH), Instant::now());
    for node in 0..hosts.len() {
        let producer = client.shifted(node).producer("edges", &format!("part-{node}"));
        let own = (node as u64..parts).step_by(hosts.len());
        uploads.spawn(async move {
            for (sequence, part) in (0..).zip(own) {
                producer.send(sequence, Some(0), &batch(&workload.load(part, parts))?).await?;
            }
            anyhow::Ok(())
        });
    }
    uploads.join_all().await.into_iter().collect::<Result<()>>()?;
    eprintln!("the upload took {:.1?}", start.elapsed());
    client.close(0).await?;
    let digest = announcements.next().await?.digest;
    print(start.elapsed(), &digest);

    tokio::time::sleep(pace.rest).await;
    let (producer, began) = (client.producer("edges", "changes"), Instant::now());
    for epoch in (1..=workload.epochs).take_while(|_| began.elapsed() < pace.longest) {
        let (changes, start) = (batch(&workload.epoch(epoch))?, Instant::now());
        let (sent, closed) = tokio::join!(
            producer.send(epoch, Some(epoch), &changes),
            producer.close_after(1, epoch, 0, 1)
        );
        (_, _) = (sent?, closed?);
        let digest = announcements.next().await?.digest;
        print(start.elapsed(), &digest);
    }
    Ok(())
}

fn batch(changes: &Changes) -> Result<Batch> {
    let columns: [(_, ArrayRef); 3] = [
        ("from", Arc::new(UInt64Array::from_iter_values(changes.iter().map(|it| it.0.0)))),
        ("to", Arc::new(UInt64Array::from_iter_values(changes.iter().map(|it| it.0.1)))),
        ("delta", Arc::new(Int8Array::from_iter_values(changes.iter().map(|it| it.1 as i8)))),
    ];
    Ok(Batch::arrow(&RecordBatch::try_from_iter(columns)?)?)
}

fn print(time: Duration, digest: &str) {
    println!("{:.2} {digest}", time.as_secs_f64() * 1e3);
}
