//! Decides whether input is taken.

pub(crate) mod door;
