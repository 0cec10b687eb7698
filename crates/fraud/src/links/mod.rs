//! The stage before solving, which decides which links connect.
//!
//! Changes from the input `links` go straight to the rings. This stage then corrects the sum that the
//! rings [hold](crate::pair) for each pair that is sighted, keyed, unlinked, or has a *muted* account: one that
//! is ignored or over its limit. So it keeps no second copy of the links, and it can begin on a graph that
//! was loaded long before.
//!
//! Sightings are applied [`ahead`] of the close, and so are their lapses while no pair has ever had a [sum](sums). If
//! that is all that an epoch has on any worker, the only step that is left is to mute. Otherwise it takes them all,
//! each in a round of its own.
//!
//! | Step | What happens |
//! |---|---|
//! | Gather | Keyed rows are applied to their keys. Each pair that the epoch has touched is looked up in the rings, and reaches its keeper. |
//! | Count | Keepers tell owners of the links that came and went. Without a limit this is skipped. |
//! | Mute | Owners decide who is muted. Each link of an account for which that changes reaches its keeper, which corrects it at once unless it is touched. |
//! | Correct | Keepers write the records of the touched and the lapsed pairs. Then they send the rings all the differences. |

mod ahead;
mod forecast;
mod message;
mod muting;
mod pairs;
mod records;
mod row;
mod stage;
mod sums;
mod upcoming;

pub use row::Row;
pub use stage::Links;
pub use sums::Sums;
