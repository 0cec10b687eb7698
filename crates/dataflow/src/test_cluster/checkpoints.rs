//! A test cluster's checkpoint: a chain of cuts, each of which is compared with a full image.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::state::{Cut, Entries};
use crate::{
    Dataflow, Engine, Epoch, Increment, Polled, Rank, Retired, RollbackError, Saved, SegmentSet,
    Setup, WorkerId,
};

const CHUNK_BYTES: usize = 4096;

pub(super) struct Checkpoints {
    random: fastrand::Rng,
    /// The last cut that was saved, and the one before it.
    sealed: [Option<Images>; 2],
    /// The chunks that a restore needs, oldest cut first, each with the segments that it is needed for.
    chain: Vec<(WorkerId, Bytes, SegmentSet)>,
    /// The epoch after a chain that came from elsewhere, which counts until a cut is saved.
    first_epoch: Epoch,
    /// A cut that has been planned, and not saved.
    pending: Option<Images>,
    /// Whether the engines have ever been short of memory, which is their only reason to drop undo logs.
    pub may_lack_undo: bool,
}

/// A cut, and the state at it.
struct Images {
    cut: Cut,
    /// For each worker whose rank has made the cut, what a full save would restore it to.
    images: BTreeMap<WorkerId, BTreeMap<String, Entries>>,
}

impl Checkpoints {
    pub fn new(seed: u64) -> Self {
        let random = fastrand::Rng::with_seed(!seed);
        Self {
            random,
            sealed: [None, None],
            chain: Vec::new(),
            first_epoch: Epoch(0),
            pending: None,
            may_lack_undo: false,
        }
    }

    /// Begins with the chunks of a checkpoint that ends before `first_epoch`.
    pub fn begin_from(&mut self, first_epoch: Epoch, chain: Vec<(WorkerId, Bytes, SegmentSet)>) {
        (self.first_epoch, self.chain) = (first_epoch, chain);
    }

    /// A random choice that leaves those of the schedule alone.
    pub fn toss(&mut self) -> bool {
        self.random.bool()
    }

    /// Nearly every cut is an increment, and most have few images, so that chains grow long.
    pub fn plan(&mut self, epoch: Epoch) -> Cut {
        let random = &mut self.random;
        let count = random.usize(..=SegmentSet::COUNT) >> random.u8(..6);
        let images = SegmentSet::wrapping(random.usize(..SegmentSet::COUNT), count);
        let since = self.sealed[0].as_ref().map(|it| it.cut.epoch).filter(|_| random.u8(..16) > 0);
        let cut = Cut { epoch, increment: since.map(|since| Increment { since, images }) };
        self.pending = Some(Images { cut, images: BTreeMap::new() });
        cut
    }

    pub fn pending_epoch(&self) -> Option<Epoch> {
        self.pending.as_ref().map(|pending| pending.cut.epoch)
    }

    /// Takes the images of workers that have just been cut. It must be called after every step.
    pub fn watch(&mut self, engines: &[Engine]) {
        let Some(Images { cut, images }) = &mut self.pending else { return };
        for (worker, engine) in placed(engines).filter(|(_, it)| it.is_complete(cut.epoch)) {
            let states = engine.states(worker).expect("it is placed there");
            images.entry(worker).or_insert_with(|| states.entries(|state| state.image()));
        }
    }

    /// Saves the pending cut, which every engine has made, and checks the chain that it ends.
    pub fn save(&mut self, engines: &[Engine], dataflow: &Dataflow) {
        self.watch(engines);
        let Some(Images { cut, images }) = self.pending.take() else { return };
        self.chain.iter_mut().for_each(|(.., needed)| *needed = needed.without(cut.images()));
        let older = self.chain.len();
        for (worker, engine) in placed(engines) {
            let mut is_saved = false;
            while !is_saved {
                let saved = engine.save(worker, cut.epoch, CHUNK_BYTES);
                let Saved::Chunk { bytes, last, segments, .. } = saved else {
                    panic!("a key of worker {worker} has another `Hash` since it was restored");
                };
                self.chain.push((worker, bytes, segments));
                is_saved = last;
            }
        }
        self.random.shuffle(&mut self.chain[older..]);
        self.chain.retain(|(.., needed)| !needed.is_empty());
        let previous = self.sealed[0].take();
        for engine in engines {
            engine.abandon_checkpoint();
            engine.keep_undo(previous.as_ref().map_or(Epoch(0), |it| it.cut.epoch), usize::MAX);
        }

        let placement = vec![Rank(0); images.len()];
        let setup = Setup { ranks: 1, placement, ..engines[0].setup().clone() };
        let restored = Engine::new(dataflow, setup, Arc::new(Polled)).expect("it was built before");
        self.restore(std::slice::from_ref(&restored), Vec::new());
        for (&worker, image) in &images {
            let states = restored.states(worker).expect("it has every worker");
            for (name, entries) in states.entries(|state| state.entries()) {
                assert!(
                    entries == image[&name],
                    "the increments up to epoch {} restore state `{name}` of worker {worker} to \
                     other entries than a full save does: look for a change that is made through \
                     a shared reference, one that its operations leave out or redo wrongly, or an \
                     encoding that varies",
                    cut.epoch,
                );
            }
        }
        self.sealed = [Some(Images { cut, images }), previous];
    }

    /// Ends the engines. Returns the first unsaved epoch, and the workers that could be taken back to it.
    pub fn roll_back(&mut self, engines: &[Engine]) -> (Epoch, Vec<Retired>) {
        (self.pending, self.sealed[1]) = (None, None);
        let sealed = self.sealed[0].as_ref();
        sealed
            .map(|it| (it.cut.epoch.next(), it.roll_back(engines, self.may_lack_undo)))
            .unwrap_or((self.first_epoch, Vec::new()))
    }

    /// Ends the engines, and checks what they would have gone back to if the last cut had not been saved.
    pub fn check_rollback_through_last_cut(&mut self, engines: &[Engine]) {
        self.sealed[1].take().map(|earlier| earlier.roll_back(engines, self.may_lack_undo));
    }

    /// Gives engines that have not started their `survivors`, and restores the other workers.
    pub fn restore(&self, engines: &[Engine], survivors: Vec<Retired>) {
        let placed: Vec<_> = placed(engines).collect();
        let kept: Vec<_> = survivors.iter().map(Retired::worker).collect();
        survivors.into_iter().for_each(|state| placed[state.worker().index()].1.adopt(state));
        engines.iter().for_each(|engine| engine.keep_undo(Epoch(0), usize::MAX));
        for (worker, chunk, segments) in self.chain.iter().filter(|it| !kept.contains(&it.0)) {
            let restored = placed[worker.index()].1.restore(*worker, chunk, *segments);
            restored.unwrap_or_else(|error| panic!("state must survive saving: {error}"));
        }
    }
}

impl Images {
    /// The workers that can be rolled back to this cut, each of which is compared with its image.
    fn roll_back(&self, engines: &[Engine], may_lack_undo: bool) -> Vec<Retired> {
        let (epoch, mut survivors) = (self.cut.epoch, Vec::new());
        for (worker, engine) in placed(engines) {
            let state = match engine.retire(worker).expect("no step is running").roll_back(epoch) {
                Ok(state) => survivors.push_mut(state),
                Err(RollbackError::LostLog(_)) => continue,
                Err(RollbackError::OutOfReach(_)) if may_lack_undo => continue,
                Err(error) => panic!("state must survive a rollback: {error}"),
            };
            for (name, entries) in state.states.entries(|state| state.image()) {
                assert!(
                    entries == self.images[&worker][&name],
                    "a rollback to epoch {epoch} leaves state `{name}` of worker {worker} with other \
                     entries than it had: look for a change that is made through a shared reference, \
                     or one that its undo log leaves out or undoes wrongly",
                );
            }
        }
        survivors
    }
}

/// Every worker, with its engine.
fn placed(engines: &[Engine]) -> impl Iterator<Item = (WorkerId, &Engine)> {
    let homes = engines[0].setup().placement.iter().map(|rank| &engines[rank.index()]);
    (0..).map(WorkerId).zip(homes)
}
