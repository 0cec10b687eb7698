//! Whether this machine has been loaded from a snapshot, on hypervisors that say so.
//!
//! The *VMClock* device is a page that the hypervisor writes to. One field is a counter, which it
//! changes before a machine that was loaded from a snapshot runs again. Linux copies from the page
//! at each read, so no interrupt or other process has to come first.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};

const DEVICE: &str = "/dev/vmclock0";
/// Names the device, and has a node refuse to start without it.
const VARIABLE: &str = "TIDEWATER_VMCLOCK";

// From `struct vmclock_abi` in Linux's `include/uapi/linux/vmclock-abi.h`. All is little-endian.
const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: usize = 104;

/// The device and what its counter first was, if there is one that this process can read.
pub(crate) struct SnapshotWatch(Option<(File, u64)>);

impl SnapshotWatch {
    pub(crate) fn new() -> Result<SnapshotWatch> {
        let named = std::env::var_os(VARIABLE).map(PathBuf::from);
        let device = File::open(named.as_deref().unwrap_or(DEVICE.as_ref())).ok();
        let found = device.and_then(|device| counter(&device).map(|first| (device, first)));
        if let Some(path) = named {
            found.as_ref().with_context(|| {
                format!("{VARIABLE} names {}, which gives no count of snapshots", path.display())
            })?;
        }
        Ok(SnapshotWatch(found))
    }

    pub(crate) fn is_watching(&self) -> bool {
        self.0.is_some()
    }

    /// A device that can no longer be read cannot say that there was no snapshot.
    pub(crate) fn may_have_gone_back(&self) -> bool {
        self.0.as_ref().is_some_and(|(device, first)| counter(device) != Some(*first))
    }
}

fn counter(device: &File) -> Option<u64> {
    let mut page = [0; COUNTER_AT + 8];
    device.read_exact_at(&mut page, 0).ok()?;
    let field = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
    (page.starts_with(MAGIC) && field(FLAGS_AT)? & HAS_COUNTER != 0).then_some(field(COUNTER_AT)?)
}
