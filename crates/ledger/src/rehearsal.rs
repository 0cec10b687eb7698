//! A made-up next format, with which the tests rehearse an upgrade to a release that does not exist yet.
//!
//! It changes what a real one would, by the rules of `docs/formats.md`. It has a new command, which is in
//! most entries; a new section of the state, which counts those; and a new message for every proposal.
//! Like the planted bugs, it is not compiled into the product, which therefore cannot read any of them.

/// Whether this process is to play the next release. The simulator sets `Config::format` instead.
pub(crate) fn is_asked_for() -> bool {
    std::env::var_os("TIDEWATER_NEXT_FORMAT").is_some()
}
