//! Look-ups and the feed, as of past epochs.
//!
//! Blocks hold only the present, often in the middle of an epoch. But each keeps a journal of every
//! epoch, so its accounts and their segments can be taken back to any that is retained. The feed of an
//! epoch that moves many accounts names only their segments, and its rows are made when it is read.

pub mod answers;
mod archive;
pub mod census;
pub mod past;
pub mod paths;
pub mod questions;
mod rewound;
pub mod whole;

pub use archive::SavedArchive;
