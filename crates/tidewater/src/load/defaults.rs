//! What a row holds in a column that its file lacks.
//!
//! A default says that every row adds, or marks. That is wrong if the file says otherwise in another
//! place. So the value is taken from a folder such as `delta=-1`, where a partitioned table keeps it,
//! and a file is refused if an ignored column seems to *stand in* for the missing one.

use std::path::Path;

use anyhow::{Error, Result, anyhow, ensure};

use super::folders::{Folders, Partition};
use crate::rows::{
    Header, Malformed, Value, Vouched, Wanted, WantedColumn, is_missing, printable, shell_name,
};

pub const DELTA: &str = "delta";
/// What an export has in its place.
pub const SUM: &str = "sum";
/// The names of folders that are numbered from 0.
const COUNTERS: &str = "hour hr hh minute min second part partition shard bucket batch";

/// A column that stands in for another may have so many words that mean neither its default nor the opposite.
const MOST_OTHER_WORDS: usize = 3;

/// A column that a file may lack. The lists are words with spaces between them.
struct Optional {
    column: &'static str,
    default: &'static str,
    /// What else it may be called, in letters alone and without a leading `is`.
    names: &'static str,
    /// What such a column may hold for the default, and for its opposite.
    same: &'static str,
    opposite: &'static str,
    /// Whether one word for the opposite counts, whatever else its column holds. Words for a deletion always do.
    heeds_any_word: bool,
}

static OPTIONAL: [Optional; 2] = [
    Optional {
        column: DELTA,
        default: "1",
        names: "delta deltas sum diff sign op operation change changetype",
        same: "1 +1 + i c r u add added insert inserted create created update updated link linked",
        opposite: "-1 - d del delete deleted remove removed unlink unlinked",
        heeds_any_word: false,
    },
    Optional {
        column: "value",
        default: "true",
        names: "value values flag flagged ignored cleared clearedat label verdict",
        same: "1 + true t yes y fraud flagged confirmed",
        opposite: "0 -1 - false no n f legit legitimate cleared",
        heeds_any_word: true,
    },
];

pub fn has_default(column: &str) -> bool {
    OPTIONAL.iter().any(|it| it.column == column)
}

/// The defaults of one file.
#[derive(Default)]
pub struct Defaults {
    /// For each of the input's columns that it may lack: its rules, and the values that folders give it.
    columns: Vec<Option<(&'static Optional, Vec<String>)>>,
    /// Its other folders.
    folders: Folders,
    vouched: Vouched,
}

/// The ignored columns that, by their values so far, may stand in for a missing one.
#[derive(Default)]
pub struct StandIns(Vec<StandIn>);

pub struct StandIn {
    /// Its place in the header.
    pub at: usize,
    pub name: String,
    missing: &'static Optional,
    has_opposite: bool,
    /// The plainest way in which it has said the opposite.
    opposite: Option<Spelling>,
    has_same: bool,
    /// Its first values that mean neither.
    other_words: Vec<Vec<u8>>,
    /// Whether it has too many of those.
    is_varied: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Spelling {
    Character,
    Number,
    Word,
}

impl Defaults {
    /// The user may have `vouched` for a folder as for a column.
    pub fn new(columns: &[&str], wanted: &Wanted, vouched: &Vouched, path: &Path) -> Self {
        let mut folders = Folders::of(path);
        let of_column = |(column, wanted): (&&str, &WantedColumn)| {
            let optional = OPTIONAL.iter().find(|it| it.column == *column)?;
            let own = folders.0.extract_if(.., |it| is_among(&wanted.names, &it.name));
            Some((optional, own.map(|it| it.value).collect()))
        };
        let columns = columns.iter().zip(&wanted.columns).map(of_column).collect();
        Self { columns, folders, vouched: vouched.clone() }
    }

    /// Fails if a folder says that all its rows are deleted.
    pub fn judge_folders(&self) -> Result<(), Malformed> {
        self.folders.judge(&[], &self.vouched)
    }

    /// Hashes of the names and of the values of its other folders, if it has any.
    pub fn hash_of_folders(&self) -> Option<(u16, u32)> {
        let hash = |part: fn(&Partition) -> &str| {
            xxhash_rust::xxh3::xxh3_64(
                Vec::from_iter(self.folders.0.iter().map(part)).join("/").as_bytes(),
            )
        };
        (!self.folders.0.is_empty())
            .then(|| (hash(|it| &it.name) as u16, hash(|it| &it.value) as u32))
    }

    /// What every row holds in this column, which the file lacks.
    #[inline]
    pub fn of(&self, column: usize) -> &str {
        let (optional, given) = self.columns[column].as_ref().expect("it has a default");
        given.first().map_or(optional.default, String::as_str)
    }

    /// Fails if a name alone puts a default in doubt.
    pub fn stand_ins(&self, header: &Header) -> Result<StandIns> {
        let mut stand_ins = Vec::new();
        let lacking = self.columns.iter().zip(&header.positions).filter(|it| it.1.is_none());
        for &(missing, ref given) in lacking.filter_map(|it| it.0.as_ref()) {
            ensure!(
                given.iter().all(|it| *it == given[0]),
                "its folders give `{}` more than one value",
                missing.column
            );
            if !given.is_empty() {
                continue;
            }
            let stand_in = |at, name: &str| StandIn {
                at,
                name: name.into(),
                missing,
                has_opposite: false,
                opposite: None,
                has_same: false,
                other_words: Vec::new(),
                is_varied: false,
            };
            for folder in self.folders.0.iter().filter(|it| !self.vouched.has_column(&it.name)) {
                let mut column = stand_in(0, &folder.name);
                let is_doubt =
                    missing.may_be_called(&folder.name) || column.is_contradicted_by(folder)?;
                ensure!(!is_doubt, column.refusal());
            }
            for (at, name) in header.names.iter().enumerate() {
                let is_ignored = !name.is_empty() && !header.positions.contains(&Some(at));
                if is_ignored && !self.vouched.has_column(name) {
                    ensure!(!missing.may_be_called(name), stand_in(at, name).refusal());
                    stand_ins.push(stand_in(at, name));
                }
            }
        }
        Ok(StandIns(stand_ins))
    }
}

impl Optional {
    fn may_be_called(&self, name: &str) -> bool {
        let letters = name.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphabetic(), "");
        has_word(self.names, letters.strip_prefix("is").unwrap_or(&letters).as_bytes())
    }
}

impl StandIns {
    /// Keeps those whose next values [fit](StandIn::fits).
    #[inline]
    pub fn retain(&mut self, fits: impl FnMut(&mut StandIn) -> bool) {
        self.0.retain_mut(fits);
    }

    /// Puts the `earlier` ones, of the header's first so many `columns`, in place of its own.
    pub fn go_on_from(&mut self, earlier: Self, columns: usize) {
        self.0.retain(|it| it.at >= columns);
        self.0.splice(..0, earlier.0);
    }

    /// Once all rows have been seen, fails if one is left that contradicts the default.
    pub fn refuse_any(&self) -> Result<()> {
        self.0.iter().find(|it| it.has_opposite).map_or(Ok(()), |it| Err(it.refusal()))
    }
}

impl StandIn {
    /// Takes note of a value, and says whether later ones still matter.
    pub fn fits(&mut self, value: Value) -> bool {
        let mut digits = itoa::Buffer::new();
        let word = match value {
            Value::Text(text) => without_zero_fraction(text.trim_ascii()),
            Value::Integer(number) => digits.format(number).as_bytes(),
            Value::Float(number) if number.fract() == 0.0 => {
                digits.format(number as i64).as_bytes()
            }
            Value::Float(_) | Value::Time(_) => return false,
            Value::Null => b"",
        };
        if self.other_words.iter().any(|it| it == word) {
            return !self.is_varied || self.missing.heeds_any_word;
        }
        let is_word = word.len() > 1 && word[0].is_ascii_alphabetic();
        if has_word(self.missing.opposite, word) {
            self.opposite = self.opposite.max(Some(match word.last() {
                _ if is_word => Spelling::Word,
                Some(b'0' | b'1') => Spelling::Number,
                _ => Spelling::Character,
            }));
        } else if has_word(self.missing.same, word) {
            self.has_same = true;
        } else if !is_missing(word) && !self.is_varied {
            // A verdict may be `pending`, but a column of any number or of many words holds none.
            self.other_words.push(word.into());
            self.is_varied =
                !is_word || word.len() < 3 || self.other_words.len() > MOST_OTHER_WORDS;
        }
        self.has_opposite = match self.opposite {
            None => false,
            Some(_) if self.other_words.is_empty() => true,
            Some(Spelling::Word) if self.missing.heeds_any_word => true,
            Some(spelling) => spelling > Spelling::Character && self.has_same && !self.is_varied,
        };
        !self.is_varied || self.missing.heeds_any_word
    }

    /// Whether the `folder` seems to give its rows the opposite of the default.
    fn is_contradicted_by(&mut self, folder: &Partition) -> Result<bool> {
        if !self.fits(Value::Text(folder.value.as_bytes())) || !self.has_opposite {
            return Ok(false);
        }
        // One character says little: `region=0` is no verdict, as `region=2` beside it shows.
        Ok(folder.value.len() > 1
            || !has_word(COUNTERS, folder.name.as_bytes())
                && folder
                    .values_beside()?
                    .iter()
                    .all(|it| self.fits(Value::Text(it.as_bytes())) && !self.is_varied))
    }

    fn refusal(&self) -> Error {
        let (Optional { column, default, .. }, name) = (self.missing, printable(&self.name));
        let word = shell_name(&self.name);
        anyhow!(
            "it has no column `{column}`, so every row would get {default}, but its `{name}` may say \
             otherwise; if that holds just what `{column}` would, give `--columns {column}={word}`; if \
             it says the opposite, add a column `{column}`; and if the default is right, give \
             `--ignore {word}`"
        )
    }
}

fn without_zero_fraction(number: &[u8]) -> &[u8] {
    let zeros = number.iter().rev().take_while(|it| **it == b'0').count();
    number[..number.len() - zeros].strip_suffix(b".").unwrap_or(number)
}

fn has_word(words: &str, word: &[u8]) -> bool {
    words.split(' ').any(|it| it.as_bytes().eq_ignore_ascii_case(word))
}

fn is_among(names: &[String], name: &str) -> bool {
    names.iter().any(|it| it.eq_ignore_ascii_case(name))
}
