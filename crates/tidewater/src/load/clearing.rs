//! Which of a command's files unlink the pairs of others.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashSet};

use super::checked::CheckedFile;
use super::columns::{Columns, UNLINKS};
use super::pairs::{Change, Op, each_row};

pub fn has_unlinks(file: &CheckedFile, columns: &Columns) -> bool {
    !file.unlinks.is_empty() || columns.input_name == UNLINKS && columns.changes_pairs()
}

/// Reads a file again, and shows `each` change that it sends.
pub fn each_change(
    file: &CheckedFile,
    columns: &Columns,
    mut each: impl FnMut(Change),
) -> Result<()> {
    let read = file.read(columns, |batch, _| {
        each_row(&batch, columns, |row| Change::of(row, columns).map(&mut each))
    });
    read.with_context(|| file.path.display().to_string())
}

/// The places of the `files` that clear a row of an earlier one. It fails if the result depends on the order of two
/// files of one folder.
pub fn clearing_files(files: &[Arc<CheckedFile>], columns: &Columns) -> Result<HashSet<usize>> {
    let (mut places, mut clearing) = (HashMap::<u128, Vec<usize>>::default(), HashSet::default());
    for (place, file) in files.iter().enumerate().filter(|_| files.len() > 1) {
        file.unlinks.pairs().for_each(|it| places.entry(it).or_default().push(place));
    }
    for (place, file) in files.iter().enumerate().filter(|_| !places.is_empty()) {
        let mut others = HashSet::<usize>::default();
        each_change(file, columns, |it| {
            others
                .extend(places.get(&it.pair).into_iter().flatten().filter(|_| it.op != Op::Unlink));
        })?;
        for other in others.into_iter().filter(|&it| it != place) {
            let folder = files[other].source.folder;
            ensure!(
                folder.is_none() || folder != file.source.folder,
                "nothing was sent, because {} unlinks a pair that {} changes, and a folder's files have no \
                     order; name the files in their order",
                files[other].path.display(),
                file.path.display()
            );
            clearing.extend((other > place).then_some(other));
        }
    }
    Ok(clearing)
}
