//! Keeps long work off the threads that serve clients.

use tidewater_dataflow::catch_job_panic;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::gateway::overloaded;
use crate::os::Priority;
use crate::problem::Problem;
use crate::threads::on_spare_thread;
use crate::timings::QUEUE_TIMEOUT;

/// Work that has begun cannot be stopped, so without these, readers who hang up would pile it up.
static TURNS: Semaphore = Semaphore::const_new(8);

/// Does long work for a route or a feed on another thread, where it holds up no announcement.
/// Only a few are done at a time, and one that gets no turn within a few seconds fails with `429`.
pub async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let turn = timeout(QUEUE_TIMEOUT, TURNS.acquire()).await.map_err(|_| overloaded("replies"))?;
    compute_in_turn(turn.expect("the semaphore is never closed"), work).await
}

/// The `turn` goes with the work, which may outlive its request.
pub(crate) async fn compute_in_turn<T: Send + 'static>(
    turn: impl Send + 'static,
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let work = || {
        let _turn = turn;
        Priority::Normal.adopt();
        catch_job_panic(work).map_err(Problem::panic)?
    };
    on_spare_thread(work).await.map_err(|_| Problem::no_thread())?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::threads::runtime_without_threads;

    #[test]
    fn work_that_gets_no_thread_is_turned_away_and_gives_its_turn_back() {
        static TURN: Semaphore = Semaphore::const_new(1);
        let runtime = runtime_without_threads();
        let outcome = runtime.block_on(compute_in_turn(TURN.try_acquire().unwrap(), || Ok(())));
        assert!(outcome.is_err());
        assert_eq!(TURN.available_permits(), 1);
    }
}
