//! What nodes say to each other and to clients.

pub(crate) mod announcements;
pub(crate) mod chain;
pub(crate) mod heartbeat;
pub(crate) mod lane;
pub(crate) mod message;
pub(crate) mod question;
pub(crate) mod request;
pub(crate) mod signals;
