//! A team's ids, which are a kind and a UUID.

use sha2::{Digest, Sha256};

use crate::rng::mix;

/// The kinds that the cluster must have, in this order.
pub const KINDS: [&str; 4] = ["customer", "card", "device", "ip"];

/// An account. Its text is made when it is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u64);

/// What an account is for. Each has its own numbers.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Customer,
    OwnCard,
    OwnDevice,
    HouseholdDevice,
    SharedAddress,
    NearLimit,
    Carrier,
    PlantedCustomer,
    PlantedDevice,
}

impl Role {
    /// The `salt` gives each seed other texts.
    pub fn id(self, salt: u16, number: u64) -> Id {
        let kind = match self {
            Self::Customer | Self::PlantedCustomer => 0,
            Self::OwnCard => 1,
            Self::OwnDevice | Self::HouseholdDevice | Self::PlantedDevice => 2,
            Self::SharedAddress | Self::NearLimit | Self::Carrier => 3,
        };
        Id(kind << 60 | (self as u64) << 56 | u64::from(salt) << 40 | number & ((1 << 40) - 1))
    }
}

impl Id {
    /// Appends `KIND:UUID`.
    pub fn write(self, to: &mut Vec<u8>) {
        let bits = u128::from(mix(self.0)) << 64 | u128::from(mix(!self.0));
        let digit = |place: usize| b"0123456789abcdef"[(bits >> (4 * place)) as usize & 15];
        let digits: [u8; 32] = std::array::from_fn(digit);
        to.extend(KINDS[(self.0 >> 60) as usize].as_bytes());
        for (mark, part) in b":----".iter().zip([0..8, 8..12, 12..16, 16..20, 20..32]) {
            to.push(*mark);
            to.extend(&digits[part]);
        }
    }

    /// `KIND:UUID`.
    pub fn text(self) -> String {
        let mut text = Vec::with_capacity(48);
        self.write(&mut text);
        String::from_utf8(text).expect("it is ASCII")
    }
}

/// The number that stands for an id's `text` in a digest, unless another id took that first.
pub fn code_of(text: &str) -> u64 {
    let kind = KINDS.iter().position(|it| text.starts_with(it)).unwrap_or(KINDS.len());
    let hash = u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("it has 32 bytes"));
    (kind as u64) << 60 | hash >> 4
}
