//! The messages between ranks, as bytes. Numbers have fixed widths, and a packet has one section for each kind.

/// No shard.
pub const NOWHERE: u8 = u8::MAX;

#[derive(Clone, Copy)]
pub enum Kind {
    /// An account and its home, to every shard.
    Hub,
    /// An account that its home no longer holds, to its owner.
    Free,
    /// A [`Row`] with the key's home if known, to the far end's owner.
    AskFar,
    /// A [`Row`] with the far end's home if known, to the key's owner.
    AskKey,
    /// A [`Row`] with the far end's home, to the key's home.
    Apply,
    /// An account and the label of one of its ghosts, to its home.
    Ghost,
    /// An open tree's label, sum and smallest id, to the top.
    Totals,
    /// Two labels, and a change in the number of accounts that they share, to the top.
    Edge,
    /// An account and its new home, to its owner, and to each shard that has a ghost of it.
    Moved,
    Rehome,
}

pub const KINDS: [&str; 10] =
    ["hub", "free", "far", "key", "apply", "ghost", "totals", "edge", "moved", "rehome"];

pub trait Message: Sized {
    fn write(self, bytes: &mut Vec<u8>);
    fn read(bytes: &mut &[u8]) -> Self;
}

macro_rules! numbers {
    ($($number:ty),*) => {$(
        impl Message for $number {
            fn write(self, bytes: &mut Vec<u8>) {
                bytes.extend_from_slice(&self.to_le_bytes());
            }

            fn read(bytes: &mut &[u8]) -> Self {
                let first;
                (first, *bytes) = bytes.split_first_chunk().expect("a message is whole");
                Self::from_le_bytes(*first)
            }
        }
    )*};
}
numbers!(u8, i8, u32, u64);

impl<A: Message, B: Message> Message for (A, B) {
    fn write(self, bytes: &mut Vec<u8>) {
        self.0.write(bytes);
        self.1.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Self {
        (A::read(bytes), B::read(bytes))
    }
}

/// A change on its way to the home of its `key` end.
#[derive(Clone, Copy)]
pub struct Row {
    pub key: u64,
    pub far: u64,
    pub delta: i8,
    pub home: u8,
}

impl Message for Row {
    fn write(self, bytes: &mut Vec<u8>) {
        let mut row = [self.delta as u8; 18];
        row[..8].copy_from_slice(&self.key.to_le_bytes());
        row[8..16].copy_from_slice(&self.far.to_le_bytes());
        row[17] = self.home;
        bytes.extend_from_slice(&row);
    }

    fn read(bytes: &mut &[u8]) -> Self {
        let ((key, far), (delta, home)) = Message::read(bytes);
        Self { key, far, delta, home }
    }
}

/// Cuts a sum into deltas that fit a byte.
pub fn deltas(mut sum: i64) -> impl Iterator<Item = i8> {
    std::iter::from_fn(move || {
        let delta = sum.clamp(-127, 127);
        sum -= delta;
        (delta != 0).then_some(delta as i8)
    })
}

/// What one rank sends another in a beat, or all that one rank is sent.
#[derive(Clone, Default)]
pub struct Packet(pub [Vec<u8>; KINDS.len()]);

impl Packet {
    pub fn push(&mut self, kind: Kind, message: impl Message) {
        message.write(&mut self.0[kind as usize]);
    }

    pub fn read<M: Message>(&self, kind: Kind) -> Vec<M> {
        let mut bytes = &self.0[kind as usize][..];
        let mut messages = Vec::with_capacity(bytes.len() / 8);
        while !bytes.is_empty() {
            messages.push(M::read(&mut bytes));
        }
        messages
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }
}
