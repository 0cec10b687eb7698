//! `tidewater bench`: generates, feeds and times a workload, and only then checks the answers.

use anyhow::{Result, ensure};
use tidewater::client::Client;
use tidewater::local::{LocalCluster, Plan};
use tidewater::{Ids, Target};
use tidewater_workload::{Part, Workload};

use super::check;
use super::feed::{Feeder, Pace, ProducerFlags, Source};
use super::recipe::RecipeFlags;
use super::record::{self, EpochLine, Heading, Summary};
use super::runtime::block_on;
use super::team::{self, TeamRun};

#[derive(clap::Args)]
pub struct Bench {
    #[command(flatten)]
    target: Target,
    /// Without --to, start this many node processes on this machine.
    #[arg(long, default_value_t = 1, conflicts_with = "to")]
    nodes: u16,
    /// The workers of one replica on those nodes.
    #[arg(long, conflicts_with = "to")]
    workers: Option<u32>,
    /// The replicas on those nodes.
    #[arg(long, default_value_t = 1, conflicts_with = "to")]
    replicas: u32,
    /// The first of those nodes' ports. By default, any that are free.
    #[arg(long, conflicts_with = "to")]
    port: Option<u16>,
    /// Be producer I of K, counted from 0. Give all K the same flags otherwise.
    #[arg(long, value_name = "I/K", default_value_t = Part::WHOLE, requires = "to")]
    part: Part,
    #[command(flatten)]
    producers: ProducerFlags,
    /// The time between the instants at which epochs are due.
    #[arg(long, value_name = "PERIOD", default_value = "1s")]
    epoch_every: humantime::Duration,
    /// Batches that this process spreads over an epoch, besides a small one at its end.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    batches: u32,
    /// Hold back all of an epoch's rows until it is due to close.
    #[arg(long, conflicts_with = "batches")]
    burst: bool,
    /// Wait this long between the announcement of epoch 0 and the start of epoch 1.
    #[arg(long, value_name = "PAUSE", default_value = "0s")]
    settle: humantime::Duration,
    /// Leave the answers unchecked, for `tidewater check` to check from the JSON lines.
    #[arg(long)]
    no_check: bool,
    /// With the shape `team`, how many epochs to check against its model. Planted rings are always checked.
    #[arg(long, default_value_t = 3, conflicts_with = "no_check")]
    check_epochs: usize,
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    recipe: RecipeFlags,
}

impl Bench {
    pub fn run(self) -> Result<()> {
        if let Some(team) = self.recipe.team()? {
            let Self { part, json, .. } = self;
            let (pace, last_epoch) = (self.pace(), self.recipe.epochs);
            let run = TeamRun { team: team.into(), part, pace, last_epoch, json };
            let seen = self.on_cluster(team::ids(), async |clients| run.measure(&clients).await)?;
            return run.conclude(&seen, if self.no_check { 0 } else { self.check_epochs });
        }
        let workload = self.recipe.workload()?;
        let lines = self.on_cluster(Ids::Numbers, async |it| self.measure(it, &workload).await)?;
        if self.no_check {
            return record::print(&Summary::of(&lines), self.json);
        }
        check::conclude(&workload, &lines, self.json)
    }

    /// Does some `work` on the cluster that was named, or else on a new one with those `ids`.
    fn on_cluster<T>(
        &self,
        ids: Ids,
        work: impl AsyncFnOnce(Vec<Client>) -> Result<T>,
    ) -> Result<T> {
        let Self { port, workers, replicas, .. } = *self;
        let plan = Plan { port, workers, replicas, ids, ..Plan::nodes(self.nodes) };
        let start = || LocalCluster::processes(&std::env::current_exe()?, &plan);
        let own = self.target.to.is_empty().then(start).transpose()?;
        let clients = self.producers.clients(|| match &own {
            Some(cluster) => Ok(Client::new(cluster.addresses())?),
            None => self.target.client(),
        })?;
        block_on(async {
            ensure!(
                clients[0].status().await?.open_epoch == 0,
                "this cluster has been used; a benchmark needs a new one, with empty data folders"
            );
            work(clients).await
        })
    }

    fn pace(&self) -> Pace {
        let batches = if self.burst { 0 } else { self.batches };
        Pace { period: *self.epoch_every, batches, settle: *self.settle }
    }

    async fn measure(&self, clients: Vec<Client>, workload: &Workload) -> Result<Vec<EpochLine>> {
        let pace = self.pace();
        let heading = Heading {
            recipe: *workload.recipe(),
            last_epoch: self.recipe.epochs,
            part: self.part.index(),
            parts: self.part.count(),
            period_ms: record::milliseconds(pace.period),
            burst: self.burst,
        };
        record::print(&heading, self.json)?;

        let source =
            Source::generated(self.recipe.workload()?, self.part, self.recipe.epochs, |_| {
                Vec::new()
            });
        let mut lines = Vec::new();
        let report = async |timing| {
            let mut line = EpochLine::from(timing);
            line.upheaval = workload.upheaval(line.epoch);
            record::print(&line, self.json)?;
            lines.push(line);
            Ok(())
        };
        Feeder { clients, part: self.part, pace: Some(pace) }.run(source, report).await?;
        Ok(lines)
    }
}
