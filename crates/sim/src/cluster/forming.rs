//! An operator who runs `form` again and again, from the first moment to the last, and the check
//! that only one cluster ever comes of it.
//!
//! Reading the folders and asking node 0 are separate steps, so commands overlap, nodes crash
//! between the two, and some requests arrive in the middle of the storm.

use tidewater_cluster::ledger::FolderId;
use tidewater_cluster::{ClusterId, NodeId};

use super::dice::{Dice, millis, seconds};
use super::promises::{Promise, Verdict};
use super::world::{Event, World};
use super::{Bug, Scenario};

pub(super) struct Forming {
    /// The first cluster that any node was seen to have on its disk.
    cluster: Option<ClusterId>,
    dice: Dice,
}

impl Forming {
    pub fn new(scenario: &Scenario) -> Forming {
        Forming { cluster: None, dice: Dice::new(scenario.seed, "forming") }
    }
}

impl World {
    /// The first half of the command: if every node is up and empty, a request sets out for node 0.
    pub(super) fn read_folders(&mut self) {
        let nodes = match self.scenario.bug {
            Some(Bug::InitialNodesFormAgain) => (0..self.scenario.machines()).map(NodeId).collect(),
            _ => self.operator.members(),
        };
        let folder = |node| self.awake(node)?.ledger().folder()?.if_empty();
        let folders: Option<Vec<FolderId>> = nodes.into_iter().map(folder).collect();
        let Forming { cluster, dice } = &mut self.forming;
        if let Some(folders) = folders {
            for longest in [millis(100), seconds(40)] {
                self.agenda.after(dice.up_to(longest), Event::Form(folders.clone()));
            }
        }
        let pause = if cluster.is_none() { millis(100) } else { seconds(2) };
        self.agenda.after(dice.up_to(pause), Event::ReadFolders);
    }

    /// The second half. The request is lost unless node 0 is awake.
    pub(super) fn ask_to_form(&mut self, folders: Vec<FolderId>) {
        let first = NodeId(0);
        if self.awake(first).is_some() {
            let process = self.process(first);
            let is_refused = process.node.form(folders).is_err();
            process.has_news = true;
            self.coverage.add("late requests to form refused", is_refused.into());
            self.schedule_step(first);
        }
    }

    pub(super) fn check_cluster_id(&mut self, id: NodeId) -> Verdict {
        let Some(ours) = self.process(id).node.ledger().cluster() else { return Ok(()) };
        let first = *self.forming.cluster.get_or_insert(ours);
        Promise::Consistency
            .require(ours == first, || format!("node {id} is in a second cluster, {ours}"))
    }
}
