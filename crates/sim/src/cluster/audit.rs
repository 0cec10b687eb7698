//! Checks what clients cannot see: the ledgers and the disks.
//!
//! Data that is one unlucky majority away from being lost is as much a bug as data that is lost,
//! and far more likely to be seen. So whatever the ledger refers to must at all times be readable
//! by *every* majority of the sound disks, not just by the one that a run happens to end with.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::ledger::{BlobId, Cut, State, Urgency, fragments_needed};
use tidewater_cluster::{ClusterId, NodeId};
use tidewater_dataflow::{Epoch, Generation};

use super::history::History;
use super::job::FLAWED_OPERATOR;
use super::promise::Promise::{Completion, Consistency, Correctness, Durability};
use super::promise::{Verdict, Violation};
use super::world::{World, majority_of};

/// Enough of a ledger's state to tell two histories apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Outline {
    open: Epoch,
    blobs: usize,
    batch_bytes: u64,
    generation: Option<Generation>,
    sealed: Option<Cut>,
    first_untrimmed: Epoch,
    pending: Option<Cut>,
    unsaved_bulk_load: Option<Epoch>,
}

#[derive(Default)]
pub struct Audit {
    /// The state after each log entry, as the first node to be seen there had it.
    outlines: BTreeMap<u64, Outline>,
    /// The blobs of the latest of those, and how many fragments each needs.
    blobs: BTreeMap<BlobId, u32>,
    /// Each chunk with the nodes that the ledger has excused from it. Such a node cannot tell a fragment that was
    /// deleted from one that it has missed. Each node asserts that it is excused by no descriptor that names it.
    excused: BTreeSet<(BlobId, NodeId)>,
    /// The voters for which those blobs were checked.
    voters: Vec<NodeId>,
    terms: BTreeSet<u64>,
    /// The first cluster that any node was seen to have on its disk.
    cluster: Option<ClusterId>,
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
        self.latest().first_untrimmed
    }

    /// Checks what a node that has just been polled says of itself.
    pub fn check_node(&mut self, world: &mut World, history: &mut History, id: NodeId) -> Verdict {
        let process = world.process(id);
        let failure = process.engine.as_ref().and_then(|handle| handle.engine.failure());
        let failure = failure.filter(|it| it.operator.as_deref() != Some(FLAWED_OPERATOR));
        Correctness.require(failure.is_none(), || format!("node {id}'s engine: {failure:?}"))?;
        let (serving, cluster) = (process.node.serving(), process.node.ledger().cluster());
        if let Some(ours) = cluster {
            let first = *self.cluster.get_or_insert(ours);
            Consistency
                .require(ours == first, || format!("node {id} is in a second cluster, {ours}"))?;
        }
        // A node that has restarted must not call an epoch the latest that clients are past.
        let Some(must_know) = process.must_know.take_if(|_| serving.is_ok()) else { return Ok(()) };
        let known = process.node.announcements().unannounced();
        Consistency.require(known >= must_know, || {
            format!(
                "node {id} serves with {known} epochs, though {must_know} were announced before it"
            )
        })?;
        history.cluster = history.cluster.or(cluster);
        Consistency.require(history.cluster == cluster, || "the cluster's id changed".into())
    }

    /// Returns whether this node is the first to be seen leading in its term.
    pub fn note_if_elected(&mut self, world: &mut World, id: NodeId) -> bool {
        let ledger = world.node(id).ledger();
        let is_new = ledger.leader() == Some(id) && self.terms.insert(ledger.statistics().term);
        if is_new {
            world.log(format_args!("node {id} leads in term {}", ledger.statistics().term));
            world.coverage.count("leaders");
        }
        is_new
    }

    /// Compares a node's ledger with others at the same entry. Returns whether it is further than
    /// any has been, in which case [`Audit::advance`] must be called next.
    pub fn compare_ledger(&mut self, world: &World, id: NodeId) -> Result<bool, Violation> {
        let state = world.node(id).ledger().state();
        if state.applied() > self.entries() {
            return Ok(true);
        }
        let (index, ours) = (state.applied(), Outline::of(state, world.scenario.config.replicas));
        let first = *self.outlines.entry(index).or_insert(ours);
        Durability.require(ours == first, || {
            format!("after log entry {index}, node {id} has {ours:?} where another had {first:?}")
        })?;
        Ok(false)
    }

    /// Takes in the ledger that is now the furthest, and checks the blobs that are new in it.
    /// Returns whether it has sealed a checkpoint.
    pub fn advance(&mut self, world: &mut World, id: NodeId) -> Result<bool, Violation> {
        let state = world.node(id).ledger().state();
        let (before, after) = (self.latest(), Outline::of(state, world.scenario.config.replicas));
        self.outlines.insert(state.applied(), after);
        let mut checked = std::mem::replace(&mut self.blobs, state.fragments_needed().collect());
        for chunk in state.chunk_blobs().filter(|blob| !checked.contains_key(blob)) {
            let excused = state.membership().nodes().filter(|&node| state.excuses(node, chunk));
            self.excused.extend(excused.map(|node| (chunk, node)));
        }
        let has_unreadable = state.unreadable_blobs() > 0;
        world.coverage.add("entries with unreadable data", has_unreadable.into());
        count_progress(world, id, before, after);
        let mut new = self.blobs.iter().filter(|(blob, _)| !checked.contains_key(blob));
        if !world.members.is_changing() && self.voters == world.members.voters() {
            new.try_for_each(|(&blob, &needed)| self.check_excuses(world, blob, needed))?;
        }
        if self.voters != world.members.voters() {
            self.voters = world.members.voters().to_vec();
            checked.clear();
        }
        let mut added = self.blobs.iter().filter(|(blob, _)| !checked.contains_key(blob));
        added.try_for_each(|(&blob, &needed)| check_blob(world, blob, needed))?;
        Ok(after.sealed != before.sealed)
    }

    /// Checks every blob that the ledger refers to.
    pub fn check_disks(&self, world: &World) -> Verdict {
        self.blobs.iter().try_for_each(|(&blob, &needed)| check_blob(world, blob, needed))
    }

    /// Checks that so few nodes have been excused from each blob that a salvage needs no more disks than promised.
    fn check_excuses(&self, world: &World, blob: BlobId, needed: u32) -> Verdict {
        let excused = self.excused.range((blob, NodeId(0))..).take_while(|it| it.0 == blob).count();
        let nodes = world.members.voters().len() as u32;
        let promised = fragments_needed(nodes, nodes, Urgency::Bulk).unwrap_or(0);
        Durability.require(excused == 0 || excused as u32 + needed <= promised, || {
            format!("blob {blob} needs {needed} fragments, and {excused} nodes may do without it")
        })
    }

    /// Checks on the disks that a node which misses nothing lacks only what it was excused from. So a salvage needs no
    /// more disks than promised. A node that has been added has no fragments of earlier blobs, and is left out.
    pub fn check_whole_nodes(&self, world: &World) -> Verdict {
        let initial = world.scenario.config.ledger.initial_nodes;
        for &id in world.members.voters().iter().filter(|it| it.0 < initial) {
            let (Some(node), disk) = (world.awake(id), &world.machines[id.index()].disk) else {
                continue;
            };
            let is_owed = |blob| self.refers_to(blob) && !self.excused.contains(&(blob, id));
            let mut blobs = node.ledger().state().fragments_needed().map(|it| it.0);
            let lacked = blobs.find(|&blob| !disk.holds(blob) && is_owed(blob));
            let is_whole =
                node.ledger().statistics().missing_fragments == 0 && disk.damage.is_none();
            Durability.require(lacked.is_none() || !is_whole, || {
                format!("node {id} is whole without {lacked:?}")
            })?;
        }
        Ok(())
    }

    /// Checks the first announcement of an epoch against the newest ledger that any node has.
    pub fn check_bulk_load_is_saved(&self, state: &State, epoch: Epoch) -> Verdict {
        let is_newer = state.applied() > self.entries();
        let unsaved =
            if is_newer { state.unsaved_bulk_load() } else { self.latest().unsaved_bulk_load };
        Completion.require(unsaved.is_none_or(|load| epoch < load), || {
            format!("epoch {epoch} was announced with the bulk load {unsaved:?} unsaved")
        })
    }

    pub fn has_seen_a_cluster(&self) -> bool {
        self.cluster.is_some()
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
        let places = state.arrangement().replicas().map_or(replicas, |_| state.places_in_use());
        let generations = (0..places).filter_map(|replica| state.generation(replica));
        Outline {
            open: state.open_epoch(),
            blobs: state.fragments_needed().len(),
            batch_bytes: state.retained_batch_bytes(),
            generation: generations.map(|record| record.generation).max(),
            sealed: state.checkpoint().map(|sealed| sealed.cut()),
            first_untrimmed: state.checkpoints().first_untrimmed(),
            pending: state.pending_checkpoint().map(|pending| pending.cut()),
            unsaved_bulk_load: state.unsaved_bulk_load(),
        }
    }
}

/// A node whose disk was damaged counts as failed until its log and fragments are rebuilt. Returns
/// whether that has just happened.
pub fn note_if_rebuilt(audit: &Audit, world: &mut World, id: NodeId) -> Result<bool, Violation> {
    let (disk, ledger) = (&world.machines[id.index()].disk, world.node(id).ledger());
    let is_rebuilt = disk.damage.is_some()
        && !world.machines[id.index()].is_resumed
        && ledger.incarnation().is_some()
        && ledger.statistics().missing_fragments == 0
        && disk.is_settled();
    if is_rebuilt {
        let is_owed = |blob| !audit.excused.contains(&(blob, id));
        let lacked =
            ledger.state().fragments_needed().find(|it| disk.lacks_deleted(it.0) && is_owed(it.0));
        Durability
            .require(lacked.is_none(), || format!("node {id} is whole without {lacked:?}"))?;
        world.machines[id.index()].disk.damage = None;
        world.coverage.count("disks rebuilt");
        world.log(format_args!("node {id} has rebuilt its disk"));
        audit.check_disks(world)?;
    }
    Ok(is_rebuilt)
}

/// While the nodes change, a blob has one copy for the old set and one for the new.
fn check_blob(world: &World, blob: BlobId, needed: u32) -> Verdict {
    let lacking_in = |set: &[NodeId]| {
        let disks = set.iter().map(|node| &world.machines[node.index()].disk);
        disks.filter(|disk| disk.damage.is_none() && !disk.holds(blob)).count()
    };
    // Two nodes survive the loss of either disk, though one is no majority.
    let survivors = |set: &[NodeId]| if set.len() == 2 { 1 } else { majority_of(set) };
    let is_safe = |set| lacking_in(set) + needed as usize <= survivors(set);
    Durability.require(world.members.storing_sets().any(is_safe), || {
        let lacking = lacking_in(world.members.voters());
        format!("blob {blob} needs {needed} fragments, but {lacking} sound disks have none")
    })
}

fn count_progress(world: &mut World, id: NodeId, before: Outline, after: Outline) {
    if after.generation != before.generation {
        world.coverage.count("generations");
        let running = world.node(id).status().generations;
        world.coverage.add("generations beside another replica", u64::from(running.len() > 1));
        let newest = running.iter().max_by_key(|it| it.generation);
        let relieves = newest.is_some_and(|it| it.reason.contains("slower"));
        world.coverage.add("generations that relieve a slow node", u64::from(relieves));
        let is_for_loss = newest.is_some_and(|it| it.reason.contains("loses packets"));
        world.coverage.add("generations that leave poor links", u64::from(is_for_loss));
        world.log(format_args!("generations: {running:?}"));
    }
    if after.unsaved_bulk_load.is_some() {
        if after.unsaved_bulk_load != before.unsaved_bulk_load {
            world.coverage.count("bulk loads");
        } else if after.pending != before.pending {
            world.coverage.count("bulk loads saved afresh");
        }
    }
    let is_new = after.pending != before.pending && after.generation == before.generation;
    let is_late = after.pending.is_some_and(|cut| cut.epoch < before.open);
    world
        .coverage
        .add("late cuts", (is_new && is_late && after.unsaved_bulk_load.is_none()).into());
    if after.sealed != before.sealed {
        world.coverage.count("checkpoints sealed");
        let state = world.node(id).ledger().state();
        let is_increment = state.checkpoint().is_some_and(|it| it.is_increment());
        let keeps_epochs = state.checkpoints().untrimmed_epochs().next().is_some();
        let has_new_saver =
            before.sealed.map(|it| it.generation) != after.sealed.map(|it| it.generation);
        world.coverage.add("increments sealed", is_increment.into());
        world
            .coverage
            .add("chains extended after a restore", (is_increment && has_new_saver).into());
        world.coverage.add("seals that keep epochs for another replica", keeps_epochs.into());
        world.log(format_args!("sealed: {:?}", after.sealed));
    } else if before.pending.is_some() && after.pending != before.pending {
        world.coverage.count("checkpoints dropped");
    }
}
