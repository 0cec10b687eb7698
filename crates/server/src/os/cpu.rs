//! How much processor time this process wants.

use std::fs;
use std::time::Duration;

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
