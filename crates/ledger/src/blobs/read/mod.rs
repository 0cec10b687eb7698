//! Gets a payload back: from the `cache` if this node handled it lately, from its writer if that has
//! `pushed` it here, or else from the holders.

mod cache;
mod errands;
mod holders;
mod pushed;
mod reader;

pub(super) use self::cache::Cache;
pub(super) use self::errands::Errands;
pub(super) use self::pushed::{MAX_PUSHED_BYTES, PushedPayloads};
pub(super) use self::reader::{Reader, Waiter};
