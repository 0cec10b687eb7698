//! Whether a valid row means what it seems to. Every reader asks here: HTTP, `load`, Python and the connector.
//!
//! A row is in *doubt* in two cases, and is then refused unless the user [vouches](Vouched) for it:
//!
//! - A text id is how some tool writes that there is none, or a number that has lost digits. Strangers would share it.
//! - A column that is not read says that the row is deleted. It would be applied as a live one.
//!
//! People type anything, so in events and in feeds a column is judged only if its name says that a program fills it.
//!
//! Each cell is judged by itself and its column's name. So a verdict does not depend on the other rows, or
//! on how they were cut into batches.

use std::cell::RefCell;

use tidewater_ledger::Timestamp;

use super::edition::Edition;
use super::malformed::Malformed;
use super::quoting::{excerpt, shell_name, shell_word};
use super::value::Value;

/// Vouches for every column, or every id.
const ALL: &str = "*";
/// The longest word that means anything here, in letters.
const LONGEST_WORD: usize = 24;
/// The most names whose roles are remembered, and the longest. Records may have any number, of any length.
const MOST_ROLES: (usize, usize) = (512, 128);

/// The user's word that what is in doubt means nothing special.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vouched {
    /// Columns that say nothing of whether a row counts, in any case. `*` stands for all.
    pub columns: Vec<String>,
    /// Real ids, with or without their kind. `*` stands for all.
    pub ids: Vec<String>,
    /// Whether a column whose name tells nothing may hold what people type, and so goes unjudged.
    pub free_text: bool,
    /// Whose rules judge the rest.
    pub edition: Edition,
}

impl Vouched {
    /// For rows that have been taken before, and so must be again.
    pub fn everything() -> Self {
        Self::new(vec![ALL.into()], vec![ALL.into()])
    }

    /// For these `columns` and `ids`.
    pub fn new(columns: Vec<String>, ids: Vec<String>) -> Self {
        Self { columns, ids, ..Self::default() }
    }

    /// The same for events, or for any feed that runs unattended. Outsiders may have typed their text.
    #[must_use]
    pub fn with_free_text(self, edition: Edition) -> Self {
        Self { free_text: edition != Edition::First, edition, ..self }
    }

    /// Whether it vouches for nothing.
    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.ids.is_empty()
    }

    /// Whether it vouches for the column of this name, or for a struct that it is a field of.
    pub fn has_column(&self, name: &str) -> bool {
        let mut names = name.match_indices('.').map(|it| &name[..it.0]).chain([name]);
        names.any(|name| {
            self.columns.iter().any(|it| it == ALL || it.trim().eq_ignore_ascii_case(name))
        })
    }

    /// Whether it vouches for this id, or this word.
    pub(super) fn has_id(&self, id: &[u8]) -> bool {
        self.ids.iter().any(|it| it == ALL || it.as_bytes() == id)
    }

    /// Says why an `id` is in doubt, if it is to get this `prefix`, and begins with one of the `kinds` already.
    #[inline]
    pub fn doubt_about_kind<'k>(
        &self,
        prefix: &str,
        id: &str,
        kinds: impl IntoIterator<Item = &'k str>,
    ) -> Option<String> {
        let kind = &id[..memchr::memchr(b':', id.as_bytes()).filter(|_| !prefix.is_empty())?];
        let whole = kinds.into_iter().any(|it| it == kind).then(|| format!("{prefix}{id}"))?;
        let is_vouched = [id, &whole].iter().any(|it| self.has_id(it.as_bytes()));
        (!is_vouched && self.edition != Edition::First).then(|| {
            format!(
                "has the kind `{kind}` already, and would become `{}`; leave one of the kinds out, or if that is the \
                 real id, give `--allow-id {}` (`allow_id` over HTTP, `allow_ids` in Python)",
                excerpt(whole.as_bytes()),
                shell_word(id.as_bytes())
            )
        })
    }

    /// Says why a text id is in doubt, if it is.
    #[inline]
    pub fn doubt_about(&self, id: &str) -> Option<String> {
        if self.ids.first().is_some_and(|it| it == ALL) {
            return None;
        }
        // Whoever puts a kind before each id puts it before a missing one too.
        let last = memchr::memrchr(b':', id.as_bytes()).filter(|at| at + 1 < id.len());
        let value = last.or_else(|| id.find(':')).map_or(id, |at| &id[at + 1..]);
        let fault = match value.as_bytes().trim_ascii() {
            text if is_missing(text) => {
                "is how tools write that there is none; leave such rows out"
            }
            text if text.eq_ignore_ascii_case(b"false") || text.eq_ignore_ascii_case(b"true") => {
                "is a truth value, as some tools write for none; leave such rows out"
            }
            text if is_float(text, self.edition) => {
                "is a number written as a float, which may have lost digits; write ids as text"
            }
            _ => return None,
        };
        let word = if value.is_empty() { id } else { value };
        (![id, value].iter().any(|it| self.has_id(it.as_bytes()))).then(|| {
            format!(
                "`{}` would join strangers, since it {fault}, or if it is a real id, give \
                 `--allow-id {}` (`allow_id` over HTTP, `allow_ids` in Python)",
                excerpt(id.as_bytes()),
                shell_word(word.as_bytes())
            )
        })
    }
}

/// A column that a row's input does not read.
#[derive(Clone, Debug)]
pub struct OtherColumn {
    name: String,
    role: Role,
}

/// What a column's name says that it holds.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    /// Whether, when or by whom the row was deleted.
    Deletion,
    /// Whether the row still counts.
    Liveness,
    /// How many times the row counts.
    Count,
    /// What happened, which may be a single letter.
    Action,
    /// The kind of change. Some tools number those, and no two alike.
    Operation,
    /// One of a program's few words, such as a status.
    State,
    /// Anything, even what people type.
    Unknown,
}

impl OtherColumn {
    /// `None` if the user has vouched for it.
    pub fn new(name: &str, vouched: &Vouched) -> Option<Self> {
        let role = Role::of(name);
        role.is_judged(name, vouched).then(|| Self { name: name.into(), role })
    }

    /// Whether a number, a time or a truth value in it could put a row in doubt. Text can in any column.
    pub fn has_telling_name(&self) -> bool {
        !matches!(self.role, Role::State | Role::Unknown)
    }

    /// Fails if this `value` in it says that its row is deleted.
    #[inline]
    pub fn judge(&self, value: Value) -> Result<(), Malformed> {
        let value = match value {
            // As MySQL's `BIT(1)` comes.
            Value::Text(&[bit @ (0 | 1)]) => Value::Integer(bit.into()),
            other => other,
        };
        match self.role.says_deleted(value) {
            true => Err(deleted(&self.name, value)),
            false => Ok(()),
        }
    }
}

/// [`OtherColumn::judge`], for a record that names its own fields.
pub(super) fn judge_field(name: &str, value: Value, vouched: &Vouched) -> Result<(), Malformed> {
    Role::of(name).judge(name, value, vouched)
}

/// Whether its `name` alone says that a field marks deleted rows. Tools begin their own with an underscore.
pub(super) fn is_mark(name: &str, vouched: &Vouched) -> bool {
    let is_mark = match Role::of(name) {
        Role::Deletion => true,
        Role::Liveness | Role::Count | Role::Action | Role::Operation => name.starts_with('_'),
        Role::State | Role::Unknown => false,
    };
    is_mark && !vouched.has_column(name)
}

/// A row with a negative `delta`, or whose `op` is `delete`, takes something back. A mark of deletion then only says so again.
pub(super) fn excuse<'a>(
    doubt: Malformed,
    columns: &[&str],
    value: impl Fn(usize) -> Value<'a>,
    edition: Edition,
) -> Result<(), Malformed> {
    let named = |name: &str| columns.iter().position(|it| *it == name).map(&value);
    let deletes =
        matches!(named("op"), Some(Value::Text(op)) if is_word_for_removal(op.trim_ascii()));
    let subtracts = named("delta").and_then(number).is_some_and(|it| it < 0.0);
    if subtracts || deletes && edition != Edition::First { Ok(()) } else { Err(doubt) }
}

#[cold]
fn deleted(name: &str, value: Value) -> Malformed {
    let (word, name) = (shell_name(name), excerpt(name.as_bytes()));
    Malformed::doubt(format!(
        "its `{name}` is `{value}`, so it may be deleted, but it would be applied as a live row; leave such \
         rows out, or if that column means nothing here, give `--ignore {word}` (`ignore` over HTTP and in \
         Python)"
    ))
}

impl Role {
    /// Working a name's role out takes longer than parsing its record, so each thread remembers some.
    #[inline]
    fn of(name: &str) -> Self {
        thread_local!(static KNOWN: RefCell<foldhash::HashMap<Box<str>, Role>> = RefCell::default());
        KNOWN.with_borrow_mut(|known| {
            known.get(name).copied().unwrap_or_else(|| {
                let role = Self::work_out(name);
                if known.len() == MOST_ROLES.0 {
                    known.clear();
                }
                known.extend((name.len() <= MOST_ROLES.1).then(|| (name.into(), role)));
                role
            })
        })
    }

    /// Tools put their own name before such a column's, so only its stem or its last word counts.
    fn work_out(name: &str) -> Self {
        let letters =
            name.bytes().filter(u8::is_ascii_alphabetic).map(|it| it.to_ascii_lowercase());
        let letters = String::from_iter(letters.map(char::from));
        let has = |stems: &[&str]| stems.iter().any(|it| letters.contains(it));
        let last = last_word(name);
        let ends = |words: &[&str]| {
            words.iter().any(|it| {
                last.eq_ignore_ascii_case(it)
                    || letters.strip_prefix("is").unwrap_or(&letters) == *it
            })
        };
        let is_deletion = has(&[
            "delete",
            "deletion",
            "removed",
            "retract",
            "tombstone",
            "unlinked",
            "discarded",
            "delflag",
        ]);
        if is_deletion && has(&["notdeleted", "undeleted"]) {
            Self::Liveness
        } else if is_deletion || letters.ends_with("validto") || ends(&["del", "endat", "inactive"])
        {
            Self::Deletion
        } else if ends(&["active", "current", "live", "alive"]) {
            Self::Liveness
        } else if ends(&["diff", "delta", "sign", "weight", "multiplicity"]) {
            Self::Count
        } else if ends(&["op", "operation"])
            || has(&["rowkind", "operationtype", "changetype", "cdctype", "cdcflag", "opcode"])
            || letters == "optype"
        {
            Self::Operation
        } else if ends(&["action", "change", "event"]) {
            Self::Action
        } else if ends(&["status", "state", "type", "kind", "flag"]) || has(&["eventname", "cdc"]) {
            Self::State
        } else {
            Self::Unknown
        }
    }

    fn is_judged(self, name: &str, vouched: &Vouched) -> bool {
        !(self == Self::Unknown && vouched.free_text || vouched.has_column(name))
    }

    fn judge(self, name: &str, value: Value, vouched: &Vouched) -> Result<(), Malformed> {
        match self.says_deleted(value) && self.is_judged(name, vouched) {
            true => Err(deleted(name, value)),
            false => Ok(()),
        }
    }

    #[inline]
    fn says_deleted(self, value: Value) -> bool {
        let text = match value {
            Value::Null => return false,
            Value::Text(text) => text.trim_ascii(),
            _ => b"",
        };
        let is_any =
            |words: &[&str]| words.iter().any(|it| text.eq_ignore_ascii_case(it.as_bytes()));
        let is_no = || number(value) == Some(0.0) || is_any(&["false", "f", "no", "n"]);
        match self {
            Self::Deletion => !(is_no() || is_never(value)),
            Self::Liveness if is_no() => true,
            Self::Count if is_any(&["-"]) || number(value).is_some_and(|it| it < 0.0) => true,
            Self::Action if is_any(&["d", "del", "-"]) || number(value) == Some(-1.0) => true,
            Self::Operation if is_any(&["d", "del", "-"]) || number(value).is_some() => true,
            _ => is_word_for_removal(text),
        }
    }
}

/// The last word of a name in snake case, camel case or any other.
fn last_word(name: &str) -> &str {
    let name = name.trim_end_matches(|it: char| !it.is_ascii_alphabetic());
    let word = name.rsplit(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or(name);
    let mut pairs = word.as_bytes().windows(2);
    let hump = pairs.rposition(|it| it[0].is_ascii_lowercase() && it[1].is_ascii_uppercase());
    &word[hump.map_or(0, |it| it + 1)..]
}

/// These mean a removal whatever their column is called.
#[inline]
fn is_word_for_removal(text: &[u8]) -> bool {
    matches!(text, b"-D" | b"-U")
        || matches!(text.first().map(u8::to_ascii_lowercase), Some(b'd' | b'r' | b't' | b'u'))
            && with_letters(text, |word| {
                let stem = word.strip_suffix(b"d").unwrap_or(word);
                matches!(
                    stem.strip_suffix(b"e").unwrap_or(stem),
                    b"delet"
                        | b"remov"
                        | b"retract"
                        | b"unlink"
                        | b"tombston"
                        | b"updatebefor"
                        | b"updatepreimag"
                )
            })
}

/// Whether a time of deletion is none, or one of those that stand for none.
fn is_never(value: Value) -> bool {
    let starts = ["0000-", "0001-01-01", "1970-01-01", "9999-", "infinity"];
    matches!(value, Value::Text(text) if is_missing(text.trim_ascii()))
        || matches!(value, Value::Float(number) if number.is_nan())
        || matches!(value, Value::Time(_) if value.time().is_some_and(|it| [Timestamp::FIRST_WRITABLE, Timestamp::LAST_WRITABLE].contains(&it)))
        || starts.iter().any(|it| value.to_string().trim_start().starts_with(it))
}

/// Whether this is how a tool writes that a value is missing, whatever case and punctuation it uses.
#[inline]
pub fn is_missing(text: &[u8]) -> bool {
    matches!(text, b"" | b"-" | b"?" | b"\\N" | b"\\\\N")
        || with_letters(text, |word| match word {
            b"null" | b"none" | b"undefined" => true,
            // People have these names too, so they count only as tools spell them.
            b"na" | b"nan" | b"nat" | b"nil" => {
                let has = |it: &&str| memchr::memmem::find(text, it.as_bytes()).is_some();
                ["NaT", "NaN", "nan", "NAN", "nil", "N/A", "n/a"].iter().any(has)
                    || word == b"na" && has(&"NA")
            }
            b"hivedefaultpartition" | b"debeziumunavailablevalue" | b"objectobject" => true,
            // A spreadsheet's errors.
            _ => matches!(text, [b'#', .., b'!' | b'?']),
        })
}

/// Whether this is how a database or a data frame writes a null in CSV. Unlike `none`, it is seldom an ordinary value.
#[inline]
pub(super) fn is_databases_null(text: &[u8]) -> bool {
    matches!(
        text.trim_ascii(),
        b"\\N"
            | b"\\\\N"
            | b"NULL"
            | b"null"
            | b"Null"
            | b"(null)"
            | b"<null>"
            | b"[NULL]"
            | b"None"
            | b"NA"
            | b"<NA>"
            | b"#N/A"
            | b"NaN"
            | b"nan"
            | b"NaT"
    )
}

/// As in `7.10023E+15`, `12.0` or `12.00`. Hexadecimal ids such as `12e5` have neither a point nor a sign.
#[inline]
fn is_float(text: &[u8], edition: Edition) -> bool {
    fn after_digits(text: &[u8]) -> Option<&[u8]> {
        let digits = text.iter().take_while(|it| it.is_ascii_digit()).count();
        (digits > 0).then(|| &text[digits..])
    }
    let is_exponent = |text: &[u8]| after_digits(text).is_some_and(<[u8]>::is_empty);
    match after_digits(text.strip_prefix(b"-").unwrap_or(text)) {
        Some(b".0") => true,
        // A decimal's zeros, as Java writes them too.
        Some([b'.', zeros @ ..]) if zeros.len() > 1 && zeros.iter().all(|it| *it == b'0') => {
            edition != Edition::First
        }
        Some([b'E', b'-', exponent @ ..]) if text.starts_with(b"0E") => {
            edition != Edition::First && is_exponent(exponent)
        }
        Some([b'e' | b'E', b'+', exponent @ ..]) => is_exponent(exponent),
        Some([b'.' | b',', fraction @ ..]) => matches!(
            after_digits(fraction),
            Some([b'e' | b'E', b'+', exponent @ ..] | [b'e' | b'E', exponent @ ..]) if is_exponent(exponent)
        ),
        _ => false,
    }
}

/// Tests the letters of `text`, in lower case. False if it is no short word, as most ids show in a few bytes.
#[inline]
fn with_letters(text: &[u8], test: impl FnOnce(&[u8]) -> bool) -> bool {
    let (mut word, mut len) = ([0; LONGEST_WORD], 0);
    for &byte in text {
        match byte {
            b'a'..=b'z' | b'A'..=b'Z' if len < LONGEST_WORD => {
                word[len] = byte.to_ascii_lowercase();
                len += 1;
            }
            _ if byte == b' ' || byte.is_ascii_punctuation() => {}
            _ => return false,
        }
    }
    test(&word[..len])
}

#[inline]
fn number(value: Value) -> Option<f64> {
    match value {
        Value::Integer(number) => Some(number as f64),
        Value::Float(number) => Some(number),
        Value::Text(text) => str::from_utf8(text.trim_ascii()).ok()?.parse().ok(),
        Value::Time(_) | Value::Null => None,
    }
    .filter(|it| !it.is_nan())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(name: &str, text: &str) -> bool {
        judge_field(name, Value::Text(text.as_bytes()), &Vouched::default()).is_err()
    }

    #[test]
    fn each_tools_mark_of_deletion_is_refused_and_its_mark_of_a_live_row_is_not() {
        for (name, deleted, live) in [
            ("_fivetran_deleted", "true", "false"),
            ("_fivetran_active", "False", "True"),
            ("_ab_cdc_deleted_at", "2026-01-01T00:00:00Z", ""),
            ("_sdc_deleted_at", "1767225600", "\\N"),
            ("deletedAt", "2026-01-01", "0000-00-00 00:00:00"),
            ("_peerdb_is_deleted", "1", "0"),
            ("IS_DEL", "Y", "N"),
            ("del_flag", "1", "0"),
            ("not_deleted", "0", "1"),
            ("isCurrent", "0.0", "1.0"),
            ("dbt_valid_to", "2026-01-01 00:00:00", "9999-12-31"),
            ("__END_AT", "17", "NULL"),
            ("mz_diff", "-2", "1"),
            ("_sign", "-1", "+1"),
            ("Op", "D", "I"),
            ("__$operation", "1", ""),
            ("header__change_operation", "d", "u"),
            ("METADATA$ACTION", "DELETE", "INSERT"),
            ("_change_type", "update_preimage", "update_postimage"),
            ("anything", "-D", "+I"),
            ("eventName", "REMOVE", "MODIFY"),
            ("status", "Deleted", "delivered"),
        ] {
            assert!(is_refused(name, deleted) && !is_refused(name, live), "{name}");
        }
        for (name, text) in [("card_type", "D"), ("amount", "-1"), ("shop", "d"), ("abroad", "0")] {
            assert!(!is_refused(name, text), "{name}");
        }
    }

    #[test]
    fn an_id_is_in_doubt_if_it_is_a_missing_value_or_a_float_unless_it_is_vouched_for() {
        let missing =
            ["\\N", "NULL", "(null)", "<NA>", "#N/A", "#REF!", "nan", "None", " ", "-", "false"];
        for value in
            missing.into_iter().chain(["7.10023E+15", "7,1E15", "1e+16", "12.0", "7.00", "0E-10"])
        {
            for id in [value.to_owned(), format!("device:{value}"), format!("ip:v4:{value}")] {
                assert!(Vouched::default().doubt_about(&id).is_some(), "{id}");
                let vouched = Vouched { ids: vec![value.into()], ..Vouched::default() };
                assert!(vouched.doubt_about(&id).is_none(), "{id}");
            }
        }
        for id in [
            "12e5",
            "10.0.0.0",
            "::1",
            "2001:db8::",
            "anna",
            "Nan",
            "nat",
            "NAT",
            "Nil",
            "Na",
            "null7",
            "né",
            "0",
            "N",
            "1.5",
        ] {
            assert!(Vouched::default().doubt_about(id).is_none(), "{id}");
        }
    }
}
