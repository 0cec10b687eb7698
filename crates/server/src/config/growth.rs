//! A note beside `cluster.toml` that the cluster has had more nodes than that file lists.
//!
//! It outlives the data folder, so a founder that is started empty with its first configuration
//! knows not to form a second cluster, even if it can reach no other node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use super::Config;

/// Where the note is, or would be.
pub(crate) struct GrowthNote(PathBuf);

impl GrowthNote {
    /// The name has the fingerprint in it, so the note says nothing about a later `init`'s cluster.
    pub(crate) fn of(config: &Config, fingerprint: u64) -> GrowthNote {
        GrowthNote(config.dir.join(format!("grown-{fingerprint:016x}")))
    }

    pub(crate) fn exists(&self) -> bool {
        fs::exists(&self.0).unwrap_or(false)
    }

    /// The folder may well be read-only, and the node can do without.
    pub(crate) fn leave(&self) {
        if let Err(error) = self.write() {
            let path = self.0.display();
            tracing::warn!(%path, %error, "cannot note that nodes have been added; give this node the new cluster.toml");
        }
    }

    fn write(&self) -> io::Result<()> {
        let mut file = File::create(&self.0)?;
        file.write_all(
            b"Nodes have been added to this cluster, so it must never be formed again.\n",
        )?;
        file.sync_all()?;
        self.0.canonicalize()?.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
    }
}
