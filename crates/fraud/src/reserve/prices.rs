//! The one formula: what a worker's stages take, by how many links, keys and accounts they can reach.
//!
//! The prices are peaks of the whole process, for the dearest shape. `journal/one-formula-for-memory.md` has the
//! measurements, and `tests/fraud/measured.rs` holds the prices to them.

/// Bytes for a row that a stage handles, beyond what it takes before the close.
const ROW: u64 = 260;
/// For a link that is cut or released, and for one that goes.
const REWORKED_LINK: u64 = 350;
const GONE_LINK: u64 = 160;
/// The part of either that falls on the link's keeper.
pub const KEPT_LINK: u64 = 100;
/// For an account that gets another ring, and on top if the stage after solving reads that.
const MOVED_ACCOUNT: u64 = 130;
const SETTLED_ACCOUNT: u64 = 270;
/// On top for one that is *watched*, and so may get an alert of its own.
const WATCHED_ACCOUNT: u64 = 400;
/// So many of a flagged ring's accounts are watched. The parts that a larger ring sheds have nearly all the same alert.
pub const MOST_WATCHED: u64 = 64;
/// For a new account, which a load may have yet to give its vertex. After the first epoch it has a history too.
const FIRST_ACCOUNT: u64 = 80;
const NEW_ACCOUNT: u64 = 180;
/// For a new text id.
const NAMED_ACCOUNT: u64 = 100;
/// For each account, when the first limit is set.
const COUNTED_ACCOUNT: u64 = 40;
/// For a key that lapses or is dropped, beyond the key's own bytes, and for a keyed row, whose key may be of any length.
const DROPPED_KEY: u64 = 200;
const KEYED_ROW: u64 = 600;
/// A link that leaves a chain moves a whole piece of it, which is taken to have so many accounts.
const PIECE: u64 = 16;
/// What an epoch leaves as history is about this part of its peak.
const HISTORY_ONE_IN: u64 = 16;

/// What one worker may have to do.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// The rows that its stages handle, and how many of those are keyed.
    pub rows: u64,
    pub keyed_rows: u64,
    /// The links that are cut or released.
    pub reworked: u64,
    /// The links that are removed, or lapse.
    pub gone: u64,
    /// The awaited links that may lapse later. Their accounts are priced as new or as joined.
    pub timed: u64,
    /// The keys that lapse or are dropped, and the bytes of the long ones.
    pub dropped_keys: (u64, u64),
    /// The accounts that new links join to other rings, or that a floor parts from theirs.
    pub joined: u64,
    /// The accounts that it will have, and how many of them may be watched.
    pub accounts: u64,
    pub watched: u64,
    /// How many of them have two links, as in a chain.
    pub chained: u64,
    /// How many of them are new, how many have a new text id, and how many have their links counted afresh.
    pub new: u64,
    pub named: u64,
    pub counted: u64,
    pub is_first_epoch: bool,
    /// Whether the stage after solving runs.
    pub is_settled: bool,
}

impl Work {
    pub fn bytes(self) -> u64 {
        // The muted end of a link is shared with at least one other.
        let ends = 2 * self.gone + self.reworked * 3 / 2 + self.joined;
        let moved = (ends + (self.gone * PIECE).min(self.chained)).min(self.accounts);
        // New accounts that come together are read as one part.
        let settled = if self.is_settled { moved + self.new / 2 } else { 0 };
        self.rows * ROW
            + self.reworked * REWORKED_LINK
            + self.keyed_rows * KEYED_ROW
            + (self.gone + self.timed) * GONE_LINK
            + self.dropped_keys.0 * DROPPED_KEY
            + self.dropped_keys.1
            + moved * MOVED_ACCOUNT
            + settled * SETTLED_ACCOUNT
            + (moved + self.new).min(self.accounts).min(self.watched) * WATCHED_ACCOUNT
            + self.new * if self.is_first_epoch { FIRST_ACCOUNT } else { NEW_ACCOUNT }
            + self.named * NAMED_ACCOUNT
            + self.counted * COUNTED_ACCOUNT
    }

    /// What it leaves behind, if it is done in steps that follow each other faster than their history expires.
    pub fn history_bytes(self) -> u64 {
        self.bytes() / HISTORY_ONE_IN
    }
}
