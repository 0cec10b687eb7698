//! Measures processor time on a thread of its own. That reads a file for each of the node's threads, which
//! the control thread must not wait for.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::os::{Priority, Steal, cpu_demand};
use crate::stalls::Stalls;
use crate::threads::spawn;
use crate::timings::{MEASURE_MACHINE_EVERY, SHORTEST_STALL};

#[derive(Clone, Copy, Default)]
pub(crate) struct CpuUse {
    pub(crate) demand: Duration,
    /// The time that the host withholds, or in which the process stands still, whichever is more.
    pub(crate) stolen_percent: u8,
}

/// Its thread ends soon after it is dropped.
pub(crate) struct CpuWatch(Arc<Mutex<CpuUse>>);

impl CpuWatch {
    pub(crate) fn spawn() -> CpuWatch {
        let latest = Arc::<Mutex<CpuUse>>::default();
        let (watched, mut steal) = (Arc::downgrade(&latest), Steal::default());
        spawn("cpu-watch", Priority::Prompt, move || {
            let mut stalls = Stalls::default();
            while let Some(latest) = watched.upgrade() {
                let (demand, stolen) = (cpu_demand(), steal.measure());
                let measured_at = Instant::now();
                while measured_at.elapsed() < MEASURE_MACHINE_EVERY {
                    let asleep_at = Instant::now();
                    thread::sleep(SHORTEST_STALL);
                    stalls.slept(SHORTEST_STALL, asleep_at.elapsed());
                    *latest.lock() =
                        CpuUse { demand, stolen_percent: stolen.max(stalls.percent()) };
                }
            }
        });
        CpuWatch(latest)
    }

    pub(crate) fn latest(&self) -> CpuUse {
        *self.0.lock()
    }
}
