//! A table with a key, read as rows of the input `keyed_links`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::columnar::EachRow;
use super::defaults::StandIns;
use super::era::Era;
use super::events::Sampler;
use super::folders::Folders;
use super::key_times::KeyTimes;
use crate::rows::{Header, Malformed, Value, Vouched, Wanted};

pub const KEYED_LINKS: &str = "keyed_links";
/// Those of the input.
const COLUMNS: usize = 7;
/// Those that are looked for in a file come in this order. The version's and the key's follow.
pub const READ_AS_THEY_ARE: [&str; 4] = ["from", "to", "op", "until"];
const OP: usize = 2;
const UNTIL: usize = 3;

/// How files' rows get their source, key and version.
pub struct Keying {
    source: String,
    /// Places among the wanted columns.
    key: Vec<usize>,
    version: Versions,
    pub times: KeyTimes,
}

pub enum Versions {
    /// The place of a wanted column.
    Column(usize),
    /// Each row is later than the one before it, and each of these files than the one before it.
    InOrder(Era, Vec<PathBuf>),
}

/// Gives a file's rows to `each`, with the input's columns.
pub struct KeyedRows<'a, E> {
    keying: &'a Keying,
    each: &'a mut E,
    /// One that has every column of the input.
    header: Header,
    /// What folders give a file that has no `op` or no `until`.
    given: [Value<'a>; 2],
    /// The version of the next row, unless a column gives that.
    next: u128,
    /// The last row's key and version, if they had to be written.
    texts: (Vec<u8>, Vec<u8>),
}

impl Keying {
    pub fn new(source: &str, key: Vec<usize>, version: Versions) -> Result<Self> {
        if let Versions::InOrder(_, files) = &version {
            ensure!(
                files.len() <= Era::MOST_FILES,
                "give at most {} files at once",
                Era::MOST_FILES
            );
        }
        Ok(Self { source: source.into(), key, version, times: KeyTimes::default() })
    }

    pub fn source(&self) -> &str {
        &self.source
    }

    pub fn era(&self) -> Option<&Era> {
        if let Versions::InOrder(era, _) = &self.version { Some(era) } else { None }
    }

    pub fn rows<'a, E>(
        &'a self,
        (path, folders): (&Path, &'a Folders),
        wanted: &Wanted,
        each: &'a mut E,
    ) -> Result<KeyedRows<'a, E>> {
        let given = |column: usize| {
            wanted.columns[column].names.first().map_or(Ok(None), |it| folders.value_of(it))
        };
        let given =
            [given(OP)?.unwrap_or(Value::Text(b"link")), given(UNTIL)?.unwrap_or(Value::Null)];
        let next = match &self.version {
            Versions::Column(_) => 0,
            Versions::InOrder(era, files) => era.first_version(
                files.iter().rposition(|it| it == path).context("it is not listed")?,
            ),
        };
        let header = Header {
            names: vec![String::new(); COLUMNS],
            positions: (0..COLUMNS).map(Some).collect(),
        };
        Ok(KeyedRows { keying: self, each, header, given, next, texts: Default::default() })
    }

    /// The input's row. If the file has no column for its version, that is `next`.
    fn row<'a, 'v: 'a>(
        &'a self,
        (header, value): (&Header, &impl Fn(usize) -> Value<'v>),
        (next, given, vouched): (u128, [Value<'a>; 2], &Vouched),
        (key, version): &'a mut (Vec<u8>, Vec<u8>),
    ) -> Result<[Value<'a>; COLUMNS], Malformed> {
        self.key.iter().for_each(|&it| self.times.note(value(it)));
        let key = match self.key[..] {
            [only] => value(only),
            _ => {
                key.clear();
                for &part in &self.key {
                    write_part(key, value(part), vouched).map_err(|why| {
                        let name = header.positions[part].map_or("", |at| &header.names[at]);
                        Malformed::new(format!("column `{name}`: {why}"))
                    })?;
                }
                Value::Text(&key[..key.len() - 1])
            }
        };
        let version = match self.version {
            Versions::Column(place) => value(place),
            Versions::InOrder(..) => {
                version.clear();
                version.extend_from_slice(itoa::Buffer::new().format(next).as_bytes());
                Value::Text(version)
            }
        };
        let op = header.positions[OP].map_or(given[0], |_| value(OP));
        let until = header.positions[UNTIL].map_or(given[1], |_| value(UNTIL));
        Ok([Value::Text(self.source.as_bytes()), key, version, op, value(0), value(1), until])
    }
}

/// One column of a key of several, and a comma. It is stored, and Python writes the same, so it may not change.
fn write_part(key: &mut Vec<u8>, part: Value, vouched: &Vouched) -> Result<(), String> {
    match part {
        Value::Integer(number) => write!(key, "{number}").expect("a vector takes any bytes"),
        Value::Text(text) => {
            str::from_utf8(text).ok().and_then(|it| vouched.doubt_about(it)).map_or(Ok(()), Err)?;
            for &byte in text {
                key.extend(b"\\,".contains(&byte).then_some(b'\\'));
                key.push(byte);
            }
        }
        other => return Err(format!("a key must be text or a whole number, not {other}")),
    }
    key.push(b',');
    Ok(())
}

impl<E: EachRow> EachRow for KeyedRows<'_, E> {
    fn begin(&mut self, _: &Header) -> Result<()> {
        self.each.begin(&self.header)
    }

    fn has_times(&mut self, column: usize) {
        if self.keying.key.contains(&column) {
            self.keying.times.note_column_of_times();
        }
    }

    fn stand_ins(&mut self) -> &mut StandIns {
        self.each.stand_ins()
    }

    fn vouched(&self) -> &Vouched {
        self.each.vouched()
    }

    /// A deletion may well be marked as one.
    fn excuse<'a>(
        &self,
        doubt: Malformed,
        header: &Header,
        value: &impl Fn(usize) -> Value<'a>,
    ) -> Result<(), Malformed> {
        let mut texts = Default::default();
        let row = self.keying.row(
            (header, value),
            (self.next, self.given, self.vouched()),
            &mut texts,
        )?;
        self.each.excuse(doubt, &self.header, &|it| row[it])
    }

    fn others(&mut self) -> Option<&mut Sampler> {
        None
    }

    fn takes_longer<'a>(
        &self,
        header: &Header,
        value: &impl Fn(usize) -> Value<'a>,
        column: usize,
        more: &str,
    ) -> bool {
        let Value::Text(text) = value(column) else { return false };
        let (longer, mut texts) = ([text, more.as_bytes()].concat(), Default::default());
        let value = |it| if it == column { Value::Text(&longer) } else { value(it) };
        let row =
            self.keying.row((header, &value), (self.next, self.given, self.vouched()), &mut texts);
        row.is_ok_and(|row| self.each.takes_longer(&self.header, &|it| row[it], 0, ""))
    }

    fn take<'a>(
        &mut self,
        header: &Header,
        value: &impl Fn(usize) -> Value<'a>,
    ) -> Result<(), Malformed> {
        let row = self.keying.row(
            (header, value),
            (self.next, self.given, self.each.vouched()),
            &mut self.texts,
        )?;
        self.each.take(&self.header, &|column| row[column])?;
        self.next += 1;
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.each.flush()
    }
}
