//! An epoch's changes as CSV.

use std::io::Write;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater::{Problem, Snapshot};

use crate::history::whole::feed;
use crate::look_up::Feed;

pub fn changes(snapshot: Snapshot) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    let header = stream::once(async { Ok(b"kind,subject,ring\n".to_vec()) });
    // Writing out a large feed would hold up every request that shares this thread.
    header.chain(feed(snapshot).and_then(|part| tidewater::compute(move || Ok(csv(part)))))
}

fn csv(feed: Feed) -> Vec<u8> {
    let mut csv = Vec::new();
    for (kind, rows) in [("rename", feed.renames), ("move", feed.moves)] {
        for (subject, ring) in rows {
            writeln!(csv, "{kind},{subject},{ring}").expect("a vector takes any bytes");
        }
    }
    csv
}
