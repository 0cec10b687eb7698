//! What each kind of work takes.
//!
//! The prices are peaks of the whole process. `journal/stages-on-ghosts.md` has the measurements, and
//! `tests/fraud/measured.rs` holds the prices to them.

/// Bytes for a link that is cut, and for one that is released. Its keeper has [`KEPT_LINK`] of them.
const CUT_LINK: u64 = 200;
const RELEASED_LINK: u64 = 150;
pub const KEPT_LINK: u64 = 100;
/// For a sighting that lapses, on its keeper.
pub const LAPSED_LINK: u64 = 80;
/// For one that lapses in another step of a catch-up: its history, less the state that it frees.
const EARLIER_LAPSE: u64 = 150;
/// For an account that is parted from its ring, or joined to one, and on top if it is watched.
const PARTED_ACCOUNT: u64 = 400;
const JOINED_ACCOUNT: u64 = 450;
const WATCHED_ACCOUNT: u64 = 600;
/// So many of a flagged ring's accounts are *watched*, and priced for an alert of their own. The parts that a larger
/// ring sheds have nearly all the same alert.
pub const MOST_WATCHED: u64 = 64;
/// On top for any parted or new account, once there are flags. One link can bring a flag into any ring.
const SHED_ACCOUNT: u64 = 100;
/// For an account that only loses a cut link.
const RECOUNTED_ACCOUNT: u64 = 250;
/// For an old ring that a link has joined to another before the close.
const JOINED_RING: u64 = 300;
/// For a new account, which a load may have yet to give its vertex. After the first epoch it has a history too.
const FIRST_ACCOUNT: u64 = 80;
const NEW_ACCOUNT: u64 = 180;
/// On top for one that is linked to an old account.
const ATTACHED_ACCOUNT: u64 = 250;
/// For a new text id: its code, and the account that it then becomes.
const NAMED_ACCOUNT: u64 = 200;
/// For a text id that a lapse leaves unused.
const UNUSED_ID: u64 = 230;
/// For each account, when the first limit is set.
const COUNTED_ACCOUNT: u64 = 40;
/// For a row that a stage handles, beyond what it takes before the close.
const ROW: u64 = 300;
/// On top for a keyed row, whose key may be of any length.
const KEYED_ROW: u64 = 600;
/// For a key that a floor or a lapse makes let go of its pair, beyond the key's own bytes.
const DROPPED_KEY: u64 = 250;

/// What one worker may have to do.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// The rows that its stages handle.
    pub rows: u64,
    /// How many of those are keyed.
    pub keyed_rows: u64,
    /// The keys that it owns, and the bytes of the long ones.
    pub keys: (u64, u64),
    /// The links that rows cut, release or remove.
    pub cut: u64,
    pub released: u64,
    pub removed: u64,
    /// Links that are cut too, but whose accounts no survey has seen.
    pub cut_unsurveyed: u64,
    /// The sightings that lapse: those that connect, those that are cut, and those that are awaited.
    pub lapsed: u64,
    pub lapsed_cut: u64,
    pub sighted: u64,
    /// The others, which may lapse in the epochs just before.
    pub lapsed_earlier: u64,
    /// The links that lapses release: those that it has, and those that are awaited.
    pub freed: u64,
    pub freed_awaited: u64,
    /// How many of the latter must instead lapse to release the others: one for each account that is cut.
    pub freeing: u64,
    /// The accounts that it has, and how many may be watched.
    pub accounts: u64,
    pub watched: u64,
    /// Whether an account that joins a ring may find it flagged.
    pub may_have_flags: bool,
    pub has_text_ids: bool,
    /// The accounts and rings that have the prices of these names.
    pub first: u64,
    pub new: u64,
    pub attached: u64,
    pub joined_rings: u64,
    pub named: u64,
    pub counted: u64,
}

impl Work {
    pub fn bytes(self) -> u64 {
        let Work { cut, sighted, freed_awaited, accounts, attached, joined_rings, .. } = self;
        let released = self.released + self.freed;
        // An awaited sighting may bring two accounts.
        let joining = released + attached + joined_rings + (2 * sighted).max(freed_awaited);
        let watched = self.watched + if self.may_have_flags { joining } else { 0 };
        let lapsing = self.lapsed + self.lapsed_cut + sighted;
        let freeing = sighted.min(self.freeing);
        // A link that goes makes one more ring at most, but may give both an alert.
        let gone = lapsing + self.removed - sighted.min(freed_awaited) + freeing;
        let joined = (released + 2 * sighted).min(accounts);
        let parted = (cut + gone).min(accounts + 2 * sighted - joined);
        // A new account joins a ring either now, or when it is released.
        let joined = joined.max(released.min(accounts) + freed_awaited.saturating_sub(attached));
        // A cut link parts no account when it lapses, but takes more than one that connects.
        let recounted = parted.saturating_sub(cut + gone - self.lapsed_cut - freeing);
        let unused = if self.has_text_ids { (2 * lapsing).min(accounts + 2 * sighted) } else { 0 };
        // A stage is done with a row before a later epoch can release its link.
        self.rows.saturating_sub(freed_awaited) * ROW
            + self.keyed_rows * KEYED_ROW
            + self.keys.0 * DROPPED_KEY
            + self.keys.1
            + cut * CUT_LINK
            + (released + freed_awaited) * RELEASED_LINK
            + lapsing * LAPSED_LINK
            + self.lapsed_earlier * EARLIER_LAPSE
            + self.lapsed_cut.saturating_sub(parted) * (CUT_LINK - LAPSED_LINK)
            + (parted - recounted) * PARTED_ACCOUNT
            + recounted * RECOUNTED_ACCOUNT
            + self.cut_unsurveyed * (CUT_LINK + PARTED_ACCOUNT)
            + joined * JOINED_ACCOUNT
            + (parted + gone.min(parted) + joined + attached + joined_rings).min(watched)
                * WATCHED_ACCOUNT
            + if self.may_have_flags { (parted + self.first + self.new) * SHED_ACCOUNT } else { 0 }
            + joined_rings * JOINED_RING
            + self.first * FIRST_ACCOUNT
            + self.new * NEW_ACCOUNT
            + attached * ATTACHED_ACCOUNT
            + self.named * NAMED_ACCOUNT
            + unused * UNUSED_ID
            + self.counted * COUNTED_ACCOUNT
    }
}
