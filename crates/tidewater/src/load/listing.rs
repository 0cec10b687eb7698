//! Looking into a folder, wherever it is.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::path::Path;

use anyhow::Result;

use super::bucket;

/// The names of the files and folders right in a `folder`, on a disk or in a bucket. There are none if it is missing,
/// or may not be read.
pub fn names_in(folder: &Path) -> Result<Vec<String>> {
    if let Some(url) = bucket::url_of(folder) {
        return bucket::names_in(url);
    }
    match Path::new(".").join(folder).read_dir() {
        Err(it) if matches!(it.kind(), NotFound | NotADirectory | PermissionDenied) => {
            Ok(Vec::new())
        }
        entries => entries?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect(),
    }
}
