//! Threads that take chores from one queue, oldest first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};

use crate::os::Priority;

type Chore = Box<dyn FnOnce() + Send>;

/// Dropping a crew discards the chores that have not begun, and waits for those that have.
pub(crate) struct Crew {
    queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
}

struct Queue {
    /// `None` once the crew has been dropped.
    waiting: Mutex<Option<VecDeque<Chore>>>,
    changed: Condvar,
}

impl Crew {
    pub(crate) fn spawn(name: &str, threads: usize, priority: Priority) -> Crew {
        let waiting = Mutex::new(Some(VecDeque::new()));
        let queue = Arc::new(Queue { waiting, changed: Condvar::new() });
        let member = |_| {
            let queue = queue.clone();
            spawn(name, priority, move || std::iter::from_fn(|| queue.next()).for_each(|it| it()))
        };
        Crew { threads: (0..threads).map(member).collect(), queue }
    }

    pub(crate) fn add(&self, chore: impl FnOnce() + Send + 'static) {
        if let Some(waiting) = &mut *self.queue.waiting.lock() {
            waiting.push_back(Box::new(chore));
        }
        self.queue.changed.notify_one();
    }
}

impl Queue {
    fn next(&self) -> Option<Chore> {
        let mut waiting = self.waiting.lock();
        loop {
            if let Some(chore) = waiting.as_mut()?.pop_front() {
                return Some(chore);
            }
            self.changed.wait(&mut waiting);
        }
    }
}

impl Drop for Crew {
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
