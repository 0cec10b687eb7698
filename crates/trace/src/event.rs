//! One thing that a node did.

use borsh::{BorshDeserialize, BorshSerialize};

/// What sort of thing an [`Event`] is. Its label says more.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum Kind {
    /// A point in the life of an `epoch`, or of the log entry at `index`.
    #[default]
    Mark,
    /// A message was handed to the transport.
    Sent,
    /// The end of a message went to the socket, having `waited`. Short waits are not recorded.
    Written,
    /// A message was read from the socket, and `took` so long to pass on.
    Received,
    /// The control thread handled `count` events and acted on them. With none, a timer had woken it.
    Turn,
    /// A worker took one step.
    Step,
    /// The engine made `count` packets, and wrote them.
    Flush,
    /// The disk was asked for something, and `took` so long to answer.
    Disk,
    /// Another thread did some work, such as to code a batch or to save a chunk.
    Task,
    /// A stage of a client's request.
    Request,
    /// Something that the kernel has counted.
    Machine,
}

macro_rules! event {
    ($($(#[$comment:meta])* $field:ident,)*) => {
        /// One thing that a node did. Times are in microseconds, and what does not apply is zero.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Event<'a> {
            /// When it began, since 1970 on the node's own clock.
            pub at: u64,
            /// What sort of thing it is.
            pub kind: Kind,
            /// Which one of that sort, such as `append` for a message.
            pub label: &'a str,
            $($(#[$comment])* pub $field: u64,)*
        }

        impl Event<'_> {
            /// The names of its [values](Event::values).
            pub const FIELDS: [&'static str; FIELDS] = [$(stringify!($field)),*];

            /// All of its numbers but the time.
            pub fn values(&self) -> [u64; FIELDS] {
                [$(self.$field),*]
            }

            pub(crate) fn values_mut(&mut self) -> [&mut u64; FIELDS] {
                [$(&mut self.$field),*]
            }
        }

        pub(crate) const FIELDS: usize = [$(stringify!($field)),*].len();
    };
}

event! {
    /// How long it lasted.
    took,
    /// How long it had been ready to begin.
    waited,
    /// For how much of it its thread had a core.
    cpu,
    /// The node at the other end.
    peer,
    /// A message's lane: control, dataflow, payload or bulk, from 0.
    lane,
    /// Counts the messages of that lane on one connection. Both ends give a message the same number.
    serial,
    /// The size of a message, a batch or a write.
    bytes,
    /// The log entry or the blob that it concerns.
    index,
    /// How many events, packets or records it handled.
    count,
    /// How many records a step sent.
    sent,
    /// The worker that took a step.
    worker,
    /// The thread on which it did.
    thread,
    /// The epoch. For a step, that of the earliest time whose count it changed, if there is one.
    epoch,
    /// That time's iteration in the outermost loop.
    iteration,
    /// Its iteration in the next loop.
    round,
}

impl<'a> Event<'a> {
    /// The lane of checkpoints and repairs, for which no epoch waits.
    pub(crate) const BULK_LANE: u64 = 3;

    /// An event with no details yet.
    pub fn new(kind: Kind, label: &'a str, at: u64) -> Self {
        Event { at, kind, label, ..Event::default() }
    }

    /// When it ended.
    pub fn end(&self) -> u64 {
        self.at.saturating_add(self.took)
    }
}
