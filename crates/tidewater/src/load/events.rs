//! Telling whether two files of the same repeated rows hold the same events.
//!
//! Only an ignored column can tell, such as a payment's number. Each is sampled by itself, since another may differ
//! between two exports of one payment.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use super::sketch::Sketch;
use crate::rows::Value;

/// A sample of a file's rows, each with its value in one of the columns that tell them apart.
#[derive(Clone, Default)]
pub struct Events {
    sketch: Sketch,
    /// One with all its ignored columns at once. It is stored only if no single one tells the rows apart.
    whole: Sketch,
    /// A hash of the names of those columns. A stored sample may lack it.
    columns: Option<u32>,
    /// Whether one of them is known to do more than number the file's own rows.
    has_identity: bool,
}

/// Samples the ignored columns of a file's rows.
pub struct Sampler {
    empty: Sketch,
    whole: Sketch,
    columns: Vec<Column>,
    rows: u64,
    /// The sum of the hashes of the numbers below that.
    numbering: u64,
}

struct Column {
    name: String,
    sketch: Sketch,
    /// The hash of its value in the next row.
    next: u64,
    /// The sum of all those, which is the same in any order.
    sum: u64,
    /// That of its first value.
    first: u64,
}

impl Events {
    /// Whether this file's events are shown to be other than those of `other`.
    pub fn differ_from(&self, other: &Self) -> bool {
        (self.has_identity || other.has_identity)
            && self.columns == other.columns
            && self.sketch.is_apart_from(&other.sketch)
    }

    /// Whether they share more events than chance explains.
    pub fn overlap(&self, other: &Self) -> bool {
        [&self.sketch, &self.whole]
            .iter()
            .any(|it| it.overlaps(&other.sketch) || it.overlaps(&other.whole))
    }

    pub fn hashes(&self) -> impl Iterator<Item = u64> {
        self.sketch.hashes().chain(self.whole.hashes())
    }

    /// As much of it as is stored.
    pub fn shortened(&self) -> Self {
        Self { sketch: self.sketch.shortened(), whole: self.whole.shortened(), ..*self }
    }

    pub fn to_text(&self) -> String {
        format!("{:x}.{}", self.columns.unwrap_or_default(), self.sketch.to_text_without_counts())
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (columns, sketch) = match text.split_once('.') {
            Some((columns, rows)) => {
                (u32::from_str_radix(columns, 16).ok(), Sketch::parse_without_counts(rows)?)
            }
            None => (None, Sketch::parse(text)?),
        };
        Some(Self { sketch, columns, ..Self::default() })
    }
}

impl Sampler {
    pub fn new(scope: &str) -> Self {
        Self {
            empty: Sketch::new(scope),
            whole: Sketch::new(scope),
            columns: Vec::new(),
            rows: 0,
            numbering: 0,
        }
    }

    /// Takes the next row's ignored columns with their names, in the file's order.
    pub fn expect<'a>(&mut self, values: impl Iterator<Item = (&'a str, Value<'a>)>) {
        for (place, (name, value)) in values.enumerate() {
            if place == self.columns.len() {
                self.columns.push(Column {
                    name: name.to_lowercase(),
                    sketch: self.empty.clone(),
                    next: 0,
                    first: hash_of(value),
                    sum: 0,
                });
            }
            self.columns[place].next = hash_of(value);
        }
    }

    /// Takes the rest of that row, and leaves it as it was.
    pub fn push(&mut self, record: &mut Vec<u8>) {
        let (len, mut all) = (record.len(), 0u64);
        let mut push = |sketch: &mut Sketch, value: u64| {
            record.extend(value.to_le_bytes());
            sketch.push(record, 1);
            record.truncate(len);
        };
        for column in &mut self.columns {
            let value = std::mem::take(&mut column.next);
            push(&mut column.sketch, value);
            column.sum = column.sum.wrapping_add(value);
            all = all.wrapping_add(value);
        }
        push(&mut self.whole, all);
        self.numbering = self.numbering.wrapping_add(hash_of_number(self.rows));
        self.rows += 1;
    }

    /// There are no events if the columns do not tell the rows apart.
    pub fn finish(self) -> Option<Events> {
        let from_one =
            self.numbering.wrapping_add(hash_of_number(self.rows)).wrapping_sub(hash_of_number(0));
        let (mut events, mut telling) = (Events::default(), BTreeSet::new());
        for column in self.columns.iter().filter(|it| !it.sketch.has_repeats()) {
            telling.insert(&*column.name);
            events.sketch.merge(&column.sketch);
            events.has_identity |= ![self.numbering, from_one].contains(&column.sum);
        }
        if telling.is_empty() {
            if self.whole.has_repeats() {
                return None;
            }
            telling.extend(self.columns.iter().map(|it| &*it.name).chain([""]));
            events.sketch.clone_from(&self.whole);
            // One that never varies may be the time of the export.
            events.has_identity =
                self.columns.iter().all(|it| it.sum != it.first.wrapping_mul(self.rows));
        }
        let columns = xxh3_64(Vec::from_iter(telling).join("\0").as_bytes()) as u32;
        Some(Events { columns: Some(columns), whole: self.whole, ..events })
    }
}

/// A text or a whole number has the same hash in any kind of file. Other values count for nothing.
fn hash_of(value: Value) -> u64 {
    match value {
        Value::Integer(number) => xxh3_64(itoa::Buffer::new().format(number).as_bytes()),
        Value::Text(text @ [_, ..]) => xxh3_64(text),
        _ => 0,
    }
}

fn hash_of_number(number: u64) -> u64 {
    hash_of(Value::Integer(number.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payments(numbers: std::ops::Range<u64>) -> Events {
        let mut sampler = Sampler::new("links");
        for number in numbers {
            sampler.expect([("payment", Value::Integer(number.into()))].into_iter());
            sampler.push(&mut vec![number as u8]);
        }
        sampler.finish().unwrap()
    }

    #[test]
    fn stored_events_fit_a_bookmark_and_still_tell_files_apart() {
        let text = payments(0..5000).to_text();
        let stored = Events::parse(&text).unwrap();
        assert!(text.len() <= 256);
        assert!(payments(5000..9000).differ_from(&stored));
        assert!(!payments(3000..9000).differ_from(&stored));
        assert!(payments(5000..5200).differ_from(&stored));
    }

    #[test]
    fn a_sample_without_its_columns_shows_an_overlap_but_rules_none_out() {
        let stored = Events::parse(&payments(0..5000).sketch.to_text()).unwrap();
        assert!(payments(2000..9000).sketch.overlaps(&stored.sketch));
        assert!(!payments(5000..9000).differ_from(&stored));
    }
}
