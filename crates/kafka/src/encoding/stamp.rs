//! Where a Debezium event lies in its database's log, going by its `source`.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use super::object::Object;

#[derive(Clone, Copy)]
pub struct Stamp {
    /// Places can be compared only within one log.
    pub log: u64,
    /// The same, but that each instance of an Oracle cluster has its own, since their commits can come out of order.
    pub strand: u64,
    /// Where it was logged. Transactions overlap, so that need not be the order of one row's changes.
    pub place: u128,
    /// It does not fall from one transaction to the next.
    pub commit: u128,
    /// The greater of those two.
    pub reach: u128,
    /// Tells apart the transactions with one `commit`. Without GTIDs, each of MySQL's events counts as one.
    pub transaction: u64,
    /// Where it lies within its transaction.
    pub step: u128,
    pub steps: Steps,
    /// When it committed or began, by the database's clock.
    pub time: i64,
    /// Whether two changes can have the same `source`, key and rows.
    pub is_of_mysql: bool,
}

/// What the steps of a transaction show of its order.
#[derive(Clone, Copy, PartialEq)]
pub enum Steps {
    Rise,
    /// They rise, but are offsets in the files of one of the servers that share a GTID.
    OfOneServer,
    MayFall,
}

/// The bits of a step that lie below the number of its file.
const FILE_BITS: u32 = 40;

impl Stamp {
    /// `None` for a database whose log is not known.
    pub(super) fn of(source: &Object) -> Option<Self> {
        let text = |name| source.text(name).ok().flatten();
        let number = |name| text(name)?.parse::<u128>().ok();
        // SQL Server writes three groups of hexadecimal digits. So does Db2, but its last is a whole place.
        let groups = |name| {
            let text = text(name)?;
            let last = text.rsplit(':').next().filter(|it| it.len() == 16);
            u128::from_str_radix(&last.unwrap_or(&text).replace(':', ""), 16).ok()
        };
        let (gtid, file) = (text("gtid"), text("file"));
        let (name, files) = numbered(file.as_deref(), ['.'; 2]).unwrap_or_default();
        let in_files = number("pos").map(|it| (files << FILE_BITS).saturating_add(it));
        let gtid = numbered(gtid.as_deref(), [':', '-']);
        let (origin, place, commit, (step, steps)) = if let Some((origin, count)) = gtid {
            // Each MySQL server has files of its own, but all agree on this. Format 6 used the even places.
            (origin, 2 * count + 1, None, (in_files.unwrap_or(0), Steps::OfOneServer))
        } else if let Some(place) = in_files {
            (name, place, None, (0, Steps::Rise))
        } else if let Some(place) = number("lsn") {
            // PostgreSQL's begins with the place of the commit before, if Debezium has seen one.
            let before = |it: &str| it.split(',').next()?.trim_matches(['[', '"']).parse().ok();
            ("", place, text("sequence").map(|it| before(&it).unwrap_or(0)), (place, Steps::Rise))
        } else if let Some(place) = number("scn") {
            ("", place, number("commit_scn"), (place, Steps::MayFall))
        } else {
            let commit = groups("commit_lsn");
            let place = groups("change_lsn").or(commit)?;
            ("", place, commit, (number("command_id").unwrap_or(place), Steps::MayFall))
        };
        let commit = commit.unwrap_or(place);
        let transaction = match text("txId") {
            Some(id) => SipHasher13::new().hash(id.as_bytes()),
            None => SipHasher13::new().hash(&commit.to_le_bytes()),
        };
        let log = hash_of(source, &["connector", "name", "server_id"], origin);
        Some(Self {
            log,
            strand: log ^ number("redo_thread").map_or(0, |it| it.saturating_sub(1) as u64),
            place,
            commit,
            reach: commit.max(place),
            transaction,
            step,
            steps,
            time: text("ts_ms").and_then(|it| it.parse().ok()).unwrap_or(0),
            is_of_mysql: in_files.is_some() || gtid.is_some(),
        })
    }

    /// Whether its step and the `other` are in files with one number. No transaction spans two files.
    pub fn is_in_file_of(&self, other: u128) -> bool {
        self.step >> FILE_BITS == other >> FILE_BITS
    }
}

/// A hash of these fields of a `source`, and of some `more` text.
pub(super) fn hash_of(source: &Object, names: &[&str], more: &str) -> u64 {
    let mut hasher = SipHasher13::new();
    for name in names {
        hasher.write(source.text(name).ok().flatten().unwrap_or_default().as_bytes());
        // No UTF-8 has this byte.
        hasher.write_u8(0xff);
    }
    hasher.write(more.as_bytes());
    hasher.finish()
}

/// A name, and the number after its last separator.
fn numbered(text: Option<&str>, separators: [char; 2]) -> Option<(&str, u128)> {
    let (name, count) = text?.rsplit_once(separators)?;
    Some((name, count.parse::<u64>().ok()?.into()))
}
