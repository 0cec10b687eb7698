//! Shows a person that a long command is getting somewhere.

use std::io::{IsTerminal, stderr};

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

use crate::timing::PROGRESS_LINE_EVERY;

/// A bar on standard error, shown only if that is a terminal. Without a length, it is a spinner.
pub fn progress_bar(doing: &'static str, length: Option<u64>) -> ProgressBar {
    let template = match length {
        Some(_) => "{prefix} [{bar:30}] {percent}%, {eta} left {msg}",
        None => "{prefix} {spinner} {elapsed} {msg}",
    };
    let style =
        ProgressStyle::with_template(template).expect("a valid template").progress_chars("=> ");
    let bar = length.map_or_else(ProgressBar::new_spinner, ProgressBar::new);
    bar.with_style(style).with_prefix(doing).with_finish(ProgressFinish::AndClear)
}

/// The same, but where no bar can be shown, as in a scheduler's log, it writes a line now and then.
pub(crate) fn logged_progress_bar(doing: &'static str, length: u64) -> ProgressBar {
    let bar = progress_bar(doing, Some(length));
    let weak = bar.downgrade();
    let log = move || loop {
        std::thread::sleep(PROGRESS_LINE_EVERY);
        let Some(bar) = weak.upgrade().filter(|it| !it.is_finished()) else { break };
        let percent = 100 * bar.position() / bar.length().unwrap_or(0).max(1);
        eprintln!("{doing}: {percent}% after {} {}", HumanDuration(bar.elapsed()), bar.message());
    };
    if !stderr().is_terminal() {
        std::thread::spawn(log);
    }
    bar
}
