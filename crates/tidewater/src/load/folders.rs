//! The folders `NAME=VALUE` that a file lies in. Each is a column of its table, with one value for all its rows.

use std::path::{Component, Path, PathBuf};

use anyhow::{Result, ensure};
use percent_encoding::percent_decode_str;

use super::bucket::url_of;
use super::listing::names_in;
use crate::rows::{Malformed, OtherColumn, Value, Vouched, Wanted};

/// The value of a folder whose rows have a null there.
const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(Default)]
pub struct Folders(pub Vec<Partition>);

pub struct Partition {
    pub name: String,
    pub value: String,
    parent: PathBuf,
}

impl Folders {
    /// Those of the file both as it was named, and behind any links.
    pub fn of(path: &Path) -> Self {
        let is_direct = !path.components().any(|it| it == Component::ParentDir);
        let paths = [whole_path(path).ok().filter(|_| is_direct), path.canonicalize().ok()];
        let folders = paths.iter().flatten().flat_map(|it| it.ancestors().skip(1));
        Self(folders.filter_map(Partition::of).collect())
    }

    /// What they give the column of this name, if anything.
    pub fn value_of(&self, name: &str) -> Result<Option<Value<'_>>> {
        let mut values =
            self.0.iter().filter(|it| it.name.eq_ignore_ascii_case(name)).map(|it| &it.value);
        let Some(value) = values.next() else { return Ok(None) };
        ensure!(values.all(|it| it == value), "its folders give `{name}` more than one value");
        Ok(Some(if value == NULL { Value::Null } else { Value::Text(value.as_bytes()) }))
    }

    /// Fails if one has a name that a column may not have, unless it is `wanted`.
    pub fn refuse_names(&self, wanted: &Wanted) -> Result<()> {
        let is_wanted = |name: &str| {
            wanted.columns.iter().flat_map(|it| &it.names).any(|it| it.eq_ignore_ascii_case(name))
        };
        for (name, why) in wanted.refused.iter().filter(|it| !is_wanted(&it.0)) {
            ensure!(
                self.value_of(name)?.is_none(),
                "its folders give it a column `{name}`, but {why}"
            );
        }
        Ok(())
    }

    /// Fails if one that is not `read` says that all its rows are deleted.
    pub fn judge(&self, read: &[String], vouched: &Vouched) -> Result<(), Malformed> {
        let mut unread =
            self.0.iter().filter(|it| !read.iter().any(|name| name.eq_ignore_ascii_case(&it.name)));
        unread.try_for_each(|Partition { name, value, .. }| {
            OtherColumn::new(name, vouched)
                .map_or(Ok(()), |it| it.judge(Value::Text(value.as_bytes())))
        })
    }
}

impl Partition {
    /// Writers escape a value as in a URL.
    fn of(folder: &Path) -> Option<Self> {
        let (name, value) = folder.file_name()?.to_str()?.split_once('=')?;
        let [name, value] =
            [name, value].map(|it| percent_decode_str(it).decode_utf8_lossy().into());
        Some(Self { name, value, parent: folder.parent()?.into() })
    }

    /// The column's values in the folders beside this one.
    pub fn values_beside(&self) -> Result<Vec<String>> {
        let beside = names_in(&self.parent)?.into_iter().filter_map(|it| Self::of(it.as_ref()));
        Ok(beside.filter(|it| it.name == self.name).map(|it| it.value).collect())
    }
}

/// The path or URL, as it would be written in any working folder.
pub fn whole_path(path: &Path) -> std::io::Result<PathBuf> {
    match url_of(path).is_some() {
        true => Ok(path.into()),
        false => std::path::absolute(path),
    }
}
