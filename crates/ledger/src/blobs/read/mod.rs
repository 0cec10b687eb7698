//! Gets a payload back: from the `cache` if this node handled it lately, or else from the holders.

mod cache;
mod holders;
mod reader;

pub(super) use self::cache::Cache;
pub(super) use self::reader::{Reader, Waiter};
