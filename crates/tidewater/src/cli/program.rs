//! The name of the running program.

/// How the user called this program, for commands that we suggest.
pub(super) fn program() -> String {
    std::env::args().next().unwrap_or_else(|| "tidewater".into())
}
