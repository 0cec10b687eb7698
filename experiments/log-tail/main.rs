//! What it costs a synced write to the log to leave a second, durable trace of itself.
//! `journal/old-disks.md` has the results. Run it with a folder on the disk to be measured:
//! `rustc -O --edition 2024 main.rs && ./main .`
//!
//! The log is modelled as `fjall` writes its journal: appends within a sparse file. The ways take
//! turns write by write, so that each meets the same noise.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};

const WAYS: [&str; 3] = ["a tally, not synced", "a tally, synced after", "a copy, synced alongside"];
const RECORD: [u8; 600] = [7; 600];
const WRITES: u64 = 6000;

fn main() {
    let dir = env::args().nth(1).expect("name a folder");
    let dir = Path::new(&dir);
    measure(dir, "alone");
    let bulk = File::create(dir.join("bulk")).unwrap();
    thread::spawn(move || {
        for offset in (0..).map(|chunk: u64| chunk << 22) {
            write_and_sync(&bulk, &vec![1; 4 << 20], offset);
            thread::sleep(Duration::from_millis(60));
        }
    });
    measure(dir, "beside 60 MB/s");
    for name in ["bulk", "log", "unsynced", "tally", "copy"] {
        fs::remove_file(dir.join(name)).unwrap();
    }
}

fn write_and_sync(file: &File, bytes: &[u8], offset: u64) {
    file.write_all_at(bytes, offset).and_then(|()| file.sync_data()).unwrap();
}

fn measure(dir: &Path, setting: &str) {
    let [log, unsynced, tally, copy] =
        ["log", "unsynced", "tally", "copy"].map(|name| File::create(dir.join(name)).unwrap());
    log.set_len(64 << 20).unwrap();
    let ((ask, asked), (report, done)) = (mpsc::channel(), mpsc::channel());
    thread::spawn(move || {
        asked.iter().for_each(|()| report.send(write_and_sync(&copy, &RECORD, 0)).unwrap())
    });
    let mut times = WAYS.map(|_| Vec::new());
    for write in 0..WRITES {
        let (way, start) = (write as usize % WAYS.len(), Instant::now());
        if way == 2 {
            ask.send(()).unwrap();
        }
        write_and_sync(&log, &RECORD, write * RECORD.len() as u64);
        match way {
            0 => unsynced.write_all_at(&RECORD[..16], 0).unwrap(),
            1 => write_and_sync(&tally, &RECORD[..16], 0),
            _ => done.recv().unwrap(),
        }
        times[way].push(start.elapsed());
        thread::sleep(Duration::from_millis(2));
    }
    for (way, mut times) in WAYS.into_iter().zip(times) {
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{setting:15} {way:25} p50 {p50:9.2?}  p99 {p99:9.2?}");
    }
}
