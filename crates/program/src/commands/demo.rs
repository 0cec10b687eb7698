//! `tidewater demo`: the whole job in one process, finding a fraud ring planted among honest traffic.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use serde::Serialize;
use tidewater::Job;
use tidewater::client::{Batch, Client};
use tidewater::local::{LocalCluster, Plan};
use tidewater_fraud::FLAGS;
use tidewater_workload::{Change, Part, Recipe, Shape, Workload, oracle};

use super::feed::{Feeder, Pace, Source, Timing};
use super::record::{self, EpochLine};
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
    /// The accounts that an alert says have joined it.
    joined: Vec<String>,
    /// From the first of those to the fraudster.
    path: Vec<String>,
}

impl Demo {
    pub fn run(self, job: &Job) -> Result<()> {
        let workload = self.workload()?;
        let cluster = LocalCluster::in_process(job, &Plan { port: self.port, ..Plan::nodes(1) })?;
        self.say(&format!(
            "Tidewater is finding rings among {} accounts that share devices and cards.\n\
             Every second an epoch closes, and is announced as soon as its rings are final.\n\
             Account {FRAUDSTER} is a known fraudster, so we flag it, and follow the alerts.\n\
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
        let (mut digests, mut alerts) = (Vec::new(), client.alerts(Some(0), None).with_text_ids());
        let flag = Batch::csv(format!("account,value\n{FRAUDSTER},true\n"));
        client.session(FLAGS).await?.send(0, Some(0), &flag).await?;
        let narrate = async |timing: Timing| {
            let line = EpochLine::from(timing);
            digests.push(line.digest.clone());
            let (rings, fraudster) =
                (client.rings(Some(line.epoch)).with_text_ids(), FRAUDSTER.to_string());
            let joined = alerts.next().await?.rings.into_iter().flat_map(|alert| alert.joined);
            let joined = Vec::from_iter(joined.filter(|account| *account != fraudster));
            let path = match joined.first() {
                Some(first) => {
                    rings.path_to_flagged(first.clone()).await?.found.unwrap_or_default()
                }
                None => Vec::new(),
            };
            let members = rings.members(fraudster).next(100).await?;
            let fraud_ring = members.map(|page| page.found).unwrap_or_default();
            record::print(&Scene { line, fraud_ring, joined, path }, self.json)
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
        if let Some(first) = self.joined.first() {
            let count = self.joined.len();
            let alert = format!(
                "! alert: {count} accounts have joined the fraudster's ring, and that is final:"
            );
            let proof = format!("  the path that ties {first} to the fraudster:");
            for (title, ids, between) in [(alert, &self.joined, " "), (proof, &self.path, " - ")] {
                write!(formatter, "\n          {title}")?;
                for row in ids.chunks(12) {
                    write!(formatter, "\n              {}", row.join(between))?;
                }
            }
        }
        Ok(())
    }
}
