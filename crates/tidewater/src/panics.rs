//! Which panics end the process.

use std::sync::Once;

use crate::is_in_job_code;

/// Makes any panic outside the job's own code abort the process. The command `node` calls this, and
/// so should a program that runs nodes as its own threads.
///
/// The cluster recovers from a node that has died, but not from one that has lost a thread. A panic
/// in the job loses none: it is caught, and becomes the job's failure.
pub fn abort_on_panic() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            if !is_in_job_code() {
                std::process::abort();
            }
        }));
    });
}
