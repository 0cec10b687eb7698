//! What one engine sends to another.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::reliable::Packet;
use tidewater_progress::{Generation, Message, varint};

use crate::Totals;

/// What one engine sends to another. A transport need not look inside; a simulator does.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Wire {
    /// A report, an advance, or the repair of a lost one.
    Progress(Message<Totals>),
    /// Records, for the receiver's workers or for it to relay.
    Frames(Generation, Packet<Payload>),
}

impl Wire {
    /// What a trace calls the packet that has this encoding.
    pub fn label(mut packet: &[u8]) -> &'static str {
        // The tags are those of `Wire`, of its packet's content, and of a progress message's body.
        match <(u8, Generation, u64, u8, u64, u8)>::deserialize(&mut packet) {
            Ok((0, _, _, 3, _, 0)) => "report",
            Ok((0, _, _, 3, _, _)) => "advance",
            Ok((_, _, _, 3, _, _)) => "records",
            _ => "acknowledgement",
        }
    }
}

/// Frames, credit, or both. It is delivered exactly once, so no credit is ever lost.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Payload {
    /// How many more of the receiver's bytes the sender has finished with.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub(super) credit: u64,
    /// Frames end to end. Shared, because they are kept until they are acknowledged.
    pub(super) bundles: Arc<Vec<Vec<u8>>>,
}

impl Payload {
    pub(super) fn bytes(&self) -> usize {
        self.bundles.iter().map(Vec::len).sum()
    }
}
