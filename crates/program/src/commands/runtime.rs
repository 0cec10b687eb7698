//! The threads on which a command talks to a cluster.

use anyhow::Result;

/// Runs a client's work on a few threads, which leaves most cores to any node on this machine.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let threads =
        std::thread::available_parallelism().map_or(1, |cores| cores.get() / 4).clamp(2, 8);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .enable_all()
        .build()?
        .block_on(work)
}
