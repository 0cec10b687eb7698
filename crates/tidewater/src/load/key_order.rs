//! Refusing keyed files whose names give them one order as text, and another as numbers.
//!
//! A folder's list, like a shell's `*`, has `day=10` before `day=9`. That matters only if both have a key.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::checked::CheckedFile;
use super::columns::Columns;
use super::pairs::each_row;
use crate::rows::printable;

/// A key's last row in one order of the files.
#[derive(Clone, Copy)]
struct Last {
    file: usize,
    /// A hash of what it gives the key.
    row: u64,
}

/// Fails if the two orders give some key different rows. It judges each run of files that is in the order of its text,
/// since a folder or a `*` may have made that. Any other order is the user's own.
pub fn refuse_two_orders(files: &[Arc<CheckedFile>], columns: &Columns) -> Result<()> {
    for files in files.chunk_by(|one, other| one.path <= other.path) {
        let ranks = Vec::from_iter(files.iter().map(|it| by_number(&it.path)));
        if ranks.is_sorted() {
            continue;
        }
        let mut keys = HashMap::<u128, [Last; 2]>::default();
        for (file, checked) in files.iter().enumerate() {
            checked.read(columns, |batch, _| {
                each_row(&batch, columns, |row| {
                    let given = Vec::from_iter((3..row.fields()).map(|it| row.field(it)));
                    let last = Last { file, row: xxh3_64(&given.join(&0)) };
                    let [by_text, by_number] =
                        keys.entry(xxh3_128(row.field(1))).or_insert([last; 2]);
                    *by_text = last;
                    if ranks[by_number.file] <= ranks[file] {
                        *by_number = last;
                    }
                    Ok(())
                })
            })?;
        }
        let differing = keys.values().filter(|it| it[0].row != it[1].row);
        let first = differing.map(|it| it.map(|it| it.file)).min();
        let [by_text, by_number] =
            first.unwrap_or_default().map(|it| printable(&files[it].path.to_string_lossy()));
        ensure!(
            first.is_none(),
            "nothing was sent, because {by_text} and {by_number} give a key different rows, and the first is later \
             by its letters, but the second by its numbers; give `--version`, or name the files from the oldest on"
        );
    }
    Ok(())
}

/// Some bytes of a name that are no digits, and then the length and the digits of the number after them.
type Run<'a> = (&'a [u8], usize, &'a [u8]);

/// The runs of each part of the path.
fn by_number(path: &Path) -> Vec<Vec<Run<'_>>> {
    fn runs(mut name: &[u8]) -> Vec<Run<'_>> {
        let mut runs = Vec::new();
        while !name.is_empty() {
            let mut take = |test: fn(&u8) -> bool| {
                let len = name.iter().take_while(|it| test(it)).count();
                name.split_off(..len).unwrap_or_default()
            };
            let text = take(|it| !it.is_ascii_digit());
            take(|it| *it == b'0');
            let digits = take(u8::is_ascii_digit);
            runs.push((text, digits.len(), digits));
        }
        runs
    }
    path.iter().map(|it| runs(it.as_encoded_bytes())).collect()
}
