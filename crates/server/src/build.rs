//! Names the build that this process runs, and logs what becomes of the cluster's.

use std::fs::File;
use std::io::{self, Read};

use anyhow::{Context, Result};
use tidewater_cluster::BuildStatus;
use tidewater_cluster::ledger::{Build, Builds};
use tracing::{error, info, warn};
use xxhash_rust::xxh3::Xxh3;

/// A hash of this process's executable. Any change to the job changes it, with nothing for the
/// job's author to remember.
pub(crate) fn build_of_executable() -> Result<Build> {
    hash_executable().context(
        "cannot read this program's own file, whose hash names its build; let this user read it",
    )
}

fn hash_executable() -> io::Result<Build> {
    // On Linux this is the running file, even if a new one has been installed in its place.
    let mut file =
        File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
    let (mut hasher, mut buffer) = (Xxh3::new(), vec![0; 1 << 16]);
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(Build(hasher.digest())),
            read => hasher.update(&buffer[..read]),
        }
    }
}

/// Logs each failure of the job and each step of a handover, once.
#[derive(Default)]
pub(crate) struct BuildLog {
    logged: Builds,
}

impl BuildLog {
    pub(crate) fn follow(&mut self, builds: &Builds) {
        if *builds == self.logged {
            return;
        }
        let before = std::mem::replace(&mut self.logged, builds.clone());
        let (was, status) = (BuildStatus::of(&before), BuildStatus::of(builds));
        match builds.failure.as_ref().filter(|_| builds.failure != before.failure) {
            Some(failure) if failure.is_repeated => error!(%failure, "the job has halted"),
            Some(failure) => warn!(%failure, "trying the job again from its last checkpoint"),
            None => {}
        }
        if let Some(why) = status.rejection.as_ref().filter(|_| status.rejection != was.rejection) {
            error!(why, "an upgrade was undone");
        }
        match [&before, builds].map(|it| it.rollout.as_ref().map(|rollout| rollout.to)) {
            [was, Some(to)] if was != Some(to) => info!(%to, "a rolling upgrade has begun"),
            [Some(_), None] => info!("the rolling upgrade is over"),
            _ => {}
        }
        if (status.build, &status.waiting_for) != (was.build, &was.waiting_for) {
            info!(build = %status.build, waiting_for = status.waiting_for, "the cluster's build");
        }
    }
}
