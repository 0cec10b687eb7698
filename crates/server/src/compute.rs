//! Keeps long work off the threads that serve clients.

use crate::Problem;
use crate::priority::Priority;

/// Does long work for a route or a feed on another thread, where it holds up no announcement.
pub async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let work = || {
        Priority::Normal.adopt();
        work()
    };
    tokio::task::spawn_blocking(work).await.map_err(|_| Problem::stopping())?
}
