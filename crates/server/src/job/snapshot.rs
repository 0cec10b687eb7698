//! Asking a job's workers about an announced epoch.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use serde::Serialize;
use tidewater_cluster::{Ask, Failure, QUICK_BYTES, QuickQuestion, Reply};
use tidewater_dataflow::{Reads, Router};
use tidewater_progress::{Epoch, Generation, WorkerId};
use tokio::task::JoinSet;
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::gateway::{Gateway, View, give_way};
use crate::problem::Problem;
use crate::quick_reads::NextRound;
use crate::timings::QUEUE_TIMEOUT;

const ASKS_AHEAD: usize = 16;

/// The state of a job's own HTTP routes: their way to the workers, wherever those run.
#[derive(Clone)]
pub struct Workers(pub(crate) Arc<Gateway>);

/// The job as of one announced epoch.
///
/// All its answers come from one line of execution, so a look-up in several steps may pass inner
/// names from one to the next. If a fault ends that line, the next step fails with `503`, and a route that
/// has sent nothing yet is begun again.
#[derive(Clone)]
pub struct Snapshot {
    gateway: Arc<Gateway>,
    epoch: Epoch,
    /// Whether the client named that epoch, and did not just ask for the latest.
    is_named: bool,
    reads: Reads,
    router: Router,
    generation: Arc<OnceLock<Generation>>,
    /// Whether the epoch is only this node's guess at the latest. Its first answers must then show that it is.
    is_guess: bool,
    next_round: NextRound,
}

/// The epoch that a reply is true of. Flatten it into the reply.
#[derive(Clone, Serialize, ToSchema)]
pub struct Moment {
    /// The epoch that this is true of.
    pub epoch: u64,
    /// When that epoch closed, in RFC 3339. It is null if an earlier release closed it.
    pub closed_at: Option<String>,
    /// The `chain` of its announcement. It is left out of the reply.
    #[serde(skip)]
    pub chain: String,
    /// Whether it holds only part of a load. It is left out too.
    #[serde(skip)]
    pub loading: bool,
}

impl Workers {
    /// Waits for a turn at a read that holds much memory, such as a search. Keep it until that is done.
    pub async fn long_read(&self) -> Result<impl Send + use<>, Problem> {
        self.0.limits.long_read().await
    }

    /// Waits until the node has room for a read that holds so many `bytes`. Keep it until the reply is written.
    pub async fn room(&self, bytes: usize) -> Result<impl Send + Sync + use<>, Problem> {
        self.0.limits.work(bytes).await
    }

    /// The cluster's id. It is known once any epoch can be read.
    pub fn cluster(&self) -> String {
        self.0.view.borrow().health.cluster.map(|id| id.to_string()).unwrap_or_default()
    }

    /// The job as of `epoch`, for reading what it stored about that epoch and keeps as long as a feed.
    pub async fn stored_in(&self, epoch: Epoch) -> Result<Snapshot, Problem> {
        // Unlike a feed, such a record makes sense without the epoch before.
        let snapshot = Snapshot::new(&self.0, Some(epoch), Reads::Feeds).await?;
        Ok(Snapshot { reads: Reads::LookUps, ..snapshot })
    }

    /// The job as of `epoch`, or as of the latest announcement. Epochs that are too old get `410`.
    pub async fn as_of(&self, epoch: Option<Epoch>) -> Result<Snapshot, Problem> {
        Snapshot::new(&self.0, epoch, Reads::LookUps).await
    }

    /// Gives `read` the job [as of](Workers::as_of) `epoch`. If that begins by asking about a few keys, it is spared the
    /// round trip that finds the latest epoch. It may be begun twice.
    pub async fn read<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        epoch: Option<Epoch>,
        read: impl Fn(Snapshot) -> F,
    ) -> Result<T, Problem> {
        let mut guess = if epoch.is_none() { Snapshot::guess(&self.0) } else { None };
        loop {
            let snapshot = match guess.take() {
                Some(guess) => guess,
                None => Box::pin(self.as_of(epoch)).await?,
            };
            let (is_guess, generation) = (snapshot.is_guess, snapshot.generation.clone());
            let outcome = read(snapshot).await;
            if !is_guess || generation.get().is_some() {
                return outcome;
            }
        }
    }
}

impl Snapshot {
    pub(crate) async fn new(
        gateway: &Arc<Gateway>,
        epoch: Option<Epoch>,
        reads: Reads,
    ) -> Result<Snapshot, Problem> {
        let read =
            |view: &View| (gateway.oldest(view.horizons, reads), view.latest(), view.health.secret);
        let (oldest, latest, secret) = gateway.settle(epoch, read).await?;
        let secret = secret.ok_or_else(|| Problem::unavailable("this node is still starting"))?;
        let (is_named, epoch) = (epoch.is_some(), epoch.or(latest));
        let epoch = epoch.ok_or_else(|| Problem::not_found("no epoch has been announced yet"))?;
        Problem::check_retained(epoch, oldest)?;
        Ok(Snapshot { is_named, reads, ..Snapshot::of(gateway, epoch, secret) })
    }

    fn guess(gateway: &Arc<Gateway>) -> Option<Snapshot> {
        gateway.quick_reads.as_ref().filter(|it| it.can_show_the_latest())?;
        let view = gateway.view.borrow();
        let snapshot = Snapshot::of(gateway, view.latest()?, view.health.secret?);
        Some(Snapshot { is_guess: true, ..snapshot })
    }

    fn of(gateway: &Arc<Gateway>, epoch: Epoch, secret: u64) -> Snapshot {
        Snapshot {
            gateway: gateway.clone(),
            epoch,
            is_named: false,
            reads: Reads::LookUps,
            router: Router::new(secret, gateway.workers),
            generation: Arc::default(),
            is_guess: false,
            next_round: NextRound::default(),
        }
    }

    fn is_unproven(&self) -> bool {
        self.is_guess && !self.has_replica()
    }

    /// The epoch that every answer is about.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The names and values of the bookmarks whose names begin with `prefix`. They are as of now, and not of the epoch.
    pub async fn bookmarks(&self, prefix: &'static str) -> Result<Vec<(String, String)>, Problem> {
        self.gateway.refresh().await?;
        let found = self.gateway.events.read(move |node| {
            node.ledger()
                .state()
                .bookmarks()
                .list(prefix, "")
                .map(|it| (it.name, it.value))
                .collect()
        });
        found.await.ok_or_else(Problem::stopping)
    }

    /// That epoch, with its time. Call this once a worker has answered, which shows that it is announced.
    pub async fn moment(&self) -> Result<Moment, Problem> {
        let (mut view, epoch) = (self.gateway.view.clone(), self.epoch);
        // The worker's node may have heard the announcement before this one.
        let heard = timeout(QUEUE_TIMEOUT, view.wait_for(|it| it.has_announced(epoch))).await;
        let Ok(Ok(view)) = heard else { return Err(Failure::Recovering.into()) };
        let is_held = view.horizons.held.is_some_and(|((oldest, _), _)| oldest <= epoch);
        let missing = || match is_held {
            true => Problem::unavailable(format!(
                "this node has started too late to know epoch {epoch}; try another"
            )),
            false => self.forgotten(),
        };
        let chain = view.announcement(epoch).ok_or_else(missing)?.chain.to_string();
        Ok(Moment {
            epoch: epoch.0,
            closed_at: view.closed_at(epoch),
            chain,
            loading: view.is_loading(epoch),
        })
    }

    /// Has the workers keep this epoch for two more minutes, as far as their memory allows. Call it with
    /// each page of a list but the last.
    pub fn hold(&self) {
        self.gateway.hold(self.epoch);
    }

    /// The same for what is kept as long as a feed. A recent epoch is far from expiring, and is not held,
    /// since a reader that keeps up would then have the look-ups of every epoch kept too.
    pub fn hold_unless_recent(&self) {
        if self.epoch < self.gateway.view.borrow().horizons.of(Reads::LookUps) {
            self.hold();
        }
    }

    pub(crate) fn give_way(&self) -> impl Future<Output = ()> + use<> {
        give_way(self.gateway.view.clone())
    }

    /// What to reply if the workers have forgotten this epoch. That is final for a client that named
    /// it. One that asked for the latest has only been too slow, and is told to try again.
    pub fn forgotten(&self) -> Problem {
        match self.is_named {
            true => Problem::gone(format!(
                "epoch {} is no longer kept: ask about a later one",
                self.epoch
            )),
            false => {
                Problem::unavailable("the latest epoch moved on during this look-up; try again")
            }
        }
    }

    /// Whether an answer has come, and so has settled which replica the others must come from.
    pub fn has_replica(&self) -> bool {
        self.generation.get().is_some()
    }

    /// About how much memory one part of an export or a feed may take on this node.
    pub fn step_bytes(&self) -> usize {
        self.gateway.limits.step_bytes
    }

    /// How many workers the job has.
    pub fn workers(&self) -> u32 {
        self.gateway.workers
    }

    /// The same router that the dataflow sees.
    pub fn router(&self) -> &Router {
        &self.router
    }

    /// Calls what one worker registered with `scope.answer(name, …)`. If the epoch is closed but not
    /// yet announced, this waits a few seconds for it. If it is not closed, the problem is `404`.
    pub async fn ask<Q: BorshSerialize, A: BorshDeserialize>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> Result<A, Problem> {
        self.ask_one(worker, name, encode(question)?).await
    }

    /// Puts one question to every worker, and returns the answers in their order.
    pub async fn ask_all<Q: BorshSerialize, A: BorshDeserialize>(
        &self,
        name: &str,
        question: &Q,
    ) -> Result<Vec<A>, Problem> {
        self.request(None, name, encode(question)?).await?.iter().map(decode).collect()
    }

    /// Like [`Snapshot::ask_all`], but asks only a few workers ahead of the reader, for answers that
    /// together may not fit in memory.
    pub fn ask_each<Q, A>(
        &self,
        name: &str,
        question: Q,
    ) -> impl Stream<Item = Result<A, Problem>> + Send + use<Q, A>
    where
        Q: BorshSerialize,
        A: BorshDeserialize + Send,
    {
        let (snapshot, name, question) = (self.clone(), Arc::<str>::from(name), encode(&question));
        let ask = move |worker| {
            let (snapshot, name, question) = (snapshot.clone(), name.clone(), question.clone());
            async move { snapshot.ask_one(WorkerId(worker), &name, question?).await }
        };
        // The first answer settles which generation the others must come from.
        let rest = stream::iter(1..self.workers()).map(ask.clone()).buffered(ASKS_AHEAD);
        stream::once(ask(0)).chain(rest)
    }

    /// The answers, if the questions are quick and a round gets them all.
    pub(super) async fn ask_in_a_round<Q: BorshSerialize, A: BorshDeserialize>(
        &self,
        name: &str,
        questions: &[(WorkerId, Q)],
    ) -> Result<Option<Vec<A>>, Problem> {
        let quick = |(worker, question): &(WorkerId, Q)| {
            let mut bytes = [0; QUICK_BYTES];
            let mut room = &mut bytes[..];
            question.serialize(&mut room).ok()?;
            let length = QUICK_BYTES - room.len();
            Some(QuickQuestion {
                worker: *worker,
                name: name.into(),
                question: bytes[..length].into(),
            })
        };
        let is_look_up = matches!(self.reads, Reads::LookUps) && !questions.is_empty();
        let reads = self.gateway.quick_reads.as_ref().filter(|_| is_look_up);
        let Some((reads, questions)) = reads.zip(questions.iter().map(quick).collect()) else {
            return Ok(None);
        };
        let (epoch, named) = ((self.epoch, self.is_unproven()), self.generation.get().copied());
        match reads
            .ask((&self.next_round, &self.gateway.limits.asks), epoch, named, questions)
            .await
        {
            Some((generation, answers)) => {
                self.keep_to(generation)?;
                answers.iter().map(decode).collect::<Result<_, _>>().map(Some)
            }
            None => Ok(None),
        }
    }

    fn keep_to(&self, generation: Generation) -> Result<(), Problem> {
        let is_same = *self.generation.get_or_init(|| generation) == generation;
        if is_same { Ok(()) } else { Err(Failure::Superseded.into()) }
    }

    async fn ask_one<A: BorshDeserialize>(
        &self,
        worker: WorkerId,
        name: &str,
        question: Bytes,
    ) -> Result<A, Problem> {
        let answers = self.request(Some(worker), name, question).await?;
        decode(answers.first().ok_or_else(|| Problem::internal("the worker gave no answer"))?)
    }

    async fn request(
        &self,
        worker: Option<WorkerId>,
        name: &str,
        question: Bytes,
    ) -> Result<Vec<Bytes>, Problem> {
        if self.is_unproven() {
            return Err(Problem::unavailable("this node may not know the latest epoch; try again"));
        }
        let (name, generation) = (name.to_owned(), self.generation.get().copied());
        let ask = Ask { worker, name, epoch: self.epoch, question, generation };
        // A long reply is not polled while its reader is slow, so the turn is another task's. That ends with this one.
        let (gateway, mut task) = (self.gateway.clone(), JoinSet::new());
        task.spawn(async move {
            let _turn = gateway.limits.ask().await?;
            Ok::<_, Problem>(gateway.events.request(move |node, now| node.ask(ask, now)).await)
        });
        let answer =
            task.join_next().await.and_then(Result::ok).ok_or_else(Problem::stopping)??;
        // A feed leads on from the epoch before, and a history's first has none that any reader was
        // given. This is checked last, since the history may have begun while the question waited.
        let first = self.gateway.view.borrow().health.history_since;
        if matches!(self.reads, Reads::Feeds) && self.epoch == first && first > Epoch(0) {
            return Err(Problem::new_history(first));
        }
        match answer.ok_or_else(Problem::stopping)? {
            Err(Failure::JobChanged(first)) if !self.is_named => {
                Err(Problem::unavailable(format!(
                    "the job has changed, and has yet to announce epoch {first}; try again after that, \
                     and close it if nothing else will"
                )))
            }
            Err(failure) => Err(failure.into()),
            Ok(Reply::Answers { generation, answers }) => {
                self.keep_to(generation).map(|()| answers)
            }
            other => unreachable!("a question was answered with {other:?}"),
        }
    }
}

fn encode(question: &impl BorshSerialize) -> Result<Bytes, Problem> {
    borsh::to_vec(question).map(Bytes::from).map_err(Problem::bug)
}

fn decode<A: BorshDeserialize>(answer: &Bytes) -> Result<A, Problem> {
    borsh::from_slice(answer).map_err(Problem::bug)
}
