//! Checks the claim that this program's job can go on from another program's state.
//!
//! Collections hold what the old build's functions made of input that is long gone. So both builds are run
//! from scratch on the same made-up samples, and must give the same digests and keep the same states. The
//! other program may crash or hang on a sample, as that is often why it is being replaced. It is then started
//! again at the next. Where the samples show nothing, only the operator's word lets the claim pass.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;

use anyhow::{Context, Result, anyhow, bail, ensure};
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

/// The flags by which an operator makes that claim.
#[derive(clap::Args)]
pub(crate) struct SameAs {
    /// The old program, which must give this one's results and keep the same collections, on made-up rows. A
    /// job with collections needs this to go on from another build's state
    #[arg(long, value_name = "PROGRAM")]
    same_as: Option<PathBuf>,
    /// Declare that the job's collections are made as before, where made-up rows cannot show it. Any
    /// difference that they do show is still refused
    #[arg(long, requires = "same_as")]
    same_logic: bool,
}

type States = BTreeMap<String, u64>;

/// One line of that command's output.
#[derive(Serialize, Deserialize)]
struct Sample {
    build: String,
    number: u64,
    /// Those of the named inputs that the job has.
    inputs: Vec<String>,
    /// Absent if the job has failed.
    digests: Option<Vec<u64>>,
    /// The same, and also absent from the first release of format 16, as the next is.
    states: Option<States>,
    /// The columns of each of those inputs.
    columns: Option<Vec<String>>,
}

impl Samples {
    pub(crate) fn run(mut self, job: &Job) -> Result<()> {
        self.inputs.retain(|name| job.inputs().contains_key(name));
        let build = job.build()?.to_string();
        for number in self.first..SAMPLES {
            let (digests, states) = run_unless_it_fails(job, &self.inputs, number).unzip();
            let (inputs, columns) = (self.inputs.clone(), Some(columns(job, &self.inputs)));
            let sample = Sample { build: build.clone(), number, inputs, digests, states, columns };
            println!("{}", serde_json::to_string(&sample)?);
        }
        Ok(())
    }
}

impl SameAs {
    /// Fails unless the named program agrees with `job` wherever both finish. Returns the name of its build.
    pub(crate) fn check(&self, job: &Job) -> Result<Option<String>> {
        let Some(program) = &self.same_as else { return Ok(None) };
        let (samples, other) = (samples_of(program, job)?, program.display());
        let first = samples.first().with_context(|| {
            format!("this build cannot be compared with {other}; check that it is this job's old program")
        })?;
        let doubt = compare(job, &samples).map_err(|difference| {
            anyhow!(
                "this build and {other} {difference}, so one cannot go on from the other's state, and \
                 nothing was changed; undo that edit, or load the input into a new cluster"
            )
        })?;
        if let Some(doubt) = doubt.filter(|_| !self.same_logic) {
            bail!(
                "this build cannot be compared with {other}, since {doubt}. If the job still makes the same \
                 collections, in the same order and by the same functions, add --same-logic. Otherwise load \
                 the input into a new cluster"
            );
        }
        Ok(Some(first.build.clone()))
    }
}

/// Fails with how `job` differs from the build that gave these `samples`. Otherwise returns any reason why they
/// could not have shown a difference.
fn compare(job: &Job, samples: &[Sample]) -> Result<Option<String>> {
    let (mut has_output, mut lacks_states) = (false, false);
    let (mut all, mut filled) = (BTreeSet::new(), BTreeSet::new());
    for theirs in samples {
        ensure!(
            theirs.columns.as_ref().is_none_or(|it| *it == columns(job, &theirs.inputs)),
            "differ in their inputs' columns, or in the order of those"
        );
        let Some(their_digests) = &theirs.digests else { continue };
        let Some((digests, states)) = run_unless_it_fails(job, &theirs.inputs, theirs.number)
        else {
            continue;
        };
        ensure!(digests == *their_digests, "give different results for the same rows");
        has_output |= digests.iter().any(|&it| it != 0);
        lacks_states |= theirs.states.is_none() && !states.is_empty();
        // A job of streams has none to pass on.
        let Some(their_states) = theirs.states.as_ref().filter(|it| !it.is_empty()) else {
            continue;
        };
        if let Some(state) = states
            .keys()
            .chain(their_states.keys())
            .find(|&it| states.get(it) != their_states.get(it))
        {
            bail!("keep different collections for the same rows, such as `{state}`");
        }
        all.extend(their_states.keys());
        filled.extend(their_states.iter().filter(|it| *it.1 != 0).map(|it| it.0));
    }
    Ok(if !has_output {
        Some("no made-up rows gave both any output".into())
    } else if lacks_states {
        Some("its release does not show what its collections hold".into())
    } else {
        all.difference(&filled).next().map(|it| format!("no made-up rows reached the state `{it}`"))
    })
}

fn columns(job: &Job, inputs: &[String]) -> Vec<String> {
    inputs.iter().filter_map(|input| Some(job.columns_of(input)?.join(","))).collect()
}

fn run_unless_it_fails(job: &Job, inputs: &[String], sample: u64) -> Option<(Vec<u64>, States)> {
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
        std::thread::spawn(move || parsed.try_for_each(|sample| send.send(sample).ok()));
        while let Ok(sample) = printed.recv_timeout(SAMPLE_TIMEOUT) {
            next = sample.number + 1;
            samples.push(sample);
        }
        child.kill().and_then(|()| child.wait())?;
        next += 1;
    }
    Ok(samples)
}
