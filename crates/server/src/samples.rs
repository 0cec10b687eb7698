//! Runs a job from scratch on made-up input, so that two builds of it can be compared.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Scope, TestCluster};

use crate::job::Job;
use crate::rows::MadeUp;

const EPOCHS: i64 = 4;
const ROWS_IN_EPOCH: usize = 8;
/// How many rows are made up, at most, to find those that the job takes.
const MOST_TRIES: usize = 1000;
const MOST_STEPS: u64 = 100_000;

/// A row of any type, already encoded.
#[derive(Clone, BorshDeserialize)]
struct Encoded(Vec<u8>);

impl BorshSerialize for Encoded {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        to.write_all(&self.0)
    }
}

/// The digests that `job` gives for one numbered sample, which has rows for these of its `inputs`. With them
/// comes a hash of what each state of its collections holds at the end.
///
/// # Panics
/// If the job does, or an epoch does not end.
pub fn digests_of_sample(
    job: &Job,
    inputs: &[String],
    sample: u64,
) -> (Vec<u64>, BTreeMap<String, u64>) {
    let (dataflow, states) = (job.dataflow().clone(), Arc::new(OnceLock::new()));
    let found = Arc::clone(&states);
    let build = move |scope: &Scope| {
        dataflow(scope);
        found.get_or_init(|| tidewater_incremental::fingerprints(scope));
    };
    let mut run = TestCluster::new(build, 1, 1, 0).expect("the job can be built");
    run.give_up_after(MOST_STEPS);
    let inputs = job.inputs.iter().filter(|(name, _)| inputs.contains(name));
    let mut inputs =
        Vec::from_iter(inputs.map(|(name, it)| (name, it.make_up, MadeUp::new(sample, name))));
    let run_epoch = |epoch| {
        for (name, make_up, fields) in &mut inputs {
            let rows = (0..MOST_TRIES).filter_map(|_| make_up(fields)).take(ROWS_IN_EPOCH);
            run.feed(name, &Vec::from_iter(rows.map(Encoded)));
        }
        run.set_closed_at(256i64 << (8 * epoch));
        let epoch = run.close();
        run.wait_for(epoch);
        run.digest(epoch)
    };
    ((0..EPOCHS).map(run_epoch).collect(), states.get().expect("the job was built").read())
}
