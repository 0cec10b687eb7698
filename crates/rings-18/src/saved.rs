//! The keyed states that the job had.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Epoch, OperationLog, Operations, Packing, Placement, Scope, State};

use crate::block::Block;
use crate::fingerprint::fingerprint;
use crate::outcome::{DefaultRing, Outcome};
use crate::redo::redo;

/// These follow from the blocks, or served only reads of earlier epochs, which are for the build that announced them.
const NEEDLESS: [&str; 6] = [
    "directory",
    "directory of hubs",
    "departures",
    "epochs with departures",
    "journals",
    "oldest views",
];

/// One worker's blocks, which are numbered from 0. It has none unless they have been restored.
pub struct SavedBlocks {
    blocks: State<u32, Entry>,
    default_ring: State<Epoch, DefaultRing>,
}

/// The engine keeps a copy of what is removed, so copies are cheap.
#[derive(Clone)]
struct Entry {
    block: Arc<Block>,
    log: OperationLog,
}

impl SavedBlocks {
    /// Declares every state that the job had, but for those of its retentions.
    pub fn new(scope: &Scope) -> Self {
        NEEDLESS.into_iter().for_each(|name| scope.discard(name));
        let operations = Operations::<Entry> {
            log: |it| &mut it.log,
            begin: |it| it.log.give_up(),
            finish: |_| (),
            redo: |it, log| redo(Arc::make_mut(&mut it.block), log),
            fingerprint: |it| fingerprint(&it.block),
        };
        let blocks = scope.keyed_with("blocks", Placement::Local, Packing::one_by_one());
        Self {
            blocks: blocks.with_operations(operations),
            default_ring: scope.local("default ring"),
        }
    }

    /// The block with that number, and what it has of the output of `last`, which is the checkpoint's last epoch.
    pub fn read(&self, number: u32, last: Epoch) -> Option<(Arc<Block>, Outcome)> {
        let block = self.blocks.lock().get(&number)?.block.clone();
        assert_eq!(block.journal.epoch, last.0, "a block is of its checkpoint's epoch");
        let default = self.default_ring.lock().get(&last).copied();
        let outcome = Outcome::of(&block, default);
        Some((block, outcome))
    }

    /// Removes the block with that number. None can be [read](Self::read) afterwards.
    pub fn take(&self, number: u32, last: Epoch) -> Option<Arc<Block>> {
        self.default_ring.lock().remove(&last);
        Some(self.blocks.lock().remove(&number)?.block)
    }
}

impl BorshSerialize for Entry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.block.as_ref().serialize(writer)
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            block: Arc::new(Block::deserialize_reader(reader)?),
            log: OperationLog::default(),
        })
    }
}
