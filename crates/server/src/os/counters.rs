//! A file of the kernel's counters that is opened only once, since opening one can take long.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

pub(super) struct Counters {
    path: &'static str,
    file: OnceLock<Option<File>>,
}

impl Counters {
    pub(super) const fn at(path: &'static str) -> Counters {
        Counters { path, file: OnceLock::new() }
    }

    /// The start of its text as of now, if this system has it.
    pub(super) fn read(&self) -> Option<String> {
        let (file, mut bytes) =
            (self.file.get_or_init(|| File::open(self.path).ok()), vec![0; 4096]);
        let length = file.as_ref()?.read_at(&mut bytes, 0).ok()?;
        bytes.truncate(length);
        String::from_utf8(bytes).ok()
    }
}
