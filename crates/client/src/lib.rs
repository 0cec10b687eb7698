//! Sends batches to a Tidewater cluster and follows its announcements, safely through faults.
//!
//! Every request is safe to repeat, so the client repeats it, on one node after another, until it
//! has an answer or has stalled for too long. An overloaded cluster has not stalled: a [`Producer`]
//! slows to the rate that it can take.
//!
//! ```no_run
//! use tidewater_client::{Batch, Client};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(["127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"])?;
//! let batch = Batch::csv("from,to,delta\n1,2,1\n");
//! let epoch = client.producer("links", "checkout").send(0, None, &batch).await?;
//! let announcement = client.announcements(Some(epoch)).next().await?;
//! println!("epoch {epoch} is final, with digest {}", announcement.digest);
//! # Ok(()) }
//! ```

mod announcements;
mod batch;
mod bookmark;
mod budget;
mod call;
mod client;
mod doubts;
mod error;
mod export;
mod failover;
mod follower;
mod history;
mod kept;
mod nodes;
mod producer;
pub mod rings;
mod timings;
mod tokens;
mod window;

pub use announcements::{Announcement, Announcements};
pub use batch::Batch;
pub use bookmark::Bookmark;
pub use client::{Client, Status};
pub use error::{Error, Problem, SendError, insist};
pub use export::{Exported, Format};
pub use follower::{Follower, Update};
pub use history::Position;
pub use kept::KeptAnnouncements;
pub use nodes::Options;
pub use producer::Producer;
pub use tokens::{Audit, AuditEntry, Rights, Token, Tokens};
