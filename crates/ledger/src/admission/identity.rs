//! What a data folder says about itself: whose it is, and whether it can be trusted.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state::Start;
use crate::{ClusterId, Config, Incarnation, NodeId};

/// The version of all that the ledger stores.
const FORMAT: u32 = 6;

/// The most unrecorded starts to remember. One that is dropped can only make a disk look old.
const MAX_STARTS: usize = 1024;

/// Why a node cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The node's number is out of range.
    #[error("there is no node {node} in a cluster of {nodes}; nodes are numbered from 0")]
    NoSuchNode {
        /// The number given.
        node: NodeId,
        /// The cluster's size.
        nodes: u32,
    },
    /// The folder is another node's.
    #[error("this data folder belongs to node {0}; start it as that node, or use another folder")]
    AnotherNode(NodeId),
    /// The folder was made under another configuration.
    #[error(
        "this data folder belongs to another cluster, or the cluster's configuration has changed; \
         restore the configuration, or use an empty folder"
    )]
    AnotherCluster,
    /// The folder was written by another version.
    #[error("this data folder has format {0}, not {FORMAT}; run the version that wrote it")]
    AnotherFormat(u32),
    /// Removed founders formed the folder's cluster, and the cluster that removed them found it.
    #[error(
        "this node has formed a second cluster from the first one's configuration, and the first \
         is still running; delete its service, and send the first again whatever this one acknowledged"
    )]
    SecondCluster,
    /// The log is damaged, and there is no other node to rebuild it from.
    #[error("this data folder is damaged and is the only copy; restore it, or use an empty folder")]
    Corrupt,
}

/// How a cluster came to be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Founding {
    pub cluster: ClusterId,
    /// The token of each node's folder at the time.
    pub folders: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    format: u32,
    node: NodeId,
    founders: u32,
    fingerprint: u64,
    /// Drawn when the folder was found empty. It tells a founder that has yet to hear of the
    /// founding from a node that has lost its disk since.
    pub(super) token: u64,
    pub(super) founding: Option<Founding>,
    /// Whether the folder is known to lack things that this node once confirmed. It is stored so
    /// that a crash half way through catching up does not make the folder look sound.
    pub(super) is_lost: bool,
    /// Whether its cluster should [never have been formed](super::later_nodes).
    pub(super) is_second: bool,
    /// The last incarnation that ran on this folder, and the nonces of all starts since.
    incarnation: Option<Incarnation>,
    starts: Vec<u64>,
}

impl Identity {
    /// For a folder with no usable log. Any fragments in it show that it once had one.
    pub fn blank(config: &Config, token: u64, has_fragments: bool) -> Self {
        Self {
            format: FORMAT,
            node: config.node,
            founders: config.founders,
            fingerprint: config.fingerprint,
            token,
            founding: None,
            is_lost: has_fragments,
            is_second: false,
            incarnation: None,
            starts: Vec::new(),
        }
    }

    pub fn check(&self, config: &Config) -> Result<(), StartError> {
        if self.format != FORMAT {
            Err(StartError::AnotherFormat(self.format))
        } else if (self.founders, self.fingerprint) != (config.founders, config.fingerprint) {
            Err(StartError::AnotherCluster)
        } else if self.node != config.node {
            Err(StartError::AnotherNode(self.node))
        } else if self.is_second {
            Err(StartError::SecondCluster)
        } else {
            Ok(())
        }
    }

    pub(super) fn cluster(&self) -> Option<ClusterId> {
        self.founding.as_ref().map(|founding| founding.cluster)
    }

    pub(super) fn note_start(&mut self, nonce: u64) {
        if self.starts.len() == MAX_STARTS {
            self.starts.remove(MAX_STARTS / 2);
        }
        self.starts.push(nonce);
    }

    pub(super) fn join(&mut self, founding: Founding) {
        self.is_lost = founding.folders.get(self.node.index()) != Some(&self.token);
        self.founding = Some(founding);
    }

    /// Whether the ledger knows of a start that this folder has never seen.
    pub(super) fn is_older_than(&self, recorded: Start) -> bool {
        Some(recorded.incarnation) > self.incarnation && !self.starts.contains(&recorded.nonce)
    }

    pub(super) fn confirm(&mut self, incarnation: Incarnation) {
        (self.incarnation, self.is_lost) = (Some(incarnation), false);
        self.starts.clear();
    }
}
