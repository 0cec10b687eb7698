//! JSON lines, read some lines at a time.

use std::io::{BufRead, Read};

use anyhow::{Result, ensure};

use super::columnar::EachRow;
use crate::rows::{END, Header, JsonRow, MAX_ROW_BYTES, Malformed, Value, Wanted};

/// Cuts a text into runs of whole lines.
pub struct Lines<R> {
    text: R,
    /// How many have been given.
    given: u64,
    /// Whether the line `end` has come.
    pub is_marked: bool,
}

impl<R: BufRead> Lines<R> {
    pub fn new(text: R) -> Self {
        Self { text, given: 0, is_marked: false }
    }

    /// About so many `bytes` of them, with the number of the first. A line that is too long is cut, and then no JSON.
    pub fn next(&mut self, bytes: usize) -> Result<Option<(u64, Vec<u8>)>> {
        let mut run = Vec::with_capacity(bytes + 4096);
        (&mut self.text).take(bytes as u64).read_to_end(&mut run)?;
        (&mut self.text).take(2 * MAX_ROW_BYTES as u64).read_until(b'\n', &mut run)?;
        ensure!(!self.is_marked || run.trim_ascii().is_empty(), "a row follows the line `{END}`");
        let first = self.given + 1;
        self.given += memchr::memchr_iter(b'\n', &run).count() as u64;
        if run.is_empty() {
            return Ok(None);
        }
        let rest = run.trim_ascii_end().strip_suffix(END.as_bytes());
        if let Some(rest) = rest.filter(|it| it.is_empty() || it.ends_with(b"\n")) {
            self.is_marked = true;
            run.truncate(rest.len());
        }
        Ok(Some((first, run)))
    }
}

/// Shows `each` row of an input. The first line's fields stand for a header. Also says whether the end is marked.
pub fn read(
    text: impl BufRead,
    wanted: &Wanted,
    each: &mut impl EachRow,
) -> Result<(Header, bool)> {
    let names = Vec::from_iter(wanted.columns.iter().flat_map(|it| it.names.clone()));
    let (mut lines, mut row) = (Lines::new(text), JsonRow::new(&names));
    // With it, the place among the `names` of each column that it has.
    let mut first: Option<(Header, Vec<Option<usize>>)> = None;
    while let Some((number, run)) = lines.next(1 << 20)? {
        for (number, line) in (number..).zip(run.split(|&it| it == b'\n')) {
            if !row.read(line).map_err(|it| it.in_line(number))? {
                continue;
            }
            if first.is_none() {
                let header = wanted.find(row.fields().map(|it| it.0.as_bytes()))?;
                each.begin(&header)?;
                let place = |at: usize| {
                    names.iter().position(|it| it.eq_ignore_ascii_case(&header.names[at]))
                };
                let places = header.positions.iter().map(|it| it.and_then(place)).collect();
                first = Some((header, places));
            }
            let (header, places) = first.as_ref().expect("it has been set");
            if let Some(new) =
                (0..names.len()).find(|&it| row.has(it) && !places.contains(&Some(it)))
            {
                let why = format!(
                    "has `{}`, but the first line has not; give it in all or none",
                    names[new]
                );
                return Err(Malformed::new(why).in_line(number).into());
            }
            take(&row, header, places, each).map_err(|it| it.in_line(number))?;
            each.flush()?;
        }
    }
    let header = first.map(|it| it.0).ok_or_else(|| Malformed::new("it has no rows"))?;
    Ok((header, lines.is_marked))
}

fn take(
    row: &JsonRow,
    header: &Header,
    places: &[Option<usize>],
    each: &mut impl EachRow,
) -> Result<(), Malformed> {
    let named = |name: &str| row.fields().find(|it| it.0 == name).map_or(Value::Null, |it| it.1);
    if let Some(others) = each.others() {
        others.expect(header.ignored().map(|name| (name, named(name))));
    }
    each.stand_ins().retain(|it| it.fits(named(&header.names[it.at])));
    let value = |column: usize| places[column].map_or(Value::Null, |it| row.value(it));
    each.take(header, &value)?;
    row.judge(each.vouched()).or_else(|doubt| each.excuse(doubt, header, &value))
}
