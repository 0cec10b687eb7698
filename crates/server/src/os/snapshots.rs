//! Whether this machine has been loaded from a snapshot, on hypervisors that say so.
//!
//! The *VMClock* device is a page that the hypervisor writes to. One field is a counter, which it
//! changes before a machine that was loaded from a snapshot runs again. Linux copies from the page
//! at each read, so no interrupt or other process has to come first.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

const DEVICE: &str = "/dev/vmclock0";
/// Names the device, and has a node refuse to start without it.
const VARIABLE: &str = "TIDEWATER_VMCLOCK";

// From `struct vmclock_abi` in Linux's `include/uapi/linux/vmclock-abi.h`. All is little-endian.
const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: usize = 104;

/// The device and what its counter first was, if the machine has one that counts snapshots.
pub(crate) struct SnapshotWatch(Option<(File, u64)>);

impl SnapshotWatch {
    /// Fails if the machine has a device that this process cannot read, unless the machine holds the
    /// whole cluster. A snapshot then puts back every node at once, which no promise covers.
    pub(crate) fn new(holds_whole_cluster: bool) -> Result<SnapshotWatch> {
        match std::env::var_os(VARIABLE) {
            Some(path) => SnapshotWatch::required(path.as_ref()),
            None => SnapshotWatch::if_present(DEVICE.as_ref(), holds_whole_cluster),
        }
    }

    fn required(path: &Path) -> Result<SnapshotWatch> {
        let why =
            || format!("{VARIABLE} names {}, which gives no count of snapshots", path.display());
        let watch = SnapshotWatch::open(path).with_context(why)?;
        ensure!(watch.is_watching(), why());
        Ok(watch)
    }

    fn if_present(path: &Path, holds_whole_cluster: bool) -> Result<SnapshotWatch> {
        match SnapshotWatch::open(path) {
            Ok(watch) => Ok(watch),
            Err(error) if error.kind() == io::ErrorKind::NotFound || holds_whole_cluster => {
                Ok(SnapshotWatch(None))
            }
            Err(error) => bail!(
                "cannot read {path}, which tells a node that its machine was loaded from a snapshot: \
                 {error}; as root, run `chmod a+r {path}` after each boot, as \
                 deploy/tidewater@.service does",
                path = path.display()
            ),
        }
    }

    fn open(path: &Path) -> io::Result<SnapshotWatch> {
        let device = File::open(path)?;
        Ok(SnapshotWatch(counter(&device)?.map(|first| (device, first))))
    }

    pub(crate) fn is_watching(&self) -> bool {
        self.0.is_some()
    }

    /// A device that can no longer be read cannot say that there was no snapshot.
    pub(crate) fn may_have_gone_back(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|(device, first)| counter(device).ok().flatten() != Some(*first))
    }
}

/// `None` if the hypervisor uses the device only to tell the time.
fn counter(device: &File) -> io::Result<Option<u64>> {
    let mut page = [0; COUNTER_AT + 8];
    device.read_exact_at(&mut page, 0)?;
    let field = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
    let counts = page.starts_with(MAGIC) && field(FLAGS_AT).is_some_and(|it| it & HAS_COUNTER != 0);
    Ok(field(COUNTER_AT).filter(|_| counts))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_that_cannot_be_read_stops_a_node_unless_its_machine_holds_the_whole_cluster() {
        // Even root can neither open a link to itself nor read a folder.
        let folder = tempfile::tempdir().unwrap();
        let link = folder.path().join("link");
        std::os::unix::fs::symlink(&link, &link).unwrap();
        for device in [&link, folder.path()] {
            let error = SnapshotWatch::if_present(device, false).err().expect("it is refused");
            assert!(error.to_string().contains(&format!("chmod a+r {}", device.display())));
            assert!(!SnapshotWatch::if_present(device, true).unwrap().is_watching());
        }
    }

    #[test]
    fn a_node_starts_if_the_device_is_absent_or_only_tells_the_time() {
        let folder = tempfile::tempdir().unwrap();
        let device = folder.path().join("clock");
        let is_watching = || SnapshotWatch::if_present(&device, false).unwrap().is_watching();
        assert!(!is_watching());
        let mut page = [MAGIC, &[0; 4092]].concat();
        std::fs::write(&device, &page).unwrap();
        assert!(!is_watching());
        page[FLAGS_AT..][..8].copy_from_slice(&HAS_COUNTER.to_le_bytes());
        std::fs::write(&device, &page).unwrap();
        assert!(is_watching());
    }

    #[test]
    fn the_systemd_unit_lets_the_node_read_the_device() {
        let unit = include_str!("../../../../deploy/tidewater@.service");
        let has = |start: &str| unit.lines().any(|line| line.starts_with(start));
        assert!(!has("PrivateDevices"), "the node would take the device to be absent");
        assert!(has(&format!("DeviceAllow={DEVICE} r")));
        assert!(has(&format!("ExecStartPre=-+/bin/chmod -f a+r {DEVICE}")));
    }
}
