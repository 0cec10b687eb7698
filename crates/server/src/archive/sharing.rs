//! Divides the reading of a backup between the nodes that restore it.
//!
//! The nodes take turns at the files. A file's *reader* codes it, and holds each other node's fragments
//! until that node asks for them. All go through the files in one order, so none gets far ahead, and few
//! files are held. This only saves work: a node that cannot get its fragments reads the file itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger::{ClusterId, NodeId};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// How many files a node reads at once.
const FILES_AT_ONCE: usize = 4;
/// A reader that leaves so many requests in a row unanswered is not asked again until it is heard from.
const UNANSWERED: u32 = 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Letter {
    cluster: ClusterId,
    file: usize,
    says: Says,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Says {
    Wanted,
    NotYet,
    /// The asker's part of the file, unless the reader no longer has it.
    Part(Option<Bytes>),
}

pub(crate) struct Sharing {
    node: NodeId,
    nodes: usize,
    ask_every: Duration,
    /// It may lose messages.
    send: Box<dyn Fn(NodeId, Bytes) + Send + Sync>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    cluster: Option<ClusterId>,
    /// No part of any other file is held, or will be.
    files: Range<usize>,
    /// By file, and then by node.
    held: BTreeMap<usize, Vec<Option<Bytes>>>,
    /// The requests for files that have yet to be read.
    wanted: BTreeSet<(usize, NodeId)>,
    /// By file, who waits here for its part, and how often that was asked for with no answer.
    awaited: BTreeMap<usize, (oneshot::Sender<Option<Bytes>>, u32)>,
    silent: BTreeSet<NodeId>,
}

impl Sharing {
    pub(super) fn new(
        (node, nodes): (NodeId, usize),
        ask_every: Duration,
        send: impl Fn(NodeId, Bytes) + Send + Sync + 'static,
    ) -> Self {
        Self { node, nodes, ask_every, send: Box::new(send), state: Mutex::default() }
    }

    /// Begins a restore, in which this node will go through these `files`.
    pub(super) fn begin(&self, cluster: ClusterId, files: Range<usize>) {
        *self.state.lock() = State { cluster: Some(cluster), files, ..State::default() };
    }

    /// For how many consecutive files [`Self::part`] may be under way.
    pub(super) fn window(&self) -> usize {
        FILES_AT_ONCE * self.nodes.max(2)
    }

    /// This node's part of a file. `read` gives every node's.
    pub(super) async fn part(
        &self,
        file: usize,
        read: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Bytes> {
        let reader = NodeId((file % self.nodes) as u32);
        if reader != self.node
            && let Some(part) = self.ask(reader, file).await
        {
            return Ok(part);
        }
        let mut parts = Vec::from_iter(read.await?.into_iter().map(Some));
        let own = parts[self.node.index()].take().expect("each node has a part");
        if reader == self.node {
            self.hold(file, parts);
        }
        Ok(own)
    }

    pub(crate) fn receive(&self, from: NodeId, message: &[u8]) {
        let Ok(Letter { cluster, file, says }) = borsh::from_slice(message) else { return };
        let state = &mut *self.state.lock();
        state.silent.remove(&from);
        let (is_ours, reply) =
            (state.cluster == Some(cluster), |says| Letter { cluster, file, says });
        match says {
            Says::Wanted if state.cluster.is_none() => self.write(from, reply(Says::NotYet)),
            Says::Wanted
                if is_ours && state.files.contains(&file) && !state.held.contains_key(&file) =>
            {
                state.wanted.insert((file, from));
                self.write(from, reply(Says::NotYet));
            }
            Says::Wanted => {
                let parts = state.held.get_mut(&file).filter(|_| is_ours);
                let part = parts.and_then(|parts| parts.get_mut(from.index())?.take());
                self.write(from, reply(Says::Part(part)));
            }
            _ if !is_ours => {}
            Says::NotYet => state.awaited.get_mut(&file).into_iter().for_each(|it| it.1 = 0),
            Says::Part(part) => _ = state.awaited.remove(&file).map(|it| it.0.send(part)),
        }
    }

    async fn ask(&self, reader: NodeId, file: usize) -> Option<Bytes> {
        let (reply, mut answer) = oneshot::channel();
        self.state.lock().awaited.insert(file, (reply, 0));
        loop {
            self.ask_again(reader, file);
            if let Ok(part) = timeout(self.ask_every, &mut answer).await {
                return part.ok().flatten();
            }
        }
    }

    fn ask_again(&self, reader: NodeId, file: usize) {
        let state = &mut *self.state.lock();
        let Some(((_, unanswered), cluster)) = state.awaited.get_mut(&file).zip(state.cluster)
        else {
            return;
        };
        if *unanswered == UNANSWERED || state.silent.contains(&reader) {
            state.silent.insert(reader);
            state.awaited.remove(&file);
        } else {
            *unanswered += 1;
            self.write(reader, Letter { cluster, file, says: Says::Wanted });
        }
    }

    fn hold(&self, file: usize, mut parts: Vec<Option<Bytes>>) {
        let state = &mut *self.state.lock();
        let cluster = state.cluster.expect("the restore has begun");
        for (_, node) in state.wanted.extract_if(.., |it| it.0 == file) {
            let part = parts.get_mut(node.index()).and_then(Option::take);
            self.write(node, Letter { cluster, file, says: Says::Part(part) });
        }
        state.held.insert(file, parts);
        // This node has finished all before its window, and their readers had all before their own.
        state.files.start =
            state.files.start.max(file.saturating_sub(2 * self.window() + self.nodes));
        state.held = state.held.split_off(&state.files.start);
    }

    fn write(&self, to: NodeId, letter: Letter) {
        (self.send)(to, borsh::to_vec(&letter).expect("a vector takes any bytes").into());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use futures_util::{StreamExt, stream};
    use tokio::sync::mpsc;

    use super::*;

    const FILES: usize = 120;

    /// How many files each of three nodes reads. The last `starts_again` after so many.
    async fn files_read(
        ask_every: Duration,
        starts_again: usize,
        mut is_lost: impl FnMut(u32, u32) -> bool,
    ) -> Vec<usize> {
        let (post, mut letters) = mpsc::unbounded_channel();
        let nodes = [0, 1, 2].map(NodeId).map(|node| {
            let post = post.clone();
            Sharing::new((node, 3), ask_every, move |to, it| _ = post.send((node, to, it)))
        });
        let part = |file, node| Bytes::from(format!("{file} {node}"));
        let restore = async |node: usize| {
            let (sharing, count) = (&nodes[node], &Cell::new(0));
            let read = async |file| {
                count.set(count.get() + 1);
                Ok(Vec::from_iter((0..3).map(|node| part(file, node))))
            };
            for end in [if node == 2 { starts_again } else { 0 }, FILES] {
                sharing.begin(ClusterId(1), 0..FILES);
                let parts = stream::iter(0..end).map(|file| sharing.part(file, read(file)));
                let parts = parts.buffered(sharing.window()).map(Result::unwrap);
                let right = Vec::from_iter((0..end).map(|file| part(file, node)));
                assert_eq!(parts.collect::<Vec<_>>().await, right);
            }
            count.get()
        };
        let deliver = async {
            while let Some((from, to, letter)) = letters.recv().await {
                if !is_lost(from.0, to.0) {
                    nodes[to.index()].receive(from, &letter);
                }
            }
        };
        tokio::select! { counts = join_all((0..3).map(restore)) => counts, () = deliver => unreachable!() }
    }

    #[test]
    fn nobody_is_told_to_wait_for_a_file_that_its_reader_will_never_read() {
        let (post, letters) = std::sync::mpsc::channel();
        let reader = Sharing::new((NodeId(1), 2), Duration::MAX, move |_, it| _ = post.send(it));
        let cluster = ClusterId(1);
        reader.begin(cluster, 2..5);
        let waits = [1, 3, 5].map(|file| {
            let wanted = Letter { cluster, file, says: Says::Wanted };
            reader.receive(NodeId(0), &borsh::to_vec(&wanted).unwrap());
            let answer: Letter = borsh::from_slice(&letters.try_recv().unwrap()).unwrap();
            matches!(answer.says, Says::NotYet)
        });
        assert_eq!(waits, [false, true, false]);
    }

    #[tokio::test]
    async fn each_node_reads_its_share_and_gets_its_parts_whatever_is_lost() {
        assert_eq!(files_read(Duration::from_secs(60), 0, |_, _| false).await, [FILES / 3; 3]);
        let (often, mut random) = (Duration::from_millis(1), fastrand::Rng::with_seed(1));
        assert_eq!(files_read(often, 0, |_, _| true).await, [FILES; 3]);
        files_read(often, 0, |from, to| (from, to) == (0, 1)).await;
        files_read(often, 70, |_, _| random.u8(..4) == 0).await;
    }
}
