//! The formats of the progress log. A round that is sent again is read by the rules of its own.

use tidewater::rows::Edition;

use crate::mapping::Hints;

/// Covers what a round holds, and how its records are read.
pub const FORMAT: u32 = 7;
/// The first format that compares by value, judges no free text, skips an event's bad id, and reads a key's types.
pub const TYPED_FORMAT: u32 = 7;
/// The first format that judges what a row means, and reads a time of `infinity`.
pub const JUDGING_FORMAT: u32 = 6;
/// The first format whose reading heeds Debezium's header.
pub const HEADER_FORMAT: u32 = 5;
/// The first format that reads a time whose zone has no colon.
pub const ZONE_FORMAT: u32 = 5;
/// The first format whose reading refuses whatever may be misread.
pub const STRICT_FORMAT: u32 = 4;
/// The format of a round that names none.
pub const FIRST_FORMAT: u32 = 1;

/// The choices that a round makes about how its records are read.
#[derive(Clone, Copy)]
pub struct Dialect<'a> {
    pub format: u32,
    pub hints: &'a Hints,
}

/// The rules by which a round of this `format` reads its rows.
pub fn edition(format: u32) -> Edition {
    if format >= TYPED_FORMAT { Edition::Current } else { Edition::First }
}

impl Dialect<'_> {
    pub fn is_strict(self) -> bool {
        self.format >= STRICT_FORMAT
    }

    pub fn is_typed(self) -> bool {
        self.format >= TYPED_FORMAT
    }

    pub fn judges(self) -> bool {
        self.format >= JUDGING_FORMAT
    }
}
