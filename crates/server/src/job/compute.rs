//! Keeps long work off the threads that serve clients.

use tidewater_dataflow::catch_job_panic;

use crate::os::Priority;
use crate::problem::Problem;

/// Does long work for a route or a feed on another thread, where it holds up no announcement.
pub async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let work = || {
        Priority::Normal.adopt();
        catch_job_panic(work).map_err(Problem::panic)?
    };
    tokio::task::spawn_blocking(work).await.map_err(|_| Problem::stopping())?
}
