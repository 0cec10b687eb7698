//! Notices that this very process has gone back in time, as when a virtual machine is restored
//! with its memory. There is no start, and so no roll call, to expose that.
//!
//! Such a process would number its requests as it did the first time, and take the outcomes of the
//! old ones for the new. It stops. If it was leading, it may have filled places in its log a second
//! time, so that log is of no further use.

use super::Ledger;
use crate::state::Command;

impl Ledger {
    /// Whether any of `commands` is a request of this run that it does not remember making.
    pub(super) fn has_forgotten_any_of(&self, commands: &[Command]) -> bool {
        commands.iter().any(|command| match command {
            Command::Request { origin, serial, action, .. } => {
                Some(*origin) == self.member() && !self.proposals.recognises(*serial, action)
            }
            _ => false,
        })
    }

    /// Whether the state says that this run confirmed more than it remembers. What earlier runs
    /// confirmed all lies before the record of its start.
    pub(super) fn has_forgotten_entries(&self) -> bool {
        let confirmed = self.state.synced_by(self.config.node).index;
        self.incarnation()
            .is_some_and(|start| confirmed > start.0.max(self.consensus.vouched_for()))
    }
}
