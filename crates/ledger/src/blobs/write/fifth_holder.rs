//! Keeps a checkpoint of five nodes decodable from two disks, even if the node of one has crashed.
//!
//! Any majority can read a chunk once four nodes have half of it each. But its seal deletes the checkpoint
//! before, so if the fifth node has crashed, its disk and one other would decode neither. Such a chunk therefore
//! waits a little for its fifth holder. If that has fallen silent, the chunk is stored again as whole copies. If it
//! is only slow, its fragment trails, since twice the bytes would add to what slows it.

use std::time::Duration;

use crate::NodeId;
use crate::blobs::context::Context;
use crate::blobs::peers::Peers;
use crate::state::Descriptor;

const WAIT: Duration = Duration::from_millis(500);
/// For how long a holder that has proved slow is not waited for again. So it delays a save by about a tenth.
const SLOW_FOR: Duration = Duration::from_secs(5);

/// The voters, if they are five.
fn five_voters(context: &Context) -> impl Iterator<Item = NodeId> {
    let membership = context.state.membership();
    let are_five = membership.voter_count() == 5;
    membership.nodes().take_while(move |_| are_five).filter(|&it| membership.is_voter(it))
}

fn is_silent(node: NodeId, peers: &Peers, context: &Context) -> bool {
    peers.is_silent(node, context.config.election_timeout, context)
}

/// Whether one of five nodes has fallen silent.
pub(super) fn calls_for_whole_copies(peers: &Peers, context: &Context) -> bool {
    five_voters(context).any(|node| is_silent(node, peers, context))
}

/// The node whose disk, with any one other, could not decode this blob.
pub(super) fn missing_holder(stored: &Descriptor, context: &Context) -> Option<NodeId> {
    five_voters(context).find(|&node| stored.coding.needed == 2 && !stored.holders.contains(node))
}

/// What becomes of a chunk that only four nodes hold.
pub(super) enum Verdict {
    Wait,
    Commit,
    StoreWhole,
}

#[derive(Default)]
pub(super) struct FifthHolder {
    /// The last one to prove slow, and when it did.
    slow: Option<(NodeId, Duration)>,
}

impl FifthHolder {
    /// For a chunk that has lacked only this `holder` `since` that time.
    pub fn judge(
        &mut self,
        (holder, since): (NodeId, Duration),
        peers: &Peers,
        context: &Context,
    ) -> Verdict {
        if peers.answered_at(holder) >= Some(since + WAIT) {
            self.slow = Some((holder, context.now));
        }
        match self.slow {
            _ if is_silent(holder, peers, context) => Verdict::StoreWhole,
            Some((slow, at)) if slow == holder && context.now < at + SLOW_FOR => Verdict::Commit,
            _ => Verdict::Wait,
        }
    }
}
