//! Where a Debezium event lies in its database's log, going by its `source`.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use super::object::Object;

#[derive(Clone, Copy)]
pub struct Stamp {
    /// Places can be compared only within one log.
    pub log: u64,
    /// It does not fall from one change of a row to the next, and a repeat has the same.
    pub place: u128,
    /// How far the log had got when it committed, as far as the event shows. Transactions can overlap, so that
    /// their places do not rise.
    pub reach: u128,
    /// When it committed, by the database's clock.
    pub time: i64,
    /// If a whole transaction has that `place`, which is then odd, where this change lies in one server's files.
    pub offset: Option<u128>,
}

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
        let in_files = number("pos").map(|it| (files << 40).saturating_add(it));
        let gtid = numbered(gtid.as_deref(), [':', '-']);
        let (origin, place, committed) = if let Some((origin, count)) = gtid {
            // Each MySQL server has files of its own, but all agree on this. Its repeats stand just below.
            (origin, 2 * count + 1, None)
        } else if let Some(place) = in_files {
            (name, place, None)
        } else if let Some(place) = number("lsn") {
            // PostgreSQL's begins with the place of the commit before.
            let sequence = text("sequence");
            (
                "",
                place,
                sequence.and_then(|it| it.split(',').next()?.trim_matches(['[', '"']).parse().ok()),
            )
        } else if let Some(place) = number("scn") {
            ("", place, number("commit_scn"))
        } else {
            let committed = groups("commit_lsn");
            ("", groups("change_lsn").or(committed)?, committed)
        };
        Some(Self {
            log: hash_of(source, &["connector", "name", "server_id"], origin),
            place,
            reach: committed.unwrap_or(0).max(place),
            time: text("ts_ms").and_then(|it| it.parse().ok()).unwrap_or(0),
            offset: gtid.map(|_| in_files.unwrap_or(0)),
        })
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
