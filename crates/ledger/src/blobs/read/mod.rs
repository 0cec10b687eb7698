//! Gets a payload back: from the `cache` if this node handled it lately, or else from the holders.

mod cache;
mod errands;
mod holders;
mod reader;

pub(super) use self::cache::Cache;
pub(super) use self::errands::Errands;
pub(super) use self::reader::{Reader, Waiter};
