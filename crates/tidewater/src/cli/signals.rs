//! SIGTERM and Ctrl-C, which stop a command, and the signals that must not stop a node.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Logs SIGHUP, SIGUSR1 and SIGUSR2, each of which would otherwise kill the process. They come from
/// a terminal that closes, or from tools that expect a server to reload or to reopen its log.
pub(super) fn ignore_hangups() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    for (name, kind) in [
        ("SIGHUP", SignalKind::hangup()),
        ("SIGUSR1", SignalKind::user_defined1()),
        ("SIGUSR2", SignalKind::user_defined2()),
    ] {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            while signals.recv().await.is_some() {
                tracing::info!("ignored {name}: a node reloads nothing, and stops on SIGTERM");
            }
        });
    }
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    Ok(())
}

/// Calls `stop` on another thread when standard input closes, as it does when a parent is killed.
pub(super) fn on_end_of_input(stop: impl FnOnce() + Send + 'static) {
    std::thread::spawn(move || {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
        stop();
    });
}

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
