//! How many packets a TCP connection has sent and lost, which only the kernel knows.

use tokio::net::TcpStream;

/// Counts the packets of one socket. It means nothing once that is closed.
pub(crate) struct PacketCounter {
    #[cfg(target_os = "linux")]
    socket: std::os::fd::RawFd,
    /// The kernel's counts at the last reading.
    sent: u32,
    lost: u32,
}

impl PacketCounter {
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub(crate) fn of(socket: &TcpStream) -> PacketCounter {
        PacketCounter {
            #[cfg(target_os = "linux")]
            socket: std::os::fd::AsRawFd::as_raw_fd(socket),
            sent: 0,
            lost: 0,
        }
    }

    /// The packets sent since the last call, and how many were lost.
    pub(crate) fn take(&mut self) -> (u64, u64) {
        let Some((sent, lost)) = self.totals() else { return (0, 0) };
        // The counts wrap, and that of losses falls when one turns out to have been none.
        let more_lost = (lost.wrapping_sub(self.lost) as i32).max(0) as u32;
        self.lost = self.lost.wrapping_add(more_lost);
        (sent.wrapping_sub(std::mem::replace(&mut self.sent, sent)).into(), more_lost.into())
    }

    /// A packet that was sent again only because its peer was slow arrives twice, and was not lost.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "neither rustix nor socket2 wraps TCP_INFO")]
    fn totals(&self) -> Option<(u32, u32)> {
        // `struct tcp_info` only ever grows. Each C library declares a different part of it.
        const TOTAL_RETRANS: usize = 25;
        const DATA_SEGS_OUT: usize = 39;
        const DSACK_DUPS: usize = 54;
        let mut info = [0u32; DSACK_DUPS + 1];
        let (start, mut len) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the kernel writes at most `len` bytes at `start`, and any bytes are valid there.
        let result = unsafe {
            libc::getsockopt(self.socket, libc::IPPROTO_TCP, libc::TCP_INFO, start, &raw mut len)
        };
        (result == 0)
            .then(|| (info[DATA_SEGS_OUT], info[TOTAL_RETRANS].wrapping_sub(info[DSACK_DUPS])))
    }

    #[cfg(not(target_os = "linux"))]
    fn totals(&self) -> Option<(u32, u32)> {
        None
    }
}
