//! A row of `keyed_links`, as clients send it.

use borsh::{BorshDeserialize, BorshSerialize};
use compact_str::CompactString;
use tidewater::{Fields, Impact, Invalid, Row, Timestamp};

use crate::code::LONGEST_ID;
use crate::inputs::AccountId;
use crate::key::Entry;

/// The input of [`KeyedLink`]s.
pub const KEYED_LINKS: &str = "keyed_links";

/// What a table or a topic says of one of its keys, or of all that are older than a version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyedLink<A> {
    /// The keys of two sources never meet.
    pub source: CompactString,
    /// A key's greatest wins.
    pub version: u128,
    /// What the row does.
    pub op: Op<A>,
}

/// What a [`KeyedLink`] does. Of a key's rows with one version, the latest `until` wins, and then a deletion.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Op<A> {
    /// The key holds this pair, and no other.
    Link {
        /// The key.
        key: CompactString,
        /// The accounts.
        pair: (A, A),
        /// When the link lapses, if ever.
        until: Option<Timestamp>,
    },
    /// The key holds no pair.
    Delete {
        /// The key.
        key: CompactString,
        /// It only breaks ties. An export gives that of a link which has lapsed.
        until: Option<Timestamp>,
    },
    /// Every row with a lower version goes, also if it comes later.
    Floor,
    /// From the next epoch on, rows with a lower version are ignored, so their deleted keys can be forgotten.
    Horizon,
}

impl<A> KeyedLink<A> {
    pub(crate) fn into_pair(self) -> Option<[A; 2]> {
        if let Op::Link { pair, .. } = self.op { Some(pair.into()) } else { None }
    }
}

impl Op<u64> {
    /// The one that would give a key this `entry`.
    pub(crate) fn of(key: CompactString, entry: Entry) -> Self {
        match entry.pair() {
            Some(pair) => Self::Link { key, pair, until: entry.until() },
            None => Self::Delete { key, until: entry.until() },
        }
    }
}

impl<A> Op<A> {
    /// What the column `op` calls it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Link { .. } => "link",
            Self::Delete { .. } => "delete",
            Self::Floor => "floor",
            Self::Horizon => "horizon",
        }
    }

    /// The same, with other names for its accounts.
    pub fn map<B>(self, mut name: impl FnMut(A) -> B) -> Op<B> {
        match self {
            Self::Link { key, pair: (from, to), until } => {
                Op::Link { key, pair: (name(from), name(to)), until }
            }
            Self::Delete { key, until } => Op::Delete { key, until },
            Self::Floor => Op::Floor,
            Self::Horizon => Op::Horizon,
        }
    }
}

impl<A: AccountId> Row for KeyedLink<A> {
    const COLUMNS: &[&str] = &["source", "key", "version", "op", "from", "to", "until"];

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        let source = name(row.str()?)?;
        let key = row.unless_blank(|row| name(&row.id()?))?;
        let version = row.u128()?;
        let op = CompactString::from(row.str()?.trim()).to_ascii_lowercase();
        let op = match (op.as_str(), key) {
            ("link", Some(key)) => {
                let pair = (account(row)?, account(row)?);
                Op::Link { key, pair, until: row.unless_blank(Fields::time)? }
            }
            ("delete", Some(key)) => {
                row.skip(2);
                Op::Delete { key, until: row.unless_blank(Fields::time)? }
            }
            ("floor", None) => Op::Floor,
            ("horizon", None) => Op::Horizon,
            ("link" | "delete", None) => return Err(Invalid::new(format!("`{op}` needs a key"))),
            ("floor" | "horizon", Some(_)) => {
                return Err(Invalid::new(format!("`{op}` is of a whole source, and takes no key")));
            }
            _ => return Err(Invalid::new("must be `link`, `delete`, `floor` or `horizon`")),
        };
        Ok(Self { source, version, op })
    }

    fn impact(&self) -> Impact {
        match self.op {
            Op::Link { until: None, .. } => Impact::ADDS,
            Op::Link { .. } => Impact::LAPSES,
            Op::Delete { .. } | Op::Horizon => Impact::FREES,
            Op::Floor => Impact { reworks: self.version > 0, ..Impact::FREES },
        }
    }
}

fn account<A: AccountId>(row: &mut impl Fields) -> Result<A, Invalid> {
    let why = "is empty; a row that links nothing needs the `op` `delete`";
    row.unless_blank(A::read)?.ok_or_else(|| Invalid::new(why))
}

fn name(text: &str) -> Result<CompactString, Invalid> {
    match text.len() {
        1..=LONGEST_ID => Ok(text.into()),
        other => Err(Invalid::new(format!("must have 1 to {LONGEST_ID} bytes, not {other}"))),
    }
}
