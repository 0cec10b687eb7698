//! An operator who runs `form` again and again, from the first moment to the last.
//!
//! Reading the folders and asking node 0 are separate steps, so commands overlap, nodes crash
//! between the two, and some requests arrive in the middle of the fault phase.

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::FolderId;

use crate::cluster::bugs::Bug;
use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::scenario::Scenario;
use crate::cluster::world::{Event, World};

pub struct Forming {
    random: Random,
}

impl Forming {
    pub fn new(scenario: &Scenario) -> Forming {
        Forming { random: Random::new(scenario.seed, "forming") }
    }

    /// The first half of the command: if every node is up and empty, a request sets out for node 0.
    pub fn read_folders(&mut self, world: &mut World, is_formed: bool) {
        let nodes = match world.scenario.bug {
            Some(Bug::InitialNodesFormAgain) => {
                (0..world.scenario.machines()).map(NodeId).collect()
            }
            _ => world.members.all(),
        };
        let folder = |node| world.awake(node)?.ledger().folder()?.if_empty();
        let folders: Option<Vec<FolderId>> = nodes.into_iter().map(folder).collect();
        if let Some(folders) = folders {
            for longest in [millis(100), seconds(40)] {
                world.events.after(self.random.up_to(longest), Event::Form(folders.clone()));
            }
        }
        let pause = if is_formed { seconds(2) } else { millis(100) };
        world.events.after(self.random.up_to(pause), Event::ReadFolders);
    }

    /// The second half. The request is lost unless node 0 is awake.
    pub fn ask_to_form(world: &mut World, folders: Vec<FolderId>) {
        let first = NodeId(0);
        if world.awake(first).is_some() {
            let process = world.process(first);
            let is_refused = process.node.form(folders).is_err();
            process.has_news = true;
            world.coverage.add("late requests to form refused", is_refused.into());
            world.schedule_step(first);
        }
    }
}
