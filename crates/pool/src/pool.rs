//! Threads that outlive generations, and run whichever engine is current.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use tidewater_dataflow::{Engine, Scratch};

use crate::bell::{Bell, Patience};

/// A fixed number of threads. Dropping it stops them, after the steps that they are taking.
pub struct Pool {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    bell: Bell,
    engine: Mutex<Option<Arc<Engine>>>,
    /// How often `engine` has been replaced, so that busy threads need not lock it to find out.
    replacements: AtomicUsize,
    stopping: AtomicBool,
    /// Whether no thread has woken since the last roll call.
    is_called: AtomicBool,
    gate: Box<dyn Fn(&Engine) -> bool + Send + Sync>,
}

impl Pool {
    /// Starts `threads` threads, with nothing to run yet.
    pub fn new(threads: usize) -> Self {
        Self::with_gate(threads, |_| true)
    }

    /// The same, but a thread takes no step until the `gate` allows it. That is asked again at once, so it should
    /// wait a moment before it refuses.
    pub fn with_gate(
        threads: usize,
        gate: impl Fn(&Engine) -> bool + Send + Sync + 'static,
    ) -> Self {
        let (engine, replacements, stopping, is_called) = Default::default();
        let (bell, gate) = (Bell::new(), Box::new(gate));
        let shared = Arc::new(Shared { bell, engine, replacements, stopping, is_called, gate });
        let spawn = |number| {
            let shared = shared.clone();
            let thread = thread::Builder::new().name(format!("pool-{number}"));
            thread.spawn(move || shared.serve()).expect("the system refused to start a thread")
        };
        Self { threads: (0..threads).map(spawn).collect(), shared }
    }

    /// What an engine's [`Wake::work`](tidewater_dataflow::Wake::work) should ring.
    pub fn bell(&self) -> Bell {
        self.shared.bell.clone()
    }

    /// Wakes one thread of an idle pool. Returns whether any has woken since the last call.
    pub fn call_the_roll(&self) -> bool {
        let has_answered = !self.shared.is_called.swap(true, Ordering::SeqCst);
        self.shared.bell.ring();
        has_answered
    }

    /// Runs `engine` from now on, in place of any other.
    pub fn run(&self, engine: Option<Arc<Engine>>) {
        let _old = std::mem::replace(&mut *self.shared.engine.lock(), engine);
        self.shared.replacements.fetch_add(1, Ordering::SeqCst);
        self.threads.iter().for_each(|_| self.shared.bell.ring());
    }
}

impl Shared {
    fn serve(&self) {
        let (mut scratch, mut patience) = (Scratch::default(), Patience::default());
        loop {
            self.bell.wait(&mut patience);
            if self.stopping.load(Ordering::SeqCst) {
                return;
            }
            self.work(&mut scratch);
        }
    }

    /// Looks for work once for the ring just taken, and once for each further ring. Rings may be
    /// for an engine that is not being run yet, so it does not stop before a look finds nothing.
    fn work(&self, scratch: &mut Scratch) {
        let seen = self.replacements.load(Ordering::SeqCst);
        // Not kept while asleep: an old engine may hold most of the machine's memory.
        let Some(engine) = self.engine.lock().clone() else {
            return self.is_called.store(false, Ordering::SeqCst);
        };
        loop {
            let may_have_more = !(self.gate)(&engine) || engine.work(scratch);
            if self.replacements.load(Ordering::SeqCst) != seen {
                return self.bell.ring();
            }
            if !self.bell.answer() && !may_have_more {
                return;
            }
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::SeqCst);
        self.run(None);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::chore;

    #[test]
    fn a_roll_call_is_answered_only_if_a_thread_runs() {
        let (sound, frozen) = (Pool::new(2), Pool::new(0));
        assert!(sound.call_the_roll() && frozen.call_the_roll());
        let asked = Instant::now();
        while !sound.call_the_roll() {
            assert!(asked.elapsed() < Duration::from_secs(60));
            thread::sleep(Duration::from_millis(10));
        }
        assert!(!frozen.call_the_roll());
    }

    #[test]
    fn threads_that_have_no_work_each_do_a_chore() {
        static DONE_BY: Mutex<Vec<thread::ThreadId>> = Mutex::new(Vec::new());
        let pool = Pool::new(3);
        let times = |it: &JoinHandle<()>| {
            DONE_BY.lock().iter().filter(|&&id| id == it.thread().id()).count()
        };
        for round in 1..=2 {
            chore::ask_of_every_thread(|| DONE_BY.lock().push(thread::current().id()));
            let asked = Instant::now();
            while pool.threads.iter().any(|it| times(it) != round) {
                assert!(asked.elapsed() < Duration::from_secs(30), "round {round}");
                thread::sleep(Duration::from_millis(10));
            }
        }
    }
}
