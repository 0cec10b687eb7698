//! The numbers that name things. Each has its own type so that one cannot stand in for another.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $number);

        impl $name {
            /// The one after this.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// The number, for indexing.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

id! {
    /// A unit of input that becomes final all at once. Epochs count from 0.
    Epoch(u64)
}

id! {
    /// One line of execution, over a fixed set of nodes. A new generation fences the old one.
    Generation(u64)
}

id! {
    /// A logical shard of a dataflow. Any thread may run it, on whichever node holds it.
    WorkerId(u32)
}

id! {
    /// A node's place among the members of one generation, from 0. Rank 0 is the tree's root.
    Rank(u32)
}
