//! What a data folder says about itself: whose it is, and whether it can be trusted.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::membership::{Folder, FolderId, Formation};
use crate::state::Start;
use crate::{ClusterId, Config, Incarnation, NodeId};

/// The version of an [`Identity`]. All else that is stored goes by [`crate::FORMAT`].
const FORMAT: u32 = 14;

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
         restore the configuration, or keep this folder and use another"
    )]
    AnotherCluster,
    /// The folder was written by another version.
    #[error("this data folder has format {0}, not {FORMAT}; run the version that wrote it")]
    AnotherFormat(u32),
    /// The log is of a later format.
    #[error("{0}")]
    Outdated(crate::format::Outdated),
    /// The log is damaged, and there is no other node to rebuild it from.
    #[error(
        "this data folder is damaged and is the only copy; restore it, or if nodes have been added, \
         give this one the current cluster.toml"
    )]
    Corrupt,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    format: u32,
    node: NodeId,
    initial_nodes: u32,
    fingerprint: u64,
    folder: FolderId,
    pub(super) formation: Option<Formation>,
    /// Whether the folder is known to lack things that this node once confirmed. It is stored so
    /// that a crash half way through catching up does not make the folder look sound.
    pub(super) is_lost: bool,
    /// The last incarnation that ran on this folder, and the nonces of all starts since.
    incarnation: Option<Incarnation>,
    starts: Vec<u64>,
}

impl Identity {
    /// For a folder with no usable log. Any fragments in it show that it once had one.
    pub fn blank(config: &Config, folder: FolderId, has_fragments: bool) -> Self {
        Self {
            format: FORMAT,
            node: config.node,
            initial_nodes: config.initial_nodes,
            fingerprint: config.fingerprint,
            folder,
            formation: None,
            is_lost: has_fragments,
            incarnation: None,
            starts: Vec::new(),
        }
    }

    /// For a folder that is made ready for its node, as one of those that `formation` names.
    pub fn of_initial_node(config: &Config, formation: Formation) -> Self {
        let mut identity = Self::blank(config, formation.folders[config.node.index()], false);
        identity.join(formation);
        identity
    }

    /// The folder's cluster and how many nodes that began with, if this version can read the folder.
    pub fn origin(&self) -> Option<(ClusterId, u32)> {
        Some((self.cluster().filter(|_| self.format == FORMAT)?, self.initial_nodes))
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The format of the folder, if it is not one that this version can read.
    pub fn other_format(&self) -> Option<u32> {
        (self.format != FORMAT).then_some(self.format)
    }

    pub fn check(&self, config: &Config) -> Result<(), StartError> {
        if self.format != FORMAT {
            Err(StartError::AnotherFormat(self.format))
        } else if (self.initial_nodes, self.fingerprint)
            != (config.initial_nodes, config.fingerprint)
        {
            Err(StartError::AnotherCluster)
        } else if self.node != config.node {
            Err(StartError::AnotherNode(self.node))
        } else {
            Ok(())
        }
    }

    pub(super) fn cluster(&self) -> Option<ClusterId> {
        self.formation.as_ref().map(|formation| formation.cluster)
    }

    /// Whether its cluster may have been formed by mistake. A salvage is never that.
    pub(super) fn may_be_second(&self) -> bool {
        self.formation.as_ref().is_some_and(|formation| !formation.is_salvaged)
    }

    pub(super) fn folder(&self) -> Folder {
        match self.cluster() {
            Some(cluster) => Folder::Joined(cluster),
            None if self.is_lost => Folder::Orphaned,
            None => Folder::Empty(self.folder),
        }
    }

    pub(super) fn note_start(&mut self, nonce: u64) {
        if self.starts.len() == MAX_STARTS {
            self.starts.remove(MAX_STARTS / 2);
        }
        self.starts.push(nonce);
    }

    pub(super) fn join(&mut self, formation: Formation) {
        self.is_lost = formation.folders.get(self.node.index()) != Some(&self.folder);
        self.formation = Some(formation);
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
