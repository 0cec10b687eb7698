//! The rings job's reads and alerts.

mod alerts;
mod reads;
mod replies;

pub use self::alerts::{AlertPage, Alerts};
pub use self::reads::{Pages, Rings};
pub use self::replies::{
    Account, AccountId, Alert, Evidence, Hub, Id, Kinds, Link, Muted, Read, Ring,
};
