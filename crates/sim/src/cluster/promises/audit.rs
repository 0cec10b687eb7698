//! Looks behind the clients' backs, at the ledgers and the disks.
//!
//! Data that is one unlucky majority away from being lost is as much a bug as data that is lost,
//! and far more likely to be seen. So whatever the ledger refers to must at all times be readable
//! by *every* majority of the sound disks, not just by the one that a run happens to end with.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::ledger::{BlobId, Cut, State};
use tidewater_cluster::{NodeId, NotServing};
use tidewater_dataflow::{Epoch, Generation};

use super::Promise::{Correctness, Durability};
use super::{Promise, Verdict};
use crate::cluster::faults::Moment;
use crate::cluster::operator::majority_of;
use crate::cluster::releases::FLAWED_OPERATOR;
use crate::cluster::world::World;

/// Enough of a ledger's state to tell two histories apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Outline {
    open: Epoch,
    blobs: usize,
    batch_bytes: u64,
    generation: Option<Generation>,
    sealed: Option<Cut>,
    pending: Option<Cut>,
    unsaved_bulk_load: Option<Epoch>,
}

#[derive(Default)]
pub(in crate::cluster) struct Audit {
    /// The state after each log entry, as the first node to be seen there had it.
    outlines: BTreeMap<u64, Outline>,
    /// The blobs of the latest of those, and how many fragments each needs.
    blobs: BTreeMap<BlobId, u32>,
    terms: BTreeSet<u64>,
}

impl Audit {
    pub fn refers_to(&self, blob: BlobId) -> bool {
        self.blobs.contains_key(&blob)
    }

    pub fn open_epoch(&self) -> Epoch {
        self.latest().open
    }

    /// The first epoch that is not trimmed.
    pub fn first_epoch(&self) -> Epoch {
        self.latest().sealed.map_or(Epoch(0), |cut| cut.epoch.next())
    }

    fn entries(&self) -> u64 {
        self.outlines.last_key_value().map_or(0, |(&index, _)| index)
    }

    fn latest(&self) -> Outline {
        self.outlines.last_key_value().map(|(_, &outline)| outline).unwrap_or_default()
    }
}

impl Outline {
    fn of(state: &State, replicas: u32) -> Outline {
        let generations = (0..replicas).filter_map(|replica| state.generation(replica));
        Outline {
            open: state.open_epoch(),
            blobs: state.fragments_needed().len(),
            batch_bytes: state.retained_batch_bytes(),
            generation: generations.map(|record| record.generation).max(),
            sealed: state.checkpoint().map(|sealed| sealed.cut()),
            pending: state.pending_checkpoint().map(|pending| pending.cut()),
            unsaved_bulk_load: state.unsaved_bulk_load(),
        }
    }
}

impl World {
    /// Checks a node that has just been polled.
    pub fn inspect(&mut self, id: NodeId) -> Verdict {
        let Some(process) = &self.machines[id.index()].process else { return Ok(()) };
        let failure = process.seated.as_ref().and_then(|seated| seated.engine.failure());
        let failure = failure.filter(|it| it.operator.as_deref() != Some(FLAWED_OPERATOR));
        Correctness.require(failure.is_none(), || format!("node {id}'s engine: {failure:?}"))?;
        if let Err(doubt @ NotServing::Mismatch(_)) = process.node.serving() {
            return Err(Correctness.broken(format!("node {id}: {doubt}")));
        }
        let ledger = process.node.ledger();
        if ledger.leader() == Some(id) && self.audit.terms.insert(ledger.statistics().term) {
            self.tell(format_args!("node {id} leads in term {}", ledger.statistics().term));
            self.coverage.count("leaders");
            self.notice(Moment::Elected, id);
        }
        self.check_cluster_id(id)?;
        self.check_first_words(id)?;
        self.note_if_rebuilt(id)?;
        self.compare_ledger(id)
    }

    /// Checks the first announcement of an epoch against the newest ledger that any node has.
    pub fn check_bulk_load_is_saved(&mut self, id: NodeId, epoch: Epoch) -> Verdict {
        let (entries, audited) = (self.audit.entries(), self.audit.latest().unsaved_bulk_load);
        let state = self.process(id).node.ledger().state();
        let unsaved = if state.applied() > entries { state.unsaved_bulk_load() } else { audited };
        Promise::Completion.require(unsaved.is_none_or(|load| epoch < load), || {
            format!("epoch {epoch} was announced with the bulk load {unsaved:?} unsaved")
        })
    }

    /// A node whose disk was harmed counts as failed until its log and fragments are rebuilt.
    fn note_if_rebuilt(&mut self, id: NodeId) -> Verdict {
        let machine = &mut self.machines[id.index()];
        let Some(ledger) = machine.process.as_ref().map(|it| it.node.ledger()) else {
            return Ok(());
        };
        if machine.disk.damage.is_some()
            && ledger.incarnation().is_some()
            && ledger.statistics().missing_fragments == 0
            && machine.disk.is_settled()
        {
            let lacked =
                ledger.state().fragments_needed().find(|it| machine.disk.was_robbed_of(it.0));
            Durability
                .require(lacked.is_none(), || format!("node {id} is whole without {lacked:?}"))?;
            machine.disk.damage = None;
            self.coverage.count("disks rebuilt");
            self.tell(format_args!("node {id} has rebuilt its disk"));
            self.notice(Moment::Rebuilt, id);
        }
        Ok(())
    }

    fn compare_ledger(&mut self, id: NodeId) -> Verdict {
        let Some(process) = &self.machines[id.index()].process else { return Ok(()) };
        let (state, before) = (process.node.ledger().state(), self.audit.latest());
        let (index, ours) = (state.applied(), Outline::of(state, self.scenario.config.replicas));
        let is_news = index > self.audit.entries();
        let first = *self.audit.outlines.entry(index).or_insert(ours);
        Durability.require(ours == first, || {
            format!("after log entry {index}, node {id} has {ours:?} where another had {first:?}")
        })?;
        if !is_news {
            return Ok(());
        }
        let known = std::mem::replace(&mut self.audit.blobs, state.fragments_needed().collect());
        self.coverage.add("entries with unreadable data", (state.unreadable_blobs() > 0).into());
        let voters = self.operator.voters.clone();
        if self.operator.follow(state.membership()) {
            self.end_change(id);
        }
        self.note_progress(id, before, ours);
        let known = if voters == self.operator.voters { known } else { BTreeMap::new() };
        let mut added = self.audit.blobs.iter().filter(|(blob, _)| !known.contains_key(blob));
        added.try_for_each(|(&blob, &needed)| self.check_blob(blob, needed))?;
        self.follow_releases(id)
    }

    fn note_progress(&mut self, id: NodeId, before: Outline, after: Outline) {
        if after.generation != before.generation {
            self.coverage.count("generations");
            let running = self.process(id).node.status().generations;
            self.coverage.add("generations beside another replica", u64::from(running.len() > 1));
            let newest = running.iter().max_by_key(|it| it.generation);
            let relieves = newest.is_some_and(|it| it.reason.contains("slower"));
            self.coverage.add("generations that relieve a slow node", u64::from(relieves));
            self.tell(format_args!("generations: {running:?}"));
        }
        if after.unsaved_bulk_load.is_some() {
            if after.unsaved_bulk_load != before.unsaved_bulk_load {
                self.coverage.count("bulk loads");
            } else if after.pending != before.pending {
                self.coverage.count("bulk loads saved afresh");
            }
        }
        if after.sealed != before.sealed {
            self.coverage.count("checkpoints sealed");
            self.tell(format_args!("sealed: {:?}", after.sealed));
            self.notice(Moment::Sealed, id);
        } else if before.pending.is_some() && after.pending != before.pending {
            self.coverage.count("checkpoints dropped");
        }
    }

    /// Checks every blob that the ledger refers to.
    pub fn check_disks(&self) -> Verdict {
        self.audit.blobs.iter().try_for_each(|(&blob, &needed)| self.check_blob(blob, needed))
    }

    /// While the nodes change, a blob has one copy for the old set and one for the new.
    fn check_blob(&self, blob: BlobId, needed: u32) -> Verdict {
        let lacking_in = |set: &[NodeId]| {
            let disks = set.iter().map(|node| &self.machines[node.index()].disk);
            disks.filter(|disk| disk.damage.is_none() && !disk.holds(blob)).count()
        };
        let is_safe = |set| lacking_in(set) + needed as usize <= majority_of(set);
        Durability.require(self.operator.keepers().any(is_safe), || {
            let lacking = lacking_in(&self.operator.voters);
            format!("blob {blob} needs {needed} fragments, but {lacking} sound disks have none")
        })
    }
}
