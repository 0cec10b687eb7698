//! Times the engine over bare TCP under different pacing, with no ledger and no computation.
//!
//! Run the same command on every machine, giving each its own place in the list of hosts:
//!
//! ```text
//! network PLACE HOST:PORT,HOST:PORT,… TRIAL…
//! network 0 a:7000,b:7000 phases=10,records=1000 phases=1,deep=1000,most_direct=0,rest_us=0
//! ```
//!
//! The first machine prints each trial's milliseconds an epoch. `journal/pacing.md` has results.

mod traffic;

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tidewater_dataflow::{Dataflow, Engine, Epoch, Generation, Pacing, Rank, Setup, Wake};
use tidewater_pool::{Bell, Pool};
use traffic::Traffic;

const WARM_UP_EPOCHS: usize = 2;

struct Signals(Bell, mpsc::SyncSender<()>);

impl Wake for Signals {
    fn work(&self) {
        self.0.ring();
    }
    fn flush(&self) {
        _ = self.1.try_send(());
    }
    fn completed(&self) {
        self.flush();
    }
}

fn main() -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [place, hosts, trials @ ..] = &arguments[..] else { panic!("see the top of main.rs") };
    let (rank, hosts): (u32, Vec<_>) =
        (place.parse().expect("a place"), hosts.split(',').collect());
    let pool = Pool::new(thread::available_parallelism()?.get());
    let (signal, woken) = mpsc::sync_channel(1);
    let wake = Arc::new(Signals(pool.bell(), signal));
    // Every engine is built first, so that no packet finds its trial missing.
    let plans = (0..).zip(trials).map(|(number, trial)| plan(trial, number, rank, &hosts, &wake));
    let (engines, epochs): (Vec<_>, Vec<_>) = plans.unzip();
    let mut sockets = connect(rank, &hosts, &engines)?;

    for (number, (engine, epochs)) in engines.iter().zip(epochs).enumerate() {
        pool.run(Some(engine.clone()));
        let mut times = run(engine, number as u8, epochs, &mut sockets, &woken)?;
        let sent = engine.traffic();
        times.sort();
        let ms = |place: usize| times[place].as_secs_f64() * 1e3;
        let (middle, worst, each) = (ms(times.len() / 2), ms(times.len() - 1), epochs as u64);
        let (data, progress) = (sent.data_packets / each, sent.progress_packets / each);
        let trial = &trials[number];
        println!(
            "{trial}: p50 {middle:.1} worst {worst:.1}; sent {data} data, {progress} progress"
        );
    }
    thread::sleep(Duration::from_secs(1));
    Ok(())
}

fn plan(
    trial: &str,
    number: u64,
    rank: u32,
    hosts: &[&str],
    wake: &Arc<Signals>,
) -> (Arc<Engine>, usize) {
    let pairs = trial.split(',').map(|pair| pair.split_once('=').expect("name=number"));
    let given: BTreeMap<_, u32> =
        pairs.map(|(name, n)| (name, n.parse().expect("number"))).collect();
    let get = |name, default| given.get(name).copied().unwrap_or(default);
    let micros =
        |name, default| given.get(name).map_or(default, |n| Duration::from_micros((*n).into()));
    let traffic = Traffic {
        phases: get("phases", 1),
        records: get("records", 0),
        hops: get("hops", 1),
        deep: get("deep", 0),
        lock_step: get("lock_step", 0) == 1,
    };
    let (ranks, usual) = (hosts.len() as u32, Pacing::for_ranks(hosts.len() as u32));
    let pacing = Pacing {
        most_direct: get("most_direct", usual.most_direct),
        fan_in: get("fan_in", usual.fan_in),
        rest_per_packet: micros("rest_us", usual.rest_per_packet),
        longest_rest: micros("longest_rest_us", usual.longest_rest),
        report_gap: micros("gap_us", usual.report_gap),
        longest_hold: micros("hold_us", usual.longest_hold),
        ..usual
    };
    let placement = (0..get("workers", 8 * ranks)).map(|worker| Rank(worker % ranks)).collect();
    let (generation, rank) = (Generation(number), Rank(rank));
    let setup = Setup { generation, ranks, rank, placement, secret: 1, first_epoch: Epoch(0) };
    let dataflow: Dataflow = Arc::new(move |scope| traffic::build(scope, traffic));
    let engine = Engine::with_pacing(&dataflow, setup, pacing, wake.clone()).expect("it builds");
    (Arc::new(engine), WARM_UP_EPOCHS + get("epochs", 12) as usize)
}

/// Closes each epoch as soon as the last is complete, and returns how long each took.
fn run(
    engine: &Engine,
    trial: u8,
    epochs: usize,
    sockets: &mut [TcpStream],
    woken: &mpsc::Receiver<()>,
) -> io::Result<Vec<Duration>> {
    let (start, mut ends) = (Instant::now(), Vec::new());
    engine.start();
    engine.close(Epoch(0), false);
    loop {
        for completion in engine.take_completed() {
            ends.push(start.elapsed());
            if ends.len() < epochs {
                engine.close(completion.epoch.next(), false);
            }
        }
        let flush = engine.flush(start.elapsed());
        let mut frames: BTreeMap<Rank, Vec<u8>> = BTreeMap::new();
        for (to, packet) in flush.packets {
            let header = (packet.len() as u32).to_le_bytes();
            frames.entry(to).or_default().extend([&header[..], &[trial], &packet].concat());
        }
        frames.iter().try_for_each(|(to, frames)| sockets[to.index()].write_all(frames))?;
        if ends.len() == epochs {
            return Ok(ends[WARM_UP_EPOCHS - 1..]
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .collect());
        }
        let wait = flush.again.map_or(Duration::MAX, |at| at.saturating_sub(start.elapsed()));
        _ = woken.recv_timeout(wait);
    }
}

/// One connection for each pair, by rank, each with a thread that reads it.
fn connect(rank: u32, hosts: &[&str], engines: &[Arc<Engine>]) -> io::Result<Vec<TcpStream>> {
    let port = hosts[rank as usize].rsplit(':').next().expect("HOST:PORT");
    let listener = TcpListener::bind(format!("0.0.0.0:{port}"))?;
    let mut sockets = BTreeMap::new();
    for peer in 0..=rank {
        let attempt = |_| TcpStream::connect(hosts[peer as usize]).inspect_err(|_| pause()).ok();
        let mut socket = (0..600).find_map(attempt).expect("a peer never came up");
        socket.write_all(&rank.to_le_bytes())?;
        sockets.insert(peer, socket);
    }
    for socket in listener.incoming().take(hosts.len() - rank as usize) {
        let (mut socket, mut peer) = (socket?, [0; 4]);
        socket.read_exact(&mut peer)?;
        sockets.insert(u32::from_le_bytes(peer), socket);
    }
    for (&peer, socket) in &sockets {
        socket.set_nodelay(true)?;
        let (socket, engines) = (socket.try_clone()?, engines.to_vec());
        thread::spawn(move || read(Rank(peer), socket, &engines));
    }
    Ok(sockets.into_values().collect())
}

fn read(from: Rank, socket: TcpStream, engines: &[Arc<Engine>]) -> io::Result<()> {
    let (mut socket, mut header) = (BufReader::with_capacity(1 << 16, socket), [0; 5]);
    loop {
        socket.read_exact(&mut header)?;
        let [length @ .., trial] = header;
        let mut packet = vec![0; u32::from_le_bytes(length) as usize];
        socket.read_exact(&mut packet)?;
        engines[usize::from(trial)].receive(from, packet.into());
    }
}

fn pause() {
    thread::sleep(Duration::from_millis(100));
}
