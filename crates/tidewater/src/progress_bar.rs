//! Shows a person that a long command is getting somewhere.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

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
