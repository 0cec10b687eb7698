//! How the process's file descriptors are shared out.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// How many connections of each kind a node accepts. Together they take under half of its file
/// descriptors, so that its disk and its peers always have some.
pub(crate) struct ConnectionLimits {
    /// Clients that have made a request that their token allows.
    pub(crate) authorized: usize,
    /// Clients that have not, or not yet.
    pub(crate) anonymous: usize,
    /// Callers on the peers' port that have not yet proved who they are.
    pub(crate) peer_handshakes: usize,
}

impl ConnectionLimits {
    /// How many evicted connections may still be closing before a port stops accepting.
    pub(crate) const CLOSING: usize = 16;

    pub(crate) fn of_this_process() -> ConnectionLimits {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let descriptors = descriptors.clamp(64, 16_384) as usize;
        ConnectionLimits {
            authorized: descriptors / 4,
            anonymous: descriptors / 8,
            peer_handshakes: descriptors / 16,
        }
    }
}

/// Raises this process's limit on file descriptors. The usual 1,024 would
/// let clients crowd out peers and files.
pub fn allow_many_connections() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = Some(maximum.unwrap_or(u64::MAX).min(16_384));
    if current.is_some() && current < wanted {
        setrlimit(Resource::Nofile, Rlimit { current: wanted, maximum }).ok();
    }
    // Once there are threads, each doubling of the table stops all that open anything, for up to tens of
    // milliseconds. So it is grown now, to hold all the connections that are accepted.
    let highest = wanted.map_or(0, |it| it / 2).saturating_sub(1);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32).ok();
}
