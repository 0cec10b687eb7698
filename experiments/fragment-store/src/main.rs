//! How much does storing checkpoints cost the syncs that clients wait for?
//!
//! `cargo run --release -- one-fjall|two-fjalls|files|segments-32|segments-4 DIR`
//!
//! For 20 s, three open-loop writers each sync whatever has come due: the log (200 entries a second),
//! batch fragments (400 a second of 32 KiB) and checkpoint fragments (60 MB/s in 256 KiB). Fragments
//! are deleted 5 s after they are written. Linux only.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use fjall::{Database, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};

const SECONDS: u64 = 20;

/// Stores and syncs the first range of fragments, and deletes the second.
type Store = Box<dyn FnMut(Range<u64>, Range<u64>, &[u8]) + Send>;

fn in_fjall(database: &Database, name: &str, separate: bool) -> Store {
    let separation = separate.then(KvSeparationOptions::default);
    let options = || KeyspaceCreateOptions::default().with_kv_separation(separation);
    let (keyspace, database) = (database.keyspace(name, options).unwrap(), database.clone());
    Box::new(move |new, old, bytes| {
        let mut batch = database.batch().durability(Some(PersistMode::SyncData));
        new.for_each(|id| batch.insert(&keyspace, id.to_be_bytes(), bytes));
        old.for_each(|id| batch.remove(&keyspace, id.to_be_bytes()));
        batch.commit().unwrap();
    })
}

fn in_files(dir: &Path, name: &str) -> Store {
    let dir = dir.join(name);
    fs::create_dir(&dir).unwrap();
    Box::new(move |new, old, bytes| {
        let create = |id: u64| File::create(dir.join(id.to_string())).unwrap();
        let files: Vec<File> = new.map(create).collect();
        files.iter().for_each(|mut file| file.write_all(bytes).unwrap());
        files.iter().for_each(|file| file.sync_data().unwrap());
        File::open(&dir).unwrap().sync_all().unwrap();
        old.for_each(|id| fs::remove_file(dir.join(id.to_string())).unwrap());
    })
}

fn in_segments(dir: &Path, name: &str, mib: u64) -> Store {
    let dir = dir.join(name);
    fs::create_dir(&dir).unwrap();
    let mut segments = std::collections::VecDeque::<(u64, File)>::new();
    Box::new(move |new, old, bytes| {
        if segments.back().is_none_or(|(_, file)| file.metadata().unwrap().len() >= mib << 20) {
            segments.push_back((new.start, File::create(dir.join(new.start.to_string())).unwrap()));
            File::open(&dir).unwrap().sync_all().unwrap();
        }
        let mut file = &segments.back().unwrap().1;
        new.for_each(|_| file.write_all(bytes).unwrap());
        file.sync_data().unwrap();
        while segments.get(1).is_some_and(|(next, _)| *next <= old.end) {
            fs::remove_file(dir.join(segments.pop_front().unwrap().0.to_string())).unwrap();
        }
    })
}

/// Returns p50, p99 and the worst, in ms from when a write was due until it was synced.
fn drive(mut store: Store, per_second: u64, size: usize) -> [f64; 3] {
    let step = |x: &u64| Some(x.wrapping_mul(6364136223846793005).wrapping_add(1));
    let noise = std::iter::successors(Some(1), step).map(|x| (x >> 56) as u8);
    let bytes: Vec<u8> = noise.take(size).collect();
    let (start, mut done, mut waits) = (Instant::now(), 0, Vec::new());
    let due = |id: u64| start + Duration::from_secs_f64(id as f64 / per_second as f64);
    while done < SECONDS * per_second {
        std::thread::sleep(due(done).saturating_duration_since(Instant::now()));
        let ready = (start.elapsed().as_secs_f64() * per_second as f64) as u64 + 1;
        let end = ready.clamp(done + 1, done + (4 << 20) / size as u64);
        let expired = |id: u64| id.saturating_sub(5 * per_second);
        store(done..end, expired(done)..expired(end), &bytes);
        waits.extend((done..end).map(|id| due(id).elapsed().as_secs_f64() * 1e3));
        done = end;
    }
    waits.sort_by(f64::total_cmp);
    [0.5, 0.99, 1.0].map(|rank| waits[((waits.len() - 1) as f64 * rank) as usize])
}

fn main() {
    let [_, design, dir] = std::env::args().collect::<Vec<_>>().try_into().expect("DESIGN DIR");
    let dir = Path::new(&dir);
    let database = |name: &str| Database::builder(dir.join(name)).open().unwrap();
    let log = database("log");
    let [batches, checkpoints] = ["batches", "checkpoints"].map(|name| match &*design {
        "one-fjall" => in_fjall(&log, name, true),
        "two-fjalls" => in_fjall(&database(name), name, true),
        "files" => in_files(dir, name),
        "segments-32" => in_segments(dir, name, 32),
        "segments-4" => in_segments(dir, name, 4),
        other => panic!("no design `{other}`"),
    });
    let log = in_fjall(&log, "log", false);
    let writers = [(log, 200, 256), (batches, 400, 32 << 10), (checkpoints, 229, 256 << 10)];
    let writers = writers.map(|(it, rate, size)| std::thread::spawn(move || drive(it, rate, size)));
    let [log, batches, _] = writers.map(|writer| writer.join().unwrap());

    let number = |file: &str, index| -> f64 {
        fs::read_to_string(file).unwrap().split_whitespace().nth(index).unwrap().parse().unwrap()
    };
    let cpu = (number("/proc/self/stat", 13) + number("/proc/self/stat", 14)) / 100.0;
    let written = number("/proc/self/io", 11) / 1e9;
    println!(
        "{design}: log {log:.1?} ms, batches {batches:.1?} ms, {cpu} s of CPU, {written:.2} GB"
    );
}
