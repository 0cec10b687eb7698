#!/usr/bin/env python3
# Runs only when named.
"""Rust's `follow` never checks the position that it resumes from, if its client has heard any later epoch.

A service keeps a copy of the rings, as of epoch 1. The cluster is lost, is restored to epoch 0, and goes on with other
input. The service starts again, reads the latest announcement, and resumes `follow` from its saved epoch and chain. It
gets no `HistoryChanged`, but the new history's feeds, which leave its copy wrong for good. `remember` and then `alerts`
likewise skip the new epoch 1's alerts.

With --control, it resumes before it reads anything else. This builds a small client, in CARGO_TARGET_DIR or `target`.
"""

import os
import shutil
import sys
import tempfile
from pathlib import Path

from backups_harness import Site
from harness import csv, run, verdict

MANIFEST = f"""
[package]
name = "resume"
version = "0.0.0"
edition = "2024"
[dependencies]
tidewater-client = {{ path = "{Path("crates/client").resolve()}" }}
tokio = {{ version = "1", features = ["macros", "rt"] }}
[workspace]
"""
SOURCE = """
use tidewater_client::{Client, Error, Position, Update};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let words = Vec::from_iter(std::env::args());
    let saved = Position { epoch: 1, chain: words[2].clone() };
    let connect = async || {
        let client = Client::new(words[1].split(','))?;
        if words.len() == 3 {
            client.announcements(None).next().await?;
        }
        Ok::<_, Error>(client)
    };
    match connect().await?.follow("rings", Some(saved.clone())).next().await {
        Ok(Update::Changes(heard, _)) => print!("follow WENT ON with the feed of epoch {}; ", heard.epoch),
        Ok(Update::Snapshot(_)) | Err(Error::HistoryChanged { .. }) => print!("follow noticed; "),
        Err(error) => return Err(error),
    }
    let client = connect().await?;
    let resume = async {
        client.remember(&saved)?;
        client.alerts(Some(2), None).next().await
    };
    match resume.await {
        Ok(page) => print!("alerts WENT ON with epoch {}", page.epoch),
        Err(Error::HistoryChanged { .. }) => print!("alerts noticed"),
        Err(error) => return Err(error),
    }
    Ok(())
}
"""

target = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "src").mkdir()
    Path(folder, "src/main.rs").write_text(SOURCE)
    Path(folder, "Cargo.toml").write_text(MANIFEST)
    shutil.copy("Cargo.lock", folder)
    run("nice", "cargo", "build", "--quiet", "--target-dir", target, cwd=folder)

    url = f"file://{folder}/store"
    with Site(1, "--workers", 2) as old:
        old.form().epoch(csv([(1, 2, 1)]))
        old.back_up(url)
        saved = old.epoch(csv([(2, 3, 1)]))["chain"]
    with Site(1, "--workers", 2) as new:
        new.must("form", new.folder / "c", "--from", url)
        new.sequence = old.sequence
        chain = new.epoch(csv([(2, 4, 1)]))["chain"]
        new.epoch(csv([(8, 9, 1)]))
        said = run(target / "debug/resume", new.addresses, saved, *sys.argv[1:], timeout=60)
verdict("WENT ON" not in said, f"epoch 1 was saved as {saved}, and is now {chain}: {said}")
