//! Threads that take tasks from one queue, oldest first, and threads for one task.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};
use tidewater_dataflow::catch_job_panic;
use tidewater_pool::chore;

use crate::os::Priority;
use crate::timings::IDLE_THREAD_HAS_HUNG_AFTER;

type Task = Box<dyn FnOnce() + Send>;

/// Dropping a pool discards the tasks that have not begun, and waits for those that have.
pub(crate) struct ThreadPool {
    queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
    /// Dropping it ends the watch.
    watch: Option<mpsc::Sender<()>>,
}

struct Queue {
    /// `None` once the pool has been dropped.
    waiting: Mutex<Option<VecDeque<Task>>>,
    changed: Condvar,
    name: String,
    priority: Priority,
    /// How many tasks have been taken, and how many of those have ended.
    taken: AtomicU64,
    ended: AtomicU64,
}

impl ThreadPool {
    pub(crate) fn spawn(name: &str, threads: usize, priority: Priority) -> ThreadPool {
        let waiting = Mutex::new(Some(VecDeque::new()));
        let (name, (changed, taken, ended)) = (name.to_owned(), Default::default());
        let queue = Arc::new(Queue { waiting, changed, name, priority, taken, ended });
        ThreadPool {
            threads: (0..threads).map(|_| queue.start_thread()).collect(),
            queue,
            watch: None,
        }
    }

    /// Starts as many threads again, once, if the idle ones have hung. Long tasks never pass for that.
    pub(crate) fn watched(mut self) -> ThreadPool {
        let (queue, threads, (watch, is_dropped)) =
            (self.queue.clone(), self.threads.len(), mpsc::channel());
        self.watch = Some(watch);
        spawn("pool-watch", Priority::Normal, move || {
            let mut before = None;
            while is_dropped.recv_timeout(IDLE_THREAD_HAS_HUNG_AFTER)
                == Err(RecvTimeoutError::Timeout)
            {
                let taken = queue.taken.load(SeqCst);
                let is_any_idle = taken.saturating_sub(queue.ended.load(SeqCst)) < threads as u64;
                let is_left =
                    is_any_idle && queue.waiting.lock().as_ref().is_some_and(|it| !it.is_empty());
                if is_left && before == Some(taken) {
                    tracing::warn!(
                        pool = queue.name,
                        "idle threads have hung, so others take their place"
                    );
                    return (0..threads).for_each(|_| drop(queue.start_thread()));
                }
                before = is_left.then_some(taken);
            }
        });
        self
    }

    pub(crate) fn add(&self, task: impl FnOnce() + Send + 'static) {
        if let Some(waiting) = &mut *self.queue.waiting.lock() {
            waiting.push_back(Box::new(task));
        }
        self.queue.changed.notify_one();
    }
}

impl Queue {
    fn start_thread(self: &Arc<Self>) -> JoinHandle<()> {
        let queue = self.clone();
        spawn(&self.name, self.priority, move || {
            while let Some(task) = queue.next() {
                task();
                queue.ended.fetch_add(1, SeqCst);
            }
        })
    }

    fn next(&self) -> Option<Task> {
        let mut waiting = self.waiting.lock();
        loop {
            if let Some(task) = waiting.as_mut()?.pop_front() {
                self.taken.fetch_add(1, SeqCst);
                return Some(task);
            }
            chore::wait(&self.changed, &mut waiting);
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        *self.queue.waiting.lock() = None;
        self.queue.changed.notify_all();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Starts a named thread.
pub(crate) fn spawn<T: Send + 'static>(
    name: &str,
    priority: Priority,
    body: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let body = move || {
        priority.adopt();
        body()
    };
    thread::Builder::new().name(name.to_owned()).spawn(body).expect("a thread can be started")
}

/// Does `work` on one of the runtime's spare threads. Fails, and drops it, if there is none and the
/// system will not start one, or if the runtime is stopping.
pub(crate) async fn on_spare_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    // Tokio then panics, and keeps the task for its next thread. So the task is given the work only
    // afterwards, and the panic is caught as a job's is, which keeps it from ending the process.
    let (hand_over, handed) = mpsc::channel::<Box<dyn FnOnce() -> T + Send>>();
    let start = || tokio::task::spawn_blocking(move || handed.recv().map(|work| work()));
    let task = catch_job_panic(start).map_err(io::Error::other)?;
    hand_over.send(Box::new(work)).ok();
    task.await?.map_err(io::Error::other)
}

/// A runtime for which the system starts no thread, since none could have such a stack.
#[cfg(test)]
pub(crate) fn runtime_without_threads() -> tokio::runtime::Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.thread_stack_size(1 << 60).enable_all().build().unwrap()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn threads_that_have_no_task_each_do_a_chore() {
        static DONE: AtomicUsize = AtomicUsize::new(0);
        let _pool = ThreadPool::spawn("idle", 3, Priority::Normal);
        for round in 1..=2 {
            chore::ask_of_every_thread(|| {
                let is_ours = thread::current().name() == Some("idle");
                DONE.fetch_add(is_ours.into(), Ordering::SeqCst);
            });
            let asked = Instant::now();
            while DONE.load(Ordering::SeqCst) != 3 * round {
                assert!(asked.elapsed() < Duration::from_secs(30), "{DONE:?} in round {round}");
                thread::sleep(Duration::from_millis(10));
            }
        }
    }
}
