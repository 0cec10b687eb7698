//! Plays a fraud team beside `tidewater bench`, and times what it reads.
//!
//! `cargo run --release --example readers -- HOST:PORT,… SECONDS FLAGS LOOK_UPS PATHS EXPORTS < WORKLOAD`
//!
//! It flags so many accounts, and follows the alerts of rings of up to 1,000. Meanwhile it makes so many
//! single look-ups and searches for a flagged account in each second, and keeps so many exports running.
//! Requests are timed from when they were due, and it says how many were never sent.
//! Last, it times a bulk look-up.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tidewater::client::{Batch, Client, Error, Format};
use tokio::task::JoinSet;

/// The most accounts that are kept to ask about.
const SAMPLE: usize = 2_000_000;
/// As in a service's pool of connections, the requests under way are at most those of this part of a second.
const UNDER_WAY_ONE_IN: usize = 20;

#[tokio::main]
async fn main() -> Result<()> {
    tidewater::allow_many_connections();
    let to = std::env::args().nth(1).context("give the nodes")?;
    let numbers: Vec<usize> =
        std::env::args().skip(2).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [seconds, flags, look_ups, paths, exports] = numbers[..] else {
        bail!("give HOST:PORT,… SECONDS FLAGS LOOK_UPS PATHS EXPORTS");
    };
    let client = Client::new(to.split(','))?;
    let accounts = Arc::new(sample());
    let rows =
        String::from_iter(accounts.iter().rev().take(flags).map(|it| format!("{it},true\n")));
    let batch = Batch::csv(format!("account,value\n{rows}"));
    let first = 2 + client.session("flags").await?.send(0, None, &batch).await?;
    client.announcements(Some(first - 1)).next().await?;
    println!("reading from epoch {first}");

    let node = to.split(',').next().unwrap_or_default();
    let [announced, alerted] = ["announcements?", "alerts?max_size=1000&"].map(|path| {
        let url = format!("http://{node}/v1/{path}from={first}");
        tokio::task::spawn_blocking(move || arrivals(&url, seconds))
    });
    let mut exporters = JoinSet::new();
    for client in std::iter::repeat_n(client.clone(), exports) {
        exporters.spawn(async move {
            while client.export("links", None, Format::Arrow, || Ok(io::sink())).await.is_ok() {}
        });
    }
    let pace = |rate, path: fn(u64) -> String| {
        paced(client.clone(), accounts.clone(), (rate, seconds), path)
    };
    let (looked_up, searched) = tokio::join!(
        pace(look_ups, |account| format!("/v1/accounts/{account}")),
        pace(paths, |account| format!("/v1/paths?from={account}&to_flagged=true")),
    );
    summarise("look-ups", look_ups * seconds, looked_up);
    summarise("paths", paths * seconds, searched);
    let lags = alerted.await??.into_iter().zip(announced.await??);
    summarise(
        "alerts after announcements",
        seconds,
        lags.map(|(alert, it)| Ok(alert - it)).collect(),
    );
    drop(exporters);

    let began = Instant::now();
    let found = client.rings(None).lookup(&accounts).await?.found.len();
    println!("bulk look-up: {:.0} accounts a second", found as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

/// Some of the accounts in the workload on standard input, each once, in a random order.
fn sample() -> Vec<u64> {
    let lines = io::stdin().lines().map_while(Result::ok);
    let accounts = lines.filter_map(|line| line.split(',').nth(1)?.parse().ok());
    let mut accounts = Vec::from_iter(BTreeSet::from_iter(accounts.take(SAMPLE)));
    fastrand::Rng::with_seed(1).shuffle(&mut accounts);
    accounts
}

/// When each of a stream's first events had arrived whole.
fn arrivals(url: &str, count: usize) -> Result<Vec<Instant>> {
    let lines = BufReader::with_capacity(1 << 20, reqwest::blocking::get(url)?).lines();
    let events = lines.map_while(Result::ok).filter(|line| line.starts_with("data:"));
    let (times, sizes): (Vec<_>, Vec<_>) =
        events.take(count).map(|it| (Instant::now(), it.len())).unzip();
    println!("{url}: {} bytes an event", sizes.iter().sum::<usize>() / count);
    Ok(times)
}

async fn paced(
    client: Client,
    accounts: Arc<Vec<u64>>,
    (rate, seconds): (usize, usize),
    path: fn(u64) -> String,
) -> Vec<Result<Duration, Error>> {
    let (began, mut requests) = (Instant::now(), JoinSet::new());
    let pool = Arc::new(tokio::sync::Semaphore::new(4.max(rate / UNDER_WAY_ONE_IN)));
    let clients = Vec::from_iter((0..client.node_count()).map(|steps| client.shifted(steps)));
    for (number, &account) in accounts.iter().cycle().take(rate * seconds).enumerate() {
        let due = began + Duration::from_secs_f64(number as f64 / rate as f64);
        tokio::time::sleep_until(due.into()).await;
        let client = clients[number % clients.len()].clone();
        let connection = pool.clone().acquire_owned().await;
        requests.spawn(async move {
            let _connection = connection;
            client.get(&path(account)).await.map(|_| due.elapsed())
        });
        if began.elapsed().as_secs() >= seconds as u64 {
            break;
        }
    }
    requests.join_all().await
}

fn summarise(what: &str, due: usize, outcomes: Vec<Result<Duration, Error>>) {
    if outcomes.len() < due {
        println!("{what}: fell behind, so the times omit {} of {due}", due - outcomes.len());
    }
    let mut times = Vec::from_iter(outcomes.iter().flatten());
    times.sort_unstable();
    if let Some(worst) = times.last() {
        let [p50, p99] = [50, 99].map(|percent| times[(times.len() * percent).div_ceil(100) - 1]);
        println!("{what}: {} at p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}", times.len());
    }
    if let Some(Err(error)) = outcomes.iter().find(|it| it.is_err()) {
        println!("{what}: {} failed, the first with: {error}", outcomes.len() - times.len());
    }
}
