//! Runs the job as ranks of one worker on one thread, each with a clock that its steps' CPU time advances.
//! So one core gives the latency that as many quiet cores would. Every digest is checked.
//!
//! `cargo run --release -- SHAPE SCALE [EPOCHS EPOCH_MS WORKERS SEED]`
//!
//! `V=1` prints each worker's CPU and each epoch's latency, and `PERF=FILE` profiles the epochs that count. For release
//! 0.5, which sets the allocator itself, copy this folder into its checkout and give `--features old`.

use bytes::Bytes;
use std::{cmp::Reverse, collections::BinaryHeap, env, sync::Arc, time::Duration};
use tidewater_dataflow::*;
use tidewater_rings::{Change, LINKS};
use tidewater_workload::{Part, Recipe, Workload, oracle};
#[cfg(not(feature = "old"))]
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn cpu() -> u64 {
    let mut t = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut t) };
    t.tv_sec as u64 * 1_000_000_000 + t.tv_nsec as u64
}
struct Sim {
    engines: Vec<Engine>,
    inbox: Vec<BinaryHeap<Reverse<(u64, u64, u32, Bytes)>>>,
    free: Vec<u64>,
    wake: Vec<u64>,
    busy: Vec<u64>,
    now: u64,
    seq: u64,
    bytes: u64,
    done: Vec<(u64, u64)>,
    scratch: Scratch,
    batches: usize,
    hop: u64,
}
impl Sim {
    fn step(&mut self, until: u64) -> bool {
        let due = |r: usize| {
            self.wake[r].min(self.inbox[r].peek().map_or(u64::MAX, |it| it.0.0)).max(self.free[r])
        };
        let r = (0..self.engines.len()).min_by_key(|&r| due(r)).unwrap();
        let at = due(r);
        if at > until {
            self.now = self.now.max(until);
            return false;
        }
        assert!(at < u64::MAX, "stuck");
        self.now = self.now.max(at);
        let e = &self.engines[r];
        while self.inbox[r].peek().is_some_and(|it| it.0.0 <= at) {
            let (_, _, from, p) = self.inbox[r].pop().unwrap().0;
            e.receive(Rank(from), p);
        }
        let mut took = 0;
        if e.busy_workers() > 0 {
            let t = cpu();
            e.work(&mut self.scratch);
            took = cpu() - t;
        }
        let end = at + took + 1000;
        self.busy[r] += took;
        self.free[r] = end;
        let flush = e.flush(Duration::from_nanos(end));
        for (to, p) in flush.packets {
            self.seq += 1;
            self.bytes += p.len() as u64;
            self.inbox[to.index()].push(Reverse((end + self.hop, self.seq, r as u32, p)));
        }
        self.wake[r] = if e.busy_workers() > 0 {
            end
        } else {
            flush.again.map_or(u64::MAX, |it| it.as_nanos() as u64)
        };
        for done in e.take_completed() {
            if r == 0 {
                self.done.push((
                    end,
                    self.done.last().map_or(0, |it| it.1).wrapping_add(done.digest_change),
                ));
                self.engines.iter().for_each(|it| it.set_horizons(Horizons::behind(done.epoch)));
            }
        }
        assert_eq!(e.failure(), None);
        true
    }
    fn until(&mut self, t: u64) {
        while self.step(t) {}
    }
    fn feed(&mut self, epoch: u64, changes: &[tidewater_workload::Change], most: usize) {
        for batch in changes.chunks(most.max(1)) {
            self.batches += 1;
            let r = 7 * self.batches % self.engines.len();
            let batch = Vec::from_iter(batch.iter().map(|it| Change {
                from: it.from,
                to: it.to,
                delta: it.delta,
            }));
            self.engines[r].feed(LINKS, Epoch(epoch), encode_batch(&batch));
            self.wake[r] = self.now;
        }
    }
    fn close(&mut self, epoch: u64) {
        self.engines.iter().for_each(|it| it.close(Epoch(epoch), false));
        self.wake.fill(self.now);
    }
}
fn main() {
    let a: Vec<String> = env::args().collect();
    let arg = |i: usize, d: u64| a.get(i).map_or(d, |it| it.parse().unwrap());
    let (epochs, period, n, seed) =
        (arg(3, 15), arg(4, 250) * 1_000_000, arg(5, 32) as u32, arg(6, 1));
    let workload =
        Workload::new(Recipe::new(a[1].parse().unwrap(), a[2].parse().unwrap(), seed)).unwrap();
    let dataflow: Dataflow = Arc::new(tidewater_rings::dataflow);
    let pacing = Pacing { most_direct: n, window_bytes: 64 << 20, ..Pacing::for_ranks(8) };
    let engines = Vec::from_iter((0..n).map(|rank| {
        let setup = Setup {
            generation: Generation(0),
            ranks: n,
            rank: Rank(rank),
            placement: (0..n).map(Rank).collect(),
            secret: 7,
            first_epoch: Epoch(0),
        };
        Engine::with_pacing(&dataflow, setup, pacing, Arc::new(Polled))
            .inspect(Engine::start)
            .unwrap()
    }));
    let z = vec![0; n as usize];
    let hop = env::var("HOP_US").map_or(100, |it| it.parse().unwrap()) * 1000;
    let mut s = Sim {
        engines,
        inbox: vec![BinaryHeap::new(); n as usize],
        free: z.clone(),
        wake: z.clone(),
        busy: z.clone(),
        now: 0,
        seq: 0,
        bytes: 0,
        done: vec![],
        scratch: Scratch::default(),
        batches: 0,
        hop,
    };
    for piece in workload.pieces(0, Part::WHOLE, 50_000) {
        let changes = workload.changes(0, piece);
        s.feed(0, &changes, 8192);
        s.until(s.now + changes.len() as u64 * 30);
    }
    s.close(0);
    while s.done.is_empty() {
        s.step(u64::MAX);
    }
    let (load_ms, load_cpu) = (s.now / 1_000_000, s.busy.iter().sum::<u64>() as f64 / 1e9);
    let (start, warm, mut changed, mut perf) = (s.now, epochs / 3, 0, None);
    for epoch in 1..=epochs {
        if epoch == warm + 1 {
            (s.busy, s.bytes, changed) = (z.clone(), 0, 0);
            perf = env::var("PERF").ok().map(|out| {
                std::process::Command::new("perf")
                    .args([
                        "record",
                        "-q",
                        "-g",
                        "-F",
                        "3000",
                        "-o",
                        &out,
                        "-p",
                        &std::process::id().to_string(),
                    ])
                    .spawn()
                    .unwrap()
            });
        }
        let changes = workload.changes(epoch, Part::WHOLE);
        changed += changes.len();
        let (body, tail) = changes.split_at(changes.len() - changes.len() / 100);
        for (i, batch) in (1..).zip(body.chunks(body.len().div_ceil(10).max(1))) {
            s.until(start + (epoch - 1) * period + i * period / 11);
            s.feed(epoch, batch, (batch.len() / 8 + 1).min(8192));
        }
        s.until(start + epoch * period);
        s.feed(epoch, tail, 8192);
        s.close(epoch);
    }
    while s.done.len() <= epochs as usize {
        s.step(u64::MAX);
    }
    if let Some(mut p) = perf {
        unsafe { libc::kill(p.id() as i32, libc::SIGINT) };
        p.wait().unwrap();
    }
    let all = Vec::from_iter(
        (1..=epochs).map(|e| (s.done[e as usize].0 - start - e * period) as f64 / 1e6),
    );
    let mut l = all[warm as usize..].to_vec();
    l.sort_by(f64::total_cmp);
    let busy = Vec::from_iter(s.busy.iter().map(|&it| it as f64 / 1e6 / l.len() as f64));
    let (who, most) = busy.iter().enumerate().max_by(|a, b| a.1.total_cmp(b.1)).unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak: u64 = status
        .lines()
        .find_map(|it| it.strip_prefix("VmHWM:"))
        .unwrap()
        .split_whitespace()
        .next()
        .unwrap()
        .parse()
        .unwrap();
    let digests = Vec::from_iter(s.done.iter().map(|it| it.1));
    let bytes = s.bytes / changed.max(1) as u64;
    drop(s);
    assert_eq!(digests, oracle::digests(&workload, 0..epochs + 1).unwrap());
    println!(
        "{} {} seed={seed} p50={:.1} worst={:.1} ever={:.1} cpu={:.0} busiest={most:.1} who={who} bytes={bytes} mib={} load_ms={load_ms} load_cpu={load_cpu:.1}",
        a[0].rsplit('/').next().unwrap(),
        a[1],
        l[l.len() / 2],
        l[l.len() - 1],
        all.iter().copied().fold(0.0, f64::max),
        busy.iter().sum::<f64>(),
        peak >> 10
    );
    if env::var("V").is_ok() {
        println!("  busy {busy:.0?}\n  latency {all:.0?}");
    }
}
