//! One attempt at a client's request: how it is put to a node, and how its answer is read.

use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_cluster::ledger::{Build, NewBuild, Resize};
use tidewater_cluster::{Ask, NewBatch, Node, Part, Ticket};
use tidewater_dataflow::{Epoch, FEED, Router, encode_batch};

use crate::cluster::job::{self, Row, Slot};
use crate::cluster::scenario::Scenario;

#[derive(Clone, Copy, Debug)]
pub enum Request {
    Submit(usize),
    Close(Epoch, Option<Part>),
    /// The operator's latest change.
    Resize,
    /// The release that the operator is rolling out.
    NewBuild(NewBuild),
    /// With the count of resumes that the operator had read.
    RollOut(Build, u64),
    Resume,
    /// With the count of resumes that the operator has seen.
    AllowNewHistory(Build, u64),
    /// Which epoch is the latest, asked once all before this one were announced.
    Latest(Epoch),
    Feed(Epoch),
    Total(Epoch, Slot),
}

/// One attempt at a request.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub client: usize,
    pub turn: u64,
    pub request: Request,
    /// What clients knew to be open, or past, when it was sent.
    pub open: Epoch,
}

/// What a look-up showed.
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The epoch's new rows, sorted, unless some worker had none to give.
    Feed(Option<Vec<Row>>),
    Total(Slot, u64),
}

impl Call {
    /// `batch` encodes the batch with a given sequence number.
    pub fn put_to(
        &self,
        node: &mut Node,
        batch: impl FnOnce(usize) -> NewBatch,
        latest_change: &Resize,
        scenario: &Scenario,
        now: Duration,
    ) -> Ticket {
        let ask = |worker, name: &str, epoch, question| Ask {
            worker,
            name: name.to_owned(),
            epoch,
            question,
            generation: None,
        };
        match self.request {
            Request::Submit(sequence) => node.submit(batch(sequence), now),
            Request::Resize if scenario.vets_growth => node.resize(latest_change.clone(), now),
            Request::Resize => node.resize_with_any_growth(latest_change.clone(), now),
            Request::NewBuild(new) => node.change_build(Some(new), now),
            Request::Latest(_) => node.refresh(now),
            Request::RollOut(build, resumes) => node.roll_out(build, resumes, now),
            Request::AllowNewHistory(build, resumes) => {
                node.ask_ledger(|it, now| it.allow_new_history(Some(build), resumes, now), now)
            }
            Request::Resume => node.change_build(None, now),
            Request::Close(epoch, part) => node.close(epoch, part, now),
            Request::Feed(epoch) => node.ask(ask(None, FEED, epoch, Bytes::new()), now),
            Request::Total(epoch, slot) => {
                let router = Router::new(node.ledger().state().secret(), scenario.config.workers);
                let worker = node.ledger().incarnation().map(|_| router.worker_for(&slot.0));
                node.ask(ask(worker, job::TOTAL, epoch, encode_batch(&[slot])), now)
            }
        }
    }

    /// What the answers to this look-up show, and as of which epoch.
    pub fn lookup(&self, answers: &[Bytes]) -> (Epoch, Lookup) {
        fn each<T: BorshDeserialize>(answers: &[Bytes]) -> impl Iterator<Item = T> {
            answers.iter().map(|bytes| T::try_from_slice(bytes).expect("the job's own answer"))
        }
        match self.request {
            Request::Total(epoch, slot) => {
                (epoch, Lookup::Total(slot, each(answers).fold(0, u64::wrapping_add)))
            }
            Request::Feed(epoch) => {
                let shares: Option<Vec<Vec<(Row, i64)>>> = each::<Option<_>>(answers).collect();
                let copies = |(row, delta): (Row, i64)| vec![row; delta as usize];
                let mut rows = shares.map(|it| it.into_iter().flatten().flat_map(copies).collect());
                rows.iter_mut().for_each(|rows: &mut Vec<Row>| rows.sort_unstable());
                (epoch, Lookup::Feed(rows))
            }
            other => panic!("{other:?} was answered as a look-up"),
        }
    }
}
