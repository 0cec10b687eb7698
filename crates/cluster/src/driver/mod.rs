//! What a node asks of the program that drives it.

pub(crate) mod compression;
pub(crate) mod effect;
pub(crate) mod engine_handle;
pub(crate) mod task;
