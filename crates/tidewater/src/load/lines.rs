//! JSON lines, read some lines at a time.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;

use super::columnar::EachRow;
use crate::rows::{END, Edition, Header, JsonRow, MAX_ROW_BYTES, Malformed, Value, Wanted};

/// The names of any more fields are judged whenever they appear, but not remembered.
const MOST_FIELDS: usize = 256;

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

/// Shows `each` row of an input. A field joins the header on whichever line it first appears. Also says whether the
/// end is marked.
pub fn read(
    text: impl BufRead,
    wanted: &Wanted,
    each: &mut impl EachRow,
) -> Result<(Header, bool)> {
    let names = Vec::from_iter(wanted.columns.iter().flat_map(|it| it.names.clone()));
    let (mut lines, mut row) = (Lines::new(text), JsonRow::new(&names, Edition::Current));
    let mut fields = Fields::default();
    while let Some((number, run)) = lines.next(1 << 20)? {
        for (number, line) in (number..).zip(run.split(|&it| it == b'\n')) {
            if !row.read(line).map_err(|it| it.in_line(number))? {
                continue;
            }
            row.refuse_flaws().map_err(|it| it.in_line(number))?;
            fields.add(&row, (wanted, &names), each).with_context(|| format!("line {number}"))?;
            take(&row, &fields.header, &fields.places, each).map_err(|it| it.in_line(number))?;
            each.flush()?;
        }
    }
    ensure!(!fields.places.is_empty(), "it has no rows");
    Ok((fields.header, lines.is_marked))
}

/// The fields that the lines so far have had.
#[derive(Default)]
struct Fields {
    header: Header,
    /// The header's names, in lower case.
    known: HashSet<String>,
    /// For each wanted column that the header has, its place among all the names that it may have.
    places: Vec<Option<usize>>,
}

impl Fields {
    /// Has `each` judge those that are new in this `row`.
    fn add(
        &mut self,
        row: &JsonRow,
        (wanted, names): (&Wanted, &[String]),
        each: &mut impl EachRow,
    ) -> Result<()> {
        let (before, is_first) = (self.header.names.len(), self.places.is_empty());
        let mut all = Vec::new();
        for (at, (name, _)) in row.fields().enumerate() {
            // Most lines are like the first. A field that is vouched for may be one of countless keys of a map.
            let is_wanted = || names.iter().any(|it| it.eq_ignore_ascii_case(name));
            let is_new = self.header.names.get(at).is_none_or(|it| it != name)
                && (is_first || !each.vouched().has_column(name) || is_wanted())
                && self.known.insert(name.to_ascii_lowercase());
            all.extend(is_new.then_some(name));
        }
        if all.is_empty() && !is_first {
            return Ok(());
        }
        all.splice(..0, self.header.names.iter().map(String::as_str));
        let header = wanted.find(all.iter().map(|it| it.as_bytes()))?;
        for (column, at) in header.positions.iter().enumerate().filter(|_| !is_first) {
            // A missing `until` is a null, but any other column has had a default in the lines before.
            if let Some(name) = at.filter(|&it| it >= before).map(|it| &header.names[it]) {
                let is_until = wanted.columns[column].names == ["until"];
                ensure!(
                    is_until,
                    "it has `{name}`, but the first line has not; give it in all or none"
                );
            }
        }
        let earlier = std::mem::take(each.stand_ins());
        each.begin(&header)?;
        if header.names.len() > MOST_FIELDS && !is_first {
            *each.stand_ins() = earlier;
            all[before..].iter().for_each(|it| _ = self.known.remove(&it.to_ascii_lowercase()));
            ensure!(
                header.positions == self.header.positions,
                "it has over {MOST_FIELDS} fields; give some to `--ignore`"
            );
            return Ok(());
        }
        each.stand_ins().go_on_from(earlier, before);
        let place =
            |at: usize| names.iter().position(|it| it.eq_ignore_ascii_case(&header.names[at]));
        self.places = header.positions.iter().map(|it| it.and_then(place)).collect();
        self.header = header;
        Ok(())
    }
}

fn take(
    row: &JsonRow,
    header: &Header,
    places: &[Option<usize>],
    each: &mut impl EachRow,
) -> Result<(), Malformed> {
    let named = |name: &str| {
        row.fields()
            .find(|it| it.0.trim_ascii().eq_ignore_ascii_case(name))
            .map_or(Value::Null, |it| it.1)
    };
    if let Some(others) = each.others() {
        others.expect(header.ignored().map(|name| (name, named(name))));
    }
    each.stand_ins().retain(|it| it.fits(named(&header.names[it.at])));
    let value = |column: usize| places[column].map_or(Value::Null, |it| row.value(it));
    each.take(header, &value)?;
    row.judge(each.vouched()).or_else(|doubt| each.excuse(doubt, header, &value))
}
