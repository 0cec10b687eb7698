//! Forming a cluster over HTTP, for `form`, `up` and local clusters.
//!
//! Each attempt asks every node what its folder holds. Only if all answer, and all are empty, is
//! node 0 told to form a cluster of just those folders. That takes a *ticket* for node 0's folder, which
//! only the [`Permit`] gives. Node 0 alone decides, so an attempt may be cut short, repeated, or made
//! twice at once.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::json;
use tidewater_server::{Config, UNFINISHED_SALVAGE, durable, forming_ticket};

use crate::Target;
use crate::client::{Client, Error};
use crate::permit::Permit;
use crate::restoration::{Restoration, Restored, Source, Stage};
use crate::timing::{LONGEST_PROBE_TIMEOUT, PROBE_TIMEOUT};

const PATH: &str = "/v1/formation";

/// One node's answer.
#[derive(Deserialize)]
struct Holdings {
    node: usize,
    settings: String,
    nodes: usize,
    empty_folder: Option<String>,
    cluster: Option<String>,
    doubt: Option<String>,
}

/// What an attempt found.
pub(crate) enum Attempt {
    /// There is no cluster that answers yet, for this reason.
    Waiting(String),
    /// Every node is reading a backup, and the slowest has read so many percent of it.
    Restoring(usize),
    /// Every node is empty, but this folder may not form a cluster of them, for this reason.
    Forbidden(String),
    /// At least one node serves this cluster, so a majority has joined it.
    Formed {
        cluster: String,
        /// Whether every node that answered serves it.
        is_everywhere: bool,
    },
}

/// The attempts to form the cluster that one `cluster.toml` describes.
pub(crate) struct Formation {
    config: Config,
    /// A client for each node that has not been removed, with the node's id.
    nodes: Vec<(usize, Client)>,
    timeout: Duration,
    /// As it was before any node was asked, so that a rival's success is not taken for an old one.
    permit: Permit,
    /// What the permit gave, if that is in another folder.
    ticket: Option<String>,
    restoration: Option<Restoration>,
    /// Whether node 0 has been told to form a cluster.
    pub(crate) has_asked: bool,
}

impl Formation {
    pub(crate) fn new(config: &Config, ticket: Option<String>) -> Result<Formation> {
        ensure_no_unfinished_salvage(config)?;
        let listed = config.nodes.iter().enumerate().filter(|(_, node)| !node.removed);
        let nodes = listed
            .map(|(id, node)| Ok((id, Target::admin_of(config, vec![node.http.to_string()])?)));
        let nodes = nodes.collect::<Result<_>>()?;
        let (permit, config) = (Permit::read(config), config.clone());
        let (timeout, restoration) = (PROBE_TIMEOUT, None);
        Ok(Formation { config, nodes, timeout, permit, ticket, restoration, has_asked: false })
    }

    /// Has the cluster begin with a backup, if `source` names one.
    pub(crate) fn from(self, source: &Source, job: &tidewater_server::Job) -> Result<Formation> {
        Ok(Formation { restoration: source.restoration(&self.config, job)?, ..self })
    }

    pub(crate) fn clients(&self) -> impl Iterator<Item = Client> {
        self.nodes.iter().map(|(_, it)| it.clone().with_stall_timeout(self.timeout))
    }

    /// What the `cluster` that has formed was restored to. Fails if it should have been, and was not.
    pub(crate) fn restored(&self, cluster: &str) -> Result<Option<&Restored>> {
        self.restoration.as_ref().map(|it| it.outcome(cluster)).transpose()
    }

    /// Looks at every node, and forms the cluster if it may. An error means that waiting is no use.
    pub(crate) async fn attempt(&mut self) -> Result<Attempt> {
        let (answers, silence) = self.survey().await?;
        if let Some(served) = answers.iter().find(|it| it.doubt.is_none()) {
            let cluster = served.cluster.clone().context("a node serves no cluster")?;
            let serves = |it: &Holdings| it.doubt.is_none() && it.cluster == served.cluster;
            return Ok(Attempt::Formed { cluster, is_everywhere: answers.iter().all(serves) });
        }
        if let Some(Holdings { node, cluster: Some(cluster), doubt: Some(doubt), .. }) =
            answers.iter().find(|it| it.cluster.is_some())
        {
            let why = format!("cluster {cluster} has been formed, but node {node} says: {doubt}");
            return Ok(Attempt::Waiting(why));
        }
        if let Some(why) = silence {
            return Ok(Attempt::Waiting(why));
        }
        let folders = self.empty_folders(&answers)?;
        let forbidden = |why| Ok(Attempt::Forbidden(format!("every node is empty, but {why:#}")));
        if let Err(why) = self.check_permit(folders[0]) {
            return forbidden(why);
        }
        let mut request = json!({ "folders": folders });
        if let Some(restoration) = &mut self.restoration {
            let nodes =
                self.nodes.iter().map(|(_, it)| it.clone().with_stall_timeout(self.timeout));
            match restoration.advance(&Vec::from_iter(nodes), &folders).await? {
                Stage::Waiting(why) => return Ok(Attempt::Waiting(why)),
                Stage::Reading(percent) => return Ok(Attempt::Restoring(percent)),
                Stage::Ready(cluster) => request["restored"] = cluster.into(),
            }
        }
        match self.ticket_for(folders[0]) {
            Ok(ticket) => request["ticket"] = ticket.into(),
            Err(why) => return forbidden(why),
        }
        self.has_asked = true;
        let first = self.nodes[0].1.clone().with_stall_timeout(self.timeout);
        // Whether or not that arrives, the next attempt will see what came of it.
        Ok(Attempt::Waiting(match first.post(PATH, &request).await {
            Ok(_) => "every node is up and empty, so they are forming a cluster".to_owned(),
            Err(Error::Rejected(problem)) if problem.status != 409 => bail!("node 0: {problem}"),
            Err(error) => format!("node 0: {error}"),
        }))
    }

    /// The ticket for node 0's empty `folder`. Unless one was given, that spends the permit.
    fn ticket_for(&mut self, folder: &str) -> Result<String> {
        if let Some(ticket) = &self.ticket {
            return Ok(ticket.clone());
        }
        self.permit.spend_on(folder)?;
        Ok(forming_ticket(&self.config, folder))
    }

    /// Fails if there would be no ticket for that `folder`.
    fn check_permit(&self, folder: &str) -> Result<()> {
        if self.ticket.is_some() {
            return Ok(());
        }
        let dir = self.config.dir.display();
        ensure!(
            self.permit.is_original(),
            "{dir} is a copy of the folder that `init` wrote; where the original is, run `ticket \
             ORIGINAL {folder}`, and then here `form {dir} --ticket TICKET` with what that prints"
        );
        self.permit.check(folder)
    }

    /// The answers of the nodes that gave one, and what is known of those that did not.
    async fn survey(&mut self) -> Result<(Vec<Holdings>, Option<String>)> {
        let ask = async |(id, client): &(usize, Client)| {
            (*id, client.clone().with_stall_timeout(self.timeout).get_json::<Holdings>(PATH).await)
        };
        let (mut answers, mut silent) = (Vec::new(), Vec::new());
        for (id, reply) in join_all(self.nodes.iter().map(ask)).await {
            let address = &self.config.nodes[id].http;
            match reply {
                Ok(Holdings { node, .. }) if node != id => {
                    bail!("node {node} answers at {address}, where cluster.toml has node {id}")
                }
                Ok(holdings) => answers.push(holdings),
                Err(Error::Unavailable { last, .. }) => silent.push((id, last)),
                Err(error) => bail!("node {id} at {address}: {error}"),
            }
        }
        let Some((id, last)) = silent.first() else { return Ok((answers, None)) };
        self.timeout = LONGEST_PROBE_TIMEOUT.min(2 * self.timeout);
        let (up, all) = (answers.len(), self.nodes.len());
        Ok((answers, Some(format!("{up} of {all} nodes are up; waiting for node {id} ({last})"))))
    }

    /// The folders' ids, given every node's answer and that none has joined a cluster.
    fn empty_folders<'a>(&self, answers: &'a [Holdings]) -> Result<Vec<&'a str>> {
        ensure!(
            self.config.initial_nodes() as usize == answers.len()
                && answers.len() == self.config.nodes.len(),
            "every node is empty, but nodes were added to or removed from this cluster.toml; run \
             `init` for a new cluster"
        );
        ensure!(
            answers.iter().all(|it| it.nodes <= answers.len()),
            "every node in this cluster.toml is empty, but nodes have been added since it was written, \
             and may still be running; give every node the current one, or run `init` for a new cluster"
        );
        let folder = |&Holdings { node, ref settings, ref empty_folder, .. }: &'a Holdings| {
            ensure!(
                *settings == answers[0].settings,
                "node {node} has another cluster.toml than node 0, or runs another job; give every \
                 node the same, and a new folder"
            );
            empty_folder.as_deref().with_context(|| {
                format!(
                    "node {node} holds the data of an earlier cluster, and no node has a usable log; \
                     restore the logs, or move every node's folder aside to start afresh"
                )
            })
        };
        answers.iter().map(folder).collect()
    }
}

/// An empty cluster must not take the place of one that a killed salvage was making.
pub(crate) fn ensure_no_unfinished_salvage(config: &Config) -> Result<()> {
    let unfinished = config.dir.join(UNFINISHED_SALVAGE);
    ensure!(
        !unfinished.exists(),
        "a salvage into this folder did not finish; run it again, or delete {} to form an empty \
         cluster",
        unfinished.display()
    );
    Ok(())
}

/// A file beside `cluster.toml` that says that its cluster has formed. `up` never forms one there
/// again, since empty folders then mean that the data has been lost.
pub(crate) struct FormedNote<'a>(&'a Config);

impl FormedNote<'_> {
    pub(crate) fn of(config: &Config) -> FormedNote<'_> {
        FormedNote(config)
    }

    fn path(&self) -> PathBuf {
        self.0.dir.join("formed")
    }

    pub(crate) fn exists(&self) -> bool {
        self.path().exists()
    }

    pub(crate) fn leave(&self) -> Result<()> {
        durable::write(&self.path(), "")?;
        Permit::use_up(self.0)
    }
}
