//! A job's failure, as opposed to a broken invariant of the engine.
//!
//! A panic in the job's own code must cost no more than the engine that ran it. Any other panic
//! should stop the process, so a panic hook needs to know which kind it is looking at.

use std::cell::Cell;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tidewater_progress::{Epoch, Generation};

thread_local! {
    static IN_JOB_CODE: Cell<bool> = const { Cell::new(false) };
    static WORKING_FOR: Cell<Option<Generation>> = const { Cell::new(None) };
}

/// Why an engine cannot finish an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The operator that failed, unless the failure was outside any.
    pub operator: Option<String>,
    /// The last epoch that had been let in. The cause lies in it or in an unfinished one before it.
    pub epoch: Epoch,
    /// What went wrong.
    pub message: String,
}

/// Runs some of a job's code, and returns the message of its panic if it panics. Whatever that code
/// was changing may then be half changed, and must not be used again.
pub fn catch_job_panic<T>(job_code: impl FnOnce() -> T) -> Result<T, String> {
    let was_inside = IN_JOB_CODE.replace(true);
    let result = catch_unwind(AssertUnwindSafe(job_code));
    IN_JOB_CODE.set(was_inside);
    result.map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("it panicked").to_owned()
    })
}

/// Like [`catch_job_panic`], for code without which `generation` cannot go on.
pub fn catch_generation_panic<T>(
    generation: Generation,
    job_code: impl FnOnce() -> T,
) -> Result<T, String> {
    let before = WORKING_FOR.replace(Some(generation));
    let result = catch_job_panic(job_code);
    WORKING_FOR.set(before);
    result
}

/// For a signal handler: the generation of any [`catch_generation_panic`] that this thread is in.
pub fn generation_of_thread() -> Option<Generation> {
    WORKING_FOR.get()
}

/// For a panic hook: whether [`catch_job_panic`] is going to catch a panic on this thread.
pub fn is_in_job_code() -> bool {
    IN_JOB_CODE.get()
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)?;
        self.operator.iter().try_for_each(|name| write!(formatter, " (in operator `{name}`)"))
    }
}
