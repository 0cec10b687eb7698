//! `tidewater demo`: the whole job in one process, finding a fraud ring planted among honest traffic.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use serde::Serialize;
use tidewater::Job;
use tidewater::client::Client;
use tidewater::local::{LocalCluster, Plan};
use tidewater_workload::{Change, Part, Recipe, Shape, Workload, oracle};

use super::feed::{Feeder, Pace, Source, Timing};
use super::record::{self, EpochLine};
use super::ring;
use super::runtime::block_on;

/// The known fraudster. Generated ids are scattered over all 64 bits, so small ones are free.
const FRAUDSTER: u64 = 1000;
/// A chain of accounts that looks innocent until one link ties its end to the fraudster's.
const MULES: RangeInclusive<u64> = 2001..=2036;
const ACCOMPLICES_EPOCH: u64 = 2;
const MULES_EPOCH: u64 = 4;
const TIE_EPOCH: u64 = 6;

#[derive(clap::Args)]
pub struct Demo {
    /// How many seconds to run for. Give it longer to look around the console.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(TIE_EPOCH..=86_400))]
    epochs: u64,
    /// The size of the honest traffic. 1 is 400M accounts and 2M changes a second.
    #[arg(long, default_value_t = 0.002)]
    scale: f64,
    /// Serve the console on this port. By default, any that is free.
    #[arg(long)]
    port: Option<u16>,
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
}

/// An epoch, and what it did to the fraudster's ring.
#[derive(Serialize)]
struct Scene {
    #[serde(flatten)]
    line: EpochLine,
    fraud_ring: Vec<String>,
    #[serde(skip)]
    grew: bool,
}

impl Demo {
    pub fn run(self, job: &Job) -> Result<()> {
        let workload = self.workload()?;
        let cluster = LocalCluster::in_process(job, &Plan { port: self.port, ..Plan::nodes(1) })?;
        self.say(&format!(
            "Tidewater is finding rings among {} accounts that share devices and cards.\n\
             Every second an epoch closes, and is announced as soon as its rings are final.\n\
             Account {FRAUDSTER} is a known fraudster, so we keep an eye on its ring.\n\
             The console is at http://{}/\n",
            HumanCount((400e6 * self.scale) as u64),
            cluster.addresses()[0],
        ))?;
        let digests = block_on(self.perform(Client::new(cluster.addresses())?))?;
        drop(cluster);

        ensure!(
            digests == expected(&workload, self.epochs)?,
            "an answer was wrong; please report this"
        );
        self.say(&format!(
            "\nAll {} answers match an independent union-find.\n\
             To run a cluster of three, try `tidewater up my-cluster --nodes 3`.",
            digests.len()
        ))
    }

    fn workload(&self) -> Result<Workload> {
        Ok(Workload::new(Recipe::new(Shape::Identity, self.scale, 1))?)
    }

    /// Feeds and narrates every epoch, and returns the digests that were announced.
    async fn perform(&self, client: Client) -> Result<Vec<String>> {
        let source = Source::generated(self.workload()?, Part::WHOLE, self.epochs, planted);
        let (mut digests, mut size) = (Vec::new(), 1);
        let narrate = async |timing: Timing| {
            let line = EpochLine::from(timing);
            digests.push(line.digest.clone());
            let found = ring::look_up(&client, FRAUDSTER, Some(line.epoch), 100).await?;
            let grew = found.size > std::mem::replace(&mut size, found.size);
            record::print(&Scene { line, fraud_ring: found.members, grew }, self.json)
        };
        let pace = Some(Pace::every(Duration::from_secs(1)));
        Feeder { clients: vec![client.clone()], part: Part::WHOLE, pace }
            .run(source, narrate)
            .await?;
        Ok(digests)
    }

    fn say(&self, words: &str) -> Result<()> {
        if self.json { Ok(()) } else { record::print(&words, false) }
    }
}

/// The fraudsters' own changes in `epoch`.
fn planted(epoch: u64) -> Vec<Change> {
    let link = |from, to| Change { from, to, delta: 1 };
    match epoch {
        ACCOMPLICES_EPOCH => {
            (1..=3).map(|accomplice| link(FRAUDSTER, FRAUDSTER + accomplice)).collect()
        }
        MULES_EPOCH => MULES.skip(1).map(|mule| link(mule - 1, mule)).collect(),
        TIE_EPOCH => vec![link(FRAUDSTER + 3, *MULES.end())],
        _ => Vec::new(),
    }
}

/// No link joins the planted accounts to the generated ones, so their digests simply add.
fn expected(workload: &Workload, last: u64) -> Result<Vec<String>> {
    let mut fraud = oracle::Graph::default();
    let with_fraud = |(honest, epoch): (u64, u64)| {
        fraud.apply(planted(epoch));
        format!("{:016x}", honest.wrapping_add(fraud.rings().digest()))
    };
    Ok(oracle::digests(workload, 0..last + 1)?.into_iter().zip(0..).map(with_fraud).collect())
}

impl Display for Scene {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let EpochLine { epoch, latency_ms, ref digest, .. } = self.line;
        let changes = HumanCount(self.line.changes).to_string();
        write!(formatter, "epoch {epoch:>2}  {changes:>7} changes  digest {digest}  ")?;
        match epoch {
            0 => write!(formatter, "loaded in {:.1} s", latency_ms / 1000.0)?,
            _ => write!(formatter, "final after {latency_ms:.0} ms")?,
        }
        if self.grew {
            let size = self.fraud_ring.len();
            write!(
                formatter,
                "\n          ! the fraudster's ring now has {size} accounts, safe to freeze:"
            )?;
            for row in self.fraud_ring.chunks(12) {
                write!(formatter, "\n            {}", row.join(" "))?;
            }
        }
        Ok(())
    }
}
