//! Ways to learn of disk quotas, which a file system's count of free space omits.

use std::fs::File;
use std::io;

/// Whether the file system of `file` may have a limit that neither its count of free space nor
/// [`left_of_quota`] shows. Only a few kinds are known to have none unless they are mounted so.
#[cfg(target_os = "linux")]
pub(crate) fn may_hide_a_quota(file: &File) -> bool {
    const EXT: u32 = 0xef53;
    const XFS: u32 = 0x5846_5342;
    const TMPFS: u32 = 0x0102_1994;
    const OVERLAY: u32 = 0x794c_7630;
    let kind = rustix::fs::fstatfs(file).map(|it| it.f_type as u32);
    !matches!(kind, Ok(EXT | XFS | TMPFS | OVERLAY)) || is_any_mounted_with_quotas()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn may_hide_a_quota(_: &File) -> bool {
    false
}

#[cfg(target_os = "linux")]
fn is_any_mounted_with_quotas() -> bool {
    let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    let mut options =
        mounts.lines().flat_map(|it| it.split(' ').nth(3)).flat_map(|it| it.split(','));
    options.any(|it| it.contains("quota") && it != "noquota")
}

/// Gives `file` so many `bytes` of the disk from `at` on, without writing them.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix goes round the C library, where tests imitate a quota")]
pub(crate) fn allocate(file: &File, at: u64, bytes: u64) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    // SAFETY: this takes no pointer.
    match unsafe { libc::fallocate(file.as_raw_fd(), 0, at as _, bytes as _) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn allocate(_: &File, _: u64, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// What this process may still write on the file system of `file`, if the kernel knows of a limit.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix does not wrap quotactl")]
pub(crate) fn left_of_quota(file: &File) -> Option<u64> {
    use std::os::fd::AsRawFd;
    use std::sync::LazyLock;

    /// Limits are in these units, and usage is in bytes.
    const BLOCK_BYTES: u64 = 1024;
    /// A filter of system calls, such as systemd's, may kill a process that asks.
    static MAY_ASK: LazyLock<bool> = LazyLock::new(|| {
        is_any_mounted_with_quotas()
            // SAFETY: this takes no pointer.
            && unsafe { libc::syscall(libc::SYS_prctl, libc::PR_GET_SECCOMP) } <= 0
    });

    let left = |(kind, id): (libc::c_int, u32)| {
        let command = libc::QCMD(libc::Q_GETQUOTA, kind);
        // SAFETY: the struct has only numbers, and is the one that the kernel fills in for this command.
        let quota = unsafe {
            let mut quota: libc::dqblk = std::mem::zeroed();
            let failed =
                libc::syscall(libc::SYS_quotactl_fd, file.as_raw_fd(), command, id, &raw mut quota);
            (failed == 0).then_some(quota)?
        };
        // A soft limit becomes a hard one after some days.
        let limit =
            [quota.dqb_bsoftlimit, quota.dqb_bhardlimit].into_iter().filter(|&it| it > 0).min()?;
        Some(limit.saturating_mul(BLOCK_BYTES).saturating_sub(quota.dqb_curspace))
    };
    // SAFETY: these take nothing, and cannot fail.
    let ids = MAY_ASK.then(|| unsafe {
        [(libc::USRQUOTA, libc::geteuid()), (libc::GRPQUOTA, libc::getegid())]
    })?;
    // XFS keeps the others' default limits under id 0.
    ids.into_iter().filter(|it| it.1 != 0).filter_map(left).min()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn left_of_quota(_: &File) -> Option<u64> {
    None
}
