//! What it means to a command when its reader closes the pipe, as `head` does.

use std::io;

use anyhow::Result;

/// Takes a closed pipe for success. Use it only on work that does nothing but print: around more
/// than that, it would hide a verdict that was never reached, or input that was never sent.
pub fn unless_reader_left(printing: Result<()>) -> Result<()> {
    let is_closed_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    match printing {
        Err(error) if error.downcast_ref().is_some_and(is_closed_pipe) => Ok(()),
        other => other,
    }
}
