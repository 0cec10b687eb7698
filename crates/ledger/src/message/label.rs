//! What a trace calls each message.

use super::raft::Kind;
use super::relay::{Envelope, RelayMessage};
use crate::BlobId;
use crate::blobs::FragmentMessage;
use crate::state::{Action, Command};

/// A message's name, and the number of the log entry or the blob that it concerns, or else 0.
pub type Label = (&'static str, u64);

pub(super) fn of_envelope(envelope: &Envelope) -> Label {
    match envelope {
        Envelope::Raft(message) => match &message.kind {
            Kind::Append { after, entries, .. } => {
                ("append", after.at.index.saturating_add(entries.len() as u64))
            }
            Kind::Appended { index } => ("appended", *index),
            Kind::Rejected { index, .. } => ("rejected", *index),
            Kind::Commit(commit) => ("commit", commit.at.index),
            Kind::Heartbeat { commit, .. } => ("heartbeat", commit.at.index),
            Kind::HeartbeatReply(_) | Kind::HeartbeatReport(_) => ("heartbeat reply", 0),
            _ => ("raft", 0),
        },
        Envelope::Forecast(forecast) => ("forecast", forecast.after.at.index),
        Envelope::Fragment(message) => match message {
            FragmentMessage::Store { blob, .. } => ("store", number_of(blob)),
            FragmentMessage::Stored { blob, .. } => ("stored", number_of(blob)),
            FragmentMessage::Pushed { blob, .. } => ("pushed", number_of(blob)),
            FragmentMessage::Fetch { blob, .. } => ("fetch", number_of(blob)),
            FragmentMessage::Fetched { blob, .. } => ("fetched", number_of(blob)),
            FragmentMessage::Offer { .. } | FragmentMessage::Invite { .. } => ("offer", 0),
            FragmentMessage::Ping { .. } | FragmentMessage::Pong(_) => ("holder ping", 0),
            _ => ("holder probe", 0),
        },
    }
}

/// A relay's message is named for the latest entry or blob that it concerns.
pub(super) fn of_relayed(message: &RelayMessage) -> Label {
    message.envelopes().map(of_envelope).max_by_key(|label| label.1).unwrap_or(("relay", 0))
}

pub(super) fn of_proposal(commands: &[Command]) -> Label {
    let name = |command: &Command| match command {
        Command::Request { action, .. } => match action {
            Action::Record(..) => Some("propose digest"),
            Action::Batches { .. } => Some("propose batch"),
            Action::Close { .. } | Action::CloseAt { .. } => Some("propose close"),
            _ => None,
        },
        _ => None,
    };
    (commands.iter().find_map(name).unwrap_or("propose"), 0)
}

/// Its writer's id in thousands, and the last digits of its attempt.
fn number_of(blob: &BlobId) -> u64 {
    u64::from(blob.node.0) * 1000 + (blob.serial >> 32) % 1000
}
