//! The connections that wait for the ledger to open them. Its word opens only the very connection
//! that it was asked about, and not one that has taken that one's place.

use std::collections::HashMap;

use tidewater_ledger::{NewConnection, NodeId};
use tokio::sync::oneshot;

#[derive(Default)]
pub(crate) struct HeldConnections {
    latest: HashMap<NodeId, (u64, oneshot::Sender<()>)>,
    count: u64,
}

impl HeldConnections {
    pub(crate) fn add(
        &mut self,
        peer: NodeId,
        follows_a_failure: bool,
        open: oneshot::Sender<()>,
    ) -> NewConnection {
        self.count += 1;
        self.latest.insert(peer, (self.count, open));
        NewConnection { peer, serial: self.count, follows_a_failure }
    }

    pub(crate) fn open(&mut self, NewConnection { peer, serial, .. }: NewConnection) {
        if self.latest.get(&peer).is_some_and(|(latest, _)| *latest == serial) {
            self.latest.remove(&peer).map(|(_, open)| open.send(()));
        }
    }
}
