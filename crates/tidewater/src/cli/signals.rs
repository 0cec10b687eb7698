//! SIGTERM and Ctrl-C.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Calls `stop` on another thread at the first SIGTERM or Ctrl-C, and exits at once at the third.
/// (A terminal and a supervisor may each pass on the same request.)
pub(super) fn on_stop_signal(stop: impl FnOnce() + Send + 'static) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let listen = |kind| runtime.block_on(async { signal(kind) });
    let (mut term, mut interrupt) =
        (listen(SignalKind::terminate())?, listen(SignalKind::interrupt())?);
    std::thread::spawn(move || {
        let mut wait = || {
            runtime.block_on(async {
                tokio::select! { _ = term.recv() => {}, _ = interrupt.recv() => {} }
            });
        };
        wait();
        stop();
        wait();
        wait();
        std::process::exit(130);
    });
    Ok(())
}
