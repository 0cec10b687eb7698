//! Keyed state: the only memory that lasts from one epoch to the next.
//!
//! A checkpoint is a *cut*, made when an epoch is complete and the next has not been let in. The
//! engine makes it by changing one number. Each map notices when it is next locked, and from then
//! on keeps the old value, or *pre-image*, of any key that changes before it has been saved. So the
//! job never waits. The invariant: a checkpoint holds every entry exactly as it was at the cut.

mod blocks;
mod checkpoint;
mod handle;
mod keyed;
mod operations;
mod packing;
mod placement;
mod restore_error;
mod retention;
mod segment;
mod unsaved;

pub use checkpoint::Saved;
pub(crate) use checkpoint::States;
pub use handle::{Locked, State};
pub(crate) use handle::{NO_CUT, Saveable};
pub use keyed::Keyed;
pub use operations::{OperationLog, Operations};
pub use packing::Packing;
pub(crate) use placement::Ownership;
pub use placement::Placement;
pub use restore_error::RestoreError;
pub use retention::{Horizons, Reads, Retention};
