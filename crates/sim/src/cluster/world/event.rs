//! Everything that can be scheduled to happen.

use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::{ClusterId, FolderId};

use super::machine::{Input, Packet};
use super::resources::SliceEnd;
use crate::cluster::scenario::FaultKind;

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub victims: Vec<NodeId>,
    pub lasts: Duration,
}

/// Something that a node said in another cluster.
pub struct Remark {
    pub cluster: ClusterId,
    pub from: NodeId,
    pub to: NodeId,
    pub packet: Packet,
}

pub enum Event {
    /// A machine starts a process, unless it has one or is to stay down.
    Boot(NodeId),
    /// Input for a machine: for whichever process it has, or only for the one of this number.
    Input(NodeId, Option<u32>, Input),
    Step(NodeId),
    /// A pause or a hang may be over.
    Resume(NodeId),
    /// A client's turn has come, if it is still waiting for the turn of this number.
    Client(usize, u64),
    /// The operator runs `form`.
    ReadFolders,
    /// The request that it made reaches node 0.
    Form(Vec<FolderId>),
    /// It is time to choose a fault.
    ChooseFault,
    Inject(Box<Fault>),
    /// The strangers repeat this.
    Remark(Box<Remark>),
    /// It is time to look at the connections.
    Upkeep,
    /// A packet from the first machine reaches the second, in the session with that serial.
    Arrival(NodeId, NodeId, u64, Packet),
    /// A device of finite speed has done a slice of work.
    Slice(SliceEnd),
}

impl From<SliceEnd> for Event {
    fn from(end: SliceEnd) -> Event {
        Event::Slice(end)
    }
}
