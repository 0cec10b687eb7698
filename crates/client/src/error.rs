//! What can go wrong, and for a batch, what that says about its fate.

use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;

/// A node's explanation of a failed request.
#[derive(Clone, Debug, Default, Deserialize, thiserror::Error)]
#[serde(default)]
#[error("{detail} (HTTP {status})")]
pub struct Problem {
    /// The HTTP status.
    pub status: u16,
    /// The kind of problem, such as `epoch-closed`.
    pub code: String,
    /// What happened, in words.
    pub detail: String,
    /// For a batch: `refused` if this one attempt will never be applied, or else `unknown`.
    pub outcome: Option<String>,
    /// For a producer's highest forgotten id: whether it was applied with the rows that were sent.
    pub same_rows: Option<bool>,
}

/// A request that failed for good.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A node said no, and asking again would not help.
    #[error(transparent)]
    Rejected(#[from] Problem),
    /// No node gave an answer in time.
    #[error(
        "no node answered within {stall_timeout:?}; check the addresses, and that a majority of nodes is up (last: {last})"
    )]
    Unavailable {
        /// How long the client kept trying.
        stall_timeout: Duration,
        /// The most recent failure.
        last: String,
    },
    /// A different cluster now answers at these addresses, and knows nothing of what was sent.
    #[error(
        "cluster {found} has replaced cluster {expected}; what was sent before is not in it, so start again"
    )]
    ClusterChanged {
        /// The id that the client first saw.
        expected: String,
        /// The id that it sees now.
        found: String,
    },
    /// The cluster no longer stands by an announcement that this client has heard.
    #[error(
        "the cluster's history does not hold epoch {epoch} as it was announced; it may have been restored from a copy, or its job changed without a checkpoint, so discard what was taken from it, and start again"
    )]
    HistoryChanged {
        /// The epoch that was compared. The two histories may have parted before it.
        epoch: u64,
    },
    /// A reply that this client cannot read.
    #[error("cannot read the reply; is this a Tidewater node? {0}")]
    BadReply(String),
    /// The client was given something that it cannot use.
    #[error("{0}")]
    BadOptions(String),
    /// An export could not be written.
    #[error("cannot write the export: {0}")]
    Output(String),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Output(error.to_string())
    }
}

/// A batch that was not acknowledged.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SendError {
    /// Nothing that this call sent, or an earlier one left unknown, was applied or ever will be.
    #[error("the batch was refused: {0}")]
    Refused(Error),
    /// The batch may or may not be applied. To find out, send it again with the same sequence.
    #[error("the batch's fate is unknown: {0}")]
    Unknown(Error),
}

impl Error {
    /// The kind of problem that a node reported, if one did.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Rejected(problem) => Some(&problem.code),
            _ => None,
        }
    }
}

/// Repeats a `request` for as long as no node answers, and says so on standard error each time.
pub async fn insist<T>(mut request: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match request().await {
            Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
            answer => return answer,
        }
    }
}

/// Reads a reply that should be JSON.
pub(crate) fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(json).map_err(|error| Error::BadReply(error.to_string()))
}
