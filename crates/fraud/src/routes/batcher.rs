//! Answers many small requests with one read.
//!
//! A read costs far more than a few more keys in it do. So one runs at a time, and the requests that arrive meanwhile
//! share the next. A read begins after all its requests have arrived, so each gets an answer as fresh as it would have
//! got alone.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use tidewater::{Problem, catch_job_panic};
use tokio::sync::{Semaphore, oneshot};

/// The longest that requests wait for the read before theirs, which a busy worker or a fault may be holding up.
const PATIENCE: Duration = Duration::from_millis(2);

type Request<Q, A> = (Q, oneshot::Sender<Result<A, Problem>>);

pub struct Batcher<Q, A> {
    /// A connection has one request at a time, so their number bounds this.
    waiting: Mutex<Vec<Request<Q, A>>>,
    turn: Semaphore,
}

impl<Q, A> Default for Batcher<Q, A> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), turn: Semaphore::new(1) }
    }
}

impl<Q: Send + 'static, A: Send + 'static> Batcher<Q, A> {
    /// `read` answers some questions in their order. It may be that of any request which shares the read.
    pub async fn ask<F: Future<Output = Result<Vec<A>, Problem>> + Send>(
        self: Arc<Self>,
        question: Q,
        read: impl FnOnce(Vec<Q>) -> F + Send + 'static,
    ) -> Result<A, Problem> {
        if let Ok(_turn) = self.turn.try_acquire() {
            return Ok(Box::pin(read(vec![question])).await?.remove(0));
        }
        let (reply, answer) = oneshot::channel();
        if self.join((question, reply)) {
            // It has a task of its own, since the first client may hang up.
            tokio::spawn(async move {
                let _turn = tokio::time::timeout(PATIENCE, self.turn.acquire()).await;
                let requests =
                    std::mem::take(&mut *self.waiting.lock().expect("nothing panics there"));
                let (questions, replies): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
                let mut read = Box::pin(read(questions));
                // As in a route, a panic fails only these requests.
                let poll =
                    |context: &mut Context| match catch_job_panic(|| read.poll_unpin(context)) {
                        Ok(outcome) => outcome,
                        Err(why) => Poll::Ready(Err(Problem::internal(why))),
                    };
                match std::future::poll_fn(poll).await {
                    Ok(all) => {
                        replies.into_iter().zip(all).for_each(|(to, it)| _ = to.send(Ok(it)))
                    }
                    Err(problem) => {
                        replies.into_iter().for_each(|to| _ = to.send(Err(problem.clone())))
                    }
                }
            });
        }
        answer.await.unwrap_or_else(|_| Err(Problem::internal("a shared read gave no answer")))
    }

    /// Returns whether it is the first to wait.
    fn join(&self, request: Request<Q, A>) -> bool {
        let mut waiting = self.waiting.lock().expect("nothing panics there");
        waiting.push(request);
        waiting.len() == 1
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures_util::future::{Either, select, try_join_all};

    use super::*;

    #[test]
    fn requests_share_reads_and_none_gets_a_read_that_began_before_it() {
        static READS: AtomicUsize = AtomicUsize::new(0);
        let read = async |questions: Vec<usize>| {
            let number = READS.fetch_add(1, Ordering::Relaxed);
            tokio::task::yield_now().await;
            Ok(Vec::from_iter(questions.into_iter().map(|it| (it, number))))
        };
        let batcher = Arc::new(Batcher::default());
        let ask = async |question| {
            for _ in 0..question % 10 {
                tokio::task::yield_now().await;
            }
            let begun = READS.load(Ordering::Relaxed);
            let (answered, read) = batcher.clone().ask(question, read).await?;
            assert!(answered == question && read >= begun);
            Ok::<_, Problem>(())
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(try_join_all((0..1000).map(ask))).unwrap();
        assert!(READS.load(Ordering::Relaxed) < 100);
    }

    #[test]
    fn a_read_that_is_held_up_does_not_hold_up_the_next() {
        let batcher = Arc::new(Batcher::default());
        let stuck = batcher.clone().ask(1, async |_| std::future::pending().await);
        let next = batcher.ask(2, async |questions| Ok(questions));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let first = runtime.block_on(select(Box::pin(stuck), Box::pin(next)));
        assert!(matches!(first, Either::Right((Ok(2), _))));
    }
}
