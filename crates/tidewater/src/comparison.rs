//! Checks the claim that another program's job gives the same results as this one's.
//!
//! Collections hold what the old build's functions made of input that is long gone. So both builds are run
//! from scratch on the same made-up samples, and must give the same digests. The other program may crash or
//! hang on a sample, as that is often why it is being replaced. It is then started again at the next.

use std::io::{BufRead, BufReader};
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_server::{Job, digests_of_sample};

use crate::timing::SAMPLE_TIMEOUT;

const SAMPLES: u64 = 500;
/// The other program is given up once it has crashed or hung so often.
const MOST_STARTS: u32 = 50;

#[derive(clap::Args)]
pub struct Samples {
    /// The first sample to run
    first: u64,
    /// The inputs to make up rows for
    inputs: Vec<String>,
}

/// One line of that command's output.
#[derive(Serialize, Deserialize)]
struct Sample {
    build: String,
    number: u64,
    /// Those of the named inputs that the job has.
    inputs: Vec<String>,
    /// Absent if the job has failed.
    digests: Option<Vec<u64>>,
}

impl Samples {
    pub(crate) fn run(mut self, job: &Job) -> Result<()> {
        self.inputs.retain(|name| job.inputs().contains_key(name));
        let build = job.build()?.to_string();
        for number in self.first..SAMPLES {
            let digests = digests_unless_it_fails(job, &self.inputs, number);
            let sample =
                Sample { build: build.clone(), number, inputs: self.inputs.clone(), digests };
            println!("{}", serde_json::to_string(&sample)?);
        }
        Ok(())
    }
}

/// Fails unless `program` agrees with `job` wherever both finish. Returns the name of its build.
pub(crate) fn require_same_results(job: &Job, program: &Path) -> Result<String> {
    let (mut agreeing, other) = (None, program.display());
    for Sample { build, number, inputs, digests } in samples_of(program, job)? {
        let Some(theirs) = digests else { continue };
        let Some(ours) = digests_unless_it_fails(job, &inputs, number) else { continue };
        ensure!(
            ours == theirs,
            "this build and {other} give different results for the same rows, so one cannot go on from \
             the other's state, and nothing was changed; load the input into a new cluster"
        );
        agreeing = agreeing.or(ours.iter().any(|&it| it != 0).then_some(build));
    }
    agreeing.with_context(|| {
        format!(
            "this build cannot be compared with {other}, since no made-up rows gave both any output; check \
             that it is this job's old program, or load the input into a new cluster"
        )
    })
}

fn digests_unless_it_fails(job: &Job, inputs: &[String], sample: u64) -> Option<Vec<u64>> {
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| {}));
    let digests = panic::catch_unwind(AssertUnwindSafe(|| digests_of_sample(job, inputs, sample)));
    panic::set_hook(hook);
    digests.ok()
}

fn samples_of(program: &Path, job: &Job) -> Result<Vec<Sample>> {
    let (mut samples, mut next, mut starts) = (Vec::new(), 0, 0..MOST_STARTS);
    while next < SAMPLES && starts.next().is_some() {
        let mut command = Command::new(program);
        command.args(["samples", &next.to_string()]).args(job.inputs().keys());
        let child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
        let mut child = child.with_context(|| format!("cannot run {}", program.display()))?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let (send, printed) = mpsc::channel::<Sample>();
        // The job may print lines of its own.
        let mut parsed =
            lines.map_while(Result::ok).filter_map(|it| serde_json::from_str(&it).ok());
        std::thread::spawn(move || parsed.try_for_each(|sample| send.send(sample)));
        while let Ok(sample) = printed.recv_timeout(SAMPLE_TIMEOUT) {
            next = sample.number + 1;
            samples.push(sample);
        }
        child.kill().and_then(|()| child.wait())?;
        next += 1;
    }
    Ok(samples)
}
