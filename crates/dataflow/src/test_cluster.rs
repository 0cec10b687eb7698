//! A whole cluster in one thread, for testing a dataflow.
//!
//! The seed decides which worker runs next and which packet arrives next, so different seeds try
//! different orders and one seed always repeats. A job that keeps its contract, that an epoch's
//! output does not depend on the order of arrival, gives the same digests under every seed.
//!
//! It also saves about half of the epochs that are finished one at a time, mostly as increments. It
//! panics unless each chain of those restores to the same entries as a full save would, and unless
//! a rollback gives those entries too.

mod checkpoints;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use self::checkpoints::Checkpoints;
use crate::{
    BuildError, Completion, Dataflow, Engine, Epoch, FEED, Generation, Horizons, Polled, Rank,
    Record, Retired, Router, Scope, Scratch, Setup, WorkerId, encode_batch,
};

/// Runs a dataflow under a shuffled schedule. The [crate's documentation](crate) has an example.
pub struct TestCluster {
    dataflow: Dataflow,
    setup: Setup,
    engines: Vec<Engine>,
    random: fastrand::Rng,
    scratch: Scratch,
    in_flight: Vec<(Rank, Rank, Bytes)>,
    now: Duration,
    open: Epoch,
    closed_at: Vec<(Epoch, i64)>,
    skipped_time: Vec<(Epoch, (i64, i64))>,
    formats: Vec<(Epoch, u32)>,
    /// The batches that a failure would have to replay, each with its epoch and its input.
    unsaved: Vec<(Epoch, String, Bytes)>,
    completed: Vec<Completion>,
    horizons: fn(Epoch) -> Horizons,
    max_steps: u64,
    checkpoints: Checkpoints,
}

impl TestCluster {
    /// Starts `dataflow` with `workers` workers spread over `ranks` nodes.
    pub fn new(
        dataflow: impl Fn(&Scope) + Send + Sync + 'static,
        ranks: u32,
        workers: u32,
        seed: u64,
    ) -> Result<Self, BuildError> {
        let mut random = fastrand::Rng::with_seed(seed);
        let setup = Setup {
            generation: Generation(0),
            ranks,
            rank: Rank(0),
            placement: (0..workers).map(|worker| Rank(worker % ranks)).collect(),
            secret: random.u64(..),
            first_epoch: Epoch(0),
        };
        let mut cluster = Self {
            dataflow: Arc::new(dataflow),
            setup,
            engines: Vec::new(),
            random,
            scratch: Scratch::default(),
            in_flight: Vec::new(),
            now: Duration::ZERO,
            open: Epoch(0),
            closed_at: Vec::new(),
            skipped_time: Vec::new(),
            formats: Vec::new(),
            unsaved: Vec::new(),
            completed: Vec::new(),
            horizons: Horizons::behind,
            max_steps: u64::MAX,
            checkpoints: Checkpoints::new(seed),
        };
        cluster.begin_generation(Vec::new())?;
        Ok(cluster)
    }

    /// Before any input: starts again from a checkpoint that another build saved at the end of `epoch`, when the output
    /// had that `digest`. Its `chunks` are in the order of their cuts, each with the segments that it is needed for.
    pub fn restore(
        &mut self,
        secret: u64,
        (epoch, digest): (Epoch, u64),
        chunks: Vec<(WorkerId, Vec<u8>, crate::SegmentSet)>,
    ) {
        let chain = chunks.into_iter().map(|(worker, it, segments)| (worker, it.into(), segments));
        self.checkpoints.begin_from(epoch.next(), chain.collect());
        let before = |epoch| Completion { epoch, digest_change: 0, iterations: 0 };
        self.completed = (0..epoch.0).map(Epoch).map(before).collect();
        self.completed.push(Completion { digest_change: digest, ..before(epoch) });
        (self.setup.secret, self.setup.first_epoch, self.open) =
            (secret, epoch.next(), epoch.next());
        self.begin_generation(Vec::new()).expect("the dataflow was built before");
    }

    /// Whether every node would [take questions](Scope::answer_only_once).
    pub fn is_ready_for_questions(&self) -> bool {
        self.engines.iter().all(Engine::is_ready_for_questions)
    }

    /// Makes every wait panic after so many steps, where a loop that never ends would hang it. A
    /// step is one run of a worker or one move of a packet.
    pub fn give_up_after(&mut self, steps: u64) {
        self.max_steps = steps;
    }

    /// Adds `records` to the open epoch, in batches of random sizes on random nodes, with some
    /// work done in between.
    pub fn feed<T: Record>(&mut self, input: &str, mut records: &[T]) {
        while let Some(batch) = records.split_off(..self.random.usize(1..=records.len().max(1))) {
            let rank = self.random.usize(..self.engines.len());
            let (.., batch) = self.unsaved.push_mut((self.open, input.into(), encode_batch(batch)));
            self.engines[rank].feed(input, self.open, batch.clone());
            self.run_a_little();
            if self.engines[rank].has_early_inputs() && self.random.u8(..3) == 0 {
                self.cut_some_off();
            }
        }
    }

    /// Ends the early part of the open epoch on every node, and runs until there is nothing to do.
    /// Left alone, nodes make their [cut-offs](Scope::input_in_two_parts) at random.
    pub fn cut_off(&mut self) {
        self.cut_off_ranks(0..self.engines.len());
        self.run_until(|_| false);
    }

    /// What the first node's average worker [reserves](Scope::reserve_memory).
    pub fn reserve(&self, awaited: &crate::Awaited) -> crate::Reserve {
        self.engines[0].reserve(awaited)
    }

    /// Tells every node whether it [is short of memory](Scope::is_short_of_memory), until a restart.
    pub fn set_short_of_memory(&mut self, is_short: bool) {
        self.checkpoints.may_lack_undo |= is_short;
        self.engines.iter().for_each(|engine| engine.set_short_of_memory(is_short));
    }

    /// Has the workers keep the past epochs that `horizons` gives for the latest complete one. By default they keep
    /// those that are promised.
    pub fn set_horizons(&mut self, horizons: fn(Epoch) -> Horizons) {
        self.horizons = horizons;
    }

    /// Gives the open epoch [its time](Scope::closed_at).
    pub fn set_closed_at(&mut self, milliseconds: i64) {
        self.closed_at.push((self.open, milliseconds));
        self.engines.iter().for_each(|engine| engine.set_closed_at(self.open, milliseconds));
    }

    /// Gives the open epoch the times that a leap has [skipped](Scope::skipped_time).
    pub fn set_skipped_time(&mut self, span: (i64, i64)) {
        self.skipped_time.push((self.open, span));
        self.engines.iter().for_each(|engine| engine.set_skipped_time(self.open, span));
    }

    /// Gives the open epoch an earlier [format](Scope::has_format) than the latest.
    pub fn set_format(&mut self, format: u32) {
        self.formats.push((self.open, format));
        self.engines.iter().for_each(|engine| engine.set_format(self.open, format));
    }

    /// Closes the open epoch without waiting for it, so that several can be in flight.
    pub fn close(&mut self) -> Epoch {
        self.close_as(false)
    }

    /// Runs until `epoch` is complete.
    ///
    /// # Panics
    /// If it never will be, saying what holds it back.
    pub fn wait_for(&mut self, epoch: Epoch) -> Completion {
        let is_complete = self.run_until(|run| run.completed.len() > epoch.index());
        assert!(is_complete, "epoch {epoch} is stuck: {}", self.explain());
        self.completed[epoch.index()]
    }

    /// Closes the open epoch and runs until it is complete.
    pub fn finish_epoch(&mut self) -> Completion {
        let is_checkpoint = self.checkpoints.toss();
        let epoch = self.close_as(is_checkpoint);
        let completion = self.wait_for(epoch);
        // Otherwise later epochs change the state before it is saved.
        if self.checkpoints.toss() {
            self.save();
        }
        completion
    }

    /// Finishes the open epoch as a checkpoint, then throws every worker away and restores it on
    /// a random node. Whatever the job kept outside keyed state is lost.
    pub fn finish_epoch_and_restart(&mut self) -> Completion {
        let epoch = self.close_as(true);
        let completion = self.wait_for(epoch);
        self.save();
        self.checkpoints.check_rollback_through_last_cut(&self.engines);
        self.random.shuffle(&mut self.setup.placement);
        (self.setup.generation, self.setup.first_epoch) = (self.setup.generation.next(), self.open);
        self.begin_generation(Vec::new()).expect("the dataflow was built before");
        completion
    }

    /// Runs for a random number of steps, and then recovers as from a failure. Most workers are rolled
    /// back to the last saved cut, and the rest are restored. The input since then is replayed, until as
    /// many epochs are complete as were.
    ///
    /// If there was such a cut, it returns how many workers could have been rolled back.
    pub fn fail(&mut self) -> Option<usize> {
        let steps = self.random.usize(..2000) >> self.random.u8(..10);
        (0..steps).all(|_| self.turn());
        let (first, mut survivors) = self.checkpoints.roll_back(&self.engines);
        let (could, completed) = (survivors.len(), self.completed.len());
        survivors.retain(|_| self.random.u8(..4) > 0);
        (self.setup.generation, self.setup.first_epoch) = (self.setup.generation.next(), first);
        self.begin_generation(survivors).expect("the dataflow was built before");
        self.completed.truncate(first.index());
        for (epoch, input, batch) in &self.unsaved {
            self.engines[self.random.usize(..self.engines.len())].feed(
                input,
                *epoch,
                batch.clone(),
            );
        }
        for &(epoch, at) in self.closed_at.iter().filter(|it| it.0 >= first) {
            self.engines.iter().for_each(|engine| engine.set_closed_at(epoch, at));
        }
        for &(epoch, span) in self.skipped_time.iter().filter(|it| it.0 >= first) {
            self.engines.iter().for_each(|engine| engine.set_skipped_time(epoch, span));
        }
        for &(epoch, format) in self.formats.iter().filter(|it| it.0 >= first) {
            self.engines.iter().for_each(|engine| engine.set_format(epoch, format));
        }
        for epoch in (first.0..self.open.0).map(Epoch) {
            self.engines.iter().for_each(|engine| engine.close(epoch, false));
        }
        (completed as u64).checked_sub(1).map(|last| self.wait_for(Epoch(last)));
        (first > Epoch(0)).then_some(could)
    }

    /// The digest of the output at a complete epoch.
    pub fn digest(&self, epoch: Epoch) -> u64 {
        let changes = self.completed[..=epoch.index()].iter().map(|done| done.digest_change);
        changes.fold(0, u64::wrapping_add)
    }

    /// Puts a question to one worker; see [`Scope::answer`].
    pub fn ask<A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        epoch: Epoch,
        asked: &impl Record,
    ) -> A {
        let question = encode_batch(std::slice::from_ref(asked));
        let answer = self.engine_of(worker).ask(worker, name, epoch, &question);
        A::try_from_slice(&answer.unwrap_or_else(|error| panic!("{error}"))).expect("wrong type")
    }

    /// A complete epoch's feed, sorted; see [`Stream::output`](crate::Stream::output).
    pub fn changes<Row: Record + Ord>(&self, epoch: Epoch) -> Vec<(Row, i64)> {
        let share = |worker| self.ask::<Option<Vec<_>>>(worker, FEED, epoch, &());
        let shares = self.workers().map(|worker| share(worker).expect("that feed is not kept"));
        let mut changes: Vec<_> = shares.flatten().collect();
        changes.sort();
        changes
    }

    /// Every worker.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        (0..self.setup.placement.len() as u32).map(WorkerId)
    }

    /// Says which worker each key belongs to.
    pub fn router(&self) -> Router {
        Router::new(self.setup.secret, self.setup.placement.len() as u32)
    }

    fn begin_generation(&mut self, survivors: Vec<Retired>) -> Result<(), BuildError> {
        let setups =
            (0..self.setup.ranks).map(|rank| Setup { rank: Rank(rank), ..self.setup.clone() });
        let engines = setups.map(|setup| Engine::new(&self.dataflow, setup, Arc::new(Polled)));
        self.engines = engines.collect::<Result<_, _>>()?;
        // Cold values leave memory at once on every other node, and never on the rest.
        let with_disks = self.engines.iter().skip(1).step_by(2);
        with_disks.for_each(|it| it.keep_cold_in(Arc::new(crate::TestDisk::default())));
        self.checkpoints.restore(&self.engines, survivors);
        self.engines.iter().for_each(Engine::start);
        Ok(())
    }

    fn close_as(&mut self, checkpoint: bool) -> Epoch {
        let cut = checkpoint.then(|| {
            self.save();
            self.checkpoints.plan(self.open)
        });
        let mut ranks: Vec<_> = (0..self.engines.len()).collect();
        self.random.shuffle(&mut ranks);
        for rank in ranks {
            self.engines[rank].close_with(self.open, cut);
            self.checkpoints.watch(&self.engines);
            self.run_a_little();
        }
        let next = self.open.next();
        std::mem::replace(&mut self.open, next)
    }

    /// Saves the last cut, unless that has been done.
    fn save(&mut self) {
        let Some(epoch) = self.checkpoints.pending_epoch() else { return };
        while !self.engines.iter().all(|engine| engine.is_complete(epoch)) {
            assert!(self.turn(), "a node never heard that {epoch} is complete");
        }
        self.checkpoints.save(&self.engines, &self.dataflow);
        self.unsaved.retain(|(batch_epoch, ..)| *batch_epoch > epoch);
    }

    fn cut_some_off(&mut self) {
        match self.random.usize(..2 * self.engines.len()) {
            rank if rank < self.engines.len() => self.cut_off_ranks(rank..rank + 1),
            _ if self.random.bool() => self.cut_off_ranks(0..self.engines.len()),
            _ => self.cut_off(),
        }
    }

    /// A real node predicts a close from earlier ones, so it makes no cut-off before the first.
    fn cut_off_ranks(&self, ranks: Range<usize>) {
        if self.open > Epoch(0) {
            self.engines[ranks].iter().for_each(Engine::cut_off);
        }
    }

    fn run_a_little(&mut self) {
        (0..self.random.usize(..4 * self.engines.len())).for_each(|_| _ = self.turn());
    }

    /// Returns false if there was nothing left to do first.
    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> bool {
        for _ in 0..self.max_steps {
            if is_done(self) || !self.turn() {
                return is_done(self);
            }
        }
        let blockers = self.engines[0].blockers();
        let culprit = blockers.iter().find_map(|blocker| blocker.in_loop.as_ref());
        let culprit = culprit.map_or("the dataflow".into(), |name| format!("loop `{name}`"));
        panic!(
            "{culprit} has not ended in epoch {} after {} steps: make it run out of records, or \
             allow more steps ({})",
            self.completed.len(),
            self.max_steps,
            self.explain(),
        )
    }

    /// Does one thing, chosen at random. Returns false if there was nothing to do.
    fn turn(&mut self) -> bool {
        let choices = 3 * self.engines.len();
        let first = self.random.usize(..choices);
        let acted = (first..first + choices).map(|choice| choice % choices).any(|choice| {
            match (choice / 3, choice % 3) {
                (rank, 0) => self.engines[rank].work(&mut self.scratch),
                (rank, 1) => self.flush(rank),
                _ => self.deliver(),
            }
        });
        self.checkpoints.watch(&self.engines);
        let completed = self.engines[0].take_completed();
        let acted = acted || !completed.is_empty();
        if let Some(last) = completed.last() {
            let horizons = (self.horizons)(last.epoch);
            self.engines.iter().for_each(|it| it.set_horizons(horizons));
        }
        self.completed.extend(completed);
        acted || self.engines.iter().any(|engine| engine.busy_workers() > 0)
    }

    fn flush(&mut self, rank: usize) -> bool {
        self.now += Duration::from_micros(self.random.u64(..2000));
        let flush = self.engines[rank].flush(self.now);
        let acted = flush.again.is_some() || !flush.packets.is_empty();
        let from = Rank(rank as u32);
        self.in_flight.extend(flush.packets.into_iter().map(|(to, packet)| (from, to, packet)));
        acted
    }

    fn deliver(&mut self) -> bool {
        let Some(pick) = self.random.choice(0..self.in_flight.len()) else { return false };
        let (from, to, packet) = self.in_flight.swap_remove(pick);
        self.engines[to.index()].receive(from, packet);
        true
    }

    fn engine_of(&self, worker: WorkerId) -> &Engine {
        &self.engines[self.setup.placement[worker.index()].index()]
    }

    fn explain(&self) -> String {
        let blockers = self.engines[0].blockers().into_iter().map(|blocker| blocker.to_string());
        self.engines
            .iter()
            .filter_map(|engine| Some(engine.failure()?.to_string()))
            .chain(blockers)
            .collect::<Vec<_>>()
            .join("; ")
    }
}
