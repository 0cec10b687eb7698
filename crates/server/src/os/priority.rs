//! How a node's threads rank when there are too few cores. `journal/threads.md` has the figures.

/// New threads inherit the priority of the thread that starts them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// For threads that pass messages on. They get no more of the CPU than any other, but take it in
    /// short turns, and so need not wait for a busy worker to finish its own.
    Prompt,
    /// For the dataflow's workers.
    Normal,
    /// A third of the weight. Any less would starve checkpoints on a busy node, and stall workers
    /// behind a lock held by a thread that never runs.
    Background,
}

impl Priority {
    /// Applies to the calling thread. It is only a hint: kernels before 6.12 ignore the length of a
    /// turn, and a sandbox may refuse the call.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "neither libc nor rustix wraps sched_setattr")]
    pub(crate) fn adopt(self) {
        let nice = rustix::process::getpriority_process(None).unwrap_or(0);
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: 0,
            sched_nice: if self == Priority::Background { (nice + 5).min(19) } else { nice },
            sched_priority: 0,
            // In nanoseconds. Zero asks for the kernel's default, of about 3 ms.
            sched_runtime: if self == Priority::Prompt { 200_000 } else { 0 },
            sched_deadline: 0,
            sched_period: 0,
        };
        let (this_thread, no_flags): (libc::c_long, libc::c_long) = (0, 0);
        // SAFETY: the kernel only reads `attributes`, which is alive and states its own size.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, this_thread, &raw const attributes, no_flags)
        };
    }

    /// Elsewhere, threads have no priorities of their own that we could set without privileges.
    #[cfg(not(target_os = "linux"))]
    pub(crate) fn adopt(self) {}
}
