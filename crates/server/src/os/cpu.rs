//! How much processor time this process wants.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// For how long its threads have been running or waiting to run, in all. Waiting counts, so that a
/// shared core or a cgroup's quota shows too. It is zero where Linux's counters are missing.
pub(crate) fn cpu_demand() -> Duration {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let pages =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("schedstat")).ok());
    let nanos =
        |page: String| page.split(' ').take(2).filter_map(|it| it.parse::<u64>().ok()).sum::<u64>();
    Duration::from_nanos(pages.map(nanos).sum())
}

/// For how long the calling thread has run.
pub(crate) fn thread_cpu_micros() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// For how long the calling thread has waited for a core since it last asked, if Linux says.
pub(crate) fn take_wait_for_core() -> Option<Duration> {
    thread_local! {
        static COUNTERS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
        static TAKEN: Cell<u64> = const { Cell::new(0) };
    }
    let mut page = [0; 64];
    let length = COUNTERS.with(|file| file.as_ref()?.read_at(&mut page, 0).ok())?;
    let nanos: u64 = str::from_utf8(&page[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(Duration::from_nanos(nanos.saturating_sub(TAKEN.replace(nanos))))
}
