//! The room that a user's and a group's disk quotas leave. A file system's count of free space omits both.

use std::fs::File;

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
        let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
        let mut options =
            mounts.lines().flat_map(|it| it.split(' ').nth(3)).flat_map(|it| it.split(','));
        options.any(|it| it.contains("quota") && it != "noquota")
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
