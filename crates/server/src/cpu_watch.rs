//! Measures processor time on a thread of its own. That reads a file for each of the node's threads, which
//! the control thread must not wait for.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use crate::os::{Priority, Steal, cpu_demand};
use crate::threads::spawn;
use crate::timings::MEASURE_MACHINE_EVERY;

#[derive(Clone, Copy, Default)]
pub(crate) struct CpuUse {
    pub(crate) demand: Duration,
    pub(crate) stolen_percent: u8,
}

/// Its thread ends soon after it is dropped.
pub(crate) struct CpuWatch(Arc<Mutex<CpuUse>>);

impl CpuWatch {
    pub(crate) fn spawn() -> CpuWatch {
        let latest = Arc::<Mutex<CpuUse>>::default();
        let (watched, mut steal) = (Arc::downgrade(&latest), Steal::default());
        spawn("cpu-watch", Priority::Prompt, move || {
            while let Some(latest) = watched.upgrade() {
                let measured = CpuUse { demand: cpu_demand(), stolen_percent: steal.measure() };
                *latest.lock() = measured;
                thread::sleep(MEASURE_MACHINE_EVERY);
            }
        });
        CpuWatch(latest)
    }

    pub(crate) fn latest(&self) -> CpuUse {
        *self.0.lock()
    }
}
