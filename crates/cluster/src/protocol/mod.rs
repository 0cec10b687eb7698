//! What nodes say to each other and to their clients: plain data, which uses nothing else here.
//!
//! Any message may be lost, repeated or reordered. Each is therefore either repeated on a timer
//! (heartbeats, pings, questions) or made good by the next (a member's progress).

mod announcements;
mod bottleneck;
mod heartbeat;
mod lane;
mod loss;
mod message;
mod question;
mod refusal;
mod request;
mod sections;
mod signals;

pub use self::announcements::Timing;
pub(crate) use self::announcements::{summary, worker_memory_of};
pub use self::bottleneck::{Bottleneck, Resource};
pub use self::heartbeat::Blocker;
pub(crate) use self::heartbeat::{Heartbeat, HeartbeatReply, MemberStatus, Place, Position};
pub use self::lane::Lane;
pub(crate) use self::loss::{LinkLoss, Loss};
pub use self::message::{ArrivingAnswer, Message};
pub(crate) use self::message::{Body, Bundle, Completed, Content, Detour, Envelope, Wire};
pub(crate) use self::question::{Answer, Notice, NoticeKind, Question, QuestionId};
pub use self::refusal::{
    Backpressure, MemoryStatus, Shortage, WrongBuild, ceiling_of, limit_of, out_of_memory,
};
pub use self::request::{Ask, Failure, Reply};
pub(crate) use self::sections::{HeartbeatSections, ReplySections};
pub(crate) use self::signals::{Signals, Symptom};
