//! How a cluster comes to be: on an operator's command, and in no other way.
//!
//! A node with an empty folder cannot tell its first day from the day after it lost its disk, so it
//! never forms a cluster by itself. It waits for a cluster to write to it, and joins that. `form`
//! reads every node's [`Folder`], and if all are empty, hands their ids to node 0. That node draws
//! the cluster's id and writes the [`Formation`] to its disk. It then calls the others.
//!
//! That one write is the whole decision, so a crash leaves a cluster or none, and of two commands
//! the second changes nothing. A folder joins one cluster at most, and only the very folders that
//! the formation names may vote before they have caught up. So a command that arrives late, when
//! disks have been replaced, cannot start a second history.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Config, NodeId};

/// Drawn at random when a node finds its folder empty. It tells a node that has yet to hear of its
/// cluster's formation from one that has lost its disk since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FolderId(pub u64);

/// What a node's data folder holds, as far as forming is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// Nothing yet.
    Empty(FolderId),
    /// Fragments, but no log that says whose. A new cluster would delete them as garbage.
    Orphaned,
    /// This node's share of that cluster.
    Joined(ClusterId),
}

impl Folder {
    /// Its id, if it is empty.
    pub fn if_empty(self) -> Option<FolderId> {
        if let Folder::Empty(id) = self { Some(id) } else { None }
    }
}

/// Why a node did not form a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormError {
    /// Only one node may decide, so that there is one decision.
    #[error("only node 0 forms a cluster; ask that node")]
    NotFirstNode,
    /// The request does not name one folder for each of the initial nodes.
    #[error(
        "a cluster forms on just the nodes that `init` listed; give every node and `form` the same \
         cluster.toml, or run `init` again if nodes have been added or removed"
    )]
    OtherNodes,
    /// The request was made for a folder that this node no longer has.
    #[error("this node's folder is not the empty one that the request names; run `form` again")]
    OtherFolder,
}

/// The record of a cluster's beginning, which every node keeps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Formation {
    pub cluster: ClusterId,
    /// The folder that each of the initial nodes had.
    pub folders: Vec<FolderId>,
    /// Whether a salvage made it, to take the place of another cluster.
    pub is_salvaged: bool,
}

impl Formation {
    /// Whether a node that has joined no cluster, and has the folder `own`, may form this one.
    pub fn check(&self, config: &Config, own: Option<Folder>) -> Result<(), FormError> {
        if config.node != NodeId(0) {
            Err(FormError::NotFirstNode)
        } else if [config.initial_nodes, config.nodes] != [self.folders.len() as u32; 2] {
            Err(FormError::OtherNodes)
        } else if own != Some(Folder::Empty(self.folders[0])) {
            Err(FormError::OtherFolder)
        } else {
            Ok(())
        }
    }
}
