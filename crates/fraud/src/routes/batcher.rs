//! Answers many single requests with one read.
//!
//! A few reads run at a time, and the requests that arrive meanwhile share the next. A read begins after all
//! its requests have arrived, so each gets an answer as fresh as it would have got alone.

use std::sync::{Arc, Mutex};

use tidewater::Problem;
use tokio::sync::{Semaphore, oneshot};

type Request<Q, A> = (Q, oneshot::Sender<Result<A, Problem>>);

pub struct Batcher<Q, A> {
    /// A connection has one request at a time, so their number bounds this.
    waiting: Mutex<Vec<Request<Q, A>>>,
    turns: Semaphore,
}

impl<Q: Send + 'static, A: Send + 'static> Batcher<Q, A> {
    pub fn new(reads_at_a_time: usize) -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::default(), turns: Semaphore::new(reads_at_a_time) })
    }

    /// `read` answers some questions in their order. It may be that of any request which shares the read.
    pub async fn ask<F: Future<Output = Result<Vec<A>, Problem>> + Send>(
        self: Arc<Self>,
        question: Q,
        read: impl FnOnce(Vec<Q>) -> F + Send + 'static,
    ) -> Result<A, Problem> {
        let (reply, answer) = oneshot::channel();
        if self.join((question, reply)) {
            // It has a task of its own, since the first client may hang up.
            tokio::spawn(async move {
                let _turn = self.turns.acquire().await;
                let requests =
                    std::mem::take(&mut *self.waiting.lock().expect("nothing panics there"));
                let (questions, replies): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
                match read(questions).await {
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

    use futures_util::future::try_join_all;

    use super::*;

    #[test]
    fn requests_share_reads_and_none_gets_a_read_that_began_before_it() {
        static READS: AtomicUsize = AtomicUsize::new(0);
        let read = async |questions: Vec<usize>| {
            let number = READS.fetch_add(1, Ordering::Relaxed);
            tokio::task::yield_now().await;
            Ok(Vec::from_iter(questions.into_iter().map(|it| (it, number))))
        };
        let batcher = Batcher::new(4);
        let ask = async |question| {
            for _ in 0..question % 10 {
                tokio::task::yield_now().await;
            }
            let begun = READS.load(Ordering::Relaxed);
            let (answered, read) = batcher.clone().ask(question, read).await?;
            assert!(answered == question && read >= begun);
            Ok::<_, Problem>(())
        };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(try_join_all((0..1000).map(ask))).unwrap();
        assert!(READS.load(Ordering::Relaxed) < 100);
    }
}
