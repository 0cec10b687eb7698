//! The simulated world, and the loop that runs it: one event at a time, on one thread.

mod clock;
mod disk;
mod driver;
mod machine;
mod meter;
mod network;

use std::fmt;
use std::time::Duration;

use tidewater_cluster::ledger::FolderId;
use tidewater_cluster::{EngineHandle, Node, NodeId};

pub(super) use self::clock::TRUE_RATE;
pub(super) use self::disk::Damage;
use self::machine::Packet;
pub(super) use self::machine::{Input, Machine};
pub(super) use self::meter::Meter;
pub use self::meter::Traffic;
pub(super) use self::network::Link;
use self::network::Network;
use super::clients::Clients;
use super::dice::Dice;
use super::faults::{Fault, Nemesis};
use super::forming::Forming;
use super::history::History;
use super::operator::Operator;
use super::promises::{Audit, Verdict};
use super::releases::Releases;
use super::resources::{Resources, SliceEnd};
use super::{Coverage, Scenario};
use crate::agenda::Agenda;

/// How much of a run to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    /// Faults, leaders, generations, checkpoints and announcements.
    Story,
    /// Also each request of a client, and its answer.
    Clients,
    /// Also everything that each node is given.
    Everything,
}

pub(super) enum Event {
    /// A machine starts a process, unless it has one or is to stay down.
    Boot(NodeId),
    /// Input for a machine: for whichever process it has, or only for the one of this number.
    Input(NodeId, Option<u32>, Input),
    Step(NodeId),
    /// A pause or a hang may be over.
    Resume(NodeId),
    /// A client's turn has come, if it is still waiting for the turn of this number.
    Client(usize, u64),
    /// The operator runs `form`.
    ReadFolders,
    /// The request that it made reaches node 0.
    Form(Vec<FolderId>),
    /// It is time to choose a fault.
    Plot,
    Strike(Box<Fault>),
    Slice(SliceEnd),
}

impl From<SliceEnd> for Event {
    fn from(end: SliceEnd) -> Event {
        Event::Slice(end)
    }
}

pub(super) struct World {
    pub scenario: Scenario,
    pub agenda: Agenda<Event>,
    pub machines: Vec<Machine>,
    pub network: Network,
    /// `None` in a run where bytes and steps cost nothing.
    pub resources: Option<Resources<Packet, Input>>,
    pub nemesis: Nemesis,
    pub clients: Clients,
    pub operator: Operator,
    pub forming: Forming,
    pub releases: Releases,
    pub history: History,
    pub audit: Audit,
    pub coverage: Coverage,
    pub meter: Option<Meter>,
    pub dice: Dice,
}

impl World {
    pub fn new(scenario: Scenario) -> World {
        let mut agenda = Agenda::new();
        let mut dice = Dice::new(scenario.seed, "machines");
        let operator = Operator::new(&scenario);
        for node in operator.members() {
            agenda.after(dice.up_to(Duration::from_millis(300)), Event::Boot(node));
        }
        agenda.after(Duration::ZERO, Event::ReadFolders);
        World {
            agenda,
            machines: scenario.nodes().map(|_| Machine::default()).collect(),
            network: Network::new(&scenario),
            resources: scenario.overload.as_ref().map(|_| Resources::new(scenario.nodes().len())),
            nemesis: Nemesis::new(&scenario),
            clients: Clients::new(&scenario),
            operator,
            forming: Forming::new(&scenario),
            releases: Releases::new(&scenario),
            history: History::new(&scenario),
            audit: Audit::default(),
            coverage: Coverage::default(),
            meter: None,
            dice,
            scenario,
        }
    }

    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub fn run_for(&mut self, time: Duration) -> Verdict {
        let end = self.now() + time;
        while let Some(event) = self.agenda.next_until(end) {
            match event {
                Event::Boot(node) => self.boot(node)?,
                Event::Input(node, process, input) => self.deliver(node, process, input)?,
                Event::Step(node) => self.step(node)?,
                Event::Resume(node) => self.resume(node)?,
                Event::Client(client, turn) => self.take_turn(client, turn)?,
                Event::ReadFolders => self.read_folders(),
                Event::Form(folders) => self.ask_to_form(folders),
                Event::Plot => self.plot(),
                Event::Strike(fault) => self.strike(*fault)?,
                Event::Slice(end) => self.end_slice(end)?,
            }
            if let Some(resources) = &mut self.resources {
                resources.start_slices(&mut self.agenda);
            }
        }
        Ok(())
    }

    pub fn resources(&mut self) -> &mut Resources<Packet, Input> {
        self.resources.as_mut().expect("this run has finite resources")
    }

    /// The node on a machine, if it is running and not paused.
    pub fn awake(&self, id: NodeId) -> Option<&Node> {
        let machine = &self.machines[id.index()];
        machine.process.as_ref().filter(|_| self.now() >= machine.paused_until).map(|it| &it.node)
    }

    pub fn seated(&self, id: NodeId) -> Option<&EngineHandle> {
        self.machines[id.index()].process.as_ref()?.seated.as_ref()
    }

    pub fn vouches(&self, id: NodeId) -> bool {
        self.awake(id).is_some_and(|node| node.serving().is_ok())
    }

    /// The node that leads in the latest term.
    pub fn leader(&self) -> Option<NodeId> {
        let ledgers = self.scenario.nodes().filter_map(|id| Some((id, self.awake(id)?.ledger())));
        let leaders = ledgers.filter(|(id, ledger)| ledger.leader() == Some(*id));
        leaders.max_by_key(|(_, ledger)| ledger.statistics().term).map(|(id, _)| id)
    }

    pub fn trace(&self, detail: Trace, line: fmt::Arguments) {
        if self.scenario.trace >= Some(detail) {
            eprintln!("{:10.6} {line}", self.now().as_secs_f64());
        }
    }

    pub fn tell(&self, line: fmt::Arguments) {
        self.trace(Trace::Story, line);
    }
}
