//! How much memory this process takes, and how much it may take unless an operator says otherwise.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::counters::Counters;
use crate::config::{Config, NodeAddresses};
use crate::timings::SIZE_HOLDS_FOR;

static STATUS: Counters = Counters::at("/proc/self/status");

/// The process's resident size within the last moment, or 0 if the system does not tell. It is quick enough to ask
/// before every step of a worker.
pub(crate) fn resident_bytes() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    static DUE_AT_MICROS: AtomicU64 = AtomicU64::new(0);
    static BYTES: AtomicU64 = AtomicU64::new(0);
    let now = START.elapsed();
    if now.as_micros() as u64 >= DUE_AT_MICROS.load(Relaxed) {
        BYTES.store(STATUS.read().and_then(|it| size_in(&it, "VmRSS:")).unwrap_or(0), Relaxed);
        DUE_AT_MICROS.store((now + SIZE_HOLDS_FOR).as_micros() as u64, Relaxed);
    }
    BYTES.load(Relaxed)
}

fn size_in(status: &str, name: &str) -> Option<u64> {
    let kibibytes = status.lines().find_map(|it| it.strip_prefix(name)?.strip_suffix("kB"))?;
    kibibytes.trim().parse().ok().map(|it: u64| it << 10)
}

/// Asks the operating system about this process.
pub(crate) struct MemoryGauge {
    system: System,
    process: Pid,
}

pub(crate) struct Used {
    pub bytes: u64,
    /// Those of them that are mapped from the program's file and its libraries, if the system tells.
    pub program: u64,
}

impl MemoryGauge {
    pub(crate) fn new() -> Result<MemoryGauge> {
        let system = System::new().context("cannot ask the system about memory")?;
        Ok(MemoryGauge { system, process: Pid::from_u32(std::process::id()) })
    }

    /// The process's resident size. It leaves out the page cache, which the kernel can take back.
    pub(crate) fn used(&mut self) -> Option<Used> {
        // The control thread asks, and `sysinfo` would open five files each time.
        let status = STATUS.read().unwrap_or_default();
        let field = |name| size_in(&status, name);
        let whole = field("VmRSS:");
        let program = whole.zip(field("RssAnon:")).map_or(0, |it| it.0.saturating_sub(it.1));
        let bytes = whole.or_else(|| self.refresh(self.process).map(sysinfo::Process::memory));
        bytes.filter(|&bytes| bytes > 0).map(|bytes| Used { bytes, program })
    }

    /// The limit of this process's cgroup, or its share of the machine if that is less. A limit that
    /// the parent process has too, as under `up`, is shared as the machine is.
    pub(crate) fn default_budget(&mut self, config: &Config, node: &NodeAddresses) -> u64 {
        self.system.refresh_memory();
        let machine = Some(self.system.total_memory()).filter(|&bytes| bytes > 0);
        let parent = self.refresh(self.process).and_then(sysinfo::Process::parent);
        let shared = parent.and_then(|parent| self.cgroup_limit(parent)).or(machine);
        let share = shared.map_or(u64::MAX, |bytes| bytes / u64::from(sharers(config, node)));
        self.cgroup_limit(self.process).map_or(share, |own| own.min(share))
    }

    fn cgroup_limit(&mut self, process: Pid) -> Option<u64> {
        let hard = self.refresh(process)?.cgroup_limits().map(|it| it.total_memory);
        hard.into_iter().chain(throttled_from(format!("/proc/{process}").as_ref())).min()
    }

    fn refresh(&mut self, process: Pid) -> Option<&sysinfo::Process> {
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process]), false, wanted);
        self.system.process(process)
    }
}

/// The lowest `memory.high` of a process's cgroup and those above it, given its folder in `/proc`. From that
/// size on the kernel slows the process to a crawl. `sysinfo` reads only the size at which it is killed.
fn throttled_from(process: &Path) -> Option<u64> {
    let [groups, mounts] = ["cgroup", "mountinfo"].map(|it| fs::read_to_string(process.join(it)));
    let (groups, mounts) = (groups.ok()?, mounts.ok()?);
    let group = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::"))?);
    mounts.lines().filter(|line| line.contains(" - cgroup2 ")).find_map(|line| {
        let mut fields = line.split(' ').skip(3);
        let (root, mounted_at) = (fields.next()?, Path::new(fields.next()?));
        let read = |group| fs::read_to_string(mounted_at.join(group).join("memory.high")).ok();
        let texts = group.strip_prefix(root).ok()?.ancestors().filter_map(read);
        texts.filter_map(|text| text.trim().parse().ok()).min()
    })
}

/// How many nodes may need their whole budgets of this machine at once. If it runs the whole cluster,
/// nodes grow only by taking over from others, whose memory is then free.
fn sharers(config: &Config, node: &NodeAddresses) -> u32 {
    let neighbours = config.neighbours(node) as u32;
    if config.nodes.iter().filter(|it| !it.removed).count() > neighbours as usize {
        return neighbours;
    }
    let holders = tidewater_cluster::fewest_nodes(neighbours, config.replicas).min(config.workers);
    (holders * config.replicas).min(neighbours)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_on_one_machine_share_it_as_the_fewest_that_may_hold_the_job() {
        let sharers_of = |nodes, replicas, elsewhere: usize| {
            let mut config =
                Config { replicas, workers: 64, ..Config::for_tests(nodes, "".as_ref()) };
            config
                .nodes
                .iter_mut()
                .rev()
                .take(elsewhere)
                .for_each(|it| it.peer.host = "far".into());
            sharers(&config, &config.nodes[0])
        };
        assert_eq!(sharers_of(1, 1, 0), 1);
        assert_eq!(sharers_of(3, 1, 0), 2);
        assert_eq!(sharers_of(16, 2, 0), 12);
        assert_eq!(sharers_of(5, 1, 2), 3, "all three grow if the other machine fails");
    }

    #[test]
    fn the_lowest_memory_high_above_the_process_is_a_limit() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name, text: &str| fs::write(folder.path().join(name), text).unwrap();
        fs::create_dir_all(folder.path().join("slice/node")).unwrap();
        write("cgroup", "0::/host/slice/node\n");
        write(
            "mountinfo",
            &format!("1 0 0:1 /host {} rw - cgroup2 cgroup2 rw\n", folder.path().display()),
        );
        write("slice/node/memory.high", "max\n");
        assert_eq!(throttled_from(folder.path()), None);
        write("slice/memory.high", "600\n");
        write("memory.high", "900\n");
        assert_eq!(throttled_from(folder.path()), Some(600));
    }

    #[test]
    fn the_gauge_sees_memory_that_is_in_use_and_finds_a_budget() {
        let (mut gauge, config) = (MemoryGauge::new().unwrap(), Config::for_tests(1, "".as_ref()));
        let held = std::hint::black_box(vec![1u8; 64 << 20]);
        let Used { bytes, program } = gauge.used().unwrap();
        let used = bytes - program;
        std::thread::sleep(SIZE_HOLDS_FOR);
        assert!(resident_bytes() >= held.len() as u64);
        let budget = gauge.default_budget(&config, &config.nodes[0]);
        assert!(held.len() as u64 <= used && used < budget && budget < u64::MAX, "{used} {budget}");
    }
}
